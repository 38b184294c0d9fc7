# A large tag was never rebuilt over a slow link, and its calls failed while the index doubled

**How it showed.** With 8 MiB in one tag and links of 100 Mbit/s, an empty box was never filled. At a round trip of 2 ms, gets of such a tag were refused for seconds during a doubling.

**Cause.** One step read all values of a bucket, and what it had read ended with it after half a second. A split moved 64 KiB in each round, so it took over 2,000 round trips.

**Fix.** Large reads go in batches. If one runs out of time, `Retry::run` hands the values to the next step, with a note of where they were found sound (`haul.rs`), and mending gets more
time while it gets on. That also serves the vetting of an old disk, `check`, the scrub and an export. A round of a split moves up to 1 MiB, or a quarter of the reserve for deletes, and falls back to 64 KiB on a slow link.

**Tests.** `a_large_bucket_is_rebuilt_over_a_slow_link` and `a_large_bucket_is_split_in_few_rounds`, each with a planted bug.

**Cost.** A read of more than 1 MiB from one bucket takes a round trip for each MiB.

**At 5 Mbit/s it still never ended.** The first batch alone kept the link busy for longer than the mender tries a job, so each try began anew behind the last one's reads.
Now mending begins with four parts, or with one once a read has run out of time, and no batch is larger than those before it together. That costs mending three more round trips for a large bucket.
Test: `a_large_bucket_is_rebuilt_over_a_link_that_crawls`.
It still failed on about one seed in 70. The mender found no room on the empty box only after it had read all values, and then dropped them. It now keeps them while it waits for room
(`a_mender_keeps_the_values_that_it_has_read…`).

**What is left.** The copy is still written as one swap. It lands after its step has ended, unless a grace revokes the lease first. So a link must carry a bucket between two such graces.
The test `…_both_ways` hid that, for it meant to delay writes, and the simulator's card never does. Now it delays their flushes, and checks that it has. It is now expected to fail: a copy takes 1.3 s, and loses its lease to a grace of 0.5 s.
Graces of 5 s do not help, for the mender then gives up the lease itself, after the 0.6 s that it lets a link be silent there (3 s by default). A copy of 0.4 s lands (`…_over_a_link_that_is_slow_both_ways`).
No cure has been built. The copy would have to be written in batches that outlive a step.
A step must also have time for the header and one part.
Boxes below 512 MiB have a smaller reserve, and so smaller rounds.

**Not chosen.** A longer step holds up grace, and only moves the limit.
