# Bug: `status` called a pool healthy whose next restart would close it

**Found by** an independent test of the operator's tools.

**How it showed.** The manual's rolling restart waits for `healthy` between racks. With the witness-only box's rack down, `status` said so at once, the next rack went, and every key was refused.

**Cause.** `status` counted replicas by a rule of its own, which knew nothing of witnesses.

**Fix.** `protocol::service::serves` says whether a partition is served. `status` reads every note and notch, runs the servers' `Check` on them, and asks that function: once for the pool as it is, and again without each box and each rack.
Keys that such a loss would close, though it leaves them two replicas, are *fragile*. The first line then says `FRAGILE`.

"Healthy only if any rack may go" was the first idea. A pool in one rack would never be healthy by it, and `add-box` and `salvage` wait for that word. So only keys that keep two replicas count, and those commands go by `is_whole`.
A pool that needs a witness which it does not have says `FRAGILE` too. Its JSON keeps `healthy`, beside `lacks_witnesses` and `partitions_fragile`, because no wait would end that state.

**Cost.** Two more connections to each box, and two flushed reads, for each `status`. Metas and menders with `--metrics` pay that every two seconds. A disk that hangs adds 2 s.

**Tests.** `a_pool_whose_only_witness_is_down_is_not_called_healthy`, `status_counts_the_keys_that_a_witness_costs`.
