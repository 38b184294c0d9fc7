# Imports crashed, or stopped halfway for good

**How it showed.** A backup could not be restored into a pool with a small index, nor at all if one tag had outgrown its limit. A file too large for the boxes was half
imported, and so was a snapshot with `cart` beside 256 keys `{cart}N`. A snapshot of 100 bytes that claimed a string of 2^60 aborted the process.

**Cause.** The first pass trusted the index to grow meanwhile, though an export fills one partition after another. It did not add up bytes, skipped keys without braces,
and held exports to the limits of a tag. The parser of snapshots allocates whatever a compressed string claims.

**Fix.** `backup/survey.rs` works out the level that the file needs, asks the mender for it, and waits. It compares each box's share with its room, less the keys that are replaced.
A put that only a tag's limit refuses is made again without that limit, and the tag is named. A reader under the parser refuses a claim of more than LZF can hold.

**Tests.** The last four in `tests/pool/backup.rs`, and `a_compressed_string_cannot_claim_more_than_it_can_hold`.

**Cost.** The file is read two more times, and once more for each doubling. A file that seems too large takes a get of each key, and three seconds.
The room is an estimate from the last sweep: a file within about a percent of it, or one that races other writers, may still stop with "no free space". It can be run again once a box has been added.

**Not chosen.** A parser of our own for snapshots. The reader depends on how the parser reads its fields, which its test holds fixed.

## The index doubled into the import's room

**How it showed.** A tester of the operator's tools found it, with no fault. The export of a pool that was 76% full stopped with "no free space" in a new pool of the same shape, and could not be run again. The index never shrinks.

**Cause.** The mender doubles the index if a quarter of each box would stay free, and goes by what is free now. Halfway through an import that is much. And an export has one partition after another, so its samples soon hit only full ones.
The import's own writes could also ask for a doubling, if large tags nearly filled a bucket. And the doublings that it asked for beforehand, to save time, did not reckon with the keys that the pool had.

**Fix.** The survey works out the highest level that takes at most half of the room which the file leaves, and asks for no higher one unless the file needs it. The import says that level in a word of each box's scratch space, twice a second, and the mender does not pass it on its own.
At that level the import's server asks for more only when a bucket refuses a key. An import that succeeds clears the word. That of one that has stopped counts for a day, so that it can be run again.

**Tests.** `the_index_does_not_double_into_the_room_that_an_import_needs` and `an_import_that_needs_all_the_room_asks_for_no_larger_index`. The simulator has no import, and its menders do not read the word.

**Cost.** One more read of each box for each look at a crowded index. After an import that was given up, the index may stay crowded for a day, which only makes calls slower.
Other writers that nearly fill a bucket still get their doubling. So does a mender of an earlier build, or one that finds all boxes restarted and no import running.

**Not chosen.** Sampling all partitions: a source whose small keys came last was never crowded while it had room, but its import is. No doubling at all during an import: a small index would stay crowded for good, where doubling it costs next to nothing.

## It still did if the boxes restarted

**How it showed.** A tester who tried to break that fix restarted all boxes during an import. About one restart in 17 had the index doubled, and the import stopped for good.

**Cause.** A restart wipes the word. The import says it again once it has new leases, but the mender lets the boxes in, and could look first.

**Fix.** For five seconds after it has let a box back in, the mender does not double an index that is only crowded. Test: `the_index_does_not_double_before_an_import_can_repeat_its_limit`, which failed before.

**Cost.** Such a doubling comes up to five seconds later, and not while a box keeps restarting faster than that. One that a full bucket asks for does not wait.
At first it did not come at all if the pool went quiet meanwhile, as the last check of the promises showed (`an_index_that_is_crowded_just_after_a_restart…`).

**That was not enough** for an import that died with the boxes. So the word has moved to a free place in the region's first sector, and is flushed, and the five seconds are gone.
The mender goes by the latest word that is under a day old, and an import that succeeds says a limit that holds nothing back. So a box that was out cannot bring an old limit back. Earlier releases left zeros there, and ignore it.
It costs a flush on each box twice a second during an import. Test: `an_import_that_dies_with_all_boxes_keeps_its_room`.
A word that lasts would change what a box keeps. Test, expected to fail: `an_import_that_dies_with_all_boxes_keeps_its_room`.

**Not chosen.** Remembering the word in the mender: it reads it only once the index is crowded, which may be after the restart.
