# Commit notes of three words, kept twice

## The problem

A write that does without one replica leaves a commit note on the other two. Format 6 had one word for it, which it shared with a location hint. Five failures followed from that word:

| failure | how we knew |
|---|---|
| It told twins apart by 8 bits, so both were acknowledged once in 255 after a long stall. Two deletes looked the same. | `a_twin_that_lands_after_a_long_stall…` was expected to fail. |
| It said nothing once it was 55 views ahead of the slots. | By reading, and now `a_note_is_heeded_however_many_views_it_is_ahead`. |
| Its check was linear in the seq, so one flipped bit could make a valid note that was millions of writes ahead. | A fault run lost a bucket by it. |
| A medium that forgot the slot could forget the note too. The next step then lost the write, though the other holder was only slow. | `a_medium_that_forgets_slot_and_note…` |
| Nobody read the note beside a damaged slot. | `the_note_beside_a_damaged_slot_is_heeded` was expected to fail. |

## The words

A CAS changes one word, so a wider note is several registers. Each only rises, and a step goes on once all agree with it. No rule counts on the order in which they land, so one frame carries them all.

| option | verdict |
|---|---|
| Two words: the rank and a promise in one, 24 bits of the rank and a 40-bit id in the other | The first must hold a promise and a check, so its rank is only low bits. A bucket can always get further ahead than those tell. Widening the window lets noise through at the same rate. |
| The same, with a hash of the rank as the second word's tag | The word of the state before passes for a twin once in 2^24 writes. At 100,000 a second beside a dead box, that quarantines a sound primary every three minutes. |
| The promise in a word of its own | A reader could not tell whether a state was noted before the promise or after, and would have to finish the view change, which takes room. |
| **Three words: height, choice and secured seq** | Chosen. The third is the whole seq, enciphered, so it needs no window and no rank beside it. That let the first drop its laps, and take a real hash. |

The choice has a 32-bit id, 12 bits of the rank in the clear, and a check of 20. The clear bits keep every recent word from passing for a twin. By computation two twins are confused once in 2^32, and noise passes for a seq that is ahead once in 2^26.

## The slow holder

| option | cost |
|---|---|
| Every step waits for the third replica until it is out | A frozen box stalls all its keys for a quarter of the timeout, and a slow one sets every call's pace. |
| An alarm for each zone of buckets, which the mender clears. Steps wait only where it is raised. | After a hiccup of one box, a freeze of another stalls the zones that are still raised. Two pairs that race must also each read the other's alarm after raising their own, and then extend every rule of the notes to the third replica. |
| A hashed table of recent notes in scratch | An entry that is evicted is a loss that nobody sees. Making eviction safe leads back to alarms. |
| **A second copy of each note in scratch** | Chosen. No step waits, and every rule carries over, for it is applied to both copies. It takes 24 bytes of memory for each bucket, but only in pages where a note has been written. |

Two cases have no copy, and there a step does wait until the third is out:

- **After a restart,** until the mender has put the secured seqs back. The first idea was to do that while a replica catches up. But a replica that is believed beside a dead box never catches up.
- **Behind an RDMA card,** which pins scratch space, a box offers a sixteenth of its region and not a quarter. That is enough for one bucket in 384 bytes.

Two later finds changed these rules. A search found that a damaged primary's note may have chosen a state which was never copied, so only what it has secured counts there.
A tester had a medium lose the note at a restart, and the slot afterwards. So every catch-up now hands the note down, and not only a move.

A third case was the mender's own patience. It believes a restarted replica once the third box has been too slow for a session, or for a step during 3 s, and such a box is not out.
A medium that had lost slot and note at that restart then cost the write: 200 of 200 gets were stale beside a third box that took 200 ms for each request.

| option | cost |
|---|---|
| Never do without a box that answers | The replica catches up at that box's pace, and a step that outlasts its limit never hears it. Keys stay closed. |
| Believe the replica, but withhold its refilled notes | Every call then waits for the slow box. And after a power loss that box is closed, so servers take it for out, and wait for nothing. |
| Quarantine the slots that its notes expose | If the slow box has restarted too, no two replicas can repair the bucket, and it needs a salvage. |
| **Read its notes in bulk, and give the restarted replica each secured seq that the other two lack** | Chosen. It needs no session and no map, so a slow box adds a few of its round trips. Only a bucket that has lost a write waits for it. A silent box delays the belief by the mender's patience. |

## Empty states

A delete used to fold its state into the head at once. Such a state has no author, so authors raced for a *title* in scratch, and no note could tell two deletes apart. A folded head also has only 12 bits that tie it to its bucket, so a misplaced one passed once in 4,096.

| option | verdict |
|---|---|
| Demand the three words beside a folded head | A power loss may tear them, and so may the next put. Keys would close with no damage. |
| Make the head's CRC depend on the bucket too | One in 2^26, but deletes would still lack an id. |
| **Fold only what all replicas hold** | Chosen. A folded head is then never ahead of all others, so one that is must be damage. Titles go. An emptied bucket takes 56 bytes until the scrub comes by, and a delete takes them from the reserve. |

Location hints went with the word that they shared. They saved a cold get one exchange, and cost each put an atomic.

## What it costs

`ppool bench` in a closed loop with 300,000 keys, on 32 cores, three runs of each commit in turn. The second commit also has other changes, none of them aimed at speed.

| thousands a second | 882a5aae | 9deecd10 |
|---|---|---|
| `onsale` through the library | 1,121, 1,083, 1,081 | 1,388, 1,454, 1,498 |
| `onsale` through one gateway | 205, 221, 245 | 201, 208, 206 |
| `holds` through the library | 590, 634, 666 | 666, 701, 768 |

With one of three boxes killed, at a35c851b:

| `onsale` through the library | 882a5aae | a35c851b |
|---|---|---|
| closed loop, thousands a second | 379, 337, 308 | 492, 463, 447 |
| at 50,000 a second: the reads' p99, ms | 1.0, 1.6, 1.5 | 1.8, 2.0, 2.1 |
| the writes' p99, ms | 1.7, 2.8, 2.6 | 3.4, 3.8, 4.0 |

So [the checks](a-pass-lasts-one-step.md) nearly double a call's wait beside a dead box: the median write went from 0.9 ms to 1.8. The host kept the processors waiting more in two runs of 882a5aae than in any other.

We expected no gain in the closed loop. The hints are its likely cause, for a quarter of the rate went when they became CASes. They were not measured by themselves.

## What the model shows

`crates/model/src/evidence.rs` runs these rules with a slot that goes back, a medium that takes the note back too, and a box that goes back whole. It lands a note's words, and its two copies, one by one in both orders. That showed that a promise must also claim the choice for its base, for a twin's height may have landed and its choice be on its way. Without the copy in scratch it loses a write beside a slow replica.
