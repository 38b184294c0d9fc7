# Blocking commands, pub/sub, and the links between gateways

## The problem

No stock queue or live-update package started on the pool: all need a blocking pop or a subscription. Boxes are passive, so they can wake nobody, and gateways had no way to talk.

## How word travels

An earlier prototype timed the signal alone.

| signal | wake p50 / p99, ms | idle cost to a box |
|---|---|---|
| 100 pollers of a word on a box, each 1 ms | 0.77 / 1.8 | 62% of a core |
| the same, each 10 ms | 4.7 / 10 | 15% |
| TCP to one peer | 0.10 / 0.20 | none |

So gateways link. Two shapes were weighed, and only the second was built.

- **A home for each channel** relays its messages. A subscription costs one message. But each message takes two hops, patterns must go to all homes anyway, and any gateway that comes or goes moves homes, which closes subscribers.
- **Each subscription goes to all gateways.** A message takes one hop, only to those that want it, and nothing ever moves. A subscription costs a message for each gateway, and each holds the names of all.
  Only a gateway that has had a subscriber or a blocked client dials, so a pool that has neither has no links.

Links were first meant to use the clients' port always. Without a password a client may connect and say nothing, so the lobby cannot wait for its first bytes. And a gateway on loopback beside its application
could not be reached at all. Those two get a port that the system chooses.

## No silent gap

The first plan closed a gateway's subscribers whenever one of its links broke. Then the death of any gateway would close every subscriber of the pool, and each would lose messages while it reconnects.
Instead `PUBLISH` is answered only once the subscribers' gateways have acknowledged it. A dead source has then lost nothing that it promised, and a count on each new link tells whether a living one has.
The wait also orders messages that one client sends through different gateways, and holds a publisher back that outruns a link. It costs a round trip, so neighbouring `PUBLISH`es share one.

### Messages of a committed write

A write whose messages were not confirmed first answered `UNKNOWN`. That lost the element of a pop. It is answered as done, and the follower makes up for it: a source that is gone after a silence of their link,
or after a gap of the follower's own, closes its subscribers. A link that the other end has closed is taken for the end of a process. That closes nobody, unless [the source has warned of writes with messages](bugs/a-write-stands-without-its-messages.md). The death of a machine does close subscribers.
Not covered: a subscriber that comes while the source is already cut off, and a link that is reset as its source is cut off. Both are closed when the source is back. Refusing such a source's writes would end the first, but cost keys whose boxes are in reach.

### No later message

A check of the promises saw a subscriber get later messages after one that it had missed, before it was closed. Closing is not enough, for a follower learns of a loss only some beats after the source has gone on without it.
Three holes were found by reading: a source that cannot be dialled published before its card said so; a gateway that came and went during a follower's pause left no trace in the mesh; and a source that was cut off went on committing writes with messages.

| cure | cost | |
|---|---|---|
| The source strikes a follower out on the boxes, and the follower reads its mark before each batch. | A round trip for each batch, and swaps on a majority in the roster. It needs no clock. | not built |
| Every gap in a follower's beats closes its subscribers. | Each stall of 0.6 s closes all. It does not cover a source that cannot be dialled. | not built |
| A follower hands messages out only while its last beat is recent and no source may owe it any. Sources wait twice as long as that takes to show. | Nothing in calm. It counts on monotonic clocks that run. | chosen, and [since then](bugs/a-paused-machine-stays-sure.md) with a round trip for each batch |

A gateway that has come and gone leaves a pulse on the boxes that never beats, so the roster can tell. And a write with messages is now refused before its commit if they could not be sent.
So with events on, a gateway that reaches under half of the panel refuses writes to keys that it could reach. That reverses the choice above, for a right answer beats an answer.

A later check of the promises still found a gap, once. A source came out of a pause just as a follower, which it had never seen, lost the boxes. It published after three beats, while the follower stayed sure for four.
So after a start or a gap a source now waits for seven beats, about a second, before it goes without a follower whose card stands still.

### The panel

Gateways that each used the first three boxes in their reach could share none. Most of the first three would let two boxes stop all messages of a large pool, and all boxes would cost each gateway a table for each box at each beat.
So they need most of up to seven voters, spread over the racks. A gateway that reaches one box of three cannot publish. The cost of reading seven tables was not measured.

## Blocking

Serving waiters in the push's own swap would save a swap, but needs a second implementation of each blocking command, and cannot serve one that waits on several tags.
So a blocked command just runs again, and streams use the same code. Two things that Redis gets from its single step had to be added:

- A newcomer holds back while older waiters are being served. Otherwise `RPUSH` and `BLPOP` in one pipeline overtake them.
- A read of an awaited key does too. Without that, the test "Linked LMOVEs" of Redis's suite failed: it read the list before the waiter had popped. A write does not wait, as that would slow every producer.

## Measured

Three gateways were killed, stopped or paused for up to 2.5 s, 15 times in 50 s, while clients chose among them at random.
Of 8,137 answered messages none was missing, doubled or out of order for a subscriber that stayed open, or before its last one if it was closed. The slowest `PUBLISH` took 3.0 s. Of 1,460 pushed elements none was lost or given twice.

The aim of a p99 of 2 ms, from a push to its waiter on another gateway, has not been shown. These are two runs of 1,000 each, in ms, with a build at opt-level 1 on a badly overloaded machine. Only their ratios mean anything.

| | p50 | p99 |
|---|---|---|
| `RPUSH`, then `LPOP` on another gateway | 7.0, 6.6 | 21, 27 |
| `RPUSH`, to a waiter on another gateway | 7.1, 6.6 | 21, 29 |
| the same on one gateway | 6.4, 5.8 | 23, 29 |
| `PUBLISH`, to a subscriber on another gateway | 1.0, 0.9 | 7, 8 |

So a wake-up costs about its two writes, and the link adds little.
