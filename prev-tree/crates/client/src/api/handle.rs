//! [`Client`]: a [`Server`] for programs with more than one thread.

use std::cell::Cell;
use std::future::poll_fn;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use fabric::PoolFile;
use foldhash::quality::FixedState;
use futures::FutureExt;
use futures::future::try_join_all;
use layout::Version;
use replica::Stats;
use tokio::sync::oneshot;

use crate::api::server::Server;
use crate::api::server_thread::{Job, ServerThreads, StartError};
use crate::config::Config;
use crate::error::Error;
use crate::expiry::Expiry;
use crate::into_bytes::IntoBytes;
use crate::types::{Condition, Increment, Item};
use crate::update::Update;

/// So many of one caller's gets go to the same thread, to share its wake-up and its frames.
const CALLS_IN_A_ROW: usize = 16;

/// A connection to a pool: a handle to a [`Server`] that runs on a thread of its own, until the last clone
/// is dropped and the last call has ended. A busy program can have [several](Config::threads) behind it.
///
/// It is `Send` and `Sync`, and its futures work under any executor. Each call means what the server's
/// call of that name means. Dropping a write's future does not call the write off.
///
/// Drop every clone before the program ends. Dropping the last one blocks until the writes in flight are done, among them any
/// increments that it makes for other servers, and the leases are given back: for a few round trips, and at most for the timeout.
#[derive(Clone)]
pub struct Client {
    threads: Arc<ServerThreads>,
    timeout: Duration,
}

impl Client {
    /// Starts the threads, and joins the pool. It fails if no box answers within the timeout.
    pub async fn connect(pool: &PoolFile, config: Config) -> Result<Client, StartError> {
        let timeout = config.timeout;
        Ok(Client { threads: ServerThreads::start(pool, config).await?.into(), timeout })
    }

    /// The same client, with another [timeout](Config::timeout) for each call.
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { timeout, ..self.clone() }
    }

    /// Runs `work` on a server's thread. Several calls made from there cost one hop between threads.
    ///
    /// It must not block. If it panics, the result is [`Error::Unknown`].
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl AsyncFnOnce(Server) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.run_on(self.next_thread(), work).await
    }

    /// Each caller goes round the threads. By their keys, gets would crowd the thread of the hottest one.
    fn next_thread(&self) -> usize {
        thread_local! {
            static CALLS: Cell<usize> = Cell::new(FixedState::default().hash_one(std::thread::current().id()) as usize);
        }
        CALLS.replace(CALLS.get().wrapping_add(1)) / CALLS_IN_A_ROW % self.threads.count()
    }

    /// The writes of one tag go to one thread, where they share steps and never race.
    pub(crate) fn thread_of(&self, key: &[u8]) -> usize {
        match self.threads.count() {
            1 => 0,
            count => FixedState::default().hash_one(layout::tag(key)) as usize % count,
        }
    }

    pub(crate) async fn run_on<T: Send + 'static>(
        &self,
        thread: usize,
        work: impl AsyncFnOnce(Server) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let ((answer, answered), timeout) = (oneshot::channel(), self.timeout);
        let job: Job = Box::new(move |server, running| {
            let server = server.with_timeout(timeout);
            let call = async move {
                let outcome = work(server).await;
                // The answers that one reply has brought then leave in a row, and wake a caller's thread only once.
                let_others_run().await;
                drop(answer.send(outcome));
            };
            // A panic would otherwise end the thread, which all clones share.
            Box::pin(AssertUnwindSafe(call).catch_unwind().map(|_| drop(running)))
        });
        self.threads.send(thread, job)?;
        // Only a panic drops the answer, and it may have come after the write.
        answered.await.unwrap_or(Err(Error::Unknown))
    }

    /// The latest value, or `None` if the key is absent. See [`Server::get`].
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Item>, Error> {
        let key = key.as_ref().to_vec();
        self.run(async move |server| server.get(&key).await).await
    }

    /// Gets each key by itself. See [`Server::multi_get`].
    pub async fn multi_get(&self, keys: &[impl AsRef<[u8]>]) -> Vec<Result<Option<Item>, Error>> {
        let owned: Vec<_> = keys.iter().map(|key| key.as_ref().to_vec()).collect();
        let items = self.run(async move |server| Ok(server.multi_get(&owned).await)).await;
        items.unwrap_or_else(|error| vec![Err(error); keys.len()])
    }

    /// Stores a value that does not expire. See [`Server::put`].
    pub async fn put(&self, key: impl IntoBytes, value: impl IntoBytes) -> Result<(), Error> {
        self.put_expiring(key, value, Expiry::Never).await
    }

    /// Stores a value with an expiry. See [`Server::put_expiring`].
    pub async fn put_expiring(
        &self,
        key: impl IntoBytes,
        value: impl IntoBytes,
        expiry: Expiry,
    ) -> Result<(), Error> {
        let (key, value) = (key.into_bytes(), value.into_bytes());
        self.run_on(self.thread_of(&key), async move |server| server.put_expiring(key, value, expiry).await)
            .await
    }

    /// Stores a value if `condition` holds, and then returns its version. See [`Server::put_if`].
    pub async fn put_if(
        &self,
        key: impl IntoBytes,
        value: impl IntoBytes,
        expiry: Expiry,
        condition: Condition,
    ) -> Result<Option<Version>, Error> {
        let (key, value) = (key.into_bytes(), value.into_bytes());
        self.run_on(self.thread_of(&key), async move |server| {
            server.put_if(key, value, expiry, condition).await
        })
        .await
    }

    /// Removes a key, and returns whether it was present. See [`Server::delete`].
    pub async fn delete(&self, key: impl IntoBytes) -> Result<bool, Error> {
        self.delete_if(key, Condition::Present).await
    }

    /// Removes a key if `condition` holds, and returns whether it held. See [`Server::delete_if`].
    pub async fn delete_if(&self, key: impl IntoBytes, condition: Condition) -> Result<bool, Error> {
        let key = key.into_bytes();
        self.run_on(self.thread_of(&key), async move |server| server.delete_if(key, condition).await).await
    }

    /// Adds to a number, within `bounds`. See [`Server::increment`].
    pub async fn increment(
        &self,
        key: impl IntoBytes,
        by: i64,
        bounds: RangeInclusive<i64>,
    ) -> Result<Increment, Error> {
        let key = key.into_bytes();
        self.run_on(self.thread_of(&key), async move |server| server.increment(key, by, bounds).await).await
    }

    /// Sets or clears a deadline, and returns whether the key was present. See [`Server::expire`].
    pub async fn expire(&self, key: impl IntoBytes, expiry: Expiry) -> Result<bool, Error> {
        let key = key.into_bytes();
        self.run_on(self.thread_of(&key), async move |server| server.expire(key, expiry).await).await
    }

    /// Reads and changes some keys, atomically. See [`Server::update`].
    ///
    /// `change` runs on the server's thread, so it must not block.
    pub async fn update<T: Send + 'static>(
        &self,
        keys: impl IntoIterator<Item: IntoBytes>,
        change: impl FnMut(&mut Update) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let keys: Vec<Bytes> = keys.into_iter().map(IntoBytes::into_bytes).collect();
        let thread = keys.first().map_or(0, |key| self.thread_of(key));
        self.run_on(thread, async move |server| server.update(keys, change).await).await
    }

    /// One page of keys, and the cursor of the next. See [`Server::scan`].
    pub async fn scan(&self, cursor: u64, count: usize) -> Result<(u64, Vec<Bytes>), Error> {
        self.run(async move |server| server.scan(cursor, count).await).await
    }

    /// What this client has done since it connected. See [`Server::stats`].
    pub async fn stats(&self) -> Result<Stats, Error> {
        let of_thread = |thread| self.run_on(thread, async |server| Ok(server.stats()));
        let mut sum = Stats::default();
        try_join_all((0..self.threads.count()).map(of_thread))
            .await?
            .into_iter()
            .for_each(|stats| sum += stats);
        Ok(sum)
    }
}

/// Goes to the back of the thread's queue of tasks. A timer would first wait for the sockets.
async fn let_others_run() {
    let mut has_waited = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
