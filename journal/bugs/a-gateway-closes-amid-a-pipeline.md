# A gateway closed or stalled stock clients amid a pipeline, which they sent again

**Found by** an independent test of clients, in three ways. None needs a fault.

| how it showed | cause | fix | test |
|---|---|---|---|
| Of 500 clients with 300 small commands each, under `--memory-mib 64`, half were closed. | An evicted connection refused only large commands, and was closed if that freed nothing. | While memory is short, a connection parses only 4 KiB ahead. At last it turns all that waits into a count of refusals. | `many_pipelines_of_small_commands_all_get_their_replies` |
| redis-py's cluster client reads one gateway after another. The second closed after a minute. | A fixed limit on untaken replies, even with memory to spare. | The limit counts only when others need the memory. | `a_client_may_leave_its_replies_for_minutes_while_there_is_memory` |
| `redis.asyncio` applied a pipeline of 84 MiB eleven times. | It gives the whole send 5 s. Beyond 32 MiB the gateway read 1 MiB a second. | Backlogs take 96 MiB at full speed. redis-py is read at full speed after 1.5 s, and refused what has no room. | `a_client_that_times_its_whole_send_is_refused_what_does_not_fit` |

## Replies that are owed

A reply that had been begun could only be freed by a close, and the large reply to a write became `UNKNOWN`. Both are now owed, and no eviction touches them. So their sum needs a bound beforehand:

- A large reply is begun only when the budget has had room for it. Before, an evicted connection began its reply in the hope of freeing it.
- A write takes room for its reply before it is sent, and is undone and refused if there is none (`promise.rs`). Test: `a_write_whose_reply_has_no_room_is_not_applied`.

A client that takes nothing for 60 s forfeits what it is owed, or deaf clients would keep all others from large values for ever. It then gives way first: when only size counted, deaf clients of 200 KB each shut out every `GET` of 1 MB. One that has never written forfeits after a second, since it can send everything again.

## Which clients may wait

`redis-cli --pipe` relies on being held up, and `redis.asyncio` must not be. In the first five seconds the bytes of the two look alike: neither has had enough replies to fill a socket. So the gateway goes by the name in `CLIENT SETINFO`. Both of redis-py's clients give the same name.

**Cost.** The blocking redis-py is now refused what goes beyond the backlog, where it was made to wait. Clients that write and never read can keep others from large values for a minute.

**What is left.** Another client that times its whole send, with a pipeline beyond 96 MiB. And a client that leaves its replies for over a minute while memory runs out.
