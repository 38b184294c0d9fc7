# Bug: keys with one replica left stayed closed for good

**Found by** two independent tests of the operator's tools.

**How it showed.** After `recover-map --lost` for three of five boxes, 795 of 1,000 keys stayed refused, though most had a sound copy. No command ended that, and no export could save the others.
After `trust-disk`, the loss of one more box did the same to all keys.

**Cause.** Catching up, moves, formats and write-offs all need two other replicas, and `recover-map` needed two disks.

**Fix.** `salvage --lost` gives up the replicas of the boxes that it names, and `status` advises it. The mender gives a partition that has fewer than two a *blank* replica: an empty array, marked as trusted.
That is a disk which has gone back to its beginning, so agreement needs no new rule. The two are fenced and serve on a new floor, the scrub fills the blank one, and the third is rebuilt as usual.
A partition with no replica gets two, and is empty. A replica that was half built takes a position with what it has.

With one disk left, `recover-map` formats a box that runs on an empty file and is named with `--lost`, and makes it the second voter.

**Not taken.**

| way | why not |
|---|---|
| `trust-disk` of the last replica's box | It would also give up boxes that are only down, in other partitions. The operator must name what is lost. |
| `recover-map --lost` gives the replicas up at once | Those boxes may yet return, and then nothing is lost. |
| A quorum of one, from which the others catch up | Every rule of agreement would have to know of it. |

**Cost.** The blank replica counts as active before the scrub has filled it, so those keys have one copy until then or until the third is built. `check` counts them as lagging.

**Tests.** `keys_outlast_the_loss_of_a_trusted_box_before_the_third_is_rebuilt`, `a_key_is_served_from_its_last_replica`, and on real processes `a_pool_is_rebuilt_from_its_last_disk`.
