# Where the main job's time went

**Problem.** The baseline did the on-sale at about a third of the bare ceiling, with a tail of tens of milliseconds at
any load. These are the bottlenecks in the order that we met them. Figures are single runs made while looking, most on a
machine that others were using; [the earlier benchmarks](earlier-benchmarks.md) have the careful ones.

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

7. **Huge pages, in the heap.** A frozen box cost 30 to 60 ms where suspicion explained 6, and we had guessed at sleeping
   cores. Logging every turn of an event loop that took over 0.7 ms, with its faults and its wait for a core, showed one
   page fault in each. The allocator asks for 2 MB pages, a backlog makes the heap grow, and a virtual machine takes 25 to
   30 ms to back such a page. Item 3 had only made that rarer. With small pages the longest stall of the same run went from
   32 ms to under 4, and throughput did not fall. The regions keep their huge pages, which are faulted in at the start.
8. **Atomics in a program with one thread.** A call is woken three or four times, and tokio's tasks took a tenth of the
   profile. A waker is now just a number (`fabric/src/tcp/tasks.rs`, at the price of one `unsafe` line): 2.82, 3.13 and 3.33
   million against 2.73, 2.82 and 2.97.
9. **BBR.** The profile showed `bbr_main`: the machines' default congestion control, which paces packets with timers.
   Links now ask for cubic or reno instead. On half of the machine, 2.65, 2.69 and 2.45 million against 2.32, 2.43 and 2.46.
   On a quiet EPYC it made no difference to the peak (four runs each), and the median write p99 went from 1.85 to 1.70 ms.
10. **Our own probe.** `bench` ran `ppool status` each second, wherever the scheduler liked, and stalls of 25 ms came and
    went with it. It now keeps off the pinned cores. It never ran in a search for goodput, but it did in the fault runs.

**What is left.** The 16 server threads are the limit, at 3 to 5 µs an operation, of which the kernel has a quarter and load
generation and checks a fifth. The profile is flat. We expected the slowest 1% of writes to be the contended ones, and
mostly they are not: the twenty hottest keys had a quarter of the writes, and 29% of the tail in a run that held the limit
(54% in one that did not). The tail is whichever thread is slowest just then, since these cores differ and vary by a quarter, and a write feels that through three to seven turns
where a get has two. So goodput is half to two thirds of the peak, and only less work for each operation raises it.

**Tried, and no better:**
- Two threads a box instead of four, and releasing arrivals every 150 µs instead of 50.
- A path of its own for the usual get (`quick.rs`), with the value lent instead of copied. Its share of the profile fell
  from 12.5% to 9%, but we could not see that in the throughput. It stays because [signposts](signposts.md) live there.
- Fewer calls in flight, so that a call queues once and not at every turn. With 80 or 128 instead of 512 the batches are
  smaller, the slowest thread falls behind sooner, and at 75% of the peak the median second had a write p99 of
  39 and 9 ms instead of 6.
- One code unit for the hot crates: no gain. Link-time optimisation of everything: perhaps 8%, for a build of four minutes.
