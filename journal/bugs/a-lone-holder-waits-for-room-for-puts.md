# Bug: a get beside a lone holder needs room for puts

**Found by** the search, with seed 130033764 at `3dc6bc5f`. It is a known issue, and is open.

**How it showed.** A bucket's primary was cut off, with meta and the mender dead. Gets of that bucket were refused for the whole siege. Nothing was lost.

**Cause.** The latest state had reached one follower, and no note showed it secured. So a get had to give it to the other follower first, which lacked about 10 KB of its values.
That box had 1,216 bytes of room for puts, and nobody to sweep it. Its reserves had 29 KB, but `renew` leaves those alone when values must be copied.

**Why it stays.** Such copies free nothing, so they would fill the last reserve for good, and all view changes on that box need that. No cure was tried for this seed.

**Test.** `a_get_is_served_by_one_follower_alone_if_the_other_is_full` is expected to fail. There the reserves are gone too.
