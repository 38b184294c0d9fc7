# An upgrade ignored boxes that were added by hand

**Found by** an independent test of upgrades.

**How it showed.** Three boxes of 32 MiB had been replaced by boxes of 256 MiB. `upgrade --dir` shrank the pool to an eighth, on other ports, or failed for want of room. With the first files deleted, it said that the pool had format 6 already.

**Cause.** Sizes and the format came from `up.json` and the files that it names. Boxes and racks were counted in the pool file.

**Fix.** The new pool has one box for each member of the old map (`up/upgrade/shape.rs`), and `up.json` can hold a size for each. A pool is upgraded already only if a region of the present format has a label. With no region at all, the command asks for the files.

**Tests.** `boxes_that_were_added_by_hand_keep…`, on a pool whose boxes 0f18815 drained, replaced and added, and `a_directory_without_regions…`.

**Cost.** None.
