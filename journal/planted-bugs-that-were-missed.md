# Planted bugs that were missed

Two runs of the table, before and after [copies went in order](bugs/primary-gives-a-rank-twice.md), missed some thirty bugs. No miss led to a fault in the store.
Mostly a newer rule had come to stand in front of an older one, so that its script passed without ever getting there. So run the table after each change of the protocol.

## The script no longer got there

| bug | why it was missed | what the script does now |
|---|---|---|
| `increment-not-claimed` | The stub must be claimed too, so the loser of the post must also be the first at the stub. | Combiners nap after their claims. With the bug, 2,400 increments add up to 2,435. |
| `get-trusts-its-own-time`, `condition-trusts-its-own-time` | The pause always began before a beat at which the node reads the others' clocks anyway. | It begins at a random time. |
| `write-trusts-its-own-time` | The writer had to ask for space, ran again, and then checked its clock first. | It also keeps its space. |
| `answer-from-an-inherited-look`, `ceiling-from-an-inherited-look` | The turn now passes after the first copy, which was made after the pause. | It also pauses after that copy. |
| `catalog-erases-stamps` | The writer itself exposed the old disk. | The writer dies. |
| `stamp-overrules-remains` | No stamp was believed, for no mender had watched. | The disks are also trusted, and the writer dies. |
| `greeting-counts-as-back` | A disk that hangs was found out when it was read. With three boxes, an election also freed the mender. | The box restarts first, and there are five. |
| `move-onto-a-dead-box` | The leader asks twice now, before the consent and after it. | The box also dies before the second time. |
| `full-box-not-left` | The box found room after all. | It never has any. |
| `flipped-list-swept` | The value's segment was never swept. | The segment is closed, and meta gets longer. |
| `reaped-past-intent`, `intent-moves-without-its-value` | The answers were right all the same: the script's own get met the intent. | It also looks at the boxes. This shows that the rule is kept, not that it is needed. |
| `step-uses-newer-lease`, `snapshot-waits-for-gaps`, `waiter-misses-that-the-intent-is-gone` | Too few seeds. | It has more. |

## Another rule does the same

These now break all such rules at once, and `planted/bugs.toml` names the others: `quick-get-returns-uncommitted`, `jump-taken-for-wrong`, `combiner-waits-for-a-sweep`,
`time-before-the-commit` and `told-before-the-commit`. The scripts of the last two pass if only the other rules are broken.

The edit of `no-reserve-for-deletes` had ceased to break its rule, because a later line gives the reserve to any call that shrinks its bucket. It now edits the place where the tier is used.

## They needed a script of their own

None of these rules is redundant. The first four scripts are in `scenarios/backstops.rs`, and the last in `vetoes.rs`.

| bug | why it was missed | what the script does |
|---|---|---|
| `old-time-swapped-in` | A writer that waits for space runs again, and one that has a guard checks its clock before its run. So no pause fell between a run and its swap. | The change itself computes for longer than its time to live. |
| `doubt-trusts-rank` | A write in doubt must also be proved by its author, but a folded state has none. | Two deletes empty one bucket, and the loser's swap gets no answer. Both say that they deleted the key. |
| `early-record-believed` | It takes a hint with the new rank's bits that names the old record of a follower that lags. | It plants that hint. The get returns the old value. |
| `acknowledgement-overtakes-reads` | It takes a read that is late and that nobody waits for. | It sends one, and grace must outlast it. This shows that the rule is kept. |
| `absorbed-before-commit` | What a follower has is committed, unless that follower is moving. | A writer falls asleep when only the old replica of a move has its copy. It looks at the boxes, too. |

## After answers came to wait for the second follower

The run at `bdca0ee` missed six of the simulator's bugs and one of the model's. Again none led to a fault in the store, and no rule had become redundant.

| bug | why it was missed | what catches it now |
|---|---|---|
| `early-record-believed` | No get answers while the second follower lags, and in the first view hints lead to that one. | A script in the next view, where they lead to the first follower. |
| `absorbed-before-commit`, `absorbed-by-twin` | A server that hears the second follower goes by that one. | Their scripts also run with a server that misses it. |
| `skipped-state-not-vouched-for` | The second follower is brought along, and no longer skips. | A script in which the first skips. |
| `reader-leaves-its-batch-too-early` | A batch now commits what it has heard before it runs, unless it changes the view. 2,500 seeds did not get there. | A script in which a follower has promised a later view. |
| `silence-hides-a-full-box` | The call's time must run out within a few milliseconds of each round of its retries. | Its script runs with 21 timeouts. |
| `fence-of-old-half-stays`, in the model | It takes two writes, a view change, a move and a new generation, which no small configuration has. | `move-new-generation-large`, after 18 million worlds. The table names it. |

`unchecked-clock-expires` took 2,332 seeds, for the time that the boxes remember now stands in front of it. It has a script too: a pool's first mender starts alone, with a fast clock.

## After format 6

The run at `218921e7` gave each bug its script and 600 seeds, and missed 38 of 422. None led to a fault in the store. We first ran the 611 quickest scripts against nearly each, on one seed,
which takes half a minute for a bug. That found a script for a third of them. More seeds for a bug's own script helped with only two.

**Still missed: `slow-rivals-take-turns`.** It only shortens a wait, and decides no answer. Its script passes with the bug, and so do the 737 quickest. We did not find out why.

### Another script catches them

| bug | the script that the table names now | what it sees |
|---|---|---|
| `get-returns-uncommitted` | `the_note_of_a_write_vouches_for_no_twin…` | The history is not linearizable. |
| `condition-from-primary-alone` | `a_read_finds_no_key_alive…` | A get misses a put that was seen. |
| `read-from-one-holder` | `what_was_read_amid_a_view_change…` | An image undoes what was read. |
| `third-not-waited-for` | `…to_a_move_whose_deed_is_damaged` | A get misses the last write. |
| `time-read-before-the-intents` | `a_transaction_does_not_rest_on_a_deadline…` | A bid takes effect after the end. |
| `third-not-heard` | `a_damaged_replica_is_quarantined_before…` | A replica is active too early. |
| `revoking-box-not-heard`, `third-replica-unheard` | `a_call_that_has_waited_for_one_lease…` | A step does without a box that is up. |
| `unchecked-box-is-one-of-two` | `a_write_without_its_witnesses_is_refused…` | The write ends unknown. |
| `half-a-move-answers` | `a_moving_key_is_served_by_its_two_sound_replicas` | A refusal. No script that we ran shows a wrong answer. |
| `combiner-waits-for-a-sweep` | `no_increment_waits_for_a_combiner_that_is_cut_off` | An increment is late. No box is full there, so that is probably the second edit alone. |
| `dropped-write-is-called-off` | `a_write_whose_future_is_dropped…` | Twelve writes are called off. |
| `deposed-mender-does-not-wait` | Its own, now on 20 seeds | Only seed 13 is known to fail, so other dice may lose it again. |

### The edit had ceased to remove the rule

| bug | what else does the same, and is now removed too |
|---|---|
| `get-leaves-no-notch` | A get confirms its state in a second place, before it fills the cache. |
| `reader-leaves-its-batch-too-early` | Securing an answer commits a state that one box has. |
| `note-for-a-revoked-lease` | The primary's choice checks the leases too. It also has a new script. |
| `later-pass-believes-what-was-kept` | A move commits any lone state of an older generation. That rule does not apply where a position has lost its replica, so the older one is not redundant. No script has that case. |

The scripts of the last three pass if only the other guard is removed.

### They needed a script of their own

These end in a wrong answer without the rule:

| bug | why it was missed | script |
|---|---|---|
| `write-stays-in-parent` | It had none, and 600 seeds are too few. | `naps.rs`: a put sleeps through a doubling. |
| `two-winners` | The random sale no longer shows it. | `naps.rs`: a call sleeps between its look and its clock. |
| `wiped-word-frees-an-array`, `earlier-owner-is-believed`, `first-slot-speaks-for-all` | The search of the heap finds the move too. | `forgotten/blank_heaps.rs`: the heap and the nameplate are lost as well. |

The others look at the boxes, the map or the clock. They show that a rule is kept, not that an answer needs it. The reasons are from reading the code.

| bug | why it was missed | script |
|---|---|---|
| `get-answers-from-the-first-follower`, `base-from-the-first-follower`, `note-for-a-new-lease` | The primary's commit note now chooses the twin, so the old histories stay right. | `twins/unfinished.rs` |
| `first-follower-is-left-behind` | The call makes the state again in a new view, which is safe and costs more. | the same |
| `skipped-state-not-vouched-for` | The reader leaves a voucher on the primary too. | the same |
| `jump-taken-for-wrong`, `the-silent-lose-their-votes` | Their scripts only took holds, which also succeed while the time is in doubt. | `safeguards.rs` |
| `absences-do-not-add-up` | Two boxes that have passed no longer wait for the third. The sum still decides when it is replaced. | the same |
| `move-onto-a-dead-box` | Its script strikes after a fixed count of the leader's reads. The new one strikes at the consent. | the same |
| `map-not-secured`, `list-settled-without-grace`, `one-rack-holds-the-witnesses` | The first had no script. We did not trace the other two. | the same |
| `only-the-last-machine-is-spared` | A hold also succeeds during a probation. | Its script now asks for the time too. |
| `followed-deed-stays-old` | Not traced. | `forgotten/new_deeds.rs` |
| `intents-in-one-wave` | The wasted calls stay below the old script's limit. | `waves.rs` |

### Five more, after the next fixes

We then gave every bug that names a script to that script again. Five that had been caught at `218921e7` were now missed, also by 600 seeds. Twelve others are found only by the search, as before.
The bugs that name no script were not run again.

| bug | why it was missed | what catches it now |
|---|---|---|
| `taken-children-count-as-born` | Spreading the births splits those children too. | The edit removes both. |
| `quarantine-at-first-hearing` | The check of the commit notes hears the replicas again too. | the same |
| `scan-does-not-prolong-the-overlap` | A client whose address has not fetched the new map gets everything. | the same |
| `flipped-bit-costs-the-notch` | Not traced. | A script with no mender, in which the put ends unknown. |
| `write-before-a-cut-takes-no-guard` | Its script needs luck. | It has 24 seeds, and seed 21 fails. Other dice may lose it again. |

The scripts of the first three pass if only the newer guard is removed.
