# Transactions that queued for the workspace began too late to end

**Found by** an independent test of clients. Of 16,510 `MSET`s of 20 keys from 3,000 clients, 12,249 failed behind the gate, and 12 ended unknown. Most errors blamed the boxes.

**Cause.** A turn that waits loses its [place](an-overloaded-gateway-collapses.md), so the line for the workspace grew to the whole timeout.

| option | verdict |
|---|---|
| Such a turn keeps its place | One slow transaction and 128 behind it would shut out every small command. |
| **It waits for half of the time that it has left** (chosen) | The line is bounded like that at the gate. |

With that, one run of the same load had 1,641 done, 19,340 refused at the gate and 7,125 at the workspace. None ended unknown or blamed the boxes, and the slowest reply took 1.8 s.

**Test.** `transactions_that_queue_for_the_workspace…`.

**Cost.** A large command is refused behind one that keeps the workspace for over half of the timeout.

**What is left.** The line for a busy home has no such bound. One run with one home and 9,000 clients had 32 unknown writes.
