# An old disk was believed while a second box was out

**How it showed.** A key lives on A, B and C. While B is out, a write is acknowledged on A and C. Then C goes, B returns, and A restarts on an image from before the write.
After 3 s the key read as before the write. When C came back its copy was overwritten, or reappeared, and `status` said healthy.

**Cause.** A good stamp was the only test of a disk. But stamps stop when the mender does, an image may be from between two, and the catalog may be lost. Nothing compared C with what had been believed.

## The corner that no design cures

We want two things: a get returns the latest acknowledged value, and any two boxes of a key that have their right disks serve it in the end, also after restarts.
Call a node a *witness* if it has heard, at first or second hand, of anything that A did after the image, or of the write. The writer and C are witnesses.

Take the run above, and let every witness stay out, or lose its memory. Now take a second run. In it A loses power at the instant of the image, so the image is its right disk.
Each witness falls silent just before it would have become one, so the write never begins. A and B come back at the same times as in the first run.

A starts from the same bytes in both runs. Every other node that takes part is no witness, so it has received the same messages in both. Given the same random choices, they all take the same steps.
In the second run two right disks are up, so a get is answered after some time, and with the old value. So the first run gives that answer too, and there it is wrong.

More witnesses do not help, for the write must be acknowledged when only A and C are in reach. A longer wait only postpones the answer. A note on A goes back with the image.
One can give up serving from two boxes, which is `--require-third`, or give A a counter that no image includes.
`an_image_that_nobody_in_reach_can_tell_from_the_right_disk_is_not_believed` plays the first run, and is expected to fail.

## The fix, for the rest

A disk is not believed while the map has a doubt about it. The doubt outlasts restarts of the box and of the mender, and ends when the box has caught up, or by `trust-disk`.

| doubt | how it is found | test, in `old_disks.rs` |
|---|---|---|
| accused | Each node remembers its last swap that raised a rank on each box, and looks for it when it connects, also before the box is open. | `a_server_exposes_an_image_that_lacks_its_write` |
| copied | The boot id carries a hash of the file's inode and time of birth, and of a QEMU generation id where that can be read. | `a_disk_that_its_box_knows_for_a_copy_is_not_believed` |
| unwatched | No mender lost the box just after stamping it, and it did not go down with all others. | `a_stamp_from_a_time_without_a_mender_is_not_believed`, and the two after it |

An unwatched disk is still believed if the third replica has been given up, or is back and known to be old: no wait could add anything.

A belief sets the third box aside in the map, so that no step reaches it. Until it has been compared, a bucket keeps in its view history the last state from before the belief. If the third box holds a higher one as a follower,
that was committed and is lost. The box is then kept until `drop-copy`. Test: `the_third_box_is_kept_when_it_shows_that_a_belief_was_wrong`.

**What it cost.** Keys wait for an operator after three faults at once, such as a mender and two boxes. A lease takes some round trips more to claim. After a belief the third box is read once more before it serves,
and until then buckets keep their view history. The map and scratch have new fields. No call sends another verb.

**What is left.**
- Servers do not leave what they know on other boxes, and a server knows only of its own writes. So a writer that dies takes its evidence along.
- What the third box holds as a *primary* may never have been acknowledged, as after any power loss. If all lost writes are of that kind, or if one of the other two is out when it returns, nothing is reported.
- If the third box is up but a bucket on it is damaged beyond its rank, an unwatched disk still counts there. To refuse means a quarantine, which only `salvage` ends.
- An election goes by stamps alone, so a doubted disk still votes on the map.

**What failed.** To accuse by a flag that the mender clears: a late accuser undid the operator's word. An accusation now carries the version of the map under which the swap was made.
