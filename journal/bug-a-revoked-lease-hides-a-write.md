# A revoked lease hid a write

**How it showed.** Seed 1,000,000,020,675 at `273a863`. A write was on two boxes, for the third lacked room. One's slot went back. The other revoked a server's lease, and that server changed the view without it. The write was lost.

**Cause.** Every step hears the third replica because a slot may have gone back. But a box on which the server had no lease counted as out, though it was up and gave a new one 7 ms later.

**Fix.** A step that has a quorum, but lacks a box which has just revoked its lease, fails, and is tried again until the new lease is there. The quick get leaves such a case to a step.
The wait ends when a claim fails, and after 24 round trips or the time to suspect a box, whichever is longer, but within half a step.
A call waits only once, and for at most a quarter of the time that it has left.

**Test.** `a_box_that_has_only_revoked_a_lease_is_heard` gives a stale read without the fix. The seed itself runs otherwise since other changes.

**Cost.** Calls on a box's keys wait about ten round trips after it has revoked a lease.

**The first form cost calls.** Its limit was for each revocation, and knew nothing of the call. So beside two sound boxes, a call was refused if its timeout was shorter than the wait: `a_box_that_revokes_a_lease_and_gives_no_other_costs_no_short_call`.
A box that revoked each new lease also renewed the wait, though that refused no call of `a_box_that_revokes_every_lease_at_once_costs_no_call`.

**Not chosen.** Waiting within the step also cures it, but keeps the era, and so holds up grace.

**What is left.** A box that is really out of reach, or whose connection has merely broken, is done without at once. One whose new lease takes longer than the wait is done without then, like any slow box. A lease that is revoked after a step has heard the box does not hold up that step's copies.
