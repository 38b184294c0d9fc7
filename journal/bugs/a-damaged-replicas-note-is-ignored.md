# The note beside a damaged slot is not read

**Found by** an independent test of the commit notes. It is open.

**How it shows.** A write is on two boxes. One forgets both its slot and its note, and the other's slot is damaged. Gets show the old value, though the second box still has the note.

**Cause.** `Heard::lack` asks only for the notes of sound replicas.

**Not yet tried.** To ask for the damaged one's too is not enough. `Retry` leaves a damaged replica out of a call's later steps, and those would go on without its note.
And noise over a whole slot passes for a note about once in a million. So one box that is full of noise would close thousands of sound buckets in a large pool. A cure needs a wider note, and so a new format.

**Test.** `the_note_beside_a_damaged_slot_is_heeded`, which is expected to fail.
