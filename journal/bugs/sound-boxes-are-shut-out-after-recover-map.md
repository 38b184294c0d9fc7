# Bug: after `recover-map`, boxes on their right disks were shut out as old

**Found by** an independent test of the operator's tools.

**How it showed.** The map was recovered from two boxes that had missed a doubling. The other three returned, and 795 of 1,000 keys stayed refused until the mender was restarted. Its log called the disks "old or empty".

**Cause.** A box that shows a forgotten doubling waits until its partners have slots for that level. Being turned away once marked its session as unbelieved, and such a session was never judged intact again.

**Fix.** The session remembers that it was only deferred. It is judged again in each round, and is not formatted meanwhile. It costs nothing.

**Test.** `boxes_that_return_after_recover_map_with_a_larger_index_are_let_in`.
