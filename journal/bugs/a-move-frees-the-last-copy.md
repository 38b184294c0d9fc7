# The end of a move freed the last sound copy of a write

**How it showed.** A write was on the box that was being drained and on one other. The new replica was damaged after it had caught up, and the other box came back on an old disk. The move ended all the same, and the bucket was lost.

**Cause.** Nothing read what catching up had written, and an array was freed as soon as the map no longer named it. The audit had been taught to excuse that.

**Fix.** Before a move ends, the leader compares the slots, and reads the new replica's values in each bucket whose state is not on both other replicas too. Damage is mended first.
An array that the map no longer names is kept while it shows a state that no replica does, in a bucket where one is out or damaged. The audit's excuse is gone.

**Tests.** `the_end_of_a_move_frees_no_last_copy`, and the audit in every run of the search.

**Cost.** The leader reads a moved partition's slots twice more.

**What is left.** Damage may still strike between the reading and the end of the move. The old array is then kept if the slots show that, but no command serves from it.
That takes the loss of both copies of a write that the third replica lacks. No end of a move avoids it, for the same two faults may come a moment after the array has been freed.
