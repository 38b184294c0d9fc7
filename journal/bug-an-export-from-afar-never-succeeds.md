# An export from 70 ms away never succeeded beside writers

**Found by** an independent test of backups.

**Cause.** A cut is closing for one or two round trips of the export. A write waited 50 ms for that, or three round trips of its own, and then removed the notice.

**Fix.** An export whose round trips take over 12 ms says so in the id of its cut. A write then waits for half a step, which is 250 ms, but as before for no more than a quarter of its own time. The export's error now names distance among its causes.

**Test.** `an_export_from_afar_succeeds_beside_near_writes`. On real processes at 70 ms the export took 28 s beside writers, and 23 s without (one run each).

**Cost.** A distant export that dies while its cut is closing holds writes for 250 ms.

**Tried first.** Every cut got 250 ms. `an_export_that_dies_in_any_phase…` rightly failed, with a call of 316 ms.

## From farther still

From beyond 0.25 s the closing still outlasted every write's patience, and to wait longer would hold up grace.

**Fix.** The writes waited only for the export to learn that all boxes were closing, and to say so. A write now reads that from all boxes itself, and then takes the cut as made. So the cut is the instant at which the last box that counts got the closing.
The write's map must name each such box. So a cut is called distant only if all boxes show the export's map, which grace then brings to every node.

**Cost.** For about one round trip of the export, each write reads a word from every box.

**Test.** `an_export_from_the_other_side_of_the_earth…`, at 0.3 s.

**What is left.** While a box is out or slow, writes wait as before.
