# Bug: two pipelined reads on either side of a restore could take effect out of order

**Found by** reading.

**How it showed.** In the simulator, a watermark from before a restore covered a write from after it. The gateway would then have kept the next read's answer, which was from before. It was not shown through a gateway.

**Cause.** A watermark compares ranks, and those repeat after a restore.

**Fix.** A watermark and what a read has found both carry their timeline, and the one covers the other only if those are the same.

**Cost.** After each rise of a floor, the pipelined reads that were in flight run again.

**Test.** `a_watermark_from_before_a_restore_covers_no_write_after_it`.
