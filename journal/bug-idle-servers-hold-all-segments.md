# Servers that hardly wrote held every segment of a small box

**How it showed.** 160 servers on boxes of 120 segments, which were 1% full. Those that came late had their puts refused.

**Cause.** A server gave its segments back only after 3 s without a write, and never learnt that others had none.

**Fix.** A server that has held a segment for 150 ms reads the word `sweep_wanted`, which those without room set, and then gives it back (`Lease::share_if_wanted`).

That alone was too slow on a busy machine: a write needs a segment on three boxes at once, and each round of giving back took several tenths of a second. 520 of 3,584 puts still failed.
So a server that saw most of a box's segments held gives its own back as soon as it has nothing to do (`Lease::release_if_crowded`).

**Tests.** `servers_that_hardly_write_leave_segments_to_the_others`, `servers_that_are_busy_with_gets_leave_segments_to_the_others`, `a_crowd_of_servers_passes_a_few_segments_on_at_once`.

**Cost.** One small read every 150 ms, on each box where a server holds such a segment. While somebody is dry, or most segments are held, more writes wait for a refill.
