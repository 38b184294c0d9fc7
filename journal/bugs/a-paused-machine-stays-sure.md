# A gateway that was paused with all its clocks handed out messages behind a gap

**Found by** a reading of [the rule that holds messages back](../links.md#no-later-message), which counted on a monotonic clock that runs. A script in the simulator then showed it.

**How it showed.** A subscriber's gateway stood still for 8 s, clocks and all, as a virtual machine may. Another took it for dead, and answered a `PUBLISH`. The first woke, and gave its subscriber the next message.
A paused publisher did the same from the other side: it went past a subscriber that had come meanwhile. And its writes lacked the events that had been turned on, while their subscribers stayed open.

**Cause.** A gateway knew of a gap only by the time since its last beat.

**Fix.** The others' pulses count their beats, so they show a pause that no clock of the gateway's does. One that has risen by five since its last beat is a gap. Pulses now start at 0, so that holds for a newcomer too. And a gateway takes another for dead only after five of its own beats, however slow those are.

The next beat would come too late, for the commands that have waited in the sockets run at once. So each message waits for a *glance* at the pulses that begins after it has come: once where it is published, and once where it is taken from a link. All that wait share the next glance.

| option | why not |
|---|---|
| Only the beats compare the pulses. | It closes the subscriber, but up to 150 ms of later messages come first. |
| The source strikes its follower out on the boxes. | It needs the same read for each batch, and swaps on a majority besides. It does not stop a paused publisher. |
| Sources tell a follower that it has been silent. | That costs nothing in calm. But the source may have been on the paused machine too, and the follower's own publishers pass no link. |
| Each mailbox waits for a glance before it is emptied. | `PUBLISH` would be answered before its subscribers could take the message. |

**What it costs.** COSTS

**What is left.** By reading, and not seen: the count has 16 bits, so a pause within 0.75 s of a multiple of 2.7 hours may pass, if it does so for every other gateway. And a pause that begins between a beat's read and its write shows one or two beats too few. That matters only if it lasts under 1.1 s, and the link is reset as well.

**Tests.** `crates/sim/src/gateway/stopped_clocks.rs`. Simulated gateways have no links, so no test fails without the glance at the end of a link.
