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
