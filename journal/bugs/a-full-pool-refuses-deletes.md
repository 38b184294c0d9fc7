# A full pool refused deletes, after one large `DEL` for good

**How it showed.** With no fault, in a full pool: `HDEL` of one field was told `OOM`. So was a `DEL` of 4,000 keys. And after one such `DEL`, every later delete was.

**Causes, and fixes.**

| cause | fix | test |
|---|---|---|
| Any new value counted as a put. | A call that leaves its bucket smaller may use the reserve for deletes. Staged values are judged as if committed. Beside a box that is short of room a put reads the record, for the summary has no sizes. | `a_full_pool_takes_values_that_shrink` |
| Intents filled the reserve for deletes, and to discard them takes a header from that same reserve. | A swap that writes only a header may then use the last reserve, while a meta beats that will refill it (`Lease::tier_for_header`). That also covers copies and splits that fill the reserve. | `intents_are_taken_out_when_the_reserve_for_deletes_is_gone`. `a_delete_that_is_too_large_for_a_full_pool_leaves_it_able_to_delete` is nearer to how it showed, but no longer fails without this rule. |
| The reserve was 1/128 of a box, and the intents of the largest delete take about 10 MiB. | It is at least 12 MiB, or a sixteenth of a smaller box. | `a_full_pool_deletes_a_thousand_long_keys_at_once` |

**Cost.** Up to 12 MiB of each box below 1.5 GiB is no longer there for puts. While meta is down, values that shrink use up the reserve for deletes too.

**Not chosen.** Letting every delete use the last reserve at once. With no meta and no mender, deletes would then take what gets need.

## The largest delete on a small box

**How it showed.** On a full box of less than about 200 MiB, a `DEL` of thousands of long keys was still refused.

**Cause.** Each intent had its key and the anchor's name, and the decision a key of each tag. That is up to 10 MiB, even if the keys are absent.

**Fix.** Once those names take more than 32 KiB together, each long one is replaced by an [alias](../../crates/layout/src/alias.rs) of 26 bytes, which has the key's hashes. Whatever hashes a key opens an alias instead, so a call
may name one, and all tidying up stays as it was. A key then takes at most 156 bytes, and the largest delete 624 KiB and its headers. A box of 16 MiB keeps that back already.

**Tests.** `a_full_pool_with_boxes_of_16_mib_takes_the_largest_delete` and the others in [`aliases.rs`](../../crates/sim/src/scenarios/aliases.rs), `only_an_alias_of_this_pool_passes_for_its_key`,
and with real processes `a_small_pool_that_is_full_takes_a_delete_of_the_most_and_longest_keys`.

**Cost.** Format: an older build takes an intent with an alias for damage. If a salvage loses such an intent on a key that has no value, it lists the key as `?`.

**Time.** In the simulator, with round trips of up to 0.2 ms, a delete of 4,096 tags takes 0.5 s on an empty pool and up to 1.7 s on a full one. At 1.6 ms it takes 4 s and 12 s, and so needs more than the default timeout.
That is a known issue. Test, expected to fail: `the_largest_delete_fits_the_default_timeout_on_a_slow_link`.

### What is left

A box under 16 MiB may still keep back too little. `init` takes boxes from about 2.4 MiB, but `up` makes none that small. And under about 5 MiB the eight segments that every box keeps back are more than a fifth of it,
so it is full before 80%. Tests, expected to fail: `a_small_pool_that_is_full_takes_the_largest_delete`, `a_full_pool_with_the_smallest_boxes_takes_the_largest_delete`, `the_smallest_boxes_take_puts_until_they_are_four_fifths_full`.

**Built, and not kept.** A reserve of at least 768 KiB on every box. The smallest then took the largest delete, but by computation boxes from 5 to about 8 MiB were full before 80%, which is the plainer case.
No reserve keeps both promises on the smallest box: a fifth of it is less than the largest delete takes.

A reserve that fits the boxes of the first of those tests, which with the others takes a sixth of them. That test passed, but four others failed, among them
`a_box_that_meta_cannot_reach_stops_no_put_in_a_pool_that_is_nearly_full`. Nor would it have helped with long names.
