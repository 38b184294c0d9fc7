# The layout: a hint beside each head

**Problem.** On TCP the cost of an operation is its exchanges. The first design had an 8-byte head and counted on a
cache of heads. But with 15% writes, a key is unchanged between two reads by one server 31% of the time with 16 servers,
and 2% with 400, however popular it is. So the cold path is the one that matters, and there every replica's record must
be read just to learn its rank.

**Chosen.** A slot is 32 bytes: the head, and a checksummed hint with the rank, the key written last and a few flags. A
get reads two slots and one record. A put of a bucket's only key reads no record at all.

Three runs each, alternating, at 6054469, where `PPOOL_TRIAL=no-hints` is the loser (added in 20643fd, removed in 05614ea):

| | with hints | heads alone |
|---|---|---|
| `onsale`, million ops/s | 2.76, 3.15, 3.03 | 1.89, 2.00, 2.14 |
| `onsale-wide` on 24 boxes, thousand ops/s | 166, 195, 187 | 113, 128, 129 |
| its exchanges an operation | 3.75 | 5.0 |

The loser kept the 32-byte slots, so it did not get the benefit of a quarter of the index to sweep.

**Costs.** Four times the index: 64 bytes a key at two buckets a key. And a swap is up to four CASes, not one.

**A wrong guess: that the hint could simply be written.** No verb is conditional on another, so the loser of a race
would overwrite the winner's hint, and on hot keys, where it matters, it would nearly always be wrong. Each word of the
hint is changed by CAS instead ([now only where there are races](fewer-atomics.md)). Head words repeat when space is reused, so a writer also never publishes a head that
the hint it found would vouch for. That was not enough: the simulator found a torn hint that was void, and came true
once the new swap had put its subject back. So the checksum word now ends in the head's check bits, and alone rules a head out.

**Other departures, settled on paper.**

- *Blobs are known by content*, not by view, seq, author and position. Replicas that took different paths can still share
  them, a deadline changes without rewriting the value, and the sweep marks a neighbour's bytes instead of its whole
  old record, so a tag's space does not grow with the square of its keys.
- *A trail of view changes* replaces the list of recent authors, which every put would have had to read and carry. The
  price is `Unknown` for an unanswered CAS that others have built on.
- *Values over 32 KiB are stored in parts*, so segments can be 128 KiB, and 400 servers can each hold one on every box.

**How many buckets.** Two for each key. On half of the machine in closed loop, single runs twice over: one bucket a key did
2.49 and 2.39 million a second, two did 2.58 and 2.50, and sixteen 2.78 and 2.67. A key that shares its bucket costs a get
and a put one more round trip. So the index is a dial between space and speed, and `init --keys` turns it.

A cold get's third exchange went later: see [signposts.md](signposts.md).
