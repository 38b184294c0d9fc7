# Earlier runs at scale

These were made toward the target of 400 servers, 24 boxes, 2 billion keys and 3 million operations a second: at 2776372 less 2936fbb, with default settings, unless noted.
[SCALE.md](../SCALE.md) has today's figures.

| aim | result |
|---|---|
| 3 million checked operations a second on 24 boxes | **Met only with deep pipelines**: 3.35 million from 96 busy servers, at a read p99 of 25 ms. |
| The same from 400 servers with little in flight | **Missed**: 137,000. The bare verbs do 176,000 on this network. |
| 24 boxes do 80% of eight times what 3 do | **Met** at depth 2,048 (87%). **Missed** at depth 512 (63%), and from 400 servers (69% at depth 2, 39% at 32). |
| A p99 within 4 bare round trips for reads, and 6 for writes | Held at 48,000 a second on 24 boxes. **Missed** at 300,000 and above. |
| At most 3.5 exchanges an operation from 400 servers | Barely: 3.4 to 3.6 at full speed, against 2.65 bare. **Missed** at lower rates (up to 4.4). |
| Hot keys | **Missed** for writes: up to 0.1% of them fail at the peak. |
| No wrong answer under faults at peak load | **Met** in every run. |
| A box's 50 ms of delay does not reach the p99 | **Met**. |
| 100 million keys, and a box of 1.5 TB | **Met**, separately. The large box was measured on an older commit. |

The next table is newer, and [has its own section](#on-separate-machines-before-the-jobs-went-in-bulk). [Long jobs](#long-jobs) has the latest figures.

| aim | result |
|---|---|
| A lost box is rebuilt at 300,000 keys a second under load, with the p99 within 1.5 times | **Met** for small values: 570,000 a second, and a p99 within 1.1 times. |
| Eight workers do 70% of eight times what one does | **Met**: 75%. |
| After a power loss every key serves within a second, and throughput is at 80% within 3 s | **Met** on 24 machines, with 1 million keys and with 100 million. **Missed** with 30 million on one machine: 1.4 s. |
| A box that comes back takes a time that follows what has changed | **Missed**, and [not built](rejoin-by-changes.md). It takes 12 s for 13 million keys, however few have changed. |
| `holds` runs with no refusal and level free space, in boxes of a quarter of what it writes | **Nearly**: space was level and nothing was refused as full, but 0.005% of the calls failed in stalls, and 4% were never sent. |
| A pool made for 10,000 keys grows to 50 million under load | **Missed**: it took the keys with no failed call, but its index fell far behind. Growth to 20 million took 6 minutes. |
| At 70% full and 70% of goodput, the write p99 is within 2 ms | **Met**: 1.3 ms. |
| A mender that is killed costs a long job only its last ranges | **Met**. A box that restarts does lose its own progress. |
| An idle pool uses 0.03 of a core | **Missed**: [0.05](idle.md) on 8 cores, and 0.16 on 32. |

## On separate machines

Every box has its own 4-core virtual machine (AMD EPYC; a 4 GiB region on tmpfs; `--threads 2`), the servers share two such
machines for each box, and another runs meta and the mender. The mix and sizes are those of `workloads/onsale.toml`, with
83,000 keys for each box. No answer was wrong; each process checks every value's bytes, but staleness only among its own
writes. **The network is a tunnel that runs on the machines' own cores.** One TCP stream carries 45 to 240 MB/s, a system
call costs several times what it does on loopback, and machines differ by up to a factor of two.

| boxes | 3 | 6 | 12 | 24 |
|---|---|---|---|---|
| bare round trip, p50 / p99, ms | 1.3 / 2.3 | 1.2 / 2.0 | 1.4 / 2.8 | 2.2 / 3.9 |

Each figure is the median of three runs of 4 or 5 s on one pool, with the lowest in brackets. *Bare* is one run of
`bench --ceiling`: the same verbs with no protocol, on uniform keys. Latencies are the median server machine's; the worst
machine's are typically a third higher. CPU an operation is that of our processes, load generator and checks included. Busy
cores are the mean over the machines, tunnel included. The three smaller pools ran side by side, on different machines.

| boxes | servers x depth | thousand ops/s | bare | p99 read / write, ms | exchanges an op | µs an op, server + box | busy cores, server / box |
|---|---|---|---|---|---|---|---|
| **the real shape, Zipf 0.99** | | | | | | | |
| 3 | 50 x 2 | 25 (24) | 29 | 8 / 14 | 3.3 | 93 + 53 | 1.3 / 1.8 |
| 6 | 100 x 2 | 38 (35) | 44 | 12 / 19 | 3.5 | 108 + 61 | 1.1 / 1.7 |
| 12 | 200 x 2 | 81 (80) | 95 | 9 / 18 | 3.4 | 111 + 57 | 1.4 / 1.8 |
| 24 | 400 x 2 | 137 (129) | 176 | 16 / 31 | 3.5 | 124 + 58 | 1.3 / 1.9 |
| **the peak, uniform keys** | | | | | | | |
| 3 | 12 x 512 | 668 (654) | 779 | 20 / 39 | 0.11 | 9.0 + 3.0 | 2.1 / 2.2 |
| 6 | 24 x 512 | 1,135 (1,084) | 1,254 | 23 / 53 | 0.08 | 9.6 + 3.2 | 1.9 / 1.9 |
| 12 | 48 x 512 | 2,400 (2,352) | 2,715 | 23 / 36 | 0.09 | 10.0 + 2.8 | 2.2 / 2.0 |
| 24 | 96 x 512 | 3,351 (3,277) | 3,542 | 25 / 45 | 0.17 | 12.1 + 3.4 | 2.0 / 1.9 |
| 3 | 12 x 2,048 | 1,054 (1,026) | 1,054 | 53 / 100 | 0.03 | 8.3 + 2.6 | 2.8 / 2.5 |
| 6 | 24 x 2,048 | 1,723 (1,720) | 1,876 | 61 / 132 | 0.02 | 9.3 + 2.8 | 2.5 / 2.3 |
| 12 | 48 x 2,048 | 3,905 (3,902) | 4,054 | 65 / 127 | 0.03 | 9.4 + 2.3 | 2.8 / 2.3 |
| 24 | 96 x 2,048 | 7,305 (7,175) | 7,712 | 67 / 152 | 0.05 | 9.8 + 2.2 | 2.8 / 2.2 |

An operation sends 0.8 kB and receives 1.6 to 1.7. At depth 32 the real shape does 181,000, 271,000, 489,000 and 562,000 (bare
210,000, 286,000, 510,000 and 641,000). In open loop, at fixed rates rather than by a search:

| boxes | p99 limit, ms | real shape: ops/s (p99) | 4 servers a box: ops/s (p99) |
|---|---|---|---|
| 3 | 9 / 14 | 6,000 (6 / 10) | 37,500 (7 / 13), in two runs of three |
| 6 | 8 / 12 | 12,000 (7 / 12), in two runs of three | missed: 75,000 (13 / 22) |
| 12 | 11 / 17 | 24,000 (6 / 10) | just missed: 150,000 (10 / 17.4) |
| 24 | 15 / 23 | 48,000 (6 / 11); the worst machine held it in two runs of three | missed: 300,000 (19 / 32) |

**What limits it.** At every size the pool does 78% or more of what the bare verbs do, so the limit is the tunnel: its bytes at
depth 2,048, and otherwise its packets. The more boxes, the fewer verbs a frame holds, so verbs wait for the reply before
them ([journal/scale-window.md](scale-window.md)). A server with two calls in flight has nothing to gather.

- **Hot keys.** With Zipf 0.99 the hottest key gets 6% of all calls. On 24 boxes at depth 512 that gives 2.9 million a
  second at a p99 of 43 / 119 ms, and 0.01% of writes fail. At depth 2,048 it is 5.9 million at 134 / 439 ms and up to 0.1%,
  and from 400 servers at depth 32 up to 0.07%. Most end as unknown. When this was reproduced on one machine they were all
  increments of the hottest counters ([journal/hot-counters.md](hot-counters.md)). Those runs are from before [posts](posts.md).
- **Suspicion.** At depth 512 on 24 boxes, under 0.1% of writes change their bucket's view. At depth 2,048 it is 1 to 4%, and
  over the run on disks below 5%.

## Faults under load

24 boxes in six racks, 2 million uniform keys, two metas and two menders on etcd. Beside `bench`'s load, six `torture work`
processes on one machine recorded their calls, and `torture judge` checked them with a final read of every key. **Every
history was linearizable, and nothing acknowledged was lost.** The first five faults came one after another in 170 s of closed
loop at depth 512. The 80 servers that survived did 2.4 to 3.2 million a second throughout, at a p99 of 27 / 47 ms before the first fault.
**None of their calls failed**, nor any of 545,000 recorded. The longest stall of any server was 577 ms, which was not traced.

| fault | worst second's p99, ms | recovery |
|---|---|---|
| 50 ms of delay on one box | 33 / 53 | |
| One-way cuts: from a box, to a box, and from half the servers to a rack | 37 / 55 | at once |
| Meta and the leading mender cut off | 30 / 54 | standbys took over in 1.1 and 2.5 s |
| A rack lost at once: 4 boxes and 16 servers | 27 / 53 | healthy 42 s after the restart |
| One machine destroyed | 28 / 47 | 250,000 keys rebuilt in 18 s, after a set 15 s |

**That run failed the first time**, at a07bae4: its history was right, but 105,650 writes were refused as `Full` over 7 s.
The standby meta had swept the boxes at its gentle pace, four at a time, and the last in line ran out. A scan that has to
queue is now hurried (5005e3b), and the run above is the same one again.

**Power loss on all 24 box machines**, with regions on ext4, under 400 servers at 410,000 a second, at depth 64.
Every key served again 4.7 s after the restart. The next 15 s were poor: a quarter of the throughput at first, p99s of a second
and more, and 6,200 more calls failed. `ppool check` then found the pool sound, with 108,000 buckets in which one replica
lagged. An earlier run took 27 s, through a bug ([journal/first-recovery.md](first-recovery.md)).

## Long jobs

    cargo xtask long-jobs --keys 10000000 check restart power-loss rebuild

Measured on one virtual machine of 32 cores (AMD EPYC), with three boxes on tmpfs and the threads that `up` chooses: five for each box, and eight workers. **Each figure is one run.**
Keys have 24 bytes and values 64, unless noted. [The journal](copying-in-bulk.md) has what each change gained, and the [projection](#projection) is apart.

| job | keys | seconds | keys a second | processor time for each key, µs |
|---|---|---|---|---|
| A box of six is lost, and the others take its replicas | 10 million, of which it had half | 5.9 | 850,000 | 7.6 in the mender, 9.3 on the boxes |
| A box of six restarts | 10 million | 1.0 | | |
| All six lose power, until all copies are active | 10 million | 2.4 | 4.2 million | 1.7 in the mender, 1.3 on the boxes |
| `check`, on six boxes | 10 million | 6.6 | 1.5 million | 5.2 in the command, 4.4 on the boxes |
| `import` of a Redis snapshot, beside the sale | 4 million | 9.5 to 12.8 (three runs) | 310,000 to 420,000 | |
| The index doubles, by 800,000 splits | 1 million | 9.8 | 100,000 | 47 in the mender |
| **With everything on eight of the cores,** two workers, and one thread for each box | | | | |
| A box comes back empty | 4 million | 9.5 | 420,000 | 4.5 in the mender, 4.0 on the boxes |
| All three lose power | 4 million, 10 million | 3.1, 8.5 | 1.3 and 1.2 million | 1.5 and 1.7 in the mender |
| `check` | 10 million | 16 | 620,000, so the aim of a million is **missed** | 4.5 in the command, 3.3 on the boxes |
| `import` | 4 million | 17 | 230,000, so the aim of a million is **missed** | 16 in the command, 6.3 on the boxes |

Processor time includes the scrub, and the boxes' polling. **No job has been timed with 100 million keys since they went in bulk,** so the projection assumes that the cost stays linear.

**Before and after,** in turn, with 500,000 keys on eight cores of a busy machine, and two workers. The later build had debug assertions. These are the seconds of each of three runs.

| | a step for each key | in bulk |
|---|---|---|
| a rebuild | 6.6, 3.6, 4.7 | 2.8, 1.9, 1.8 |
| after a power loss | 1.7, 1.2, 1.1 | 1.5, 0.7, 0.8 |
| `check` | 15.9, 12.5, 9.4 | 2.1, 1.1, 1.1 |
| `import` | 6.4, 7.9, 3.2 | 6.3, 2.3, 2.2 |

**Collection.** Puts of the sale's sizes into boxes of 4.9 GB that are 70% full, in a closed loop for 16 s: 246,000 a second in the second half, or 1.3 GB/s. None failed, and meta took 1.9 cores.
The aim of 2 GB/s is **not shown**: this machine offered no more. The boxes were overwritten about one and a half times, which does not show that it lasts.

**The sale beside a job,** at 100,000 calls a second on 200,000 keys of its own, with 4 million others. These are the p99s of reads and writes in the median second, in ms. The aim is within twice.

| job | before it | beside it | |
|---|---|---|---|
| `import` | 0.7 / 1.2 | 0.8 / 1.4 | Met where cores are to spare. With everything on eight busy cores it rose from 4.5 / 7.6 to 68 / 131, for an import does not give way. |
| `check` | 2.0 / 3.6 | 4.2 / 6.7 | About twice, on a host that was busy. |
| a restart | 0.8 / 1.5 | 1.0 / 2.4 | Met. |
| after a power loss | 0.7 / 1.3 | 1.5 / 3.2 | **Missed,** narrowly. Calls failed while the boxes were down. |
| a rebuild | 0.6 / 1.2 | 32 / 31 | **Missed.** That was with 5 million keys, and a larger window. A smaller one did not help. No call failed. |

The sale was not run beside a doubling.

### On separate machines, before the jobs went in bulk

The boxes are 24 machines as above, with regions of 7 GiB on tmpfs, and **100 million keys of 64 bytes**. Twelve machines of 8 cores run 48 servers in a closed loop, with uniform keys and 15% writes.
That comes to 1.4 million calls a second, which is what those machines could offer, and less than the peak above. Four machines of 4 cores each run a mender with two threads, and one more runs meta.
**Each figure is one run,** of the code of f884025 or just after. No answer was wrong. A box is "lost" or "loses power" by `kill -9`, which drops what it had not flushed. No disk was involved.

| what happens | the job | the calls meanwhile |
|---|---|---|
| A box is lost, with 12.5 million keys | Rebuilt in 22 s, after a set wait of 3 s. Evening out the others took 7 s more. | None failed. The worst second's p99 was 29 / 56 ms, against 29 / 52 before. |
| The same with no load | 26 s | |
| A box is away for 5 s, and comes back with its disk | Active after 12 s. It takes writes at once. | None failed. The worst second's p99 was 28 / 67 ms. |
| All boxes lose power | Healthy after about 56 s: 55% was done when the run ended, at a steady rate. | None failed after the first second. Throughput was 51% in that second, 85% in the next, and 88% in the third. |
| The same with 1 million keys | Healthy after 2.3 s. | 61%, 90% and 101%. |

A rebuild does 83,000 keys a second with one worker, 205,000 with three, 315,000 with four and 500,000 with eight (no load). In the middle of one, the leader was killed and another mender restarted.
No finished range was done again, and the next moves began 2 s late.

**Expiry.** `workloads/holds.toml` ran for its 60 s on the same machines, from 48 servers, with 20 workers. It wrote 58 GB into boxes of 15 GB in all. The workers deleted 410,000 keys a second,
and free space stayed between 3.1 and 4.1 GiB from the tenth second on. Of 54 million calls, 2,824 failed, none as full. Another 4% were never sent, because their servers had too many in flight. Both came in
stalls of up to a second or two, probably while a box waited for a sweep: one meta had to read all 24 through one tunnel. [The first attempt filled the pool](reaping.md#on-all-workers).

**Growth.** On one machine of 8 cores, with four workers, a pool made for 10,000 keys took 20 million in 219 s. Its index had caught up after 381 s, at about 85,000 splits a second. None of 6 million checked calls
beside its last doubling failed, and their p99 was 8 / 10 ms.

On the 24 machines, with 27 workers, nine of twelve loaders had written their share of 50 million keys after 7 minutes, when the run had to end. The index then had 10 million of the 82 million buckets that it needs.
None of 4 million checked calls beside that failed, and the slowest took 0.3 s. The workers were idle four fifths of the time. The partitions that split together are neighbours, and so keep only a few boxes busy, and each
batch waits for its fences. Keys that arrive faster than the index grows make every later split larger. The grown pools were not compared with ones that were made for their keys.

## Many servers, many keys, large boxes

These are older, from about 71f0ae1, and on one virtual machine of 8 cores unless noted.

| | |
|---|---|
| 400 server processes on 24 boxes, idle | Each box: 401 of 2,048 lease slots, 18 MiB, 0.05 of a core for epoch polls. Each server: 12 MiB, 0.006 of a core. A sweep with its grace: 0.3 s at best, and up to 4.5 s with the wait for its turn. |
| Segments that they hold, at 5 calls a second each | 0.8 GB of 25 GB, and 3.5 GB in a second run |
| All 24 boxes restart under them | At first the mender had won no election after 35 s, crowded out by 400 servers' handshakes. Since d106ea0: healthy after 45 s on the saturated machine, history checked. |
| 1,000 servers on 96 boxes, simulated ([the journal](earlier-test-runs.md#at-scale)) | A map of 20.7 kB. Each box: 1,001 lease slots, 5,241 frames in an idle second, 971 of 16,659 segments held. Grace 312 ms, or 1,021 ms after 100 servers die. All reconnect in 65 ms. |
| 100 million keys of 32 B, on 21 separate machines | `init` 66 s. Most loaders took up to 150 s, two on starved machines over 330 s. 4.9 million ops/s from 136 servers, while the last of the keys were still being loaded. 134 B a replica, plus the index. Meta 552 MiB at most, the mender 32 MiB. One meta's first sweep of all boxes: 252 s. |
| Three boxes of 1.5 TB, sparse, with an index for 100 million keys | A box starts in 25 ms with 12 MiB, and holds records beyond 1.4 TiB. `init` 35 s, a sweep of all three 6.8 s, a rejoin 41 s. |
