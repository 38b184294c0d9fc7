# A stop, a QUIT or a malformed request dropped the replies to applied writes

**Found by** an independent test of clients, and a reading of the other places that end a connection.

**How it showed.** Of 100 applied `INCR`s about 20 were answered, if the client sent anything after the SIGTERM. Of a pipeline of 2,000,000 commands, under 4% were answered, and up to 40 more were applied.

**Causes.** A socket that is closed with input unread, or that gets more later, is reset, and the kernel drops what it has not sent. The gateway closed at once, or after a fixed 200 ms. And nothing refused a backlog as the 10 s of a stop ran out.

**Fix.** Every end takes one path (`connection/ending.rs`): write all, shut down, and throw input away until the client has closed, or is silent and has acknowledged every byte. A stopping gateway begins calls for 5 s, less the time that its client needs to read the refusals, and refuses the rest by count.

| commands that come after the signal | fault |
|---|---|
| leave all unanswered | They may be the rest of a pipeline, which redis-py then sends again whole. |
| refuse all | Every busy client sees errors at each restart, where it used to reconnect and send again by itself. |
| refuse those that may be the rest of a pipeline that has written (kept) | A client that keeps sending pipelines of over 6,000 bytes has one refused at a stop. |

**Wrong guess.** That listening harms no client. A steady stream from node-redis was taken for a pipeline, and hung for 7 s. It and ioredis never send an answered command again, so they are not listened to.

**Not built.** Waiting for every client to close. Idle pooled connections never do, so each stop would take its 10 s.

**Runs.** redis-py (single commands, pipelines, transactions, asyncio and cluster), ioredis and node-redis incremented through ten restarts. For each, just as many increments were applied as were answered. The former program passed that run too, so it shows only that no client is harmed.

**Cost.** The refusals above. A pipeline that needed between 5 and 10 s after the signal is now partly refused. One `ioctl` is unsafe code.

**Tests.** `gateway::endings`, and the simulator's `a_stop_…`.
