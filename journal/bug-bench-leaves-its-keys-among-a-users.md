# `bench --pool` left its keys among a user's

**How it showed.** A review of the commands' defaults ran a workload on a pool in use. Its keys stayed, and they share no prefix to delete them by.

**Cause.** Nothing looked at what the pool held.

**Fix.** It refuses a pool that has keys, unless `--among-keys` is given. A `--part` always needs that, for it would meet the other parts' keys or not by chance.
To delete the keys afterwards would not bring back a user's key of the same name, nor happen after a kill.

**Test.** `a_benchmark_keeps_out_of_a_pool_that_has_keys`.
