# Following Redis, and its snapshots

**The problem.** A team could move in only by a snapshot, so its writers stopped for the whole import, and it had no way back. The reader of snapshots refused those of Redis 8.8 and Valkey 9, and called some sound ones damaged.

## The reader

The crate `rdb` 0.4 stops at version 13, has no Valkey format, takes a ziplist's count for true though it stops at 65,535, and writes nothing. It also needed a guard against false lengths. So `crates/rdb` is our own.

It was tried on 175 files: the test files of Redis, librdb and HDT3213/rdb, and two of our own. Redis 8.8 loads 93 of them. 84 of those were imported equal, and the other 9 differ, as far as was looked, by keys that `import` names and leaves out: arrays, and streams after `XNACK`.
Versions 15 to 17 and Valkey's 81 were written from those servers' sources. Only librdb's files have tried the former, and nothing the last.

Two guesses were wrong:

- The length behind an item of a listpack was computed as Redis does. Valkey 9.1.0 writes one byte less for an item of exactly 16,383 bytes, which a test with words at every boundary found. The reader looks for the leading zero instead. No form suits both as readers.
- A hash's deadlines were set one value after another, each of which moves the whole root. An import with about 100,000 different ones did not end in 40 s. `Hash::fill` takes one pass.

## Each write once

| option | outcome |
|---|---|
| Pipe the commands into a gateway. | Not built. After a lost answer nobody knows what was applied, and a pipeline's writes go one at a time. |
| Write the offset, or a step's number, in each transaction. | Built, and failed: the key must be hidden from listings, and a transaction cannot stage a hidden value. It would not have covered writes in haste either. |
| Never repeat a write. Dump its keys at the source, with the offset, and store them at that offset. | Chosen. It also covers writes that pass the pool's limits, and the next section. |

A new process loads a new snapshot. It could not know which keys had expired only in the pool, and Redis by default keeps just 1 MB of writes for a replica that is away.

## Expiry

A replica of Redis expires no key by itself. The pool does, so a session that the source renews at its last moment, or during a long load, is gone before the renewal comes. `HSET` and then `EXPIRE` would make a new hash of one field, and no reply shows that.
To store keys without deadlines until the move would leave them for ever if the follower died. To load a new snapshot each time would never end while a load outlasts some lock.
So the follower remembers which keys have a deadline at the source, and dumps one that a write needs and the pool lacks.

## Order and speed

The figures in this section are from d7466306.

One transaction for each run of writes keeps the pool at a state that the source has had. But it writes each key twice or more, on one thread. So a follower that is far behind hurries, with only the order of each key.

These are single runs of 300,000 writes from `redis-benchmark`, until `WAIT` returned. Valkey 9.1, the follower and the whole pool shared three cores, of a machine with a load of 70 on 32.

| write | a second | the follower's µs for each |
|---|---|---|
| `SET` of 64 bytes, a million keys | 24,200 | 45 |
| `SET EX` | 20,500 | 49 |
| `INCR`, 100,000 keys | 24,200 | 47 |
| `HINCRBY`, 100,000 keys | 21,700 | 46 |
| `LPUSH`, one key | 37,800 | 14 |
| `ZADD`, one key | 26,600 | 22 |

`import` stored 38,500 keys a second there, at 34 µs. In a profile of `SET`, the two threads that are not shared out took 3% of the time. **The aim of 100,000 a second has not been shown:** it needs a run on more cores.
Writes that all hang together, such as transfers among the same accounts, stay on one thread.

## Two followers

Steps in order read the mark, and so are fenced. Loads and haste were not: a follower that was stopped amid its load put old values over its successor's when it woke.
Naming the mark in each write would make all of them transactions on one key. Refusing the second would refuse each restart after a crash. A look at the clock before each call leaves a gap for a pause.
So the deadline of each such call is capped at 15 s after the mark was last seen, and a successor waits 16 s if the mark tells of such work. Each batch in haste costs two more writes, which was not timed.
The curfew did not cover the last write of a collection that is built from pieces, which has a timeout of its own. Now it does.

## A group's lag

After a trim of entries that a group has not read, Valkey 9.1 still counts them: with one entry left it said 2. The pool counts what is left.
