# Bug: a list of witnesses grew by a box that had no note

**Found by** the simulator's search, in 1 of 10,000 seeds, after two more reads in the mender's tick had changed every seed's course.

**How it showed.** A fourth box joined three bare ones, and restarted at once. A list grew from two to three meanwhile. Another of its witnesses then lost its disk, so only one had a note, and no mender was elected.
A script shows a plainer case: a new witness dies before it has notes, and the loss of any box then stops a pool that would have served without that witness.

**Cause.** A change began once a majority of the new list had notes, and the old list alone is such a majority.

**This is open.** Commit 1459d59f has a trial, in which a list that only grows waits until most of the added witnesses have notes. Another seed then failed: a joint list named a witness that had left, and another witness lost its disk.
That was not traced, so the trial is not in. Later changes have moved the dice, and the search no longer meets either case.

**Test.** `a_witness_that_is_lost_before_it_has_notes_joins_no_list`, as an expected failure.
