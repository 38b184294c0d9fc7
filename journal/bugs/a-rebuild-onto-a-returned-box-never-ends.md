# Bug: a rebuild onto a box that had returned never ended

**Found by** an independent test of the operator's tools.

**How it showed.** While a box was away, two of its witnesses got new files. It returned as a third died. The dead box's replicas began to move to it, and no move ended, so every key kept two copies.

**Cause.** Too few notes were left for the box to pass, and a move ends only on one that has. It would have got a new series, but only once every witness had answered.

**Fix.** A witness that has been given up is not awaited, if the box holds only incoming replicas. Their moves begin again, since that witness might have exposed the disk. With any other replica the box waits as before.

**Cost.** Those moves are made twice.

**Test.** `a_replica_is_rebuilt_on_a_box_that_returns_to_too_few_notes`.
