# A long pipeline was applied eleven times

**How it showed.** A tester of the clients sent 150,000 `INCRBY`s as one pipeline of redis-py, with its default settings, to a pool on a disk. The first balances were credited eleven times.

**Cause.** A connection read from its socket only when it had run all that it had. So the client's send blocked for more than its timeout of 5 s, and it sent the whole pipeline again, ten times.

**First fix.** A pipeline that ran emptied its socket twice a second, into up to a third of its thread's memory. Beyond that its client waited as before. With 16 threads, 25 MiB were enough to apply an `INCR` three times.
And a connection whose replies or values did not fit was closed, after which redis-py sends everything again too.

## The send

| option | why not, or what it costs |
|---|---|
| Close a connection that is too far ahead | The client sends again. Nor can a gateway tell that from a new pipeline. |
| Spill to a file | A gateway has no disk. Its `/tmp` may be memory or read-only, a write would stall a thread that serves, and values would lie there in the clear. It still needs a limit. |
| Read all at once, and refuse beyond a limit | `redis-cli --pipe` relies on being held up. Every load beyond the limit would get errors, where it had none. |
| Read at a pace into memory that all threads share, and refuse beyond a limit (kept) | A command in the backlog is copied twice more. |

The pace is 1 MiB a second, after the first 32 MiB. Linux wakes a blocked sender when a third of its buffer of 4 MiB is free, a value may have 1 MiB, and redis-py waits 5 s for each piece.
A pipeline that runs faster needs no backlog. One whose replies are not being taken is read at full speed, since nothing else can move.

A gateway cannot see whether a client reads its replies until it has written more than any socket holds, which is taken to be 16 MiB. From then on that client is held up and not refused.
So what is left is a load of small commands through `redis-cli --pipe` that runs slowly enough to fill the backlog first. It gets errors.

**Which commands may run after a refused one.** None, until the refusals have had their turn, so a client that sends before it reads has a first part of its pipeline applied. Refusals are a count, and three facts:
whether they end a transaction, whether they hold a `WATCH`, and the place of a `MULTI` that is still open. That `MULTI` is run, and then spoiled. Were it refused, the commands after the refusals would run outside their transaction.

## The close

The connection that holds most gives memory back in steps, and is closed only if none frees any. To need that less often, a turn ends at 4 MiB of replies, and no turn begins behind more than 256 KiB of unsent ones, where that was 4 MiB.
Small replies cannot be given back, so they must not pile up.

**Wrong guess.** That an evicted connection could finish its turn first. The others' turns go on meanwhile, and are evicted one after another: 64 transactions of `COMMAND`s took 196 MiB, where the bound is 146. A batch of reads and an `EXEC` drop what they hold at once.

Tests: `gateway::pipelines`, and `a_client_is_not_kept_from_sending_however_long_its_pipeline_is`.

## Two cases that were left

**Found by** an independent test of the fixes above.

**A client that left its replies unread for a minute was closed** when memory ran out, and sent its pipeline again. A client whose latest pipeline has written is now never closed for that. A first version spared all that had ever written, and in an independent test hung readers then kept others from large values for good. Its large replies become errors, also within a list that it has begun to take.
Test: `a_client_that_has_written_is_not_closed…`.

**Cost.** Each such client keeps its small replies, and one value that it has begun to take, for as long as it stays connected. So enough of them keep others from large values, and no longer for only a minute.
([Since fixed](hoarders-deny-large-values.md), by parking those bytes in the pool.) We found no design without one of the two. The rest of a begun value must be kept, or its connection ended: it cannot be read again, for it may have changed. And nothing tells such a client from a sound one before its reply is begun.

**Only redis-py was known to time its whole send.** Every library that names itself is now treated so, but for Node's two, GLIDE and Lettuce, and for one that has shown that it reads along. Test: `a_client_of_any_library_may_time_its_whole_send`.
A library that could have waited now gets refusals beyond the backlog. GLIDE did at first, in an independent test.

**What is left.** A client that names no library looks like `redis-cli --pipe`, until it has been sent more replies than a socket holds. To hurry it too would fail every large load.
`a_client_that_names_no_library…` is expected to fail.
