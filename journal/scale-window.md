# Batching when boxes multiply

**Problem.** A frame carries the verbs that a server has for one box at one moment. With 24 boxes instead of 3 it has an
eighth as many, and once replies come back one by one, calls go out one by one. From 12 boxes to 24, with twice the
servers, throughput *fell*, and the bare verbs did the same. The network had run out of packets, and nothing told the
servers: up to 256 frames could be unanswered on a link.

**Tried.** Let the replies set the pace. With a window of N, verbs gather in the open frame while N are unanswered. A
box on a disk already asked for this. An idle link still sends at once, and the busier the network, the fuller the frames.

Thousands of operations a second (exchanges an operation), on separate machines as in [SCALE.md](../SCALE.md), uniform
keys, one run each:

| boxes | servers x depth | window 256 | 4 | 2 | 1 |
|---|---|---|---|---|---|
| 3 | 12 x 512 | 464 (0.09) | 438 (0.06) | 406 (0.04) | 400 (0.02) |
| 6 | 24 x 512 | 721 (0.38) | 844 (0.17) | 859 (0.11) | 848 (0.06) |
| 12 | 48 x 512 | 926 (0.76) | 1,333 (0.33) | 1,707 (0.18) | 1,670 (0.11) |
| 24 | 96 x 512 | 740 (2.15) | 1,705 (0.61) | 2,014 (0.36) | 2,234 (0.21) |
| 24 | 96 x 2,048 | 1,912 (0.77) | 3,815 (0.19) | 4,242 (0.12) | 4,716 (0.07) |
| 24 | 400 x 32 | 260 (3.87) | | 355 (2.99) | 414 (2.30) |
| 24 | 400 x 2 | 83 (4.08) | | 86 (4.15) | 87 (4.13) |

The first column is from a slightly older build, and at 24 boxes and depth 512 or more it lacks 10 of the 96 servers,
which started late. The read p99 at 96 x 512 went from 236 ms to 52 ms.

**Decided.** `ppool box --window`. Use 1 or 2 from about six boxes on. It costs 14% on three, where a verb waits for the
reply before it and there were packets to spare.

**Not solved.** A server with two calls in flight has nothing to gather. Only fewer and busier servers (gateways between
the applications and the boxes) or cheaper exchanges (RDMA) help there.

**Also learned: every period must follow the round trip.** A refill of a server's space was sized to last 20 ms. Under
load one refill took longer than that, so writers starved and were told that a pool with 90% free was full. A refill
now lasts at least 16 round trips: on three boxes, 264,000 a second became 368,000, and the write p99 fell from 365 to 55 ms.
