# A pipeline's writes commit together

**Problem.** One connection's writes on different keys ran one after another, for a write may be seen as soon as it is sent. Each takes three or four round trips. Of a pipeline of 20,000 `SET`s, 2,600 were done in the 2 s
after which the rest is refused. That is 800 µs each, where Valkey took 1.2.

## Options

| | for each key | why not |
|---|---|---|
| Prepare all, and order only the swaps | 1 write | A swap may lose, so the next must wait for its answer. One round trip for each write is at least 4 s for 100,000. By argument. |
| An ordinary or folded transaction | 1 read, 3 writes | The coordinator runs all commands on one thread, and one key that has changed makes all run again. By argument. |
| A log of the batch, and a word that all readers check | 1 write | Every get would pay, and a reader would have to replay a dead gateway's log. By argument. |
| **A joint transaction** | 2 writes | Chosen. |

Commands on different tags know nothing of each other. So each tag's commands run in the very write that stages them, at that tag's home, and the commit only has to make all visible at one instant.

## Figures

One connection, 100,000 commands on as many keys, values of 64 bytes. Three boxes, a gateway of four threads and the client shared eight cores of a host with a load average of 45. No link-time optimisation, and one run each.

| seconds | `SET`, new keys | `SET` again | `INCR`, new | `INCR` again |
|---|---|---|---|---|
| one by one, from the 2,600 that were done | 80 | 80 | 80 | 80 |
| joint, with one message between threads for each call | 2.57 | 3.01 | 2.54 | 3.06 |
| the same, with one for each home and phase | 2.15 | 2.17 | 1.86 | 2.31 |
| Valkey | 0.12 | 0.11 | 0.08 | 0.06 |

The profile is flat: half is the quick write itself, a tenth is steps where two keys share a bucket, and an eighth is system calls. So the next gain is that of any write.

**Many connections gain nothing.** Fifty pipelines of 16 already keep the threads busy, and a batch would double their writes. That is by argument. The limit of four pipelines for each thread was not tuned.

## Deadlines

A leg that finds a key alive is right only until its deadline, and the commit comes later. Somebody could see the time pass, and then miss an earlier write of the batch. So such a batch closes its keys, and checks the earliest deadline once all are closed.
Gets then wait for it. So a connection does that only from the first batch on that has met a deadline. Without the check, `a_key_that_expires_during_a_batch…` fails.

## Promise 5

The first design acknowledged at the commit, as any transaction does. A key with an intent is then refused while the decision's boxes are out. That exception to promise 5 would have reached plain `SET`s.
The argument for it was that order across sets of boxes needs one decision. A review showed that to be false: a pipeline needs order, and no atomicity.

So a leg is acknowledged only once it has applied, and whoever finds the decision out of reach discards the intent. The batch waited for the applies anyway. That also removed the receipts.

What is left takes two boxes that fail during a batch, or after its gateway has died:

- Writes that were not applied end unknown, though their own boxes are sound. Some may be dropped while later ones stay. One by one, a crash always left a prefix.
- A dropped leg cannot be called refused, for an export may have read its decision as committed.

**That was undone.** One gateway's broken links were enough to make holes, so [nobody overrules a decision](bugs/a-cut-off-server-drops-a-batchs-writes.md) any more.
