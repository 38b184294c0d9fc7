# Two exchanges for a cold get

*Superseded: these hints were removed when [commit notes](commit-notes.md) got words of their own.*

**Problem.** A server with two calls in flight shares no frames, so it pays for each exchange, and a get took three:
a slot on each follower, then the record on one of them. `onsale-wide` needed 3.8 an operation, and on separate machines
the pool and the bare verbs alike ran out of packets ([earlier-scale.md](earlier-scale.md)).

**The idea.** A get has two round trips anyway, and the second slot need not be in the first. Ask one follower; then ask
the other for its slot *and* its record in one frame. For that the first must know where the second keeps the record.

**Where to put the address.** The hint has no room without a weaker checksum, and a fifth word would make the index a
quarter larger. But the address need not be true, only likely. So it is a **signpost** in a table of its own, on one
replica of each bucket (2.7 bytes a bucket on each box), with no checksum and no CAS. The writer sets it in the frame
that takes its copy there. Nothing else keeps it up: after a rejoin or a compaction it is wrong until the next write.
Seventeen bits of the seq show most of that in time, and the get then takes three exchanges as before.

Three runs each, alternating, at ffef652, where `PPOOL_TRIAL=slots-at-once` is the loser (removed in a9b2e51):

| | signposts | both slots at once |
|---|---|---|
| `onsale-wide` on 24 boxes, thousand ops/s | 157, 154, 169 | 148, 132, 152 |
| its exchanges an operation | 3.12, 3.15, 3.16 | 3.80, 3.81, 3.79 |
| the same with uniform keys | 178, 166, 177 at 3.06 | 146, 137, 150 at 3.91 |
| `onsale`, million ops/s | 2.73, 2.82, 2.97 | 2.71, 2.86, 2.82 |

The loser also wrote the signposts, so the last row does not show what writing them costs: 20 bytes a put.

**Chosen: signposts, but only where they pay.** If a frame for the second box is open anyway, its slot is free and is asked
for at once. So a busy server hardly uses them. Nor does a get that expects a cached value, or that has once found this
bucket changed between its two round trips, which costs it a third.

**What it costs.** An absent key takes two round trips on a quiet server, not one. A bucket whose view has moved has no
signpost, unless it has moved three times. And a get may now read bytes that were freed. It throws them away unless the
head, read just before in the same frame, names them, so the simulator excuses exactly that read and no other.

**What it does not help.** One hot key. Its gets all go to two boxes of three, and it changes between the round trips, so
they do two thirds of what spread gets do. Asking the arbiter instead does not work: its state is seldom committed yet.
