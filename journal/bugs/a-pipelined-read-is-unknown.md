# A pipelined read was answered UNKNOWN

**Found by** an independent test of clients. In `INCR k`, `GET k` with two boxes paused, the `GET` got the `INCR`'s error, 47 of 47 times.

**Cause.** A fold copied its error to all its commands.

**Fix.** Its reads are answered `UNAVAILABLE`. Its writes all stay `UNKNOWN`, also those that the failed update may not have reached.

**Cost.** None.

**Test.** `a_read_behind_a_write_in_doubt_is_not_unknown`.
