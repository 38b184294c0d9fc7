# `mirror` and `promote` confirm a target that has evicted keys

**Who found it.** An independent test of what the code assumes of other programs.

**How it showed.** A target with `volatile-lru` ran short of memory, and lacked 695 of 2,400 holds. Both commands exited with 0.

**Cause.** Such a server answers OK to every write. Nothing read its count of evictions.

**Fix.** The mark holds the target's `run_id` and `evicted_keys` from the start of the full copy. They are compared before each transaction that names an instant, after each difference, and by `promote`. On a change the mirror takes the instant back and exits, and the next one copies everything. To refuse every policy but `noeviction` would have shut out hosted servers that have plenty of room.

**What it costs.** Two `INFO`s for each difference. A target that may evict, and has restarted or failed over, needs a new full copy or `--accept-loss`, for its count has begun again. A `CONFIG RESETSTAT` between an eviction and the next look can still hide that.

**Tests.** `a_target_that_has_evicted_keys_has_no_instant_until_the_next_full_copy` and `a_server_that_may_evict_is_trusted_only_by_an_unbroken_count`.
