# Who votes on the map

## The problem
The rules of a bucket were pure and under a model, and readers found nothing in them. The agreement on the map was neither, and they found five faults there:

| fault | cause |
|---|---|
| Acknowledged writes were lost, though no disk went back in time. | A box that booted on an empty file voted. Its right disk came back with a good stamp, and without those votes. |
| No mender was ever elected again after a replacement lost its disk. | A box voted from the map that added it. So three of four had to count, and two were empty. |
| Two sound boxes never served beside a third that crashed every second. | Each answer of the third began its absence anew. |
| The 3 s for a third box were waited twice, and `--require-third` closed six boxes for one. | The election had a clock of its own, and waited for every member. |
| Damaged labels on two boxes of three stopped the pool, and nothing said why. | There was no way out, by design or by hand. |

They are of one kind: who counts was decided in five places, between awaits. The rules are now in `protocol` (`election.rs`, `voters.rs`, `belief.rs`), and have a model.

## The choices
**An old or empty disk.** Denying it a vote is not enough. After it has been formatted it does vote, and until its first stamp has been noted on the others, the disk
from before still looks good. So the map that has a box formatted names the lowest stamp that counts for it from then on. The model never notes such a stamp, and so rests on the map alone.

**A newcomer.** Three ways were weighed.

| way | why not, or why |
|---|---|
| One box at a time, and a vote once it has caught up | Four voters need three. One dead box and one more fault would still stop every election. |
| Take the old box's vote first | That leaves two voters, and `add-box` replaces nobody. |
| An odd number, changed through a joint map | Chosen. The model finds the deadlock under the old rule, and none under this one while at most one box that ever had a replica is out. |

The price: of four boxes only three vote. With `--require-third`, a power loss that one of those three does not survive closes all keys. Five boxes or more do not have this limit.

**How long an election waits.** It needs no stamp if it has a majority without any one restarted box, for at most one of them is an image that passes for good. Only otherwise does it wait.
With `--require-third` it also waits for a voter that has come back empty, as a partition does.

**A box that keeps crashing.** The first idea was to count from its last progress. But a box that dies at a bad page makes the same progress after each start. So its absences add up until
all of its replicas are active. Keys are refused only while it is absent, so the sum bounds the outage.

**Too few labels.** With two believed boxes, `recover-map` takes the newest map that they have, and leaps terms, versions and generations beyond whatever may be forgotten. It is never done unasked:
the other voters may only be cut off. With no sound label at all it cannot help, because the key of the pool's hash is in the labels.

## What the model does not show
It opens an election's sessions in one step. Writing it showed that the mender did not: a box could roll back between two openings, and then be given a fresh label with an old map.
The mender now asks every box again before it counts.

## What readers found afterwards
All three were around the rescue, which the model checks only to end a deadlock.

- **The pool forked.** After `recover-map`, the boxes that had been given up started alone. They were a majority of the old map, and the mender put that map above the leap, with a term from its own notes of stamps.
  It now remembers the last agreed version too, and holds no election behind it.
- **Lost stamps** on two boxes of three were called empty disks, and no command helped. Both copies share a page. `recover-map` now vouches for such disks.
- **The mender and `status` pointed at each other** when only the catalog knew a disk to be old. The mender's log now names each voter that it lacks, and the way out.

## The last copy was formatted
One seed in 250,000 (20168266 at `03add5c`) found this. A box came back on an empty disk, so its replicas were given up unread. Then it came back on the right disk. The map placed nothing
on it, so there was nothing to vet, and it was formatted. The other two replicas of one bucket were damaged.

| way | why not, or why |
|---|---|
| Vet for an empty disk too | Every rebuild would first wait for a full read of the other replicas, and one lost bucket would keep a whole box out. |
| Vet what the disk's own table of arrays names, too | Chosen. It costs nothing unless a disk holds arrays that the map has dropped. |

The kept disk is evidence only: a replica that was given up does not return. A disk that was written off is now kept too, until its box has left the pool or is started on an empty file.
The simulator's operator does the latter, after the same wait as before a write-off.

## What five voters showed
With five voters and an image from after the last stamp, the model forgot a map: one label took it and rolled back, an election missed it, and the old leader then completed its majority on a session that it
opened afterwards. The mender never counted such a session, but only because of how its code was written. That is now a stated rule, which the model follows.

One rule is argued and not shown: a term's first map keeps the voters that its election found. Its absence needs three elections to do harm, which is beyond the small bounds.

## The boxes that `recover-map` leaves out

If they are started alone, they are a majority of the old map, and become a second pool. No rule on the boxes can prevent that. They were down during the command, so they hold the same bytes as after a plain power loss, when they must serve.
Only something that has seen the recovery can tell them: a box of the new pool, or the catalog. The mender heeds both.
