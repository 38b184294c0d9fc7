# `TIME` tells a fast clock's time in a tie

**How it showed.** One machine has the right time, and the only other is an hour fast. No hold is lost and times to live are refused, but `TIME` on the right machine is an hour ahead.

**Cause.** While clocks that may be right disagree, the pool's time is [an interval](one-wrong-clock-deletes-holds.md). A call on keys that needs one time is refused then.
`TIME`, a script without keys and `Server::now` never reach a box, and told the interval's end.

**Fix.** They leave out the wall clocks of other machines, by which no deadline was set. What is told is the latest of the times that the pool may have kept, and of the machine's own clock.
So a fast machine that joins, or a clock that jumps ahead, no longer moves `TIME` on the other machine. One that joins with a slow clock, or was paused, still tells the pool's time, and a right machine never tells an early one.
Tests: `a_right_machine_tells_no_wrong_time_beside_one_fast_machine`, `in_a_tie_a_node_tells_the_later_of_the_kept_time_and_its_own`.

**What it cost.** Two gateways may tell different times in a tie. If the pool has been going by a slow clock and a right machine joins, the slow one goes on telling its time, as it did before the tie. It used to tell the right one.
A deadline that a client computes from that is early once the clock is set right, as are all that were set before the tie. In return, a pool that has the right time keeps it beside a fast machine.

**What is left.** A right machine still tells a fast one's time if the pool's deadlines may have been set by it: both have just started, or the fast one has run the pool alone, or keeps a time of its own.
`a_right_machine_tells_no_wrong_time_if_it_starts_together_with_a_fast_one` is expected to fail.

No answer is right in every tie. Take one machine that is right and one that is an hour fast, and then one that is an hour slow and one that is right, an hour later. The nodes see the same in both runs, and tell the same.

**Not taken.**
- Each machine could tell its own time. A deadline that is computed on a slow machine would then be early, though the pool has a right time. That is worse than late.
- `TIME` could wait like other calls, and then be refused. That is the only right answer. But `Server::now` cannot fail, and the script that reproduces the loss of holds needs `TIME` to answer in a tie.
