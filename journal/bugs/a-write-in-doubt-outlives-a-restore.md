# Bug: a write in flight at a restore ruined its bucket, or aborted its gateway

**Found by** three independent tests of backups, disks and promises.

**How it showed.** All boxes were restored within a write's timeout, while gateways ran on. Buckets then answered `CORRUPT` on all three boxes. If a box had restarted since the copy, the gateway aborted with "a step writes only in its own generation".

**Cause.** The author of a write in doubt commits some state at or above its own rank, and compares the two. A restored pool gives the same ranks again. So the author took a stranger's state for its twin and quarantined a sound primary,
or asked for a generation that the restored map had yet to reach.

**Fix.** A `Retry` can keep to a floor, which every restore raises. On another floor its steps reach no replica, and it fails, so the write ends unknown. The same holds for a step beside another, and for the confirmation of a state that
calls have answered from; those calls run again. No step addresses a bucket that its map lacks, for those bytes are heap again. The assertion is now an error, as are the subtractions of levels and generations in scans and exports.
A plea for a higher map has no checksum, and the mender ignores an absurd one.

Two cures were turned down. "End it if the generation is below its own" misses equal generations, which are the ones that ruin buckets. Binding every `Retry` to its first floor would refuse gets and puts after each power loss, though a step that rests on nothing is right on any floor.

**Cost.** Nothing tells a restore from a power loss. So a write in doubt also ends unknown when two of its boxes restart, where it was sometimes resolved.

**Tests.** `a_write_in_doubt_is_not_sought_in_a_restored_pool`, `a_damaged_plea_for_a_higher_map_is_ignored`, and the search of forks (`crates/sim/src/forks.rs`), which without the fix met both the abort and the damage within 150 seeds.
The checks in a step beside another, in confirmations, scans and exports come from reading, and have no test of their own.
