# Rounds: agreement without a primary

**Problem.** A put took four round trips, 35 verbs and 12 CASes, and a get heard three boxes. One passive primary gave the ranks. A primary
that forgets can give one twice, so twins, vouchers, the roll and titles made up for that, all outside `protocol`.

**Choice.** Each seq is decided by rounds of parallel swaps, as in Fast Paxos with a fast quorum of all three. The rules are in
[`agreement.rs`](../crates/protocol/src/agreement.rs). A put is a look and one swap, with 3 CASes. A get hears two boxes.

## Options

| question | taken | not taken, and why |
|---|---|---|
| How does a step learn that another has done without a box? | Two words for each zone, changed by plain writes. Their XOR is the calm, and it must be equal on the boxes that are heard. | One word with a mender's token, CASes and two graces. A grace takes up to 250 ms and revokes late leases, and a write that races a CAS may be lost. Equal calms also make the stale word of a reused array harmless. |
| What shows a commit in the slot? | A mark of three words, written after the commit, with no id. The slot keeps its 32 bytes, and the location hints' 8 go. | A slot of 64 bytes with the id. Only an author in doubt needs that, and it can read the record. |
| A late mark, and a head word that is used again | A swap wipes the mark first, if its lease has taken space since it read the slot. | A second grace in each sweep, which would double the wait of a full pool. |
| A child's versions must go on from its parent's | The birth has the next seq, and names a *leap* for the state after it. | A birth at the parent's seq: rivals see different ones, and the highest overrides a committed state. An offset in each mark and folded head has no room there. |
| A get on a bucket that changes at every round trip | It follows the mark to a head that has just been replaced. | To wait for three equal heads, which a far reader may never see. |
| Rivals | A server that has lately lost in a bucket swaps one replica first. | Always all at once: a split race takes two more rounds. |

## Wrong guesses

The model found five holes in the first rules, within half an hour ([model.md](model.md)). Three were savings that had seemed safe on paper.

- **A pair that agrees in round 0 need not seal before its firm round.** A box that goes back then lets two states be firm. So a write by a pair
  seals twice. This is the design's main cost ([pairs.md](pairs.md)).
- **A calm commit may come in any round.** Only round 0 is safe beside an old disk.
- **A parent is frozen by a fence, if all three are at rest.** A step of the new generation can still finish an old proposal. Each split now writes its parent.
- **Three votes are enough, whenever they were heard.** A box may go back between two of them, take a rival, and win the pair's tie.
  The first repair was a fixed bound: all three answers within 20 ms, and no proposal through a younger connection. That cost each write a round trip
  on slow networks, where 3.1% of a crowd's increments failed against a limit of 2.5%, and it held writes back after each new lease.
  An id now carries the age of its youngest connection, the answers must come within that age, and the senior wins a tie. That costs nothing on a connection that is older than a write takes.
  It still rests on the pace of the author's clock: a machine that is paused with its clock, for longer than its connections' age and between two frames of one write, gets past it.

Readers that asked all three boxes at each look for a mark took 10.5 exchanges a get beside 300 late writers. Watching one replica made it 9.3, and passing over unmarked heads 7.2.
In shorter runs that took 7.9, longer pauses gave 7.0, a wary writer that begins at the last position 7.2, and both 5.6.
Writers must still watch all three, or they swap on heads that are out of date.

A claim that stood still for 8 round trips counted as left behind, but an attempt now waits for a mark, and beside a frozen box for two seals. With 12, and 32 while a box is out,
the crowds' tests pass. Other pauses for writers each failed one of two of those tests, so the margin is thin.

## The gate

The model and the random search pass, and the check of the promises found no wrong answer that rounds cause. A race for a seat is served as well as before.
The writes' p99 falls at 400,000 calls a second, but not near the limit, so **the library's goodput has not risen, and may have fallen**. While a box is out the p99 is twice what it was.
Rounds stay, for their median write, their holds, and rules that the model runs. The tail of hot keys and the pair's two seals are what is left to do.

Each pair of commits ran in turn, three times, in release builds on one 32-core EPYC guest, over loopback and on tmpfs. Each cell lists the three runs in order.
`ppool bench` checked every answer of its loads. Each library was driven by its own binary.

### 1. Rounds (8385857) against their merge base (fb3b5fa), on a very noisy host

**The processors waited for the host for 5 to 18% of the time, so neither commit held a p99 of 2 ms at any useful rate.** Only the base's third run was under 11%.
The counts say more than the times. No answer was wrong.

| | before rounds | rounds |
|---|---|---|
| processors waiting for the host, % | 16, 18, 5 | 15, 11, 11 |
| `onsale`, library, 300,000 keys: goodput, thousands a second | 0, 0, 2.5 | 0.1, 0.1, 0 |
| the same in a closed loop, 1 s | 406, 570, 942 | 692, 554, 1,179 |
| at 400,000 a second, for 5 s after 2: read p99, ms | failed, 342, 35 | 321, 103, 258 |
| write p99, ms | failed, 518, 66 | 489, 156, 312 |
| calls that the load dropped as backlog | 113,700, 19,333, 0 | 19,554, 0, 5,206 |
| `cpu_us_per_op`, polling included | 47, 50, 68 | 58, 61, 56 |
| proposals, thousands | 232, 239, 280 | 231, 250, 239 |
| view changes; later rounds, thousands | 1.6, 2.3, 2.8 | **214, 228, 218** |
| lost races, thousands | 33, 33, 28 | 19, 19, 20 |
| suspicions | 104, 135, 222 | 363, 373, 285 |
| one call at a time through a gateway, `up`'s defaults: median GET, µs | 160, 187, 196 | 199, 186, 170 |
| the same, SET | 309, 403, 391 | 184, 185, 153 |
| with a pinned thread on each core: GET | 73, 97, 102 | 89, 117, 90 |
| the same, SET | 197, 233, 254 | 173, 217, 215 |

300 library servers with one call in flight each (`hot-key.toml`, phases of 2 s). For seats, all get one absent key and put it if unchanged, with a time to live,
and the key moves every 50 ms (3 s). **No call failed on either commit.**

| 300 servers | | thousands a second | write p99, ms | longest stall, ms | frames a call |
|---|---|---|---|---|---|
| spread keys | before | 81, 91, 172 | 57, 48, 18 | 209, 143, 71 | 4.4, 4.3, 4.3 |
| | rounds | 123, 134, 127 | 34, 26, 32 | 153, 114, 195 | 5.0, 5.1, 4.9 |
| gets and puts of one key | before | 64, 58, 91 | 55, 71, 36 | 447, 225, 104 | 7.6, 7.5, 7.1 |
| | rounds | 51, 62, 49 | 49, 31, 45 | 189, 110, 151 | 10.0, 10.4, 10.9 |
| puts of one key | before | 17, 24, 30 | 107, 79, 43 | 321, 351, 222 | 23, 22, 22 |
| | rounds | 31, 36, 27 | 51, 35, 46 | 131, 126, 115 | 13, 15, 18 |
| one counter | before | 3.6, 4.1, 12.1 | 359, 260, 91 | 614, 637, 206 | 49, 72, 27 |
| | rounds | 2.3, 4.3, 4.5 | 480, 287, 342 | 859, 520, 580 | 89, 67, 64 |
| seats, about 300 calls for each | before | 6.1 (paced) | 228, 68, 3.4 | 400, 151, 27 | 24, 22, 18 |
| | rounds | 6.1 (paced) | 68, 35, 27 | 136, 102, 57 | 14, 16, 16 |
| seats, closed loop | before | 25, 23, 41 | 90, 108, 28 | 282, 395, 107 | 20, 20, 17 |
| | rounds | 29, 34, 32 | 60, 42, 51 | 191, 145, 169 | 17, 18, 18 |

### 2. Rounds (2a760a4) against their merge base (339ca15)

The first two pairs of runs had a quiet host, and the third did not. No answer was wrong, and no call failed but for the backlog of `holds`.
**Rounds gain no goodput, have twice the p99 while a box is out, and a get across zones takes a round trip more.** They are faster at a fixed rate and in closed loops.

| | before rounds | rounds |
|---|---|---|
| processors waiting for the host, % | 0.1, 0.2, 1.2 | 0.1, 0.2, 2.5 |
| `onsale`, library, 300,000 keys: goodput, thousands a second (probes of 1 s) | 508, 496, 272 | **382, 480, 1.5** |
| the same in a closed loop | 1,366, 1,426, 1,436 | 1,605, 1,636, 1,329 |
| at 400,000 a second, for 3 s after 5: read p99, ms | 1.17, 1.01, 1.73 | 0.68, 0.64, 3.10 |
| write p99, ms | 2.01, 1.65, 2.97 | 1.62, 1.36, 5.37 |
| the same in the 3 s before | 1.79, 1.73, 2.83 | 1.58, 1.38, 5.01 |
| median write, ms | 0.72, 0.68, 0.76 | 0.45, 0.42, 0.57 |
| `cpu_us_per_op` (polling threads fill their cores, so it tells nothing at this rate) | 72, 72, 71 | 71, 71, 70 |
| view changes; later rounds, of about 178,000 proposals | 0, 0, 0 | 6,572, 5,203, 9,503 |
| lost races | 11,057, 9,986, 12,284 | 12,076, 10,151, 14,904 |
| seals | | 0, 0, 723 |
| suspicions | 0, 0, 0 | 0, 0, 16 |
| `holds.toml`, 300,000 keys, 5 s after 2: thousands a second of 900 offered | 596, 536, 501 | 826, 818, 748 |
| the servers' processor time for each of those calls, µs | 20, 22, 24 | 15, 15, 16 |
| 300 servers on one counter, 2 s: thousands a second | 65, 73, 26 | 69, 87, 74 |
| their p99, ms | 8.8, 7.1, 50 | 9.9, 6.7, 7.5 |
| their longest stall, ms | 23, 22, 115 | 38, 13, 30 |
| `bench-table trips`: round trips for a pipeline of ten SETs | 41.9, 41.8, 41.6 | 29.7, 29.3, 29.5 |
| `bench-table zones`: purchases a second (aim 5,000) | 28, 29, 30 | 41, 34, 48 |

`onsale` through the library on three boxes, for 4 s after 2, with `--fault kill@3.2` or `freeze@3.2+2`. The rate is 70% of that run's own goodput, so it differs.
The last run of rounds found next to no goodput, and took 364,000.

| | before rounds | rounds |
|---|---|---|
| thousands a second | 356, 347, 191 | 267, 336, 364 |
| a box killed: the worst second's p99, ms (aim 4) | 8.2, 5.5, 3.9 | **7.1, 8.8, 18.1** |
| the next second's | 3.7, 3.6, 2.9 | **7.1, 8.2, 16.8** |
| a box frozen: the worst second's p99, ms (aim 4) | 4.1, 11.4, 3.1 | **8.0, 7.7, 8.9** |
| the next second's | 3.1, 3.6, 2.6 | **7.4, 7.3, 8.9** |
| killed: proposals, thousands | 213, 204, 113 | 154, 189, 200 |
| view changes; later rounds, thousands | 15, 15, 9 | 113, 142, 154 |
| seals, thousands | | 233, 296, 303 |

"The next second" is the one after that in which the fault began. While the box is out, each write takes a second round and about two seals.

Round trips with one box near and two 20 ms away: a call's time over 20 ms, through a gateway, from 2 s after the pool first served. Each figure is the median of seven keys,
and each reply was compared with the expected one. The GET is a key's first after its SET.

| | before rounds | rounds | rounds' fastest call | aim |
|---|---|---|---|---|
| GET | 1.1, 1.1, 1.1 | **2.1, 2.1, 2.1** | 1.0 | |
| SET of a new key | 3.1, 3.1, 3.2 | 3.2, 3.2, 3.2 | 3.1 | 2 |
| SET again, 3 s later | 3.2, 3.3, 3.2 | 2.2, 3.2, 2.2 | 2.1 | 2 |
| a hold | 3.1, 3.2, 3.2 | 3.2, 3.2, 3.2 | 2.1 | 2 |
| INCR | 4.2, 4.2, 4.2 | 3.2, 3.2, 4.2 | 2.2 | 3 |
| EXPIRE | 4.2, 4.2, 4.3 | 4.2, 4.2, 4.2 | 3.2 | 3 |
| MULTI on two keys | 9.3, 9.4, 8.5 | 8.4, 7.5, 8.5 | 5.3 | 7 |

The mender was as far from the boxes, and may not have calmed all zones so soon. That was not checked, and holds for `trips` too.

### 3. 52da3ff against 0f18815 and Valkey 9.1.0

These are the rows `onsale cluster peak pipelines lone` of `scripts/bench-table --seconds 1 --keys 300000`, with 14 cores for the load and 18 for the store.
They compare all changes between the commits, and not rounds alone. Valkey had one copy, and for pipelines only its layout with three I/O threads was run.
No answer was wrong, and no call of a closed loop failed. **The library's goodput is lower than at 0f18815.** The host was never quite quiet, which every goodput shows.

| | 52da3ff | 0f18815 | Valkey |
|---|---|---|---|
| processors waiting for the host, % | 1.3, 0.7, 0.5 | 0.8, 2.2, 0.9 | within those runs |
| `onsale`, library: goodput, thousands a second | **373, 284, 477** | 489, 7.9, 544 | |
| the same in a closed loop | 1,504, 1,371, 1,605 | 1,505, 1,136, 1,515 | |
| `onsale-wide`, cluster clients: goodput | 146, 124, 65 | 6.8, 33, 0 | 374, 498, 444 |
| the same in a closed loop | 309, 351, 315 | 248, 271, 306 | 586, 611, 590 |
| 400 clients with 32 in flight | 473, 499, 471 | 345, 291, 307 | 1,518, 1,451, 1,753 |
| one call at a time, `up`'s defaults: median GET, µs | 123, 101, 112 | 446, 489, 416 | 53, 33, 34 |
| the same, SET | 125, 120, 151 | 1,327, 1,507, 1,229 | 36, 36, 36 |
| with a pinned thread on each core: GET | 62, 59, 60 | 94, 95, 69 | |
| the same, SET | 146, 137, 154 | 283, 258, 225 | |

The writes' p99 sets the library's goodput on both commits. Near 480,000 a second (one probe each), rounds have a median write of 0.49 ms against 0.78, and a read p99 of 0.86 against 1.13,
but the same write p99 of 1.9. There 7% of proposals lose a race on both. Rounds take a later round for 4%, with no seal and no suspicion.
So the tail is probably that of hot keys, and not of calming. It was not traced.

300 library servers, as in the first table, with phases of 1.5 s. No call failed. In the runs marked †, boxes were suspected 575 and 679 times, and in all others once at most.

| 300 servers | | thousands a second | p99, ms | longest stall, ms (aim 50) |
|---|---|---|---|---|
| seats, about 300 calls for each | 52da3ff | 6 (paced) | 2.7, 0.9, 1.1 | 12, 4, 15 |
| | 0f18815 | 6 (paced) | 1.3, 1.4, 1.2 | 4, 4, 4 |
| seats, closed loop | 52da3ff | 45†, 60, 55 | 24†, 10.0, 10.5 | **101**†, 24, 22 |
| | 0f18815 | 50, 50, 48 | 11.8, 11.8, 12.9 | 21, 20, 21 |
| gets and puts of one key | 52da3ff | 79†, 96, 100 | reads **20†, 10.0, 10.6**; writes 21†, 8.7, 8.6 | **67**†, 20, 23 |
| | 0f18815 | 112, 111, 111 | reads 5.2, 5.5, 5.3; writes 7.2, 6.9, 7.8 | 14, 13, 16 |

Not measured: 2 million keys, the ceilings, `bench-table holds` (`onsale-holds`), Valkey with `WAIT`, a late box, an uneven network, and faults at 52da3ff.
