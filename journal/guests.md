# A rebuild cost writes, and a lost zone was not rebuilt

**Problem.** Three runs with separate processes showed one gap: the map did not know why a replica lay where it did.

| scene | what happened |
|---|---|
| Six boxes in three racks, 52% full. One dies. | Its neighbour was filled to 87%. After 6% more keys, 172 of 200 puts got `OOM`. With no rebuild, 20% more went in. |
| Nine boxes, 72% full. Two of a rack die, and the first is replaced. | The new box took replicas of both, so the named one was never emptied. |
| A zone stays down. | Every key kept two copies, though the other zones were nearly empty. |

**Options.** Only the last was built. The others were ruled out by computation.

| option | why not |
|---|---|
| Stop moves at 80%. | The neighbour is at 96% after 20% more keys. Any fixed limit fails once the pool grows. |
| Let writes skip a box that rebuilds have filled. | Its own partitions lose their third copy too. With a zone down, both others fill together, and nothing is left to skip to. |
| Compute each box's fair share, and drop what lies above it while a box is out. | A new box that dies before it has anything looks the same. A full pool would then drop copies that no rebuild had made. |
| **Record in the map where a replica belongs.** | Chosen. |

**Design.** A replica that is rebuilt for a box which is out is a guest, and that box is its berth. That one field answers each question: which replicas may be given up,
which may share a rack, where they go back to, and what a replacement takes. A host takes guests up to 80%, passes them on above 82%, and gives them up above 85%.
The gaps keep a box near one limit from going to and fro.

The free list cannot say how full a box is, for meta lets garbage lie as long as it can. The last sweep's live bytes are wrong after each move. So a sweep publishes the bytes of the
box's mean active replica, which moves do not change, and the mender multiplies.

**Result.** In the first scene, with no wait before racks are shared, no put is refused, and the boxes end at 64, 64, 81, 84 and 85%. In the second the old box is emptied.
On models of 6, 9 and 24 boxes the forecast in `status` agrees with what the moves achieve, and a return or a replacement restores the first triples exactly (`plan/berths/tests.rs`).

**A wrong first version** evened out the boxes by all their replicas. So replicas left their own boxes to make room for guests, never came back, and could not be given up.
A replica now leaves its berth only if the boxes are uneven without their guests too.

**Costs.**

- A key with two copies in one rack is closed while that rack is out. Without the rebuild it would be too, unless the first rack had come back meanwhile. An existing test demanded just that case, and three replicas cannot give both: two in one rack are a quorum without the third.
  So racks are shared only after a wait of its own, a minute by default. That test passes as it was, and the same faults after a longer absence are a known issue. The berths of such keys keep their votes, so a mender can be elected for the other keys.
- Giving a guest up is the one step of mending that costs a vote. At first it could also cost a write its second copy, which [a retirement](retirements.md) now prevents.
- It needs a mender. Without one, a pool that has guests is full sooner.

**Tests.** `scenarios/zones.rs`. The audit used to refuse any map with two replicas in a rack. It still does until that wait can have passed, and always refuses three. Otherwise a replica may come to the rack of another only if one of them is a guest, or it shared a rack before.
