# Bug: one disk from before a restore undid the writes after it

**Found by** an independent test of the operator's tools.

**How it showed.** A pool was restored, and all keys were written anew. One box then started on the disk that it had before, and 500 of 500 gets answered with what the restore had given up.
A box that had been added after the copy did the same with no fault at all: the election took its map, and 395 of 600 transfers were torn.

**Cause.** Nobody tells the pool of a restore, so it goes on from lower notches, terms and generations. The abandoned disk is the newest by every count.

**Fix.** Boot ids are random, and a label holds a whole map. Along one history, a box's label and the pool's map agree on the boot under which it has served. A disk on which they differ counts as old.
If the election takes the abandoned map, all restored disks count as old by it, and nobody is elected.

Comparing the boot that was let in, active or not, would blame right disks: a map that lets a box in may reach only some labels. `recover-map` forgets the boots of the boxes that are out, and so takes their disks back.

An independent test of the first version found two holes. It compared only boots with active replicas, and so missed a disk that was catching up. Fences now count as proof too. And it exempted every map that had leapt, also an abandoned one. That exemption is gone.

**What is left.**

- Keys may be refused while that box runs. Its notes are above the others' notches, and its map may win elections. Stopping it ends that. A cure needs a new series after each restore, and so after each power loss, or a command that announces the restore.
  `keys_are_served_beside_a_disk_from_before_a_restore` shows it, as an expected failure.
- The rule says nothing of a disk that stopped between being let in and the next fence. Nor does it while the map has the box catching up and has not fenced it since, as after a restart of that box alone. Such a disk is believed, and undoes later writes. No test shows that.

**Tests.** `a_disk_from_before_a_restore_undoes_no_later_write`, `a_disk_that_was_catching_up_before_a_restore_undoes_no_later_write`, and `a_box_that_was_added_after_the_copy_does_not_mix_its_keys_into_a_restore`.
