# A test of long walks also slowed the write before them

**Found by** the first run of all tests with the fixes of the connection and of the protocol together.

**How it showed.** In `a_long_walk_behind_a_write_ends_before_redis_py_gives_up` the `SET` ended unknown, on 4 of 8 seeds.

**Cause.** The script made round trips 125 times as long just before the write, which left that 16 of them. The drawn meta also revokes a lease after as little as 15 ms. With meta's default patience, 2 of 8 seeds still failed.

**Fix.** The script slows the network once the write is visible. Its assertions, seeds and delay are the same, and it passes on those 8 seeds.

**What stays.** A write that begins amid such a change can end unknown, which is a known issue. It did on 7 of 24 seeds before the combiner's permits and the commit notes, and on 8 of 24 after.
