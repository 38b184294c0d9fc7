# Bug: `status` said `healthy` beside a lost bucket

**Found by** an independent test of the alerts.

**How it showed.** A value was damaged on all three boxes. The scrub had logged that, and `status` said `healthy`.

**Cause.** `status` compares slots, and those agreed. What the scrub had found stayed in its mender.

**Fix.** A mender names the last bucket that it could not repair in a scratch word on each box. `status` examines that one, and those that servers have just reported, as `check` would, and says `LOST`.
The word is only a hint, so nobody has to clear it after a salvage.

**What it does not do.** It reads no other values, so damage shows once a call or the scrub has met it. After a salvage of only some buckets, the others show again when they are next met.
The exit code of `status` says only whether it could look, as it does for `DOWN`. That of `check` says whether the pool is sound.

**Test.** `a_lost_value_that_nobody_reads_is_counted_and_logged`.
