# Bug: the `trust-disk` that `status` advised failed, and the pool stayed closed

**Found by** an independent test of the operator's tools.

**How it showed.** One box was lost, and another went back to a copy. `trust-disk` failed after 20 s with "is one running?", though a mender ran. There were two cases.

## The catalog knew a later map: fixed for three boxes

**Cause.** The remaining box had been out while a map was made. The mender refuses an election on a map below the catalog's, and made no exception for a trusted disk.

**Fix.** A trusted disk outranks the catalog if the pool has three boxes, and the catalog names no other. The election [leaps](bug-the-third-box-returns-after-trust-disk.md), and each box is searched for a doubling, as after `recover-map`.
Without that search a box that servers reached, and the mender did not, would hide the keys that had moved. A larger pool still refuses: a missed map may have moved replicas, and those that were left behind would answer wrongly.

The first version leapt in the map that also let the boxes in. They had been judged before it, so none was searched, and the second test below lost a key.

**Cost.** The search reads up to a third of each box.

**Tests.** `a_trusted_disk_serves_though_the_catalog_knows_a_later_map`, and `a_doubling_that_only_the_missed_maps_knew_is_found`.

## The disk is from before a doubling or a move: open

**Cause.** It has records where the map has slots, or lacks an array that the map names. So it cannot serve as it is, and formatting needs two other replicas.

Nothing was built. To format it and fill it from the one replica that is left would also lose the writes that only this disk still has, which the command does not ask leave for. Keeping those takes a doubling of a box that is closed.

**Test.** `a_trusted_disk_from_before_a_doubling_serves`, as an expected failure.
