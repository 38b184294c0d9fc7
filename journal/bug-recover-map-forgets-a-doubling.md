# `recover-map` lost the keys that a doubling had moved

**How it showed.** The only label that was left was that of a box which had been out while the index doubled. Under the new map the keys that had moved read as absent.

**Cause.** The new map had the old levels, so calls went to the parents, which had dropped those keys.

**Fix.** The first two replicas of each partition are searched for children that were written, by `recover-map` or, if their box comes back later, before it is let in.
The partition then gets that level, as still splitting. `mender/src/forgotten.rs` has the argument.

**Test.** `a_recovered_map_finds_the_keys_that_a_forgotten_doubling_has_moved`, `a_forgotten_doubling_is_found_on_boxes_that_come_back_later`.

**Cost.** Format: a byte for each partition in the map. `recover-map` reads the added slots of each partition that has not doubled. If the forgotten maps both moved a replica and
doubled its partition, the box that it left must be stopped first, or the partition is refused.

**Not taken.** Going by the boxes' level words alone: a box is widened before any of its partitions splits, and some may be two levels behind.
