# A box with no room that kept revoking its leases stopped puts

**Found by** other dice. `a_box_that_revokes_every_lease_at_once_costs_no_call` failed on about 3 seeds in 100, with the old dice too.

**How it showed.** A put waited for its whole timeout and was refused as full, though two of its boxes were nearly empty. Meta was down, and each revoked lease had taken a segment of the third box along.

**Cause.** A write does without a box once that box's drought has lasted. The lease kept the drought, so each new lease began another, and none lasted.

**Fix.** The keeper of a box hands the droughts from each lease to the next. They are forgotten, or ended by a search that finds room, just as before.

**Wrong guess.** To skip the box once the call has used up its patience for leases. A batch that waits for a sweep is queued again, and gets new patience. 28 of 30 seeds still failed.

**Test.** `a_box_that_has_no_room_and_revokes_every_lease_stops_no_put` failed on 29 of 30 seeds, and passes 60.
