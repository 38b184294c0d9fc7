# A busy connection was sent to a gateway that was gone

**Found by** an independent test of clients. With 200 writes in flight, ioredis and node-redis got no moved key for 15 s after a stop or a join.

**Cause.** A connection took a new map only between pipelines, and one that many callers share never is.

**Fix.** It also does so every 250 ms. A longer pipeline that meets a move may then be reordered by its client, as in Redis.

**Test.** `a_connection_that_is_always_busy…`.
