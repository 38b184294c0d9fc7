# Bug: `status` called a distant box unreachable

**Found by** a reading of the code for [fixed patiences](a-fixed-patience-keeps-distant-boxes-out.md).

**How it showed.** In the simulator a box was 0.7 s away. `status` counted its keys as at risk.

**Cause.** A look at a box takes a dozen round trips, and had 2 s in all. The search for the newest map had 0.5 s, and silently kept an older one.

**Fix.** Each look lasts for as long as the box answers within 2 s.

**Cost.** `status` and the gauges take as long as their slowest box needs. The comparison of buckets keeps its limits, and says `UNSURE` if it misses them.

**Test.** `status_waits_for_boxes_that_answer_from_afar`.
