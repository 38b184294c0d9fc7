# `pace` capped neither a doubling nor the scrub

**Found by** an independent test of the operator's tools. Under `pace 64K` a mender read 150 MiB in 2.8 s to double the index.

**Cause.** Only catching up and moves paid for their bytes. Their workers divide the cap by their claims, and the other jobs have none.

**A first trial,** commit 177c832f, made doublings, the scrub and the reaper pay. An independent test of it found two worse bugs. Under 64 KiB a second, no replica was rebuilt in 100 s amid a doubling,
for a new box got its level only between two batches of splits. And 1% to 50% of holds got `OOM`, because expired keys were not reaped.

**Fix.** Under a cap only the leader's thread splits and scrubs, so there is nothing to divide among workers. Each kind of work leaves a sixteenth to the less urgent, since a rebuild may wait for a repair by the scrub.
Boxes are [widened beside the splits](a-stalled-doubling-keeps-new-boxes-waiting.md) by now. The reaper does not pay, and neither does a doubling that a crowded bucket or an import has asked for. Whoever waits notices a new cap within 0.1 s.

**Cost.** Under a cap a rebuild gets 15/16 of it, and doublings and the scrub get one thread however high it is. A box that has missed writes gets them at the scrub's capped rate. While no mender leads, nothing is scrubbed.

**Not capped** either: making room for a new level, the last look that each replica has every child, and the splits that calls make for their own buckets.

**Tests.** `the_cap_holds_for_a_doubling` and `the_cap_holds_for_the_scrub_of_all_menders_until_it_is_lifted` failed without the fix.
`a_capped_doubling_holds_up_no_move_and_ends_when_the_cap_is_lifted` and `keys_are_reaped_under_the_cap` guard against the trial's bugs, and were not run on it.
