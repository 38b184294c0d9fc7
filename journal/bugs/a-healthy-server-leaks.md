# A healthy server leaked memory

**Found by** an independent test of a sale: 64 KiB in 15 s, with 16 threads on 24 boxes.

**Cause.** A `Signal` kept the waker of a wait that had timed out, until its next raise.

**Fix.** A wait takes its waker out when it is dropped.

**Test.** `a_wait_that_is_given_up_leaves_nothing_behind`.
