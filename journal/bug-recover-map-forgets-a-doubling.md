# `recover-map` lost the keys that a doubling had moved

**How it showed.** The only label that was left was that of a box which had been out while the index doubled. Under the new map the keys that had moved read as absent.

**Cause.** The new map had the old levels, so calls went to the parents, which had dropped those keys.

**Fix.** The first two replicas of each partition are searched for children that were written, by `recover-map` or, if their box comes back later, before it is let in.
The partition then gets that level, as still splitting. `mender/src/forgotten.rs` has the argument.

**Test.** `a_recovered_map_finds_the_keys_that_a_forgotten_doubling_has_moved`, `a_forgotten_doubling_is_found_on_boxes_that_come_back_later`.

**Cost.** Format: a byte for each partition in the map. `recover-map` reads the added slots of each partition that has not doubled. If the forgotten maps both moved a replica and
doubled its partition, the box that it left must be stopped first, or the partition is refused.

**Not taken.** Going by the boxes' level words alone: a box is widened before any of its partitions splits, and some may be two levels behind.

## What an attack on the fix found

| the hole | the fix | the test |
|---|---|---|
| A box that was frozen during the recovery, and had not restarted, served again without a search. The moved keys read as absent. | The new map forgets the boot of each box that it has not searched. | `…on_boxes_that_were_only_frozen` |
| The search stopped at the first level without children, though a replica may miss one doubling and take part in the next. | It goes from the top. | `…behind_one_that_has_left_no_trace` |
| One word of noise in 2^15 passed for a child. That can end a doubling whose children are unborn. | A head without a summary counts only by its record. | `noise_does_not_pass_for_a_forgotten_doubling` |
| A second recovery trusted the searches of the first, though the index may have doubled since. | It searches every replica again. | `a_second_recovery_searches_every_replica_again` |

The first costs those boxes a catching up, and the third a read for each such head.

## What is left

**A forgotten move.** The new map names the boxes that a replica has left. Each box's table of arrays names the partitions that it holds, and when each replica was born,
so `recover-map` could follow moves too. It would have to tell a finished move from an abandoned one, which only the map records. That has not been built.

**Two recoveries from one map.** A child is on one replica only. The first recovery searches the other two, gives the doubling up, and the parent takes writes. Every map
after its own is then lost too. The second searches the replica with the child, takes the doubling up, and the child hides those writes.
Two replicas look the same if the first recovery had taken the doubling up, and one of the two lags. Two cures were worked out, and neither has been built:

- Count such a child only if two replicas show it. The partition then needs its third box, which may be gone for good, and a third recovery defeats it again.
- Let each state say under which level it was written, and go by the latest. That is sound, and needs bits that a folded head and a summary do not have.
