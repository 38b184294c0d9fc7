# Planted bugs that were missed

Two runs of the table, before and after [copies went in order](bug-primary-gives-a-rank-twice.md), missed some thirty bugs. No miss led to a fault in the store.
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
