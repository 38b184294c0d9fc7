# Distant gets waited for no author

**Found by** an independent study of the sale's collapse, with 64 servers behind links capped at 12.5 MB/s and round trips of 20 ms.

**How it showed.** A quarter of all gets took steps, even with no cap on the links. With the cap, 23 to 55% of the hottest key's gets failed at their deadlines.

**Cause.** A quick call waited for a write under way only while 48 round trips were left before its deadline. But that was the deadline of a *step*, which is 500 ms or 32 round trips away.
So above a round trip of 10.4 ms none ever waited, and a bucket that is served is always being written. Each step then read the log and the value for itself, and some copied the state.

**Fix.** The time that is kept counts from the call's own deadline, and is half of the call's time at most. A server also asks after its look, and not before, whether it has other calls: the first of a crowd had none yet.
[Gets in a crowd](../gets-in-a-crowd.md) has the rest of the cure, and the figures.

**Cost.** A get beside an author that has died makes four more looks before it finishes the write.

**Test.** `distant_gets_wait_for_a_slow_author_and_swap_nothing`, in the simulator.
