# A full pool refused deletes, after one large `DEL` for good

**How it showed.** With no fault, in a full pool: `HDEL` of one field was told `OOM`. So was a `DEL` of 4,000 keys. And after one such `DEL`, every later delete was.

**Causes, and fixes.**

| cause | fix | test |
|---|---|---|
| Any new value counted as a put. | A call that leaves its bucket smaller may use the reserve for deletes. Staged values are judged as if committed. Beside a box that is short of room a put reads the record, for the summary has no sizes. | `a_full_pool_takes_values_that_shrink` |
| Intents filled the reserve for deletes, and to discard them takes a header from that same reserve. | A swap that writes only a header may then use the last reserve, while a meta beats that will refill it (`Lease::tier_for_header`). That also covers copies and splits that fill the reserve. | `intents_are_taken_out_when_the_reserve_for_deletes_is_gone`. `a_delete_that_is_too_large_for_a_full_pool_leaves_it_able_to_delete` is nearer to how it showed, but no longer fails without this rule. |
| The reserve was 1/128 of a box, and the intents of the largest delete take about 10 MiB. | It is at least 12 MiB, or a sixteenth of a smaller box. | `a_full_pool_deletes_a_thousand_long_keys_at_once` |

**Cost.** Up to 12 MiB of each box below 1.5 GiB is no longer there for puts. While meta is down, values that shrink use up the reserve for deletes too.

**What is left.** On a full box of less than about 200 MiB, the very largest `DEL` may still not fit. It is refused whole, and smaller ones pass.

**Not chosen.** Letting every delete use the last reserve at once. With no meta and no mender, deletes would then take what gets need.
