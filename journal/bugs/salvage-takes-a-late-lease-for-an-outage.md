# Bug: `salvage` took a late lease for a box that is out

**Found by** the search, with seed 130019822 at `3dc6bc5f`.

**How it showed.** The run ended with "bucket 0:1 does not answer, and salvage says Ok". That salvage had in fact mended the bucket. But those of the 20 s before had left without asking the mender, with all three boxes up, so no time was left to look.
A salvage that gives up there changes nothing.

**Cause.** The command judged once, as soon as it had connected, whether it had all three replicas. By the trace, a lease had then just been revoked, or was yet to be checked, for a witness had no free lease slot at first.

**Fix.** It looks again for up to two seconds.

**Cost.** If a box is really out, the refusal comes two seconds later.

**Test.** `a_salvage_waits_for_a_lease_that_comes_late`, which is refused without the fix.
