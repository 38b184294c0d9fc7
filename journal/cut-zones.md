# Two zones that are cut from each other

**Problem.** With the link between zones a and b cut and the mender in a, no call failed. But the servers of a wrote without b, and no scrub reached b. Its copies fell behind for as long as the cut lasted,
and `status --json` said `healthy`. [Rebuilding a lost zone](guests.md) would have made it worse: the mender takes b for dead, puts two copies in a, and the servers of b are left with one.

| who copies | |
|---|---|
| A standby mender in another zone | It does already, by its share of the scrub. But it needs etcd, and most pools have one mender. |
| Servers | They reach both, but it would be background work in every application, and hundreds would have to agree on who does it. |
| **The meta that sweeps the box** | Chosen. The manual asks for two anyway, and of two zones at least one is not the mender's. Its slot on the box says whose job it is. |

**How a meta knows.** The leader writes the boxes that it cannot connect to into the scratch space of the others, with its heartbeat. A first plan compared the heartbeats in the nameplates.
But a meta can read only the regions of boxes that it holds, and boxes whose witnesses are changing beat ten times as fast. The meta acts only while that heartbeat rises, so a pool with no mender behaves as before.

It answers in one word on each box that the leader reaches. No rack then gets a second replica for any box of the rack that it names. A rebuild in another rack is harmless, and goes ahead.

**Result.** On six boxes as processes, with 3,500 calls a second, the buckets that lagged went from 1,341 after 4 s to between 440 and 700, and stayed there. No call failed, and `healthy` was false throughout.

**Not chosen:** to make `healthy` false whenever a bucket is behind. On a busy pool that comes and goes, so scripts would wait for luck. It is false while a box is cut off from the mender.

**Left.** With one meta, in the mender's zone, nobody sweeps or mends the other zone, and it is rebuilt as if it were dead.

**Test.** `what_a_rack_misses_while_it_is_cut_off_from_the_mender_is_reported_and_copied`.
