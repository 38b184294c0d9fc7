# Servers that hardly wrote held every segment of a small box

**How it showed.** 160 servers on boxes of 120 segments, which were 1% full. Those that came late had their puts refused.

**Cause.** A server gave its segments back only after 3 s without a write, and never learnt that others had none.

**Fix.** A server that has held a segment for 150 ms reads the word `sweep_wanted`, which those without room set, and then gives it back (`Lease::share_if_wanted`).

Each such round takes several tenths of a second. So a server that saw most of a box's segments held gives its own back as soon as it has nothing to do (`Lease::release_if_crowded`).

**Tests.** `servers_that_hardly_write_leave_segments_to_the_others`, `servers_that_are_busy_with_gets_leave_segments_to_the_others`, `a_crowd_of_servers_passes_a_few_segments_on_at_once`.

**Cost.** One small read every 150 ms, on each box where a server holds such a segment. While somebody is dry, or most segments are held, more writes wait for a refill.

## More servers than segments, all at once

Their puts still ran out of time, for two reasons.

- Each needs a segment on three boxes, and kept those that it had while it waited for the rest. Now, where all of a bucket's boxes are crowded, it holds none beyond the first box
  that has none for it (`wait_in_order`). It also searches more often, and does not skip that box. Test: `more_servers_than_segments_all_put_at_once`.
- All went for the same best offer, and the losers then tried the others one by one, long after those were gone. Now a search that has lost a race reads the table again, and takes any offer that is enough.

Alone, the second had been tried in vain. The first alone passes its test, but a quarter of the 160 servers' puts still failed. The second has no test of its own; the runs below show what it adds.

**Cost.** If most segments are held on all three boxes, and those of one never come back, a put waits 1.2 s and not 150 ms before it does without that box
(`a_put_in_a_crowd_does_without_a_box_whose_segments_stay_held`). A server that waits for its turn reads the segment table every 4 ms or so.

That test still failed on 2 to 4 of 48 seeds. A refill on a later box was under way as its write came to wait, so what it took was held idle for 150 ms. That is now given back too (`a_write_that_waits_for_its_turn_keeps_no_segment…`).
That test then showed that a box was left out if it was late at that moment. It no longer is.

## What is still open

A turn takes about ten round trips, and if the turns of all outlast the timeout, the last are refused (`a_crowd_that_has_no_time_to_take_turns_is_served`).
With the 160 servers on four cores of a machine at three times its load, three runs had 0%, 4% and 9% of the puts refused. Three runs in between, without both changes, had 26% to 37%.

**Shorter turns were built, and are not enough.** Forty servers put at once on two segments, on five seeds of the simulator. None of these changes was kept.

| change | the last put ends after | served within 100 ms |
|---|---|---|
| none | 354 ms | 15% |
| 1. Give a segment back as soon as the swap is queued | 362 ms | 16% |
| 2. Whoever has its turn on the first box searches the others at once | 347 ms | 19% |
| 3. Search again without a rest | 284 ms | 18% |
| 1, 2 and 3 | 250 ms | 25% |
| 1, and also give it back when an earmark ends | four in five were refused even after 2 s | 12% |

While one server at a time holds a segment, the wait grows with the crowd, however short a turn is.

The test first had one segment. That holds only 34 of the 40 records, so no cure could have passed it. It now has two.

**Left to try:** segments that several servers can allocate from, or one lease for all threads of a gateway. Neither has been built. The first needs a new state of a segment, which the sweep must close before its grace.
