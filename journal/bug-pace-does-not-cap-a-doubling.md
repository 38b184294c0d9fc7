# `pace` does not cap a doubling or the scrub

**Found by** an independent test of the operator's tools.

**Cause.** Only catching up and moves pay for their bytes.

**Not fixed.** Commit 177c832f makes doublings, the scrub and the reaper pay too. An independent test of it found two worse bugs. Under 64 KiB a second, no replica was rebuilt in 100 s amid a doubling, for a new box gets its level only between two batches of splits. And 1% to 50% of holds got `OOM`, because expired keys were not reaped. The next attempt should widen boxes in a duty of its own, and leave the reaper alone.
