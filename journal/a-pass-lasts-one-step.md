# A box's pass lasts for one step

## The problem

A connection passed its check once, and the pass lasted as long as it did. But a virtual machine that is restored from a snapshot keeps every connection that was silent meanwhile, and so does a box behind a proxy.
With the other holder out, a get then answered from the old image until the mender's next tick. `a_box_that_goes_back_under_its_connections_costs_no_answer` was expected to fail.

A node checked again after it had slept for 3 s. That only narrowed the window.

## Options

| option | verdict |
|---|---|
| Check on a timer | Any interval is a window. |
| Check in every step | A step that hears three replicas needs none, for one box cannot mislead it. |
| **Check in each step that rests on two boxes** | Chosen. The steps of one frame share the check. |

The first check of a connection reads the notes and then the notch, in two round trips. This one sends both behind the step's reads of the slots, so it adds none. If a note is higher, others may have raised both since, and it reads the notch once more.

Three more rules were needed, and the first draft had none of them:

- **Nobody raises a notch without a check.** Each raise brings a box that has gone back closer to its notes. A writer that began with three replicas and ends with two therefore checks before it secures.
- **A securing that meets a higher note demands as much of the box.** A witness with a higher note used to count as done. A writer that had slept through the rollback would have been told that its write was secured.
- **A box is checked between a change of its note and what rests on that.** The model found this. A sleeper's twin was chosen by a note that had gone back, and reached the second follower. Its author failed, but gets believed that follower.
  With that mended it found another: a box forgot a promise, and then took the note of a write that the new view left out.
  So the check costs a round trip after each change of a note: at the end of a write without one replica, before a copy without the first follower, and in a view change.

The usual get no longer does without a replica. It leaves that to a step.

A step without a replica now reads about twice as much as one with three. On an overloaded thread every box looks late, the latest was left out, and the extra work kept the thread overloaded: in the simulator a gateway fell from 1,850 pipelines a second to 781.
Two changes followed. A node runs one check of a box at a time, for which steps gather (they now [overlap a little](calls-beside-a-dead-box.md)). And a step uses all three while all are late and none is twice as late as another.

## What is left

A server checks a box, and is paused. The snapshot is taken, others secure one write, and the box goes back. The server wakes, and raises the notch to the very value that was lost. The notes then fit again.
A tick of the mender between the snapshot and the restore prevents it, and so do more securings than there are such sleepers. `a_sleeper_hides_no_single_write…` shows it.

| tried on paper | why it fails |
|---|---|
| Raise by a random amount | The sleeper's is the larger one half of the time. |
| Raise twice, with a check between | Two sleepers do it, and every write beside a dead box pays two round trips. |
| A raise is provisional until its notes are made | A server that dies in between leaves a box that can never pass. |
| A random id in the notch | It would work. The word has no room: a page takes 32 bits, a count 12, and the check 20. |

A counter for each lease, which nobody else raises, would end it too.

The model found a second race, which a tick prevents as well. A writer has the primary's note choose its state, copies that to the second follower, and dies before it has secured anything. The primary goes back with its memory, and passes.
Another writer then gets the same rank acknowledged on the first follower, and a get believes the second. The cure is to secure the primary between the choice and the copy, and both boxes between a view's promises and its first state.
That is two more round trips than the check, for a third of the writes beside a dead box, and it would still leave the first race. So it waits for counters that secure in one.
That cure was later tried in the model, by a securing in place of each late check, and it is not enough. The primary can go back between the choice and its securing, which then succeeds, and the search finds the same stale read within 75,000 worlds.
The choice would have to be read again after the securing, for one more round trip.

## What the quicker checks broke

Two changes to the checks of a pair cost calls, as scripts and a seed showed.

- The second follower's check began early, and its failure ended the commit. A full first follower then never got its last reserve, nor an incoming replica its copy. That check now decides nothing.
- Each check waited for the witnesses beyond the half that is enough. Beside a box whose disk hung, three such waits took a put past a timeout of 40 ms (seed 2215). After one wait in vain, a witness without a lease counted as late for a while. A call now [waits for a late witness](bugs/a-late-witness-counts-as-out.md) once in all, for at most a quarter of its timeout.
- The figures beside a dead box in [commit-notes.md](commit-notes.md) are from before both changes.
