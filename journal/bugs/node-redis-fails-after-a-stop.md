# node-redis's cluster client fails after a gateway's stop (open)

**Who found it.** An independent test of cluster clients.

**How it showed.** After SIGTERM to one gateway, that client failed half of its calls for about 5.5 s, in three runs of three. Nothing was applied twice. ioredis and redis-py carried on.

**Cause,** by reading. The gateway closes its connections without having answered `MOVED`, so the client keeps its list of slots.

No fix has been tried, and it has no test.
