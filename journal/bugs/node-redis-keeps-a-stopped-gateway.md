# node-redis's cluster client fails a stopped gateway's keys for over 5 s (open)

**Found by** an independent test of clients, in 3 of 3 runs. Nothing is lost or applied twice. ioredis and redis-py had no failure.

**Cause,** by reading. A gateway that stops closes its connections, and answers no `MOVED` first. node-redis keeps its map for 5 s after that.

**Not tried.** The gateway would have to leave the cluster first, and go on answering `MOVED` and `CLUSTER SLOTS` until the others have its hash slots. There is no test.
