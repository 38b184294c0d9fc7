# A commit note of the former layout closed a sound bucket

**Found by** an independent test of the notes that name their author. With one box lost, a key was refused, and the rebuild then quarantined both sound copies.

**Cause.** Only the check of 18 bits told the layouts apart, so one old note in 262,144 read as far ahead of its slot.

**Fix.** Where an old note has the rest of its mark, a new one has the top of its check, which is never all ones.

**Test.** `a_note_of_the_other_layout_is_no_note`.

**What is left.** The notes of a151d91d are bare checksums, and pass as noise does: by computation up to once in a million.
