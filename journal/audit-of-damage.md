# What the audit may demand after damage

**Problem.** Of a million seeds at `478d0c3`, 36 failed the audit of a bucket after damage. In 15 the system was at fault: [a flip in a list of pieces](flipped-bits.md) was never mended.
The other 21 were false alarms, each of which hid the rest of its seed. With the corrections below, all 21 pass to their end at that commit.

Most were of one kind. The audit judged a verb by the boxes as they were when it arrived, and no step can know that.

| seeds | what the audit said | why it was wrong | what it demands now |
|---|---|---|---|
| 9 | An unflushed record or value is published. | A restore had undone a flip, and its flush was cut off. A power loss would only bring the flip back. | Each word is durable, or could go back only to what damage left in it. |
| 1 | An unsound record is published. | Damage hit the record just before its head was restored. | Only a restored head is excused, and only if its record holds injected damage. |
| 4 | A sound replica is quarantined without need. | The step had the map before, or another worker had read the slot since. | Some map and some readings of the last 120 ms must allow it. The map's age counts from when the swap was sent, or from the read if the mender was paused in between. |
| 4 | The last evidence is destroyed, at a summary. | The swap was on its way when the damage came, and its state was built on the committed one. | That swap's state must rank with the committed one or above, whether it wins or loses. If its head never comes, its link or its box must have died. |
| 1 | The same, at an array. | A move had ended, and then both holders of a write were harmed. The old array could have been freed before that. | An array is no evidence for a bucket if its move ended before harm struck a replica that had that bucket's committed state. |
| 1 | A quorum lacks a committed state. | It counted half of a moving position, because that half came first. | Both positions must be whole. |
| 1 | A version is durable on one box only. | A lost disk's successor was quarantined, but on another box. | Any box counts as that successor. |

A later seed showed one more: the state in which every bucket begins counted as a committed write, once two promises had been swapped in with it. It needs no evidence.

In one of the four quarantines, and in an earlier seed, a copy was on its way that would have made it needless. That is within the promises, but a quarantine cannot be undone and
one more round trip costs nothing there. So catching up now hears the sound replicas a second time first. A second step after a pause was considered: it only moves the window.

A review found three of these corrections too loose at first, and the table has them as they are now. Any later harm to a box excused freeing an array, even harm in another bucket.
A replaced summary was never judged if no head followed. And an old map excused a quarantine however long after the read it was sent. The 21 seeds were not run again after that.

The audit was also too lenient once before. After a split, a parent's later writes of other keys vouched that a version in its child was durable. A parent now vouches only for
versions from before the child's birth.
