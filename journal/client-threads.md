# Several threads behind one client

**Problem.** A `Client` was one thread. However many threads shared it, it did about 120,000 calls a second, where eight threads with a `Server` each do 1.3 million.

**Choice.** `Config::threads` puts several servers behind the handle. The writes of a tag go to one of them, and gets to each in turn. The default stays 1, for each server takes a lease on every box.

## What it gains

`ppool bench workloads/onsale.toml --keys 300000 --servers 8 --cores load=8,boxes=12 --box-threads 4 --client-threads 8`, on a 32-core EPYC guest. Closed loops of 2 s, three times in turn. No answer was wrong.

| eight threads of load | thousands a second | µs a call, on both sides |
|---|---|---|
| a `Server` each | 1,278, 1,384, 1,385 | 6.1, 5.6, 5.6 |
| **one client of 8 threads** | 806, 944, 961 | 12.9, 11.3, 11.2 |
| of 11 threads; the host took 1.5% of the third run | 1,115, 1,118, 649 | 12.5, 12.5, 18.0 |
| of 8, gets by their key | 886, 959, 736 | 12.4, 11.6, 14.4 |
| of 8, each answer sent at once | 822, 931, 879 | 13.2, 11.8, 12.5 |

**The aim was 0.8 of a `Server` each. Eight threads reach 0.68, on twice the cores.** The hop still doubles a call's cost: its job, key, answer and value all pass from one core's cache to another's.
The last two rows lose 6 and 7% by their medians, but the runs overlap, so that is weak evidence.

## What was in the way

The first version did 36,000 calls a second with eight threads, less than with one. To wake a sleeping core of this guest seems to cost the waker over 10 µs, and nearly every answer did that.
The next runs had gets by their key, and a host that took up to 10%:

| | thousands a second | the writes' median at 300,000 a second, ms |
|---|---|---|
| all three changes | 700, 737, 679 | 0.50, 0.49, 0.47 |
| but the executor's wakes from other threads take one mutex, as they did | 562, 705, 556 | 0.55, 0.41, 0.50 |
| but such a wake does not keep a pinned thread polling | 624, 760, 730 | 0.74, 0.62, 0.73 |
| but the client's threads do not poll under load | 677, 756, 657 | 0.92, 0.79, 0.84 |

So it took both the mutex and a sleeping caller to make it that slow. A client of one thread never polls, since that takes a whole core from a few thousand calls a second on.

**Not measured:** callers on tokio's own threads, which sleep sooner than the load's. **Not built:** a queue of calls as data, with no allocation for each.
