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

**Left.** Only the leader's thread reaps, so we expect it to fall behind somewhere near 100,000 keys a second. `holds` at its full 450,000 needs several threads. A pass
takes only a node and some partitions, so workers could share it, but they do not yet.
