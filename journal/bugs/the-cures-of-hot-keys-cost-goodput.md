# The cures for crowds cost a small pool most of its goodput (open)

**Found by** the last timing of those cures. Until then each had been timed behind capped links, or on one key.

**How it showed.** `onsale` with 300,000 keys, 16 servers and three boxes on loopback. Commits c3dfcbf3 and 815b8476 ran in turn on a 32-core EPYC guest, eight times. No answer was wrong.

| | 815b8476 | c3dfcbf3 |
|---|---|---|
| goodput, thousands a second, where the host stole under 0.2% at the end | 923, 482, 833, 778, 1,006 | 410, 247, 301, 193, 377, 345 |
| in the other runs | 684, 768, 394 | 247, 0 |
| the writes' p99 at 800,000 a second, ms, in quiet runs | 1.5, 1.3, 12.3, 1.4, 1.2 | 1.9, 2.3, 1.6, 1.7 |
| a closed loop, thousands a second, in quiet runs | 1,858 to 2,086 | 1,769 to 1,870 |

Two earlier timings had a noisy host, mostly during the newer build's runs. It had 0, 263 and 637 against 14, 872 and 867, and then 0 five times against 0 to 1,031. **We first took that for noise,** and so found it too late to mend.

**Cause.** Not traced. A fixed 800,000 mostly holds 2 ms, and yet the search ends below 420,000. So the tail is longer at lower rates, or it grows as a pool runs on.

Single runs on another guest point to the last commits. 815b8476 did 1,220 thousand there, a5104847 did 1,429, and 694884c3 did 1,440 and 1,237.
A build from just after 2bd5dbc1, which [lets a lease hold eight times the room](a-busy-server-runs-out-of-room.md), did 366. **That commit is the first suspect.**
But that build had no link-time optimisation, and such a build of ff6abfae did 447 with 0.3% stolen. And the first noisy timing was of 17630fa7, which lacks the commit.

**Test.** None, for speed is shown in benchmarks: `ppool bench workloads/onsale.toml --keys 300000 --seconds 1 --goodput`.
