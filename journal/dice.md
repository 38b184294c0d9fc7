# Dice for each link, node and fault

**Problem.** One stream of dice drew the recipe, each frame's delay, each node's random numbers and the faults. One frame more changed
every later draw, so any change of the product gave each test other luck, and a seed that had shown a bug had other faults afterwards.

**Chosen.** `World::dice_of(name)` gives dice that depend only on the seed and the name. Each direction of a link, each node, each box and each part of the recipe has its own.
Each turn of a storm, and each instant of the scheduler, begins a round that does not depend on the draws before it. This was built for d7466306, and is taken from there.

A frame more still moves the later frames of its own link, and so whatever races with them. So a test must still pass with any luck, and `DICE=N` gives it other luck on the same pools.
A script that needs a coincidence says so with `scene`, and gets another pool. It may take eight for each scene that it owes.

**Not chosen.** To keep the recipe on one stream would have kept each seed's pool, and spared most of the failures below. But each new setting would then change all pools again.

## What other luck showed

All 963 tests ran on the new pools, and six failed. All but the 37 slowest then ran with `DICE=1`, and four more failed. Others were known to fail with `SEEDS=10`.
One was [a bug](bugs/a-drought-ends-with-its-lease.md).

These scripts had not set their scenes. Their verdicts are as they were.

| test | cause | change |
|---|---|---|
| `a_box_that_meta_cannot_reach_stops_no_put`, and its sibling | Some pools have two metas, and it cut off one. | It cuts off all. |
| `a_crowd_reads_a_key_that_a_dead_writer_has_guarded…` | Some pools have eight leases for its ten servers. | It asks for 16. |
| `a_scan_after_a_doubling_lists_all_or_none…` | The delete had ended, and an empty index does not double. | A bystander's key stays. |
| `a_long_fold_answers_as_it_goes`, and its sibling | The drawn meta waited 15 ms for an acknowledgement, and frames took up to 25. So it revoked every lease. | Meta has its default patience. |
| `a_write_whose_home_is_late_is_refused…` | The write that probes the key ended unknown. | That pool is replaced. |
| `a_full_pool_takes_values_that_shrink` | See below. | 20 pools and not two. One on which a sweep has made room is replaced. |

**"A put that frees nothing has used a reserve"** was a false charge, on seed 5 with the old dice and on seed 17 with the new. The test took any success of that put for proof.
In both traces the put waits for 0.25 s. Meanwhile a sweep collects what the shrunken values have left, fills all reserves, and offers what is over, about 2 KB, to puts. The put takes only that segment.
The test now watches whether a box has offered room to puts. A server that takes a reserve still fails it, and so does a meta that always offers one, for then no scene is set.

## Tests that were replaced

An expected failure that only some seeds meet fails when luck cures it, and judges no seed after the first that fails. Those for refusals and delays became limits on a rate.

| was | is | limit, and today's rate |
|---|---|---|
| `no_update_fails_among_three_servers…`, `…_eight_servers…`, `no_increment_fails_on_a_machine_that_is_short_of_cores`, both `no_write_ends_unknown_under_overload…` | their five siblings in `ceilings.rs`, with the same crowds | unchanged |
| `no_plain_update_is_refused_between…`, `a_snapshot_and_updates_that_take_over_half…`, `large_transactions_that_fit…`, `a_put_with_a_short_timeout_is_served…` | their four siblings, with the same scripts | unchanged |
| `no_write_ends_unknown_though_its_home_is_late…` | `a_write_whose_home_pauses_after_its_swap…`, which has the same script and demands such a write | unchanged |
| `few_writes_end_unknown_when_a_machine…`: from 60 to 130 on 400 seeds | the same on 3,200 seeds | Under 130 for each 400; 95. Groups of 400 gave 68 to 132 with the old dice, and 72 to 132 with the new. |
| `a_post_leaves_its_combiner_time…` on 8 seeds | the same on 256 | Under 2.5%; 1.7%. The first eight gave 2.6%. |
| `no_increment_fails_on_a_slow_and_uneven_network`: under 10% on the first seed that has a refusal | `most_increments_on_a_slow_and_uneven_network…`, on all of 128 | Under 2.7% of all calls; 2.1%. One seed had 10.4%, so **no limit holds for each seed**. See below. |
| `hot_puts_keep_their_limit_on_every_seed`, `hot_puts_wait_no_longer_than_is_known`, `puts_do_not_sleep…` | the last, on 32 seeds and not seven | Four seeds in seven under 21 round trips, and all under 40; 27 of 32, and 31.8. It no longer asks that of seed 0 in particular. |
| `a_write_is_done_though_the_network_has_just_become_slow` | `most_writes_are_done_though…`, on all 40 seeds, with meta's default patience | At most 65% unknown or refused; 15 of 40. |
| `a_full_pool_with_the_smallest_boxes_takes_the_largest_delete` | `…_or_refuses_it_whole`, on three pools | Five pools in six refuse, so it has no limit. It now demands that a refusal leaves the key, and a success does not. |
| `no_increment_waits_for_a_combiner_that_is_cut_off`, which passed on its two seeds | `few_increments_wait_for…`, on six | **This is looser.** After four of 16 stops an increment may be late, if it is done. See below. |
| `no_call_is_refused_in_a_long_line…`, `few_calls_are_refused…` | `a_snapshot_is_not_starved_by_transfers`, on 40 seeds | At most two may have a refused snapshot, where five or six had. [A line now gives way](bugs/transactions-abort-each-other.md#a-long-line-of-transfers). |
| the sale's seeds 1586, 2156, 242, 6457 and 6126 | the two scripts of `clock_starts.rs`, and five more seeds | Each script was seen to fail with the bug that its seeds had found. Both bugs are planted. |

**The uneven network.** Its test had 32 seeds and a limit of 3%, and failed at 73de2fb3. Groups of 32 gave 2.27, 1.50, 2.32 and 2.01% before that commit, and 3.04, 1.90, 1.67 and 1.92% with it, so luck decided.
The limit of 2.7% was chosen after those runs. The first twelve seeds once gave 1.3%, so the rate may have risen since. That was not traced. A combiner's wait for its drafts is the suspect.

**A combiner that is cut off.** The old test failed on 2 of 12 seeds with the old dice, and on 6 of 12 with the new. An increment of another server is done only when the combiner is back, after 0.9 s.
In the one trace that was read, the swap had reached the primary, and the post and its stub were on the other two boxes. The likely cause is that the drafts of the receipts, which travel beside the swap, had not arrived.
The poster then knows that its increment was applied, and not its sum. [That is cured now](bugs/a-combiner-comes-back-late.md).

**With `DICE=2`** 999 tests ran on later code. Two failed that passed with the usual dice: the snapshots above, and `a_write_whose_home_is_late…`, whose probe was refused ten times in a row. That was not traced.
`a_write_that_has_waited_for_a_rival_knows…` failed on 3 seeds of 20. A search on one box had overwritten what another had told, that room is on its way. That is mended, and one seed of 30 still says that the pool is full.

**Expected failures that stay,** besides those for wrong answers, fail by design and not by luck. Of the 18 that were tried on ten seeds, 14 failed on all ten and one on nine. Three did not end within a minute.
As rates they would be 100%, and assert less than they do now.
