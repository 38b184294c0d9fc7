//! A region on a disk: one thread writes and syncs the changes of all connections, in numbered rounds.
//!
//! A change is durable once a round that began after it has ended. A flush of clean bytes waits for nothing.

use std::hint::black_box;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard, mpsc};
use std::{io, thread};

use fabric::wire::Refusal;
use tokio::sync::watch;

use crate::error::Error;
use crate::sectors::Sectors;
use crate::unsynced::{Batch, PAGE_BYTES, Round, Unsynced, pages_of};

/// With this much in pages that wait for a sync, further changes wait too.
const WAITING_BYTES_MAX: usize = 64 << 20;

pub struct Syncer {
    /// Nobody holds this lock while waiting for the disk.
    unsynced: Arc<RwLock<Unsynced>>,
    /// The last round that ended. Closed for good by a failed sync.
    ended: watch::Receiver<Round>,
    wanted: mpsc::Sender<Round>,
    sectors: Option<Sectors>,
    _thread: Joined,
}

/// Waits for the sync thread, which holds the file and so its lock. The thread ends when `wanted` is dropped.
struct Joined(Option<thread::JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        let _ = self.0.take().map(thread::JoinHandle::join);
    }
}

impl Syncer {
    /// `save` makes a batch of pages durable in the file.
    pub fn start(
        mut save: impl FnMut(&Batch) -> io::Result<()> + Send + 'static,
        fatal: mpsc::Sender<Error>,
    ) -> io::Result<Syncer> {
        let unsynced = Arc::<RwLock<Unsynced>>::default();
        let (announce, ended) = watch::channel(0);
        // Each connection waits for one round at a time, which bounds this queue.
        let (wanted, requests) = mpsc::channel();
        let pages = unsynced.clone();
        let thread = thread::Builder::new().name("box-sync".into()).spawn(move || {
            for round in requests.iter().filter(|&round| round > *announce.borrow()) {
                let batch = exclusive(&pages).begin_round();
                // The kernel marks a page clean even if it failed to write it, so a retry would report
                // success without writing anything.
                if let Err(error) = save(&batch) {
                    return drop(fatal.send(Error::of_sync(error)));
                }
                exclusive(&pages).end_round();
                announce.send_replace(round);
            }
        })?;
        Ok(Syncer { unsynced, ended, wanted, sectors: None, _thread: Joined(Some(thread)) })
    }

    /// Without this, a page that cannot be read ends the box.
    pub fn minding(self, sectors: Sectors) -> Syncer {
        Syncer { sectors: Some(sectors), ..self }
    }

    pub fn read(&self, region: &[AtomicU64], bytes: &Range<usize>, out: &mut Vec<u8>) {
        self.fault_in(region, bytes);
        shared(&self.unsynced).read(region, bytes, out);
    }

    pub fn write(&self, region: &[AtomicU64], offset: usize, new: &[u8]) {
        self.fault_in(region, &(offset..offset + new.len()));
        exclusive(&self.unsynced).write(region, offset, new);
    }

    /// Appends the word that it found to `out`.
    pub fn cas(&self, region: &[AtomicU64], offset: usize, expected: u64, new: u64, out: &mut Vec<u8>) {
        let bytes = offset..offset + 8;
        self.fault_in(region, &bytes);
        let mut unsynced = exclusive(&self.unsynced);
        unsynced.read(region, &bytes, out);
        if out.ends_with(&expected.to_le_bytes()) {
            unsynced.write(region, offset, &new.to_le_bytes());
        }
    }

    /// The round that makes durable what the caller has seen or done in `bytes`.
    pub fn round_for(&self, bytes: &Range<usize>) -> Round {
        shared(&self.unsynced).round_for(bytes)
    }

    /// The round that must end before there is room for more changes.
    pub fn round_for_room(&self) -> Round {
        let unsynced = shared(&self.unsynced);
        if unsynced.waiting_bytes() < WAITING_BYTES_MAX { 0 } else { unsynced.next_round() }
    }

    pub fn has_ended(&self, round: Round) -> bool {
        round == 0 || *self.ended.borrow() >= round
    }

    pub async fn wait(&self, round: Round) -> Result<(), Refusal> {
        if !self.has_ended(round) {
            let _ = self.wanted.send(round);
            self.ended.clone().wait_for(|&ended| ended >= round).await.map_err(|_| Refusal::Medium)?;
        }
        Ok(())
    }

    /// Has the kernel read these pages from the disk, if it must, before the lock is taken.
    fn fault_in(&self, region: &[AtomicU64], bytes: &Range<usize>) {
        for number in pages_of(bytes) {
            self.sectors.iter().for_each(|sectors| sectors.load(number));
            black_box(region[number * PAGE_BYTES / 8].load(Relaxed));
        }
    }
}

fn shared(unsynced: &RwLock<Unsynced>) -> RwLockReadGuard<'_, Unsynced> {
    unsynced.read().expect("nobody panics with the lock")
}

fn exclusive(unsynced: &RwLock<Unsynced>) -> RwLockWriteGuard<'_, Unsynced> {
    unsynced.write().expect("nobody panics with the lock")
}
