# Mending by many hands

## The problem
One thread of one mender took every replica through its buckets. It kept its place in its own memory, so a change of leader began every job again. A rebuild used that one core in full
(7.1 s of CPU in 7.4 s), and [earlier-scale.md](earlier-scale.md) projected five hours for a box at the target. Nobody could see a job's rate, or slow it down.

## The options
Only the second was built.

| way | for | against |
|---|---|---|
| The leader hands out ranges | No races for a task | Menders have no ports, so it needs mailboxes both ways, a roster, and a new leader must find out what is under way |
| Workers derive the tasks from the map, and claim them on the target's box | No roster and no messages. Progress lives exactly as long as it is valid, for the box's restart wipes it. Work goes on with no leader | A proof crosses as a 45-bit hash, on a worker's word |
| The same, with whole partitions as tasks | No ranges to merge | The target has 48 replicas on a box, so the last few would run on one thread each |

Ending a task needs no map and no grace, because catching up is safe in anybody's hands at any time, which the model shows. So a claim is only a hint.

## What was measured
`scripts/mending-rates`: an idle pool of three boxes, a million keys of 300 B, and **four cores for everything**, on a busy machine. The build was at `opt-level = 1`, so a release is faster.
Seconds until `status` says healthy, in three rounds. Every run ended with a sound `check`.

| mender's threads | a box rejoins | a box is rebuilt | after a power loss, keys serve | and all are healthy |
|---|---|---|---|---|
| before this change (two rounds) | 0.9, 1.1 | 9.5, 10.2 | 0.9, 0.7 | 2.5, 2.6 |
| 1 | 1.4, 1.1, 1.2 | 12.7, 14.0, 12.0 | 1.0, 0.9, 0.9 | 3.3, 3.2, 2.9 |
| 2 | 0.9, 0.9, 0.9 | 8.9, 8.1, 7.0 | 1.1, 1.1, 1.0 | 2.2, 2.2, 1.9 |
| 3 | 0.7, 0.8, 0.9 | 5.5, 7.0, 5.9 | 1.1, 1.2, 1.2 | 1.7, 1.9, 1.9 |

Two threads rebuild 1.6 times as fast as one, and three 2.2 times, with the boxes on the same four cores. **One thread is a quarter slower than before.** That row is an older binary, from before values could
lie in pieces, and was not alternated with the others, so the cause is not known. With the boxes started by `--populate`, keys served 0.1 to 0.3 s after a power loss.

Under `pace 50M`, a rejoin that reads 192 MB of slots took 4.2 s. `status` said "20 s left" 19 s before a rebuild ended.

## Wrong guesses
- *A task that fails can start its range again.* A script in which a source box restarts showed the range being read twice. The word now carries the progress in every state.
- *The window's guess of a bucket's size will do for the cap.* It allows 8 KiB for values outside the record, so a rebuild under a cap of 50 MB a second copied about 16. The cap is now paid for the likely size.
- *The leader can wait to activate until all replicas have caught up.* One whose board it cannot read then held up the others for a round.

## Later: one reading, and a round trip less
- **After a power loss each of the three replicas read all three sets of slots.** One walk now serves them all, which halved the time to health. Our first version still read twice. The replicas are let in one after
  another, so the first has its fences at once and set off alone. Now it waits for the others. A script that counts the reads found that.
  A reader then showed that a replica with a backlog kept the other two waiting for all of it. Such a replica now leaves the walk.
- **A bucket's step began by reading its slots again.** It now takes them from the survey, if no grace can have passed since. Together with more tasks at once, a rebuild on one thread went from 10.2 s to 7.0.
- We looked for a hot spot in the rest, and found none. A path that copies buckets in bulk, without steps, would be a second swap to keep right, and was not built.

[earlier-scale.md](earlier-scale.md#on-separate-machines-before-the-jobs-went-in-bulk) has the runs, also those under load on 24 machines.

## Not done
- [A rejoin still reads every slot](rejoin-by-changes.md).
- The vetting of an old disk, and making room for a larger index, still run in the leader alone.
