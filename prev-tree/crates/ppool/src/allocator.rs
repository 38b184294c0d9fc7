//! The allocator, and when it gives memory back to the kernel.
//!
//! Memory that is given back is soon needed again, and faulting it in stalls a thread for milliseconds, or for tens of
//! them in a virtual machine. So a node keeps what it frees. But freed memory is not always reused by blocks of another
//! size, so a gateway whose clients vary their commands would grow to three times what it holds at any moment. A
//! gateway therefore gives freed memory back while it is larger than its flags allow.
//!
//! A thread of its own sees to that. On a busy machine that thread may come late, and large blocks add tens of megabytes
//! meanwhile. So whoever allocates those looks too.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::c_long;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{io, thread};

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Watchful = Watchful;
/// 0 unless memory is given back.
static LIMIT_BYTES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// What this thread has allocated in large blocks since it last looked.
    static UNSEEN_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// mimalloc's option for how many milliseconds it keeps freed memory.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const NEVER: c_long = -1;
/// Unlike with [`NEVER`], the allocator then notes what it could give back.
const ONE_DAY: c_long = 24 * 60 * 60 * 1000;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Once the process has half of its limit.
const LOOK_CLOSELY_EVERY: Duration = Duration::from_millis(10);
const LARGE_BLOCK_BYTES: usize = 32 << 10;
const LOOK_EVERY_BYTES: usize = 8 << 20;

struct Watchful;

// SAFETY: every call is passed on to mimalloc unchanged. `note` runs outside of it, and does not unwind.
unsafe impl GlobalAlloc for Watchful {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        note(layout.size());
        // SAFETY: the caller's promises are passed on.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        note(layout.size());
        // SAFETY: as above.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        note(new_bytes);
        // SAFETY: as above.
        unsafe { MiMalloc.realloc(block, layout, new_bytes) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

#[inline]
fn note(block_bytes: usize) {
    if block_bytes >= LARGE_BLOCK_BYTES
        && let limit_bytes @ 1.. = LIMIT_BYTES.load(Relaxed)
    {
        UNSEEN_BYTES.set(UNSEEN_BYTES.get() + block_bytes);
        if UNSEEN_BYTES.get() >= LOOK_EVERY_BYTES {
            UNSEEN_BYTES.set(0);
            look(limit_bytes);
        }
    }
}

/// Gives freed memory back if the process has more than `limit_bytes`, and returns what it had. It allocates only small
/// blocks.
#[cold]
fn look(limit_bytes: u64) -> Option<u64> {
    let resident_bytes = gateway::resident_bytes()?;
    if resident_bytes > limit_bytes {
        // SAFETY: any thread may call this at any time. It touches only memory that is free.
        unsafe { libmimalloc_sys::mi_collect(true) };
    }
    Some(resident_bytes)
}

/// Call it before there is another thread.
pub fn keep_freed_memory() {
    // SAFETY: this stores an integer in the allocator's table of options, which no other thread reads yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, NEVER) };
}

/// From now on, freed memory is given back whenever the process has more than `limit_bytes`. Call it before there is
/// another thread.
pub fn give_back_beyond(limit_bytes: Box<dyn Fn() -> u64 + Send>) -> io::Result<()> {
    // SAFETY: as above.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, ONE_DAY) };
    LIMIT_BYTES.store(limit_bytes(), Relaxed);
    let watch = move || {
        while let Some(resident_bytes) = look(LIMIT_BYTES.load(Relaxed)) {
            let is_close = resident_bytes > LIMIT_BYTES.load(Relaxed) / 2;
            thread::sleep(if is_close { LOOK_CLOSELY_EVERY } else { LOOK_EVERY });
            LIMIT_BYTES.store(limit_bytes(), Relaxed);
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}
