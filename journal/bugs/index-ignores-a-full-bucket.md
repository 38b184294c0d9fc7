# The index did not grow for large tags

**How it showed.** Tags of 256 keys were refused for good, with "too many keys share this key's bucket", in a pool that was nearly empty.

**Cause.** Five full tags overflow a bucket. The mender judged only by the share of buckets in use, and five meet in one long before that is high.

**Fix.** A server that fills a bucket of several tags to three quarters, or is refused by one, writes the level that it wants in a word on that bucket's boxes (`crowding.rs`).
The mender doubles if two boxes say so. The fourth full tag thus starts the doubling, and the fifth usually finds it done.

**Test.** `the_index_doubles_for_one_bucket_that_fills`, with a planted bug.

**Cost.** A word of scratch, and a larger index for pools with large tags. A put that finds a bucket full before the doubling has ended is still refused, and succeeds when it is sent again.
