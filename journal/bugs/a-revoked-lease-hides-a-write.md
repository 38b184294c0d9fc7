# A revoked lease hid a write

**How it showed.** Seed 1,000,000,020,675 at `273a863`. A write was on two boxes, for the third lacked room. One's slot went back. The other revoked a server's lease, and that server changed the view without it. The write was lost.

**Cause.** Every step hears the third replica because a slot may have gone back. But a box on which the server had no lease counted as out, though it was up and gave a new one 7 ms later.

**Fix.** A step that has a quorum, but lacks a box which has just revoked its lease, fails, and is tried again until the new lease is there. The quick get leaves such a case to a step.
The wait ends when a claim fails, and after 24 round trips or the time to suspect a box, whichever is longer, but within half a step.
A call waits for at most a quarter of the time that it has left.

**Test.** `a_box_that_has_only_revoked_a_lease_is_heard` gives a stale read without the fix. The seed itself runs otherwise since other changes.

**Cost.** Calls on a box's keys wait about ten round trips after it has revoked a lease.

**The first form cost calls.** Its limit was for each revocation, and knew nothing of the call. So beside two sound boxes, a call was refused if its timeout was shorter than the wait: `a_box_that_revokes_a_lease_and_gives_no_other_costs_no_short_call`.
A box that revoked each new lease also renewed the wait, though that refused no call of `a_box_that_revokes_every_lease_at_once_costs_no_call`.

**Not chosen.** Waiting within the step also cures it, but keeps the era, and so holds up grace.

## A lease that was revoked amid a write

**How it showed.** `a_lease_that_is_revoked_amid_a_write_gets_no_twin_acknowledged`. Two twins were both acknowledged, each on one follower, with all boxes up and prompt.

**Cause.** Only the hearing waited. A step that had heard the box went on without it.

**Fix.** Such a step makes no further swap, and answers from no state that a replica may lack. Its write is in doubt, and is seen through with the new lease. The wait has the same limit.
That alone still failed: a new lease has no segment, so the copy passed over the first follower as if it were full. A node that has lost a lease on that box now waits for its search for room.

**Cost.** A write that is under way takes about twenty more round trips, and needs proof like any that is in doubt. `a_lease_that_is_revoked_amid_a_write_costs_no_answer` revokes each box at each swap.
If a follower revokes its lease, a write with a timeout of 20 round trips or less may now end unknown. With 24 it was acknowledged, and before it needed 12.

## A commit note ended the wait

**How it showed.** A get finished a dead writer's write, or made it again in a new generation, and the second follower's box revoked its lease. All boxes were up and prompt.
The primary then went back, and a server that missed the first follower read the state before.

**Cause.** The state was committed on the first follower, so the step left a commit note before it failed. The next step had the new lease, but found the note, and did without the second follower.
The same happened if the lease was there already, and had no segment yet.

**Fix.** No note is left in either case. Tests: `a_get_leaves_no_note_for_a_follower_that_has_only_revoked_its_lease`, `…_on_which_its_lease_is_new`.

**Cost.** Such a get makes one more copy, and may first search for room.

A node that has lost no lease [waits for a segment too](primary-gives-a-rank-twice.md#a-follower-without-room-at-hand-was-passed-over).

## The wait hid a full pool

**How it showed.** `a_put_is_told_that_the_pool_is_full_though_a_lease_is_revoked…`. A put that had waited for room ended as unavailable, if a lease was revoked in its last milliseconds.

**Fix.** The wait for a lease leaves what was in a call's way as it is. To change `Retry::obstacle` was not enough, for a put that waits for a sweep gets a new `Retry` each time.

## A lease that is late

**Open for a box that forgets all of a write.** A box that is out of reach, or whose connection has broken, is done without at once. One whose new lease takes longer than the wait is done without then.
`a_box_that_has_revoked_a_lease_is_heard_however_late…` had a stale read, until steps [read the commit notes](forgotten-slot-beside-late-boxes.md): there the box forgets only the slot.

It is [the case that is proven](primary-gives-a-rank-twice.md#what-is-left). Take two runs, in which A revokes a lease and then says nothing until the call's deadline.
In the first, A is dead, and B and C are sound and have all writes. The call must be served, and `a_box_that_revokes_a_lease_and_gives_no_other…` demands that.
In the second, a write was on A and B, and B has forgotten all of it. The server sees the same in both, so it gives the same answer. A longer wait only moves the limit, and every call beside a box that has died pays for it.

## A second revocation in one call

**How it showed.** One of 1,500 seeds of sectors lost a write (1,000,000,000,466 at `c9241e2`). A call had waited for one lease, and 36 ms later did without another box at once, though it had time.

**Fix.** From its first revocation on, a call waits for each new lease until a quarter of its time is gone. Each wait has its own limit as before. Test: `a_call_that_has_waited_for_one_lease_waits_for_another`, which fails without the fix.

**Cost.** A box that revokes every new lease can hold up each call for that quarter. A box that revokes one after the quarter counts as late.
