# A gateway that was paused with all its clocks handed out messages behind a gap

**Found by** a reading of [the rule that holds messages back](../links.md#no-later-message), which counted on a monotonic clock that runs. A script in the simulator then showed it.

**How it showed.** A subscriber's gateway stood still for 8 s, clocks and all, as a virtual machine may. Another took it for dead, and answered a `PUBLISH`. The first woke, and gave its subscriber the next message.
A paused publisher did the same from the other side: it went past a subscriber that had come meanwhile. And its writes lacked the events that had been turned on, while their subscribers stayed open.

**Cause.** A gateway knew of a gap only by the time since its last beat.

**Fix.** The others' pulses count their beats, so they show a pause that no clock of the gateway's does. One that has risen by five since its last beat is a gap. Pulses now start at 0, so that holds for a newcomer too. And a gateway takes another for dead only after five of its own beats, however slow those are.

The next beat would come too late, for the commands that have waited in the sockets run at once. So each message waits for a *glance* at the pulses that begins after it has come: its publisher's reply for one, and its mailbox for one. All that wait share the next glance.
At first it waited on its way, before it was sent and before it was taken from a link. That [told deleted keys as expired](a-deleted-key-is-told-as-expired.md).

| option | why not |
|---|---|
| Only the beats compare the pulses. | It closes the subscriber, but up to 150 ms of later messages come first. |
| The source strikes its follower out on the boxes. | It needs the same read for each batch, and swaps on a majority besides. It does not stop a paused publisher. |
| Sources tell a follower that it has been silent. | That costs nothing in calm. But the source may have been on the paused machine too, and the follower's own publishers pass no link. |

**What it costs.** A `PUBLISH`, and a write that has messages or events, wait for a glance, which takes one or two round trips to the slowest of its boxes. While messages flow, each gateway that has some reads 1 KiB from up to seven boxes, again and again.
These are thousands of `PUBLISH`es a second with the first design, from `redis-benchmark` on loopback, with three boxes and two gateways of two threads. Each build ran twice, in turn, on a machine that was busy with builds.

| subscriber | one client, before | after | 50 clients, before | after | 8 pipelines of 32, before | after |
|---|---|---|---|---|---|---|
| none | 11, 12 | 1.2, 2.6 | 50, 50 | 28, 29 | 920, 877 | 266, 388 |
| on the same gateway | 7.4, 21 | 2.2, 3.0 | 44, 45 | 26, 28 | 396, 615 | 201, 232 |
| on the other | 3.1, 4.2 | 0.8, 1.1 | 32, 33 | 11, 17 | 289, 293 | 61, 105 |

So publishing was 1.6 to 9 times slower. Calls without messages pay nothing. The two glances of a message now overlap, and that table has not been measured again.
These are milliseconds for the median `PUBLISH` of four clients, with five boxes behind proxies and a subscriber on the other gateway. They are single runs on a busy machine, and the last column's build is optimised less.

| boxes | no glances | one after the other | overlapping |
|---|---|---|---|
| near | 1 | 9 | 6 |
| one 10 ms away, each way | 1 | 7, and 64 for the slowest tenth | 37, and 48 |
| all 30 ms away | 1 | 194 | 115 |
| all 50 ms away | 1 | 233 | 220 |
| all 65 ms away | 1 | 406 | 251 |

**What is left.** By reading, and not seen: the count has 16 bits, so a pause within 0.75 s of a multiple of 2.7 hours may pass, if it does so for every other gateway. And a pause that begins between a beat's read and its write shows one or two beats too few. That matters only if it lasts under 1.1 s, and the link is reset as well.

**Tests.** `crates/sim/src/gateway/stopped_clocks.rs`. Simulated gateways have no links, so `slow_glances.rs` in the gateway has the messages that come over one.
