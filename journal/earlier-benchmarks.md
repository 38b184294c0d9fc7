# Earlier benchmarks

These are of code that is gone. [BENCHMARKS.md](../BENCHMARKS.md) has today's figures, and the method.

Unless a section names its commits, **the pool** is commit 214e4c9. **The start** is cd4b3cd, from before the new recovery, homes and signed frames. **The baseline** is e7e6b2e, from before any work on speed.
**Valkey** is version 9, sharded, with no replicas and no persistence. The medium is tmpfs, except in the rows about a disk. No answer was wrong. On one machine and without a fault no call of a closed loop
failed, but [on separate machines some did](#on-separate-machines).

    scripts/bench-table --seconds 1 --keys 300000 --old start=OLD/ppool --old baseline=OLDER/ppool     # about 20 minutes on 32 cores

## What the fixes since a151d91d cost

    ppool bench workloads/onsale.toml --keys 300000 --seconds 3
    ppool bench workloads/onsale.toml --keys 300000 --seconds 3 --gateways 1

**The library lost up to half of its rate in a closed loop.** Both commits ran in turn on one 32-core EPYC guest. Each cell has the last phase of three runs, the worst in bold. No call failed in it, and goodput was not measured.

| thousands a second | before: a151d91d | after: d05ba7e9 | ratio of the medians |
|---|---|---|---|
| the library | 1,519, **1,456**, 1,515 | **730**, 847, 779 | 0.51 |
| one gateway | 212, 235, **204** | 198, 200, **194** | 0.93 |

[About a quarter](what-the-fixes-of-format-6-cost.md) went with a combiner's permits, with location hints that are set by CAS, or with both. The rest may be the host's noise: in a second comparison, nearly the same code did 967, 1,157 and 1,004, and 3dc6bc5f did 675, 1,110 and 1,087.
The processors waited for the host for 0.6 to 1.8% of the time in the runs of d05ba7e9, and for at most 0.2% in the others.

## What the fixes of format 5 cost

    cargo build --release -p ppool     # both lines in a checkout of each commit, the second three times in turn
    scripts/bench-table --runs 1 --brief --seconds 1 --keys 300000 --skip valkey --skip valkey+wait --skip ceiling onsale cluster

**The library lost over half of its goodput, and cluster clients nearly a third.** Both commits ran in turn on one 32-core EPYC guest. Each cell lists the three runs, the worst in bold.

| goodput, thousands a second | before: f644425 | after: f55b19d | ratio of the medians |
|---|---|---|---|
| `onsale` through the library | **1,176**, 1,265, 1,269 | 570, 616, **527** | 0.45 |
| `onsale-wide`, cluster clients | 339, 331, **316** | 231, **212**, 246 | 0.70 |

The processors waited for the host for 0.3% of the time at most. No call failed.

The journal names four causes on the path of these calls. They were not measured apart, and nothing has been tuned since.

- [A get hears all three replicas](bugs/slot-that-goes-back.md). It takes three frames and not two, and waits for the slowest.
- [A write's copies go in order](bugs/primary-gives-a-rank-twice.md), and it waits for both while the followers are prompt. It takes four round trips and not three.
- [Summaries are set by CAS again](bugs/late-copy-hides-a-write.md), so a put takes twelve atomics and not three. [Its location hint](bugs/forgotten-slot-beside-late-boxes.md) takes a thirteenth, on boxes without disks.
- [Answers and the next write wait for the second follower](bugs/primary-gives-a-rank-twice.md#an-answer-rested-on-the-first-follower-alone), and [a read of a state on two boxes notches them](bugs/old-disk-is-believed.md).

**A noisy host costs the fixed store more.** Where the processors waited for 0.6 to 2.5% of the time, `onsale` gave 1,003, 913 and 517 at f644425, and 0, 216 and 357 at 9494682.
Cluster clients got 254, 273 and 4.75, against 11.6, 6.61 and 122.

The last fixes were measured on such a host too, with waits of 0.1 to 1.7%. `onsale` gave **912**, 1,306 and 1,241 at f644425, and **405**, 417 and 534 at c98d89a.
Cluster clients got **211**, 225 and 254, against **6.78**, 95.7 and 227. Only the last pair of runs was quiet, and it agrees with the table. So these runs cannot tell what the last fixes cost by themselves.

These workloads set no time to live. A put that sets one takes [as many round trips](time-to-live.md) as one that does not.

## A few busy servers, through the library

| `onsale`, thousands a second | the pool | the start | the baseline | the bare verbs, with no protocol |
|---|---|---|---|---|
| goodput | 1,317, 1,432, **1,266** | 1,897, 2,123, **1,741** | **614**, 921, 829 | **3,856**, 4,279, 3,917 |

**This route is about 30% slower than it was.** The aims were the start's goodput, and 0.6 of the bare verbs. The servers' threads are the limit, at 6.7 µs a call where the start took 5.3.
Signing frames, which the start did not do, is 0.4 µs of that. No other part stands out in a profile.

## Overload

    ppool up --box-size 256M --gateway-threads 1      # on tmpfs
    cargo run --release -p ppool --example overload -- 127.0.0.1:6379 --clients 1000

Clients send pipelines of 32, reconnect after 250 ms, and never back off. Patient ones wait 5 s. Each cell has three runs, the worst in bold.

| thousands answered in time, a second | before: a151d91d | after: d05ba7e9 |
|---|---|---|
| 50 clients | 113, **110**, 112 | 99, 98, **96** |
| 1,000 | 0, 0, 0 | 87, 95, **85** |
| 3,000 | 0, 0, 0 | 89, 66, **63** |
| 1,000 patient, with no pipelines | **37**, 39, 40 | 34, 33, **32** |

## The on-sale in its real shape

`onsale-wide`: 400 Redis clients with a few calls in flight, skewed keys, and 24 boxes. Every node and the load are on one 32-core EPYC guest, over loopback.
The stores ran in turn, three times. Each cell lists the three runs, the worst in bold. **In the first run the host took away about 3% of the processors' time, which ruins any p99.**
Phases took 1 s on 300,000 keys, so the figures are rough.

| thousands a second | the pool | the start | Valkey | aim | |
|---|---|---|---|---|---|
| goodput, plain clients on the nearest gateway | **172**, 366, 280 | **15**, 73, 86; the baseline **2**, 29, 27 | **33**, 485, 496 | 0.6 of Valkey | 0.75 and 0.56 in the quiet runs: **missed** once |
| goodput, cluster clients | **5**, 325, 360 | no cluster mode | the same | 0.8 of Valkey | **missed**: 0.67 and 0.73 in the quiet runs |
| the same, with two replicas and `WAIT` for Valkey | | | 2.2, 2.3, **1.7** | ahead of it | met, but see the next row |
| closed loop, cluster clients | **331**, 536, 515 | | **465**, 659, 719; with `WAIT` **386**, 459, 516 | | |
| the same, uniform keys | **298**, 535, 495 | | **590**, 858, 900 | skew no slower | met |
| closed loop, nearest gateway | 563, 653, **544** | **123**, 206, 219 | | | |
| the same, uniform keys | **528**, 644, 553 | **161**, 209, 201 | | skew no slower | level |
| closed loop, 400 library servers | **115**, 123, 160 | not run | | | |
| the same, uniform keys | **148**, 200, 217 | not run | | skew no slower | **missed**: 0.62 to 0.78 |
| 32 in flight on a connection, in Redis's order | **737**, 769, 824 | **203**, 236, 229 | **1,250**, 1,425, 1,427 | 2/3 of the next row | **missed** twice: 0.62 to 0.67 |
| the same with `--order key` | **1,095**, 1,249, 1,294 | 544, 590, **466** | | no slower than the start | met |

The load, the gateway's threads and the boxes are all close to saturation at the peak. Three fifths of a connection's thread is the kernel's TCP, which Valkey pays too. The pool
also needs cores for homes and boxes, which Valkey gives to its clients and shards. [journal/homes.md](homes.md) and [journal/cluster.md](cluster.md) say where the gain came from.

### On separate machines

    scripts/bench-machines --me HOST --pool pool.toml --keeper HOST --loads HOST,.. nearest nearest,links=8,threads=6,homes=1 library cluster valkey

Commit 214e4c9, with 24 boxes of 4 cores on tmpfs, and 400 servers with 64 calls in flight each on 24 machines of 8 cores. Each of those also runs a gateway, with four threads and `--order key`; Valkey has 24 shards with three I/O threads each.
Runs took 4 s after 2 s of warm-up, in turn, on 2 million keys; the p99 is that of the median machine, from the best run to the worst, and failed calls include the warm-up's.
In runs marked †, one to three of the 24 load machines had not finished their preload in time and sent no calls; the two runs marked ‡ were made afterwards for that reason, on a new pool and with no Valkey beside them.

| closed loop | thousands a second | read p99, ms | write p99, ms | failed calls |
|---|---|---|---|---|
| the nearest gateway | 605†, 724†, 675, **451**†‡, 474†‡ | 39 to 85 | 334 to 654 | 52, 0, 0, **653**, 0 |
| the same with 16 connections a server instead of 2, and six threads of which one is a home | 1,189†, 1,325†, 1,185, 1,068‡, **827**‡ | 41 to 73 | 85 to 121 | 4, 0, 2, **72**, 30 |
| the library | 928, 945, **867** | 66 to 77 | 114 to 140 | 1, **5**, 1 |
| cluster clients | **468**, 479, 474 | 217 to 318 | 289 to 403 | 0 |
| Valkey | 880, **850**, 858 | 256 to 292 | 333 to 373 | 0 |
| the first row with uniform keys | 885†, 923†, **854** | 45 to 48 | 62 to 68 | 0 |

**Calls failed with no fault, which breaks a promise.** They ended as unavailable or unknown, only under skew, and never for cluster clients. [The causes that one machine can show](bugs/hot-keys-fail-with-no-fault.md) are fixed, but [calls still fail at 65a7ab53](where-the-time-goes.md), on busier machines and also for cluster clients. No answer was wrong.
**3 million a second was missed, and so was Valkey's speed for cluster clients** (0.55 of it). The write p99 is within three times the read p99 by every route but the first row's.
Every route is slower than at 539c5c9 (1,679 to 1,853, 1,429 and 631 thousand), while Valkey is not (801 to 834), but those were other machines. On one set of machines the nearest gateway
did 857 thousand at b8842f0 and 583 a little before this commit, and with uniform keys it got faster. So **skewed writes through many gateways have lately become slower**.

## Hot keys

| 300 servers, thousands a second | nearest gateway | cluster clients | aim | |
|---|---|---|---|---|
| spread gets | **623**, 683, 644 | **483**, 537, 558 | | |
| gets of one key | **638**, 715, 659 | **290**, 338, 358 | as fast as spread gets | **missed** for cluster clients, who all go to one of two gateways |
| increments of one key | **339**, 442, 429 | **273**, 334, 320 | 1,000 | **missed** |
| the same, 8 in flight each | **917**, 1,154, 1,008 | **959**, 1,425, 1,284 | 1,000 | **missed** once |
| `INCRBYFLOAT` of one key | 261, 276, **256** | **251**, 261, 273 | 100 | met |
| other keys' p99 while one key has a fifth of the calls, as a ratio | 0.90, 1.04, **1.35** | 0.97, 0.75, **1.08** | 1.5 | met |

## Faults, disks and rest

| | the pool | the start | aim | |
|---|---|---|---|---|
| a box frozen at 70% of goodput, nearest gateway: the worst second's p99, ms | 1.3, 1.2, **4.6** | **4.7**, 1.2, 1.3, at its own lower rate | 4 | **missed** once |
| the same, cluster clients | 1.2, 1.4, **1.7** | | 4 | met |
| a gateway killed: the same, for calls to the others | 1.8, 5.4, **8.8** | | 4 | **missed** twice |
| seconds until its slots are served again | **2.1**, 0.89, 0.92 | | 2 | **missed** in the disturbed run |
| `up` on a disk: SETs from 50 clients, thousands a second | 7.7, 6.9, **6.8** | 5.4, **5.0**, 5.1 | a third of Redis's 47, 43, 39 with `appendfsync always` | **missed**: each copy syncs [a random page of the index](disk.md) |
| the p99 of gets among them, ms | 1.3, **1.4**, 1.3 | 8.3, **9.0**, 8.7 | gets wait for no sync | met; Redis has 2.0 to 2.5 |
| a pool without calls, from 2 to 7 s after a write, cores | 0.57, **0.59**, 0.56 | 0.30, 0.30, 0.30 | 0.03 | **missed**. Once its first scrub is over it takes 0.16 (one run), and [0.05 on 8 cores](idle.md) |
| one server's longest stall in the closed loops, ms | 10 to **218** | 20 to **418** | 50 | **missed**; Valkey has 9 to 66. [Two causes](measuring.md#stalls-that-we-had-not-traced) are fixed |

## Values that change size

    scripts/bench-sizes --box-mib 256 --flags "--seconds 8"          # and with --fill 0.9
    scripts/bench-sale-beside-change --rate 20000 --change-rate 5000

**The whole pool and the load shared four cores** (16 to 19, unpinned) of a machine whose other 28 were busy. So compare these rows only with each other; runs differ by a tenth or more.
The load is a closed loop of 512 calls through the library, and deletes count as calls. The commit is 274956e, or in cells marked † 3c84640 with reaping.
No answer was wrong. [The journal](values-that-change-size.md) has the design that lost.

| 77 to 80% full, headers counted | old size alone, thousands a second | during the change | slowest write, ms | failed |
|---|---|---|---|---|
| 100 to 130 B | 69†, 76, 69 | 69†, **57**, 67 | 204†, **208**, 197 | 0 |
| 500 B to 4 KB | 62†, 62, 58 | 76†, **68**, 70 | **312**†, 283, 302 | 0 |
| 4 KB to 64 B | 252†, 255, 199 (nearly all deletes of absent keys) | 87†, 112, **83** | 104†, 74, **136** | 0 |
| 200 B to a mix of up to 1 MiB | 79†, 70, 82 | 108†, **86**, 96 | **1,871**†, 1,619, 1,216 | 0 |

Where values grow much, most calls of the change are deletes, and more and more of those find nothing. Before, at 3695f96, 500 B to 4 KB ran at 14,000 calls a second, and 19,166 were refused.

| aim | result |
|---|---|
| Say what holds at 90% full | One run each. 100 to 130 B (87% full), 500 B to 4 KB (90%) and 4 KB to 64 B (89%) had no failed call, at 40, 40 and 98 thousand a second, with a write p99 of up to 342 ms. **With values of up to 1 MiB (85%), 18 calls missed their deadline.** None was told `OOM`. |
| The on-sale beside such a change, 70% full: read p99 2 ms, write p99 10 ms | **Missed for reads.** One run† at 20,000 calls a second: 1.9 and 2.6 ms alone, and 2.8 and 3.7 ms beside 5,000 calls a second of the change. Seven processes shared the four cores, and goodput was not searched for. |
| The time to make room is the same in boxes of 1 GiB and of 16 GiB | No room has to be made. For 500 B to 4 KB at 80% full, the write p99 was 17 ms in boxes of 1 GiB and 18 ms in boxes of 4 GiB, and the slowest write 234 and 323 ms. **16 GiB was not run.** |
| Steady sizes within 3% of before | No loss shows, but the runs differ by more than 3%. Thousands a second, 3695f96 in turn with †: `onsale` (300,000 keys) 194, 163, 204 against 191, 192, 228. `overwrite` (100,000 keys, 70% full) 40, 32, 38 against 36, 43, 41. |
| Holds that lapse unread never fill the pool | [earlier-scale.md](earlier-scale.md) has `holds` at its full rate. |

## TLS to a gateway

TLS cost about 15% of the throughput, and 0.5 to 0.9 µs of the gateway's CPU a command, for pipelined GETs of 1 KB (two short runs on a busy machine).
