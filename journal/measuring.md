# Measuring 400 servers on one machine

**The problem.** With 24 boxes, `bench` left its threads to the scheduler. They waited for cores, and that set the p99.

**Cores.** `bench` now splits the cores among the load, the gateways and the boxes (`bench/src/layout.rs`). A pinned thread polls, so the system calls it always busy.
Each one therefore notes how long it polled in vain, and the report leaves that out. The boxes stay separate processes, so that one can be frozen and an older binary can be given the same cores.

For boxes that share a core there were three options:

| | result |
|---|---|
| sleep between frames | The server pays for each wake-up. Older binaries can only do this. |
| the same, with a spinning task of idle priority that keeps the core awake | No gain: 32 and 29 thousand a second against 31 and 41, on 4 cores. |
| **poll in turn** (`box --shared-core`) | On 32 cores the peak rose from 422 to 536 thousand a second, and the p99 halved. At light load on 4 cores the p99 was no better. |

**Stalls.** Two kinds were traced.

- One was the generator's. A server's stall clock ran on after its last call had failed or been refused, until the next call that succeeded. At a low rate that
  is hundreds of milliseconds later. It showed 284 ms when a gateway was killed. The clock now stops when a server has nothing to do.
- The other is real, and shows in a closed loop that overloads one gateway thread. The report now names the call that ended the longest stall. In the run that was looked at,
  it was a conditional write of the hottest key, after 585 ms. Writes of one bucket go through a queue, a bounded batch in each step, and such a loop makes every step slow.

**A thread that loses its core** stops all its servers and, if it is a box's, all their calls. So a few milliseconds of that in a probe of two seconds fail the probe. The search
gives a rate a second chance, and `waiting_threads` in the report shows whether something else ran there.

## Stalls that we had not traced

**At the end of a closed loop, calls stalled for 50 to 280 ms,** the longer the phase, the longer the stall. That was the generator's. Its sleep set a timer each time that it was
polled, which was at every turn of its event loop, and millions of timers then fell due together. A profile by tenths of a second showed both load threads popping a heap.

**With 400 library servers, a box that was late stayed late.** Every server asked a suspect box again 2 ms after each answer. That is 200,000 frames a second, for a box that was
late because it had too many. A server now waits four times the box's lateness. With uniform keys on 24 boxes, single runs went from 93,000 calls a second to 170,000. With skewed keys they
went from 48,000 to 81,000, and single servers still stall for 300 ms there: the closed loop overloads the core that the hottest boxes share.
