# The scrub erased the last trace of a write

**Found by** an independent reading of [an earlier fix](a-flipped-note-costs-a-bucket.md), which admitted it.

**How it showed.** A write is on two boxes, and both forget its slot and keep its commit note. All three slots then agree. The scrub took both notes for damage and erased them, so the write was lost and `check` called the pool sound.

**Cause.** Any note that three active replicas deny counted as noise.

**Fix.** Noise makes no two equal notes. If two replicas note the same secured state above all slots, the scrub quarantines both. The bucket is then refused, `check` calls it lost, and a salvage names its keys.
A note that was only inherited names no state, so noise that the mender has handed on does not count twice.

**What it costs.** Calls cost the same.

**What is left.** A call that hears three replicas reads no notes. So until the deep scrub comes, gets answer without the write, and enough new writes hide its trace. To end that, every get would have to read the notes, for the case that two media lie about one bucket at once.

**Tests.** `the_scrub_keeps_the_notes_of_a_write_that_both_holders_have_forgotten`. `noise_that_passes_for_a_note_gives_no_wrong_answer…` plants one valid note that is ahead, beside a box that is out.
