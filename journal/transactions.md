# Transactions across tags

**The problem.** redis-py's default `pipeline()`, django-redis' `set_many` and any payment that touches two keys were answered `CROSSSLOT`. `MSET` and `DEL` were
done tag by tag, and could end half applied. [ARCHITECTURE.md](../docs/design/transactions.md) says what was built.

## Choices

These were decided by argument, unless a figure is given.

**Where the new values wait.** Either in the decision, or beside each key. In the decision, intents could be written before the change has run, in the same
step as the read. But a committed transaction would then need space to finish, and on a full pool would block its keys. Staged beside the key, a value only changes its role.

**A pending decision first.** Percolator writes all intents at once, and leaves a marker when it aborts one, so that a late write cannot revive it. A marker can be removed only by
the clock. Writing the decision first costs one write in a row. In return an abort is just a removal, and nothing is ever left behind.

**Optimistic, then not.** The first plan aborted a transaction whose key had changed, and took the intents before the reads at the second attempt. But an aborted attempt changes its
buckets, and `WATCH` of an absent key takes that for somebody's write. So watching a free seat while incrementing a hot counter would nearly always have answered nil. Now a changed key gets its intent
all the same, and the change runs again.

**Keys that are only read** take intents too. Checking them once more after all intents are in would save their writes, but add a round, and a hot key could fail it for ever.

**Entries, not a new structure.** An intent, a staged value and a decision are ordinary entries with two bits of role. So copying, splitting, sweeping and scrubbing needed no new code.

## Figures

All are from four shared cores of a busy virtual machine, with three boxes, so read them as ratios. The machine's speed drifted by a factor of 1.8 between runs.

| | aim | measured |
|---|---|---|
| a transfer between two tags, by the library (`examples/transfers.rs`) | at most 3 times a put | 2.7, 3.3 and 3.8 times, in three runs of three builds. It has 8 round trips, and a put 3 |
| one connection, 16 `SET`s in a pipeline | 4 times as fast | **No gain is kept.** With write runs (below), 3.7, 5.2 and 3.9 times (2,600 a second before), alternating. A first trial gave 2.5 |
| `redis-cli --pipe` on a disk | 20 times as fast | **No gain is kept.** With write runs, 8 to 9 times (500 to 530 a second before, 3,900 to 4,800 now), alternating. No load got more than 6,600 `SET`s a second from that disk |
| `onsale`, closed loop, by the library | within 3% | 125,500, 125,300 and 122,000 a second before; 121,600, 123,900 and 133,800 after |
| 32 mixed calls in flight, strict order | two thirds of `--order key` | 1.02 and 0.86 of it, but with 16 connections on one saturated gateway thread. Nothing was built for this, and the real shape was not measured |

The pipelines were timed with `redis-benchmark` and `redis-cli`, which do not check values. The simulator's gateways and the fault runs check the order.

**Each write begins where the last on its bucket ended.** A transaction keeps what each step has heard, as a chain of batches does. Without that it would take 14 round trips.

**A pipeline's writes as one transaction** (*write runs*, added in `2a91cc3` and removed again) win only while the gateway has time to spare, for each key is written twice. `SET`s a second, one run each:

| connections x depth | one by one | always as a transaction |
|---|---|---|
| 1 x 4 | 4,200 | 3,400 |
| 1 x 8 | 4,400 | 6,100 |
| 1 x 64 | 3,800 | 19,800 |
| 4 x 16 | 12,100 | 20,400 |
| 8 x 16 | 20,100 | 20,800 |
| 32 x 16 | 52,600 | 21,600 |
| 4 x 16, on only 100 keys | 9,900 | 3,300 |

So they were used from six writes on, with at most four busy connections on a thread, and only for keys on the same three boxes: otherwise a plain `SET` would inherit the exception to promise 5.
That was not enough. With three gateways, 24 connections that each pipelined 250 `INCR`s on 400 keys had over half of their commands refused, with no fault, and on 20,000 keys still a ninth. One by one, none was.
Long runs overlap, and wait for and abort each other until their time is up. A run of large `APPEND`s was also seven times slower. Another try must give a run one attempt, which ends at the first intent
that it meets, and then go on one by one.

**Hot keys.** At first every blocked transaction polled for itself. With 50 clients on two keys the slowest waited 1.2 s, and with 200 on one key no run finished. Now one server's transactions stand in line, and
take a break after every six, so that other servers get in. Calls that are blocked again back off. With 50 clients the slowest then waited 0.16 s, and 200 on two gateways all got through, within 0.7 s.
But a hot key still takes only one transaction at a time, 230 to 550 a second here. Running a whole line as one transaction would lift that, and has not been built.

## What went wrong

- A split writes the first entry that stays in the parent anew, under a new write id. An intent names its transaction by that id, so it became an orphan and was discarded, also after
  a commit. The simulator found it in 10 of the first 3,000 seeds, one of them as half a transaction.
- The model with all its actors at once has 43 million worlds. It passed, and is now run with three kinds of company in turn, in 390,000.
- A split moves a large bucket in rounds, and cut them between a value and its intent. The bare value could then expire, and a transaction that had seen it alive committed afterwards. The random search
  missed it, and a reader found it.
- A salvage that dropped a damaged staged value kept its intent, which then meant a delete.
- A snapshot took intents as soon as one key had changed. An `MGET` of 50 busy seats then held up all their writers, and took 230 ms. It now reads again up to eight times first.
