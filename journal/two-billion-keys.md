# Two billion keys

These runs were of the line that ends in d7466306, which had another agreement. Its scripts and its alarms are not in today's code; `init --prepare` and `meta --only` are.

## The questions

One machine of 32 cores holds about 100 million keys, and its servers and boxes take each other's cores. So two questions are left for separate machines.
They and their marks were written down before any run.

1. **Does a pool hold 2 billion keys under the sale, and survive a loss at peak?** 72 machines of 32 GiB are about the fewest that hold them, at 16 + 64 bytes each, with the sale's sizes
   on 20 million more. One machine is destroyed, and after the rebuild all boxes lose power. It passes with no wrong or lost answer, level free space, and no failed call on surviving
   servers while only one box is out.
2. **Do 400 servers get 3 million checked calls a second from 24 boxes?** With skewed keys and holds, through the library and through gateways, beside Valkey on the same machines and
   beside the bare verbs.

Each is rehearsed on six machines, and then run once.

## What had to be built first

| obstacle | options | chosen |
|---|---|---|
| One `init` would send 384 GB of empty slots. | A verb that fills needs a box that knows the slots' checksums. Zeros as empty slots would hide damage. Growing from a small index takes hours. | A draft file holds the random choices, so each machine computes the same map and writes its own box. That took 15 to 31 s, and the last step 1.5 s. |
| A meta on another machine would read some 9 GB for each sweep. | | `meta --only`. The last sweep of a box took 35 to 113 s, with 16.7 GB live. |
| `bench` keeps 32 bytes for each key, and one part of it cannot tell that another's key is missing. | A sparse ledger mends only the first. | `ppool-torture ballast`: a value follows from its key's number, so every key can be read back. `bench` keeps the hot keys. |
| A loader that talks to 72 boxes sends nearly empty frames. | Each loader could hash all 2 billion names to find its own. | A name's last two bytes steer it to a hash slot. So a machine loads only keys that its own box holds. |
| After a power loss each worker read 221,000 tasks ten times a second. 24 workers on one machine compared only 9 million slots a second, where two on a small pool did 5. | | A long list is read less often. Its gain was not measured by itself. |

The rehearsals, with `scripts/scale-step`:

- **One machine** ran 10 million keys on 6 boxes, and 20 million on 72, through both faults. All were read back. 100 million keys need 81 GB and were not run.
  The first history broke the order of a connection, because its gateway had been given `--order key`, which does not promise that. The later ones had the default, and kept it.
  In the second the sale did not start, for its preload was late. A try before it filled a tmpfs of half the memory.
- **140 cluster gateways** on four busy cores served: 132 listed all 140, and the others at least 122. Then 400 servers connected, with 542 of 4,094 leases taken.
- **Six machines** had an index of the full size for each box, but only an eighth of the keys, and no load during their power loss. A put of 192 bytes took about 430 of heap there,
  and a sweep gave half back. So three boxes of a tenth of the size were filled whole with no mender, as the worst case. No call failed.

## 1. Two billion keys

**Nothing was lost or wrong, but the run missed its mark: four calls failed while one box was out.** Level free space was not shown either.

The build was 28e52366 with the changes of 551185ee to b7a9d95c. 72 virtual machines of 8 cores and 32 GiB, in six racks, each ran a box on tmpfs and its meta. Every third ran a mender with one thread.
Another machine ran etcd, the leading mender and the recorders. Sixteen more each ran 25 servers and a gateway with four threads and `--order key`.
The network is a tunnel on the machines' own cores, with round trips of about 2 ms, and the hosts stole up to 45% of some machines' time. The menders had `--rebuild-after 10 --scrub-rate 4M`.

The steps were `etcd`, `box 36.5G`, `prepare`, `init`, `meta`, `mender`, `watch`, `fill`, `gateway` and `sale`; then `cold`, `trickle put` and `record`; the faults; and `read-back`, `trickle get` and `judge`.

The fill took 12 minutes. Most machines needed under 9, at about 65,000 keys a second each, and eight further loaders helped the four slowest. 20,024 tries failed and were sent again, nearly all
towards the end, beside the hot keys' preload. The heaps ended 72% full.

`workloads/onsale-hot.toml` then ran for 900 s in a closed loop, with 32 calls in flight for each server. The last loader ended in its 56th second.
From second 95 on, there were also 80,000 gets a second of random small keys, 4,800 puts a second of new keys, and the recorders. The table has only the sale's calls. A p99 is the median over machines and seconds.

| seconds | | calls a second | p99 of reads / writes, ms | failed |
|---|---|---|---|---|
| 0 to 95 | the sale | 306,000 | 136 / 186 | 0 |
| 100 to 158 | and the other calls | 193,000 | 216 / 329 | **2** |
| 158 to 254 | a machine is destroyed, and its 84 million replicas are rebuilt | 191,000 | 221 / 323 | **4** of 18 million |
| 254 to 317 | healthy | 163,000 | 239 / 361 | 0 |
| 317 to 326 | all 71 boxes lose power in second 319, and are started 1 to 2 s later. Calls are served from second 323 | 101,000 | 321 / 453 | 20,213 |
| 326 to 858 | the replicas are compared, with a mender on every machine | 139,000 | 259 / 426 | **57** |
| 858 to 900 | healthy | 138,000 | 296 / 514 | **20** |

- **All 2,000,000,000 keys were read back right** afterwards, in 193 s. 2,790 gets on two machines failed and were sent again.
- So were the 3,864,000 keys that had been written across the faults. None of the sale's 151 million answers was wrong, nor any of 64 million random gets. A part of the sale judges staleness only among its own writes.
- The history of 515,000 calls, through the library and a gateway, was linearizable. Its 109 failed calls all ended in seconds 320 to 323. The random gets and new keys failed only around the power loss too.
- The power loss killed every process of those machines, so the boxes dropped what they had not flushed. The regions stayed in tmpfs, as in persistent memory. No disk was tested.
- Free space stayed between 330 and 420 GB of 1,657. It fell steadily over the last eight minutes, which is less than the time between two sweeps at this load.

What the run showed, and nobody has mended:

- **83 calls failed outside the power loss,** as unavailable or unknown. They were not traced. Only the sale has hot keys, and only it failed, so races of 16 gateways for those keys are the first suspect.
- **After a power loss all workers queue at the same few boxes.** Tasks are taken in the order of partitions, and neighbours share their boxes. In one sample four boxes sent 154 to 370 MB/s, and most under 20.
  So 72 workers compared 10 to 25 million slots a second, where five did 11 million in the rehearsal. Taking tasks in the order of arrays should spread them, and make a minute or two of the nine.
- **The leader alone calms the alarms,** and must read all 384 GB for that after `init` or a power loss. That is about an hour (computed). It is the likely cause of the 430 bytes, for a write then takes two rounds.
  The alarms were not counted.
- The sale lost a third of its rate when the other calls began. Those ran on the servers' machines, each with a frame of its own.

## 2. Four hundred servers

**No: the best route did 1.6 million a second, and calls failed with no fault, which breaks a promise.** No answer was wrong. But each machine judges staleness only among its own writes, and with holds it cannot judge absence.

    scripts/bench-machines --me HOST --pool pool.toml --keeper HOST --loads HOST,.. --runs 1 --seconds 6 --preload-seconds 20 --box-size 3500M \
        library,mix=holds,depth=256 nearest,links=8,mix=holds,depth=256 bare,mix=holds,depth=256 valkey,mix=holds,depth=256 cluster,mix=holds,depth=256 ..

Commit ba42fef1, on the same kind of network, whose bare round trip was 2.3 ms. 24 boxes had 4 cores each, and 32 machines of 8 cores ran the servers and gateways. Their processors were not all alike.
The workload is `onsale-holds` on 2 million keys. Valkey has 24 shards on the boxes' machines, with no replicas and no persistence. The routes took turns, for 6 s after 2 s of warm-up.
A p99 is the median machine's, and the median of the runs. Failed calls include the warm-up's.

| route | in flight for each server | thousands a second | p99 of reads / writes, in round trips | failed calls |
|---|---|---|---|---|
| library | 64 | 540 | 86 / 270 | 2,571 |
| | 256 | 1,171, 1,339, 834 | 220 / 510 | 7,306, 8,225, 9,656 |
| | 1,024 | 1,602 | over 1% failed | 500,974 |
| nearest gateway | 64 | 512 | 74 / 83 | 0 |
| | 256† | 490, 723, 442 | 260 / 280 | 422, 0, 407 |
| cluster clients | 64 | 155 | over 1% failed | 18,220 |
| | 256 | 279, 272, 295 | 1,500 / 1,600 | 0, 103, 10,620 |
| Valkey | 64 | 517 | 210 / 270 | 0 |
| | 256 | 983, 778, 825 | 390 / 510 | 0 |
| bare verbs | 64 | 842 | 23 / 36 | 0 |
| | 256 | 2,373, 2,718, 2,310 | 59 / 86 | 0 |
| | 1,024 | 4,314 | 220 / 310 | 0 |

† One or two of the 32 machines had not finished their preload in time, and sent no calls.

- The library does 0.36 to 0.64 of the bare verbs' rate. Those themselves pass 3 million only with over 256 calls in flight for each server.
- Nearly all failures were `unavailable`. None was traced. A deadline of 2 s is only a few dozen of the loaded round trips, so the library's are probably refusals of hot keys that servers race for.
  That does not explain those of cluster clients, whose keys each have one home. Their gateways were started anew for each run, and the slots may still have been moving.
- [An earlier run](earlier-benchmarks.md) at a depth of 64 had 928,000 for the library and 474,000 for cluster clients, with at most five failed calls. Valkey did 858,000 there, on other machines and without holds.
  So against Valkey the library is level with that run, and **cluster clients have fallen from 0.55 to 0.3**.

Both runs and their rehearsals took 621 core-hours. About 100 of those were spent on machines that stood idle before they were given back.
