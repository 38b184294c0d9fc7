# Bug: the `trust-disk` that `status` advised failed, and the pool stayed closed

**Found by** an independent test of the operator's tools.

**How it showed.** One box was lost, and another went back to a copy. `trust-disk` failed after 20 s with "is one running?", though a mender ran. There were two cases.

## The catalog knew a later map

**Cause.** The remaining box had been out while a map was made. The mender refuses an election on a map below the catalog's, and made no exception for a trusted disk.

**Fix.** A trusted disk outranks the catalog. The election [leaps](the-third-box-returns-after-trust-disk.md), and each box is searched for doublings and moves, as after `recover-map`.
Without that search a box that servers reached, and the mender did not, would hide the keys that had moved. The same is done if the catalog is lost or behind, for nothing then says that no map was missed.

In a larger pool a missed map may have moved any replica to a box that is out. So all are marked as trusted, and two that serve without the third give it up. Such a pool was first left refusing.

The first version leapt in the map that also let the boxes in. They had been judged before it, so none was searched, and the second test below lost a key.

**Cost.** The search reads up to a third of each box. With more than three boxes, all replicas on those that are out are rebuilt.

**Tests.** `a_trusted_disk_serves_though_the_catalog_knows_a_later_map`, `…_among_four_boxes…`, `a_doubling_that_only_the_missed_maps_knew_is_found` and `…_without_the_catalog`.

## The disk is from before a doubling or a move

**Cause.** It has records where the map has slots, or lacks an array that the map names. So it cannot serve as it is, and formatting needs two other replicas.

**Fix.** The box is let in at its own level, without the replicas that it has no slots for. Where that leaves one replica, the partition gets a [blank one](keys-with-one-replica-stay-closed.md).
The first version kept the box out if that left some partition with none in reach. With two of five boxes down, the command then failed as before, and no tool could use what had been spared.
Letting it in there [erased keys](two-trusted-disks-erase-keys.md), so it is kept out again.

A disk from before a doubling is first compared with the one replica that serves, slot by slot (`mender/src/election/surpass.rs`). It is let in if that one has, for each of the disk's keys, a later state of the key's bucket,
or the key itself in a parent that will be split again. That reads the slots of both once. Otherwise it stays out, and the mender's log says so: to merge the two would take a doubling of a closed box.

`status` also advised the command where too few labels were left for any election. It now names only `recover-map` there.

**Not taken.** To format the disk would also lose its replicas that still fit. To keep all its writes takes a doubling of a box that is closed.

**Tests.** `a_trusted_disk_from_before_a_doubling_serves`, `…_serves_beside_a_replica_that_has_missed_the_split`, `…_keeps_the_keys_that_the_other_replica_lacks`, and `a_trusted_disk_from_before_a_move_serves`.
