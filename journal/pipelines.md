# How much of a pipeline may run at once

**Problem.** Redis runs a connection's commands one after another, and applications lean on that: after `SET data`,
`SET ready`, nobody sees `ready` and then misses `data`. Here each command takes round trips, and different keys
live in buckets that know nothing of each other. One at a time is correct, and slow.

**What can overlap unseen.**

- Neighbouring commands on one tag become one atomic update.
- Neighbouring reads are all looked up, and then all again. Keys whose versions did not change held those values at
  one instant between the two looks, so the reads take effect there. The first look runs during the write before them.
- Writes to different tags cannot overlap. The second may be read as soon as it is sent, and nothing ties it to the
  first. Nor can a write overlap the second look before it, which may fail and have to be repeated.

Keeping order only within a key or tag, as `--order key` does, lets everything else run at once. Both were built.
The test in `crates/ppool/tests/pool/gateway/order.rs` fails at once under `--order key`, and also without the
second look.

**Figures**, in thousand commands a second. One gateway of 4 threads, 3 boxes of 2 threads on tmpfs, 100,000 keys.
The 32-core machine had a load average of 35 to 55 from other work, so trust the ratios and not the rates.

`ppool bench workloads/onsale.toml --phase 2 --seconds 2 --keys 100000 --value-bytes 1024 --gets-and-puts --redis ...`
(85% gets, Zipf 0.99), three alternating runs. Valkey 9 has 4 I/O threads, two replicas, `appendfsync always` and WAITAOF.

| connections x depth | strict | key | Valkey |
|---|---|---|---|
| 8 x 256 | 84, 59, 71 | 391, 325, 358 | 183, 310, 323 |
| 256 x 16 | 170, 226, 223 | 338, 497, 367 | 208, 314, 366 |

redis-benchmark, 256 bytes, uniform keys, one run:

| connections x depth | strict | key |
|---|---|---|
| GET, 64 x 32 | 571 | 888 |
| GET of absent keys, 64 x 32 | 363 | 1,332 |
| SET, 64 x 32 | 114 | 266 |
| INCR of one key, 64 x 32 | 665 | 664 |
| GET, 1 x 64 | 64 | 126 |
| SET, 1 x 64 | 3.6 | 63 |

**Choice.** Strict order is the default, because a client cannot know that it was given less. It costs up to half
the throughput with many connections, four fifths with a few deep ones, and nearly all on one connection that only
writes. On the mixed load that leaves it behind Valkey. `--order key` is level with Valkey or ahead, and is for
applications whose pipelines merely carry unrelated requests.

**Not tried.** The second look is a whole get, and for an absent key a read-only update. Comparing only the bucket's
committed `(view, seq)` would skip the cache and the value, and serve absent keys alike.
