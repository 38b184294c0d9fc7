# Bug: a flipped byte in a commit note cost a bucket when another box was lost

**Found by** the fault run `disks_come_back_empty_old_and_damaged`, in one of six runs, and in 4 of 83 runs of

    ppool-torture --seed 1 --pause-us 10000 chaos --rounds 4 --faults wipe,roll-back,flip,ambush

**How it showed.** Bytes of one box were flipped, and the run waited until `check` counted no damage. A second box was then wiped. From then on one bucket was `CORRUPT`, and no repair could mend it.

**Wrong guesses.** The index was doubling in each run that failed, so we suspected that `check` had missed a bucket that was being split, or that a split had left a state on two boxes.
A third guess was that making room for the new slots had overwritten a record. The doubling was a bystander: with this seed it always comes at about that time.
What pointed elsewhere was that 83 calls had failed for damage, while servers had met damaged bytes only six times. A call is also refused as `CORRUPT` for a note.

**Cause.** A line that printed the notes at each quarantine caught it in the eighth run. Both sound replicas held rank 4.0.3. Their notes were `00c716b081ce0003` and `00ed16b081ce0003`, and the second read as seq 159,383,555.

The note of format 6 kept 20 bits of the seq, and *added* the rest to its check, so that it could be read 256 times further ahead. So a byte that raised the check by less than 256 made a valid note, millions of writes ahead.
Nobody read it while three replicas answered, neither calls, nor the scrub, nor `check`. The rebuild of the wiped box did, took the slot for one that had gone back, and quarantined it.
`--faults flip,wipe` never showed it, probably because only the earlier outages leave many notes.

**The kind** is damage in bytes that matter only once a box is lost. We looked for other such bytes in a bucket, and found the slots of a level that boxes have and a partition does not use yet.

**Fix.**

- The notes of format 7 have real hashes. Noise still passes for one about once in 60 million.
- The deep scrub and `check` read the notes. One that shows a loss which three active replicas deny is damage. The scrub commits a write on all three, and then erases it.
- The leader reads the slots that a doubling adds just before it begins, and empties any whose head is damaged.

**Not taken.**

| option | why not |
|---|---|
| Erase the note without a write. | It may be the choice of a primary that has since forgotten the state, while a copy is still on its way. A twin could then be chosen too. |
| Believe a note only if a second agrees. | The other holder of a true note is the very box that is out. |
| Scrub and check the unused slots. | They pass through a time in which they are filled and no word says so, which a patrol cannot know. And they are read in every pass, for as long as a doubling waits. |
| Write the unused slots afresh. | The audit forbids a write to a slot without CAS, and rightly: 4 seeds of 900 said so. |

**Cost.** The deep scrub and `check` read both copies of each note, 48 bytes beside a slot of 32. A doubling reads its new slots once more.

**What is left.** If both holders of a write forget it and keep their notes, calls that hear three replicas answer without that write until the scrub comes. The scrub [no longer erases those notes](the-scrub-erases-a-true-note.md).

**Tests.** `scenarios/latent.rs`. The search has an encore that plays the fault run's sequence, and damages notes in its storms too. With the reading of notes taken out, and the notes of format 6, it found this bug in 2 of 3,000 seeds.
