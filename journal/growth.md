# An index that grows

**Problem.** The index had one size for life. A pool with more keys than `--keys` got slower with each, and at about 2,000 times as many it refused puts.
Nobody knows the number of keys beforehand.

Two things had to be decided: how a bucket splits, and where the new slots lie. These options were weighed on paper, and only the chosen ones were built.

## How a bucket splits

| option | why not |
|---|---|
| Treat it as a move | All three positions change at once, and a child has another primary. |
| Each state says how deep its bucket is, as in extendible hashing | Every call would have to check that, and a summary has no bit left. A folded head has none either. |
| Let the child point to the parent's values | A sweep can read the child before its birth and the parent after it has dropped them. |
| **A layer above buckets, with generations** | Chosen. |

A doubling begins a generation, so a step with an older map stops by the rule that it already has. The child is made by an ordinary write.
So repair, catching up and moves needed no new rule, and once the map says that all children are born, no call checks anything.

Behind fences, a parent whose three replicas agree is frozen without a write. That saves one write of about 2.4 for each bucket. It also leaves
a value inside its record, where a get needs no further round trip.

`crates/model/src/growth.rs` runs these rules on a parent, a child and a counter. The eight rules under "Growth" in `planted/rules.toml` each remove one, and the model finds all eight.

## Where the slots lie

| option | why not |
|---|---|
| Reserve the largest index at `init` | That is what a large `--keys` does. It costs a pool of large values up to a third of its space. |
| Any segments, with a directory on each box | Every server must fetch and cache it, and one flipped bit in it makes an empty bucket answer for a full one. |
| **The end of the heap, at addresses that follow from the level** | Chosen. The price is moving the records that lie there. |

A directory would not have saved that price: holes are reused in place, so a pool that has run for a while has no empty segment anywhere.

## What went wrong on the way

- **A child was first born by one write.** In seed 505 of that build a pool filled in the middle of a doubling, and half of a large bucket then fitted nowhere. Its keys
  could be neither read nor deleted, for good. Keys now move in rounds of about 64 KiB, and the parent drops each round before the next.
- **Two levels shared a segment,** so a level could be added without holding any, and nothing kept two menders apart. Each level now has segments of its own.
  A mender also reads the level again once it holds them: one that had slept would otherwise empty the slots that its successor had filled.
- **Each box decided alone whether it had room.** An empty box then gave space to a level that the full ones could never follow, and a drain to it never began.
- A location hint can point to where the index now is. That is harmless, like any wrong hint, but the audit had to learn it.
- A scan that walked the buckets in order would list a key twice, in the parent and in the child. The cursor now keeps the level at which its partition's walk began.

## Measured

`workloads/growth.toml`: 500,000 keys of 64 or 256 bytes, in a pool made for 10,000. It was a development build on four cores of a busy machine, with all three
boxes on one core, so compare only within a row. No call failed, and no answer was wrong.

| time after the load | grown, thousand ops/s | made for these keys | ratio |
|---|---|---|---|
| 30 to 40 s, probably still growing | 207 | 323 | 0.64 |
| the same again | 298 | 366 | 0.81 |
| 55 to 65 s, growth over | 395 | 461 | 0.86 |

Each row is one run of each. In the last, five doublings took 41 s, and the fifth split 21,000 buckets a second. The grown pool then had 1.3 buckets for each key, where
the other has 2. Loading took three times as long, and the slowest call during growth took 170 ms. A pool made for 10,000 keys also took 2 million with no failed
call, but was still growing when that run ended.

**Not measured:** 50 million keys, which at this rate would take about 50 minutes; the 2 ms limit during growth; and what the new checks cost a pool that never grows.

## Limits

- All workers split now ([earlier-scale.md](earlier-scale.md#on-separate-machines-before-the-jobs-went-in-bulk) has two larger runs). But it is still one level at a time, and each level copies half of the data. A pool that is far too small would do better to jump several.
- The partitions of a batch are neighbours, and so share their boxes. In a large pool a batch should be spread over all of them.
- All boxes have the same level for all their arrays, and the pool is judged as a whole. Keys that crowd into a few partitions do not make it grow.
- It never shrinks, and the number of partitions stays as it was.
- `recover-map` forgets later maps. If those had doubled the index, the keys that moved are lost with them. Their buckets stay on the boxes, and
  a reader showed that the next doubling would take them for born, and lose later writes too. So a pool whose map was recovered never doubles again.
- A split leaves garbage. At first the mender split at any cost, and with meta down it used up every reserve, so gets were refused. Now it begins only
  the partitions that the free list has room for, and takes no reserve for copies of values.
