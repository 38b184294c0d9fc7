# Calls without a step

## The problem

`onsale` through the library had a goodput of 0.33 to 0.49 million calls a second at 882a5aae. A put cost a server 15 µs alone, and 39 µs among 16 servers, so 15% of the calls took half of the time.
Its profile was flat. It made a queued call, a task with a very large future and a step, and asked again and again which replicas it could use. A tenth of its time went to moving futures.
A get that met a write took a step too, and after one round trip did that write's copies itself.

## Options

| option | verdict |
|---|---|
| Make the step cheaper | No function had more than 3% of the profile. |
| A second put with its own rules for keys | Expiry, limits, large tags and collections would be written twice. |
| **A flat call that shares the step's parts** | Chosen. It asks `Heard`, runs the same `Update`, and uses the same code to place a record, swap, vouch and sign. Only the order of those is written twice. |

A flat write can hand over at any point. Before its swap it leaves the slots and records that it has read, so giving up costs no round trip. After it, a step begins in the same era with the verbs that are under way.

## What each part gains

Commit febcdb38 has a switch for each. It ran `onsale` with 300,000 keys and probes of 1 s, on 32 cores, with frames in rounds. Each run tried the rows in order. Only the first and last line of each search was kept.
The host stole under 0.1%, but the machine grew about half as fast again between the first run and the last. So compare within a column.

| thousands a second | goodput | closed loop |
|---|---|---|
| no flat write, and no get looks again | 768, 612, 889 | 1,417, 1,545, 1,979 |
| flat writes, but nobody looks again | 871, 1,028, 1,167 | 1,733, 2,026, 2,159 |
| all but known heads | 1,046, 1,321, 1,637 | 2,082, 2,772, 3,095 |
| **all** | 1,159, 1,163, 1,510 | 1,984, 2,178, 3,006 |
| all, with 22 servers and boxes of three threads | 1,319, 1,811, 1,347 | 2,495, 3,179, 3,267 |
| *unsafe:* a get reads two slots | 1,036, 1,470, 1,803 | 2,172, 2,854, 3,243 |
| *unsafe:* both copies at once, with no vouchers | 1,106, 1,660, 1,745 | 2,350, 3,142, 3,308 |

- **To look again gains as much as the flat write.** We had expected far less. A quarter of the writes go to a few hot buckets, and each took several steps.
- **Known heads show no gain here,** and may cost some. Only a conditional put follows a get of its key. They stay for the round trip that they save such a call, which `costs.rs` counts.
- **An idle server still takes a step when it meets a write.** With every server looking again, a get beside a crowd took 7.8 exchanges, above its test's limit. A busy server's looks travel in frames that leave anyway.
- **A call looks again only with 48 round trips in hand.** Without that, two gets with short timeouts had no time left to finish a dead author's write.

## Why there are no alarms

The plan was that a get hears only the two followers, unless a write that did without a replica has raised an alarm in their scratch space. Its model assumes that a box which goes back with its memory loses its connections.
We promise more ([why](a-pass-lasts-one-step.md)), and then this history gives a stale read:

1. A write does without follower C. It is secured on the primary A and on follower B, and raises the alarm on both.
2. B goes back to a snapshot from before that, with its scratch space. A reader has sent it nothing meanwhile, so that connection lives on.
3. The reader hears B and C. Both have the old state and no alarm. A is up, and is not asked.

Only a third box can expose B, and the cheapest word from a third box is the third slot. The table bounds what two slots could gain at 3 to 5% of the closed loop, beside the row without known heads, which that switch also turns off.

A get that is to do without a late box therefore needs the witnesses' word, as today. What makes that dear is something else: two replicas cannot show that the third has their state, so two gets in three must secure it. A mark would end that.

## What is left

Parallel copies are bounded at 7 to 13% of the closed loop, and 6 to 26% of the goodput, beside the same row. They need the state's id beside its head, or marks. With the id in the summary, a hot bucket with neighbours would take a state in three round trips and not five.
