# A transport for RDMA cards

**The problem.** The store is meant for boxes that do nothing. Over TCP a box spends about 16 µs on each exchange, which at the target is 7 cores.
We have no card, so all of this ran on Soft-RoCE in an emulated machine. That shows function, and never speed. [docs/rdma.md](../docs/rdma.md) is for users, and
[order-of-verbs.md](order-of-verbs.md) has what changed in the protocol.

## What a call asks of a card

Counted by `scripts/count-verbs` on the real transport: 400 calls of each kind, one at a time, with values of 1,000 bytes and no cache. The figures are sums
over the three boxes, rounded from within 0.4. An insert costs the same as an overwrite. The last column is not measured, but follows from the protocol.

| platform | call | verbs | atomics | exchanges | fences | round trips, on all boxes | those that the call waits for in turn |
|---|---|---|---|---|---|---|---|
| eADR | get | 6 | 0 | 2 | 0 | 2 | 2 |
| | put | 23 | 3 | 6 | 0 | 6 | 3 |
| ADR, DDIO off | get | 6 | 0 | 2 | 0 | 2 | 2 |
| | put | 27 | 3 | 6 | 3 | 9 | 5 |
| ADR, the verb FLUSH | get | 8 | 0 | 2 | 2 | 4 | 4 |
| | put | 33 | 3 | 6 | 9 | 15 | 8 |

One verb of each exchange reads the epoch. Under load many calls share an exchange, and with it that read and the fences.
Before a summary was changed by a write, the last row had 44 verbs and 9 atomics, and an insert 50 and 12. A put in a bucket where its server has just lost a race still costs that.

## Projection

**None of this was measured.** It multiplies out the table for 85% gets, with no sharing and no cache.

| each box's card, a second | eADR | DDIO off | FLUSH | atomics |
|---|---|---|---|---|
| 3 million calls on 24 boxes | 1.1 million verbs | 1.1 million | 1.5 million | 56,000 |
| 10 million on 96 | 0.9 million | 1.0 million | 1.2 million | 47,000 |

Published figures for cards are tens of millions of reads and writes a second, and about 2 million atomics. So the target would use about 3% of the atomics, and 11% if every put
were contended. Three boxes would reach that limit at 2 million puts a second, where it was 0.67 million. With a round trip of 5 µs, a get would wait 10 µs for the
network, and a put 15, 25 or 40.

What could make this wrong, most likely first:

- A box has one queue pair for each server. Cards slow down once those no longer fit their cache, which is said to begin at some hundreds.
- Persistent memory takes small writes far more slowly than a card delivers them, and more so with DDIO off.
- A server's thread that is not pinned sleeps until an interrupt, which takes longer than the round trip.
- A link has one frame on the way, so a long read delays the calls behind it.

## Decisions

**The transport sits below `Link`.** It takes the same frames that go over TCP, and returns the same replies. So no caller knows of it, and a pool may mix both kinds of box.
The price is one more copy of each byte, through a registered buffer. A `Link` made of work requests would save that, but the simulator would then test other code than a card runs.

**The server waits at a fence, and not its card.** A card's own fence also costs a round trip, and saves only the server's wake-up. But under packet loss Soft-RoCE can hang at a fenced
CAS, and we could not have tested that path. Waiting also bounds the queue and the buffer, and lets answers be checked before the next verbs leave.
With real cards this is the first thing to try the other way.

**Revoking resets the queue pair, and keeps it.** The options:

| way | why not |
|---|---|
| a registration for each lease | It pins and maps the whole region again, up to 2,046 times. |
| a memory window for each lease | Not every card has them, and a window's key has only 8 bits that change. |
| destroying the queue pair | Its number is free again while the frozen server still knows it. Only a 24-bit sequence number would then keep that server's late write out of somebody else's queue pair. |
| moving it to the error state | We could not tell that this waits for a packet that is being served. |

A reset queue pair is destroyed once its server has hung up.

**The agent alone changes a lease's key.** A processor's CAS and a card's are not atomic with each other, so a word must belong to one of them. For the same reason a box with a card serves no frames over TCP.

**The library** is `rdma-mummy-sys`, which loads libibverbs at run time, so one binary runs on machines without it. `sideway` is a safe layer over it, but has no FLUSH, and its licence
is not on our list. `ibverbs` links at build time. So we keep about 600 lines with `unsafe` in them, in `rdma/ibverbs`.

**A box clears no device.** At first a device whose first page was zero counted as new, and the box zeroed the rest. But a region that has lost its header may be the last copy of a key.
Now only a device that is all zeros is new.

## That the tests can fail

| taken out | result |
|---|---|
| disabling the queue pair at a revocation | Both tests of late writes fail. |
| fences | With 5% of replies lost, a read saw the write behind it in 3 runs of 3. |
| the check that an answer has come | With that loss, a CAS returned stale bytes in 8 runs of 14. With the check, no run of 14 had a wrong answer, and 4 had a link broken for it. |

The first version of that test never met a missing answer. It took a CAS with a write and a read on either side.

No test can show that a flush is needed or enough, because the emulator loses no byte. The simulator tests where flushes go. The instructions that write cache lines back
have only been seen to run. The refusal of a card without FLUSH has not run at all, as Soft-RoCE has that verb.

Two things are only argued. A real card must finish a write that it has begun before it reports its queue pair reset. And a box that is killed must lose its queue pairs
before its lock on the region, which follows from the order in which Linux closes a dead process's files.

## What went wrong

- **We wrote the order of verbs twice.** The first plan fenced every write and CAS behind a read or CAS, which is a round trip for each swap of a frame. It was replaced, before it ran, by the translator that the simulator tests.
- **Connecting can block.** The kernel resolves the peer's Ethernet address inside the call that connects a queue pair, for up to a second. One box that RDMA could not reach would have stalled
  a server's thread at every retry. Both ends now connect on another thread. Making an agent's queue pair, and destroying any, still blocks for a moment.
- **The emulated kernel crashed once,** as it patched its own code after distrusting its clock. It now boots with `tsc=reliable`.
- **The guest numbers its NVDIMMs anew at each boot,** so the tests find them by address.
- **One emulated processor is too few,** and `chaos` is too heavy for two. So the guest has a lighter fault run, `card`, which demands right answers and progress, and no speed.
  With four processors, `chaos --seed 5 --rounds 4 --faults kill,wipe,roll-back,blackout --pause-us 300000` was run once, and kept every promise in 26,000 calls.
