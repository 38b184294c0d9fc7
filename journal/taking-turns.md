# Taking turns at a hot bucket

**Problem.** With no fault, some increments of hot counters ended unknown, and servers stalled for up to 1.9 s.

`cargo xtask sim crowd` runs many servers on a few keys in virtual time, so what it shows is never a lack of CPU. Waits
below are in round trips, from single seeds. The real runs had four cores of a busy machine, where equal runs differ by up to half.

## What was wrong

1. **A saturated thread never learnt its round trip.** A late tick judges no box, which is right, but it also skipped the estimate.
   With every tick late, a server took a round trip of 33 ms for one of 0.2. It withdrew its posts and deposed its combiners before either
   could have answered. The simulator could not show this, since its threads are never late. We found it last, after the crowds looked well
   and the real run failed just as before.
2. **Combining began too late.** It waited until the shared pause had grown past 24 round trips, and that ramp was the stall. An
   increment is now posted after two lost races. Three or four did no better.
3. **A combiner outlasted its posters.** It went on racing, or waiting for a sweep, after they had given up. It now gives the increment back in time.
4. **The pause outlived the crowd,** falling by one level a write. A writer that finds the bucket idle now cuts it in proportion.
5. **Some writers starved.** Nobody backs off from absorbed puts, so an update beside them won by luck alone. After two lost races a
   writer now claims the bucket with its age, and younger ones stand back. A call that changes nothing no longer waits for its batch to win.

| crowd | slowest call before | after |
|---|---|---|
| 300 servers, one counter | 1,374 | 58 |
| 100 servers with 8 calls each on 30 counters, deadline 333 | 333, and four failed | 168 |
| 60 servers on a counter, and one that updates its neighbour: that one | 371 | 40 |
| 300 servers update one key | 6,231 | 2,703 |
| 100 servers put and update one key: the updates | 2,002 | 1,511 |
| the same: the puts (p99) | 65 (12) | 68 (55) |

The last row is a price: puts now stand back for updates that used to starve.

**What is left.** A bucket has a capacity. An update takes a turn of four or five round trips, and no other server can make it. So 24 servers that all keep updating
one bucket wait about 110, and with a deadline of 133 a few in a thousand fail. A pause of one, two or four round trips for those who stand back made no
difference to that, nor did the share of its age that a finished claim leaves behind, as long as it leaves some. Only a home cures it.
Two counters may still share a combiner's word, about one pair in 2,048, and the second then waits some tens of milliseconds.

**Tried first: a knock** (632ec15), a word that only told a chain to stop. A server that looked, read and swapped back to back still left no gap,
and its rival waited 341. A pause after each knock cured that case alone.

## The shared pause is gone

**Problem.** We had only run very large crowds of updates, and small ones beside puts. A few gateways that all run a script on one key are a small crowd of
updates, and there some calls waited for more than a thousand round trips. The pause in the state overshot: one unlucky winner could lengthen it 2.4 times,
and whoever drew a long pause slept through its fall.

Servers that all keep updating one key, for 3,000 round trips. Each cell has the longest wait in round trips, and the swaps for each call, from the worse of two seeds.

| servers | 8 | 24 | 60 | 300 |
|---|---|---|---|---|
| a shared pause, and claims only while it is short | 1,298 | 1,323 | 1,680 | 2,730 |
| the same, but it rises by one level at most | 162, 1.9 | 1,288, 2.5 | 1,865, 3.4 | 2,389, 8.3 |
| claims alone, looking every round trip or two | 51, 1.9 | 117, 3.3 | 240, 5.9 | 907, 22 |
| claims alone, sleeping until one's turn is near | 60, 1.6 | 164, 2.1 | 358, 3.0 | 1,273, 13 |
| **the same, with up to a quarter of each wait discounted at random** | 62, 1.7 | 183, 2.2 | 364, 2.8 | 1,456, 5.9 |

The first row took 1.7 to 4.7 swaps. The discount matters because a crowd that comes all at once has one age, and so no order. The price is exchanges in the largest
crowd: 116 for each call, where it was 54. In return the state carries no advice but one bit, and `back_off.rs` is deleted. Its last commit is c22a774.

**A mistake on the way.** At first every call slept until its turn was near. The on-sale's write p99 through the library then doubled, and in the simulator it went from 11 round trips to 27. A put
usually needs no turn, so a batch with a put in it looks every round trip or two, as before.
Now that no sleep outlasts a claim, `puts_do_not_sleep_until_a_turn…` passes without that rule too. It still limits what puts wait. The rule itself has `a_put_that_stands_back_ends_soon_after_it_is_overtaken`, and two planted bugs.

## Hot keys on a slow network

The failures below have [since been traced](bugs/hot-keys-fail-with-no-fault.md).

On 48 machines, with a round trip of about 7 ms, 24 gateways race for the hottest keys. A few calls then miss their deadline with no fault, and a connection's other writes wait
behind the slow one ([figures](earlier-benchmarks.md#on-separate-machines)). In single runs the on-sale did 583 thousand calls a second, 562 without its increments, and 1,100 without
its conditional writes. So those are the slow ones. With even delays the simulator shows nothing of this. With late frames it shows a part:

    cargo xtask sim crowd --servers 48 --depth 20 --keys 20 --late-one-in 10 --boxes 12 --round-trip-us 4000 --round-trips 600 --acts put,...

| the on-sale's writes, one seed | puts done | their p99, round trips |
|---|---|---|
| as it is | 27,700 | 51 |
| without sleeping until one's turn | 27,500 | 39 |
| with every summary set by CAS, as [before](fewer-atomics.md) | 32,600 | 37 |
| with a late box probed every 2 ms, as [before](measuring.md) | 30,500 | 43 |
| all three undone, and no discount | 36,000 | 28 |

So three changes that each won elsewhere each cost something here. Not yet tried: summaries by CAS over TCP; a quick first probe; answering a false condition from a state that
is not yet committed, once it is; and passing a contended key's writes to one gateway, which would end the race.

## One server with all the calls

A batch that has waited for its turn inherits what the batch before it had heard, and swaps at once. To the boxes the two are one slow step, which
the model already allows: a writer there may wait for any time between hearing and swapping. Batches copy in order. Otherwise they
would race each other on the followers.

Thousands a second on one thread, load generator included. Three runs each, in random order, with the switches of df2010e.

| | before | now | now, without chains |
|---|---|---|---|
| increments of one key, 600 in flight | 249, 386, 391 | 634, 931, 782 | 421, 646, 538 |
| 85% gets and 15% puts of one key: the write p99, ms | 1.9, 2.0, 1.6 | 1.0, 1.0, 1.7 | 1.6, 2.2, and one disturbed run |
| `onsale`, one server, 100,000 keys | 115, 209, 244 | 249, 297, 205 | 142, 180, 224 |

The aim was a million increments. Other read-modify-writes take the same path, and were not timed.

**Not built: a third round trip for writes that read a value.** It needs the record's address before the look, and a server can remember
that only for warm keys. The slowest 1% of writes would still be cold ones, with four.

**CPU for each call.** The profile is flat. Checksums are now made only for the values that a batch leaves, and a write's task holds one step and not two.
We could not see either in `onsale` through the noise.

## Which speed-ups still pay

None could go. The same runs, thousands a second:

| | where it gains most | with | without |
|---|---|---|---|
| absorbing | 300 servers put one key | 4, 13, 13 | under 1, and calls fail |
| watching | the same, exchanges for each put | 14.3, 5.6, 5.3 | 8.7, 8.1, 14.9 |
| combining | 300 servers on one counter | 14, 15, 16 | under 1 with failures, 2, 2 |
| location hints | `onsale-wide`, 100 servers on 6 boxes | 26, 22, 27 | 13, 16, 14 |
| shared reads | one server, one key of 4 KB | 435, 421 | 288, 292 |
| the cache | one server on `onsale`: its CPU as a multiple of the generator's | 8.1 to 9.5 | 11.5, 11.8 |

- Watching's first run was disturbed. Its swaps for each put are plainer: 0.06 to 0.13, against 0.55 to 0.65.
- Shared reads gain nothing with values of 256 B, nor on `onsale`.
- The cache's gain did not show in the throughput of one server (249, 297, 205 against 194, 324, 285). It stays for [its earlier case](mechanisms-that-pay.md).
- **Backing off cost** the hot counter a third (14, 15, 16 against 23, 18, 26), so increments and puts no longer back off. It stays for updates, for which
  we did not measure it again.
