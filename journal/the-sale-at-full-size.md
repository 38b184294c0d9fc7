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

**The first was answered, 2 to 4 missed their marks, and so 5 was not tried. No answer was wrong.** With 256 in flight the library now does five times as much, 1.4 to 1.7 million a second, which is 0.65 to 0.73 of the bare verbs.
Cluster clients get at most a third of Valkey. Calls still fail by both routes. Two sets of machines took 133 core-hours.

## How it was measured

    scripts/bench-machines --me HOST --pool pool.toml --keeper HOST --loads HOST,.. \
        library,build=OLD library bare cluster,build=OLD cluster valkey library,build=OLD,depth=256 ..

`onsale-holds` runs in a closed loop on 2 million keys with Zipf 0.99, for 6 s after 3 s of warm-up. Failed calls include the warm-up's. Regions are on tmpfs, and each load's machine runs 16 or 17 servers.
For cluster clients it also runs a gateway of four threads, with `--order key`. Valkey 9.1 has a shard on each box's machine, with one copy and no persistence. The same load generator drives both, with one connection from each server to each node.
**The machines are virtual, their network is a tunnel on their own cores, and their hosts steal over half of the time of a few.** Which those are changes within a minute. Processors differ by up to a factor of two.

- A run begins on a cue, once all machines are ready. 815b8476 was built with that one change to its load generator.
- Each store is preloaded once. Later runs so meet the keys that earlier ones inserted, deleted or let expire, in the pools and in Valkey alike. The indexes were sized for 16 million keys, so that none doubled.
- Both pools' metas and menders run throughout. Beside the bare verbs and Valkey they read 1 to 4 MB/s for each pool from the median box.
- Valkey is paused between its runs. In the short round it was not, and some of its threads spun beside the library's run with 256 in flight.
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

## 2 and 3. Where the time goes, before and after

These ran on a second, quieter set of machines, with an idle round trip of 1.9 ms. The limit is measured on them in the same round: the bare verbs for the library, and Valkey for cluster clients.
Commits after 694884c3 were not measured. Lists have a figure for each run, and other cells the range or the mean.

A latency is that of the median machine, and *failed* means that over 1% did. *Computing* is our processes' time in user mode, and *sending* all other busy time, most of it the tunnels'. No machine waited for a disk.
The shares cover the whole 6 s, for in a closed loop all machines work to the end. A thread's figure is in cores. Bytes from boxes include those for meta and the mender.

| 64 in flight | library, 815b8476 | library, 694884c3 | bare verbs | cluster, 815b8476 | cluster, 694884c3 | Valkey |
|---|---|---|---|---|---|---|
| thousands of calls a second | 484, 496, 338 | 520, void, 489 | 738, 748, 747 | 195, 171, 186 | 201, 244, 219 | 753, 724, 772 |
| share of that round's limit | 0.66, 0.66, 0.45 | 0.70, void, 0.65 | | 0.26, 0.24, 0.24 | 0.27, 0.34, 0.28 | |
| failed calls | 2; 2; 2,928 | 1; void; 16 | 0; 0; 0 | 18; 161; 1,245 | 719; 284; 2,784 | 0; 0; 0 |
| reads, ms: typical / slowest 1% | 34–35 / 136–338 | 33–35 / 128–170 | 28–29 / 63–94 | 26–31 / 1,174–1,929 | 27–30 / 799–1,271 | 14–17 / 195–239 |
| writes, ms: typical / slowest 1% | 68–70 / 230–1,581 | 65–68 / 294–455 | 45–46 / 103–141 | 45–52 / 1,380–2,131 | 48–54 / 988–1,330 | 15–17 / 229–285 |
| seconds for 100,000 calls: half of the machines | 4.7–6.9 | 4.4–4.7 | 3.1 | 12.2–13.8 | 9.8–11.6 | 3.0–3.2 |
| 90% | 5.8–8.6 | 5.1–5.6 | 3.7–4.0 | 12.7–15.0 | 10.3–13.0 | 3.4–4.7 |
| the last | 15.1–16.0 | 10.9–13.7 | 7.5–12.1 | 14.3–16.6 | 13.7–16.1 | 5.7–7.1 |
| which was last (% stolen) | load 3 (0), load 3 (0), load 3 (1) | load 3 (0), load 3 (0) | load 3 (1), load 3 (0), load 3 (0) | load 3 (2), load 16 (55), load 3 (1) | load 3 (2), load 3 (1), load 3 (1) | load 3 (1), load 3 (1), load 3 (1) |
| loads, %: computing / sending / waiting / stolen | 19 / 23 / 47 / 4 | 18 / 21 / 50 / 4 | 6 / 24 / 63 / 3 | 14 / 26 / 53 / 7 | 15 / 26 / 51 / 7 | 4 / 23 / 66 / 6 |
| boxes, %: computing / sending / waiting / stolen | 7 / 46 / 39 / 2 | 6 / 44 / 40 / 4 | 6 / 44 / 40 / 4 | 3 / 18 / 76 / 2 | 3 / 22 / 70 / 3 | 37 / 40 / 14 / 8 |
| exchanges with boxes for each call | 1.90–2.65 | 1.49–1.58 | 1.14–1.16 | 0.24–0.30 | 0.37–0.43 | |
| bytes from boxes for each call | 3,370–5,850 | 2,370–2,430 | 1,470–1,480 | 1,070–1,380 | 960–1,160 | 1,140–1,160 |
| hottest box, MB/s (median box) | box 18: 282 (72); box 2: 363 (70); box 2: 699 (54) | box 2: 113 (68); box 10: 90 (61) | box 18: 139 (63); box 18: 141 (64); box 18: 141 (64) | box 18: 24 (16); box 2: 31 (11); box 2: 29 (13) | box 1: 21 (15); box 7: 24 (17); box 5: 21 (14) | box 6: 117 (40); box 6: 114 (38); box 6: 121 (41) |
| hottest gateway, MB/s with clients (median) | | | | load 6: 28 (10); load 6: 25 (9); load 6: 25 (9) | load 6: 29 (10); load 6: 39 (13); load 6: 33 (11) | |
| the load's busiest thread | 0.76–0.85 | 0.76–0.81 | 0.28–0.29 | 0.17–0.20 | 0.16–0.20 | 0.29 |
| a gateway's busiest thread | | | | 0.51–0.53 | 0.60–0.62 | |
| thousands of segments a second, median box | 105–121 | 108–112 | 106–109 | 16–20 | 21–24 | 89–93 |

| 256 in flight | library, 815b8476 | library, 694884c3 | bare verbs | cluster, 815b8476 | cluster, 694884c3 | Valkey |
|---|---|---|---|---|---|---|
| thousands of calls a second | 334, 324, 287 | 1,657, 1,703, 1,444 | 2,260, 2,537, 2,236 | 232, 234, 176 | 404, 346, 270 | 1,188, 1,189, 1,129 |
| share of that round's limit | 0.15, 0.13, 0.13 | 0.73, 0.67, 0.65 | | 0.19, 0.20, 0.16 | 0.34, 0.29, 0.24 | |
| failed calls | 178,906; 211,933; 273,788 | 296; 0; 14,285 | 0; 0; 0 | 16,979; 21,860; 82,450 | 2,886; 50,434; 58,944 | 0; 0; 0 |
| reads, ms: typical / slowest 1% | 40–41 / failed | 43–44 / 112–135 | 32–35 / 61–165 | 39–57 / 3,397–failed | 55–67 / 1,544–failed | 47–54 / 340–487 |
| writes, ms: typical / slowest 1% | 81–85 / failed | 82–85 / 285–1,812 | 51–56 / 110–191 | 62–81 / 4,731–failed | 86–98 / 1,992–failed | 48–55 / 416–512 |
| seconds for 100,000 calls: half of the machines | 7.2–8.2 | 1.3–1.5 | 0.9–1.0 | 10.2–13.5 | 5.8–8.4 | 1.9–2.0 |
| 90% | 7.7–9.1 | 1.6–2.2 | 1.4–2.4 | 10.7–14.3 | 6.1–15.9 | 2.1–4.2 |
| the last | 7.9–10.7 | 3.7–4.9 | 3.0–4.1 | 11.0–14.9 | 10.6–19.0 | 4.1–5.9 |
| which was last (% stolen) | load 13 (1), load 24 (1), load 3 (0) | load 3 (1), load 3 (0), load 3 (0) | load 3 (1), load 3 (0), load 5 (51) | load 3 (1), load 19 (1), load 11 (62) | load 3 (1), load 3 (0), load 11 (61) | load 3 (1), load 3 (1), load 11 (50) |
| loads, %: computing / sending / waiting / stolen | 25 / 23 / 41 / 5 | 28 / 22 / 40 / 4 | 8 / 27 / 55 / 7 | 14 / 25 / 51 / 8 | 18 / 26 / 44 / 10 | 5 / 26 / 60 / 7 |
| boxes, %: computing / sending / waiting / stolen | 7 / 45 / 41 / 3 | 8 / 43 / 42 / 3 | 8 / 46 / 39 / 3 | 2 / 17 / 76 / 3 | 3 / 21 / 71 / 3 | 36 / 42 / 10 / 11 |
| exchanges with boxes for each call | 2.14–2.35 | 0.36–0.42 | 0.32–0.38 | 0.18–0.24 | 0.22–0.28 | |
| bytes from boxes for each call | 9,590–11,640 | 1,970–2,170 | 1,460–1,480 | 1,050–1,210 | 720–900 | 1,140 |
| hottest box, MB/s (median box) | box 2: 968 (62); box 10: 841 (60); box 18: 847 (57) | box 2: 276 (180); box 11: 232 (190); box 18: 351 (159) | box 18: 422 (192); box 18: 475 (213); box 18: 418 (187) | box 4: 27 (16); box 18: 32 (16); box 4: 18 (13) | box 3: 30 (23); box 8: 25 (19); box 5: 23 (17) | box 6: 178 (61); box 6: 187 (61); box 6: 167 (59) |
| hottest gateway, MB/s with clients (median) | | | | load 6: 28 (12); load 6: 31 (12); load 6: 28 (9) | load 6: 64 (21); load 6: 55 (19); load 6: 45 (15) | |
| the load's busiest thread | 0.91–0.95 | 0.87–0.91 | 0.37–0.38 | 0.19–0.24 | 0.16–0.20 | 0.30–0.35 |
| a gateway's busiest thread | | | | 0.49–0.62 | 0.62–0.81 | |
| thousands of segments a second, median box | 101–107 | 148–165 | 155–172 | 18–22 | 21–25 | 107–114 |

The preloads took 7.6, 10.9 and 21.9 s for half, 90% and the last of the machines at 815b8476. They took 7.5, 8.8 and 18.3 s at 694884c3, and 3.4, 3.4 and 6.6 s for Valkey.

**The last machine was a slower one.** Load 3 was last in 27 of the 35 runs, by every route, though its host stole nothing. Its gateway used 2.9 cores where most used about 1.9, so it probably had an older processor.
In five runs the last had half of its time stolen. In the other three 815b8476 had collapsed, and all machines waited alike.

**The load generator is not the limit of cluster clients:** its busiest thread used a fifth of a core, and it drove Valkey three times as fast. Through the library that thread also runs four or five servers, and at 0.9 it may hold back the slowest machine.

**One run is void, and shows a limit.** Box 11 refused new servers, since all its leases were taken. Five crowds of 400 had come and gone in five minutes without closing, the last about 90 s before. A box has leases for 2,430.
Why meta had not freed them by then **is not traced**. Gateways connected about 40 s later, and 400 servers after 90 s. The run was not repeated.

### Two changes, each by itself

These are single runs in the first round, by temporary switches, with thousands a second and then failed calls.

| | 64 in flight | 256 in flight |
|---|---|---|
| library | 520; 1 | 1,657; 296 |
| if a box is not judged by its own pace | 457; 0 | 1,110; 24,614 |
| cluster clients | 201; 719 | 404; 2,886 |
| if a gateway that keeps few boxes busy has a window, and no fixed pace | 214; 258 | 435; 161 |

In the second row's worse run, box 20 lost 49% to its host, against 28% in the first row's, so the gain may be less than it looks. The window was no worse than its rival in any of four pairs, here or in the short round.

### The failed calls

Each has a line with its kind, its key and its wait. The lines of the places that give calls up name no key, so they are matched by their counts.

| 694884c3, in all runs without a fault | calls | where they were given up |
|---|---|---|
| library: gets | 0 | |
| library: writes, refused | 6,116 | Each has its line: the write was given up before any swap, with its time over. |
| library: writes, unknown | 8,482 | 497 letters of posts were not settled by their deadlines, and one write was given up after a swap. A letter has several writes, and how many was not logged, so **7,984 count as untraced.** |
| cluster clients: the boxes did not answer in time | 92,108 | The gateways logged steps that ran out of time. One step serves many gets, so these were not matched one by one. |
| cluster clients: held up before their turn | 23,218 | The gateway's queue, by its reply. |
| cluster clients: unknown | 725 | A write's deadline, at a gateway. Not matched one by one. |

**The library's failures are writes of hot keys, at their deadlines.** All 296 of the first round were on the second hottest key, and 99% of the third round's 14,285 on the hottest and the third.
Each time, one box of those keys was the one most stolen from: box 20 with 28%, and box 10 with 22%. Which boxes hold a key was inferred from their bytes.
No link was as full as under the bare verbs, and all servers together suspected a box only 14 and 30 times. So the queue seems to be at the one server that makes a bucket's posts. Its rounds were not timed.
At 815b8476, three quarters or more of the failures with 256 in flight were gets, and the hottest box carried 14 to 16 times the median one's bytes. It now carries 1.2 to 2.2 times.

**Cluster clients fail at one or two gateways,** which had 95 to 100% of the gateways' traces in each run. Those were on load 3, or on loads 5, 10 and 11 while their hosts stole 42 to 63%. Four fifths of the failed calls were gets.
The gateway of the hottest key, on load 6, was not among them. **In four of the six runs more calls failed than at 815b8476,** though the rate was higher in all.

## 4. Machines are destroyed

    scripts/bench-machines .. --then cluster,lose=1,seconds=40 library,lose=1,seconds=40 cluster,lose=1,seconds=40 library

The three losses followed each other on the same pool, each in the eleventh second of a run with 64 in flight. The gateway took 17 servers with it, and that column leaves them out throughout. The mender waited 10 s before it rebuilt.

| | load 6, with the hottest key's gateway | box 2, with the hottest key | box 4 |
|---|---|---|---|
| route | cluster clients | library | cluster clients |
| thousands a second, before | 190 | 501 | 188 |
| in each of the next seven seconds | 187, 100, 99, 107, 107, 150, 202 | 414, 372, 392, 379, 377, 369, 376 | 172, 170, 176, 170, 175, 170, 165 |
| from ten seconds after | 189 | 357 | 172 |
| that as a share of the earlier rounds' limit | 0.25 | 0.48 | 0.23 |
| failed calls, sent before | 3,918 | 5 | 1,630 |
| sent in the ten seconds after | 20,303 | 10 | 0 |
| sent later | 5,522 | 813 | 3,388 |
| three copies again, after | | 60 s | 81 s |
| recorded calls: done, refused, unknown | 48,041, 2, 0 | 31,534, 3, 0 | 43,556, 70, 1 |

All three histories kept every promise that `ppool-torture judge` checks, with a last reading of every key. Each rebuild ended only after the load had, so neither was timed at the peak throughout.

- **A lost gateway costs the calls that were sent to it,** 20,322 here. The load waits 5 s on a silent connection, and then fetches the map. Stock clients wait for their own timeouts, and most then send those calls again, which the load does not. Gets were 88% of them.
- **A lost box costs few calls, but the start of its rebuild costs more.** By both routes nearly all later failures were sent 14 to 20 s after the loss, around the mender's first change of the map. Through the library they were writes of the hottest key, and for cluster clients they were at load 3. The cause is not traced.
- On 22 boxes, with three copies again, the library did 458 thousand a second. It failed 595 writes, all of the third hottest key, while box 10 lost 41% to its host.

## What stands in the way now

| what | the measurement that shows it |
|---|---|
| The library sends more packets than the bare verbs, and packets bind here. | The median box sends as many segments by both routes, while 40% of its cores are idle. With 64 in flight a call takes 1.5 to 1.6 exchanges against 1.15. With 256 it takes 0.36 to 0.42 against 0.32 to 0.38, and 1.3 to 1.5 times the bytes. |
| A hot key's writes miss their deadlines if one of its boxes is slow. | All of the library's failures are writes, and nearly all on the three hottest keys. With uniform keys the short round did 0.78 of the bare verbs, and failed 25. |
| A slow gateway keeps its slots, and a closed loop piles its calls there. | A typical get takes 27 to 67 ms, and the slowest 1% take 0.8 s and more. Boxes are 70% idle, and gateways' machines half. In one run TCP's round trip from load 3 to its clients was 291 ms, against 35 for the median gateway. |
| A gateway has a deadline, and Valkey has none. | Valkey's slowest shards queue too, with round trips of up to 0.2 s in the short round, but they only answer late. They also run on the boxes' machines, while a gateway shares its tunnel with the load. |
| The network. | The bare verbs did 2.5 million at best, so no design could do 3 million on these machines with 256 in flight. |
