# Four seats for a box that is alone in its rack

## The problem

In racks of 2 + 1 + 1, 2 + 2 + 1 and 3 + 2 + 1 boxes with no witness-only box, one death and one restart closed 50, 50 and 34 partitions in 100, on real processes. No disk was old.

No rack may have most of a list, or its loss would stop keys that have two replicas. A box that is alone in one of three racks has only two racks to take witnesses from, so neither three nor five can be spread.
It got one from each. Either could then take a note alone, and so a restart needed both. One dead witness left the disk unprovable, and the box has a replica of every partition.

It used to get through by [a bug](bugs/one-partition-vouches-for-an-old-disk.md), whose fix held back all replicas of such a box until all had caught up.

## The options

| option | the loss of a rack | a death, then a restart | an old disk |
|---|---|---|---|
| Two witnesses | served | closed, if a witness died | refused |
| Two, and one active replica vouches for the disk | served | served | **answers** |
| Three, two of them in one rack | closed, if it is that rack | served | refused |
| Demand a witness-only box | served | served | refused |
| **Four seats, two in each other rack** | served | served, unless the dead box was a whole rack | refused |

`status` still asks for the witness-only box, for only that also covers a rack and a restart. But a pool without it need not be worse than it must.

A note needs two of four seats and a check three, so they meet. A rack of one box fills both of its seats. Without that it would be the third option. Two such racks make the list of two that three bare boxes always had.

## Cleared

Half of the seats must be enough for a box that has not restarted, or no server could connect while a rack is out. That used to be read off the map: the box had an active replica. The map now says it, as the boot under which the disk was **cleared**.
A disk is cleared when a mender's check passes, or when all of its replicas have caught up. Every map records that for whichever disks it holds, so it costs no map of its own. Replicas become active one by one again, and the code that held them back is gone.

**Not taken:** to clear a disk only by a check. A replica that has caught up must serve whatever becomes of the third, also if a witness died before any mender had read its note.

**What the model found.** With two rollbacks, witnesses alone do not cover a disk that was cleared by catching up. It goes back, catches up, and passes by stale notes at a low notch. After a write it returns to the image that it abandoned,
whose notch is as high as any note. The former rule had the same gap. In a real pool that image was last opened under a boot which is no longer in the box's lineage, so the map disowns it. The model has no lineages, and lets replicas catch up beside one rollback only.
This was argued and not scripted. Whoever removes lineages must close the gap, as by a new series for such a disk.

## What stays closed

A lone box that restarts while a whole other rack is out. In one history its disk is sound. In the other the living rack was cut off, a write was noted only in the dead one, and the disk went back. All bytes in reach are the same.
Only a list that does not outlast a rack could rule the second out. In racks of 2 + 1 + 1 this is one death and one restart: those of the two lone boxes.

Four seats also cost something. In 3 + 1 + 1, the deaths of a lone box and of one witness in the large rack leave the other lone box one seat. With the list of two, it depended on which box of the large rack died, and now two of the three do it.

## Tests

- `lists/tests.rs` takes every layout of up to eight boxes through each death, before and after its list has changed.
- `uneven_racks.rs` plays each pair of a dead and a restarted box, each rack, and each pair of an old disk and a dead box, in the three layouts.
- The model of the notch has a double seat, four single ones, joint lists that gain and lose a double seat, and replicas that catch up one at a time.
