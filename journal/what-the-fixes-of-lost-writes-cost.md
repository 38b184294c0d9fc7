# What the fixes of lost writes and wrong answers cost

The library, GET, SET and TLS show no loss. Three things are slower:

- **Pipelined one-key scripts under `--gateway-order key`:** 35 times on one connection, and 2.6 times on fifty.
- **A hot counter beside another gateway's SETs of its tag:** five times. That has [since been fixed](bugs/a-neighbour-declines-a-counters-posts.md).
- **Writes that change nothing,** which were reads: 16 to 37%, and three times in pipelines. Fifty connections' DELs of one absent key lose nothing.

A later measurement found a fourth: 2 to 32 servers of the library that only put one key had [half of the rate](writes-of-hot-keys.md#what-stands-in-the-way).

## Method

815b8476 (old) and 33d6d2d8 (new) ran in turn, three times each with no warm-up, on a 32-core EPYC guest. The pools were on tmpfs, and the load on loopback.

    cargo build --release --locked -p ppool
    ppool bench workloads/onsale.toml --keys 300000 --seconds 2 --rate 0     # and holds.toml
    ppool bench workloads/hot-key.toml --seconds 2
    ppool bench workloads/onsale.toml --keys 300000 --seconds 1 --goodput
    ppool up --dir /dev/shm/p --box-size 2G --populate --port 7380 --gateways 2     # or --gateway-order key, with one gateway
    ppool gateway --pool /dev/shm/p/pool.toml --listen 127.0.0.1:7390 --tls-cert CERT --tls-key KEY
    redis-benchmark -p 7380 ARGUMENTS     # 7.0.15; 50 connections unless -c is given

Rates are thousands a second. `K` is `no:__rand_int__` with `-r 100000`. `DELS` is `EVAL "return redis.call('del',KEYS[1])" 1`.
`INCRS` is `-r 100000 EVAL "return redis.call('incr',KEYS[1])" 1 c:__rand_int__`. A figure with ~ is the rate so far of a run that was cut off after 5 s, or ended by an error, or of a side load.
The last column compares the medians, where the new one is outside the old range.

## The library

No call failed and no answer was wrong. The host stole up to 2.9% in the old commit's third run, and at most 0.8% in the others.

| | old | new | change | longest stall, ms: old | new |
|---|---|---|---|---|---|
| onsale, phase 1 | 1744, 1960, 1906 | 1844, 1863, 1961 | | 8, 3, 6 | 38, 3, 2 |
| onsale, phase 2 | 1936, 1930, 1688 | 1801, 1897, 1942 | | 3, 3, 6 | 1, 1, 2 |
| holds | 1288, 1256, 1085 | 1311, 1311, 1274 | +4% | 1, 11, 7 | 2, 2, 1 |
| hot-key, spread out | 182, 179, 169 | 180, 189, 190 | +5% | 29, 21, 12 | 23, 10, 10 |
| hot-key, gets and puts | 89.9, 100.9, 109.3 | 119.4, 84.6, 99.8 | | 48, 31, 36 | 15, 23, 35 |
| hot-key, puts | 27.9, 34.7, 68.6 | 62.7, 95.9, 42.4 | | 200, 464, 17 | 20, 21, 378 |
| hot-key, counter | 49.0, 53.5, 44.1 | 53.4, 58.7, 46.6 | | 19, 101, 151 | 31, 14, 38 |

## The gateway

| arguments | old | new | change |
|---|---|---|---|
| `-t set -d 64 -r 50000 -n 100000` | 48.5, 51.8, 47.4 | 57.3, 59.0, 52.7 | +18% |
| the same, `-P 16 -n 600000` | ~70.5, ~79.1, ~76.1 | ~82.6, ~96.2, ~83.0 | +9% |
| `-t get -d 64 -r 50000 -n 100000` | 63.7, 66.5, 68.8 | 48.4, 70.7, 76.3 | +6% |
| the same, `-P 16 -n 600000` | 732, 787, 835 | 746, 846, 773 | |
| `-t set -d 4096 -r 50000 -n 100000` | 45.5, 48.5, 51.1 | 50.3, 60.3, 49.0 | |
| the same, `-P 16 -n 250000` | 60.1, 68.3, 62.5 | 65.8, 72.8, 66.1 | |
| `-t get -d 4096 -r 50000 -n 100000` | 54.9, 67.5, 63.2 | 65.8, 62.3, 63.5 | |
| the same, `-P 16 -n 250000` | 322, 398, 382 | 375, 446, 366 | |
| `-t set -r 100000 -c 1 -P 100000 -n 100000` | ~41.0 (error), 44.3, ~40.4 (error) | 45.6, 47.8, 51.5 | +17% |
| `--tls --insecure -t set -d 64 -r 50000 -n 80000` | 19.0, 19.6, 20.6 | 20.0, 18.1, 20.9 | |
| the same, `-t get` | 39.5, 40.8, 37.2 | 39.7, 38.0, 37.7 | |
| `-n 100000 DEL K` | 60.6, 64.6, 67.9 | 54.4, 56.0, 53.4 | **−16%** |
| `-P 16 -n 400000 DEL K` | 201, 212, 207 | ~71.3, 85.5, ~70.2 | **−66%** |
| `-n 100000 DEL none` | 62.8, 69.1, 68.9 | 68.4, 71.0, 71.2 | +3% |
| `-c 1 -n 8000 DEL none` | 5.9, 7.3, 7.0 | 3.5, 4.4, 4.4 | **−37%** |
| `-r 10000 -n 100000 SADD s:__rand_int__ m`, all present | 57.8, 64.2, 58.2 | 46.3, 46.4, 44.7 | **−20%** |
| the same on one set | 71.5, 73.0, 72.0 | 56.1, 60.9, 58.9 | **−18%** |
| `-n 80000 DELS K` | 56.3, 64.1, 58.2 | 43.2, 44.3, 43.9 | **−25%** |
| `-n 80000 DELS none` | 43.2, 51.0, 50.6 | 36.7, 35.7, 37.0 | **−27%** |
| `-c 25 -n 60000 INCR {a}n` on gateways A and B at once: A | 24.7, 31.2, 25.2 | 25.2, 31.9, 23.6 | |
| B | 31.6, 24.3, 22.7 | 29.3, 24.6, 27.9 | |
| the same beside `-c 10 SET {a}other x` on A: A | 26.6, 28.5, 25.5 | 24.7, 25.0, 27.1 | −6% |
| B | 17.1, 17.1, 15.8 | ~3.4, ~3.0, ~3.7 | **−80%** |
| the SETs | ~12.5, ~13.2, ~12.5 | ~13.0, ~13.2, ~12.6 | |
| order `key`: `-P 16 -n 200000 INCRS` | 119, 117, 114 | 44.7, 42.4, 44.9 | **−62%** |
| order `key`: `-c 1 -P 64 -n 30000 INCRS` | 27.7, 28.1, 30.5 | ~0.9, ~0.8, ~0.8 | **−97%** |

The only errors were the old commit's two: `UNAVAILABLE the pipeline takes too long`. `redis-benchmark` does not check values.
The counters ended exact, except in the new commit's three runs beside SETs, which were cut off and so cannot be checked.

## Which shapes are slow

This ran on a second guest. **Its host starved the first run of each commit** (the cores waited 316 s and 155 s in all), and both were stopped after 85 s.
That leaves two usable runs of each. A dash is a figure that did not finish: within 4 s, or for goodput before the stop. No error was seen.

| | old | new |
|---|---|---|
| order `key`, `-c 1 -n 1536 INCRS`, `-P 1` | –, 0.55, 0.64 | –, 0.56, 0.65 |
| `-P 4` | –, 1.57, 1.92 | –, **0.64, 0.73** |
| `-P 16` | 0.76, 4.82, 6.10 | –, **0.67, 0.75** |
| `-P 64` | 1.48, 14.5, 19.4 | –, **0.71, 0.78** |
| `-P 256 -n 512` | 1.90, 12.8, 15.1 | 0.30, **0.66, 0.75** |
| `-P 64`, all keys under one tag | 0.67, 4.15, 7.35 | 1.54, 4.41, 6.95 |
| `-P 64`, a script that only calls GET | 3.61, 18.5, 22.3 | 0.56, **1.40, 1.64** |
| `-P 64 -n 12800`, plain INCR | –, 24.0, 28.7 | 4.58, 25.8, 30.3 |
| order `strict`, `-P 64` | –, 0.65, 0.74 | 0.40, 0.71, 0.74 |
| `-c 25 -n 6000 INCR` on B, while A increments without end | 1.98, 12.4, 16.9 | 3.70, 19.0, 16.4 |
| beside 10 connections' SETs of the tag on A | –, 12.7, 15.6 | –, **3.26, 3.77** |
| beside one connection's | –, 13.7, 17.9 | –, **8.03, 9.13** |
| beside 10 connections' SETs of the tag on B | 1.89, 24.1, 30.0 | 5.22, 22.8, 23.8 |
| beside 10 connections' SETs of another tag on A | 1.80, 13.3, 15.3 | 3.86, 13.7, 23.7 |
| 6,000 on each gateway beside SETs on A: A | 2.08, 23.5, 26.1 | 5.15, 24.2, 20.3 |
| B | –, 12.0, 16.1 | –, **2.57, 2.74** |
| the library's goodput on onsale | –, 323, 938 | –, 1059, 839 |
| the host stole during its probes, at most, % | –, 1.5, 0.03 | –, 0.03, 1.3 |

- **Scripts on different tags no longer gain from a pipeline under order `key`.** At every depth they run about as fast as one at a time, or as under `strict`. So it is with those that only read. Plain commands, and scripts under one tag, lose nothing.
- **The counter is slow only on the gateway that does not send the SETs,** and only if they share its tag. One connection of SETs about halves its rate. It is not starved: with 6,000 on each gateway, B's slowest call took 32 and 20 ms (old: 16 and 10), and every finished run counted 12,000 of 12,000.
- Goodput follows the host's stealing, so these runs cannot tell the commits apart. No answer was wrong.

Not measured: faults, cluster mode, tracking, subscribers, keyspace events, a gateway's first writes, and TLS to the boxes.
