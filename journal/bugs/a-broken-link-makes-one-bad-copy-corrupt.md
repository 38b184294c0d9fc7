# Bug: a short break of the links turned one bad copy into `CORRUPT`

**Found by** an independent test of the core, which set out to explain two `CORRUPT`s in an earlier record beside one forgetful box. Whether those had this cause is not shown.

**How it showed.** One box had lost the bytes of some records, and the other two were sound. The gateway's connections broke, and were back in 0.2 s. Of 120 calls that began in the gap, 54 were told `CORRUPT`, with over half of their time left.

**Cause.** A call gives up at the fifth step that fails for damage. It counted the steps that had heard nobody in the same counter, so the first sight of one bad copy ended it.

**Fix.** Damage has a counter of its own. It costs nothing.

**Test.** `scenarios::broken_links`, which ends as `Corrupt` without the fix.
