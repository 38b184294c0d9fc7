# Servers that hardly wrote held every segment of a small box

**How it showed.** 160 servers on boxes of 120 segments, which were 1% full. Those that came late had their puts refused.

**Cause.** A server gave its segments back only after 3 s without a write, and never learnt that others had none.

**Fix.** A server that has held a segment for 150 ms reads the word `sweep_wanted`, which those without room set, and then gives it back (`Lease::share_if_wanted`).

**Test.** `servers_that_hardly_write_leave_segments_to_the_others`.

**Cost.** One small read every 150 ms, on each box where a server holds such a segment. While somebody is dry, more writes wait for a refill.
