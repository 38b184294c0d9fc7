# Reaping expired keys

**The problem.** Seat holds mostly lapse unread. The scrub deleted them, 16 buckets at a time and at a fixed pace. It read three replicas' slots, and then three records of every
bucket that had any deadline, due or not. That came to 10,000 to 30,000 keys a second, and a pool under more holds than that filled up.

| option | |
|---|---|
| Scrub faster when a box is full | Not built. A pool that is full of lasting keys would be walked at full speed for ever, in vain. |
| An index by deadline | Not built. Every put with a deadline would write it, on three boxes. |
| **Survey one replica in bulk, and let what is freed pay for more reading** | Chosen. |

Each freed byte pays for reading one byte on an empty box, four on one that is half full, and 64 on one that is seven eighths full. Reading that is not paid for goes at the scrub's pace.

`holds` with 100,000 keys at 30,000 inserts and 30,000 gets a second, in boxes of 300 MiB, everything on four cores, one run each:

| | calls done a second | refused as full | free on a box |
|---|---|---|---|
| the scrub (3695f96), 25 s | 35,548 | 2,909 | 10 MB after 9 s, which is the reserves |
| reaping (274956e), 50 s | 59,978 | 0 | 51 to 86 MB throughout |

The second run wrote four times a box's size, and the mender took 0.46 of a core. At 60,000 inserts a second with no gets, in boxes of 1 GiB, none was refused either.

## On all workers

One thread kept up with about 60,000 keys a second, and `holds` makes 450,000.

| how to share a pass | |
|---|---|
| Each worker has fixed partitions | Not built. It needs a roster, and a dead worker's partitions fill up until that has changed. |
| Tasks on the work board, as for catching up | Not built. Claims that are kept alive are there to make a proof, and a pass needs none. |
| **One word on a box, which says where the pass has got to** | Chosen. It needs no leader, and the two scrubs use it too. |

**A wrong guess:** that a CAS on one word costs nothing beside the work that it hands out. On one machine that is so. But a worker learns the word only from its last CAS, so of all who try, about one wins in each
round trip. On separate machines, that and a fixed 256 steps in flight held 20 workers to about 150,000 keys a second, and `holds` filled its pool in 9 s. We had blamed the pacing first.

Now a worker takes twice as many buckets after each CAS that it loses, and its steps in flight follow the round trip. The two changes were not measured apart.

| 24 boxes of 600 MiB, 20 workers, one run each | calls done a second, of 900,000 | keys reaped a second | free space |
|---|---|---|---|
| one stretch for each CAS (f884025), 25 s | 595,000 | about 150,000, in a run at a lower rate | down to 1 GiB |
| now, 60 s | 863,000 | 410,000 | 3.1 to 4.1 GiB |

**Left.** Deleting a key is an ordinary write, and costs about as much as the put did. So a pool whose writes mostly lapse needs nearly as many cores for its menders as its servers spend on those writes.
