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

**The copy was still written as one swap,** which landed after its step had ended, unless a grace revoked the lease first. So a link had to carry a bucket between two such graces.
The test `…_both_ways` hid that at first, for it meant to delay writes, and the simulator's card never does. With their flushes delayed, a copy took 1.3 s, and lost its lease to a grace of 0.5 s.
Graces of 5 s did not help, for the mender then gave up the lease itself, after the 0.6 s that it lets a link be silent there (3 s by default).
Now the values are written ahead in batches, which are handed from step to step, and the swap only points to them (`ahead.rs`). Their segments stay held meanwhile, and a dispute over one ends the lease.
At first it still failed on one seed of six: slow reads lengthen a step, until it outlasts a grace. So a step now writes ahead for only half of its usual limit.
Test: `a_large_bucket_is_rebuilt_over_a_link_that_crawls_both_ways`. It costs a copy of over four parts a round trip for each batch.

**What is left.** A copy that fits only in the last two reserves, or only in pieces, is still one swap.
A step must also have time for the header and one part.
Boxes below 512 MiB have a smaller reserve, and so smaller rounds.

**Not chosen.** A longer step holds up grace, and only moves the limit.
