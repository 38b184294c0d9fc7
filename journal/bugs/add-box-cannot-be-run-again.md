# An interrupted `add-box` could not be run again

**How it showed.** A tester of the operator's tools killed the command and the mender, just after the new box had been labelled. Every later run said that the box "already holds data".
With a live mender, a prompt second run said so once of a box that was just joining, and advised to wipe it.

**Cause.** The mender took a box that an earlier attempt had labelled, but the command had a stricter rule of its own, and never asked.
Both also refused a label whose map has the new box, which a mender leaves if it dies before a majority has that map.

**Fix.** Both use one rule, `Identity::can_join`. It takes a closed box whose label is this pool's, and whose map lacks the box or gives it no replica. Before the command refuses, it looks whether the box has just joined.
Tests: `add_box_takes_a_box_that_an_earlier_attempt_has_labelled`, `…_whose_label_has_a_map_that_was_never_agreed`. That last look has none.

**Cost.** A box that was drained and has restarted can now be added again without being wiped by hand, and is erased then.
