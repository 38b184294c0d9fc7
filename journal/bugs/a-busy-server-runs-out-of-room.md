# A busy server ran out of room on boxes that had plenty

**Found by** a trace of the calls that failed with [400 clients on four gateways](../turns-that-overlap.md#with-400-clients), 20 ms from boxes of 250 MB. Up to 0.8% failed with no fault, most of them on the hottest key.

**Cause.** A lease fits its stock to its rate of writing, but held at most a thousandth of its box. Half of that lasted for about two round trips, and a refill takes two or three.
So most batches of the hot bucket found no room, and began again with a look. Its gets waited behind them.

**Fix.** While over half of a box is free and few of its segments are held, a lease may hold eight times as much.

**Cost.** A server that has written in a burst holds more until it gives its segments back.

**What is left.** A box that is over half full has the old limit, and so needs room for about 4,000 round trips of its busiest server's writes.

**Test.** `a_busy_gateway_does_not_wait_for_space_on_boxes_that_have_plenty`. A write takes under 6 round trips there, and took 416.
