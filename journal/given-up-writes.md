# No write leaves for a client that has given up

**Problem.** A gateway was paused for 0.6 s. Its 50 clients timed out after 0.2 s, closed, and wrote newer values through another gateway. All 50 were replaced. Valkey replaced none.
A connection looked for its client's close only after a pause or a command of about a whole timeout, and only before a write began. Each earlier fix had narrowed that window.

**The rule.** A swap, a commit or a post leaves only if its client's socket showed no close *after* its base was read. A newer write follows the close. So either it is in the base, and the close is seen, or it makes the swap lose.
A transaction's intents change nothing, and a newer write waits for them or aborts them, so only its commit asks.

## How to look

None of these was timed. With the one that was kept, 20,000 `SET`s from 100 connections to one thread made 1,910 calls of `poll`, beside about 9,100 sends to boxes (one run under `strace`).

| option | verdict |
|---|---|
| Ask the event loop | Its news can be older than the base, and the socket may belong to another thread, which may be paused. |
| One `epoll` set of all clients' hang-ups | One call however many writes. But the kernel calls back into that set for every packet of every client, reads included, and all threads share it. |
| One `poll` for each write | A system call for each write. |
| One `poll` of the writes that a frame has woken (kept) | Each yields once, and the first to go on asks for all. Reads pay nothing. A home holds [the socket itself](bugs/tls-loses-the-last-replies.md), and only during the look. |

## Which closes count

Redis runs the commands of a client that sends and closes at once, and scripts rely on that. The first plan kept the old test, a close within 50 ms of the last byte. Reading showed three ways past it.

- TLS sends a farewell just before the close, and so does a client that sends `QUIT` or shares its connection among callers.
- The kernel does not say when a reset came, and Jedis always closes so.
- The acknowledgement of a later reply hides when a half-close came. So a connection judges its close as soon as it comes, once.

So a close must come within 50 ms of the *first* command that waits. Commands that are found just after a stall of the thread are taken to be as old as the stall.
That alone would refuse the tail of `cat commands | nc -N`. So a half-close right behind the last byte also passes, while replies flow and until a reset shows that nobody listens.
With TLS it does not, since the last byte may be the farewell.

## A stall after a close that has passed

A full close looks like the end of a stream until the next reply is reset. If the gateway paused just then, one write left on a new base: it replaced a newer value in 17 of 18 trials with pauses of 0.6 and 1.2 s.
A close that came at once had the same hole, and slow links did what a pause did.

| option | verdict |
|---|---|
| Write only once a reply has shown that somebody listens | The first write has no reply before it. And a client that has closed one side can leave later without a packet. |
| A lost race counts as giving up | Scripts that send an `INCR` of one counter and close would lose increments with no fault. A paused write has lost no race, either. |
| A stall of the thread counts | It misses slow links and boxes, and the thread that makes the write may not be the one that stalled. |
| A standstill of the client's own commands counts (kept) | After a close, each write must leave within 0.25 s of the last call's beginning or the last reply. It needs no guess at the cause. |

The price is that the rest of an `nc -N` stream is refused after such a standstill. Waiting for a client that takes its replies slowly is none, since one that is gone resets them.

A post has no base, and its combiner cannot look at the client's socket. It could be applied until its deadline. Now it lapses 0.25 s after its poster's look, or after 32 round trips, and the combiner checks that before each swap.
The poster then looks again and posts again. That goes by wall clocks, so a combiner whose clock is that far ahead serves no gateway's post, and those race as they would without it.

## Absorbing

A newer put can look, lose its race against the swap that was given up, and be absorbed by it. That is linearizable, and still loses the newer value.
So a gateway's put is absorbed only by a put whose base was not committed when it began. That one has looked for its close since. The rule already served for puts with a time to live.

That has a cost where many gateways put one key. It was measured in the simulator by giving the library's puts the same rule, on three seeds each. So the library keeps the old rule.

| crowd on one key | rule | median wait, in round trips | slowest 1% | exchanges a call | swaps a call |
|---|---|---|---|---|---|
| 300 servers that put | old | 6.3 to 6.6 | 14.6 to 15.2 | 14.0 to 14.9 | 0.07 to 0.08 |
| | new | 9.2 to 9.4 | 15.6 to 15.9 | 22.5 to 22.9 | 0.97 to 0.98 |
| 24 servers, a third puts | old | 9.0 to 9.3 | 20.6 to 21.0 | 5.8 | 0.06 to 0.07 |
| | new | 12.0 to 12.4 | 21.9 to 22.9 | 6.2 to 6.3 | 0.12 |

## Deleted

The looks for a close at a connection's start, after each read that followed a pause, after a slow command and at a stop, and two separate guesses at how long a client had stayed.
[The rule for long pauses](bugs/a-pipeline-trickles-in-after-a-pause.md) stays, for it also covers a close that has not come.

## What is left

A close that is still in the network cannot be told from a client that waits.
[A later change](superseding.md) took the 50 ms from connections that have waited, replaced the lapse of posts, gave the library the rule for absorbing, and made a command that changes nothing swap too.
