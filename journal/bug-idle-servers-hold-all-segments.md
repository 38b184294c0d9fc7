# Servers that hardly wrote held every segment of a small box

**How it showed.** 160 servers on boxes of 120 segments, which were 1% full. Those that came late had their puts refused.

**Cause.** A server gave its segments back only after 3 s without a write, and never learnt that others had none.

**Fix.** A server that has held a segment for 150 ms reads the word `sweep_wanted`, which those without room set, and then gives it back (`Lease::share_if_wanted`).

Each such round takes several tenths of a second. So a server that saw most of a box's segments held gives its own back as soon as it has nothing to do (`Lease::release_if_crowded`).

**Tests.** `servers_that_hardly_write_leave_segments_to_the_others`, `servers_that_are_busy_with_gets_leave_segments_to_the_others`, `a_crowd_of_servers_passes_a_few_segments_on_at_once`.

**Cost.** One small read every 150 ms, on each box where a server holds such a segment. While somebody is dry, or most segments are held, more writes wait for a refill.

## What is still open

If more servers write *at the same moment* than a box has segments, puts still run out of time (`more_servers_than_segments_all_put_at_once`). Each needs a segment on three boxes at once, keeps those that it has, and searches again and again.
With the 160 servers above on four cores of a very busy machine, up to half of the puts failed, with and without `release_if_crowded`.

**Tried, one on top of the other, and not kept,** for each still failed in most runs: choosing at random among offers that are nearly alike; remembering a crowd for a minute; reading the table again after two lost races.
With the last, puts failed while 70 of 118 segments were free, so the searches themselves may be the overload.

**Left to try:** taking the three segments in the order of their boxes, and longer rests between searches.
