# Three atomics for a put

**This choice has been undone:** [a late copy could hide a write](bugs/late-copy-hides-a-write.md). A put takes twelve atomics.

**Problem.** An overwrite took 9 CASes and an insert 12. Three swap heads, and the rest set the words of the summaries, so that the loser of a race
leaves the winner's summary alone ([layout.md](layout.md)). A card does about 2 million atomics a second, by public benchmarks, so three boxes would take 0.67 million puts.

**Options.**

1. *CAS each word,* as before.
2. *Always write the summary.* A loser then spoils the winner's, and everybody must read the record.
3. *Write it, but use CASes in a bucket where this node has lost a race in the last second.*
4. *Write it once the head's CAS has won.* That takes another frame for each replica, and leaves every new head without a summary for a round trip. Not built.
5. *Squeeze what changes into one word.* The checksum would fall from 50 bits to 37, and the followers would still need a write. Not built.

`sim crowd --round-trips 1000`, one run each, at 0741ba7, where `PPOOL_TRIAL=always-cas` and `always-write` are the losers. Calls done, and their p99 in round trips:

| crowd | 1. CAS | 2. write | 3. both |
|---|---|---|---|
| 300 servers put one key | 101,053; 5.5 | 75,275; 6.8 | 99,679; 5.9 |
| 8 servers, 16 calls deep, put one key | 25,576; 9.0 | 20,258; 11.8 | 24,419; 9.4 |
| 24 servers put one key if it is unchanged | 5,237; 5.4 | 4,141; 7.2 | 5,149; 5.6 |
| 100 servers increment one key | 10,216; 15.6 | 10,062; 15.8 | 10,176; 16.4 |
| 100 servers put 100,000 keys, by Zipf's law | 24,993; 7.8 | 24,144; 8.8 | 24,572; 8.1 |

**Chosen: 3.** Always writing costs a hot key a fifth to a quarter of its puts. Option 3 costs up to 5% in these short runs, for each server's first lost race.

**Over TCP** a put sends 3% fewer bytes, and no gain in speed could be shown. The machine was busy, and the runs differ by more than the options do.
Thousand overwrites a second on four cores, alternating:

| | | | | | | |
|---|---|---|---|---|---|---|
| CAS | 196 | 184 | 206 | 155 | 86 | 128 |
| both | 262 | 180 | 212 | 125 | 147 | 150 |

**What a call asks of the cards,** on a quiet server, for a bucket with one key. [A test](../crates/sim/src/scenarios/costs.rs) holds today's figures. Each frame also reads the epoch.

| | frames | round trips | atomics | requests, if visible is durable | fences | requests, with flushes | fences | of which a call waits for |
|---|---|---|---|---|---|---|---|---|
| get | 2 | 2 | 0 | 4 | 0 | 6 | 2 | 2 |
| overwrite or insert | 6 | 3 | 3 | 16 | 0 | 26 | 9 | 5 |

A fence costs a round trip, and all calls in a frame share it. Taking and returning a segment adds two atomics on its box.

**Wrong guess: that a reader could put a spoiled summary back.** It has just read the record, so it knows the words. But the summary names a head, and heads
repeat when space is reused. [The model](../crates/model/src/summary.rs) finds 18 moves after which the summary of a record's earlier life vouches for a new one.
A swap is safe from that, since its segment is not swept until it has landed. So only a swap mends a summary: a copy that has lost swaps its follower's state in again.

**Wrong guess: that the summary could be staged with the record.** Staged writes go to the front of their frame, so each get of a hot key in the same frame would find a
summary without its head. The write stays beside its CAS. Its flush is *grouped* with the head's, or a disk would sync once more for each swap.

**What it costs.** A loser may leave the *primary* without a summary until the scrub comes by, or the next write, which then takes one more round trip. Gets ask the followers.
Until then the summary cannot say what the replica held, should its head or record be damaged. At first the scrub did not mend summaries, and one lost race kept it from ever resting.
