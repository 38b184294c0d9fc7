# Calls within the limits failed

**Found by** independent tests of the library and of the promises.

| what failed | cause | fix |
|---|---|---|
| A lone `multi_get` was `Busy`. | It ran more gets at once than a small `calls_max`. | It takes only the spare calls. |
| An `MSET` of 15.7 MiB was too large. | Each word counted 96 bytes more. | That counts only beyond 32,768 words, in transactions too. |
| A huge `cache_bytes` aborted the program. | A table was allocated in proportion. | It has at most 32 MiB. |
| Extreme timings panicked or hung. | Overflows, and loops that never rested. | Each is taken as between 10 µs and a day. |

**Tests.** `crates/ppool/tests/pool/extremes.rs`.
