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

These now break all such rules at once, and `planted/bugs.toml` names the others: `quick-get-returns-uncommitted`, `absorbed-before-commit`, `jump-taken-for-wrong`, `combiner-waits-for-a-sweep`,
`time-before-the-commit` and `told-before-the-commit`. The scripts of the last two pass if only the other rules are broken.

The edit of `no-reserve-for-deletes` had ceased to break its rule, because a later line gives the reserve to any call that shrinks its bucket. It now edits the place where the tier is used.

## Still missed

- `old-time-swapped-in`. A writer that waits for space runs again, and one that has a guard checks its clock before its run. So the script's pauses do not fall between a run and its swap.
  A script that paused a put of an absent key at its check of the clock failed for that reason. What is left to try is a change that computes for long.
- `doubt-trusts-rank`. By reading, a write in doubt must now be proved by its vouchers too, which hides the bug. Breaking both rules has not been tried.
- `early-record-believed` and `acknowledgement-overtakes-reads` were not looked into.
