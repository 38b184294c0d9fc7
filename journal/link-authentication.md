# How a link proves whom it reached

**Problem.** Without TLS, only the handshake was authenticated. A script that listened on a dead box's port passed one
handshake on to a live box, dropped the server, and then read and wrote the whole region, without the secret. That is two
faults. The proof was not tied to the *frames* that followed it. And it was not tied to a *box*: all boxes share the secret,
so a relay that only forwards makes a server take one box for another, with or without TLS.

**Options for the frames.**

- *Bind the handshake to the address, and leave the frames alone.* It is free, and it stops that script. But a relay that
  reaches the right box (it has restarted meanwhile, or the attacker holds the port of its proxy) still gets a connection of its own.
- *Always use TLS.* It hides the data too, but needs certificates and cost about 30% of the bare verbs' throughput (below).
- *A message authentication code on every frame*, under keys from the handshake.

Nanoseconds for one frame on one core of a Xeon with AVX-512 and VPCLMULQDQ, best of 15 batches. Each end pays this once.

| bytes in the frame | 64 | 512 | 1,536 | 16,384 | 131,072 |
|---|---|---|---|---|---|
| CRC32C, as before | 4 | 10 | 16 | 167 | 1,212 |
| HMAC-SHA256, ring | 251 | 519 | 1,133 | 10,063 | 75,423 |
| AES-GMAC, ring | 59 | 223 | 701 | 6,779 | 60,937 |
| AES-GCM (encrypts too), ring | 71 | 110 | 208 | 1,700 | 13,303 |
| POLYVAL alone, the `polyval` crate | 26 | 87 | 205 | 1,892 | 15,185 |
| AES-GCM (encrypts too), aws-lc-rs | 62 | 98 | 154 | 1,244 | 7,295 |
| **AES-GMAC, aws-lc-rs** | 58 | 73 | 112 | 504 | 3,886 |

**Choice.** AES-GMAC from aws-lc-rs, which replaces ring everywhere. The tag is added and checked at the socket, so `Link`,
the box's memory and the simulator know nothing of it. It is there under TLS too, so that there is one path to test. GMAC uses
one AES block for a frame, so a connection never needs a new key.

The cost, on a shared 32-core machine that was busy with other work. Runs alternated.

| | before | after |
|---|---|---|
| bare verbs, thousand operations a second | 908, 802, 817, 1,043, 1,045 | 757, 790, 789, 887, 984 |
| the same with TLS | 636, 656, 572, 729, 649 | 640, 601, 551, 701, 1,034 |
| the whole store, thousand operations a second | 609, 452, 590, 489, 648, 626 | 543, 524, 495, 401, 750, 556 |
| the whole store, share of all CPU samples in the tags | | **1.3%** |

The bare verbs are `crates/membox/examples/load.rs` with `mib=512 threads=2 clients=3 depth=128`, which moves 1 KB records and does
nothing else. They were slower in all five pairs, by 1 to 17% and by 6% at the median. The whole store is `ppool bench` with the
mix of `workloads/onsale.toml`, 200,000 keys and 3 servers on 8 cores. Its throughput varied far too much to show the difference, so the
last row, from `perf`, is the figure to go by. The CRC had 0.5% in the same profile.

On a quiet EPYC machine the tags cost more: about 400 ns for each operation of the on-sale, or 7% of the closed loop's throughput. The
CRC cost about 180 ns there. A tag refuses all that a CRC does, so the CRC was removed.

**Options for the box's identity.** These were reasoned through, not measured.

- *Compare the two ends' socket addresses.* It needs no configuration, but refuses every proxy and NAT.
- *A random id in each region, kept in the map.* A box that comes back with an empty disk has a new id, so the mender would have
  to believe whatever answers at that address, which is the attack.
- *The address as the pool spells it.* The pool already knows a box by that, and it survives a new disk. The box has to know it.

**Choice.** The address. A box is told it by `--advertise`, or finds its `--listen` in the pool file. Otherwise it keeps the first
address that it is dialled by, so that existing set-ups behind proxies and DNS names work unchanged. That leaves a short gap on a
new region file, which [SECURITY.md](../SECURITY.md#which-box-is-it) describes.

**Wrong guess.** We expected ring's GMAC to be cheaper than its encryption, as it does less. On large frames it is four times
slower than encrypting them, and fifty times slower than the CRC.
