# A put through the library was absorbed by one that had been given up

**Found by** an independent test of the known issues.

**How it showed.** A gateway's swap was 35 ms late, and its client gave up. A newer put through the library said OK, and the older value stayed, in 10 of 10 trials.

**Cause.** The newer put lost its race, and took the winner for a concurrent put that stands in for it. The stricter rule applied only if the *newer* put could be given up, where the older one matters.

**Fix.** Every put is absorbed only by one whose base was not committed when it began (`may_absorb`). That also covers puts that read the time, so their own mark in the summary is gone.

**Cost.** A put on a hot key waits about three round trips longer through the library, as it did through gateways: [the figures](../given-up-writes.md#absorbing).

Test: `a_put_that_was_given_up_on_its_way_absorbs_no_put_of_the_library`.
