# The sale at full size

## The questions

They and their marks were committed before any machine was started. [The last runs](four-hundred-servers.md) got 0.14 to 0.44 of the bare verbs, and calls failed with no fault.
One machine repeats that collapse with 64 servers behind capped links. It cannot say whether a cure holds for 400: they and 24 boxes take each other's cores there, a hot bucket's log grows with its servers, and no machine can be lost.
The machines are those of the last runs, the fewest that give each box a machine and leave the servers half idle: 24 of 4 cores, 24 of 8, and one of 8 for meta and the mender.

| question | pass mark |
|---|---|
| 1. What still binds or fails with 400 servers that one machine does not show? One short round of the new build comes first, so that a cause can be mended before the others. | Each route has its rate, its bytes for each call and its hottest links. Each failed call has its kind and the place that gave it up. |
| 2. Do 400 servers on 24 boxes get near the bare verbs through the library, on `onsale-holds` with 64 and with 256 calls in flight? 815b8476, the new build, the bare verbs and Valkey run in turn, three times. | 0.75 of the bare verbs of the same round, in each round. No failed call, also in the warm-up, and no wrong answer. |
| 3. Do cluster clients get near Valkey, in the same runs? | 0.75 of Valkey, likewise. No failed call and no wrong answer. |
| 4. Does that hold when a box's machine is destroyed at the peak, and when a gateway's is? | From ten seconds after the loss, 0.75 of the same yardstick. No failed call but those sent to the lost gateway. A recorded history that keeps every promise. |
| 5. Only if 2 to 4 pass: where is the limit? Machines are added until the bare verbs do 4 million calls a second. | The pool does 3 million. |

The runs may take 300 core-hours in all, and the first question 70 of them.

## How it was measured

    scripts/bench-machines --me HOST --pool pool.toml --keeper HOST --loads HOST,.. \
        library,build=OLD library bare cluster,build=OLD cluster valkey library,build=OLD,depth=256 ..

`onsale-holds` runs in a closed loop on 2 million keys with Zipf 0.99, for 6 s after 3 s of warm-up. Failed calls include the warm-up's. Regions are on tmpfs, and each load's machine runs 16 or 17 servers.
For cluster clients it also runs a gateway of four threads, with `--order key`. Valkey 9.1 has a shard on each box's machine, with one copy and no persistence. The same load generator drives both, with one connection from each server to each node.
**The machines are virtual, their network is a tunnel on their own cores, and their hosts steal over half of the time of a few.** Which those are changes within a minute. Processors differ by up to a factor of two.

- A run begins on a cue, once all machines are ready. 815b8476 was built with that one change to its load generator. No run was void.
- Each store is preloaded once. Later runs so meet the keys that earlier ones inserted, deleted or let expire, in the pools and in Valkey alike. The indexes were sized for 16 million keys, so that none doubled.
- Both pools' metas and menders run throughout. Beside the bare verbs and Valkey they read 1 to 3 MB/s for each pool from the median box.
- Each machine checks the bytes of every value, but staleness only among its own writes, and not absence.

## 1. The short round

It ran a5104847, once, and took 35 core-hours. Each cell has thousands of calls a second, and then failed calls. No answer was wrong.

| | 64 in flight | 256 in flight |
|---|---|---|
| bare verbs | 588; 0 | 1,531; 0 |
| library | 328; 973 | 826; 61,687 |
| library, without conditional puts of old keys or increments | | 1,047; 44,026 |
| bare verbs, with uniform keys | | 1,915; 0 |
| library, with uniform keys | | 1,486; 25 |
| Valkey | 608; 0 | 1,180; 0 |
| cluster clients | 151; 19,242 | 296; 82,290 |
| the same, if a gateway that keeps few boxes busy still has a window of frames | 187; 14,098 | 306; 36,903 |
| without the window, with six threads in each gateway | | 317; 38,560 |
| without the window, with four connections to each | | 274; 48,274 |

It showed three things that one machine had not.

- **Packets bind before bytes do.** With 64 in flight the median box sent 112,000 segments a second by both routes, and a third of its cores were idle. A call through the library took 2.8 exchanges and a bare one 1.3, which is nearly the ratio of their rates.
  So sending frames at once, which had gained 45% for gateways on one machine, gained nothing here: it took five to eight times the exchanges.
- **A hot key beside a starved box can still collapse the library.** With 256 in flight it held a million a second for six seconds, and then fell to a third. Half of the failed calls were on the second hottest key.
  Servers suspected a box 1,900 to 2,700 times a second, with no fault. The build of the later runs judges a box by its own pace.
  I first blamed the hottest key's link, since the busiest box carried 288 MB/s by both routes. That was a wrong guess: the key was another, and a box later carried 968.
- **Cluster clients pile up at the gateway whose host steals most.** One gateway had 42 to 99% of the steps that ran out of time, and it was not the same one in all runs. Most of those calls were gets.
