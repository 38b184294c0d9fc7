//! The latest commands whose replies took long.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::clients::Client;
use super::{Label, lock};

#[derive(Clone)]
pub struct SlowCommand {
    pub number: u64,
    pub unix_ms: u64,
    pub microseconds: u64,
    pub label: Label,
    pub address: String,
    pub client_name: Bytes,
}

pub struct SlowLog {
    /// `u64::MAX` turns the log off.
    pub threshold_us: AtomicU64,
    added: AtomicU64,
    newest_first: Mutex<VecDeque<SlowCommand>>,
}

impl Default for SlowLog {
    fn default() -> SlowLog {
        SlowLog {
            threshold_us: AtomicU64::new(10_000),
            added: AtomicU64::new(0),
            newest_first: Mutex::default(),
        }
    }
}

impl SlowLog {
    pub const LENGTH_MAX: usize = 128;

    #[inline]
    pub(super) fn is_slow(&self, microseconds: u64) -> bool {
        microseconds >= self.threshold_us.load(Relaxed)
    }

    #[cold]
    pub(super) fn add(&self, label: &Label, microseconds: u64, client: &Client, unix_ms: u64) {
        // In an outage every command is slow, and then threads should not wait for each other as well.
        let Ok(mut entries) = self.newest_first.try_lock() else { return };
        entries.truncate(SlowLog::LENGTH_MAX - 1);
        entries.push_front(SlowCommand {
            number: self.added.fetch_add(1, Relaxed),
            unix_ms,
            microseconds,
            label: label.clone(),
            address: client.address.clone(),
            client_name: client.name(),
        });
    }

    pub fn newest(&self, count: usize) -> Vec<SlowCommand> {
        lock(&self.newest_first).iter().take(count).cloned().collect()
    }

    pub fn clear(&self) {
        lock(&self.newest_first).clear();
    }
}
