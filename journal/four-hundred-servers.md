# Four hundred servers, with posts

[Later runs](the-sale-at-full-size.md) followed the cure of what these found.

## The questions

They and their marks were written down before any machine was started. One machine cannot answer them, for there 400 servers and 24 boxes take each other's cores, and no round trip lasts long.
The machines are those of [the last run](where-the-time-goes.md), the fewest that gave each box a machine and left the servers half idle: 24 of 4 cores, 24 of 8, and one of 8 for meta and the mender.

| question | pass mark |
|---|---|
| 1. Why do calls fail with no fault? Four runs have had such calls, and none said which they were. A short run comes first, so that a cause can be mended before the others. | Each failed call has its kind, its key, its wait and the place that gave it up. |
| 2. Do 400 servers get their calls from 24 boxes, with skewed keys and holds, through the library and through cluster gateways? Three runs each, in turn, with 64 and with 256 calls in flight. | No failed call and no wrong answer. 3 million a second, 0.75 of the bare verbs, and level with Valkey. The p99 is given in bare round trips. |
| 3. What does it cost to lose a box's machine at the peak, by each of the two routes? | No failed call, and a recorded history that keeps every promise. |
| 4. Added after the short run, in which the library collapsed with 256 in flight: does it still, if the gets of one key share their steps and no posted put is absorbed? | No failed get, and more calls a second with 256 in flight than with 64. No put ends unknown before its deadline. |

**The first was answered for the library, and in part for gateways. The others missed their marks, but no answer was wrong.** Three sets of machines took 183 core-hours.
The traffic goes through tunnels on the guests' own cores, and the hosts stole up to 65% of a guest's time. The third set was the slowest for the pool, though the bare verbs did about the same on the first and the third.

## 1. Why calls fail

`PPOOL_LOG=info,failed_call=debug` now logs each failed call, and the place that gave it up. The short run was one round of f83d23bc, for 8 s.

| `onsale-holds` | thousands a second | failed | bytes received for each call |
|---|---|---|---|
| bare verbs, 64 and 256 in flight | 542, 1,362 | 0 | 1,460 |
| library, 64 | 374 | 161 | 3,640 |
| library, 256 | 275 | 346,841 | 10,440 |
| cluster clients, 64 and 256 | 165, 179 | 0 | |

**Puts ended unknown long before their deadlines.** That was 88 of the 161, and [a bug](bugs/a-posted-put-is-absorbed.md). No run has had one since its fix.

**The library's other calls ran out of time, on the hottest keys or on their boxes.** In the runs of the next section, 81 to 86% of the failures with 64 in flight were on the ten hottest keys, and over half on the hottest.
The busiest box then sent three to five times the TCP segments of the median one, and a call received 3.5 to 6 times the bytes of the bare verbs. Among the failures were puts of new keys, which race with nobody.

The likely cause is the [log of posts](posts.md). It lies in the record's header, with 32 bytes for each receipt and up to 32 KiB, and every get of that bucket reads it. A receipt stays until its poster has thanked for it.
So the slower the hot box answers, the more posts are open, the more each get reads, and the slower the box answers. A closed loop then piles most of its calls onto that key.
**The log's length was not recorded,** so this rests on the bytes and on the code. `ppool-sim rush` could not show it: it makes only a sample of the gets.

**Cluster clients fail at one or two gateways.** On the third set, two of the 24 gave up most of the calls, and in the run that lost a box one gave up 98%. Those calls had lost no race or one, and about half were on cold keys. Their time ran out while they waited for boxes.
No gateway used two of its eight cores. Whether those machines' tunnels were full of replies to clients, or their hosts starved them, was not told apart.

## 2. The rates

    scripts/bench-machines --me HOST --pool pool.toml --keeper HOST --loads HOST,.. --box-size 3500M --seconds 6 --preload-seconds 34 \
        library bare,preload=10 cluster valkey,preload=14 library,depth=256 ..

Commit 8f663f3c ran `workloads/onsale-holds.toml` in a closed loop, on 2 million keys with Zipf 0.99. Each box had a virtual machine of 4 cores, and its region on tmpfs. The servers and 24 gateways shared 24 machines of 8 cores.
**The network is a tunnel on the machines' own cores, with a bare round trip of 2.6 ms, and the hosts stole up to 65% of a machine's time.** On two other sets of such machines, a slightly earlier build of the library did 374 and 412 thousand with 64 in flight.

The routes took turns, three times for 6 s. *Bare* sends the library's verbs with no protocol. Valkey 9 has 24 shards, with one copy and no persistence.
A p99 is that of the median machine. Failed calls include 2 s of warm-up. Each machine checks the bytes of every value, but staleness only among its own writes, and not absence.

| route | in flight for each server | thousands a second | p99 of reads, in bare round trips | of writes | failed calls |
|---|---|---|---|---|---|
| library | 64 | 211, 243, 169† | 320 to 490 | 650 and more | 3,434, 4,077, 5,139 |
| | 256 | 256†, 363, 252 | over 1% failed | over 1% failed | 210,712, 139,903, 196,094 |
| cluster gateways | 64 | 135, 84‡, 123 | 490 to 810 | 570 to 970 | 84, 0, 589 |
| | 256 | 204, 184, 207 | 1,500 and more | 2,300 and more | 5,211, 29,675, 29,801 |
| bare verbs | 64 | 482, 552, 445 | 58 to 75 | 82 to 110 | 0 |
| | 256 | 1,507, 1,573, 1,807 | 82 to 87 | 105 to 117 | 0 |
| Valkey | 64 | 602, 520, 513 | 120 to 210 | 140 to 230 | 0 |
| | 256 | 935, 820, 981 | 290 to 570 | 350 to 600 | 0 |

† One machine, ‡ eight machines, had not finished the preload in time and sent no calls. The shares above leave out the run with ‡.

The library is bound by the links of the hottest keys' boxes: a call receives 5 to 9 KB, where the bare verbs need 1.5. Cluster clients wait for the slowest one or two gateways.

The library did 0.14 to 0.44 of the bare verbs, where [the last run](where-the-time-goes.md) had 0.7 to 0.9.
That one had combining, no holds and no deletes, and other machines. So it does not show that posts are slower, but nothing here shows that they are better.

## 3. A machine is destroyed

    scripts/bench-machines .. --runs 1 --seconds 50 --preload-seconds 45 --record --lose HOST,HOST library cluster

Each route lost one box in its 14th second, with 64 calls in flight. The mender waited 10 s before it rebuilt.

| | library | cluster clients |
|---|---|---|
| thousands a second, over the run | 202 | 102 |
| failed calls before the loss | 19,564, of which 15,231 in two seconds near the start | 60 |
| after it | 13,479: 350 a second, against 430 in the ten seconds before | 30,249, from the fifth second after it |
| three copies again, after | 49 s | 58 s |
| recorded calls: done, refused, unknown | 27,856, 13, 3 | 39,289, 55, 2 |

Both histories kept every promise that `ppool-torture judge` checks, with a last reading of every key. Each rebuild ended only after the load had, so it was not timed at the peak throughout.
The library's failures are those of the first section, and the loss does not show among them. Those of cluster clients began with the loss, and did not end with it. They were [traced later](bugs/a-cluster-halves-beside-a-dead-box.md).

## 4. Gets that share their steps

A get that meets a write under way goes on in steps, and each such get reads the whole record for itself. In 4f9ba397 a server with over four of those lets the gets of one key share one, which must have begun after them all.
The two builds took turns as the load. Each cell has thousands a second, and then failed calls. † One of the 24 machines was late with its preload, and sent nothing.

| | without | with |
|---|---|---|
| second set, 64 in flight | 412; 197 | 368; 43 |
| second set, 256 | 217†; 351,728 | 681†; 39,964 |
| third set, 64 | 211, 243, 169†; 3,434, 4,077, 5,139 | 244, 296†, 189; 1,602, 296, 2,651 |
| third set, 256 | 256†, 363, 252; 210,712, 139,903, 196,094 | 302, 333, 263; 236,890, 146,530, 161,865 |

On the second set only the later build had the fix for posted puts. I took its threefold gain for a cure, and that was a wrong guess: on the third set it gained nothing at 256.
A call still received 7 KB. Each frame of quick gets reads the log too, and a get that has waited for half of its time goes alone. **It was not merged,** for it adds a wait to the path of gets and leaves the cause.

## What to try next

1. Keep the log away from gets: give it a checksum of its own behind the value, or a blob. That changes the format.
2. Give `ppool-sim rush` all of the sale's gets and links of a bounded rate, so that one machine shows the collapse.
3. Name each machine in the reports, and count a gateway's bytes, before the cluster clients are run again.

## The long jobs are linear

That is a question for one machine, and [SCALE.md](../SCALE.md#long-jobs) has its figures. Ten times the keys took five to eleven times as long, and no job's processor time for each key was more than a twentieth above the higher of its two runs with 10 million.
Six boxes, with their spare room, do not fit in that machine, so the lost box came back empty. The run with 2 billion keys was not repeated: several jobs miss their aims on one machine.
