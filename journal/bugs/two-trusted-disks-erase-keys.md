# Bug: two trusted disks erased keys that all three disks had

**Found by** an independent test of the fix for [disks from before a doubling](trust-disk-cannot-open-the-pool.md).

**How it showed.** Two such disks were trusted while the third box was only down. 205 to 251 of 1,000 keys then answered nil, also after that box had returned. One such disk could likewise lose the last copy, if both others were out.

**Cause.** The first disk took the second for the replica that was left, and gave up its own and the absent one. The second then gave up the last.

**Fix.** A disk gives a replica up only beside one that has been let in, and so has slots, and that cannot be blank. A disk from before a doubling needs two. Until then the box stays out, and its disk is not touched.

The first version asked for one in both cases. Two of ten runs then lost 1 and 3 keys. In the second, replicas lagged amid a doubling, so the last one had probably missed a child's birth. That was [shown later](a-last-replica-hides-keys.md).

**Not taken.** To give up only the disk's own replica would spare a box that is down. But if that box is lost, the last copy is gone.

**Cost.** `trust-disk` opened no key with a disk from before a doubling, until it learned to [compare the two](trust-disk-cannot-open-the-pool.md). The map does not say which replicas are blank, so any that is trusted and has moved counts as one.

**Test.** `two_trusted_disks_from_before_a_doubling_erase_no_key`.
