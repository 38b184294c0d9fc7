# `bench --pool` left its keys among a user's

**How it showed.** A review of the commands' defaults ran a workload on a pool in use. Its keys stayed, and they share no prefix to delete them by.

**Cause.** Nothing looked at what the pool held.

**Fix.** It refuses a pool that has keys, unless `--among-keys` is given. A `--part` always needs that, for it would meet the other parts' keys or not by chance.
To delete the keys afterwards would not bring back a user's key of the same name, nor happen after a kill.

**Test.** `a_benchmark_keeps_out_of_a_pool_that_has_keys`.

## `--redis` and `--etcd` still did

An independent test of that fix found that `bench --redis` overwrote users' keys. The same check now covers every target: a `SCAN` of each shard or primary, and a range of one key in etcd. A second run on one target now needs `--among-keys`.
Test: `keeps_out_of_gateways_that_have_keys`.
