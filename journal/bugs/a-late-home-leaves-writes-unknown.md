# Bug: a gateway with several threads answered overload with `UNKNOWN`

**How it showed.** A tester of the clients found it. 100 clients each repeat an `MSET` of 1,000 keys of their own, through one gateway with 8 threads on four busy cores. One call in seven ended `UNKNOWN`, though nothing had failed and nobody raced. With one thread, all of those were refused.

**Cause.** A connection's thread hands a write to its key's [home](../homes.md), which gives up a twentieth of the timeout earlier, so that its refusal is back in time. An overloaded home is later than that. The connection's thread then knew nothing of the write, and had to say `UNKNOWN`.

**Fix.** The two threads share one atomic word for the write, its `Recall`. The home counts in it what may make the write happen, before it sends that: a swap, the swap of a transaction's commit, or a post for a combiner. It takes one off again once that has certainly come to nothing.
At the deadline the connection's thread tries to change the word from zero to *called off*. If it can, it refuses the write, and the home can send nothing for it any more. A transaction's intents do not count, for only its commit applies them.

**Not chosen.** To wait for the home gives up the deadline. A larger margin only moves the load at which it shows, and takes time from every call.

**Tests.** `a_write_whose_home_is_late_is_refused_unless_it_has_been_sent` failed before. It holds the home up at one point after another of a put, an increment, an update and a transaction: what is refused must not be applied, and all else must be.
The tester's script had 121 unknown writes in 614 before, and 1 in 624 after. In four more runs we looked up every write afterwards: none of 2,219 that were refused had been applied.

**Cost.** One allocation and one atomic operation for each write that is handed over.

## What is left

A write that has been sent still ends unknown, if its thread then has no time for it until the deadline. In those four runs that was 6 writes of 2,525, and all 6 had been applied.
`no_write_ends_unknown_though_its_home_is_late_after_its_swap` shows it, and is expected to fail. No design closes it for a thread that suddenly loses its core, and keeps deadlines.

In 30 more runs we traced where such answers came from. None of 12 was made at the hand-over. Of the 6 that we traced further, one was a home's commit that left with 127 ms to go, and took longer.
The other five had not been handed over. They had probably found no workspace at their homes, and run on their connections' threads.

**Tried.** A call keeps for its swap at most a quarter of the time that it has when it begins, and a commit is a call that begins late. To give the commits of homes the full margin changed nothing that we could see.

**Left to try:** the same for every commit, and a thread that measures how long its tasks wait for their turn, and stops sending swaps that much earlier.
