# A replica that serves retires by a move to nowhere

**Problem.** The mender [gave a guest up](bugs/a-guest-takes-a-second-copy-with-it.md) in one map, though a write may be on the guest and one other box. Afterwards each answered write must be on both boxes that stay.

**Options.** Two were built. The others were ruled out by reading.

| option | verdict |
|---|---|
| Bring the pair level, and then give the guest up. | Built, and it fails: writes go on doing without a box. It is what the planted bug `guest-goes-at-once` leaves, and the script with a writer catches it. |
| Give the guest up, and then level the pair at once. | It shortens the time with one copy, but the loss of a box in that time still loses writes. |
| Let the guest count as catching up. | It then counts only among three for a read, but a write is still committed by the primary and the guest. |
| Leave the guest out of each step's group, and keep it in the map. | Safe for quorums. But nobody would hear a replica that may have the last trace of a write, and with the mender dead, the loss of one of the pair would close the keys. |
| A new status of a replica. | It changes the stored map, and needs vetoes of its own. |
| **A move without an incoming replica.** | Chosen. |

A position that moves counts only together with its incoming replica. With none, it never counts, so the pair is the only quorum. All else was there: the position is never the primary, a server that lacks one of the pair gets a veto, and the
mender needs the boxes' consent. The map has no new field. The pass is kept where the incoming replica's fence would be.

The pair is levelled twice. The first walk reads every value, so that no guest goes beside damage, and writes may still skip a box meanwhile. The second reads only slots. It is the only one that the proof needs.

**Wrong guesses.** `Group::is_whole` and one quick path took "no incoming replica" for "nothing moves". And a move that had been planned under an earlier map could begin on a partition that had started to retire, which ended the mender by an assertion.
No script showed that. A trial build that retires replicas at random did, in 11 of 342 seeds of the search.

**Costs.** Not timed.

- A guest goes later: after one reading of its partition on two boxes, two maps and a fence. Eight partitions retire at a time.
- From the first of those maps to the last, a write to that partition waits for a late box of the pair until its step ends, and then asks for a veto.
- A guest stays while one of the pair is damaged, or too full to take what it lacks. Its host then refuses puts sooner.
- A node of an earlier build takes a retiring partition for a whole one on its quick paths, and cannot veto.

**Tests.** The model's five searches named `retirement` have 9,000 to 131,000 worlds each, and demand that the latest committed state is on both of the pair at every moment after the end.
`scenarios/retirements.rs` has the scripts, and `audit/drops.rs` judges every map of every simulated pool.
