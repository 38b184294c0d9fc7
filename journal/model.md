# A model that does not follow its steps

**Problem.** The first model gave each running step a place in the state, with what it had heard so far. Two steps and three
writes, with no fault, made 1.9 million states. One step and one move made 10 million. A move together with a fault was out of reach.

**The idea.** A step may wait for any time, and may ignore what it has heard. So it does not matter which step has heard what, only what
*could* have been heard. The model keeps what each replica has held under each map, and lets a step decide on any mixture of that. A copy
needs no step at all, since any state may be offered to a follower at any time. Only a view change or a repair that is between two swaps has a place.

| | steps in the state | chosen |
|---|---|---|
| three writes, no fault | 1,905,949 states, with 2 steps | 3,033, with any number listening |
| the same, and one replica is damaged and repaired | 16,689,293 | 23,895 |
| two writes and a move | 10,381,376, with 1 step | 1,433,739, or 332,984 if steps act only on fresh answers |

The fourth and fifth faults in [recovery.md](recovery.md) need a move and an old disk together, and were found within ten minutes of the change. The first three had been
found by reading, and the model confirmed two of them.

**A wrong guess.** We left promises out of the remembered answers, since a promise only holds a step back. Then we removed the rule that a promise is made again, and
the model did not notice. Remembering them costs 10 to 90 times the states, so only the configurations of repair do.

**Removing rules** (`planted/rules.toml`) also shows which ones safety does not need. Those marked `harmless` repeat another check, or save needless work.
Three more serve only progress, and the model notices only that a branch is never reached: the quorum of all three, `Read::ProposeAgain` and `Stuck::Overtaken`.
