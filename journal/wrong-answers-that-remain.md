# Wrong answers that remain, and why

Eight known issues could lose data or give a wrong answer. Four are [fixed](#the-four-that-are-fixed). For each of the others we looked for something in reach that tells the bad history from a sound one.

## No design tells these apart

**`recover-map --lost` beside a box that has forgotten a move and its slots.** The write was on two boxes. One is given up, and the other has silently lost the deed, the owner word and the slots.
The bytes in reach are those of a pool in which the move was never begun and the write never made. There the command must serve the older value, or `--lost` would open nothing.
This is the [limit](../docs/guarantees.md) on a write of which no box in reach has a trace. It stays among the known issues because the command's own words do not lead one to expect it.

**A disk that a restore neither put back nor named.** Copies of running boxes are taken at slightly different moments, so one may have writes that the others lack. With no mender since the copy, no note or map has changed.
The disk that was left is then byte for byte a copy that was taken later. To refuse it is to refuse every copy of running boxes. Only the operator knows, and says so with `--lost`.

**Two restores from one copy, and a wrong clock.** The second sees only the copy, so nothing but its clock can put it after the first. One could call such histories unordered, and stop when both are in reach.
Then a stray disk of the first stops the pool with right clocks too, where today it counts as empty. And where only disks of the first are in reach, they would still serve. So that trades a rare wrong order for a common outage, and ends nothing.

**A restore without the command, and without a newer catalog.** All boxes and the catalog are as they once were, and only nodes that outlived the restore know better.

**A close within 50 ms of a command.** `echo SET k v | nc` sends the same bytes at the same times, and Redis applies its write. A gateway must too, and that takes round trips, during which a newer write can come.
The window can be made smaller, at the price of refusing such scripts beside any slow box. It cannot be closed. The write was never answered, so every history that results is still linearizable.

## A design exists, and is not built

**A snapshot of a virtual machine, and a paused server.** A counter for each lease would end it: see [the race](a-pass-lasts-one-step.md#what-is-left). It changes the check of every write beside a dead box, and the model of witnesses.

**A given-up write behind a command that changed nothing** ([since fixed](superseding.md): a failed condition stays a read). If a `DEL` of an absent key swapped too, the older swap would lose. Every failed `SET NX` would then write, and a race for one seat would be 300 writes where it is one.

**A pause of under 0.3 s that hides a client's wait.** The kernel can stamp each packet with its arrival (`SO_TIMESTAMPING`), but it keeps only the last stamp of segments that it has joined, which is the case in question.

## A second look

The list had grown to sixteen. Three causes were removed: [an old name that freed the new one's nodes](bugs/an-old-name-frees-the-nodes-of-the-new-one.md), [a gateway that was paused with all its clocks](bugs/a-paused-machine-stays-sure.md), and [the prunes of `--keep`](bugs/a-copy-beside-a-prune-is-broken.md).
For those below a fix was designed from the code and then given up. **None was built,** so these are arguments and not results. Each now has a test that is expected to fail.

**A copy beside `ppool prune`.** [No design covers it](tools-check-their-results.md#a-copier-without-the-lock) while files never change and a prune frees its room at once. Two that give up the former are there, with their costs.

**`promote` and evicted keys.** A count of keys needs no counter that can be cleared: the keys that are missing since the last difference must be no more than those that have expired.
But a restart forgets how many had expired, so every restarted target with holds would be refused, which is the usual state after a disaster. And the count can be stored only in a second transaction, so a mirror that dies between the two leaves the hole open.
Only a list of every deadline, kept on the target, tells an expired key from an evicted one. That doubles what a mirror writes for holds.

**Events that are turned on beside a gateway that cannot read the cards.** The others cannot tell it from one that died earlier and wrote nothing. So either it refuses writes whose own boxes are in reach, also in a pool that uses no events, or every gateway that has ever vanished closes all subscribers of events for good.
**`expired`** comes from a read after the deadline, and a deleted key reads like an expired one. Only a tombstone would tell them apart, which is another format.

**Holds that end early.** Both cases are a wrong clock that no other machine contradicts, which is a [limit](../docs/guarantees.md#clocks). They stay in the list because each [could be narrowed](checks-that-gave-way.md#what-no-clock-can-show).
A probation after each reboot would refuse `TIME` and `TTL` for ten minutes, and save only the shorter holds. A deadline that says whether it was a time to live is another format.

**A box that goes back together with its witness.** A write is answered once most witnesses have noted it. With one machine out and one restored, the third is all that is left, so it would have to note every write.
Then one dead machine of three stops all writes, which the witness-only boxes are there to prevent. Witnesses are not asked about a machine that is out, so no choice of them helps.

**A trusted disk from before a doubling, and the copy that a move has left.** In both, the last copy of some keys lies in an array that no map names, or names at another level. A salvage chooses among the states that a step can read, and a step reads only the map's replicas.
A fix needs a second reader for such an array, and a way to put its keys into buckets that do not serve. `crates/former` reads a stopped region, and is the place to begin. We did not, for a mistake there [has erased keys before](bugs/two-trusted-disks-erase-keys.md).

**Versions after a restore that undoes a salvage.** A salvage leaps by a quarter of the present floor, and the copy has no trace of it. A restore that always leapt as far would use up the 64 bits after some three dozen restores, and would still repeat itself from one copy.

**Noise in an index.** A longer check is another format. To demand that a trace names an address within the box would cut the noise 4,000 times on a box of 1 GB, but only three times on one of 1.5 TB, and does nothing for commit notes.

**A given-up write behind a flush** may not need a write of every bucket, as [was thought](superseding.md#what-is-left). A grace on each box before the walk would end or shut out every swap that has left. The walk must then hear all three replicas, to find a swap that only the primary has. That is worth building.

The rows on `recover-map --lost` and on restores are [as above](#no-design-tells-these-apart). The two collisions of ids have no test, for neither can be provoked without changing the ids.

## The nine absent keys

Without its cap on the pace, `a_last_replica_that_has_lagged…` lost nine keys once in 160 pools: seed 67, with two doublings. The trace shows no fault of the mender.

| ms | what happens |
|---|---|
| 3,432 | The child is born on all three boxes, with the nine keys. |
| 3,437 | The mender reads that birth on the box in question. |
| 3,443 | That box sheds the keys from the parent. The script now turns both of its slots back, in silence. |
| 3,444 | The first doubling ends. |
| 3,555 | The second begins, and the script pauses the box. It later gives up both others. |

So the box did not lag. It forgot a flushed write that had been read back, and then both other copies were destroyed. With one doubling the keys survive even that, since the last doubling is made again.
One more read of the children before the next doubling would only move the moment at which the script has to strike. The cap keeps the script to the fault that it is named for.

## The four that are fixed

**A subscriber's gap.** A card was read only in a beat that saw its pulse change. If that read timed out and the gateway then died, its old card counted as current, and that could say that it had never published.
Now the read is repeated, and a beat that lacks the present card of a living gateway does not count as having seen all. To assume the worst of such a card would have spared that beat, but cannot cover a gateway that has no card yet.

**`follow` from Redis 6.2.** All versions pass a claim of a deleted entry on in the same words, and differ in what they have done. So it [has two results](follow-trusts-less.md#which-writes-are-repeated), and the stream is copied.
To go by the source's version would spare newer sources that copy. But a chain of replicas may mix versions, and a failover changes them.

**`active-time`.** Valkey 9.1 keeps it through `DUMP`, in the third edition of a stream, which Redis 7.0 cannot read. `DUMP` now writes the lowest edition that loses nothing, and so does `export --rdb --valkey`.
A plain `export --rdb` keeps to the second: one idle consumer would make Redis 7.0 refuse the whole file.

**Large tags after two trusted disks.** See [reunions](large-tags.md#reunions).
