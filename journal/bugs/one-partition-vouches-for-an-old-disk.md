# Bug: a replica that had caught up vouched for the rest of an old disk

**Found by** reading the trace of seed 130045858 at `3dc6bc5f`, and confirmed by a script in the simulator. It was not tried on real processes.

**How it showed.** Four boxes are in three racks, with no witness-only box, so two of them have only two witnesses. One witness of such a box is cut off, and a write is acknowledged on that box and its other witness.
The latter dies, and the box restarts on an image from before the write. A get then answered with the older value.

**Cause.** With a list of two, a restarted box needs both notes, but one that has an active replica passes by either. Among three boxes a replica can only catch up while both witnesses are there.
Among four, the old disk caught up in a partition that did not need the dead box. That made it pass by the stale note, and it was then believed in the partitions that could not catch up.

**Fix.** A box with such a list that has not passed gets no replica back until all of its restarted replicas have caught up. None is then left to be believed.

**Not taken.** To let a box pass by one note only if all of its replicas are active. A box that had passed by both, and lost a witness halfway through catching up, would then serve nothing.

**Wrong guess.** The election seemed to rule this out, for two voters are no firm majority if one has not passed. But the dead witness need not be a voter.

**Cost.** In such a pool a sound box that restarts while one of its two witnesses is out now waits for that one, or for `trust-disk`, as it does among three bare boxes.

**The seed itself was a false alarm.** Its box had passed by both notes under that boot, and a later mender believed it in other partitions. The audit now judges a disk once for each boot, at its first active replica, and no longer once for each partition.

**Since then** [four seats](../four-seats.md) have replaced the fix and its cost. The change of the audit was a mistake, for it let one replica vouch for the disk too. [Another](../audit-of-activations.md) has replaced it.

**Test.** `an_old_disk_that_has_caught_up_in_one_partition_is_not_believed_in_another`, which loses the write without the fix.
