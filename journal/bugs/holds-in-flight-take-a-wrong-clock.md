# Holds in flight took a wrong clock

**Who found it.** An independent check of the promises.

**How it showed.** One gateway's clock stepped an hour ahead, while four other machines were right. At each step 13 to 28 holds of 10 s lasted an hour.

**Cause.** After a step a node cannot tell a wrong clock from a pause of its machine, so its time covers both until it has heard the others again. A time to live counts from the later.
A call waited for that verdict only before it was queued, and read the time afterwards. A run from just before the step did not help either: it looked an hour old, and was made again.

**Fix.** The wait is now where the time is read.
- A call that has read a time which has just become vague leaves its batch, waits, and is queued again. The others of the batch go on, and no step stays open meanwhile.
- A transaction waits before each run of its change, and so does a slow script.
- A call waits for at most three quarters of its timeout. One with a short timeout would still have taken the wrong clock. So a node that two other machines have backed begins no hold between a step forward and its next count of votes.
  If that count finds them silent, holds are taken by the later clock, as in any doubt.

**What went wrong on the way.** At first a transaction waited only before the run that counts. With the last rule, an earlier run was then refused, and that ended the transaction.

**Tests.** `a_hold_that_is_queued_when_its_clock_steps_goes_by_the_majority` was an expected failure. `crates/sim/src/scenarios/clock_steps.rs` has a put, a conditional put, a transaction, and a hold that cannot wait.
Each of the three rules has a planted bug, which one of them catches. The slow script's wait has no test of its own.

**Cost.** Holds that are in flight at a step take up to half a second more, and a transaction may keep its keys closed meanwhile. In a pool of three machines or more, a hold is refused if its timeout ends before the verdict,
or if its server's clock jumps forward again before every check.
