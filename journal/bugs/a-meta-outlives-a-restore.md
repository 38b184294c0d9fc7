# Bug: a meta that outlived a restore never swept the boxes that had left since

**How it showed.** A tester of the operator's tools copied three boxes, replaced two, and put the copies back as the guide says, with meta running. Puts then got `OOM` for good, in a pool that was 7% full.

**Cause.** Meta saw that a box ran under a boot that its map did not know, and fetched that box's map. But it dropped it for its lower version, and so had no task for the boxes that its own map lacked.

**Fix.** It takes an older map from one of its members, if that map admits the box's boot and its own does not. A box that has left is not asked, for it may still be open with an old map.
Test: `a_meta_that_outlives_a_restore_sweeps_a_box_that_had_left`, which failed before.

**Cost.** While a box of the undone future stays open, or a member that the mender has set aside and not yet shut, meta goes back and forth between the two maps. It sweeps the boxes of both.

If no box of the copy is in a node's map, it [asks the addresses that it was started with](a-server-does-not-find-restored-boxes.md).

## A box that no thread took

**How it showed.** A tester who tried to break that fix had two boxes swap their ids after the copy. A meta with two threads then left one or both unswept, and puts got `OOM`.

**Cause.** Threads share the boxes out by id, and each decided once for each connection. One went by the undone map and the other by the restored one, and each left the box to the other.

**Fix.** A thread that leaves a box alone looks at its map again on each beat, which takes no verb. Test: `a_thread_of_a_meta_sweeps_a_box_that_a_restore_has_made_its_own`, which failed before.
