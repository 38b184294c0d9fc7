# A writer stood back for the reader that was waiting for it

**How it showed.** A server on a slow link failed five times to take a watched seat that another polled, in 4 to 10 of 40 seeds. To ask for more patience did not help.

**Cause.** A reader that gives way to a guard counts each look as a lost race, and so claims the bucket. The writer usually goes on from its guard without a look. But if an era has ended in between it looks, may find
the claim, and stands back. Each then waited for the other until the reader's patience was over. The reader lifted the guard, which changed the witness of the absent key.

**Fix.** A writer heeds no claim while its own guard is the latest state (`Rivals::look`). It had the turn when it set the guard.

**What it cost.** An older claimant may wait for one more write. That was not measured.

**Test.** `a_slow_server_takes_a_watched_seat_that_is_polled`, now on 40 seeds.
