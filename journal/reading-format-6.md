# Reading format 6 for an upgrade

## The problem

Format 7 changes slots, notes and the map, so [the upgrade](upgrade.md) must read format 6. Its records and slots are nearly those of format 5. What differs is which disks and states it believes, and the reader must not believe more.

## Choices

**The reader judges a stopped pool as that release would at its next start.** Every box then has a new boot, so no replica counts as active. Three replicas are a quorum. Two are one only if both disks pass the check of their witnesses, which is why the files of witness-only boxes must be named too.
Where the release would have asked for `trust-disk`, the upgrade asks for `--accept-loss`. Lineages and floors are read too: without them a disk that a restore gave up has the latest map and the highest ranks.

**Commit notes are read only where a replica is missing or damaged,** as the release did. A note above both slots is proof of a lost write, so no flag overrides it. The first builds wrote bare checksums there. Those say nothing, and are searched for only when a word would cause a refusal.

**Some states are refused that the release would have worked its way out of:** a map that `recover-map` has left unsearched, and two first states of one view. Each takes a page of rules, and one start of the old release ends it.
The reader does not see the catalog, so it cannot tell that all boxes have gone back together.

**Telling the other format 6.** Commit d7466306 has the same number, label, geometry and checksums, and some of its headers pass as sound.

| sign | why, or why not |
|---|---|
| Its summaries do not fit its headers, as format 6 reads them | That shows as damage, with advice to mend it. An empty pool shows nothing. |
| **Its segment table lies where format 6 has location hints** | Every formatted region has it, and each word has a check. Most of 16 words must pass, on at least half of the regions. |

## How it was checked

By kept pools of 882a5aae, a151d91d and d7466306, and by a random comparison with the release build of 882a5aae. Eight clients wrote strings, hashes, deadlines, deletes and transactions of up to 40 tags, on three to five boxes.
A box was killed, frozen, restarted, emptied or drained, sometimes beside an export or with no mender, and then all nodes were killed. One file was then removed, put back to an earlier image, or given runs of zeros or 3,000 flipped bits.

In 39 of 40 runs the upgrade and the old build gave the same answer to each of 1,166 to 3,926 reads, and each was an acknowledged value or one in flight. In the other, two replicas of a partition were gone, and both refused.

No run made twins, two starts of a view, a trusted disk or a bare checksum that passes for a note. Those rules were written from the release's code, and have no test.
