# A slot that went back beside a dead writer cost an answer

**Found by** the [model of commit notes](../../crates/model/src/evidence.rs), in two forms.

- A replica forgets its part in a view change whose author died before it left any note. A write that misses the other holder is acknowledged in the old view, and the new one leaves it out.
- A writer dies with its state on two replicas, and one forgets it. A step that misses the other begins a new view. Meanwhile a reader answers from the dead writer's state, which that view then leaves out.

**Cause.** The two steps share one replica. Its slot was all that kept the promise, for notes were left only after a commit.

**Fix.** A view change that leaves a replica open also promises in the notes of the other two, before it makes its state ([`note.rs`](../../crates/protocol/src/note.rs)).
If a note names a state above its base, it fails. Afterwards those notes take no state of an earlier view, so nobody answers from one that the new view leaves out.
A step that meets such a promise sees the view change through, or copies the promise into the slot, where steps that read no notes find it.

A location hint may replace a note once all three replicas have a later state, and with it the promise. So whoever puts a note in place of a hint reads that slot too, and gives up if it shows a later view.

**Not taken.** To check the notes only once the new state is made needs no promise in the word. But the state that lost would then be the highest in the bucket, and steps that hear all three would finish it.

**Tests.** The model's slot now goes back at any time, also while steps run. In the simulator's `twins/two_replicas.rs`: `a_forgotten_view_change_of_a_dead_writer…`, `no_get_answers_from_a_dead_writers_state…` and `a_hint_in_place_of_a_note…`.

At first that search did not end in 400 s. It now remembers one earlier slot and not all, and a step does at once what changes nothing. Two writes and three views take 5,082,923 worlds.
Three writes and two views took 10,348,038. [A review](../checks-that-gave-way.md) has since widened both searches.

**Cost.**
- Such a view change takes two more CASes, beside its promise. It takes one more round trip if it has not read the notes yet.
- A writer that is deposed between its copy and its notes is in doubt, and asks the view history. It used to be acknowledged.
- The word has a new encoding, with a check of 18 bits and a mark of 3, where they had 24 and 8. By computation, up to one word of noise in a million passes for a note, and may have its bucket refused while a box is out.
- Notes of the former encoding count as none, but for up to one in 130,000. Their states are noted again by the next reader, or by the scrub.
- While a note holds a promise, it shows a slot that has gone back by up to 7,000 writes, and not a million.
