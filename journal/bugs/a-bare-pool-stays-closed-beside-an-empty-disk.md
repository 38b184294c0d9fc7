# Bug: three bare boxes stay closed after a power loss that empties one

It is open, and a script shows it.

**How it shows.** All boxes run and no disk is old, but no mender is elected until both full disks are trusted.

**Cause.** The empty box had the only notes that could have exposed either of the others.

**Why no rule can open it.** Take two histories. In the first, all three lose power at one moment, and C returns empty. In the second only B does, and A is copied at that moment. A and C then acknowledge a write,
A is put back, and C starts without its disk. A, B and C hold the same bytes in both. To serve in the first is thus to lose a write in the second, where one disk has gone back and the other is merely out.

**What else was considered.** The catalog does not tell them apart, for two boxes serve without a mender. Nor does a time on the disks, for the boxes may have been off for any span.
To demand both notes for each answer would, but then the loss of any one box stops a bare pool.

**Test.** `a_bare_pool_heals_after_a_power_loss_that_empties_one_disk`, as an expected failure.
