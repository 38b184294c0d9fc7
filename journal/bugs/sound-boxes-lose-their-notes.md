# A mender erased the notes that exposed an old disk

**Found by** the random search, in 6 of 10,000 seeds: "a replica stays out, so nothing can be salvaged". Earlier sightings had been put down to bare pools, and to the lists of witnesses.

**Cause.** The notes on a [disowned disk](a-disk-from-before-a-restore-returns.md) are erased. At a reconnection the mender judged the other boxes by the labels that their sessions had first read. One that had restarted and caught up since thus passed for disowned.
The old disk could then neither fail its check nor pass it.

**Fix.** A box that serves is not judged.

**Test.** `boxes_that_have_restarted_keep_the_notes…`. It first passed without the fix, for the witness-only box kept a third note. It now also runs on three bare boxes, where it fails without it.
