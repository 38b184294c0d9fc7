# A restarted mirror understates its lag

**Who found it.** An independent test of the operator's commands.

**How it showed.** The metric said 1.1 s while the target's instant was 22.4 s old. `backup` did the same.

**Cause.** The gauge began at the start of the process. So one that kept crashing never raised an alert.

**Fix.** It begins at the target's instant, or at the last point. If an earlier run has left the copy without a whole one, it counts from 1970. `backup --every` also exits with 2 if its last try has failed.

**What it costs.** The metrics are served only once the pool and the copy have been looked at.

**Tests.** `the_lag_of_a_mirror_that_starts_again_counts_from_the_targets_instant` and `the_lag_of_a_backup_that_starts_again_counts_from_the_last_point`.
