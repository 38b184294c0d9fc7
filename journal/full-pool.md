# A full pool, and a full bucket

Compaction, which this page relies on, has since [given way to pieces](values-that-change-size.md).

## Deletes were refused for good

`EXPIRE` drew on the reserve for deletes and gave nothing back. Small deletes do nearly the same: each cuts a small record out of a large hole and
frees a small hole elsewhere. The sweep counted those crumbs as a full reserve, so the next delete in a large tag found no hole, for ever.

| option | |
|---|---|
| Delete in place | Not built. A record never changes once a head names it, and readers rely on that. |
| Refuse all puts while the reserve has no large hole | Not built. Without a mender, a pool that is half empty would take no put. |
| **Keep everything else out, and let compaction restore it** | Chosen. |

- Only a change that shrinks its bucket uses the reserve for deletes. Half of the old reserve is now the mender's, which catch-up may fill for good.
- Crumbs count for a quarter of their bytes in a reserve, so puts leave enough of them to join.
- When large holes run short, compaction empties the emptiest segments into the last reserve, which deletes cannot reach. It waits for a sweep
  after each round, so that it cannot drain that reserve while meta is down.

Of 1,500 seeds of the simulator, 4 ended with "a full pool refuses a delete" before, and none after. 8,000 more showed two
of another kind: a server gave the reserve of one box back before it had found room on the next, again and again. It now keeps one for 16 round trips.

**Left.** After a burst of deletes that outruns the sweep, a delete in a large tag is refused until compaction has made a hole. That takes meta, a
mender and some passes of the scrub. It is tested, not proved: moving a blob rewrites its bucket's header, which takes room too.

## `OOM` in a pool that was mostly free

We guessed at the reserves. It was the blob that is written behind its record's header. It outlives that header, and so leaves a hole of exactly the
header's size, which is too small for the next header of a growing bucket. A header of more than 1 KiB now has no blob behind it.

`MSET` of one-byte values into boxes of 64 MiB with `--keys 1024`, one run each:

| | keys before the first `OOM` | free then |
|---|---|---|
| before | 214,000 | 67% |
| after | 402,000 | 38% |

## A tag's limits

A tag holds 256 keys and 8 MiB of values, which is at most 511 entries of a bucket's 1,024. So any two legal tags fit in one bucket. With 16 MiB they
would not. A write drops its bucket's expired keys before the limits are judged.

## Noise in a segment word

It passed 3 times in 100, because a held word was all key and a ready word mostly the checksum of its list. Every word now has a check of 20 bits.
Coarser sizes would have made room for that, but exact free bytes are what tells a sweep that a segment was used meanwhile. So the list got its own
checksum, and the word a nonce of 10 bits, under rules by which no other list can match (`layout/src/segment.rs`).
