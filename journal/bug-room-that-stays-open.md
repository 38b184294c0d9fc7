# Four refusals that stay open

None gives a wrong answer. Each has a test in [`open_room.rs`](../crates/sim/src/scenarios/open_room.rs) that is expected to fail.

## A delete beside a lost box and a full one, and puts beside a box that is too small

These have one cause. A write counts once two boxes have the bucket's **whole** state. A full box that has missed some keys of a bucket cannot take any later state of it,
not even that of a delete.

**Tried:** to let puts skip any full box, now that gets need no copy (the planted bug `small-box-is-skipped`). Puts then go on, but the pool fills with keys that have two copies for good, and after the loss of one box
their deletes are refused: `a_box_that_is_full_of_current_values_is_not_skipped` fails. That is worse than an `OOM` while all boxes are up, so it was not kept.

**Left to try:** a *hollow* copy, whose header lists values that the box does not have. It may leave out only values of a state that is known to be committed, so each is still on two boxes.
Every reader of a record must learn of it: gets, the sweep, the scrub, `check`, `status`, the vetting of old disks, and the simulator's ledger. With that, any full box can be skipped.

## A moving key

The old and the incoming replica answer only together, so a new box that holds nothing takes the vote of one that holds everything.

**Left to try:** two phases. The incoming replica first *learns*, with no vote, and is joined to the old one only for a second pass, in a new generation. It needs the model. A learner must get only
committed states: a late copy of an abandoned view would pass for committed once the learner is a follower. And it only narrows the gap, for the second pass has it too. To close it, servers must be able to end a move.

**Thought through, and not built:** a step that finds the map unchanged on a majority of the voters knows that the move has not ended, so the old replica and one other are a quorum *for hearing*.
That does not serve a write, which the incoming replica would miss after it has been found complete. Nor does it serve a get whose state only the old replica and the primary hold, for that state may not be committed.

## The largest delete on a small box

Each intent has its key and the anchor's name, so the largest delete takes about 10 MiB, and a box keeps back at most a sixteenth of itself. To delete such keys in several steps would not be atomic.
**Left to try:** intents that name both by their hashes.
