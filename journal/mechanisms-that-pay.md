# Which mechanisms pay for themselves

**Problem.** Earlier entries left doubt about four optimisations. The quick get had shown no gain in throughput, the value
cache had once cost 10%, the executor's runs overlapped with tokio's, and the guessed put had no figures at all. The rule
is that a mechanism goes if it gains under 5% on every workload. We measured those four, location hints and watching.

| mechanism | where it gains most | where it costs | by the rule |
|---|---|---|---|
| the quick get | 22% or more on `onsale` | nowhere | stays |
| location hints | 22% on `onsale-wide` | nowhere | stays |
| watching | twice the puts of one hot key | nowhere | stays |
| the executor | 7 to 22% on `onsale`, 9 to 14% on `overwrite` | nowhere | stays |
| the value cache | 25% with 99% gets and one call at a time | perhaps on `onsale` and `onsale-wide`, within the noise | stays, for that case alone |
| the guessed put | 12 to 20% for a lone writer with one call at a time | 8 to 11% for a busy lone writer, 3 to 5% on small overwrites | stays, but loses about as much as it gains |

So the rule removes nothing. The guessed put is the one to give up first: it did not measurably help any workload with
several writers, and it is the only one of the six that makes a write depend on remembered state.

## How it was measured

Commit 95d626e has the switches, the script and two more workloads, and 0afcde5 removes them. At the first, one round is:

    cargo build --release && scripts/trials target/release/ppool onsale wide hot-key overwrite read-mostly lone-writer

- `read-mostly` is 99% gets, Zipf 0.99, from 4 servers. `lone-writer` is one server that overwrites 1,000 keys. Each has a
  busy phase (256 and 128 calls in flight) and a phase with one call at a time. `onsale-wide` ran on 24 boxes.
- All are closed loops with phases of 3 or 4 s, on tmpfs, on an idle 32-core EPYC guest. Each round ran the trials in a random
  order. No call failed and no answer was wrong.
- Cells are thousand operations a second, with every run in order. The gain compares medians. `onsale` is its second phase.
- Rows marked † are a second series, on another and slower guest. Its host was busy during the fifth round.
- **The noise is larger than 5%.** Two runs of `onsale` with the same switches in one round differed by up to 8%. We believe
  only a gain that shows in nearly every round.

Not measured: goodput, latency under load, the counter phase of `hot-key`, separate machines, and the pairs of mechanism and
workload that have no row below. On a real network a saved round trip is worth more, which favours the cache and the guess.

## The quick get (`no-quick`)

Gets go straight to steps, and location hints are neither read nor written.

| | with | without | gain |
|---|---|---|---|
| `onsale` | 3509, 3796, 3875 | 2226, 2809, 2859 | +35% |
| `onsale` † | 2568 to 2921, median 2758 | 2090, 2144, 2337, 2253, 2318 | +22% |
| `read-mostly`, busy | 1839, 1993, 2082 | 1333, 1470, 1550 | +36% |
| `read-mostly`, busy † | 1597, 1535, 1632, 1708, 1399 | 1223, 1329, 1217, 1438, 1230 | +30% |
| `read-mostly`, one call at a time | 118, 124, 125 | 114, 122, 113 | +9% |
| `read-mostly`, one call at a time † | 110, 112, 108, 103, 93 | 91, 94, 101, 113, 96 | +12% |
| `onsale-wide` | 194, 189, 217 | 144, 170, 191 | +14% |
| `hot-key`, spread keys | 345, 323, 398 | 251, 260, 286 | +33% |
| `hot-key`, gets and puts | 233, 244, 260 | 231, 235, 242 | +4% |
| `hot-key`, puts alone | 212, 225, 220 | 235, 222, 213 | -1% |

The switch boxes the future of the steps, which a real removal would not. So the † rows use a build in which `get` always
awaits `get_in_steps` with no `Box::pin`, and they are the fairer ones. Either way the steps do not lend the value as the
quick get does. This shows that today's steps are too slow for gets, not that no single path could be fast enough.

## Location hints alone (`no-hints`)

| | with | without | gain |
|---|---|---|---|
| `onsale-wide` | 194, 189, 217 | 142, 160, 196 | +22% |
| `onsale` † | 2568 to 2921, median 2758 | 2570, 2871, 2725, 2967, 1958 | +1% |

They take `onsale-wide` from 3.8 exchanges an operation to 3.1. That is all that the quick get gains there.

## Watching (`no-watch`)

| | with | without | gain |
|---|---|---|---|
| `hot-key`, puts alone | 212, 225, 220 | 103, 132, 88 | +114% |
| `hot-key`, gets and puts | 233, 244, 260 | 215, 228, 204 | +13% |
| `hot-key`, spread keys | 345, 323, 398 | 336, 351, 385 | -2% |
| `onsale` | 3509, 3796, 3875 | 3317, 3659, 3467 | +9% |
| `onsale` † | 2568 to 2921, median 2758 | 2600, 2720, 3009, 2858, 2731 | +1% |

## The executor (`no-executor`)

Tasks run on tokio's `LocalSet` instead. The load generator's tasks do too, so part of the gain is the generator's.

| | with | without | gain |
|---|---|---|---|
| `onsale` | 3509, 3796, 3875 | 2613, 3121, 3504 | +22% |
| `onsale` † | 2568 to 2921, median 2758 | 2410, 2568, 2781, 2664, 2573 | +7% |
| `overwrite`, small values | 1431, 1575, 1643 | 1354, 1439, 1513 | +9% |
| `overwrite`, large values | 769, 828, 880 | 651, 729, 786 | +14% |
| `lone-writer`, busy | 110, 109, 109 | 96, 99, 100 | +10% |
| `lone-writer`, one call at a time | 11.9, 11.9, 12.1 | 11.9, 12.3, 12.2 | -2% |
| `read-mostly`, busy | 1839, 1993, 2082 | 1970, 2006, 2023 | -1% |
| `read-mostly`, one call at a time | 118, 124, 125 | 116, 122, 121 | +2% |
| `onsale-wide` | 194, 189, 217 | 188, 183, 209 | +3% |
| `hot-key`, spread keys | 345, 323, 398 | 333, 344, 402 | 0% |
| `hot-key`, gets and puts | 233, 244, 260 | 235, 250, 252 | -2% |
| `hot-key`, puts alone | 212, 225, 220 | 218, 231, 220 | 0% |

## The value cache (`no-cache`)

The guessed put keeps its slots in the cache, so this switch turns off both. To show the cache alone, "with" is `no-guess`
here, except on `hot-key`, where it is everything on. The table of recent views stays on, as it holds no values.

| | with | without | gain |
|---|---|---|---|
| `read-mostly`, one call at a time | 111, 118, 121 | 94, 91, 102 | +25% |
| `read-mostly`, one call at a time † | 96, 107, 103, 106, 74 | 90, 88, 80, 82, 54 | +26% |
| `read-mostly`, busy | 1895, 1975, 2035 | 1718, 1891, 1890 | +4% |
| `read-mostly`, busy † | 1899, 1693, 1451, 1515, 1292 | 1699, 1737, 1511, 1559, 1116 | -3% |
| `onsale` | 3107, 3275, 4084 | 2984, 3804, 3843 | -14% |
| `onsale` † | 2751, 2852, 3066, 3025, 2277 | 2700, 2887, 3181, 2982, 2781 | -1% |
| `onsale-wide` | 178, 187, 230 | 177, 201, 207 | -7% |
| `hot-key`, spread keys | 345, 323, 398 | 370, 320, 382 | -7% |
| `hot-key`, gets and puts | 233, 244, 260 | 243, 232, 239 | +2% |
| `hot-key`, puts alone | 212, 225, 220 | 222, 217, 209 | +1% |
| `overwrite`, small values | 1653, 1629, 1922 | 1542, 1513, 1695 | +7% |
| `overwrite`, large values | 808, 856, 925 | 749, 816, 892 | +5% |
| `lone-writer`, busy | 117, 119, 126 | 122, 124, 126 | -4% |
| `lone-writer`, one call at a time | 10.1, 10.6, 11.0 | 10.5, 11.1, 11.1 | -5% |

The last four rows have no gets, so both sides do the same work, and they show the noise.

## The guessed put (`no-guess`)

No guess, no estimate of whether it pays, and nothing remembered after a write.

| | with | without | gain |
|---|---|---|---|
| `lone-writer`, one call at a time | 11.9, 11.9, 12.1 | 10.1, 10.6, 11.0 | +12% |
| the same with 64-byte values † | 11.9, 12.7, 11.2, 12.1, 10.2 | 9.9, 10.3, 10.6, 9.5, 6.3 | +20% |
| `lone-writer`, busy | 110, 109, 109 | 117, 119, 126 | -8% |
| the same with 64-byte values † | 113, 112, 115, 120, 87 | 126, 138, 132, 124, 80 | -11% |
| `overwrite`, small values | 1431, 1575, 1643 | 1653, 1629, 1922 | -5% |
| `overwrite`, small values † | 1325, 1378, 1339, 1331, 1333 | 1360, 1409, 1485, 1353, 1377 | -3% |
| `overwrite`, large values | 769, 828, 880 | 808, 856, 925 | -3% |
| `overwrite`, large values † | 635, 638, 648, 639, 668 | 627, 624, 698, 579, 597 | +2% |
| `onsale` | 3509, 3796, 3875 | 3107, 3275, 4084 | +16% |
| `onsale` † | 2568 to 2921, median 2758 | 2751, 2852, 3066, 3025, 2277 | -3% |
| `onsale-wide` | 194, 189, 217 | 178, 187, 230 | +4% |
| `read-mostly`, busy | 1839, 1993, 2082 | 1895, 1975, 2035 | +1% |
| `read-mostly`, busy † | 1597, 1535, 1632, 1708, 1399 | 1899, 1693, 1451, 1515, 1292 | +5% |
| `read-mostly`, one call at a time | 118, 124, 125 | 111, 118, 121 | +5% |
| `read-mostly`, one call at a time † | 110, 112, 108, 103, 93 | 96, 107, 103, 106, 74 | +4% |

The last two rows may be real: without `remember`, a server's own puts no longer fill its cache.

**Wrong guesses.** That the quick get gains nothing ([main-job.md](main-job.md)): it gains most of all on the main job. And
the first three rounds of `onsale` seemed to show 16% for the guess and 9% for watching. Five more rounds showed neither.
