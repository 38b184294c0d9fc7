# Earlier benchmarks

These are of code that is gone. [BENCHMARKS.md](../BENCHMARKS.md) has the method, and says what "the pool", "the start" and "the baseline" are.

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
