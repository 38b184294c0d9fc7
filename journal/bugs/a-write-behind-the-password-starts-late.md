# Bug: a write that came with the password started long after its client had left

**How it showed.** A tester of the clients found it. A gateway with a password is paused. A client connects, sends `AUTH` and `SET seat old` together, as node-redis does, gives up and closes.
Another gateway acknowledges `SET seat new`. The first wakes, and the seat is `old`: 4 tries of 4, and none without a password.

**Cause.** A connection looked for a pause, and then for a close, only after a read of its own. What the lobby had read with the password ran before any.

**Fix.** It also looks when it starts. Three more ways round that look are closed:

- The wait may be in the lobby, with no pause: behind wrong passwords from the same address, or on the way to a thread. The lobby now says how long ago it read the commands.
- A socket shows no close until its thread has polled it, and a new one never has been. So the look begins with a short sleep. That also covers a pause between a poll and the read.
- The clock was read between two steps of parsing a large command, with no look.

TLS needs nothing more. Commands follow the handshake, and then take the same way.

**Tests.** `a_paused_gateway_does_not_start_a_write_that_came_with_the_password` and `a_write_that_is_held_up_in_the_lobby_is_not_started_once_its_client_has_left` failed before.
No test aims a pause at the instant after a poll, or between two steps of parsing.

**Cost.** For one timeout after a pause, each read from a client takes 0.1 ms longer.
