# A hold that was made just after a suspend vanished

**How it showed.** A gateway's machine slept for 8 s. For some tenths of a second afterwards each `SET seat NX EX 5` got a deadline in the past, and a second client won the same seat. Every wall clock was right.

**Cause.** The monotonic clock stands still in a suspend. The node took the wall clock's lead for a jump, and cancelled it.

**Fix.** The time is kept on `CLOCK_BOOTTIME`, which counts suspends. A virtual machine's pause may stop that too, so a wall clock that has left the kept time may be right: the time covers both, and
calls that depend on it wait, until two looks since the step have found a majority. If all clocks have stood still, nothing on the machine shows it. So a write that has used the time
reads the table of clocks on its primary's box before its swap, and is refused if another node has got further. Each node now also writes to the boxes that carry no votes, one at each beat.

**Tests.** `a_hold_that_is_made_just_after_a_suspend_lasts`, `a_hold_that_is_made_just_after_all_clocks_stood_still_lasts`.

**Cost.** A write with a time to live takes one more round trip, which reads 768 bytes. After its clock is set by more than 2 s, a node's calls wait for about a quarter of a second, except plain puts and gets that no clock would answer otherwise.

**Open.** After all of a machine's clocks have stood still, calls that write nothing go by the old time until its next check, half a second at most. They may be served a key that has expired.
The same read would close that, at a second round trip for each get of a key with a deadline. We have not built it.
