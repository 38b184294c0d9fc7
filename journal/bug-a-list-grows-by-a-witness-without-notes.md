# Bug: a list of witnesses grew by a box that had no note

**Found by** the simulator's search, in 1 of 10,000 seeds, after two more reads in the mender's tick had changed every seed's course.

**How it showed.** A fourth box joined three bare ones, and restarted at once. A list grew from two to three meanwhile. Another of its witnesses then lost its disk, so only one had a note, and no mender was elected.
A script shows a plainer case: a new witness dies before it has notes, and the loss of any box then stops a pool that would have served without that witness.

**Cause.** A change began once a majority of the new list had notes, and the old list alone is such a majority.

**Fix.** A list that only grows waits until most of the added witnesses have notes. It costs nothing while they run. The seed's pool now keeps its list of two, and so waits for `trust-disk`, as any bare pool does that loses a disk beside a restart.

**Test.** `a_witness_that_is_lost_before_it_has_notes_joins_no_list`.
