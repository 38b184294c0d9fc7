# Bug: one disk from before a restore undid the writes after it

**Found by** an independent test of the operator's tools.

**How it showed.** A pool was restored, and all keys were written anew. One box then started on the disk that it had before, and 500 of 500 gets answered with what the restore had given up.
A box that had been added after the copy did the same with no fault at all: the election took its map, and 395 of 600 transfers were torn.

**Cause.** Nobody tells the pool of a restore, so it goes on from lower notches, terms and generations. The abandoned disk is the newest by every count.

**Fix.** Boot ids are random, and a label holds a whole map. Along one history, a box's label and the pool's map agree on the boot under which it has active replicas. A disk on which they differ counts as old.
If the election takes the abandoned map, all restored disks count as old by it, and nobody is elected.

Comparing the boot that was let in, active or not, would blame right disks: a map that lets a box in may reach only some labels. Maps that have leapt are exempt, for `recover-map` means to take such disks back.

**What is left.**

- Keys may be refused while that box runs. Its notes are above the others' notches, and its map may win elections. Stopping it ends that. A cure needs a new series after each restore, and so after each power loss, or a command that announces the restore.
  `keys_are_served_beside_a_disk_from_before_a_restore` shows it, as an expected failure.
- The rule says nothing while all of the box's replicas are catching up, in the map or in the disk's label.

**Tests.** `a_disk_from_before_a_restore_undoes_no_later_write`, and `a_box_that_was_added_after_the_copy_does_not_mix_its_keys_into_a_restore`.
