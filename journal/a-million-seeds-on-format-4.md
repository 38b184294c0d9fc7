# What a million seeds found in format 4

## The problem
Of seeds 30,000,000 to 30,999,999 at `478d0c3`, 279 failed. At that rate any change to the code had a fair chance of failing CI's 10,000 seeds for a reason that
was not its own, and a real bug could hide among the known ones. Each kind was traced, and its seeds were run again at that commit with the fix patched in.

| seeds | how they failed | whose fault | for example |
|---|---|---|---|
| 1 | **Salvage dropped an acknowledged write.** It counted a replica that was moving in. | the store's | 30548174 |
| 1 | **A segment had two owners** while the index grew. | the store's | 30236222 |
| 1 | **Keys expired early.** A new node trusted its first majority of clocks at once ([clocks](clocks.md)). | the store's | 30588987 |
| 15 | A flipped bit in a list of pieces was never mended ([the audit of damage](audit-of-damage.md)). | the store's | 30006196 |
| 6 | A get was refused while meta was dead. [Below.](#who-may-use-which-reserve) | the store's | 30181059, 30969132 |
| 1 | A put was refused in a pool with room. [Below.](#room-on-three-boxes-at-once) | the store's | 30347328 |
| 27 | A replica stayed behind or damaged. [Below.](#a-replica-that-stays-behind) | mostly the test's | 30185984, 30022004 |
| 197 | A restarted replica was activated "without waiting for the third". A finished catch-up outlives its leader, and the audit wanted the next leader to have reached the other boxes itself. It now also takes the word of the workers, if each had reached them when it finished. | the audit's | 30002068 |
| 21 | Other alarms about damage ([the audit of damage](audit-of-damage.md)). | the audit's | 30091752 |
| 4 | Ballast had filled the bucket of the run's last put. | the test's | 30199603 |
| 3 | A server with a wrong clock could hear no other node, which the promises allow. [Below.](#a-lone-clock) | the test's | 30366766 |
| 1 | A label's "only sound copy" was overwritten. Some pieces of this very write had completed a torn copy. A write is now judged before its first piece lands. | the audit's | 30204375 |
| 1 | The pool did not heal under `--require-third`. A map had admitted a box that the next leader kept out, and the simulated operator took it for running. The trace of seed 20140042 at `03add5c` shows the same. | the test's | 30677101 |

## Who may use which reserve
- **A get that finds its key expired** must delete it. That write could use only the reserve for deletes, so the get was refused beside an untouched last reserve.
  It may now use that too.
- **A write that must split its bucket** could use the last reserve, even a put that was then refused. It now stops at the reserve for deletes.
  A value that is too large for that is the exception, or a full pool could not be emptied.
- **A repair** made its write first, and only then found that the damaged replica had no room. So it rewrote the bucket for ever, 650 times in one seed, from the
  reserve for deletes. It could also raise a lagging replica from that reserve, for good. It now sets the room aside before it writes.

## Room on three boxes at once
A server gives back space that it has not used for a while. In seed 30347328 that while was 20 ms, and an attempt took 7. Each attempt found room on two boxes and searched the third,
and by the next one the oldest of the three had been given back. That went on until the deadline. Waiting for one box now counts as using the others.

Only that seed shows it. A script that we wrote for it passed on 100 seeds without the fix, and was dropped. A real server keeps its space for 3 s, so it could hardly be caught this way.

## A replica that stays behind
Our guess was that one bucket took a tenth of a box, so that its old and its new state did not fit side by side. That was wrong for most. A trace now ends with an inventory of the
boxes, and it showed that in about 22 of the 27 **the box's share of the data did not fit at all**. It held more replicas than the others, and they had taken
writes while it was out or skipped. The simulator's smallest boxes keep 28% in reserves, where a real one keeps 2.3%.

| option | result |
|---|---|
| Let the mender fill the reserves. | The pool could then be neither read nor emptied. |
| Let a copy borrow from the reserves as much as it frees. | By the inventories, it would help about 2 of the 27. Many copies at once would each count on the same room. Not built. |
| Refuse a put that a box which is out could not hold. | The third replica would then stop the two others, against promise 9. |
| **Say so**, and let the search's operator delete keys. | Chosen. `status` shows that the box has no room, and `check` counts the buckets. |

The operator acts only if some replica is behind or quarantined, and every such replica is on a fully swept box whose room is less than its copy needs. `check` may find damage only in
the heads of those buckets. Then the pool must heal. At first only counts were compared, so a pool that was merely slow got twice the time, and other damage could pass for a starved bucket.
The scripts get no such help. With the changes above, 4 of the 27 heal without it.

## A lone clock
The history's checker cannot tell a key that a lone server expired from one that a bug did. So the search keeps that server from making calls, and excuses nothing afterwards.
It goes by the bytes: the server must have read a box's table of clocks three times, and no word of any table may have changed by another's hand. That shows only that it heard nobody.
So, besides, no other live and unpaused node may have shared a box with it, which means that verbs of both reached that box in each third of the time that it listened. A server that
does not listen is not excused, which the planted bug `alone-without-listening` shows.

## The refusals of `chaos --seed 703`
That run's record is gone, and the same seed keeps every promise today. We first guessed that an empty free list alone refuses gets, as expired keys use up the reserve for deletes.
It does not: under the same load and with no meta or mender, `2aa0fd8` refused no get in 18 s without a free list, and today's code none in 12 s.

What the run had besides was a stalled move and a dead box. The old and the incoming replica count as one, so a state that only the old one has is not known to be committed. Each such get
copies its bucket to the incoming replica, and without meta that ends the last reserve. A script shows exactly this, and that the gets are served once meta is back. The promises allow it.

## Fresh seeds afterwards
| commit | seeds | failed | how |
|---|---|---|---|
| just before `697bae1` | 288,000 from 40,000,000 on | 9 | All about damage, and settled by [the changes to its audit](audit-of-damage.md). |
| `375c39a` | 6,000 from 43,000,000 on | 1 | In 43004331 a get had to change the view while meta was dead, and a box had no byte left in any reserve. The promises allow that, and now so does the siege. |
| `a4bc621` | 590,000 from 50,000,000 on, in 30 runs that begin 100,000 apart | 3 | 51313043 is [open](untraced-failures.md). For 50413771 and 51411990, see below. |

In those two, the pool was just 80% full and one box's disk hung. Meta could not sweep it, so it ran out of room, and it was not skipped, because its share was above 80%.
One box thus stopped the puts of two sound ones, against promise 9. The margin is meant for a box that is too small. It no longer applies to one whose last sweep saw room, and where meta has fallen silent.
