//! The allocator, and when it gives memory back to the kernel.
//!
//! Memory that is given back is soon needed again, and faulting it in stalls a thread for milliseconds, or for tens of
//! them in a virtual machine. So a node keeps what it frees. But freed memory is not always reused by blocks of another
//! size, so a gateway whose clients vary their commands would grow to three times what it holds at any moment. A
//! gateway therefore gives freed memory back while it is larger than `--memory-mib` and what its caches hold.

#![allow(unsafe_code)]

use std::ffi::c_long;
use std::time::Duration;
use std::{io, thread};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// mimalloc's option for how many milliseconds it keeps freed memory.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const NEVER: c_long = -1;
/// Unlike with [`NEVER`], the allocator then notes what it could give back.
const ONE_DAY: c_long = 24 * 60 * 60 * 1000;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Once the process has half of its limit.
const LOOK_CLOSELY_EVERY: Duration = Duration::from_millis(10);

/// Call it before there is another thread.
pub fn keep_freed_memory() {
    // SAFETY: this stores an integer in the allocator's table of options, which no other thread reads yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, NEVER) };
}

/// From now on, freed memory is given back whenever the process has more than `limit_bytes`. Call it before there is
/// another thread.
pub fn give_back_beyond(limit_bytes: impl Fn() -> u64 + Send + 'static) -> io::Result<()> {
    // SAFETY: as above.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, ONE_DAY) };
    let watch = move || {
        while let Some(resident_bytes) = gateway::resident_bytes() {
            let limit_bytes = limit_bytes();
            if resident_bytes > limit_bytes {
                // SAFETY: any thread may call this at any time. It touches only memory that is free.
                unsafe { libmimalloc_sys::mi_collect(true) };
            }
            thread::sleep(if resident_bytes > limit_bytes / 2 { LOOK_CLOSELY_EVERY } else { LOOK_EVERY });
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}
