# Bug: a moving key was refused beside two sound replicas

**How it showed.** A replica moves. The new box and the mender are lost, and so is one of the key's other boxes. Two boxes have every write, and the key was refused until a mender ran.

**Cause.** The old and the incoming replica answer only together, and only a new map could part them. A server could not do without the new one, for the move might have ended under a map that it had not seen.

**Fix.** The three boxes decide that, with no map. One catching up of the incoming replica is a **pass**. Each box has a word for it in scratch, which keeps the first **ruling** that it is asked for.

- A server whose step lacks a quorum only because of the move asks for a **veto**. With that of two boxes it acts as if the move had been abandoned.
- The mender ends a move only with the **consent** of two boxes. If it meets a veto, it begins a new pass in a new generation. The incoming replica keeps what it has.
- A box forgets its word when it restarts. So the map that lets it in begins a new pass too.

**Why no answer is wrong.** A mender could always abandon a move beside steps that still counted both replicas, so a veto adds no new mix of steps. Two sets of two boxes have one in common, so a pass that was vetoed never ends its move.
A later pass begins with a fence, as a move does, and so finds every write that was made without the new replica.

**A wrong answer in the first version.** That argument missed that the incoming replica keeps what it has. A write reaches its primary and the incoming replica, which does not commit it. A server with a veto ends that view without
either, and leaves another write on the next primary alone. The next pass does not hear that box, finds the incoming replica at the top, and passes it. The end of the move then commits the first write, under a later view that lacks it.
So a write that has been read can vanish. The model found it, in `veto-two-writes` and `walk-vetoes`, which pass now. A pass first commits a top state from before it began, unless that is seen to be committed.
It costs one write in such a bucket. Tests: `a_later_pass_commits_what_the_incoming_replica_has_kept`, and in the simulator `a_write_that_was_read_after_a_vetoed_move_does_not_vanish`, with the planted bug `later-pass-believes-what-was-kept`.
That script takes three passes, because the reading back at the end of a move commits the bucket in every shorter one that was tried.

**Tests.** [`vetoes.rs`](../../crates/sim/src/scenarios/vetoes.rs), of which `a_moving_key_is_served_by_its_two_sound_replicas` failed before. The audit remembers every veto, and fails a map that ends such a pass.
The model has vetoes under any map, also beside restarts, old disks and damage. The planted bugs `move-ends-without-consent`, `veto-overrides-consent` and `restart-keeps-the-pass` each take one rule away.

**Cost.** A move or a rebuild ends one exchange and one look at the work boards later. A veto, or a restart of any of the partition's boxes, makes it compare all slots again, and copy what has changed. The work board has one more word for each array.

**Not chosen.** A move in two phases, in which the new replica first learns without a vote. Its second phase has the same gap, for as long as it takes to read all slots and to copy what was written in the first.

## One server held a move up for ever

**How it showed.** A server that reached neither the new box nor one that stays vetoed every pass. The drain never ended, and each pass took a generation, about 15 a second in the simulator. `recover-map` leaps only 4,096.

**Fix.** After three vetoed passes the mender asks for the consent to the next one before it begins. Nobody can veto that pass. Its end asks for the consent as any does, so nothing rests on the early one:
it only takes vetoes away, and each run is one that the model has already. Test: `a_move_ends_beside_a_server_that_keeps_vetoing`, with the planted bug `vetoes-never-end`.
`no_write_of_a_vetoing_server_is_missed_after_an_early_consent` reads that server's writes through the two boxes that it does not reach.

**Cost.** That server's calls on the partition are refused from the start of the last pass, and not only from its end, after which it reaches one replica anyway. No design spares it that:
it must stop writing without the new replica for as long as it takes to find what it has written. For such a move, the last moment below lasts for that whole pass.

## The consent came a whole pass too early

**How it showed.** After one veto, the next pass could not be vetoed. If the mender then died, two sound boxes were refused as before the fix.

**Cause.** The proof of the vetoed pass was still about, and began the end of the move once more, under the map of the next pass. So the consent, and also the reading back, came before that pass.

**Fix.** Only a proof that still holds begins the end, and only for its own pass. Test: `a_pass_that_follows_a_veto_can_be_vetoed`, with the planted bug `consent-comes-before-the-pass`.

## The last moment cannot be closed

Between the consent and the map that ends the move, both replicas still count as one. If the mender dies then, and the new box and one that stays go out, two sound boxes are refused:
`a_key_is_served_by_two_sound_replicas_in_the_last_moment_of_a_move`. **Every design has such a moment.**

Let a replica move from A to X, beside B and C. At any point of the move, kill the mender, and cut the pool into A and C on one side, and X and B on the other. All other boxes are down.
A side cannot tell that from the death of the other, and knows only what its boxes hold.

1. Before the move, X and B take no put by themselves. After it they must. Take the first point at which they would.
2. There A and C must refuse even gets, for they would miss those puts.
3. One verb changes one box. The verb before that point has changed what X and B do, so it went to one of them, and A and C held the same before it.
4. So just before that verb, A and C refuse gets, and X and B refuse puts.

Whether the key's boxes are then said to be A, B and C, or X, B and C, two of them are refused. Clocks do not help, for a time at which to change over must itself be written on both sides.
Taking the consent for the end of the move only puts the moment elsewhere: one side has the consent before the other. That would also give up the old replica for a new box that has just died.

The proof needs the other boxes to be down, or not to exist, as in the test. A larger pool could rule on five boxes, of which three are left when only those two go. But then every veto
would need three boxes, and the first case above would be refused again whenever just two of the key's own are up.
