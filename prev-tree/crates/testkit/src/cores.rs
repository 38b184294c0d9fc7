//! Keeps the tests of one program from asking for more cores than the machine has.

use std::sync::{Condvar, Mutex};

static TAKEN: Mutex<usize> = Mutex::new(0);
static FREED: Condvar = Condvar::new();

/// A test's share of the machine, until it is dropped. It pins nothing, and binds only tests that take one too.
#[must_use]
pub struct Cores(usize);

impl Cores {
    /// Waits until `count` are free, or all of a smaller machine.
    pub fn take(count: usize) -> Cores {
        let all = std::thread::available_parallelism().unwrap().get();
        let count = count.min(all);
        *FREED.wait_while(TAKEN.lock().unwrap(), |taken| *taken + count > all).unwrap() += count;
        Cores(count)
    }
}

impl Drop for Cores {
    fn drop(&mut self) {
        *TAKEN.lock().unwrap() -= self.0;
        FREED.notify_all();
    }
}
