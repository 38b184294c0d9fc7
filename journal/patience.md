# Which clients may wait for a long pipeline

**Problem.** A client with no name allowed 3 s for all replies, and then sent its pipeline again. One pipeline of 11,096 `INCR`s left counters at 4, with no fault. Valkey served it once.
Writes on different tags run one after another here, so a pipeline that Valkey answers in milliseconds takes seconds. Only [go-redis](bugs/go-redis-sends-a-slow-pipeline-again.md) was refused in time.

| option | verdict |
|---|---|
| List each library that sends again | The list is never complete, and a client need not name itself. A miss is a wrong answer. |
| List each library that is safe (kept) | A miss is a refusal that names its cure. |
| Recognise a pipeline that is sent again | It may go to another gateway, and two equal pipelines may both be meant. |

**The rule.** Once a pipeline has written, a command that has waited 2 s since it was read is refused, with all behind it. Such a client is read at full speed, for only what has been read has an age.

- The age is each command's own. go-redis's rule counted from the connection's last idle moment, which would refuse any connection that many callers share.
- The limit follows `--timeout-ms` upwards, since a client of that gateway must allow for one call. go-redis keeps 2 s, as it had. Its 4 s from release 9.24 on went with the parsing of versions.
- A write that was refused does not count as written, so an outage alone cuts no pipeline.
- Time in which the client takes no replies does not count. Valkey would be no quicker there.

## What the libraries do

Read in their sources, at the commits named. None was run.

| library | name | timeouts by default | sends a pipeline again? | verdict |
|---|---|---|---|---|
| Jedis, 65bd72fbb | `jedis` | 2 s for each read, none for writes. It closes by a reset (`setSoLinger(true, 0)`). | No. `Pipeline.sync` and the cluster's `MultiNodePipelineBase.sync` throw. Only single commands have retrying executors. | patient |
| StackExchange.Redis, 30ae6b955 | `SE.Redis` | 5 s for each command. It drops a connection only if commands time out while nothing at all is read. | No. The optional `WithRetry` repeats single operations, by default none that accumulates, and cannot wrap a batch. | patient |
| redis-rs, a7b098d2 | `redis-rs` | Blocking: none, or one for each read. Asynchronous: 0.5 s for a whole pipeline. Cluster: none. | Its plain connections and `ConnectionManager` do not. Its cluster client retries after an I/O error, which a timeout is. | patient without `--cluster` |
| redis-client, 5dac703, and redis-rb, a28969c0 | `redis-client`, `redis-rb` | 1 s for each read, and for each write that blocks. | redis-rb does, once (`reconnect_attempts: 1`). | Patient for replies, which keep coming. But it is read at full speed, since the usual pace can block a write for 1.4 s. A walk behind a write ends after 0.6 s. |
| hiredis, 19a4db2 | none | None, or one for each read and write. | No. | Safe, but it cannot be known. Its program can send `CLIENT PATIENT ON`. |

Releases that do not send `CLIENT SETINFO` count as unnamed.

## `redis-cli --pipe`

It gives no name, and a rule that refused every load of over 2 s would break the usual way to fill a store. But it ends with an `ECHO` of 20 random bytes, and a load that fits in the backlog has all been read long before 2 s have passed.
That command gives patience, until another follows it. Its bytes must not all be ASCII, so that a program's own marker does not pass. One load in a million is then not recognised.

A larger or slower load gets refusals that name the cure. Its last `ECHO` is still answered, or `redis-cli` would wait 30 s for it.
A client that has asked for patience is no longer read at 1 MiB a second, for that filled the backlog of any large load of small commands.

## Wrong guesses

That the rule could apply to every unnamed client. One that has closed at once sends nothing again, and `a_short_pipeline_runs_to_its_end…` lost 7 of its 300 writes. A client that has closed is now exempt.

That all refusals could share a turn, to make them cheap. One of them stands for a `WATCH` that was skipped, and its transaction must hear of that. Rereading found it, and no test had.

## What is left

A client whose one timeout is under about 2.5 s still sends again, unless `--timeout-ms` says so. A command that waited for a failed box did that too, which [is fixed](bugs/a-late-call-outlasts-its-pipeline.md).

## Three faults of libraries

All show against Valkey too, so the gateway only provokes them less ([redis.md](../docs/clients.md#faults-of-client-libraries)).
phpredis gives no name, so every unnamed client loses its connection after a refused scan, and sees `CLUSTERDOWN` for a refused read. Both happen only to a command that is alone, since a client may answer either by sending its whole pipeline again.
With ioredis itself, a restart of the gateway between `WATCH` and `EXEC` gave the seat to the wrong buyer before, and now `EXEC` answers nil.
A stop keeps any connection whose last `WATCH` has not been ended, whatever its library, for older releases of ioredis give no name. One that never ends its watch delays a stop by 5 s.
