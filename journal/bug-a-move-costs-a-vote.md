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
It costs one write in such a bucket. Test: `a_later_pass_commits_what_the_incoming_replica_has_kept`. A script that staged both writes in the simulator gave right answers even without this rule, and was not kept.

**Tests.** [`vetoes.rs`](../crates/sim/src/scenarios/vetoes.rs), of which `a_moving_key_is_served_by_its_two_sound_replicas` failed before. The audit remembers every veto, and fails a map that ends such a pass.
The model has vetoes under any map, also beside restarts, old disks and damage. The planted bugs `move-ends-without-consent`, `veto-overrides-consent` and `restart-keeps-the-pass` each take one rule away.

**Cost.** A move or a rebuild ends one exchange and one look at the work boards later. A veto, or a restart of any of the partition's boxes, makes it compare all slots again, and copy what has changed. The work board has one more word for each array.

**Not chosen.** A move in two phases, in which the new replica first learns without a vote. Its second phase has the same gap, for as long as it takes to read all slots and to copy what was written in the first.

**What is left.** Between the consent and the map that ends the move, both replicas still count as one. A mender must die in those few round trips, and two boxes go out:
`a_key_is_served_by_two_sound_replicas_in_the_last_moment_of_a_move`. Servers could take a consent for the end of the move, if the mender could then no longer abandon it. But that would give up the old replica for a new box that has just died.

A server that reaches neither the new box nor one that stays vetoes every pass, so the move does not end: `a_move_ends_beside_a_server_that_keeps_vetoing`. The end of the move would leave that server with one replica, and so refuse its calls.
Each pass takes a generation and two maps, about 15 generations a second in the simulator. `recover-map` leaps 4,096, so labels that are minutes old may then be further behind than it allows for.
