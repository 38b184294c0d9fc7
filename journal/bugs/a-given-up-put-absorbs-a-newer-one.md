# A put through the library was absorbed by one that had been given up

**Found by** an independent test of the known issues.

**How it showed.** A gateway's swap was 35 ms late, and its client gave up. A newer put through the library said OK, and the older value stayed, in 10 of 10 trials.

**Cause.** The newer put lost its race, and took the winner for a concurrent put that stands in for it. The stricter rule applied only if the *newer* put could be given up, where the older one matters.

**Fix.** A put is absorbed only by one whose base was not committed when it began (`may_absorb`), unless the other's summary shows that it cannot have been given up.

**Wrong guess:** that every put could wait for the later base. In a rush of the library's posted writes with round trips of 20 ms, 118 of 23,836 calls then failed, where none had. A summary has no bit to spare.
But such a crowd has a log, which the summary shows. So a gateway's put offers to stand in for none if its state has one key and a log, a stamp or a view history, and the library trusts any such state that does.

**Cost.** A put on a hot key waits about three round trips longer through the library, as it did through gateways ([the figures](../given-up-writes.md#absorbing)), unless the crowd posts.
Gateways' puts of a lone key absorb none for the few seconds after a change of view, or beside posts. That was not timed.

Test: `a_put_that_was_given_up_on_its_way_absorbs_no_put_of_the_library`.
