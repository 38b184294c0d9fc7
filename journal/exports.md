# An export is the pool at one instant

## The problem

The first export wrote each bucket as it was when its turn came. With transfers running, restored accounts had a total that they never had.

The second kept transactions whole. A coordinator looked for the export's notice before its commit and marked its tags, and the export read those again,
at last under a hold on new transactions. Plain writes left no marks. So a client that wrote a debit, and only then its ticket, was restored with tickets that had no debit.
It also cost every transaction a round trip while no export ran, and the file had to be written twice.

## Two options

**Copy again what has changed.** Every write marks its bucket, the export goes round until few marks are left, and reads those while writes are held.

**Keep the versions from before a cut.** The first write of an entry after the cut keeps the old one in its bucket. The export reads once.

The second export's reader is the one that would copy again, so its rate was measured: a release build, 200,000 keys of 200 bytes, three boxes and two servers that only put.
All of it ran on four cores of a machine with a load of about 48 on 32, once each, so the figures are rough.

| writes | their peak | offered | the export's first round | keys read a second |
|---|---|---|---|---|
| none | | | 5.7 s | 35,000 |
| uniform | 22,000 a second | 11,000 a second | 8.9 s | 22,000 |
| Zipf 0.99 | 25,000 a second | 12,600 a second | 11.0 s | 18,000 |

The load ended 6.5 s into each export, so those rates are too high. Computed from them, uniform writes leave each round half of the last one's keys at best. That is about seven more rounds, and
nearly twice the reading, before one fits in 100 ms. With twice the servers at the same rate each, the rounds never shrink to that.

Keeping reads each bucket once, so by that reader's rate it takes as long as the first round. Its own time under load, and what it costs the writes, have not been measured.

Copying again ends only if the export reads faster than all servers together write. Each round takes the last one's time multiplied by the ratio of the two rates, and the last
must fit in the hold. That ratio gets worse with each server that is added. The hold must also reach every server and drain its writes within 100 ms, while an idle server
looks at the boxes only every 250 ms. Keeping needs no such race, and a reader needs only the cut's id, so partitions can go to any number of threads. It pays with room:
one old value for each key that changes during the run. So it was chosen. Marks for plain writes were not built.

## Choices within it

| question | chosen | not chosen (argued, not built) |
|---|---|---|
| Where is the old version? | In the bucket's state, sharing its blob. Copies, splits, the sweep and the scrub need to know nothing. | A log of old heads on each box: the export must drain it as fast as all servers write, and must stop the sweep meanwhile. A copy of the value: twice the bytes written. |
| How does a write learn of the cut? | With the epoch, in the read that fetches the shown map. It sends no verb while no export runs. | A look before each write, as coordinators had: a round trip for ever. |
| How is the cut one instant on many boxes? | Writes read the notice on a quorum, and wait for the one round trip in which the export closes it on all boxes. | To hold all writes for a grace: one paused server makes that a second, or healthy ones are revoked. A key as the flag: every write would need that key's boxes. |
| A write that has read "not yet", and is then held up? | It has set a guard, as one that reads the time does. So a later reader sees it or makes it lose. | Nothing: a get after the cut then misses a write that the export has. |
| Transactions? | Their entries are kept like values, and the export reads the decision at the cut. | Marking a decision with its side: whoever applies an intent would have to know of exports. |
| Too little room, or too long a record? | The export fails. | Refusing the write. |

A kept entry has the bits of a staged one of kind 3, because an entry has no spare bit. The cut's id and what the entry was first took the place of its version, which no export file has.
A test of guards, which compares the versions that all kinds of reader see, failed for that. They take the place of the tag's hash instead, of which a split needs only 30 bits. That leaves 29 for the id,
which has to differ only from those of exports whose entries are yet to be dropped.

A wrong guess: nodes took an export for dead after the time in which they hang up on a box. In the simulator menders have 60 ms for that, and ended exports that had only napped. It has a setting of its own.

## What is left

- A write from before the announcement that lay on one replica alone was listed here as harmless. It [tore exports](bugs/export-holds-half-a-transfer.md).
- A box that restarts does not count again, so an export of hours fails if two boxes of one partition restart in turn. It could be given the notice and a grace, and count from the next confirmation on.
- Writes also keep for partitions that have been read already.
- One thread reads.
