//! Runs a blocking [`Store`] on a thread of its own, so that a slow disk or etcd never stalls the mender.

#![allow(clippy::disallowed_methods, reason = "the simulator has a catalog of its own")]

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use fabric::LocalFuture;
use futures::channel::oneshot;

use super::interface::{Catalog, Cause};

pub(super) const TICK: Duration = Duration::from_millis(250);

pub(super) type Failure = Box<dyn std::error::Error>;

/// A [`Failure`] whose cause is known. Any other is put down to storage.
#[derive(Debug, thiserror::Error)]
#[error("{cause} ({details})")]
pub(super) struct Explained {
    pub cause: Cause,
    pub details: String,
}

/// Why a catalog cannot be used as it is configured.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OpenError(pub(super) String);

pub(super) trait Store: Send + 'static {
    /// Takes or renews the lead. Returns how long it is certain from the start of this call, or `None`
    /// if another mender has it.
    fn hold_lead(&mut self) -> Result<Option<Duration>, Failure>;
    /// Lets another mender take the lead. Those that share a file also share a network, so there it would gain nothing.
    fn give_way(&mut self) -> Result<(), Failure> {
        Ok(())
    }
    fn load(&mut self) -> Result<Option<Vec<u8>>, Failure>;
    fn store(&mut self, memo: &[u8]) -> Result<(), Failure>;
}

#[derive(Default)]
struct Desk {
    /// `None` unless a campaign has been won. After a lapse it takes a new campaign, not just a renewal,
    /// so the mender cannot miss that another may have led in between.
    leads_until: Option<Instant>,
    has_resigned: bool,
    campaigns: Vec<oneshot::Sender<()>>,
    loads: Vec<oneshot::Sender<Option<Vec<u8>>>>,
    awaiting_failure: Option<oneshot::Sender<Cause>>,
    /// A newer memo replaces one that is still waiting.
    memo: Option<Vec<u8>>,
    /// Dropped once that memo has been written, or has failed to be.
    stores: Vec<oneshot::Sender<()>>,
}

impl Desk {
    fn leads(&self) -> bool {
        self.leads_until.is_some_and(|until| Instant::now() < until)
    }
}

pub(super) struct Worker {
    desk: Arc<Mutex<Desk>>,
    thread: Thread,
}

impl Worker {
    /// The thread ends when the worker is dropped.
    pub fn start(store: impl Store) -> Worker {
        let desk = Arc::default();
        let weak = Arc::downgrade(&desk);
        Worker { desk, thread: thread::spawn(move || work(store, &weak)).thread().clone() }
    }

    fn leave(&self, request: impl FnOnce(&mut Desk)) {
        request(&mut lock(&self.desk));
        self.thread.unpark();
    }
}

impl Catalog for Worker {
    fn campaign(&self) -> LocalFuture<()> {
        let (sender, won) = oneshot::channel();
        self.leave(|desk| desk.campaigns.push(sender));
        Box::pin(async {
            if won.await.is_err() {
                std::future::pending().await
            }
        })
    }

    fn leads(&self) -> bool {
        lock(&self.desk).leads()
    }

    fn resign(&self) {
        self.leave(|desk| (desk.leads_until, desk.has_resigned) = (None, true));
    }

    fn next_failure(&self) -> LocalFuture<Cause> {
        let (sender, failure) = oneshot::channel();
        lock(&self.desk).awaiting_failure = Some(sender);
        Box::pin(async {
            match failure.await {
                Ok(cause) => cause,
                Err(_) => std::future::pending().await,
            }
        })
    }

    fn load(&self) -> LocalFuture<Option<Vec<u8>>> {
        let (sender, memo) = oneshot::channel();
        self.leave(|desk| desk.loads.push(sender));
        Box::pin(async { memo.await.ok().flatten() })
    }

    fn store(&self, memo: Vec<u8>) -> LocalFuture<()> {
        let (sender, stored) = oneshot::channel();
        self.leave(|desk| {
            desk.memo = Some(memo);
            desk.stores.retain(|waiting| !waiting.is_canceled());
            desk.stores.push(sender);
        });
        Box::pin(async { _ = stored.await })
    }
}

fn work(mut store: impl Store, desk: &Weak<Mutex<Desk>>) {
    let mut last_failure = None;
    while let Some(desk) = desk.upgrade() {
        let failure = serve(&mut store, &desk).err();
        if let Some(failure) = &failure
            && let Some(waiting) = lock(&desk).awaiting_failure.take()
        {
            _ = waiting.send(failure.downcast_ref().map_or(Cause::Storage, |it: &Explained| it.cause));
        }
        let failure = failure.map(|failure| failure.to_string());
        if failure != last_failure {
            match &failure {
                Some(failure) => tracing::warn!(failure, "the catalog is failing"),
                None => tracing::info!("the catalog works again"),
            }
        }
        last_failure = failure;
        drop(desk);
        thread::park_timeout(TICK);
    }
}

fn serve(store: &mut impl Store, desk: &Mutex<Desk>) -> Result<(), Failure> {
    let held = hold_lead(store, desk);
    let mut state = lock(desk);
    let _stores = std::mem::take(&mut state.stores);
    let memo = state.memo.take();
    if !state.leads() {
        state.loads.clear();
        return held;
    }
    let is_wanted = !state.loads.is_empty();
    drop(state);
    let stored = memo.map_or(Ok(()), |memo| store.store(&memo));
    // The memo may be the only witness against an old disk. So a leader's load is tried until it succeeds.
    if is_wanted {
        let memo = store.load()?;
        lock(desk).loads.drain(..).for_each(|load| _ = load.send(memo.clone()));
    }
    held.and(stored)
}

fn hold_lead(store: &mut impl Store, desk: &Mutex<Desk>) -> Result<(), Failure> {
    let mut state = lock(desk);
    if std::mem::take(&mut state.has_resigned) {
        drop(state);
        store.give_way()?;
        state = lock(desk);
    }
    state.campaigns.retain(|campaign| !campaign.is_canceled());
    if state.campaigns.is_empty() && !state.leads() {
        return Ok(());
    }
    drop(state);

    let began = Instant::now();
    let until = store.hold_lead()?.map(|certain| began + certain);
    let mut state = lock(desk);
    if !state.has_resigned && (state.leads() || !state.campaigns.is_empty()) {
        state.leads_until = until;
    }
    if state.leads() {
        for campaign in state.campaigns.drain(..) {
            let _ = campaign.send(());
        }
    }
    Ok(())
}

fn lock(desk: &Mutex<Desk>) -> MutexGuard<'_, Desk> {
    desk.lock().expect("nothing panics while it holds the desk")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails its first two loads.
    struct Flaky {
        loads: u32,
        memo: Arc<Mutex<Option<Vec<u8>>>>,
    }

    impl Store for Flaky {
        fn hold_lead(&mut self) -> Result<Option<Duration>, Failure> {
            Ok(Some(Duration::from_secs(3600)))
        }

        fn load(&mut self) -> Result<Option<Vec<u8>>, Failure> {
            self.loads += 1;
            if self.loads <= 2 { Err("timed out".into()) } else { Ok(self.memo.lock().unwrap().clone()) }
        }

        fn store(&mut self, memo: &[u8]) -> Result<(), Failure> {
            thread::sleep(TICK);
            *self.memo.lock().unwrap() = Some(memo.to_vec());
            Ok(())
        }
    }

    #[test]
    fn a_store_ends_once_it_is_written_and_a_failed_load_is_not_taken_for_no_memo() {
        let memo = Arc::<Mutex<_>>::default();
        let catalog = Worker::start(Flaky { loads: 0, memo: memo.clone() });
        fabric::tcp::block_on(async {
            catalog.campaign().await;
            catalog.store(b"stamps".to_vec()).await;
            assert!(memo.lock().unwrap().is_some());
            assert_eq!(catalog.load().await.unwrap(), b"stamps");
        });
    }
}
