# Bug: a server did not find the boxes after a restore

**Found by** an independent test of restores.

**How it showed.** Every box had been replaced since the copy. A server that outlived the restore refused all calls until it was restarted.

**Cause.** It asked only the boxes of its own map.

**Fix.** While it has no lease at all, it asks the addresses that it was started with, about once a second ([`outlive.rs`](../../crates/replica/src/upkeep/outlive.rs)). A meta does the same while none of its boxes serves.
A box counts only if its own map gives it an active replica, for one that was drained may still show its last map.

**What is left.** A server that was started with none of the copy's addresses cannot know them.

**Test.** `a_server_that_outlives_a_restore_finds_boxes_that_had_all_left`.
