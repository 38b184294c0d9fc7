# Calls beside a dead or late box

## The problem

At 600,000 calls a second on 32 cores, a box that was killed cost up to 125,000 calls in 3 s, and one that was 3 ms late gave a p99 of 38 ms.

The first was the servers' processors, and no storm of retries: lost races hardly rose. With four servers on eight cores a call took 5 µs with three boxes, and 28 to 39 µs with two.
Every call left the flat path for a step. The profile was flat: futures that join others, lists, and a bucket's four notes decoded again for each question, with six hashes each.
All calls that waited for any check or securing of a box were also woken when another ended.

The second was a floor: no box was done without before 6 ms of silence.

## What was built

No rule of agreement has changed. A flat call now also runs on a pair, with the verbs of a step: notes and checks beside its look, and then choosing, securing and noting.
It changes no view. Three things differ from a step:

- A get that meets a write under way looks again, and does not finish that write.
- A get reads its record while the checks are on their way, and waits for them last. A write waits at once, for its ceiling rests on them.
- A write carries a view history on. A third of the buckets have one for six seconds after a box has gone.

| closed loop, a box killed; four servers on eight cores, single runs | thousands a second |
|---|---|
| before | 103 to 136 |
| flat pairs, notes decoded once, and a wake-up for each round (with debug assertions) | 361 |

On 32 cores that became 730 to 880 thousand, from about 550.

## When to do without a box

Three servers at 100,000 calls a second, single runs on a machine whose other cores were busy. Each cell is the worst second's p99, in ms.

| gets, and writes, do without a silent box after | frozen | 3 ms late | boxes lose 1% in bursts |
|---|---|---|---|
| 6 ms, or once two replies in a row were late | 5.6 | 9.5 | 11.3 |
| 1 ms, and 3 ms | 3.1 | 5.9 | 4.1 |
| 0.5 ms, and 1.5 ms | disturbed | disturbed | 2.3 |

The last was taken, with one change. A write goes by how far the other boxes have got ahead, and not by the clock. So a server with one call at a time never leaves a replica behind for a short stall, and one that has stalled itself sees no box as late.

A swap that has been sent is still waited for until its box is suspect. Otherwise a box that is merely late could make a write end unknown.

Where round trips take 1.5 ms or more, none of this applies. The first draft hedged there too, and with one frame in ten up to 100 ms late it changed 239 views and left 42 writes unknown (`late_frames_depose_few_primaries`).

A box on a disk is not judged so. Its syncs vary by more than four times, and an empty read would show it quick again at once.

## A server's own stall

One tick after a stall was not judged. But the next could follow within microseconds, and a frame is timed from before it is written. So the stall counted as the box's silence.
Now its length is taken off each box's silence. Nor is a box suspected while most others have just taken half as long.

## The witness

Among three boxes, each check and each securing beside a dead one needs the witness-only box. Its link was outside the rounds, so it got several frames in each: 0.55 of a core for three servers.
It now sends in the rounds, a frame begins one securing at most, and `up` gives a witness half the threads of a box.

## On 32 cores

`onsale` with 300,000 keys and 16 servers, for 2 s after the fault, three runs. This was a draft from before posts. The host stole up to 2.6%, and over 0.2% in half of the runs.

| | failed calls | the worst second's p99, ms |
|---|---|---|
| killed, at 600,000 a second | 0, 0, 0 | 14, **123**, 69 |
| 3 ms late | 0, 0, 0 | 31, 56, **61** |
| frozen | 0, **1**, 0 | 48, 56, **89** |
| killed, at 300,000 | 0, 0, 0 | 16, 17, **22** |
| boxes lose 1%, at 520,000 | 0, 0, 0 | **7.8**, 7.6, 6.6 |

The kind of that one failure was not kept. With no fault, at 1.2 million a second, no box was found slow unless the host stole 0.8%.

**The aim of 4 ms is missed.** A call costs 18 µs beside a dead box, so 600,000 a second leave little room, and the first moments cost more: each bucket's first get secures it, and a third of the first writes change a view, in a step.
The witness's two threads were up to 98% busy, on four cores that it shares with meta and the mender. Which of the two makes the tail was not traced.

What is left, in the order of its likely gain:

- A mark that a state has reached all three replicas. Then no get would secure a state from before the fault. That [has since been built](calls-beside-a-dead-box.md).
- Tallies, which secure in one round trip instead of four, and race for no word.
- A view change without a step. It was not built, for a promise's swap can show damage that only a step judges.

## With posts

The same at bf15584e, which also has posts and other changes, on another guest. The fault lasted 3 s, or 2 s for a frozen box. In brackets is the share that the host stole, in percent.

| | calls dropped from the load's backlog, thousands | the worst second's p99 where one was measured, ms |
|---|---|---|
| killed, at 600,000 a second | **354** (6.3), 8.5 (0.24), 0 (0.01) | 365, 44 |
| 3 ms late | **445** (14), 0 (0.03), 14 (1.5) | 36 |
| frozen | **38** (2.0), 0 (1.7), 14 (0.27) | 251 |
| no fault, at 1.2 million | 65 (0.24), 0 (0.03), **178** (0.75) | 194 |

In the third run with a late box **five writes ended unknown**. No answer was wrong. A closed loop beside a dead box did 663, 745 and 679 thousand a second.

So this is worse than the draft, also with no fault, where the draft had 2.3 ms in its quiet run. The two did not run in turn, and the cause was not traced.

## A hot key's three boxes

400 servers on 24 boxes collapsed on one machine, with no fault. A closed loop of `onsale-wide` did 3 to 19 thousand calls a second at 7846d57e and at b69fa83e, with 25 to 159 frames for each call where five would do, and hundreds failed. 882a5aae did 14 to 39.

Each server found a box suspect about twenty times a second. We read that so: the hottest key fills its three boxes, and each is then many times slower than the median box. To do without one sends more frames to the other two and to their witnesses, which makes those suspect too.

Now a box's patience also goes by its second slowest partner. Partners share a partition, and so never a rack while the pool is whole. One slow box, or one slow rack, is still done without. Among three boxes nothing changes.
The price is that three slow partners excuse each other.

These runs took turns on 32 cores, for 3 s each. The later build also has the small savings of [another entry](what-pairs-and-posts-cost.md).

| cores for the boxes | without: thousands a second, and suspicions | with |
|---|---|---|
| 12 | 30, 36,000; 52, 21,400 | 72, 7,353; 109, 13,324 |
| 6 | 14, 37,155; 33, 6,823 | 42, 2,261; 30, 5,218 |
| 6, beside a load of over 100 | 4.6, 2,938; 3.7, 10,557 | 4.5, 5,535; 3.7, 8,162 |

A call still takes 8 to 13 frames there, so this eases the collapse and does not end it. It has not run on separate machines, and only a unit test covers it.
Switching off the judging of slow boxes gained nothing, for suspicions took its place: 96 thousand against 93.

## Frames that no call asks for

With 24 boxes and 60 calls a second from each of eight servers, a server sent each box 2.9 such frames a second if it only read, and 9.6 if 15% of its calls wrote.
The difference matches `share_if_wanted`, which asks each box on which the server holds a segment, every 150 ms, whether anybody is short of room. That read could ride on the next frame that leaves anyway.
It was left: a dry box would then wait up to 400 ms for segments, which the scripts of droughts must judge first.
