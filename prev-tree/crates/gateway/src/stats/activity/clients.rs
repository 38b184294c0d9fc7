//! The clients that are connected, as any thread can see them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::task::AtomicWaker;

use super::lock;

type ById = Mutex<BTreeMap<u64, Arc<Client>>>;

#[derive(Default)]
pub struct Clients {
    by_id: Arc<ById>,
    ever: AtomicU64,
}

/// On cache lines of its own, because its thread writes to it at each command.
#[repr(align(128))]
pub struct Client {
    pub id: u64,
    pub address: String,
    pub connected_at: Time,
    name: Mutex<Bytes>,
    last_command: AtomicU8,
    last_active_s: AtomicU64,
    is_killed: AtomicBool,
    /// Wakes the task that serves it, when it is killed.
    pub waker: AtomicWaker,
}

/// Keeps a client on the list for as long as it lives.
pub struct Registration {
    pub client: Arc<Client>,
    by_id: Arc<ById>,
}

impl Clients {
    pub fn register(&self, id: u64, address: String, now: Time) -> Registration {
        let client = Arc::new(Client {
            id,
            address,
            connected_at: now,
            name: Mutex::default(),
            is_killed: false.into(),
            waker: AtomicWaker::new(),
            last_command: AtomicU8::new(u8::MAX),
            last_active_s: AtomicU64::new(now.as_secs()),
        });
        lock(&self.by_id).insert(id, client.clone());
        self.ever.fetch_add(1, Relaxed);
        Registration { client, by_id: self.by_id.clone() }
    }

    pub fn list(&self) -> Vec<Arc<Client>> {
        lock(&self.by_id).values().filter(|client| !client.is_killed()).cloned().collect()
    }

    /// How many there have been since the start.
    pub fn ever(&self) -> u64 {
        self.ever.load(Relaxed)
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        lock(&self.by_id).remove(&self.client.id);
    }
}

impl Client {
    pub fn kill(&self) {
        self.is_killed.store(true, Relaxed);
        self.waker.wake();
    }

    pub fn is_killed(&self) -> bool {
        self.is_killed.load(Relaxed)
    }

    pub fn name(&self) -> Bytes {
        lock(&self.name).clone()
    }

    pub fn set_name(&self, name: Bytes) {
        *lock(&self.name) = name;
    }

    #[inline]
    pub(super) fn note(&self, command: u8, now: Time) {
        self.last_command.store(command, Relaxed);
        self.last_active_s.store(now.as_secs(), Relaxed);
    }

    pub fn last_command(&self) -> u8 {
        self.last_command.load(Relaxed)
    }

    pub fn idle_for(&self, now: Time) -> Duration {
        Duration::from_secs(now.as_secs().saturating_sub(self.last_active_s.load(Relaxed)))
    }
}
