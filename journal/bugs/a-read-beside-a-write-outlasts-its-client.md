# A read beside a write outlasts its client

**Found by** an independent test of the gateway's turns, with a stand-in for redis-rb. That gives each read of its socket a second, and then sends the whole pipeline again.

**How it showed.** Under `--order key`, a pipeline had an `INCR` of a healthy key, and a `GET` of a key whose boxes hung. The gateway was silent for 2 s, and the counter went up twice.
Once [turns overlapped](../turns-that-overlap.md), a long pipeline that had written was also silent for up to 1.37 s, in 9 of 28 rounds.

**Cause.** A call got the client's shorter limit only if a write had been answered before it began, and not if it ran beside one.
And after a failure, a command that had waited for its tag also waited for folds that had begun later, and then got a whole limit of its own.

**Fix.** Under `--order key` a write that waits or runs counts as written. Ruby's clients keep to one turn at a time, whose replies leave together.
Rereading found the same mistake for a client that names no library: a late read of a pipeline without writes has the whole timeout, and a write that came afterwards could run ahead of it.
Now nothing begins beside a fold that may outlast the limit which has come to hold.

**Cost.** Ruby's clients gain nothing from the overlap, unless they ask for patience.

**Tests.** `a_read_that_hangs_does_not_outlast_its_client_beside_a_write_that_is_applied` and `a_client_that_gives_each_reply_a_second_is_not_left_waiting_through_two_turns`. The case of the client without a name has no test of its own.
