# One forgotten slot beside late boxes lost a write

**Who found it.** An independent review of the known issues, in the simulator. An independent test of the core then showed it on real processes, in 12 of 12 tries.

**How it showed.** One box was 60 ms late for an increment, which was acknowledged. A second box forgot that bucket's slot. The third was 60 ms late for the next call, which read the old value, or built on it.

**Cause.** A step trusted two slots. Both holders had a commit note, apart from their slots, but it was a bare checksum, and was read only to save work. The argument that no design avoids this assumed a box that forgets all of a write.

**Fix.** The rules are in [`evidence.rs`](../../crates/protocol/src/evidence.rs).
- A note [shows its rank](../../crates/layout/src/commit_note.rs). A step that lacks a replica reads the notes of the others. If one names a state that their slots leave out, it waits for the third, or is refused. So do the quick get, a scan, a split and the scrub.
- No call answers before the notes are durable. One that finds a note on the only holder in reach passes it on to the replica that lags, for the other holder may never have got its own.
- A note changes only by CAS, to a later one. A location hint, which shares the word, is set by CAS too, and replaces a note only once all three replicas have a later state.
- An array's notes are cleared with its slots.

Notes of the former kind count as none. By computation one in a billion passes for a note. Their states are secured and noted again by the next reader, or by the scrub. Until then, such a key is refused if one holder is lost and the third box is full.

**Tests.** The simulator's `commit_notes.rs`, and `a_box_that_has_revoked_a_lease_is_heard_however_late…`, which was expected to fail. [A model](../../crates/model/src/evidence.rs) runs the rules, with steps that miss any replica and die anywhere.

**Cost.** A put takes 13 atomics and not 12, on boxes without disks. With a box out, each step reads two more words, in the frames that read the slots. A step amid which a box turns late takes one more round trip. Throughput was not measured.

**Wrong turns.**
- A trial compared seqs alone. A deposed primary may hold a state with the same seq as the noted one.
- The generation was first completed from the map's. `recover-map` leaps over many, after which a reader did not know its own note, and left it again until its deadline. Four scripts failed.
- Keeping only the highest of two notes failed in the model: a replica that forgets a promise lets two views commit.
- `the_scrub_leaves_the_last_reserves…_after_the_loss_of_another` failed more often with the trial, and a missing note was suspected. In the traced failure the scrub took no reserve at all.
  The script fills the box by giving its segments to an idle server. A mender that stood in for meta revoked that server's lease after 24 ms, within its rest of 30, and so freed the box. The server now keeps its lease, and the script checks that.

**What is left.**
- A box that forgets both the slot and the note, while the other holder is missed.
- A note that is [very far ahead](a-given-up-replica-hides-a-note.md) of both slots is not recognised.

Later fixes: [a rebuild](a-rebuild-ignores-commit-notes.md); and [a replica that is given up, repaired or moved](a-given-up-replica-hides-a-note.md).

A slot that goes back amid a write has fixes of its own: [twins](twins-on-two-followers.md), and [a dead writer](a-slot-goes-back-beside-a-dead-writer.md).
