//! Room for the reply to a write, which is taken before the write is sent. Afterwards it is too late to refuse.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// A reply of up to this much needs no promise. It fits its connection's reserve.
const SMALL_REPLY_BYTES: usize = 8 << 10;

/// What the connections of one thread are [owed](crate::limits::budget), or have been promised by any thread.
pub struct Debts {
    limit_bytes: usize,
    bytes: AtomicUsize,
}

impl Debts {
    /// Nothing is promised beyond `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Arc<Debts> {
        Arc::new(Debts { limit_bytes, bytes: AtomicUsize::new(0) })
    }

    pub fn record(&self, bytes_before: usize, bytes: usize) {
        if bytes != bytes_before {
            self.bytes.fetch_add(bytes.wrapping_sub(bytes_before), Relaxed);
        }
    }
}

/// It is kept until its connection has declared the reply.
pub struct Promise {
    debts: Arc<Debts>,
    bytes: AtomicUsize,
}

impl Promise {
    pub fn new(debts: &Arc<Debts>) -> Promise {
        Promise { debts: debts.clone(), bytes: AtomicUsize::new(0) }
    }

    /// Grows to hold a reply, if there is room. Each run of an update asks.
    pub fn covers(&self, reply_bytes: usize) -> bool {
        let more_bytes = reply_bytes.saturating_sub(self.bytes.load(Relaxed));
        if reply_bytes <= SMALL_REPLY_BYTES || more_bytes == 0 {
            return true;
        }
        let grow = |bytes| Some(bytes + more_bytes).filter(|&bytes| bytes <= self.debts.limit_bytes);
        let has_grown = self.debts.bytes.try_update(Relaxed, Relaxed, grow).is_ok();
        if has_grown {
            self.bytes.fetch_add(more_bytes, Relaxed);
        }
        has_grown
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        self.debts.record(*self.bytes.get_mut(), 0);
    }
}
