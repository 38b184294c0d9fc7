# Bug: a list of witnesses grew by a box that had no note

**Found by** the simulator's search, in 1 of 10,000 seeds, after two more reads in the mender's tick had changed every seed's course.

**How it showed.** A fourth box joined three bare ones, and restarted at once. A list grew from two to three meanwhile. Another of its witnesses then lost its disk, so only one had a note, and no mender was elected.
A script shows a plainer case: a new witness dies before it has notes, and the loss of any box then stops a pool that would have served without that witness.

**Cause.** A change began once a majority of the new list had notes, and the old list alone is such a majority.

**Fix.** Lists are chosen among the boxes that can be given notes, and a change begins only once each of those that it adds has its note.
A list grows by a member only once that has an active replica, as the voters do. So a newcomer that dies amid its first moves costs a bare pool nothing.
A list that needs the box to outlast a rack does not wait: without that exception, 2 of 5,000 seeds stayed fragile for good.
While that held only for lists of two, the maps that took a slow box back in delayed a rebuild, and `marking_freed_arrays_holds_up_no_rebuild` failed on 5 of 40 seeds. It still fails on 2 of 40, and did on none before lists let dead boxes go. Each list changes through maps of its own, which is the likely cause.

Commit 1459d59f was a first trial, which only held back lists that grow. The search then showed the same mistake in a list that keeps its length (seed 571 of 1,000): a box that was being drained gave its place to one that was down.
It now stays until a witness-only successor can have notes. To wait for members too kept drains from ending beside a dead box, so there the list shrinks.

**Cost.** Such a drain waits until the successor is back, is drained itself, or [is given up](a-drain-waits-for-a-dead-witness.md).

**Tests.** `a_witness_that_is_lost_before_it_has_notes_joins_no_list`, `a_witness_that_is_lost_as_its_notes_are_first_read_joins_no_list`, `a_witness_that_is_drained_stays_until_its_successor_has_notes`,
`a_newcomer_that_dies_before_it_holds_anything_costs_a_bare_pool_nothing`.
