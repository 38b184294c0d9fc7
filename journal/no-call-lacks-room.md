# Three ways to lack room in a pool that is under 80% full

## A server took its own pause for meta's silence

Gateways that were paused for under 0.7 s answered `OOM` at 77% full. A refill asked for meta's beat, slept, and then dated the answer by the time at which it woke. So the beat seemed to have stood still.
Silence now counts only up to when the question was asked (`Drought::looked_at`).

**Left.** In that scene, on overloaded cores, 117 of 11,286 calls were still told `UNAVAILABLE`, against 163 of 10,949 before. Each sweep waits for whichever gateway is paused, and the writers use its gain up at once.
A shorter grace would turn those refusals into unknown writes on the paused gateways, so it was not tried.

## One frozen meta stopped puts

Frozen for 4 s at 78% full, it cost 3,449 puts. The mender already [stood in](bugs/gets-refused-without-meta.md) for gets and deletes, and had been kept from doing so for puts.
Now a put that finds no room asks for it too, and waits for its heartbeat as for meta's.

A large box takes longer to sweep than a put can wait. So the leader also looks at the beat each second, and at the free list where that stands still. It sweeps when a quarter of the room has gone, and less than a quarter of the box is left.

| not chosen | why |
|---|---|
| A whole meta inside each mender | It polls every box for good, and needs a rule to give way. A stand-in frees the slot after each pass. |
| Servers sweep for their puts | They have memory for a small part of a large box. With meta and the mender both down, puts still stop. |

**What went wrong first.** In the simulator the mender's patience is often shorter than meta's beat. Asked by every put, it kept taking boxes from a living meta, and each new meta promised room until its first sweep.
The wait is now a setting of its own, half of what a rival meta allows.

## Holes too small to use

Values of 29 bytes filled the pool, every other one was deleted, and values of 4 KB took it back to 79%. Only 5.5 MiB were writable, and an `MSET` of 8 MiB was refused every time.
A segment of 128 KiB lists 127 holes, and a hole of 56 bytes is sure to take 40. Holes under 32 bytes take nothing.

Longer lists would help only with the first, at a cost to every box. So records are moved after all, but only in this case, for [a cleaner that always runs](holes-or-cleaning.md) lost by ten times.
A sweep says when room is under an eighth of the box, and the bytes that it cannot offer are over half of that room and a 32nd of the box. The mender then empties the worst segments, with the code that makes way for a larger index.
That code now moves only the values that are in the way, and not the whole bucket.

In the same scene 29 MiB are writable, and all four `MSET`s are done. That run ended at 77.6% full, and it took four rounds of 40 to 110 segments on each box of 256 MiB.

**Tests.** `scenarios/droughts.rs`.

## Found on the way

With these changes a sweep happened to be under way when a test put a box back under its connections, and freed what the old image needed. The race was there before.
A sweep now reads the box's rollback counter before it marks and before it frees, and frees nothing if that has fallen. A box that goes back in the last round trip still slips through.
