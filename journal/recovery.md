# Recovery that is safe by construction

**Problem.** Outside readers lost writes in seven ways at cd4b3cd, five of them in recovery. [The first design](first-recovery.md) let the
mender edit replicas in place, outside the protocol, and each hole had got one more rule: `since`, `arbiter_remembers`, stamps before a repair,
stamps before an activation, a check of who had missed those. The stronger search then found a rank given twice in 169 of 2,500 seeds.
Most of those harmed nobody, but every lost write had begun with one.

We wrote the rules first, as a crate with no I/O, and gave that to a model checker while the rest was built on it.

## Generations

A rank is now `generation.view.seq`, and the map raises the generation whenever a replica is let in. A step commits nothing of another generation.

We had dropped this idea once, because a third of all buckets would need a view change after each restart. That was a wrong guess. Grace on a box
*is* a promise, for all its buckets at once, so the map records it as one (a *fence*). The first write of a generation is then an ordinary view
change that finds its promise already made. It needs no rule of its own, and no round trip.

The fence is recorded for each replica, not for the partition. With one flag, a box that the mender cannot reach would either hold up everything or be
left out of the grace, and an old step could commit through it.

## Does a restarted replica vote?

| option | for | against |
|---|---|---|
| Not until it has caught up (the first design) | Easy to state. | After a power loss nobody votes, so the mender needs steps of its own on replicas that do not. That second protocol is where the holes were. Keys wait for the scan. A third replica without room blocks the other two. |
| **It takes writes at once, but is no witness of the past** (chosen) | One predicate: a quorum is two active replicas, or all three. The mender uses only ordinary steps. Keys serve at once after a power loss. | A step may need three answers. |
| The same, and a witness wherever the latest state is of its own generation | A little more is served while a second box is out. | One more rule. Dropped on paper. |

## Repair without the map

The plan was to raise the generation for each repair, and to use each generation once. That is two maps and a grace for one flipped bit, and "once" is a
rule that can be forgotten. Instead the two sound replicas commit an ordinary write, and the damaged one then gets that state. The write shows that the damaged
replica has led no later view, and it moves both others, so anybody who counted on a forgotten promise loses a CAS. A retry is just another repair.

It costs one thing. A view change used to accept a promise that another step had left. Now it always makes its own, after it has heard the new primary.

## Moves

The old and the new replica count as one position, which answers only if both do. A rebuild is a move whose old half never answers, so there is no
second path. The first design copied twice, and between the copies only two replicas voted. Now there is one pass, and the new replica takes writes from the start.

We first meant to name an empty replica in place of a box that was away. But that box may only be away from the mender. A server with the old map would read
{old, A} while another committed on {new, B}.

## What the model found

All of these were in the rules as first written, and all were fixed before any ran on a box. The first three were found by reading the rules while the
model was written, and it confirmed the first two. The last two it found by itself.

1. A replica was believed on its stamp beside a damaged one that lagged. The bit flipped back, and the two were a quorum without the latest write.
2. A wiped head is the same word each time. A slow repair overwrote the *second* wipe with an old state.
3. A move gave up a sound old replica for a new one that damage elsewhere had left empty.
4. An old disk held an *earlier replica* of the same partition, from a move that was abandoned. Its state was on a follower, so it looked committed.
5. A stamp was believed during a move, while the latest state was on one half alone.

One rule cured the first two: damage is quarantined before anything is built on it, so a replica that heals is in no argument. For the fourth, an array
carries the generation of its birth. In the third and fifth the job waits.

## What the readers found

A first round of fresh readers found no lost write under the default settings, but two wrong answers and two ways to lose a bucket to one flipped bit.

- With `--require-third`, a third box that answered with an empty disk was no longer waited for, and a read was stale. It is now waited for.
- A get on a full pool called an expired key absent without deleting it, and a slow `PERSIST` brought the key back. That shortcut is deleted.
- A damaged replica that still showed its exact rank was quarantined, which cost the other two their only witness. It now counts as a vote.
- Mere silence of the other two also quarantined it. That was two lines in the wrong order.

The last two are errors and not wrong answers, so the model had passed them: it checks safety, and little of progress.

A second round found three more wrong answers. None was in the protocol's rules.

- One silent box held up the stamps of all boxes for 2 s, so an image that was 1.4 s old passed for a good disk.
- With `--require-third`, a right disk with a damaged table was taken for an old one, and no longer waited for. That came with the first round's fix.
- A combined increment took the answer of the one before it if their 39 random bits were equal. They are now counted.

A third round found three stale reads, all of one kind: **a stamp can be older than it seems**. A box that reconnected beside a silent one went unstamped for
2 s, which is fixed. A mender without a majority stamps nothing, and a mender without its catalog may know no later stamp. Those two are only stated, in the README.
Believing a stamp is the one step of recovery that is not safe by construction, and the readers keep returning to it. The cure for the kind may be to make
`--require-third` the default, or to let servers raise the stamps with their writes. Neither has been tried.

The second round also argued two cases that we have not reproduced, and have left. Both need an image from after the last stamp with other boxes out, which the fine print
calls a second loss. Vetting does not compare ranks, so it may then format a disk that shows a later state. And in a pool of five or more boxes the latest
*map* may be forgotten, which can harm keys that were never on that box.

## Old disks

A box with a bad stamp used to be formatted at once. So were two boxes with one flipped bit in each label. Now the label and the stamps are kept twice, and
a box that is not believed is left alone, in the map too. It is formatted when all its buckets have been read on the other two.

We first checked only that the map showed two other active replicas, since the promises allow an error where an old disk meets damage. The stronger search
showed such a disk holding the last copy of a value. So the buckets are read. That doubles the reading of a rebuild, for old disks only. The price is that one
lost bucket keeps the whole box out, until an operator gives it up.

We also thought of catching up an old disk in place. But an image may have been copied while the box ran, and then a loser's record can sit under a winner's head.

## Terms

A box that reconnected used to end the leader's term and all its jobs. Now it gets a new session in the same term. If it has restarted, a majority first confirms
the leader without it. A replica's progress is void only if its own box restarts, and that follows from the proof that the job holds.

## The format

The summary beside a head has 59 bits for a rank, in one of four divisions. A rank that fits none has no summary, and costs one more round trip. In records
the fields have 48 and 64 bits. A value is known by a random id of its write, because two chosen values had the same XXH3 under 1 key in 65.

The summary's checksum now hides the head that it was made for. So one flipped bit in a head can be undone, at no cost in bytes.

An entry grew from 40 to 56 bytes, and a header from 40 to 56. The entry has the hash of its tag, which limits a tag now and lets a bucket be split later, and a
spare byte for the kind of value. The summary's "read the record" flag serves any later feature that a put must not overlook, such as an intent or a split.

## What it cost

We expected the product to shrink, and **it grew from 15,020 to 19,773 lines** of code, without comments and tests. The client with the two crates that
came out of it went from 3,989 to 5,726, of which 694 are the protocol. The mender went from 2,934 to 3,460. Most of the rest is the limits of the gateway
(1,106) and authentication. The rules are now few and in one place, but clocks, reserves of space, vetting and quarantine all took code to drive.
[The earlier benchmarks](earlier-benchmarks.md) have the cost in speed.
