# A damaged segment table left hot writes unknown

**Found by** an independent run of the tests: `disks_come_back_empty_old_and_damaged` failed 1 time in 8 on an idle machine.

**How it showed.** While one box had flipped bytes, a write of a hot key ended unknown after 20 to 30 ms.

**Cause.** A segment whose word is damaged may be held by any lease, so meta revoked every server on that box, and so did each `ppool check`. A swap in flight lost its answer, and rivals passed its rank before its author could look.
A server that could not give a segment back ended its own lease too. The first guess, that a damaged follower leaves no voucher, was wrong.

**Fix.** No lease ends for it (`replica/src/space/dispute.rs`). Whoever meets such a word marks the segment as disputed. Every lease compares its segments with the table before it acknowledges the next epoch, and after that grace the sweep may free them.
`check` changes nothing. Only a mender that holds segments for a larger index gives its lease up. An older server would not compare, so the wire version is new.

**Rejected.** Keeping the revocation, and telling the write's fate from vouchers. That left a swap which empties its bucket unknown.

**A slip that the search found,** in 1 seed of 10,000: that grace counted as time spent scanning, by which meta measures its rests. So the next sweep came over 20 s later.

**Tests.** `scenarios/disputes.rs`.

**Cost.** A node reads 24 bytes more at each epoch. A sweep that meets such damage takes one more grace.
