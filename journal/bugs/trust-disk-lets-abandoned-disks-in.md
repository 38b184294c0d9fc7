# Bug: `trust-disk` after a restore let abandoned disks in

**Found by** an independent test of the fix for [missed maps](trust-disk-cannot-open-the-pool.md).

**How it showed.** Three of five boxes were restored, and trusted. The other two then started on their former disks, and 55 of 300 keys answered with what the restore had given up.

**Cause.** A restore empties the catalog, so the election could not rule out missed maps. It forgot every boot, so that each box would be searched. The lineages went with them.

**Fix.** Unless the catalog knows a later map, each boot is retired into its box's lineage. The box is still searched, and a disk of another history is still disowned.

**Not taken.** Without the search, a doubling that only missed maps knew would hide keys.

**Cost.** If the catalog is lost, a right disk that only a missed map has let in counts as old.

**Test.** `trusting_a_restored_disk_lets_no_abandoned_one_in`.
