# A hold that was made just after a suspend vanished

**How it showed.** A gateway's machine slept for 8 s. For some tenths of a second afterwards each `SET seat NX EX 5` got a deadline in the past, and a second client won the same seat. Every wall clock was right.

**Cause.** The monotonic clock stands still in a suspend. The node took the wall clock's lead for a jump, and cancelled it.

**Fix,** for three kinds of suspend:
- The time is kept on `CLOCK_BOOTTIME`, which counts an ordinary one.
- A virtual machine's pause may stop that too. So a wall clock that has left the kept time may be right: the time covers both, and calls that depend on it wait, until two looks since the step have found a majority.
  Our first version still counted the votes of a check that the pause had interrupted, and failed one run in eighty.
- If all its clocks have stood still, nothing on the machine shows it. So a call that uses the time, or whose key has a deadline, reads the table of clocks on one of its boxes. If another node
  has got further, the time covers both. For that each node also writes to the boxes that carry no votes, one at each beat.

A review found four ways past that last rule, and a hold had two winners or was served late in each:
- A transaction across tags on absent keys never read the table. It does now, as it closes its keys.
- If the others fell silent as the machine woke, it dropped its doubt after four checks. Now only a majority with a second machine ends it, and until then the node offers its time to nobody.
- Only the latest time on the boxes counted, so a dead node's wrong one hid every pause. Now a node is refuted by name.
- An old reading was taken for the latest time that could be. It is only the earliest, so while the doubt lasts no key with a deadline is served. The random sale found that.

**Tests.** `a_machine_whose_clocks_stood_still_does_not_take_silence_for_consent`, `a_wrong_time_that_is_left_on_the_boxes_hides_no_pause`, `a_hold_that_is_made_just_after_a_suspend_lasts`, `a_hold_that_is_made_just_after_all_clocks_stood_still_lasts`, `a_key_that_expired_while_all_clocks_stood_still_is_not_served`.

**Cost.** One more round trip, which reads 768 bytes, for each call that sets a time to live or meets a key with a deadline, gets included. We have not measured it. The read could share a frame with the call's first.
After its clock is set by more than 2 s, a node's calls wait for about a quarter of a second, except plain puts, and gets that every clock would answer alike.

A node that has seen another machine keep a later time refuses calls that depend on the time until it hears a second machine, or is started again.

**What is left.** A box that carries no votes has a reading as old as the nodes' turns are long: with three nodes and 24 boxes 5 s at worst. A pause that is shorter than that and the tolerance together may show only at
the next check, half a second later. If no other node ran during the pause, there is nothing to learn from. Nor is there if the machine first looks when its own clocks have caught up with the others' last readings
(`a_pause_shows_to_a_machine_that_looks_only_when_it_has_reached_the_last_readings`). That is the same case: a machine that was held up while the others ran, and then paused while none did, reads the same bytes and the same clocks.
So does one that was only held up, and whose others have just left for good. To doubt after every stall would refuse that one for ever, and still miss the pause in which no other ran.
The step of a wall clock that is known to be wrong is taken for a possible pause too, unless it lands on the kept time: that looks like a clock that was set right.
