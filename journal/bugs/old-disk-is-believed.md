# An old disk was believed while a second box was out

**Superseded by [witnesses](../witnesses.md).** The proof in the first section stands. The mechanisms in the others are those of region format 5.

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
| accused | For each box, each node remembers its last swap that raised a rank, and the ranks that it last read in up to 32 buckets. It looks for them when it connects, also before the box is open. | `a_server_exposes_an_image_that_lacks_its_write`, and the one after it |
| copied | The boot id carries a hash of the file's inode and time of birth, and of a QEMU generation id where that can be read. | `a_disk_that_its_box_knows_for_a_copy_is_not_believed` |
| unwatched | No mender lost the box just after stamping it, and it did not go down with all others. | `a_stamp_from_a_time_without_a_mender_is_not_believed`, and the three after it |

A doubted disk does not count beside a damaged bucket either. It is quarantined there, as under `--require-third`.
A leader that loses its majority tells the catalog which boxes it saw go. Otherwise its standby would refuse the plainest case, in which two boxes are killed and one is started again.

An unwatched disk is still believed if the third replica has been given up: no wait could add anything. Beside one that is known to be old it [is not](#an-unwatched-disk-beside-an-old-one).

A belief sets the third box aside in the map, so that no step reaches it. Until it has been compared, a bucket keeps in its view history the last state from before the belief. If the third box holds a higher one as a follower,
or as a primary with a commit note, that was committed and is lost. The box is then kept until `drop-copy`. Test: `the_third_box_is_kept_when_it_shows_that_a_belief_was_wrong`.

**What it cost.** Keys wait for an operator after three faults at once, such as a mender and two boxes. A lease takes some round trips more to claim. After a belief the third box is read once more before it serves,
and until then buckets keep their view history. The map and scratch have new fields. No call sends another verb. The commit note, which is written only while a follower is out, is now flushed.
A get stores what it has read in a small table. None of this was measured.

**A mender that only thinks that it saw the box go.** It may have been cut off from it, or paused amid a verb, while the box took writes for any length of time. So a server whose write reaches only two boxes
compares their stamps with those of two others, once a second at most. If one has fallen behind, it says so in the scratch of those others, where the mender looks while a box misses its stamps.
And a mender that has stood still for a second forgets whom it has stamped. Tests: `a_mender_that_was_cut_off_from_a_box…`, `a_mender_that_was_paused_amid_a_verb…`.
While a box is out, that costs each server up to four reads of a stamp table a second for each box that it writes to without it, and the mender one small read of each box in each round.

**`trust-disk` deposed the mender.** It revoked the leader's session to make it look again. Where that cost the majority, the leader took the operator for a rival, and stood by for over two seconds.
The leader looks at the pleas in each round anyway. Test: `an_operator_ends_the_wait_for_a_box_that_no_mender_saw_go`.

## Five more ways in which an image got through

| how | fix | test |
|---|---|---|
| A server's evidence died with it. | Each box has a **notch**, a count that any node raises by a CAS. A write that only two boxes have raises both before it is acknowledged. The node then notes the counts on three other boxes, on their disks. Whoever connects compares them, and so does the mender before a belief. Counts merge by their maximum, so one word for each box does for all servers. | `what_a_server_knew_of_a_box_that_is_down_outlives_it`, and the two after it |
| A reader forgot, after 32 buckets. | It keeps every read of a state that some replica may lack, until its next notch stands for it. What all three have needs no witness. | `a_server_exposes_an_image_however_much_it_has_read_since` |
| A box that woke with its memory served before a witness had connected. | A node that does not reach all partners of a box first says what it knows, and then waits half a second. It stops early if some lease acknowledges a new epoch, for that lease has been through the wait, and the box has not gone back since. | `a_box_that_wakes_on_an_old_image_serves_nobody…` |
| The third box was the primary, and had no commit note. | The answer waits for the note, also after a doubt. A writer sets it by a CAS, and so replaces no later one. A step that answers no write still leaves it without waiting. The note of any state above the others' counts. | `…was_the_primary_and_has_no_commit_note`, `…went_down_amid_the_next_write` |
| The bucket was unwritten, and a second box was out. | After a belief the mender **levels** the two replicas, and says so in the map. Then one of them is enough to judge by. | `…only_one_other_is_left_and_the_bucket_is_unwritten` |

The test of the wait for witnesses at first passed with `woken-box-not-waited-for` planted, for the writer's note exposed the image. It now keeps the writer from the box that would take that note, and fails without the wait.

New notches must not hide an old disk from a late witness. So the first lease of each boot records in scratch with which notch the box has started. A note is void once the mender has dealt with an accusation.
One flipped bit in a notch is undone by whoever reads it. At first it was not, and while another box was down that one bit shut all their keys (`a_flipped_bit_in_a_notch_keeps_no_box_out`).
A notch that is damaged worse counts as none, so its box is accused, and catches up. That needs the other two, so its keys are refused while one of them is down. Only one undamaged replica is in reach then, and the promise is of two.
`notches.rs` also has the plain cases under load, in which no right disk may be blamed.

A node used to compare a new lease only with boxes that were prompt. If the one with the note was late just then, it was never asked, though the next get was answered by those two, with the old value.
The cure is [below](#boxes-that-were-never-compared). Test: `a_box_that_wakes_on_an_old_image_is_exposed_by_a_partner_that_was_late`.

**What it cost.** No call waits longer while all three replicas keep up, though a read that falls between the two copies of a write is followed by a notch. While one is out or slow, a write takes one or two more round trips and a flush, and may end unknown if a second box goes in that time.
Each node that reads then makes up to four flushed CASes for each box, ten times a second. A lease takes up to half a second longer to claim, and two more reads for each other box.
In the simulator's storms on gateways, a fifth fewer commands got done. Nothing was measured on real boxes. The region has the notch and the notes in bytes that were spare, and the map has one more state of a box.

## Boxes that were never compared

**How it showed.** A box woke on an image with its memory. The box with the note was late as a server connected, while another was prompt, or it stalled amid the comparison. The two then answered that server's gets with the old value.

**Cause.** The comparison left out late boxes, had a time limit, and was never made again.

**Fix.** A new lease is compared with every other, each pair in a task that ends only with its result or with one of the links. Until then a step leaves out the later box of the two, and the quick get gives up.
So a stalled box keeps no other pair from serving. Partners always compare stamps too. The rule that a node takes no lease while all its others are late is gone.
Tests: `…by_a_late_partner_beside_a_prompt_box`, `…by_a_partner_that_stalls_amid_the_comparison`, and `a_woken_box_and_a_stalled_one_answer_no_get_before_they_are_compared`.

**What it cost.** Beside a late box a claim waits for up to 16 times the span after which a box is suspect. A pair that was held up serves a few round trips after its late box is back.

A longer claim showed another fault. A grace that had waited out a dead server also revoked a lease that was being claimed in its last moment, so that server began without the box.
Grace now waits only for the leases that it found after raising the epoch, for a later claim reads that epoch anyway. Test: `grace_spares_a_lease_that_was_claimed_after_it_began`.

## Answers that left no trace

**How it showed.** A writer died before it had told anybody of its notch. A server read the write, and both boxes went before its next notch, up to 100 ms later. It then had seconds to tell the box that lagged, and nothing to tell it.
And if the third box was the primary of a write that was only read, it had no commit note, so the loss was not reported.

**Cause.** Only a call that had written waited for the notches and the commit note. But any answer makes a state one that must not be lost.

**Fix.** A get, an absorbed put, a call that changes nothing, a scan and an export wait for both, if a replica may lack their state (`secure_read`). Neither needs room, meta or a mender.
If the primary is out, no commit note can be left. The call then waits until the box that lags has a note of the holder's notch, so that the holder's image is never believed beside it.
Tests: `what_a_server_has_read_in_the_last_moment…` and the four after it, and `…of_a_write_that_was_only_read`.

These are spared:
- A state that both followers have. Its primary had it first.
- A state that this server has lately secured, or seen on all three. It remembers 256 buckets. Calls that ask at the same time share one CAS (`gets_of_one_state_share_its_notches…`).

**What it cost.** The first get of such a state takes one or two more round trips, and a flush on two boxes. With no fault that is a call that falls between the two copies of a write, as on a hot key:
in a simulated crowd the median put, which is absorbed, went from 6.3 to 7.8 round trips. The slowest 1% went from 14.9-18.5 to 16.3-22.5, over six seeds.
While a box is out or late it is two thirds of all cold gets, for one that does not hear a follower cannot know that it has the state. On disks such a get waits for a sync, behind that server's swaps. A scan then reads each emptied bucket by itself.
Nothing was measured on real boxes.

**What failed.** An absorbed put first waited within its batch's turn. That held up the calls behind it, and in one crowd an update starved. It now waits in a task of its own.
To look again for the last copy before notching was slower: in that crowd it had not come after three looks in nearly half the cases.
To look and notch at once won back only 0.3 round trips of the median, and 0.3 to 3 of the slowest 1%, so it was left out.
To remember only what had been notched made a get of a key that its own server had just written wait for a hanging disk.

## A third box that refutes a belief

**How it showed.** The third box came back with a lost write, and was let in unreported. Either its slot was wiped, or one of the two believed boxes had gone before they were levelled.

**Cause.** Only ranks were compared. A wiped slot has none, and one box that is behind may only have lagged. To keep the box for either would punish plain faults (see "What failed").

**Fix.** The notches tell whether a disk was old at all. Before a write on two boxes is acknowledged or read, each of them has a note of the other's notch. A belief records in the map with which notch the box had come back.
A higher note on the third box, from an earlier boot, **refutes** the belief. The box is then kept for all that may be lost: a slot that cannot be read, a state that the one box in reach lacks, a primary's state without a commit note.
No right disk is refuted, so nothing is kept that was not before unless a disk or its notch really went back.
Tests: `the_third_box_is_kept_though_its_slot_is_wiped`, `…_when_one_other_has_gone_before…`, `the_third_box_is_not_kept_for_a_wiped_slot_alone`, `the_two_holders_of_a_write_have_notes…`.
The older tests of the third box now wipe its note, so that they still test the ranks.

Of two levelled replicas, one was not enough to judge by if the other was in reach and damaged. Now it is. Test: `…_when_one_other_is_damaged_and_the_bucket_is_unwritten`.

**What it cost.** A call that waits for notches takes one more round trip with a flush, or more if servers race for the note. That is while a box is out, late or lags. A belief takes two more round trips, beside those that it had.
The map ends with a list of beliefs, which takes no bytes while it is empty. An earlier build ignores the list, and drops it. Nothing was measured on real boxes.

**What failed.** At first nothing waited for the notes. A node leaves them only ten times a second, and both tests failed on the seeds in which the writer died in between.
Then every read waited for them. With no fault, the slowest 1% of a crowd's puts took 21.1 round trips, where a test allows 21. So a read that had heard all three replicas left the notes to its node.

**A write that was only read.** If that node died within a tenth of a second, the loss went unreported. Now every read of a state on two boxes waits for the notes. That has become cheap:
a read that falls between the two copies of a write [waits for the second follower](primary-gives-a-rank-twice.md#an-answer-rested-on-the-first-follower-alone), and then needs no notch.
The same change had emptied the test. Its reader brought the second follower along, so nothing was lost, and `status` rightly said nothing. That script now demands the value (`a_write_that_was_read_before_its_last_copy…`).
In `…_the_write_was_only_read` it is now the first follower that lags, and it fails without the wait. `a_write_that_is_read_while_its_primary_is_out…` had been emptied too, and is recast likewise.
The scripts of reads now check that a box still lags (`require_a_lag`).

`recover-map` forgets the beliefs.

## Boots that look alike

A note names its boot by six bits, its *mark*. A note of the believed boot must count for nothing: a server may yet leave one while the belief is made, and a right disk would be refuted.

**How it showed.** The mark was the top of the boot id, so after one restart in 64 the old boot had the same, and its note was not understood.
The map then listed the marks of the boots that a box had ended since it last caught up, and if the believed boot had one of them, every higher note refuted.
That kept a sound third box, if it had a note of the new boot, and also a damaged slot, an unfinished write as a primary, or a write that the one other box in reach lacked. The search met that in seed 2291.

**Fix.** A boot whose mark is on that list gets the next free one when it is let in, and the map says so for as long as that boot runs. A lease takes the mark from the map. A node's own notes go by the whole boot id.
Tests: `…_its_note_seems_to_be_of_the_new_boot`, `…_of_the_next_boot_but_one`, `…_two_boots_that_look_alike`, `a_right_disk_whose_boots_look_alike_is_not_blamed`.

**What it cost.** Two bytes of the map for each restart, until the box has caught up, and two for such a boot. No verb. `the_label_of_the_largest_pool_fits_with_all_its_beliefs` has the sum.

**What is left.** After 64 restarts without catching up no mark is free, and every higher note refutes again, since an unreported loss is worse. `…_after_64_restarts_in_a_row` is expected to fail.
A note is one word, for a CAS, so it cannot tell any number of boots apart.
`recover-map` keeps the marks that its map has. If a lost map had given a running boot another, a note of that boot passes for an earlier one's, and the box is accused, and catches up. No test shows that.

## Two boxes with one place for their notes

**How it showed.** A box had 32 places for notes. In a larger pool, a note of one box overwrote that of another whose id was 32 apart. It then neither accused an old disk nor refuted a belief.

**Fix.** Each box has a place of its own. Those from the 33rd on are the last 768 bytes of the room for the label's second copy.
Tests: `a_box_keeps_notes_of_two_others_in_a_pool_of_33`, `…_and_it_has_taken_notes_of_all_other_boxes`, `each_box_has_a_place_of_its_own…`.

**What it cost.** Once a pool has had over 32 boxes, its label must be that much shorter than its room, which is 256 KiB on a box of 8 MiB or more. A smaller pool has the same bytes and verbs as before.
Notes that an earlier build has left of those boxes are not looked for.

## A note that is wiped

If the third box has lost both its slot and its note, no design can report the loss, and yet let a sound box back in. A key lives on A, its primary, and on B and C. B is out, and A and C have the key's last put. At the instant *t*, an image is taken of A.

1. After *t*, a server deletes the key, which empties its bucket. That changes three things on C's disk: the slot, C's notch, and its note of A. The delete is acknowledged. The server dies, and A and C lose power. A starts on the image.
2. After *t*, a server reads the put, and notches its two holders. The CAS reaches C. But A has lost power at *t*, so no note follows. The server dies, and C loses power. A starts on its right disk, which is the image.

Then, in both runs, B returns and A is believed. C's slot and its note of A are wiped, and C returns. The three disks now have the same bytes in both runs, and no node is left that took part.
So whatever is said and done in one run is said and done in the other. In the first a delete is lost. In the second nothing is, and one box has two damaged spots: to keep it reports a loss that is none, and refuses all keys of C once A or B goes.
More traces on C do not help. In any design the delete changes some bytes there, and damage to just those, in both runs, makes them alike again. Nor can the trace be elsewhere, for the delete must be acknowledged when only A and C are in reach.

**What failed.** To let a missing note refute was built, and is kept as the planted bug `wiped-note-refutes`. The first run is then reported, and the second keeps a sound box.
Tests: `the_third_box_is_kept_for_a_delete_though…`, which is expected to fail, and `…_for_a_wiped_slot_and_a_wiped_note_alone`, which leaves out the read.

A lost put also leaves its record in C's heap, where no slot leads to it any more. A search of the whole heap could report that case for as long as the record is undamaged. It was not built, and would not close the issue.

## A note that was never left

A read leaves the holders of a state notes of each other only if it reaches both. Say that the writer dies before its notes, one of its two boxes goes out, and the first follower lags. The get still answers, from the one holder.
The primary then goes back to an image, and is believed without the second follower, which has no note of it. A wiped slot there hides the loss.

**Fix, if the holder is the primary.** The get answers by the commit note. It used to leave it to its node to tell the box that lags, within a tenth of a second. Now it waits for that note, so the image is not believed at all.
That costs such a get two round trips and a flush, and only while one follower is out and the other lags. Test: `a_write_that_is_read_from_its_primary_alone…`.

**Fix, if it is the second follower.** The primary is out, and cannot be notched, so only a copy to the first follower helps. The get now looks at that one again, and makes the copy if it still lags.
All three have then had the state, and it needs no notch. That costs the first such get of a bucket a copy, and a wait for a segment if its server has none. Nothing changes while the primary is prompt.
Test: `a_write_that_is_read_from_one_follower_alone…`. In `a_write_that_is_read_while_its_primary_is_out…` the box that lags is now full, or it would lag no more.

**What failed.** To copy whenever a read has heard a single holder. It also copied to a primary whose answer was merely older, and had a get refused in `…_has_gone_before_the_two_were_levelled`.

**Fix, if the first follower takes no copy.** It may be full, have promised a later view, or the state may be of an older generation. A review found that the get then answered as before.
It now leaves a **holder's note** on the follower that it answers from: the state's seq with a checksum, in that bucket's word for a location hint. That needs no room, and is the same whatever keeps the copy away.
If the slot cannot be read when the box is compared, the note stands in for it. The box is kept if the others went on from a lower seq. A right disk never did, so no sound box is kept for it.
Tests: `a_write_that_is_read_beside_a_full_box_from…`, `a_write_that_is_read_amid_a_view_change…`, and `…_and_the_note_of_a_write_that_is_not_lost`. None has a state of an older generation.

That costs the first such get of a state two round trips and a flush. The comparison reads 8 bytes more for each bucket near one that is damaged. The word has a third meaning, which an earlier pool never gave it.

**Not taken.** To make the state again in a new view needs room, so it does nothing for a full box. To refuse the get would stop the gets of every key that a full box has missed, once its primary is out.
A commit note is only a hash, so without the slot nobody knows which rank to try.

**What is left.** The holder's note may be [wiped too](#a-note-that-is-wiped). And it only stands in for the slot. If the believed primary goes again before the two were levelled, the box that is left had lagged anyway,
so nothing in reach shows whether the primary was old. A full box is not levelled until it has room. To keep the third box then keeps two right disks from serving (see "What failed").
`a_write_that_is_read_beside_a_full_box_is_not_lost_unreported_if_the_old_disk_goes_again` is expected to fail.

**The copy has brought a refusal.** It needs every value that the first follower lacks. If one is damaged on the second, that replica counts as damaged, and a get of another key of the bucket ends as `CORRUPT` until the primary is back.
Without the copy it is served (`a_get_without_its_primary_is_served_beside_a_damaged_value…`, expected to fail). To do without the copy then would bring back the loss that is not reported, so the refusal stays.

## What is left

The corner is wider than the time between two stamps. In these runs nobody in reach is a witness either:
- The network is split, with the mender on one side, and the writers and their two boxes on the other. To the mender those boxes have lost power.
- No mender ran, and every box in reach has restarted with the same last stamp. That is what a power loss leaves.
- The mender's pause was under a second, or the write came before a server had looked at the stamps again, or the boxes that it told went before the mender had asked.

A witness that stays silent for longer than the wait counts as out. For a box that wakes with its memory that wait is half a second.

These lie outside the proof, and each has a test that is expected to fail.
- A box that is set aside needs a mender to compare it, as a restarted one needs a mender to let it in. It is not shown that no design avoids this, and none was built. Servers could make the comparison, but cannot change the map.
  So the map would go on saying that nothing reaches the box while they write to it. A second belief rests on just that: it keeps the generation and the notch of the first, and would overlook what the box had taken since.
  Servers would have to agree with the next mender on whether the box is aside, as they do on the end of a move, by a veto on two boxes.

An election goes by stamps alone, so a doubted disk still votes on the map.

## What failed

To accuse by a flag that the mender clears: a late accuser undid the operator's word. An accusation now carries the version of the map under which the swap was made.

To take it for a power loss whenever all boxes that answer have restarted. The box with the highest stamp then always passed, though the other had gone long before.

To keep the third box, until the second was back, whenever the only box in reach was behind it. A box that merely lagged then kept two right disks from serving, in 2 of 2,000 seeds. In one the second disk was lost, and the pool never healed.

To let the notes on a kept box accuse the disk that had been believed. That disk then waited for the kept box, and `drop-copy` could not heal the pool. A format erases the notes for the same reason.

To put the hash of the medium in the upper half of the boot id. A card's addresses come from there, and a frame for an earlier boot then hit once in 256 restarts.

## A needless doubt

**How it showed.** The check's `empty-disk` did not heal with seed 2801. One box was paused and another killed, and two seconds later the third was cut off. The killed box came back as it was, and the paused one empty.

**Cause.** Stamps hardly advance without a majority, so all three boxes seem to have gone at once. One is later found running, and `Watch::review` concludes that it was the mender that was cut off. It forgets that it saw
the killed box go. That box then waits for its third, which is empty. Without the cut the same script heals (`a_pool_heals_after_a_lost_disk_beside_a_killed_box`).

**Fix.** The mender keeps a sighting if another box has answered a frame that was sent half a round after the loss. It was not cut off from all boxes then, so this is as good as any box that it sees go alone.
A firewall that resets all of its connections at once does not pass. The catalog keeps these sightings too.
Tests: `a_pool_heals_after_a_lost_disk_though_all_boxes_seemed_to_go_at_once`, `a_mender_whose_connections_were_all_reset_has_seen_no_box_go`.

## Three boxes that go in turn

**How it showed.** The check's `empty-disk` did not heal with seed 2902. The mender saw two boxes go. The last came back empty, and the first was doubted, if it had gone three rounds or more before the second.

**Cause.** Without a majority there are no stamps, so the last box went unseen, in what `Watch::review` takes for a power loss. A box that went before a power loss is doubted, since the others may have taken writes together.
But that takes two boxes that went unseen, and here was only one.

**What failed.** This was built, and taken out again. The mender and its catalog remembered which ends were seen, and which only presumed. If a partition's third box was back empty and at most one of the three had gone unseen,
a box that was seen to go was believed. The pool then healed, whichever of the three came back empty. But `an_image_from_behind_a_cut…` read an old value, where it had been refused before.

**No variant is left.** In that test one box goes, and the mender is then cut off from a second, which costs it its majority. The second and the third take a write, and their server dies. The second goes back to an image from after its last stamp, and the third comes back empty.
Now let the second lose power at the moment of the cut instead: three boxes go in turn. A box that loses power says no goodbye, so the mender sees the same in both runs, and the boxes come back with the same disks.
Only the third box could have told of the write, and it is empty. Whatever heals the one run answers with an old value in the other, and the image may be of any age.
So the keys wait for `trust-disk`, and `a_pool_heals_after_a_lost_disk_on_the_last…` is expected to fail.

**The last box may also just stay down.** A tester of the promises killed all three, 3 s apart, and started the first two. To take it for a power loss only if two boxes went unseen was built again.
`two_boxes_serve_after_all_three_have_gone_in_turn` then passed, and `an_image_from_behind_a_cut_is_not_believed_while_the_third_box_is_down` read an old value, so the first is expected to fail.
The two runs differ only in what happens on the last box after the mender has lost its majority. A mender that went on reading that box's notch without a term could tell them apart, but for the box's last moment. That was not built.

## An unwatched disk beside an empty one

A box that goes while no mender watches is still doubted if its third comes back empty. The pool then does not heal by itself, and `a_pool_heals_after_a_lost_disk_beside_a_box_that_went_while…` is expected to fail.

**What failed.** To believe an unwatched disk once the third is back empty was built: there seems to be nothing left to wait for. That test then passed, and `an_unwatched_disk_is_not_believed_beside_a_box_that_has_come_back_empty` read an old value.
The rule is kept as the planted bug `empty-third-box-ends-any-doubt`.

**No variant is left.** Take the run of the first test, and add a server that reaches only the two boxes that go. While the mender is paused it writes, and dies. One of the two loses its disk, and the other restarts on an image from before the write.
No witness is left, so every node that takes part sees what it sees in the test. Whatever heals the one run answers with an old value in the other, and the image may be of any age. To wait until the box is empty for good changes nothing:
the write is then lost in any case, but a refusal says so and an old value does not. Nor can anybody but an operator know that a disk will not turn up.
So this is the choice of the corner again, and for a stamp that nobody watched it is made for the right answer.

## An unwatched disk beside an old one

**How it showed.** No mender runs, and a write is acknowledged on two boxes. One restarts on an image from just before it. The other restarts on a much older one, which its stamp exposes. A get then answered with the old value,
though the second box's right disk was yet to come back.

**Cause.** An unwatched disk was believed beside a box that was known to be old, since that one seemed to be the one that had forgotten. Both may have.

**Fix.** The doubt stands, as it does beside an empty box. Test: `an_unwatched_disk_is_not_believed_beside_a_box_that_is_known_to_be_old`.

**What it cost.** With one old disk, and a right one that went down unseen, the keys now wait for `trust-disk`. The proof above applies, with an old disk for the empty one.
Five scripts ended so, and healed by themselves. They make the same reads as before, and then `status` must name the right disk, and an operator trusts it (`trust_if_unwatched`).
The search's operator now answers such a doubt under `--require-third` too. `a_pool_heals_after_an_old_disk_beside_a_box_that_went_unseen` is expected to fail.

## A power loss that had not happened

**How it showed.** In one seed all boxes lost power. The mender let three in and stamped them, but one restarted again before any was opened. The fourth, which the mender had seen go, came back and was doubted.

**Cause.** An election that finds no open box concludes that all have restarted. So it took the new stamps for those of a second power loss, and a box that had gone before that one is not believed.

**Fix.** A box that runs under the boot that the map has let in has not gone down, and its stamp shows no power loss. It costs nothing. The cause was read from the seed's trace.
Test: `a_box_that_is_yet_to_be_opened_shows_no_second_power_loss`. At first it passed with `unopened-box-has-lost-power` planted. It cut a box's power from within one of that box's verbs,
which leaves the simulator serving that connection, so the mender went on and opened both. And it looked at the map before the boxes had been judged.

## A silent box was taken for a power loss

**How it showed.** A tester of the promises killed one box, and three seconds later a second. The third was paused, and meanwhile the first was started on its own disk. When the third went on, the two refused every key for good:
the first was doubted, though the mender had seen it go.

**Cause.** An election that finds no open box concluded that all had lost power, even if it then failed because most were silent. A box that went before a power loss is doubted, and nothing took the conclusion back.
If the two were killed together, the paused box seemed to have gone with them. When it ran on, the mender thought that it had itself been cut off, and forgot both ends.

**The same cause gave a wrong answer,** which a review found and the simulator confirmed. Such an election also took the ends of all boxes with the last stamps for seen. So a box that had restarted on an image while no mender ran was believed,
if the box that lagged had been cut off since before the mender's end, and until after the next one's first election. That box had never gone down, so nothing looked like a power loss.

**Fix.** Ends are presumed only by an election that is won. One that fails only *suspects* a power loss, and remembers each box's boot and stamp. A box that is found open under that boot, and with no older stamp, ends the suspicion.
Otherwise it counts from the next election that is won, as it did before, for the box that showed the last stamps may have gone again by then. So a doubt is spared only where the mender would have had none without the silence. That was [too often](#a-stall-was-taken-for-an-end).
Tests: the two of `a_box_that_only_hangs…` and `an_image_that_was_alone_in_an_election…`, which failed before, and `a_power_loss_that_a_failed_election_has_found…`, which holds a doubt that must stay.

**What it cost.** A sound box that went down unseen, and is back just before a box that has run on, is now doubted, as it always was if it came back just after. No format has changed.

**What is left.** If both killed boxes start while the third is silent, they win the election, and the first is doubted in the map. It must be: this is [three boxes that go in turn](#three-boxes-that-go-in-turn).
When the third runs on, the doubt ends by a catch-up, but not if the second has gone again. `a_doubt_ends_when_the_box_that_seemed_to_have_lost_power_runs_on` is expected to fail. In a larger pool, that power loss also counts against boxes that went earlier and return later.
To lift the doubt was not built. The map does not say why a disk is unwatched, and a server's report that the box had served unstamped names a stamp that has since been replaced.

The search's excuses are as they were. It takes the gap in the stamps of the silent box for a time in which the mender was blind, and that [applies too rarely](../tighter-excuses.md) to test a narrower rule.

## A stall was taken for an end

**How it showed.** A tester of the fix above paused a box until the mender had noted its end, killed the mender, and paused a second box. The first went on and took writes with the third. Both were killed, and the first started on a snapshot.
Beside the second, which had never restarted, all 30 gets answered with old values. If the second went on before the next mender started, that had always been so. The fix above had made it so for the other order too.

**Cause.** Only a power loss took back an end that had been seen, and one box that had run on disproved it. But the danger is any box that went unseen, for the stalled box and that one are a majority.

**Fix.** An election that finds an open box looks for a member that is silent, and whose end nobody saw at its last stamp. An earlier end does not do, for a standby may remember one.
If there is such a member, the suspicion stays, and once the election is won no end from before its term counts. That includes an end at the very last stamps, since nothing here looks like one power loss.
But if this mender itself stamped the silent box to the last, the ends that came with that box's are spared: two boxes that are killed together end the term before both are missed.
The cure above is kept: there the other ends were seen.

With five boxes a mender that is only paused keeps its term, and holds no election. So after it has stood still, no earlier end counts until it has stamped again each box that was running.

Another tester then paused the mender between two terms. It still took itself to have stamped the silent box to the last, and 30 gets had old values. It now forgets that when it has stood still there for about three seconds.
To forget it when the box answers an election was tried first, and did not cure the script: without a majority no election gets that far.

A third tester found two more ways. A mender of five boxes was awake, but won no election, and read a disproved end back from its catalog. It now does forget a box that answers an election.
And the answer to a stamp waited in the socket of a paused mender, which then took that box for stamped to the last. A box whose stamps have lapsed now spares no end.
Elections without a majority come only every 10 s, so that long is left (`an_image_from_before_the_first_lost_election…`, expected to fail). Left to try: to note each box that the waiting mender connects to under its old boot.

Tests: the eight of `a_stall_is_no_end_if_another_box_went_unseen…`, which all read an old value before. None has a standby that remembers an earlier end.

**What it cost.** A sound box is doubted if it was down, and another then died while no mender watched, or was merely silent in an election that was won. So is one that is judged in the moment after a mender's pause.
If a key's third box is out too, the key waits for it or for `trust-disk`. No verb was added, and no format has changed.

**What failed.** To spare no end at all refused two boxes that were killed together, in 17 scripts. And the first rule also counted a box that answers and is shut. The search then found needless doubts with seeds 2663 and 8955, both beside a box on an old disk.
So an image is still believed after a stall if the box that went unseen is back with an empty or old disk, which is two lost disks.

**What is left.** If the mender saw *both* boxes of the write stall before it died, the next one finds just what it finds when two boxes are killed and one is started again, which must be served. That is [the corner](#the-corner-that-no-design-cures).
`an_image_from_after_a_stall_of_both…` is expected to fail. And by reading, a box that went unseen during a pause no longer counts against others once it is back and stamped. If it goes again before it has caught up, and the image comes only then, the image is believed unless a note of its notch exposes it.
