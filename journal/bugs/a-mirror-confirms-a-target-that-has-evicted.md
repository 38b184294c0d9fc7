# `mirror` and `promote` confirm a target that has evicted keys

**Who found it.** An independent test of what the code assumes of other programs.

**How it showed.** A target with `volatile-lru` ran short of memory, and lacked 695 of 2,400 holds. Both commands exited with 0.

**Cause.** Such a server answers OK to every write. Nothing read its count of evictions.

**Fix.** The mark holds the target's `run_id` and `evicted_keys` from the start of the full copy. They are compared before each transaction that names an instant, after each difference, and by `promote`. On a change the mirror takes the instant back and exits, and the next one copies everything. To refuse every policy but `noeviction` would have shut out hosted servers that have plenty of room.

**What it costs.** Two `INFO`s for each difference. A target that may evict, and has restarted or failed over, needs a new full copy or `--accept-loss`, for its count has begun again.

**Tests.** `a_target_that_has_evicted_keys_has_no_instant_until_the_next_full_copy` and `a_server_that_may_evict_is_trusted_only_by_an_unbroken_count`.

**Two cases that were missed.** An independent test of this fix followed the refusal's advice, and restarted the target with `noeviction`. `promote` then confirmed it without 650 of 800 holds, for it trusted a count of 0 on any server that could not evict *now*. A `CONFIG RESETSTAT` did the same, as it brought the count back to the recorded 0.

The mark now also has whether the target could evict, and `total_net_input_bytes`, both renewed with each instant. A new process, or one whose bytes have fallen, is trusted only if it could evict neither then nor now. And a refusal takes the instant out of the mark, in one try, for the target may still be full. That costs a third `INFO` for each difference, and a full copy after a harmless `RESETSTAT` of a target that may evict.

**What is left.** `INFO` has no count of resets, so one goes unseen once the target has received as many bytes again. So does a restart of a target that was allowed to evict only after the last difference, unless a `promote` has refused it before. `neither_a_restart_nor_a_reset_of_the_counters_hides_an_eviction` shows the two cases. The unit test had demanded trust in the restarted server, and now forbids it.
