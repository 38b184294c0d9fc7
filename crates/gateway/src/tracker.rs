//! Tells clients that keep a cache of their own when a key that they have read has changed.
//!
//! No gateway sees all writes: they also come through the others, through the library, and by expiry. So it asks the pool.
//! It notes a key's [`Stamp`] **before** a client reads that key, and reads the key again and again until the stamp is another.
//! Then it tells all who have read it, and forgets it. It does so too whenever it cannot tell, for a needless word costs a client
//! only one read.
//!
//! A client caches a value when its reply comes, so a word before that reply is lost on it. Hence a read is
//! [confirmed](Tracker::confirm) once its reply is in the output.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::Bytes;
use client::internal::{Found, Rank};
use client::{Server, Version};
use fabric::Host;
use futures::future::join_all;
use indexmap::{IndexMap, IndexSet};
use tokio::sync::Notify;

const KEYS_MAX: usize = 1 << 15;
/// Of a key and a client that has read it.
const PAIRS_MAX: usize = 1 << 19;
const READS_AT_ONCE: usize = 128;
const REST_MIN: Duration = Duration::from_millis(50);
/// After a round it rests so many times as long, which leaves most of its thread to the clients.
const REST_FACTOR: u32 = 3;

/// It changes with every write of the key, and never comes back. That of an absent key changes with its neighbours too.
#[derive(Clone, Copy, PartialEq)]
pub enum Stamp {
    Present(Version),
    Absent(Rank),
    /// The value may change with no write, as a hash does whose fields expire.
    Fleeting,
}

impl From<&Found> for Stamp {
    fn from(found: &Found) -> Stamp {
        match found {
            Found::Present(item, _) => Stamp::Present(item.version),
            Found::Absent(rank) => Stamp::Absent(*rank),
        }
    }
}

/// The keys of which one client has yet to be told.
#[derive(Default)]
pub struct Stale {
    keys: Mutex<IndexSet<Bytes>>,
    pub added: Notify,
}

impl Stale {
    pub fn add(&self, key: &Bytes) {
        self.keys.lock().expect("a panic ends the process").insert(key.clone());
        self.added.notify_one();
    }

    pub fn take(&self) -> IndexSet<Bytes> {
        std::mem::take(&mut self.keys.lock().expect("a panic ends the process"))
    }
}

/// What one command has to do with its client's cache.
pub struct Trail {
    pub reader: Arc<Stale>,
    /// Its client may cache the reply.
    pub is_tracked: bool,
    pub may_have_written: AtomicBool,
    /// Each key that it may have used, and the stamp from before that if one was read.
    pub keys: Mutex<BTreeMap<Bytes, Option<Stamp>>>,
}

impl Trail {
    pub fn keys(&self) -> MutexGuard<'_, BTreeMap<Bytes, Option<Stamp>>> {
        self.keys.lock().expect("a panic ends the process")
    }
}

struct Entry {
    stamp: Stamp,
    /// By their addresses, which a `Weak` keeps from being used again.
    readers: BTreeMap<usize, Weak<Stale>>,
}

fn address_of(reader: &Arc<Stale>) -> usize {
    Arc::as_ptr(reader).addr()
}

#[derive(Default)]
struct Table {
    entries: IndexMap<Bytes, Entry>,
    pairs: usize,
    evictions: usize,
}

impl Table {
    fn forget(&mut self, key: &Bytes) {
        let readers = self.entries.swap_remove(key).map(|entry| entry.readers).unwrap_or_default();
        self.pairs -= readers.len();
        readers.values().filter_map(Weak::upgrade).for_each(|reader| reader.add(key));
    }

    /// Returns the stamp under which the key is tracked. `None` if it is not, and has no stamp to begin with.
    fn join(&mut self, key: &Bytes, stamp: Option<Stamp>, reader: &Arc<Stale>) -> Option<Stamp> {
        if let Some(stamp) = stamp.filter(|_| !self.entries.contains_key(key)) {
            // A copy, so that it pins no request.
            self.entries.insert(Bytes::copy_from_slice(key), Entry { stamp, readers: BTreeMap::new() });
        }
        let entry = self.entries.get_mut(key)?;
        let stamp = entry.stamp;
        let is_new = entry.readers.insert(address_of(reader), Arc::downgrade(reader)).is_none();
        self.pairs += usize::from(is_new);
        while self.entries.len() > KEYS_MAX || self.pairs > PAIRS_MAX {
            self.evictions += 1;
            let (victim, _) =
                self.entries.get_index(self.evictions % self.entries.len()).expect("it is within");
            self.forget(&victim.clone());
        }
        Some(stamp)
    }

    /// Drops the readers that have left, and the keys that only those had read.
    fn prune(&mut self) {
        self.entries.retain(|_, entry| {
            entry.readers.retain(|_, reader| reader.strong_count() > 0);
            !entry.readers.is_empty()
        });
        self.pairs = self.entries.values().map(|entry| entry.readers.len()).sum();
    }
}

#[derive(Default)]
pub struct Tracker {
    table: Mutex<Table>,
    has_keys: Notify,
}

impl Tracker {
    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("a panic ends the process")
    }

    /// Comes before a client reads the key. If this returns no stamp, read one, and call [`Tracker::begin`].
    pub fn join(&self, key: &Bytes, reader: &Arc<Stale>) -> Option<Stamp> {
        self.table().join(key, None, reader)
    }

    /// Returns the stamp under which the key is tracked, for another reader may have come first.
    pub fn begin(&self, key: &Bytes, stamp: Stamp, reader: &Arc<Stale>) -> Option<Stamp> {
        self.table().join(key, Some(stamp), reader).inspect(|_| self.has_keys.notify_one())
    }

    /// Comes with the reply to a read. Tells the reader of the key, unless it is still tracking that under the `stamp` from
    /// before the read.
    pub fn confirm(&self, key: &Bytes, stamp: Option<Stamp>, reader: &Arc<Stale>) {
        let holds = |it: &Entry| Some(it.stamp) == stamp && it.readers.contains_key(&address_of(reader));
        if !self.table().entries.get(key).is_some_and(holds) {
            reader.add(key);
        }
    }

    /// Tells a reader of all its keys now, and so of no later change.
    pub fn dismiss(&self, reader: &Arc<Stale>) {
        let table = &mut *self.table();
        for (key, entry) in &mut table.entries {
            if entry.readers.remove(&address_of(reader)).is_some() {
                table.pairs -= 1;
                reader.add(key);
            }
        }
    }

    /// Tells its readers at once.
    pub fn note_write(&self, key: &Bytes) {
        self.table().forget(key);
    }

    pub fn key_count(&self) -> usize {
        self.table().entries.len()
    }

    /// Makes the reads. One thread of a gateway runs this.
    pub async fn keep(&self, host: &(dyn Host + 'static), server: impl Fn() -> Option<Server>) -> ! {
        loop {
            while self.key_count() == 0 {
                self.has_keys.notified().await;
                host.sleep(REST_MIN).await;
            }
            let began_at = host.now();
            self.table().prune();
            let noted =
                Vec::from_iter(self.table().entries.iter().map(|(key, entry)| (key.clone(), entry.stamp)));
            let mut is_served = true;
            for page in noted.chunks(READS_AT_ONCE) {
                // Each further page might wait as long as one that has failed, with clients on stale values meanwhile.
                let server = server().filter(|_| is_served);
                let read =
                    async |(key, _): &(Bytes, _)| Some(Stamp::from(&server.as_ref()?.find(key).await.ok()?));
                let stamps = join_all(page.iter().map(read)).await;
                is_served = stamps.iter().all(Option::is_some);
                let changed = page.iter().zip(stamps).filter(|&(&(_, before), now)| now != Some(before));
                changed.for_each(|((key, _), _)| self.table().forget(key));
            }
            let took = if is_served { host.now() - began_at } else { Duration::ZERO };
            host.sleep(REST_MIN.max(took * REST_FACTOR)).await;
        }
    }
}

#[test]
fn a_key_that_gives_way_to_others_is_told_of() {
    let (tracker, reader) = (Tracker::default(), Arc::<Stale>::default());
    let keys = Vec::from_iter((0..KEYS_MAX + 1000).map(|index| Bytes::from(index.to_string())));
    keys.iter().for_each(|key| _ = tracker.begin(key, Stamp::Fleeting, &reader));
    let told = reader.take();
    assert_eq!((told.len(), tracker.key_count()), (1000, KEYS_MAX));
    assert!(keys.iter().all(|key| told.contains(key) != tracker.join(key, &reader).is_some()));
    drop(reader);
    tracker.table().prune();
    assert_eq!(tracker.key_count(), 0);
}
