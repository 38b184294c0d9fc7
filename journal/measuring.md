# Measuring 400 servers on one machine

**The problem.** With 24 boxes, `bench` left its threads to the scheduler. They waited for cores, and that set the p99.

**Cores.** `bench` now splits the cores among the load, the gateways and the boxes (`bench/src/layout.rs`). A pinned thread polls, so the system calls it always busy.
Each one therefore notes how long it polled in vain, and the report leaves that out. The boxes stay separate processes, so that one can be frozen and an older binary can be given the same cores.

For boxes that share a core there were three options:

| | result |
|---|---|
| sleep between frames | The server pays for each wake-up. Older binaries can only do this. |
| the same, with a spinning task of idle priority that keeps the core awake | No gain: 32 and 29 thousand a second against 31 and 41, on 4 cores. |
| **poll in turn** (`box --shared-core`) | On 32 cores the peak rose from 422 to 536 thousand a second, and the p99 halved. At light load on 4 cores the p99 was no better. |

**Stalls.** Two kinds were traced.

- One was the generator's. A server's stall clock ran on after its last call had failed or been refused, until the next call that succeeded. At a low rate that
  is hundreds of milliseconds later. It showed 284 ms when a gateway was killed. The clock now stops when a server has nothing to do.
- The other is real, and shows in a closed loop that overloads one gateway thread. The report now names the call that ended the longest stall. In the run that was looked at,
  it was a conditional write of the hottest key, after 585 ms. Writes of one bucket go through a queue, a bounded batch in each step, and such a loop makes every step slow.

**A thread that loses its core** stops all its servers and, if it is a box's, all their calls. So a few milliseconds of that in a probe of two seconds fail the probe. The search
gives a rate a second chance, and `waiting_threads` in the report shows whether something else ran there.

## Stalls that we had not traced

**At the end of a closed loop, calls stalled for 50 to 280 ms,** the longer the phase, the longer the stall. That was the generator's. Its sleep set a timer each time that it was
polled, which was at every turn of its event loop, and millions of timers then fell due together. A profile by tenths of a second showed both load threads popping a heap.

**With 400 library servers, a box that was late stayed late.** Every server asked a suspect box again 2 ms after each answer. That is 200,000 frames a second, for a box that was
late because it had too many. A server now waits four times the box's lateness. With uniform keys on 24 boxes, single runs went from 93,000 calls a second to 170,000. With skewed keys they
went from 48,000 to 81,000, and single servers still stall for 300 ms there: the closed loop overloads the core that the hottest boxes share.

## What flattered the pool

- **The load sent deadlines.** Applications send times to live, which then cost the pool a second write. The check had to change with them: a time to live starts somewhere between
  the intended send and the answer. So a value counts as expired once its time has passed, plus the slowest expiring write of its key. Without that term an honest slow store raised alarms.
- **`--dir` on tmpfs dropped `--populate`,** and so the huge pages.
- **The stores had different cores.** Plain Valkey had the gateways' 16, and its load got the boxes'. Each store now gets the same 18, and the load 14. That many, because a thin client's call
  costs the load about what it costs Valkey: at Valkey's peak the load's busiest thread works for 94 to 97% of the time.
- **Valkey had one thread a shard.** Then 32 calls in flight are spread over 18 connections, and hardly form a pipeline. Thousands a second, in three runs:

  | threads a shard | plain | with replicas and `WAIT` |
  |---|---|---|
  | 1 | 1,332, 1,343, 1,272 | 800, 888, 764 |
  | 3 | 2,200, 1,875, 1,980 | 1,076, 1,135, 1,287 |
  | 6 | 1,216, 1,342, 1,145 | 875, 887, 912 |

  I/O threads were not tried for thin clients.

### Valkey with replicas and `WAIT`

Its goodput was 2,000 a second, with stalls of 44 ms, while it did 400,000 in a closed loop. We had claimed to be ahead of it, and that was wrong.

`strace` shows that Valkey 9.1 sets `TCP_NODELAY` on the connections that it accepts, and not on the one that a replica dials. `repl-disable-tcp-nodelay` is for the primary's end only.
When two `WAIT`s overlap, the replica's second acknowledgement waits for TCP to confirm the first. The primary delays that for 40 ms, unless it has another write to send, as it has in a closed loop.

No setting changes this, so `scripts/no-delay.c` is preloaded and sets the option in `connect`. Two clients each sent a `SET` and a `WAIT` within 60 µs, 300 times, in three runs in turn:

| | pairs that took over 30 ms | the slowest, ms |
|---|---|---|
| as shipped | 13, 59, 84 | 47, 50, 51 |
| without Nagle's algorithm | 0, 0, 0 | 17, 6.5, 10 |

On 32 cores its goodput was then 111,000 and 189,000, and 100 in a run in which the host took 3% of the processors' time.

### The first figures

`journal/earlier-benchmarks.md` of d7466306 has the commands. Medians of three runs, of which one in each column was on a busy host:

| | 2fa907c | 0f18815 | Valkey | with `WAIT` |
|---|---|---|---|---|
| `onsale`, library: goodput, thousands a second | 520 | 532 | | |
| `onsale-wide`, cluster clients: goodput | 62 | 18 | 522 | 111 |
| the same in a closed loop | 350 | 345 | 666 | 405 |
| `onsale-holds`: goodput, one run | 30 | | 496 | |
| pipelines | 409 | 339 | 1,980 | 1,135 |
| one call at a time, `up`'s defaults: GET and SET, µs | 389, 1,302 | 426, 1,417 | 35, 38 | 36, 174 |
| the same with pinned threads | 88, 240 | 92, 259 | | |

Two things are not explained. Cluster clients had a goodput of 231,000 with 16 cores of gateways and 6 of boxes, and have under 100,000 with 12 and 5, also on a quiet host.
The warm-up is shorter too, 1 s against 3, and the two changes were not measured apart. And a lone call takes four to five times as long with `up`'s defaults as with pinned threads.

A pipeline of ten SETs of new keys took 42.6 round trips at 0f18815, in one run with all three boxes 20 ms away.

## The runs at 2067659

These and the next are of the line that ended in d7466306, which had another agreement.

    scripts/bench-table --runs 1 --brief --seconds 1 --keys 300000 --ppool BINARY --load NEW/ppool \
        --skip valkey+wait --skip ceiling --skip parallel-ceiling ROW     # onsale, cluster peak, pipelines, purchases, lone

Release builds of 0f18815 (`start`) and 2067659 (`ppool`) ran in turn, three times, on one 32-core EPYC guest, with the script and the load of 2067659. Each library was driven by its own binary.
Valkey 9.1.0 ran in the start's turns, and for pipelines only with three I/O threads a shard. The processors waited for the host for 0.15, 0.04 and 0.84% of the start's turns,
and for 0.19, 0.27 and 0.06% of the others. `scripts/bench-table --read` takes these lines:

    onsale ppool=611,707,842 start=364,364,212
    onsale-peak ppool=1893,1746,2076 start=1404,1467,1373
    cluster ppool=104,90.8,131 start=53.2,80.6,12.4 valkey=514,492,414
    peak ppool=357,331,387 start=305,290,276 valkey=601,622,618
    pipelines ppool=538,509,617 start=409,409,365 valkey=1862,1853,1794
    buy16 ppool=3071,3393,3455 valkey=40443,52624,49930
    buy256 ppool=5715,5974,5719 valkey=41814,43966,37279
    buy-threads ppool=7509,7339,7936
    get ppool=46.3,51.9,46.5 start=399,414,420 valkey=34.5,32.3,36
    set ppool=126,121,116 start=1384,1212,1335 valkey=35.3,33.5,37.1
    get-threads ppool=45.5,48.8,46.5 start=91.1,95.2,78.3
    set-threads ppool=160,159,144 start=272,241,236
    failed ppool=0,0,0 start=0,0,0 valkey=0,0,0
    stall ppool=107,86.4,79.5 start=44.7,27.9,28.6 valkey=21.6,69.9,34.2

The start's purchases came last, and were cut off after about 25 s with no figure. That says nothing of their speed, for the row takes 30 s at 2067659.
The pool's longest stalls are those of purchases. In its other rows they are 31, 30 and 34 ms.

For the killed box, `ppool bench --fault kill@4.2` ran `onsale` on 300,000 keys, in phases of 2, 1 and 4 s at 300,000 calls a second. The rate held, and no call of the last two phases failed.

| ms | the second phase | the third, with the kill |
|---|---|---|
| the worst second's p99 | 1.02, 1.38, 1.24 | 4.19, 4.78, 4.16 |
| read p99 | 0.48, 0.52, 0.45 | 2.02, 2.28, 1.93 |
| write p99 | 1.02, 1.38, 1.24 | 3.57, 4.23, 3.57 |
| longest stall | 1.1, 2.1, 1.1 | 1.6, 6.9, 1.3 |

| | median | aim | |
|---|---|---|---|
| cluster clients' goodput, against Valkey's | 0.21 | 1 | missed |
| pipelines, against Valkey's | 0.29 | 1.2 | missed |
| purchases a second, 16 and 256 clients | 3,393 and 5,719 | 11,000 | missed |
| the longest stall, ms | 86 | 50 | missed |
| a lone GET, µs | 47 | 55 | met |
| a lone SET, µs | 121 | 90 | missed |
| a box killed: the worst second's p99, ms | 4.2, at 42% of goodput | 4, at 70% | missed |

**Goodputs from different guests compare badly.** The library of 0f18815 had 364,000 here, and 489,000 and 544,000 in its quieter runs beside 52da3ff.
There cluster clients had 146,000, 124,000 and 65,000 at 52da3ff, on a noisier host. So their goodput shows no gain since then, and may have fallen.

## The runs at cde5a2a

    scripts/bench-table --runs 1 --brief --seconds 1 --keys 300000 \
        --skip valkey+wait --skip ceiling --skip parallel-ceiling ROW     # cluster peak, onsale, pipelines, lone

A release build of cde5a2a and Valkey 9.1.0 ran three times on one 32-core EPYC guest. No older commit ran beside them.
The processors waited for the host for 1.28, 1.02 and 0.52% of the runs.

    onsale ppool=924,902,937
    onsale-peak ppool=2023,1974,2052
    cluster ppool=19.2,55.7,27.7 valkey=333,501,502
    peak ppool=321,352,362 valkey=639,651,666
    pipelines ppool=618 valkey=1223
    failed ppool=0,0,0 valkey=0,0,0
    stall ppool=35.7,32.1,30.1 valkey=43.3,75.9,63.4

Each run was stopped after 125 s. Pipelines finished only in the second, in 39 s. In the others they were cut off after 42 and 58 s, and we do not know which store took longer.
Lone calls began only in the second run, and were cut off with no figure.

Cluster clients' median goodput is 0.06 of Valkey's, against 0.21 at 2067659. Their closed loop is unchanged.
The quietest run gave only 27,700, so noise may not explain the fall. Running both commits in turn on one guest would settle it.

## Stalls and late boxes on demand

A host that took 0.3 to 0.9% of the time gave goodputs of 460,000, 236,000 and 0 for one build. So each result now says what the host took, and the noise can be made on purpose.

- **`--steal` stops a box's process** with `SIGSTOP`. A spinning thread under `SCHED_FIFO` is closer to what a host does, for it stalls one core. But it needs a privilege, and pinned boxes.
  A server's link is served by one thread, so it sees the same stalls either way. The report has the time that was really taken, since the thief can wake late.
- **`--fault late` holds bytes back inside the box.** A relay would cost about as many cores as the box, also before the fault. A sleep in the box's loop would make a request 0 to 3 or 3 to 6 ms late,
  and 6 ms is when a server suspects a box.
