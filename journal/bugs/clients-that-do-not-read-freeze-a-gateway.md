# Clients that did not read froze a gateway for everybody

**Found by** an independent check of the promises.

**How it showed.** Beside 1,024 clients that asked for large values and read nothing, a `PING` had no answer, and the gateway counted up to 1.3 million evictions a second. Of ten crowded runs of `large_values_are_fetched_a_few_at_a_time`, two left a client without a reply for 90 s. `hoarders_are_evicted_and_others_served` has failed alike, but passed 32 crowded runs, so its cause is inferred.

**Cause.** A connection declared the buffer for its next read, which evicted it. It withdrew the claim, which counted as memory given back, and declared it again. The others waited for a moment with room, and none came.

**Fix.** A connection declares only what it has. Each has a reserve of 16 KiB, within which it is never evicted, and waits only while the budget is exceeded by an eighth. One beyond its reserve waits for half the timeout, and then gives way itself.

**Wrong guesses.** The first version went round in two new ways. A connection that gave way was let back in without having freed anything. And one that refused its waiting commands took their refusals back into its pipeline, and refused those again. So that step now counts only if it brings the connection within its reserve, and always leaves one command for a turn.

**Cost.** The reserves can exceed the budget, by 16 KiB for each busy connection.

**Tests.** `evictions_come_to_an_end_beside_clients_that_never_read`, `clients_that_write_and_do_not_read_neither_hold_others_up_nor_lose_replies`, `nobody_waits_long_for_memory`.
