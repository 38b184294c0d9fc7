# What earlier test runs showed

[TESTING.md](../TESTING.md) says how things are tested, and what is open now. This page keeps the figures of earlier runs. Each
belongs to the commit that it names, and what it calls open may have been closed since.

## The fault runs with transactions across tags

These are from `214e4c9`, by a tester who wrote none of the store. It was a release build, with regions on tmpfs, and four commands at a time on eight cores of a busy machine.
Each command ran once. **Every verdict was "kept".** The increments that ended unknown beside a damaged box in earlier runs of seeds 902 and 907 did not recur.

    ppool-torture sleepers massacre meta-down two-out race relay deadlines pieces --seed 901
    ppool-torture chaos --seed 902
    ppool-torture chaos --homes --rounds 14 --seed 903
    ppool-torture chaos --homes --rounds 15 --boxes 6 --etcd URL --seed 904
    ppool-torture chaos --homes --rounds 16 --pause-us 500 --faults kill,freeze,cut,split --seed 905
    ppool-torture chaos --homes --rounds 6 --boxes 5 --faults members,third --seed 906
    ppool-torture chaos --homes --rounds 14 --seed 907
    ppool-torture bank --seed 908
    ppool-torture chaos --homes --rounds 10 --faults flip,third,split,blackout,roll-back --seed 909

| promise | verdict | the runs showed |
|---|---|---|
| **1, 2.** Durable and linearizable | kept | 1,990,600 writes and 1,466,257 reads, on 161,990 keys or tags. Porcupine agreed on the 159,891 that it could take. The 99 rounds of `chaos` had every kind of fault, with 12 power losses on all boxes. |
| **3.** Whole values | kept | In `chaos`, 7,000 bytes were changed, `check` found 2,140 damaged, and all was repaired. Servers met damage 348 times, and no byte read was wrong. |
| **4.** Without meta | kept | 147,742 calls were done in 30 spells. 214 writes were refused as full, all in `meta-down` once a box had no room. |
| **5.** Two boxes out | kept | Without a majority, 1,818 calls were refused and none done. With two of five out, their keys had 767 refused and none done, and other keys had 1,414 done and none refused. |
| **6.** Faults cost only time | kept | 262,753 calls were done in 48 spells with a box out or damaged, most with other nodes hurt too. No library server was refused without an excuse, and every pool healed. |
| **7.** On time, and once | kept | Of 2,711,711 calls with a deadline, the latest was 9 ms past it, frozen servers aside. None of 8,494 refused calls took effect, and none of 11,036 unknown ones did twice. |
| **8.** Conditions, increments, expiry and tags | kept | 1,667,541 such calls. Each of 41 seats had one winner. Over 290,000 increments were combined in `relay`, and over 43,000 in `chaos`. |
| **8.** Transactions | kept | All 27,873 snapshots of accounts added up, among 55,908 transfers. The 40 faults of `bank` cut 406 calls short. Its last kill left 110 entries, and none after 16 s. |
| **9.** With no fault, no call fails | kept | All 48,221 calls of 7 spells were done. |
| **9.** Two sound replicas serve | kept | All 508,361 calls of 38 spells were done. Among them were 13,567 transactions across tags and 31,586 increments of hot counters, 15,395 of those beside a damaged box. |
| Hot keys | kept, **narrowly** | With 300 servers, 0.58 swaps for a seat, 0.04 for a put and 0.05 for an increment. A get took 4.34 exchanges, against 2.25 beside 10 writers. That is 1.93 times, and the test allows 2. At `398d588` it was 1.45. The cause is not traced. |
| Reclamation | kept | 32 gets and 32 puts slept while three times a box's size was written, and damaged nothing. |
| Half-finished writes | kept | Ten times 100 servers were killed with 7,999 puts in flight. No key was blocked, and all 354.2 MiB were free again 7.8 s later. The slowest put took 3.9 s. |
| A connection's order | kept | 211,804 pipelined reads, none out of order. |

For the first 75 s of seed 909, two more workers ran `work --load bank --servers 3 --depth 2 --pause-us 4000 --timeout-ms 10000` under a prefix of their own, and were judged apart.
Their 2,898 snapshots added up, among 5,858 transfers. 23 calls were refused and one ended unknown, all in rounds in which every box lost power.

The checker can fail: in a copy of the record of `bank`, one transfer that was done was marked as refused, and the verdict was "not linearizable".
These runs do not aim at the exception to promise 5 for transactions, nor at hostile bytes. Nothing in them counts summaries, so a wrong one would show only as a wrong answer.

## The fault runs with homes, pieces and a growing index

These are from `398d588`, by a tester who wrote none of the store. It was a release build, with regions on tmpfs, and three commands at a time on six cores.
The seeds were chosen beforehand, and each command ran once. **No run lost a write or gave a wrong answer. Three of the seven broke
promise 9**: 30 increments of hot counters ended unknown while only one box was hurt. That is [open](untraced-failures.md).

| `ppool-torture` ... | broken |
|---|---|
| `sleepers massacre meta-down two-out race relay deadlines pieces --seed 901` | nothing |
| `chaos --seed 902` | 9: 11 increments, while one box was damaged |
| `chaos --homes --rounds 14 --seed 903` | 9: 2 increments, begun 10 ms after one box was cut off |
| `chaos --homes --rounds 15 --boxes 6 --etcd URL --seed 904` | nothing |
| `chaos --homes --rounds 16 --pause-us 500 --faults kill,freeze,cut,split --seed 905` | nothing |
| `chaos --homes --rounds 6 --boxes 5 --faults members,third --seed 906` | nothing |
| `chaos --homes --rounds 14 --seed 907` | 9: 17 increments, while one box was damaged |

The gateways had four threads and the menders three. The index doubled 13 times during the 89 rounds of `chaos`.

| promise | verdict | the runs showed |
|---|---|---|
| **1, 2.** Durable and linearizable | kept | 2,414,271 writes and 1,490,803 reads, on 165,162 keys or tags. Porcupine agreed on the 163,240 that it could take. |
| **3.** Whole values | kept | In `chaos`, 5,000 bytes were changed, `check` found 1,127 damaged, and all was repaired. In `pieces`, 5,329 copies were written in pieces into a pool that was 76% full. Servers met damage 206 times, and no byte read was wrong. |
| **4.** Without meta | kept | 203,760 calls were done in 29 spells. 118 writes were refused as full, all in `meta-down` once a box had no room. |
| **5.** Two boxes out | kept | Without a majority, 1,785 calls were refused and none done. With two of five out, their keys had 777 refused and none done, and other keys had 1,451 done and none refused. |
| **6.** Faults cost only time | kept | 314,141 calls were done in 43 spells with a box out and other nodes hurt. No library server was refused without an excuse. Every pool healed, and `check` found it sound. |
| **7.** On time, and once | kept | Of 3,022,504 calls with a deadline, the latest was 5 ms past it, frozen servers aside. None of 7,928 refused calls took effect, and none of 11,443 unknown ones did twice. |
| **8.** Conditions, increments, expiry, tags, scripts and hashes | kept | 1,762,140 such calls. Each of 42 seats had one winner among up to 300 servers. 14,890 deadlines passed during their call. |
| **9.** With no fault, no call fails | kept | All 75,646 calls of 6 spells were done. |
| **9.** Two sound replicas serve | **broken** | In 34 spells 605,616 calls were done and none refused. 64 increments ended unknown. The fine print covers the 34 that were in flight when their box failed, and not the other 30. |
| Hot keys | kept | With 300 servers, 0.59 swaps for a seat, 0.04 for a put and 0.03 for an increment. A get took 3.24 exchanges, against 2.23 beside 10 writers. |
| Reclamation | kept | 32 gets and 32 puts slept while three times a box's size was written, and damaged nothing. |
| Half-finished writes | kept | Ten times 100 servers were killed with 7,997 puts in flight. No key was blocked, and all 354.3 MiB were free again 6.6 s later. |
| A connection's order | kept | 256,409 pipelined reads, none out of order. |
| Cluster clients | kept | 216,758 calls were done and 62,930 `MOVED` followed, while gateways joined and were killed, frozen and cut off. |

These runs do not cover cluster clients that pipeline, scripts in the slow lane, scans, TLS, `salvage` or `recover-map`. Nothing counts how many batches were chained, and
no bug was planted to prove the new loads.

### The same commands at `af157f2`

Another tester ran the seven commands once more, after the last fixes to the mender. No write was lost and no answer was wrong, in 2,671,436 writes and
1,597,327 reads. Promises 1 to 8 were kept. **Seeds 902 and 907 broke promise 9 again**: 81 increments ended unknown while one box was only damaged. Of those,
56 ended before meta revoked any lease for that damage, and are not traced.

### The runs that led up to them

None gave a wrong answer. Seeds 801 to 810 ran on the dev profile and two cores. These kept every promise: `pieces` with seeds 801, 807 and 1; `chaos --homes` with 802, 804,
808, 809 and 1; `deadlines` with 805; and the six other scenarios with 806. Seeds 821 to 826 were a rehearsal of the commands above, at `59e9a8e`; 821, 822, 825 and 826 kept every promise.

| run | what happened | why | now |
|---|---|---|---|
| `chaos --homes --boxes 5 --faults members,wipe,third --seed 803` | A new server had 139 calls refused, and another never connected. | The test was wrong. While any process was cut off, its proxy held every new connection for two readings of `/proc/net/tcp`. One reading took a second, which is all that a server waits. | Fixed in `de0009f`. The seed was run once more, and showed neither. |
| the same, both times | 6 and then 3 increments ended unknown as a box was killed. | They were posted on that box. The fine print of promise 9 allows that, and the test did not. | **The test was loosened** to that fine print in `e6378c9`, for increments only, and a third person checked the change. These two records lack the moment of the kill, and keep promise 9 only once it is added by hand from the box's log. |
| `chaos --homes --rounds 8 --seed 810`, and seed 823 | 38 and 3 increments ended unknown while one box was damaged. | They followed meta's revoking every lease on that box. | **Open.** Seeds 902 and 907 showed it again. |
| `chaos --homes --rounds 28 --seed 823` | One increment was refused at its deadline. It began as a box and another server were frozen. | Not traced. `539c5c9` may have fixed it. | **Open.** It did not recur. |
| the same | After 320 s the free lists never got back to a quarter of a box. | By the record, about 53 MiB were live on boxes of 64: the load never stops adding keys. | That is why the 28 rounds were then split between seeds 903 and 907. Since fixed in the test: the load uses its keys again after a minute. Three minutes were too many: 31 MB of values were then live. |
| seed 824, the command of 904 | `drain-box` was interrupted, and failed when it was run again. | By the logs and the code, the box left between the command's look at the pool and its request. | **Open.** |

## The fault runs

The figures are from the code of `3313604`, without the five fixes from `59b4eb3` to `07d7111`. It was a release build, with regions on tmpfs, and all commands side by side on a 32-core machine with a
load of about 55. The seeds were chosen beforehand, each command ran once on this build, and every verdict was "kept". The same seeds had
[failed on earlier builds](#earlier-runs-of-the-same-seeds). `chaos` stands for all seven: 106 rounds.

    ppool-torture --seed 601
    ppool-torture chaos --seed 602 --rounds 20 --etcd URL --boxes 6
    ppool-torture chaos --seed 603 --rounds 12 --etcd URL --faults members,take-over
    ppool-torture chaos --seed 604 --rounds 12 --pause-us 300 --faults kill,freeze,cut,split
    ppool-torture chaos --seed 605 --rounds 18 --faults calm,third,flip
    ppool-torture chaos --seed 606 --rounds 8 --boxes 5 --faults members
    ppool-torture chaos --seed 607 --rounds 12 --boxes 5 --faults third

**A repeat failed once.** At `2aa0fd8`, with seeds 701 to 707, no run gave a wrong answer, and six of the seven kept every promise.
In seed 703, 60 calls were refused as unavailable. A box had been killed amid a drain, and both metas and both menders had been out for six seconds.
Probably the reserves of space were used up. That is not traced, and is open. After the last fix, at `4ac9be9`, the same seeds kept every promise.
That fix was to `salvage`, so it does not explain the difference.

| promise | staged by | the run showed |
|---|---|---|
| **1.** An acknowledged put survives crashes, one box's loss, and power loss on all | `chaos`: `kill`, `wipe`, `blackout`, `blackout-and-loss` | None of 2,268,798 writes was lost. Every key was read back at the end, and without the lost box after each `blackout-and-loss`. |
| **2.** Each key is linearizable, and what was read is not taken back | `chaos` | 2,150,539 reads; 142,362 keys or tags, all linearizable. Porcupine agreed on the 142,171 that it could take. |
| **3.** Never a partial value, wrong bytes or a false "absent" | `chaos`: `flip` | 9,000 bytes changed; `check` found 2,024 damaged, and servers met damage 506 times. No wrong byte, no call failed for it, and all was repaired. |
| **4.** Gets and puts go on without meta, until the free list is empty | `meta-down`, `chaos` | 19.7 MiB of values were written from a free list of 21.3. Then puts were refused as full and gets went on. Puts were back 1.2 s after meta. In `chaos`, 30 spells without meta had 303,894 calls done and none refused as full. |
| **5.** With two of its boxes out a key is refused, and others carry on | `two-out`; `chaos`: `two-out`, `ambush` | Two of five out: their keys had 774 calls refused and none done; other keys had 1,964 done and none refused. Without a quorum on three boxes: 1,431 refused, none done. |
| **6.** Faults cost time and never a right answer; old and empty disks catch up first | `chaos`: all, above all `roll-back`, `wipe`, `ambush` | 53 spells with a box out or damaged and other nodes hurt: 634,002 calls done, the library's slowest in 548 ms. 16 were refused and 12 ended unknown; no server was refused unless it was hurt itself. |
| **7.** A call ends by its deadline, in one of three ways, and applies at most once | `chaos` | None of 3,397,152 calls with a deadline was 5 ms past it, frozen servers aside. None of 4,894 refused calls took effect, and none of 576 unknown ones did twice. |
| **8.** Conditions, deletes, increments, expiry and tags are linearizable too | `chaos`, `race` | 1,415,071 such calls in `chaos`. 40 seats with up to 300 servers after each, and exactly one winner of each. |
| **7, 8** for combined increments | `relay` | 150 servers with four increments each in flight on one counter, through 24 kills and freezes of 30 servers or a box. 787,442 writes were done, and the history was linearizable. None was refused, the slowest took 536 ms, and 1,140 ended unknown or died with their server. |
| **9.** With no fault, no call fails | `chaos`: `calm`; `race` | 9 spells: all 148,971 calls were done, those through gateways too. So were all 136,539 of `race`. |
| **9.** Two sound replicas serve whatever the third does | `chaos`: `third`, `flip`, `members` | 56 spells in which one box restarted, stuttered, was cut off, damaged or dead, or came back on an old or empty disk, often with no meta or mender: all 1,482,750 calls were done, the library's slowest in 1.3 s. |
| **9.** At no step of a move does one box's death stop a key | `chaos`: `members` | 26 of those spells began with a kill while the map showed moves. 9 killed the box that was being added or drained, and in 14 no mender ran afterwards. No call failed. |
| *Fine print:* an absorbed put | `chaos`, `race` | The checker makes no exception: a put that nobody saw must still fit in the order. |
| *Fine print:* a paused or cut-off box counts again without help, a restarted one through the mender | `two-out` | With no mender or meta running, all keys were served 1.2 s after a thaw and 0.23 s after a cut. After a restart, with one box still dead, 3.7 s. |
| *Fine print:* an old disk is known by its stamp | `chaos`: `ambush` | No ambush on three boxes got an answer. The image is 1.5 s old; younger ones were not tried with a second box out. |
| **Hot keys:** retries do not multiply | `race` | With 300 servers, 0.43 swaps on the primary for a seat, and 0.04 for a put or an increment. None failed, and the slowest took 441 ms. |
| **Hot keys:** a get's cost does not grow | `race` | It grows by a quarter: 3.0 exchanges a get beside 300 writers, and 2.3 beside 10. The test's limit is twice. |
| **Reclamation:** no sleeper touches reused memory | `sleepers` | 32 gets and 32 puts slept while three times a box's size was written. Their verbs arrived afterwards and damaged nothing. |
| **Half-finished writes** block no key and leak no space | `massacre` | Ten times 100 servers were killed, with 7,994 puts in flight. Every key then took a get and a put within 10 ms. Free space: 354.3 MiB before, 95.6 at worst, 353.2 after 2.9 s. No put was refused, but the slowest took 2.3 s of the 10 s that it was given. |
| A connection's commands take effect in order | `chaos` | 385,660 pipelined reads, none out of order. |

### Earlier runs of the same seeds

None gave a wrong answer.

| run | what happened | why | now |
|---|---|---|---|
| `relay --seed 601` at `ba785fe` | 53 increments were refused after 10 s. | An increment that no combiner took raced the combiner to its deadline. | It is posted again. With 60 simulated servers, nine restarts and a deadline of 600 ms, one seed in 12 still has a refusal. |
| seed 603 | 7 puts of 70 KB were refused as full, with about 30 MiB live on boxes of 64 MiB. | Probably no large hole was left: compaction needs a mender that leads for some seconds, and menders were hurt every few. | **Open.** It did not recur, but nothing was changed for it. |
| seed 605 | 29 increments ended unknown while one box was damaged or restarted. | They were posted on that box when its links ended, as when meta revokes every lease after damage. | **Open**, and against promise 9. The runs above allowed one increment in 50 to end so, and needed none. That allowance has been taken back. |
| seed 606 | 7 calls seemed to end unknown. | The test was wrong: they were open when the next fault killed their worker. | The test waits for every worker first. |

### Bugs planted by hand

Five bugs were planted in the first design, once, and a short run found each:

| planted bug | scenario | found as |
|---|---|---|
| a swap is not flushed | `chaos --faults blackout` | stale reads and false absents |
| a get returns an uncommitted state | `chaos --faults split,kill,cut` | a stale read, a repeated version |
| a write in doubt is simply repeated | `chaos --faults split,kill,freeze` | increments applied twice, declined writes that took effect |
| stamps are not compared | `chaos --faults ambush` | answers without a majority, stale reads |
| a box ignores revocation | `sleepers` | a damaged record |

## Fuzzing

At `25fa804`, ten minutes of one core for each run found nothing:

| target | what must hold | inputs | a bug planted by hand was found after |
|---|---|---|---|
| `frames` | A box serves a frame, or refuses it and changes nothing | 2.8 million | 240,000: a bounds check that is one word too kind |
| `decoders` | Records, slots, lists of holes, labels and maps decode to no more than their size, and encode back | 0.7 million, in two runs | 3,500: an overflow in a version |
| `requests` | The gateway parses a stream alike however it is cut, and holds no more than it was sent | 2.7 million | 130,000: room made for an announced count |
| `handshake` | With an attacker in the middle, each end succeeds exactly when what it checks came unchanged | 0.29 million, in 90 s at `4dc306a` | 2,400: the last byte of a proof is not compared |

## The model

Of 64 rules that were removed one at a time, 55 gave a counter-example and one tripped an assertion. Three serve only progress, and showed as a
branch that is never reached. **Five were not noticed**: they repeat another check, or save needless work.

## The simulator

### A million seeds

Seeds 0 to 999,999 at `2aa0fd8`: **43 fail.** Any change of the code changes what a seed does, so replay them at that commit. Each kind was traced in
some seeds of this run or of one just before it. The rest are sorted by their message.

| seeds | how they fail | what is known |
|---|---|---|
| 137001, 186518, 284351, 481882, 603489, 745398 | **A key expires early.** | A new server's clock is an hour fast, and it hears no other node for four beats, so it goes by that clock. |
| 685988, 897331, 962848 | `salvage` dropped a key that two boxes still had. | **Fixed since.** An uncommitted state was on one replica alone, with a damaged value. Salvage took it, less that key. It now takes the state before. |
| 46068, 98447, 174231, 200932, 210405, 595339, 621266 | Two sound replicas refuse a call. | Meta is dead in all. Those traced had used up a box's reserves, and the get had to write. The two refused puts are not traced. |
| 447662, 547126, 708904, 882909 | One replica stays behind or damaged. | A box has no room to copy a very large bucket. The mender tries for ever. |
| 134845, 179781, 180165, 208947, 230744, 292040, 428025, 436243, 452902, 650523, 848028, 889449 | The audit says that the last evidence of a state is destroyed. | In those traced, damage came between the mender's read and its swap, or three replicas were lost. Those that free an array are not traced. |
| 121169, 228351, 259397, 366257, 675001 | The audit says that a sound replica is quarantined without need. | In those traced, the audit went by another step's reads. A correction was too loose, and was taken back. |
| 620862, 625998, 722997 | The audit says that a move ends before a quorum is fenced. | Not explained. In the two looked at, a partition was left with one other replica, or with one other that was fenced. |
| 16029, 379795, 746762 | The pool does not heal, or cannot be salvaged. | Not traced. |

Readers later traced 25 of the 43. None loses a write within the promises. The moves that "end before a quorum is fenced" were the
audit's mistake: it did not count a fenced replica that was given up later. Six of the "last evidence" seeds and 379795 are in [flipped-bits.md](flipped-bits.md).

### Planted bugs

At 490671f all 141 were caught. The random search found 113 by itself (80%), within 5,000 seeds. It was strengthened with these bugs in view.
At 27e0963 it found 48 of the mender's 65. The other 28 failed a script.

### At scale

Measured on the first design, with 1,000 servers, 96 boxes and the default settings. Simulated boxes are infinitely fast, so the times show waiting
for timers, and the frames show the load.

| | time | on each box |
|---|---|---|
| The map, 1,536 partitions | | 20.7 kB |
| All servers start at once | 10 ms | 3,450 frames; 1,001 of 2,048 lease slots |
| An idle second | | 5,241 frames; 5.6 MiB, mostly meta reading the segment table |
| Grace | 312 ms | |
| Every server has written | | 971 of 16,659 segments held, and given back when idle |
| Every connection breaks, and is made again | 65 ms | 3,833 frames |
| A nearly empty box restarts, and rejoins | 446 ms | |
| Grace after 100 servers die | 1,021 ms | |

## The last runs on format 5

| what | at | outcome |
|---|---|---|
| 20,000 fresh seeds from 97,000,000 on | `bdca0ee` | One failed, and not by a wrong answer. In seed 97,009,187 a box was accused for a damaged copy of its stamps, which the search does not excuse. |
| The next 5,000, with debug assertions | `c9241e2` | None failed. |
| 5,000 seeds of sectors from 1,000,000,200,000 on | `bdca0ee` | One false alarm of the audit, which is mended. The first 2,000 then passed at `c60a989`. |
| The 391 planted bugs, each against its script, or else 400 seeds or more | `bdca0ee` | Six were missed, and have [scripts that catch them](planted-bugs-that-were-missed.md#after-answers-came-to-wait-for-the-second-follower) now. |
| The table again, with 394 bugs | `c60a989` | All were caught: 291 by scripts, and 103 by the search within 1,500 seeds. Fifteen of those 103 name a script that misses them. |
| The model's 91 planted rules | `bdca0ee` | 85 were caught, and 5 are marked as harmless. One was missed, and is caught by a new large configuration, which passes with the rule (34 million worlds, at `c60a989`). |
| The large models | `bdca0ee` | The other 16 of a bucket, the 6 of the map and those of twins pass. The five random walks pass with 2 million worlds each, a tenth of their default. |
| Each of the six fuzzers, for three minutes on a busy machine | `bdca0ee` | Nothing was found, in 30,000 to 900,000 inputs each. |

Both failed seeds [have been traced](tighter-excuses.md#four-seeds-that-were-traced-later). The last search of a million seeds was of format 4, at `214e4c9`: [9 failed](bugs/six-alarms-of-the-search.md), none by a wrong answer.
Two seeds of a later search [lost an acknowledged write](bugs/a-revoked-lease-hides-a-write.md) to a box that forgot a flushed swap.

### The check of the promises

Format 6 first had one partial run, on an early build with witnesses, and a machine with three to six times more work than cores. Seed 6102 made 938,000 calls and 290 faults in 51 of 59 scenarios, and found no wrong answer.
P21, P22, P25, P28 to P32, P37 and P42 were broken, by refusals, late calls and one unknown write. P21 and P31 met [known issues](../docs/known-issues.md). Load is the likely cause of the others, which has been shown only for P22.
That build lacked exports at one instant, the present rules for clocks, and later fixes.

The last whole run was **on format 5, which had no witnesses**: `c98d89a` with seed 4201. It made 2.9 million calls and 455 faults. 39 promises were kept and 3 broken.

| promise | verdict | |
|---|---|---|
| P1 to P5: crashes, a lost box, power, the medium, an empty disk | kept | |
| P6: an old disk | **broken** | `same-corner` got older values, as it does in about half of all runs. [Witnesses](witnesses.md) address that. |
| P7 to P17: right answers, expiry, clocks, damage, pipelines | kept | |
| P18 to P20: transactions, `WATCH`, scripts | kept | |
| P21: no majority, no answer | **broken** | `two-out`: four gets were refused whose keys had at most one of the two boxes that were out. That fits a [known issue](../docs/known-issues.md), a key that is refused for two boxes of another. |
| P22 to P25: two of three, after a power loss, no failover, meta is down | kept | In this run only: testers have broken P22 and P23 with [known issues](../docs/known-issues.md). |
| P26 to P30: a full pool, collection, deadlines, no failure, hot keys | kept | |
| P31: it heals by itself | **broken** | `same-disk`: two paused boxes ended the mender's term, the third was killed, and one came back old. The pool waited for `trust-disk`. Witnesses address that too. |
| P32 to P37: operations | kept | |
| P38 to P40: outsiders and hostile clients | kept | |
| P41: as Redis does | kept | This run did not meet the [known issue](../docs/known-issues.md) of the lines that two errors name. |
| P42: other settings | kept | Only TLS, etcd and the library are checked. |

**Testers** who had not written the code also attacked `6ab57bc` on real processes, with their own loads and checkers, and then the fixes. They reported 22 bugs, and 16 more in or beside the fixes.
The journal says who found each. The last of them still found new ones, mostly with old disks, so expect more there.

## The search at `2e3d8329`

| what | at | outcome |
|---|---|---|
| 100,000 fresh seeds from 140,000,000 on | `2e3d8329` | **Four failed,** none by a wrong answer. Three have [scripts](three-failed-seeds.md), and one is [open](untraced-failures.md). |
| The 422 planted bugs, each against its script, or else 600 seeds | `218921e7` | Scripts caught 290 and the search 94. 38 were [missed](planted-bugs-that-were-missed.md), and five more on later code. All but `slow-rivals-take-turns` have scripts that catch them now. |

The model's planted rules, most large models and the fuzzers last ran [on format 5](#the-last-runs-on-format-5).

## The check of the promises at `bf15584e`

This run was of `bf15584e` in the dev profile, with seed 5301. Nine scenarios ran at once: for the first third on a machine with up to eight times more work than cores, and then on eight cores.
It made 2.6 million calls and 831 faults, and met no wrong answer and no lost write. It kept 55 of 59 promises. These were broken, all by refusals:

| promise | scenario | what happened |
|---|---|---|
| P22: two of three suffice | `one-out` | Three transactions across tags were refused while a box was out. |
| P30: hot keys | `hot-keys` | 141 racing writes were refused, a [known issue](../docs/known-issues.md). |
| P42: other settings | `etcd` | Seven transactions across tags were refused while menders were out. |
| P54: late boxes | `late` | Three were refused beside a box that was 30 ms late. |

Those four scenarios then kept their promises with two cores each, the same seed and half as long. So the refusals look like the known ones of transactions on busy processors, but they are not traced.

The check can fail. At `f644425`, `sale`, `wake`, `vm-pause`, `creep`, `backlog`, `hot-keys`, `export` and the five short scenarios named `same-…` each break their promise. `same-disk`, `tls` and `etcd` pass there.
The last two and `library` failed when they were given faults that the promises do not cover.
