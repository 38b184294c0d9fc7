# Overlapping transactions aborted each other until they failed

**How it showed.** With no fault. 24 `MSET`s of 500 keys took a fifth of the deadline one after another. Sent together, a third of them failed.

**Cause.** A transaction left the head of its server's line after a fixed time, in case it was waiting for boxes that those behind it do not need. Large ones always took that long.
So soon all ran at once, each had some intents, and they aborted each other.

**Fix.** It keeps its place for as long as its calls end, or it waits for a rival. It steps aside only when it has waited for a box all that time.

**Test.** `large_transactions_of_one_server_keep_their_line`.

**Cost.** Whoever is behind a large transaction waits for all of it.

## A snapshot was starved by transfers

**How it showed.** On an overloaded machine, updates that only read four accounts were refused at their deadline, while 24 clients of three servers made transfers among those.
The simulator shows it with no fault at a round trip of 2 ms: 3 of 1,378 snapshots failed, and no transfer.

**Cause.** A snapshot read again up to eight times before it took intents, and each read waited for a gap on each key.

**Fix.** It also takes intents once it has looked for a sixteenth of its time. The slowest snapshots now take as long as the slowest transfers, 1.3 s where they took 1.7. Test: `a_snapshot_is_not_starved_by_transfers`.

**Cost.** Snapshots hold up writers sooner. The keys took 4% fewer calls. At a round trip of 3 ms that load is more than they can take, and 1.5% of the calls are refused, where it was 1.3%, nearly all snapshots.

**Not kept.** To take intents at once, or after one look, served fewer calls.
