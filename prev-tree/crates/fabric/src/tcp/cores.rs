//! Pins a thread to a core, where it may busy-poll.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::quota;
use super::timer::{Timers, now, stay_awake};
use crate::time::Time;

/// How long a pinned thread busy-polls after its last input.
const BUSY_POLL_FOR: Duration = Duration::from_millis(1);
/// A thread that [spins under load](spin_under_load) polls for this long.
const SPIN_FOR: Duration = Duration::from_micros(300);
/// It does so if its last two inputs were no further apart. They would have been much closer had nobody slept.
const SPIN_WITHIN: Duration = Duration::from_micros(600);
const CHECK_LOAD_EVERY: Duration = Duration::from_millis(20);
/// Small enough that the allocator takes it from its heap, and keeps it when it is freed.
const HEAP_CHUNK_BYTES: usize = 32 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Linux has it since 6.1, and `libc` names it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

thread_local! {
    static BUSY_POLLS: Cell<bool> = const { Cell::new(false) };
    /// When its last input came, if the thread spins under load.
    static SPINS: Cell<Option<Time>> = const { Cell::new(None) };
    /// When the thread last looked whether the machine is crowded, and what it found.
    static CROWDED: Cell<(Time, bool)> = const { Cell::new((Time::ZERO, false)) };
}

/// Keeps this thread on the `nth` of the cores that it may use, if there are that many. The scheduler tends
/// to run a thread where its waker runs, which stacks servers and boxes on a few cores while others idle.
///
/// A pinned thread busy-polls for as long as frames keep coming, unless a CPU quota forbids that. It also touches `heap_bytes` of heap now,
/// and asks for huge pages there, so that requests wait neither for those page faults nor for the TLB.
// Gain, in single runs before format 5: a peak of 2.0 million operations a second against 1.5 (journal/main-job.md).
// Off unless called, as it loses if other work runs on the core. Call it for a thread with a core of its own.
pub fn pin_thread(nth: usize, heap_bytes: usize) {
    prepare_heap(heap_bytes);
    // Once pinned, it would compare the quota with one core.
    quota::allows_polling();
    let allowed = sched_getaffinity(None).unwrap_or_default();
    if let Some(core) = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).nth(nth) {
        let mut only = CpuSet::new();
        only.set(core);
        // If the system does not permit pinning, the thread runs unpinned.
        BUSY_POLLS.set(sched_setaffinity(None, &only).is_ok());
    }
}

/// The rest of the heap keeps small pages, for a fault on a huge one stalls a thread (journal/cost-of-a-call.md).
fn prepare_heap(bytes: usize) {
    let chunks = std::hint::black_box(vec![vec![1u8; HEAP_CHUNK_BYTES]; bytes / HEAP_CHUNK_BYTES]);
    let starts =
        chunks.iter().map(|chunk| chunk.as_ptr().map_addr(|address| address & !(HUGE_PAGE_BYTES - 1)));
    for start in BTreeSet::from_iter(starts) {
        #[expect(unsafe_code, reason = "rustix has no MADV_COLLAPSE")]
        // SAFETY: this advice changes no byte and no permission, whoever owns the range. If it fails, the pages stay small.
        unsafe {
            libc::madvise(start.cast_mut().cast(), HUGE_PAGE_BYTES, MADV_COLLAPSE)
        };
    }
}

/// Makes this thread busy-poll as a pinned one does, but offer its core to others after each look. Threads that
/// share a core in this way never sleep under load, so nobody has to wake them. Call it inside
/// [`block_on`](super::block_on).
// Gain, before format 5: a peak of 536 thousand operations a second against 422 (journal/measuring.md). Off unless
// called, as it helps only boxes that share cores.
pub fn share_core() {
    BUSY_POLLS.set(true);
    Timers::current().shares_core.set(true);
}

/// Makes this thread busy-poll for a moment before it sleeps, while its inputs follow each other closely. That is for
/// threads that pass work to each other, where waking a sleeper would cost more than the work.
// Gain, in single runs before format 5: 217 thousand calls a second against 199 from 400 clients, and 265 against 149
// with deep pipelines (journal/homes.md). Off unless called, as it is only for such threads. A gateway with several
// calls it.
pub fn spin_under_load() {
    SPINS.set(Some(Time::ZERO));
}

/// Call this when input has come. A thread that is pinned, or shares its core, then busy-polls for a while.
pub fn expect_more() {
    if BUSY_POLLS.get() {
        stay_awake(BUSY_POLL_FOR);
    } else if let Some(last_input_at) = SPINS.get() {
        let now = now();
        SPINS.set(Some(now));
        if now - last_input_at < SPIN_WITHIN && !is_crowded(now) {
            stay_awake(SPIN_FOR);
        }
    }
}

/// Whether threads are waiting for a core. Spinning would then delay those whose answers it waits for.
fn is_crowded(now: Time) -> bool {
    // All of the machine's, whichever of them this process may use.
    static CORES: LazyLock<usize> = LazyLock::new(|| {
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        stat.lines().skip(1).filter(|line| line.starts_with("cpu")).count()
    });
    if now - CROWDED.get().0 > CHECK_LOAD_EVERY {
        CROWDED.set((now, runnable_threads().is_some_and(|runnable| runnable > *CORES)));
    }
    CROWDED.get().1
}

/// How many threads of the whole machine are running or ready to run, at this moment.
pub fn runnable_threads() -> Option<usize> {
    let load = std::fs::read_to_string("/proc/loadavg").ok()?;
    load.split([' ', '/']).nth(3)?.parse().ok()
}
