# A flush that was refused emptied the pool, later writes too

**Found by** an independent test of clients, on 1.5 million keys. About 300 of 500 later writes were deleted.

**Cause.** redis-py gave up after 5 s and sent the flush again, twice. The first two went on, and kept the third out, whose refusal was all that the program saw.

**Fix.** A walk ends at its next page once its client has closed, unless the close is there when the gateway first looks, as `nc`'s is. A first version judged by the walk's own start, and an independent test got a flush past it behind a `DBSIZE`.

**Test.** `a_walk_ends_when_its_client_gives_up…`.

**What is left.** The deletes of the page at hand, up to 1,024, still land.
