//! A gateway's copy of one of the pool's settings, such as the users. Each is one key, which no client can name.
//!
//! **A command that is sent after a change was answered goes by that change, on every gateway.** A gateway trusts its copy
//! only for a [`LEASE`] from when it began to read it, and whoever changes a setting [waits that out](outlast_leases).
//! So nobody need know which gateways there are, and one that is paused or cut off refuses what depends on the setting.
//!
//! It reads a setting only while somebody [holds](Setting::hold) it. A pool that has no use for one pays nothing.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use client::{Database, Server};
use fabric::Host;
use tokio::sync::{Notify, watch};

const LEASE: Duration = Duration::from_millis(500);
/// Two machines' clocks may differ in their rates by far less than this allows.
const LEASE_MARGIN: Duration = Duration::from_millis(25);
const READ_EVERY: Duration = Duration::from_millis(100);
/// Bounds the reads that logins can cause.
const PAUSE_MIN: Duration = Duration::from_millis(2);

/// What a setting says.
pub trait Contents {
    const NAME: &str;

    /// `value` is empty if the setting was never made.
    fn parse(value: &Bytes) -> Self;

    fn key() -> Bytes {
        Database::setting(Self::NAME)
    }
}

pub struct Setting<T> {
    copy: Mutex<(Bytes, Arc<T>)>,
    /// Rises after the copy has changed, and before the lease is renewed.
    edition: AtomicU64,
    lease_ends_us: AtomicU64,
    /// How many reads have been asked for, and how many of those have been made.
    asked: AtomicU64,
    answered: watch::Sender<u64>,
    wanted: Notify,
    holders: Arc<()>,
}

/// Keeps a [`Setting`]'s lease renewed.
pub struct Hold {
    _holder: Arc<()>,
}

impl<T: Contents> Default for Setting<T> {
    fn default() -> Setting<T> {
        Setting {
            copy: Mutex::new((Bytes::new(), Arc::new(T::parse(&Bytes::new())))),
            edition: 0.into(),
            lease_ends_us: 0.into(),
            asked: 0.into(),
            answered: watch::Sender::new(0),
            wanted: Notify::new(),
            holders: Arc::default(),
        }
    }
}

impl<T: Contents> Setting<T> {
    fn copy(&self) -> MutexGuard<'_, (Bytes, Arc<T>)> {
        self.copy.lock().expect("a panic ends the process")
    }

    /// To go by it, first see that it [is fresh](Setting::is_fresh), or [read it anew](Setting::read_anew).
    pub fn current(&self) -> Arc<T> {
        self.copy().1.clone()
    }

    /// Read it before the contents, which are then at least as new.
    #[inline]
    pub fn edition(&self) -> u64 {
        self.edition.load(SeqCst)
    }

    /// Whether the copy has every change that was answered by now. Its clock also runs while the machine is suspended.
    #[inline]
    pub fn is_fresh(&self, host: &dyn Host) -> bool {
        (host.since_boot().as_micros() as u64) < self.lease_ends_us.load(SeqCst)
    }

    /// Waits until the copy has every change that was made before this call. Safe to cancel.
    pub async fn read_anew(&self) {
        let (mut answered, ticket) = (self.answered.subscribe(), self.asked.fetch_add(1, SeqCst) + 1);
        self.wanted.notify_one();
        answered.wait_for(|&answered| answered >= ticket).await.expect("it has the sender");
    }

    pub fn hold(&self) -> Hold {
        let hold = Hold { _holder: self.holders.clone() };
        if Arc::strong_count(&self.holders) == 2 {
            self.wanted.notify_one();
        }
        hold
    }

    /// Makes the reads. One thread of a gateway runs this.
    pub async fn keep(
        &self,
        host: &(dyn Host + 'static),
        server: impl Fn() -> Option<Server>,
        after_change: impl Fn(),
    ) -> ! {
        loop {
            if Arc::strong_count(&self.holders) > 1 || self.answered.receiver_count() > 0 {
                host.timeout(READ_EVERY, self.wanted.notified()).await;
            } else {
                self.wanted.notified().await;
            }
            let (ticket, began_at) = (self.asked.load(SeqCst), host.since_boot());
            let Some(server) = server() else { continue };
            if let Ok(item) = server.get(T::key()).await {
                if self.replace(item.map(|item| item.value).unwrap_or_default()) {
                    after_change();
                }
                self.lease_ends_us.store((began_at + LEASE).as_micros() as u64, SeqCst);
                self.answered.send_replace(ticket);
            }
            host.sleep(PAUSE_MIN).await;
        }
    }

    /// Returns whether the value is another.
    fn replace(&self, value: Bytes) -> bool {
        if self.copy().0 == value {
            return false;
        }
        let value = Bytes::copy_from_slice(&value);
        let contents = Arc::new(T::parse(&value));
        *self.copy() = (value, contents);
        self.edition.fetch_add(1, SeqCst);
        true
    }
}

/// Comes between a change of a setting and its answer.
pub async fn outlast_leases(host: &(dyn Host + 'static)) {
    host.sleep(LEASE + LEASE_MARGIN).await;
}
