# A slow name server cut nodes off from all boxes

**Found by** an independent test of what the pool needs from its surroundings.

**How it showed.** No new connection was made if a look-up took over a second, or if a name's first address dropped packets.

**Cause.** One limit covered the look-up, each address in turn and the handshake, and every attempt began anew.

**Fix.** A look-up runs on a thread of its own and outlives the attempt (`tcp/names.rs`). An attempt waits 0.1 s for it, and then uses the last answer, also if the look-up fails.
The addresses are dialled side by side, each with a head start. A process waits at its start until most names of its pool file have been answered, for a command such as `status` tries only once.
A longer limit would not have done, since the callers have limits of their own.

**Tests.** `boxes_are_reached_though_each_look_up_takes_over_a_second`, `an_address_that_drops_packets_does_not_hide_the_next` and `a_failed_look_up_leaves_the_last_answer`.

**Cost.** With a silent name server, a process starts only when the resolver gives up, or after 30 s. Beside a slow one, a box that has moved is dialled at its old address until the new answer comes.
