# `TIME` tells a fast clock's time in a tie

This is open.

**How it showed.** One machine has the right time, and the only other is an hour fast. No hold is lost and times to live are refused, but `TIME` on the right machine is an hour ahead.

**Cause.** While clocks that may be right disagree, the pool's time is [an interval](bug-one-wrong-clock-deletes-holds.md). A call on keys that needs one time is refused then.
`TIME`, a script without keys and `Server::now` never reach a box, and tell the interval's end.

**What could be done.** Neither was built.
- Each machine could tell its own time. A deadline that is computed on a slow machine would then be early, which is worse than late.
- `TIME` could wait like other calls, and then be refused. That is the only right answer. But `Server::now` cannot fail, and the script that reproduces the loss of holds needs `TIME` to answer in a tie.

**Test.** `a_right_machine_tells_no_wrong_time_beside_one_fast_machine` is expected to fail.
