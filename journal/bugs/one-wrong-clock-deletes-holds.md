# One wrong clock deleted all holds

**How it showed.** A thousand holds of ten minutes were gone within seconds, in five ways. A fast machine ran more processes than the one right machine. Two corrected gateways
of one machine heard only each other. The only machine's clock jumped. A clock crept, by steps below the tolerance. A fast server started alone, though the boxes held a time that was seconds old.

**Cause.** A node's time was its wall clock plus a correction, and every check decided afresh by whoever was heard. So one machine could confirm itself, silence lost a vote, and
small steps were never added up. Doubt had no way to end but in an answer: a wide interval made holds live an hour too long.

**Fix.** A node keeps the pool's time on its clock since boot, and publishes it. Only a lasting majority of two machines or more moves it, and the silent go on voting. A new node inherits it,
or doubts its own clock against the last one on the boxes. While clocks that may be right disagree, calls that depend on them are refused, and `status` says why. [clocks.md](../clocks.md) has the rules.
A review found that the processes of a creeping machine could still pull each other twice the tolerance ahead, since a median counted processes. It counts machines now.
A second review found five more:
- A probation went on when the clock was set. So a node that had waited with one wrong clock believed the next at once, and a seat had two winners. It begins anew (`a_clock_that_is_set_begins_its_probation_anew`).
- A reading that was held up for over 2 s, as by a cut in the network, looked like a slow clock. In a pool of two machines the other then refused times to live for 2 s. After calm checks,
  slow clocks now count from the second check that finds them (`one_reading_that_arrives_late_refuses_nothing_but_a_second_does`).
- A clock that had been set by up to 2 s passed for the same clock, whatever the tolerance. With a smaller one it expired keys early. The sale found that, with seeds 1586 and 2156.
- Only the very latest reading could spare a machine its probation. If another machine had stopped a moment later, it refused for up to 10 minutes
  (`a_machine_that_was_right_when_the_pool_stopped_needs_no_probation`).
- A node whose place in the table was shared on all three boxes could stay unheard, and went on voting for the old time of a machine that had been paused. That one saw a tie, and refused.
  On the first box a node's place now changes with each beat (`a_clock_that_shares_its_place_on_every_board_is_heard_all_the_same`).

Two more were suspected later, and were real:
- A reading had 16 bits for when its machine booted. A clock that had been set by a multiple of 65,536 s, while no node ran, passed for the same clock and expired keys at once. It has 40 bits now, in the same word, beside
  the distance between its two times. An older build misreads such a reading. (`a_clock_that_was_set_by_a_power_of_two_does_not_pass_for_the_same_clock`)
- A new node read only the first three boxes. If a dead machine's fast reading was left only on another, a write met it later, and took it for a pause of its own machine. In a pool of one machine that never ended,
  and a restart did not help. A new node now reads every box (`a_dead_machines_reading_on_a_far_box_costs_a_new_node_only_its_probation`). Nodes that were running when such a reading came still refuse until
  they are restarted or a second machine comes: they cannot tell it from a pause.

The sale's seed 13 found one more. A new machine was on probation, alone, and its clock was set to where it matched the last reading on the boxes, which was half a second old. It took that time at once, and set a hold by it
15 ms before the others came back and wrote their first reading. The seat then had two winners. For a clock that matches from the start, that [cannot be told](#what-no-design-can-do) from a right one. But a clock that has just been set can wait:
it is now doubted for four more checks, which is 2 s (`a_clock_that_is_set_to_the_last_reading…`). If the others stay silent for longer, it is believed as before.

That fix had two holes, and in the simulator each gave a seat two winners:
- The four checks were counted from the first step. A clock that was set again amid them was believed at the next. They now begin anew with each step (`a_clock_that_is_set_twice_amid_its_probation…`).
- A step counted only once the probation had begun, which takes two to four checks. It now counts from the node's first look at the boxes (`a_clock_that_is_set_before_its_probation_has_begun…`).
  So a lone node whose clock is set just as it starts refuses times to live for those 2 s, and is not spared its probation as the same clock.

**Tests.** `crates/sim/src/scenarios/clocks.rs` sells seats under each fault, and looks for two winners and for holds that last too long. The search now sets a wrong clock while calls run,
follows each such seed with a sale under random jumps, creep, pauses, restarts and silence (`crates/sim/src/sale.rs`),
and a lone server with a wrong clock makes calls unless the boxes remember no time.

**Cost.** Availability, in the cases that [the manual](../../docs/operations.md#clocks) lists: a wrong clock in a pool of one or two machines stops all writes with a time to live, and a pool of one machine
refuses them for up to 10 minutes after that machine has rebooted under boxes that kept running. Each write but a plain put reads the clock once more. A reading in scratch has 24 bytes, where it had 16, and the table of stamps has up to 8 more.
After a power loss, a pool of several machines refuses calls that depend on the time until a second is back, for 10 minutes at most.

**Not chosen.** To widen the interval and go on answering: keys then outlive their deadlines by the clock's error. That was [reversed later](../clocks.md#how-a-doubt-ends), and most of this cost went with it. To refuse reads in every tie: the deadlines were set by the kept time, so it judges them rightly.

## What no design can do

Take two runs. In both, a hold of ten minutes is made, all nodes but the boxes stop, and a server starts on a new machine whose clock says that an hour has passed. In the first it has. In the second the clock
is fast. Boxes have no clock, so the server reads the same bytes in both, for as long as it stays alone. In the first it must come to delete the key, or the seat can never be sold; in the second it must not. Waiting
ten minutes by its own steady clock would settle this hold, but the same holds for any longer one, and for each new one, whose deadline it must set by one time or the other. So it either doubts for ever after
every long stop, or is wrong in the second run. It doubts for as long as the gap, 10 minutes at most, and for all 10 if its host calls the clock unsynchronised. In that time other machines can come back, or NTP set the clock.

**After a power loss** the boxes' scratch remembers no time, and our first fix believed the first machine that came back. That was not forced: a time on the disks shows the gap. So the mender now keeps
the pool's time in the table of stamps, and writes it into the scratch of each box that it opens (`the_first_machine_back_after_a_power_loss_deletes_nothing_by_its_fast_clock`).
At first it did so only in a pool of several machines. A pool of one [needs it too](../clocks.md#how-a-doubt-ends), for its host may know that the clock is not set yet.
