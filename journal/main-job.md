# Where the main job's time went

**Problem.** The baseline did the on-sale at about a third of the bare ceiling, with a tail of tens of milliseconds at
any load. These are the bottlenecks in the order that we met them. Figures are single runs made while looking, most on a
machine that others were using; BENCHMARKS.md has the careful ones.

1. **The scheduler.** 28 busy threads used 8 to 12 of 32 cores: a woken thread is placed beside its waker. Giving each a
   core *lost* at first (1.2 against 1.6 million a second, p99 6 against 1.5 ms), because whatever else ran was put on
   those cores too, and a pinned thread cannot move away. It wins only when meta and the mender are kept off them.
2. **Waking cores.** 22% of a server's time was one kernel function, sending the interrupt that wakes a box. A pinned
   thread now polls for a millisecond after each frame, and runs its timers from that loop. At 700,000 a second the
   median read went from 1,750 to 309 µs, and the peak from 1.5 to 2.0 million, against unpinned threads. Against pinned
   ones that sleep (`PPOOL_TRIAL=sleep` at 6054469), 2.76, 3.15 and 3.03 million against 2.14, 2.44 and 2.53. The price is that pinned cores are always
   busy under load, so their CPU an operation says little.
3. **Page faults.** Stalls of 25 to 150 ms came from the kernel zeroing fresh memory for the allocator, 27% of one profile.
   We had blamed the sweep. The binary now keeps freed memory, and a pinned thread faults its heap in at the start.
4. **The cache.** Turning it *off* raised throughput from 1.7 to 2.2 million. With 16 servers and 15% writes, a key is
   unchanged between two reads by one server only 31% of the time, whatever its popularity; with 400 servers, 2%. Now a
   state is cached only when it is met for the second time, which a two-byte digest tells. Read-mostly keys still hit.
   Even that cost 10% (2.76 to 3.15 million, against 3.18 to 3.52 with no cache), so where fewer than half of a sample of
   buckets are unchanged, the cache now serves only the sample.
5. **A lock that we did not know of.** One feature of the runtime made every turn of every thread take a global lock, to
   look for orphaned child processes.
6. **A round trip of conditional writes.** They read the record only for a version that is nearly always the first of
   its step. One bit of the hint now says so.

**What is left.** The 16 server threads are the limit, at 4 to 5 µs an operation with load generation and checks, of
which the kernel has a fifth. The profile is flat. The write p99 reaches 2 ms at well under the peak, because a write is
three turns of a busy event loop and a contended one is six or more.

**Tried, and no better:** two threads a box instead of four, and releasing arrivals every 150 µs instead of 50.
