# A commit note of the former layout closed a sound bucket

**Found by** an independent test of the notes that name their author. With one box lost, a key was refused, and the rebuild then quarantined both sound copies.

**Cause.** Only the check of 18 bits told the layouts apart, so one old note in 262,144 read as far ahead of its slot.

**Fix.** Where an old note has the rest of its mark, a new one has the top of its check, which is never all ones.

**Test.** `a_note_of_the_other_layout_is_no_note`.

## The notes of a151d91d

**Found by** a review of that fix. Those notes are bare checksums, and pass as noise does: by computation from one in ten million to one in a million. A large pool is sure to have some.

**Fix.** They are not noise, for each is the checksum of a rank that its bucket has had. Every reader rules out the rank that it has heard, by one hash.
For a word that says more than the slots, the mender tries up to four million earlier ranks, and erases it on a match of all 64 bits. It does so before any quarantine, and whenever a server reports the bucket.

**Not taken.**
- To believe only notes that are near their slots. A hot key's true note is far, and a wrong answer is worse than a refusal.
- To search in the servers. A true note that is ahead would stall a thread for milliseconds at each retry.
- A second word for each note. It takes a new format, and so an upgrade of every pool.

**Tests.** `a_bare_checksum_that_passes_for_a_note…` in the simulator, whose pool has a seed under which one passes. Both fail without the search.

**Cost.** Two more round trips for each bucket that is reported to the mender.

**What is left.** Such a key is refused while a box is out and no mender runs. The search covers at least the first and the last 900 writes of a bucket, and far more in a young pool.
True noise still passes at that rate. That is damage on one box while another is out, which may cost a refusal.
