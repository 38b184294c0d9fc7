# A pipeline with a slow walk was applied twice if it came in two pieces

**Found by** an independent test of clients: an `INCR`, two `SET`s of 4 KB and a `DBSIZE` of 9 s.

**Cause.** The gateway answered the first piece before the second came, and forgot that the pipeline had written.

**Fix.** It remembers across a lull of under half a second, if the two pieces have over 6,000 bytes, from which on redis-py splits. A stop judges so too.

**Cost.** A long walk right after a large write is refused once, though it was sent by itself.

**Test.** `…_though_the_pipeline_comes_in_two_pieces`.
