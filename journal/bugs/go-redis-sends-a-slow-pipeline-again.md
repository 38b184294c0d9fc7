# go-redis had a pipeline applied four times

**Found by** an independent test of clients, with no fault. After one pipeline of 20,000 `INCR`s, 3,633 keys were at 4.

**Cause.** go-redis sets one deadline for all replies of a pipeline, and then sends the whole again. Writes on different tags run one after another here, so replies that keep coming do not help.

**Fix.** The gateway knows it by `CLIENT SETINFO`. Once its pipeline has written and has run for a second less than its default timeout, the rest is refused by count, which splits no transaction.

**Test.** `go_redis_gets_all_replies…`. CI does not run go-redis itself. In one run with it, 6,052 of 38,597 `INCR`s were applied, each once, and the rest refused.

**Cost.** A pipeline that would have ended within the client's timeout is cut too, for the gateway cannot know that timeout. A first version gave every release 2 s, and an independent test had a pipeline of 2.6 s cut. From 9.24 on it is 4 s.

**What is left.** Other libraries with one deadline, and a go-redis that does not name itself. A call that waited for a failed box could use up the shorter default of 3 s, which [is fixed](a-late-call-outlasts-its-pipeline.md).
