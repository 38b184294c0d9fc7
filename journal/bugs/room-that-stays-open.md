# Two refusals that stay open

None gives a wrong answer. Each has a test in [`open_room.rs`](../../crates/sim/src/scenarios/open_room.rs) that is expected to fail.

## A delete beside a lost box and a full one, and puts beside a box that is too small

These have one cause. A write counts once two boxes have the bucket's **whole** state. A full box that has missed some keys of a bucket cannot take any later state of it,
not even that of a delete.

**Tried:** to let puts skip any full box, now that gets need no copy (the planted bug `small-box-is-skipped`). Puts then go on, but the pool fills with keys that have two copies for good, and after the loss of one box
their deletes are refused: `a_box_that_is_full_of_current_values_is_not_skipped` fails. That is worse than an `OOM` while all boxes are up, so it was not kept.

**Built, and not kept: hollow copies.** A step that needed a full replica that lagged first gave it the latest committed state with a header only, in which each value that it lacked had no address. Later copies carried those
entries on, and reads took the values from the other box. That was built for servers and the sweep, and not for the scrub, `check` or `status`. `deletes_go_on_beside_a_lost_box_and_a_full_one_that_lags` then passed. Two things broke.

1. **It loses a copy.** The idea was that a committed value is on two boxes already. But a primary drops a value as soon as it swaps in a delete or an overwrite, before that is committed. If it then goes out, the next view abandons that
   write and keeps the value, which is now on one box. One lost disk would lose an acknowledged write, though the primary comes back. `a_value_keeps_two_copies_beside_a_full_box_when_its_delete_is_abandoned` passes today, and failed with hollow copies.
   The view change cannot know which value was dropped, so it must copy them all.
2. **It does not let puts skip the box.** With that added, `puts_do_without_a_box_that_is_too_small` passed, but `a_box_that_is_full_of_current_values_is_not_skipped` still had a delete refused. We did not trace that one.

**No design cures both for every size.** While one box is out, a delete must be flushed on the full one, or the loss of the third would undo it. So the full box needs a bit for each key that may be deleted. If puts do without it for ever, there
are more such keys than it has bits. So either the puts or the deletes must be refused at some point. Today that point comes far earlier than it must.

**Nor can the deleting server cure it alone, if the lost box is the primary.** That box may hold an uncommitted delete of any key of the bucket, and the two others look the same whichever it is. A delete that goes on without the primary
abandons that write. The key that it spares is then on the sound box alone, unless the full one has its value. So two copies of every key take room on the full box for all the values that stay, which it does not have.
`a_value_keeps_two_copies_beside_a_full_box_when_its_delete_is_abandoned` is that case. A cure must change what every writer leaves on a primary.

**Not built.** Hollow copies within one view are sound, but help only where the lost box was a follower. For the others, a primary must keep what it replaces until that write is committed, whenever a follower lags or is out.
Its record would have to name the one before, no such delete could fold its bucket, and the sweep would have to read commit notes. A larger reserve only moves the limit, for the neighbours that a delete brings stay in it.
