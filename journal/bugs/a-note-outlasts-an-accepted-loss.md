# Keys answered `CORRUPT` after `trust-disk`

**Found by** an independent test of [the fix that heeds notes beside a lost replica](a-given-up-replica-hides-a-note.md), which caused it. It showed in 3 of 3 runs on real processes.

**How it showed.** A get had left a note on the replica that lagged. One holder died, and the other came back on an old disk, which the operator trusted. The keys stayed closed until a rebuild and a salvage.

**Cause.** The note showed a loss, and nothing showed that it had been accepted.

**Fix.** Once a fork is fenced, and before the trusted replica is believed, the leader erases the notes that are ahead of both slots ([`write_off.rs`](../../crates/mender/src/rejoin/write_off.rs)).

**Wrong guess.** The case was foreseen, and taken for rare. But every get leaves such a note while a holder is out.

**Not taken.** To ignore notes from before the floor. A power loss raises that too, and is when a medium is likeliest to forget.

**Test.** `no_note_closes_a_key_whose_loss_an_operator_has_accepted`.

**Cost.** Such keys wait for one reading of their partitions' slots and notes, and no other replica becomes active meanwhile. The time was not measured.
