# What the fixes since a151d91d cost: earlier runs

[Another entry](earlier-benchmarks.md#what-the-fixes-since-a151d91d-cost) has the latest.

    ppool bench workloads/onsale.toml --keys 300000 --seconds 3
    ppool bench workloads/onsale.toml --keys 300000 --seconds 3 --gateways 1
    ppool bench workloads/onsale-wide.toml --keys 300000 --seconds 3 --rate 0 --cluster --gateways 4

**The library lost nearly a quarter of its rate in a closed loop.** Both commits ran in turn on one 32-core EPYC guest. Each cell has the last phase of three runs, the worst in bold. No call failed, and goodput was not measured.

| thousands a second | before: a151d91d | after: 00453bf8 | ratio of the medians |
|---|---|---|---|
| the library | **1,392**, 1,507, 1,416 | 1,088, **1,050**, 1,261 | 0.77 |
| one gateway | 218, **209**, 224 | 217, 221, **193** | 1.00 |
| cluster clients | 402, 420, **396** | 395, **371**, 413 | 0.98 |

The library was still level at c4618a83. So the cost is that of [a combiner's permits](bugs/a-combiner-comes-back-late.md), of [location hints that are set by CAS](bugs/forgotten-slot-beside-late-boxes.md), or of both.

## Overload

    ppool up --box-size 256M --gateway-threads 1      # on tmpfs
    cargo run --release -p ppool --example overload -- 127.0.0.1:6379 --clients 1000

Clients send pipelines of 32, reconnect after 250 ms, and never back off. Patient ones wait 5 s. Each cell has three runs, as above.

| thousands answered in time, a second | before: a151d91d | after: 3764d4e7 |
|---|---|---|
| 50 clients | 109, 107, **106** | 84, 96, **70** |
| 200 | 115, 111, **93** | 79, 86, **64** |
| 1,000 | 0, 0, 0 | 58, 67, **51** |
| 3,000 | 0, 0, 0 | 22, **16**, 17 |
| 1,000 patient | 59, 63, **52** | **61**, 91, 70 |
| 1,000 patient, with no pipelines | 43, 46, **38** | **31**, 39, 31 |
| 5,000 patient | 31, 29, **17** | 69, 83, **68** |
