# `check` reads by the library's rules

**The problem.** Paused beside a writer, `check` counted 0, 3,209 and 12,177 of 20,480 keys. Sweeps had revoked its leases, its steps then succeeded with no replica at all, and it printed the partial sum.
It also printed `0 damaged` for boxes that it had not read, which fault runs and operators take as leave to take out another. It called a bucket sound whose gets were refused for a commit note.
And its own census of a doubling had been mended twice.

**The choice.**

- Keys are counted by the pages of the library's scan, after all else. The census is gone.
- Each bucket that it visits is also put to the register, which says whether a get would be refused.
- A count is an `Option`. Zero is said only of what was read in full, and a larger number from a partial walk is a lower bound.
- A step waits for a lease that is about to come. A partition is walked again if it was not read in full, or has doubled by the end of the check.
- A free list that seems to offer live bytes is measured a second time. Nothing holds up the sweep while the heads are read, so a segment may be freed and filled alike meanwhile.

**Not taken.**

| option | why not |
|---|---|
| Count in the walk that reads the replicas, with one more rule. | That saves a pass over the headers, but which state counts, and in which bucket, is just what went wrong three times. |
| Leave out expired keys, as `SCAN` does. | That needs clocks that agree, and `check` must work with only the boxes. It would also hide whether keys are being reaped. |
| Make every count of a partial walk `null`. | Damage that it has found is worth telling. |

**Cost.** One more pass over the headers. The count is a reader like any other, so it finishes writes, splits buckets and applies committed intents that it meets. What `check` reports is from before that.
It is left out beside a bucket that is refused. There it had applied an intent whose staged value was damaged, and so dropped the old value that a salvage keeps.
A script of salvage found that.

**Tests.** `scenarios/checks.rs` and `scenarios/census.rs`.
