//! Replies that wait in the pool for a client that does not take them.
//!
//! A reply that has been begun must be sent whole, and a client that has written must not be closed, for it would send its
//! pipeline again. Enough such clients would hold all of a gateway's memory. So their bytes are **parked** under keys that no
//! client can name, and are fetched as the client reads on.

use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use client::{Database, Error, Expiry};
use futures::future::LocalBoxFuture;

use crate::worker::Worker;

/// A gateway that dies leaves its parcels behind for this long. A client that comes back later is closed.
const LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);

/// The most that the whole gateway may have parked. The room is there for writers, so this is a third of what the pool can
/// spare. What other gateways have parked makes that less.
pub async fn limit_bytes(worker: &Worker) -> Result<usize, Error> {
    let spare_bytes = worker.server().ok_or(Error::Unavailable)?.spare_bytes().await;
    Ok((spare_bytes.ok_or(Error::Unavailable)? / 3) as usize)
}

/// The next bytes of a client's stream.
enum Parcel {
    InMemory(Bytes),
    InPool { key: Bytes, length: usize },
}

/// One connection's parcels, in the order in which they are sent.
#[derive(Default)]
pub struct Parking {
    parcels: VecDeque<Parcel>,
    /// Present once a parcel has gone to the pool.
    worker: Option<Rc<Worker>>,
    /// That of the first parcel. It outlasts a wait that is cancelled.
    fetch: Option<LocalBoxFuture<'static, io::Result<Bytes>>>,
}

impl Parcel {
    fn len(&self) -> usize {
        match self {
            Parcel::InMemory(bytes) => bytes.len(),
            Parcel::InPool { length, .. } => *length,
        }
    }
}

impl Parking {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.parcels.is_empty()
    }

    /// Wherever they are.
    #[inline]
    pub fn unsent_bytes(&self) -> usize {
        self.parcels.iter().map(Parcel::len).sum()
    }

    /// Those that the pool has not taken.
    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.parcels.iter().filter(|it| matches!(it, Parcel::InMemory(_))).map(Parcel::len).sum()
    }

    /// No fetch may be under way.
    pub fn push_front(&mut self, bytes: Bytes) {
        self.parcels.push_front(Parcel::InMemory(bytes));
    }

    pub fn push_back(&mut self, bytes: Bytes) {
        self.parcels.push_back(Parcel::InMemory(bytes));
    }

    /// Moves the parcels to the pool, within the gateway's [limit](limit_bytes). After an error the rest stay in memory.
    pub async fn store(&mut self, worker: &Rc<Worker>, limit_bytes: usize) -> Result<(), Error> {
        let server = worker.server().ok_or(Error::Unavailable)?;
        self.worker = Some(worker.clone());
        for parcel in &mut self.parcels {
            let Parcel::InMemory(bytes) = parcel else { continue };
            if worker.shared.parked_bytes.load(Relaxed) + bytes.len() > limit_bytes {
                return Err(Error::Unavailable);
            }
            let key = Database::parcel([worker.host.random(), worker.host.random()]);
            server.put_expiring(key.clone(), bytes.clone(), Expiry::After(LIFETIME)).await?;
            worker.shared.parked_bytes.fetch_add(bytes.len(), Relaxed);
            *parcel = Parcel::InPool { key, length: bytes.len() };
        }
        Ok(())
    }

    /// Takes the first parcel, of which there must be one. Safe to cancel.
    pub async fn pop(&mut self) -> io::Result<Bytes> {
        let bytes = match (&self.parcels[0], &self.worker) {
            (Parcel::InMemory(bytes), _) => bytes.clone(),
            (Parcel::InPool { key, .. }, worker) => {
                let begin = || Box::pin(fetch(worker.clone().expect("it has stored one"), key.clone())) as _;
                let outcome = self.fetch.get_or_insert_with(begin).await;
                self.fetch = None;
                outcome?
            }
        };
        self.discard(1);
        Ok(bytes)
    }

    /// For a client that is gone.
    pub fn clear(&mut self) {
        self.fetch = None;
        self.discard(self.parcels.len());
    }

    /// Drops the first parcels, and has them deleted. One that cannot be deleted now expires.
    fn discard(&mut self, count: usize) {
        let key_of = |parcel| {
            let Parcel::InPool { key, length } = parcel else { return None };
            self.worker.as_ref()?.shared.parked_bytes.fetch_sub(length, Relaxed);
            Some(key)
        };
        let keys = Vec::from_iter(self.parcels.drain(..count).filter_map(key_of));
        if let Some(worker) = self.worker.as_ref().filter(|_| !keys.is_empty())
            && let Some(server) = worker.server()
        {
            worker.host.spawn(Box::pin(async move {
                for key in keys {
                    _ = server.delete(key).await;
                }
            }));
        }
    }
}

/// It waits out an outage, for nothing else can be sent in the middle of a reply.
async fn fetch(worker: Rc<Worker>, key: Bytes) -> io::Result<Bytes> {
    loop {
        match async { worker.server().ok_or(Error::Unavailable)?.get(&key).await }.await {
            Ok(Some(item)) => return Ok(item.value),
            Ok(None) | Err(Error::Corrupt) => return Err(io::Error::other("its parked replies are gone")),
            Err(_) => worker.host.sleep(worker.tick).await,
        }
    }
}
