# Readers spent all their time looking at a guard, and none lifted it

**How it showed.** Seed 90011291 at `52bf7cc`. After the pool had healed, every get of one bucket was refused, for good.

**Cause.** An update had set a guard, and then run out of time. A reader that meets a guard looks again before it writes: a get three times by itself, and three more as an update.
The looks were counted, and not timed. This pool's ranks were too high for a summary, so a look took seven round trips, and the timeout was over before the write. Each get began anew.
A slow link or a short timeout does the same in any pool, also to scans and exports.

**Fix.** A reader looks again only if it has the time for eight more looks like its last (`guard::may_look_again`).

**What it cost.** A reader that is short of time spoils a guarded write at once, which then runs again. Each step reads the steady clock once more. That was not measured.

**Tests.** `a_get_that_has_little_time_lifts_a_guard`, `a_scan_that_has_little_time_lifts_a_guard`.
