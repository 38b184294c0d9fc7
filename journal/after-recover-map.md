# After `recover-map`, keys wait for all three boxes

## The problem

A lost map may have moved a replica. If its new box has forgotten that, the recovered map names the replica that was left behind. That one passes every check, and beside a replica that lags it answers with an older value.
[Each fix](bugs/recover-map-forgets-a-doubling.md) looked for one more trace of the move: marks on every slot of a freed array, records in the heap, a count in the nameplate. A box can lose any of those, so `…_a_replica_and_its_nameplate` stayed an expected failure.

## Options

| | why, or why not |
|---|---|
| Look for yet another trace | It narrows the case and cannot end it. |
| Mark all boxes *superseded*, as damage does already | It was built first. `--lost` must spare partitions, and that mark is on boxes. With the mark moved to replicas, 17 scripts failed, and two of them showed a real cost: a superseded replica is not believed beside a damaged slot. After any recovery, one wiped slot would have closed its bucket until a salvage. |
| **A mark of its own on each replica, which only forbids belief** | One box that has forgotten leaves one stale replica among three, and catching up hears all three. |

An uncompared replica loses its mark when it has caught up, or by `trust-disk`. A partition gets no marks if one of its boxes is given up, and its replicas are then trusted, so that the box cannot bring lost writes back.
Nor does one with only two replicas: with one hidden move, each of its writes is still on one of them.

## What went, and what stayed

The search of the heap, the count in the nameplate, the marking of freed arrays with its turns, and the search for the owner of a deed are gone. A free array has a word of its own instead of zero, so a wiped word is still told from it, with no slot read.

**Wrong guess.** We meant to ask only the words, and to read no slots. But with more than three boxes the command makes the operator give up each box that is down, and then nothing waits. An owner word that has gone back would have cost a write whose trace is in reach.
So the slots of arrays that have an owner are still read.

**One refusal is new.** A mender that dies as a move ends leaves no deed, and that takes no fault of any disk. Beside it one box may still have forgotten another move, and then two of the three are stale.
The deeper searches used to catch most of that. Now the command names such a box if its label is lost, and goes on with `--lost`.

## Cost

A box that is down after the command, or fails during the catching up, needs the operator. That includes a pool of three, which used to go on with two. Every recovery makes all replicas catch up.
With `--lost` on a third box nothing waits, so a move whose word had gone back to "free" gave older values, where the marks had found it. For those partitions the slots of free arrays are now read too.
A state there from after every move that was followed makes the keys wait for `trust-disk`. An abandoned move can leave such a state, and then costs that wait for nothing.
The move is missed if its slots have gone back too, or were written only in the generation of another move that was found. Two boxes that hide moves of one partition are not found either, unless their words are damaged.

The scripts that served from two replicas keep their faults, and now demand a refusal or the right answer, and then the right answer after `trust-disk`.
