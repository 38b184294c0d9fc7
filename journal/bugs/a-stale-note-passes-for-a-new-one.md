# A stale commit note passed for a new one

**Found by** reading, while the [range of a note](a-given-up-replica-hides-a-note.md) was widened. A test of the layout then showed it.

**How it showed.** A note stays when all three replicas move on. It has six bits of its generation and of its view. So 61 generations or 9 views later a reader takes it for a note of the future, and only the check objects.
One in 254,000 passed. Its key would be refused while a box is out, and quarantined by a rebuild. Each outage leaves notes on every bucket that is written meanwhile.

**Fix.** A reader also tries the earlier views that have those low bits. If the check holds in one, the word says nothing. A writer makes the same test, and then leaves out the note's initials, which gives another check.
So no true note is dismissed, unless both of its forms fail. The format is the same.

**Wrong turn.** The wider range alone raised the rate to one in 1,000 for some views. It was never landed.

**Test.** `a_stale_note_never_passes_for_a_new_one_nor_a_new_one_for_stale`.

**Cost.** One hash for each 64 generations or views, and at most 32. For each of those, one note in 63,000 has no initials, and leaves twins to the signatures.

**What is left.** A stale note still passes if its bucket had over four million writes before it, or if it is from the middle of over 1,000 generations: one in 254,000, or one in 1,000 while the generation is a multiple of 64 ahead.
