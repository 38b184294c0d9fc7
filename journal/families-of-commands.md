# Which commands are furthest from Valkey

**Problem.** Only a few commands had been timed, so nobody knew the worst.

`valkey-benchmark -c 50 -P 16 -r 100000`, for half a second each. Three boxes, a gateway of four threads and the load shared eight cores of a busy host, and so did Valkey 9 with one copy and no persistence.
No link-time optimisation, and one run each. The same run swung twofold within an hour, so only the order of magnitude counts. Values have 64 bytes unless a row says otherwise.

| thousands a second | gateway | Valkey | ratio | why |
|---|---|---|---|---|
| `MSET` of three keys | 7.8 | 679 | 0.01 | A transaction: three reads and nine writes. |
| `PFADD` on one key | 22 | 1,406 | 0.02 | Each unpacked and packed all registers. |
| `MGET` of three keys | 26 | 837 | 0.03 | Two looks at each key, on the path of writes. |
| `PFCOUNT` | 59 | 1,667 | 0.04 | Redis stores the count. |
| `LPUSH` of 4,000 bytes | 7.5 | 190 | 0.04 | Not profiled. Two pipelines fill the root's backlog. |
| `INCR`, `APPEND`, `HSET`, `EXPIRE`, `SET` on many keys | 45 to 74 | 811 to 1,084 | 0.06 to 0.09 | One write in flight for each connection. |
| a script on one of many keys, `TTL` | 35, 123 | 460, 1,354 | 0.08, 0.09 | The same. |
| `HSET` on one large hash, `SPOP` | 86, 78 | 1,011, 699 | 0.08, 0.11 | One thread, as below. |
| `ZADD` into 100,000, `LPUSH`, `XADD` | 78, 191, 188 | 674, 1,314, 928 | 0.12, 0.15, 0.20 | |
| `SET` and `GET` of 4,000 bytes | 54, 562 | 168, 735 | 0.32, 0.76 | |
| `GET`, `INCR` on one key, `RPOP` | 693, 711, 462 | 1,233, 1,364, 1,268 | 0.56, 0.52, 0.36 | |
| `ZRANK` in 100,000 | 906 | 918 | 0.99 | |
| other reads of one collection | | | 0.53 to 0.97 | |

## What was changed

| | before | after |
|---|---|---|
| `PFADD` changes a dense sketch's register in place. | 22 | 291 |
| `PFCOUNT` remembers the last sketch that its thread has counted. To store the count would make a read a write. | 59 | 741 |
| `MGET` makes its looks as quick calls, at their keys' homes. `SET` ran at half of its earlier rate in this run, so no gain is shown. | 26 | 22 |

Batches of writes for fifty pipelines gave 39 against 36 without, so they stay limited to threads with few pipelines.

## `MGET` as gets

An `MGET` across tags was a transaction that reads each key twice. Now it is [gets that are sent together](../crates/gateway/src/execute/many_gets.rs), which are a snapshot if each finds a value that was committed before they left.
That is the rule by which [a pipeline's gets](gets-through-a-gateway.md) keep their order. After three tries among keys that change, the transaction runs as before.

`valkey-benchmark -c 50 -r 100000` had 16 cores of a 32-core guest, and `ppool up` or one Valkey the other 16. Values had 64 bytes, and nobody wrote meanwhile. The three ran in turn, three times.

| thousands a second | before | after | Valkey |
|---|---|---|---|
| three keys | 28, 31, 25 | 42, 52, 65 | 67, 64, 80 |
| the same, `-P 16` | 28, 28, 28 | 93, 107, 156 | 571, 588, 633 |
| ten keys | 16, 13, 11 | 37, 43, 53 | 68, 72, 59 |

Without pipelines Valkey's figures are probably the tool's limit. A pipeline's `MGET`s still run one at a time. What the tries cost an `MGET` whose keys keep changing was not timed.

## What is left

**Writes to one collection** keep one thread 60 to 70% busy, for all clients wait for the same swap. The profile is flat. To move the tail for an insert takes 15% of `LPUSH` and 19% of `ZADD`, sending 14% and 7%,
and to copy and encode the root for each call 9% and 5%. None of those would bring half of Valkey's rate.

**BullMQ** added 466 jobs a second and did 245, with 50 at once, where Valkey had 12,400 and 9,000. That was on three busy cores, with 5,000 jobs. [Its scripts](scripts.md) run twice or more, in batches of 16.
`clean` and `drain` of those 5,000 were refused, for too many keys or for want of time.

**Applications,** on the eight cores, while the host's load average passed 100. One run each.

| | gateway | Valkey |
|---|---|---|
| BullMQ, 1,500 jobs and 50 at once: added a second | 739 | 19,481 |
| done a second | 346 | 12,295 |
| Celery, one client: tasks sent a second | 930 | 2,307 |
| 50,000 `ZADD NX` a second offered by 200 clients: served | 28,350 | 50,017 |
| their p99, ms | 13.6 | 1.8 |

Celery's workers were not timed.
