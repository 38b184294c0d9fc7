# Bug: the mender gave an old disk a new notch, and gets were stale for good

**Found by** an independent test of disk faults.

**How it showed.** A box had once come back empty and been filled again. An image from before that was written over its file while it was paused. Nothing doubted it, and once the third box went, gets returned overwritten values.

**Cause.** Two guards missed it. The box's odometer catches only a count that is lower, and the new file's had begun at 0. And the image's notch is of an earlier series, which reads as damage, so the mender rewrote it.
It had overwritten the nameplate, which tells the series, a moment before.

**Fix.** Each run of a box counts from a random number, so an image from any other run fails the present check. "Fail on any jump" would have tripped on concurrent frames.

A box behind an RDMA card has no odometer. So the mender reads the notch and both nameplates ahead of each write of a nameplate, in the same frame, and again before it mends a notch. A damaged notch beside a nameplate of another series ends the session.
Reading once in each tick would leave a round trip in which the image comes and its evidence is destroyed.

**Cost.** Two reads of 2 KiB for each box and second, and no round trip.

**Tests.** `a_box_answers_nothing_once_a_copy_of_an_earlier_file_is_written_over_its_own`, and `a_disk_from_before_a_refill_is_not_given_a_new_notch`.
