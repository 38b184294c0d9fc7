# Three refusals that stay open

None gives a wrong answer. Each has a test in [`open_room.rs`](../crates/sim/src/scenarios/open_room.rs) that is expected to fail.

## A delete beside a lost box and a full one, and puts beside a box that is too small

These have one cause. A write counts once two boxes have the bucket's **whole** state. A full box that has missed some keys of a bucket cannot take any later state of it,
not even that of a delete.

**Tried:** to let puts skip any full box, now that gets need no copy (the planted bug `small-box-is-skipped`). Puts then go on, but the pool fills with keys that have two copies for good, and after the loss of one box
their deletes are refused: `a_box_that_is_full_of_current_values_is_not_skipped` fails. That is worse than an `OOM` while all boxes are up, so it was not kept.

**Left to try:** a *hollow* copy, whose header lists values that the box does not have. It may leave out only values of a state that is known to be committed, so each is still on two boxes.
Every reader of a record must learn of it: gets, the sweep, the scrub, `check`, `status`, the vetting of old disks, and the simulator's ledger. With that, any full box can be skipped.

## The largest delete on a small box

Each intent has its key and the anchor's name, so the largest delete takes about 10 MiB, and a box keeps back at most a sixteenth of itself. To delete such keys in several steps would not be atomic.
**Left to try:** intents that name both by their hashes.
