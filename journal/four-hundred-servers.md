# Four hundred servers, with posts

## The questions

They and their marks were written down before any machine was started. One machine cannot answer them, for there 400 servers and 24 boxes take each other's cores, and no round trip lasts long.
The machines are those of [the last run](where-the-time-goes.md), the fewest that gave each box a machine and left the servers half idle: 24 of 4 cores, 24 of 8, and one of 8 for meta and the mender.

| question | pass mark |
|---|---|
| 1. Why do calls fail with no fault? Four runs have had such calls, and none said which they were. A short run comes first, so that a cause can be mended before the others. | Each failed call has its kind, its key, its wait and the place that gave it up. |
| 2. Do 400 servers get their calls from 24 boxes, with skewed keys and holds, through the library and through cluster gateways? Three runs each, in turn, with 64 and with 256 calls in flight. | No failed call and no wrong answer. 3 million a second, 0.75 of the bare verbs, and level with Valkey. The p99 is given in bare round trips. |
| 3. What does it cost to lose a box's machine at the peak, by each of the two routes? | No failed call, and a recorded history that keeps every promise. |
