# The scrub found a lost value, and told nobody

**How it showed.** An independent test of the alerts damaged a value that no client read. On one box, `DamageFound` fired. On all three, no counter moved in 48 passes, and the log was silent.

**Cause.** The mender counted repairs, and only those that succeeded.

**Fix.** A visit that leaves a bucket damaged counts in `ppool_unrepaired_damage_total`, which `DamageFound` watches. It is logged, ever more seldom.
A gauge of lost buckets would need all workers to agree on a pass. The counter rises in every pass, so the alert lasts as long as the damage does.

**Test.** `a_lost_value_that_nobody_reads_is_counted_and_logged`.
