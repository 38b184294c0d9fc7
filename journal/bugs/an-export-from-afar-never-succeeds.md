# An export from 70 ms away never succeeded beside writers

**Found by** an independent test of backups.

**Cause.** A cut is closing for one or two round trips of the export. A write waited 50 ms for that, or three round trips of its own, and then removed the notice.

**Fix.** An export whose round trips take over 12 ms says so in the id of its cut. A write then waits for half a step, which is 250 ms, but as before for no more than a quarter of its own time. The export's error now names distance among its causes.

**Test.** `an_export_from_afar_succeeds_beside_near_writes`. On real processes at 70 ms the export took 28 s beside writers, and 23 s without (one run each).

**Cost.** A distant export that dies while its cut is closing holds writes for 250 ms.

**Tried first.** Every cut got 250 ms. `an_export_that_dies_in_any_phase…` rightly failed, with a call of 316 ms.

**What is left.** From beyond about 0.12 s a cut may need several attempts, and from beyond 0.25 s it fails beside steady writes. To wait longer would hold up grace.

**Tried for that, and not taken.** A write need not wait for the export's word: if all boxes show it the closing, the cut has passed. With that an export from 0.3 s made its cut beside writers in the simulator, and still failed on 7 seeds of 7.
In the one that was traced, it took over a second to acknowledge an epoch, so a sweep revoked its lease, and then each new one. A longer patience would slow reclamation for all.
Expected to fail: `an_export_from_the_other_side_of_the_earth…`.
