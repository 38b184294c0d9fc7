# Telling the pool of a restore

## The problem

Nobody told the pool that its boxes had been put back to a copy. A disk that had been left out was then the newest by every count, and the pool had to infer that it belonged to a future that was given up.
[Lineages, floors and notches](bugs/a-disk-from-before-a-restore-returns.md) did that in most cases, after three rounds of fixes. Two were left, and both showed on real processes:

| the copy | what came back |
|---|---|
| of running boxes, with no mender afterwards | 100 of 100 gets answered with what was given up, and `check` said `sound`. |
| of stopped boxes | `status` advised `trust-disk` for the abandoned disk, and 41 of 100 later writes were replaced. |

In the first, the abandoned disk differs from a sound one only by writes that look unfinished. No inference can end that.

## The choice

`ppool restore` stamps a **history** on the disks of the copy, and a disk of an earlier one counts as empty. [`history.rs`](../crates/protocol/src/history.rs) has the rules.
Nothing changes on the path of a call. A map and a nameplate grow by two bytes, and by up to 17 after a restore. No option below was timed, for none differs in speed.

| question | chosen | not chosen, and why |
|---|---|---|
| Which of two histories is the pool's? | The later one: a clock's reading, raised above every history that the command finds, and 64 random bits. | A random number alone, with the majority deciding: two abandoned disks of three would win, and format the right one. A count: two restores from one copy tie. A list of ancestors: they tie too, and it grows. |
| What does the catalog need? | Nothing. Its memo has a history, and one of an earlier history is void. | Having the command reset it. The command would need the file's lock or etcd's credentials, and a mender that runs would write its memo back. |
| How does a run survive a kill? | All nameplates first, and then the labels. A second run finishes half-stamped labels before it begins anew. | One write for each box: a kill after a majority leaves the rest looking abandoned, and two of them may share keys. Beginning anew at once: after two kills a disk is two histories behind its nameplate, and looks like one that was not put back. |
| What about notches and notes? | Their checksums cover the history. The command begins a new series, as `recover-map` does, and the mender fills the notes. | Writing them in the command, which would be a second way to make a list of witnesses. |
| Who raises the floors? | The mender, when it lets the second box in, as after any power loss. The command retires every boot, so that always happens. | The command too. If its clock is a little ahead of the mender's, the mender's rise is a random leap of up to nine hours, and versions fall at the next restore from that copy. |
| When is an abandoned disk erased? | When its replicas can be spared, like an empty one. | At first sight, which needs no rule in `recover-map`. But if the wrong copy was restored, those disks are the only way back. |
| What does a node do that outlives it? | It pleads for a higher map, as before, and takes none of an earlier history. | Starting afresh, as after a new `init`. Only gateways do that, and a program with the library would need a restart. |
| What does a leader do that meets a later history? | It resigns, and the next election closes the abandoned boxes. | Treating any other history as empty. It would format the one right disk. |

**Lost boxes may only be cut off.** Two of them and a server with the former map went on acknowledging writes, by the notes that the copy had put back on their witnesses. So the command erases all notes.
It does so after the nameplates, for until then a second run needs them to judge the copy.

**What the command refuses.** A box that was not put back would bring in part of the future, and tear transactions. It shows by its notes, its map, its history, or by never having restarted.
The command does not guess which side is meant: with three boxes, one older copy and two boxes that were forgotten look the same.
A mix of boxes that have and have not restarted also arises while a mender lets them in. A first form allowed for that only if a majority was let in, and other dice found a mender that had let in one box.
So the mix counts only while no majority has been labelled under its present boots.

**A mender that runs** takes the command's sessions at each election. It now rests for its patience if it knows its boxes' maps to be outdated, which is the state that it is in around a restore.

## What stayed, and why

The plan was to delete lineages, `disowned.rs`, the rules on floors and outrun notches, and most of `outlive.rs`. That would be sound if every restore without the command were refused. It cannot be:
all boxes on an earlier copy, with the catalog lost or as old, are byte for byte a power loss. The mender would have to refuse every pool whose catalog is empty, which would make the catalog data that needs a backup. And a copy of running boxes
may be restored before the catalog has seen another map. So such a restore still serves, and everything that made it as safe as it is stays, with its scripts in `scenarios/abandoned.rs`.

Only the lineages that were inferred for maps of earlier releases are gone, since format 7 has no such maps.

Lineages have a second job too. They keep out the disks that `recover-map` has given up. Pleas are needed by a node that outlives two restores from one copy, whose first maps have the same version.

A mender whose catalog is ahead of the boxes refuses, as it did. It now names the command, and no longer says to delete the catalog.

## What is left

- Two restores that see nothing of each other are ordered by their clocks. If the second one's is behind the time of the first, a disk of the first stops the pool until it is removed, and a catalog that knows the first must be deleted.
  Most disks of the first would win.
- If all boxes in reach start on abandoned disks and the catalog is lost, nothing has a trace of the restore but the nodes that outlived it.
- A box that was restarted on its own disk, and not named, passes for part of the copy if no note or map has changed since the copy. That takes a copy of running boxes, and no mender since.
- Copies from different moments are refused. With one that is older, `--lost` goes on without it.

**Tests.** `scenarios/histories.rs`, `tests/pool/histories.rs`, and the model's `a_restore_abandons_every_other_disk_and_none_of_the_copy`. Two thirds of the search's restores run the command,
some with the mender up, some cut short, and half of them with a box that returns on its abandoned disk.
