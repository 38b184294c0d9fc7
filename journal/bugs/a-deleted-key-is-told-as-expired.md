# A key that was deleted just in time was told as expired

**Found by** an independent test of [the glances](a-paused-machine-stays-sure.md), which had caused it an hour before. No release had it.

**How it showed.** A hold was deleted through one gateway shortly before its deadline, and `DEL` answered 1. A subscriber on another gateway got `expired`, and then `del`. And `expired` was missing more often for a key that was made anew.

**Cause.** The subscriber's gateway reads the key 30 ms after its deadline, and counts on having had word of any delete by then. That word travels as a message. Messages waited for one glance before they were sent, and for another before they were taken from the link. Each took up to two round trips to the slowest box.

**Fix.** A message waits for nothing on its way, as before the glances, so the timers hear at once. It waits in the mailbox instead, for a glance that began after it came.

- Its publisher's glance runs meanwhile. If that shows a pause, the reply waits until all followers have linked again. One that was passed over has then closed its subscribers.
- The follower acknowledges the message once its own glance has ended, so a subscriber can take it by the time `PUBLISH` is answered. It does so anyway after 250 to 500 ms.
- `UNSUBSCRIBE` takes all that its mailbox holds, and its reply waits for their glance.

The queue of frames at the end of each link is gone, and so is the glance that a gateway could owe.

These are single runs on two gateways and five boxes, on a busy machine. They count the `DEL`s that answered 1 and were told as `expired`.

| boxes | two glances on the way | one in the mailbox |
|---|---|---|
| all 10 ms away, each way | 22 of 118 | 0 of 112 |
| one at a time paused for 0.3 s | 12 of 207 | 0 of 220 |

The tester had seen 3 to 21 of 240 events missing for keys that were made anew. One run of each build lacked none, so that gain is not shown.

| option | why not |
|---|---|
| Only word of a deadline skips the glances. | It would overtake its write's other events, and may itself give an `expired`. |
| A longer wait after the deadline. | A glance has no bound, and every `expired` would come later. |
| Undo the glances. | A paused machine would hand out messages behind a gap again. |

**What it costs.** A publisher that was paused with all its clocks may send its first messages before it knows that, which closes their subscribers on other gateways. A `PUBLISH` on a gateway that has just lost the boxes ends `UNKNOWN`, and is no longer refused.

**What is left.** The 30 ms are still a bet, as they were before the glances. Word that takes longer, because the writer's gateway or the link stalls just then, gives a false `expired`. That is by reading, and was not seen.

**Tests.** `crates/gateway/src/pubsub/mesh/slow_glances.rs`. Its first test fails if the publisher glances before it sends. It carries the frames itself, so only the runs above show that a real link waits for no glance. `UNSUBSCRIBE` amid a flow of messages is in `crates/sim/src/gateway/stopped_clocks.rs`. No test pauses a machine while that reply waits.
