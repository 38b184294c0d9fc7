# Two writers that each missed another follower were both acknowledged

**Found by** the simulator. An independent test of the core then showed it on real processes, in 10 of 10 tries, and also after the first write had left its notes.

**How it showed.** The primary's slot went back amid a race, so two states had one rank. One reached only the first follower, and the other only the second. An acknowledged increment was lost.

**Cause.** The writers share only the primary. Its commit note named a rank, so each took the other's note for its own.

**Fix.** The primary's note **chooses** among twins ([`note.rs`](../../crates/protocol/src/note.rs)). It has eight bits of the state's author, and whether the state is empty.
The [model](../../crates/model/src/evidence.rs) fails without those initials, and without any of the last three rules:
- The note must name a state before anybody answers from it without the second follower.
- It must do so *before* the second follower gets the state without the first. Afterwards is too late: a get that hears all three believes the second, and reads no note.
- It must do so before anybody builds on the state without the second follower. Otherwise the loser's descendants overtake the note.
- A note that is past a state says nothing of it, so that takes a voucher. The first follower gets none for a state that may have lost.

Whoever finds its twin chosen quarantines the primary. The next view begins from the second follower's state, even if its own primary holds the twin. At first that left the bucket `CORRUPT`.

**Tests.** `twins_whose_authors_each_miss_another_follower…`, which was expected to fail, and `twins/two_replicas.rs`. On real processes, none of 10 tries now loses a write.

**Wrong turns.**
- [An earlier trial](primary-gives-a-rank-twice.md#a-trial-with-claims-which-failed) noted which follower was missed. That cannot tell a dead writer's twin on the primary from the state that was acknowledged.
- For a note that is past, signatures in the primary's roll were tried first. Other writes overwrite them, and then both twins passed in the model.
- A reader now reads the record with the notes. That made a needless write of absorbed puts one round trip quicker, and updates beside them starved on 4 of 8 seeds.
  Those puts had heard the second follower after the others, and took it for the only holder. They now hear the others again.
  That also took the 99th percentile of hot puts from 22 round trips or more to 19, on seven seeds of nine. The other two have 23 and 24.

**Cost,** by counting, while a follower is out or late. With three prompt boxes a write takes the same verbs as before.
- Each write takes one more flushed CAS, and a signature on the primary.
- Without the first follower it takes one more round trip, or two if that box turns late amid the write.
- Without the second, a put that needed no record reads one, and a batch that follows closely on another may wait one round trip for the choice of its base.

## Twins with the same initials

One pair of twins in 255 has the same initials. Their signatures on the primary showed seven in eight of those, and none once thousands of writes had replaced them. Scripts that choose both authors show both gaps.

- **The eighth** had the same place in the row. Behind a card its write passed the read before it, and so erased the evidence unseen. A fence now lies between them, on the primary only.
- **A choice without its signature is checked.** A step may find its state named already, though its signature is new. It then reads the record that the primary holds, which has the whole author.
  That stops the twin that the primary has forgotten, however long its author has stalled.

**Tests.** `no_signature_hides_that_of_a_twin…` and `a_twin_that_the_primary_has_forgotten…`. Both fail without these.

**Cost,** by counting. One fence for each choice. Two more round trips for a step that repeats a choice whose signature has been replaced.

**Not taken.**
- To demand the signature. That of a dead writer is soon gone, and its state could then never be finished.
- To have each swap spoil a note with its own initials. One lost race in 255 would accuse a sound primary.
- To take bits from the check. Each doubles the noise that passes for a note.

**What is left.** If the later twin lands on the primary and the first one's signature is gone, nothing in reach tells them apart: `a_twin_that_lands_after_a_long_stall…` is expected to fail.
Without a stall, initials and signatures are both alike for one pair in a million. A step that finishes a dead writer's delete knows no author. A second word for each bucket would close these, and needs a new format.
