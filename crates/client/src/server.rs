//! The calls that an application makes.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::{ConnectError, Host, Time};
use futures::{StreamExt, TryFutureExt};
use layout::{Bucket, Entry, Map, Order, Rank, Version, tag};

use crate::bucket::{self, Fault, Retry, Step};
use crate::call::{Call, Keys, Needs, Origin};
use crate::lease::{Lease, Reach, board};
use crate::node::Node;
use crate::submit::{check_key, returning};
use crate::{Config, Error, Stats, Update, horizon, relay};

pub const KEY_BYTES_MAX: usize = 1024;
pub const VALUE_BYTES_MAX: usize = 1 << 20;
/// This many keys can share a `{tag}`, and one update can name as many.
pub const TAG_KEYS_MAX: usize = 256;
const MULTI_GET_IN_FLIGHT_MAX: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    pub value: Bytes,
    pub version: Version,
    /// Milliseconds since 1970.
    pub expires_at_ms: Option<u64>,
}

/// What a get found. An absent key has a [witness](Update::witness) too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    Present(Item),
    Absent(Version),
}

impl Found {
    pub(crate) fn present(entry: &Entry, value: Bytes) -> Found {
        Found::Present(Item { value, version: entry.version, expires_at_ms: entry.expires_at_ms })
    }

    pub(crate) fn absent_at(rank: Rank) -> Found {
        Found::Absent(horizon::absent_after(horizon::last_version_of(rank.seq)))
    }

    pub fn witness(&self) -> Version {
        match *self {
            Found::Present(Item { version, .. }) | Found::Absent(version) => version,
        }
    }

    pub fn item(self) -> Option<Item> {
        if let Found::Present(item) = self { Some(item) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Absent,
    Present,
    At(Version),
}

impl Condition {
    fn holds(self, version: Option<Version>) -> bool {
        match self {
            Condition::Absent => version.is_none(),
            Condition::Present => version.is_some(),
            Condition::At(expected) => version == Some(expected),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Increment {
    /// The new value.
    Done(i64),
    /// The sum would have left the bounds, or overflowed. This is the unchanged value.
    OutOfBounds(i64),
    NotANumber,
}

/// Closes the node when the last handle goes.
struct Owner(Rc<Node>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// One compute server: its own leases, connections and cache, on one thread. Clones share them.
///
/// Calls that are in flight together are not ordered among themselves, even on one key. Dropping a write's
/// future does not call the write off.
#[derive(Clone)]
pub struct Server {
    pub(crate) node: Rc<Node>,
    timeout: Duration,
    shares_replies: bool,
    _owner: Rc<Owner>,
}

impl Server {
    /// Joins the pool that the boxes at `addresses` belong to. Any one of them is enough.
    pub async fn connect(
        host: Rc<dyn Host>,
        addresses: &[String],
        config: Config,
    ) -> Result<Server, ConnectError> {
        let map = board::discover(&*host, addresses, config.timeout).await?;
        let (timeout, began) = (config.timeout, host.now());
        let node = Node::start(host, config, map);
        let server = Server { timeout, shares_replies: false, _owner: Rc::new(Owner(node.clone())), node };
        // A write that began now would skip the boxes that are merely slower to connect to.
        let untried = || server.node.reach.borrow().values().any(|&reach| reach == Reach::Untried);
        while untried() && server.node.host.now() - began < timeout {
            server.node.host.sleep(server.node.config.tick).await;
        }
        Ok(server)
    }

    /// Gives back the leases and the space held under them, which otherwise takes a sweep. Ends all clones.
    pub async fn close(&self) {
        self.node.closing.set(true);
        let deadline = self.deadline();
        while self.node.serving.get() > 0 && self.node.host.now() < deadline {
            self.node.host.sleep(self.node.config.tick).await;
        }
        let era = self.node.era();
        // Copies that go on behind their acknowledgements get a moment to finish.
        self.node.host.sleep(self.node.round_trip.get() * 2 + self.node.config.tick).await;
        self.node.closed.set(true);
        let farewells = era.leases.iter().flatten().map(|(lease, _)| {
            lease.release();
            board::revoke(&lease.link, lease.pass)
        });
        self.node.host.timeout(self.node.suspect_after() * 8, futures::future::join_all(farewells)).await;
        self.node.close();
    }

    /// The same server, with another deadline for each call.
    pub fn with_timeout(&self, timeout: Duration) -> Server {
        Server { timeout, ..self.clone() }
    }

    /// The same server, but its gets save a copy: a value may be a slice of the buffer that the reply came in,
    /// and keep all 512 KiB of that alive. For callers that drop each value at once.
    pub fn sharing_replies(&self) -> Server {
        Server { shares_replies: true, ..self.clone() }
    }

    /// The wall clock by which this server judges deadlines, in milliseconds since 1970.
    pub fn unix_ms(&self) -> u64 {
        self.node.host.unix_ms()
    }

    /// A little early, because it is noticed only at the next pulse.
    #[inline]
    pub(crate) fn deadline(&self) -> Time {
        self.node.host.now() + self.timeout - (self.node.config.tick * 2).min(self.timeout / 2)
    }

    /// The latest value, or `None` if the key is absent or has expired. It never ends as [`Error::Unknown`].
    pub fn get(&self, key: &[u8]) -> impl Future<Output = Result<Option<Item>, Error>> {
        self.find(key).map_ok(Found::item)
    }

    /// A get that also tells the witness of an absent key.
    pub async fn find(&self, key: &[u8]) -> Result<Found, Error> {
        check_key(key)?;
        let (admission, deadline) = (self.node.admit()?, self.deadline());
        self.node.stats().gets += 1;
        if let Some(answer) = bucket::get(&self.node, key, deadline, self.shares_replies).await? {
            return Ok(answer);
        }
        drop(admission);
        let key = Bytes::copy_from_slice(key);
        let keys = [key.clone()];
        let (change, result) = returning(move |update| {
            update.get(&key).map_or(Found::Absent(update.witness(&key)), Found::Present)
        });
        let call = self.node.call(keys, Needs::Values, deadline, change)?;
        call.1.origin.set(Origin::Get);
        let outcome = Box::pin(self.node.submit(call)).await.map(result);
        outcome.map_err(|error| if error == Error::Unknown { Error::Unavailable } else { error })
    }

    /// Gets each key by itself. For a snapshot of keys that share a tag, use [`Server::update`].
    pub async fn multi_get(&self, keys: &[Bytes]) -> Vec<Result<Option<Item>, Error>> {
        let (server, began) = (self, self.node.host.now());
        let get = async |key: &Bytes| {
            server.with_timeout(server.timeout.saturating_sub(server.node.host.now() - began)).get(key).await
        };
        futures::stream::iter(keys).map(get).buffered(MULTI_GET_IN_FLIGHT_MAX).collect().await
    }

    /// The fastest write. A concurrent put of the same key may stand in for it, which no client can tell.
    pub async fn put(&self, key: Bytes, value: Bytes, expires_at_ms: Option<u64>) -> Result<(), Error> {
        if value.len() > VALUE_BYTES_MAX.min(self.node.geometry.value_bytes_max()) {
            return Err(crate::update::VALUE_TOO_LARGE);
        }
        let keys = [key.clone()];
        let change = Box::new(move |update: &mut Update| update.put(&key, value.clone(), expires_at_ms));
        self.node.submit(self.node.call(keys, Needs::Nothing, self.deadline(), change)?).await
    }

    /// The new version, or `None` if the condition did not hold.
    pub async fn put_if(
        &self,
        key: Bytes,
        value: Bytes,
        expires_at_ms: Option<u64>,
        condition: Condition,
    ) -> Result<Option<Version>, Error> {
        self.run([key.clone()], Needs::Versions, self.deadline(), move |update| {
            condition.holds(update.version(&key)).then(|| update.put(&key, value.clone(), expires_at_ms))?;
            update.version(&key)
        })
        .await
    }

    /// Returns whether the key was present.
    pub async fn delete(&self, key: Bytes) -> Result<bool, Error> {
        self.delete_if(key, Condition::Present).await
    }

    /// Returns whether the condition held, after which the key is absent.
    pub async fn delete_if(&self, key: Bytes, condition: Condition) -> Result<bool, Error> {
        self.run([key.clone()], Needs::Versions, self.deadline(), move |update| {
            condition.holds(update.version(&key)).then(|| update.delete(&key)).is_some()
        })
        .await
    }

    /// Adds to a number that is stored as decimal text, as in Redis. An absent key is 0. A deadline is kept.
    pub async fn increment(
        &self,
        key: Bytes,
        by: i64,
        bounds: RangeInclusive<i64>,
    ) -> Result<Increment, Error> {
        let (node, deadline, (bucket, fingerprint)) =
            (&self.node, self.deadline(), self.node.geometry.locate(&key));
        let deadline_ms = self.unix_ms() + self.timeout.as_millis() as u64;
        let order =
            Order { bucket, fingerprint, by, least: *bounds.start(), most: *bounds.end(), deadline_ms };
        if !node.hot.relays(bucket, node.pulse_at.get()) {
            match node.increment(key.clone(), order, deadline, Origin::Counter).await {
                Err(Error::Busy) => {}
                outcome => return outcome,
            }
        }
        match Box::pin(relay::increment(node, &key, order, deadline)).await {
            Some(outcome) => outcome,
            None => Box::pin(node.increment(key, order, deadline, Origin::Write)).await,
        }
    }

    /// Sets or clears a key's deadline. Returns whether the key was present.
    pub async fn expire(&self, key: Bytes, expires_at_ms: Option<u64>) -> Result<bool, Error> {
        self.run([key.clone()], Needs::Entries, self.deadline(), move |update| {
            update.expire(&key, expires_at_ms)
        })
        .await
    }

    /// Reads and changes keys that share a `{tag}`, atomically. If it changes nothing, it is a snapshot.
    ///
    /// `change` may run several times, and only its last run counts.
    pub async fn update<T: 'static>(
        &self,
        keys: Vec<Bytes>,
        change: impl FnMut(&mut Update) -> T + 'static,
    ) -> Result<T, Error> {
        if keys.is_empty() || keys.len() > TAG_KEYS_MAX {
            return Err(Error::Invalid("an update names from 1 to 256 keys"));
        }
        if keys.iter().any(|key| tag(key) != tag(&keys[0])) {
            return Err(Error::CrossTag);
        }
        self.run(keys, Needs::Values, self.deadline(), change).await
    }

    async fn run<T: 'static>(
        &self,
        keys: impl IntoIterator<Item = Bytes>,
        needs: Needs,
        deadline: Time,
        change: impl FnMut(&mut Update) -> T + 'static,
    ) -> Result<T, Error> {
        let (change, result) = returning(change);
        self.node.submit(self.node.call(keys, needs, deadline, change)?).await.map(result)
    }

    pub fn stats(&self) -> Stats {
        self.node.era().leases.iter().flatten().for_each(|(lease, _)| self.node.count_traffic(lease));
        *self.node.stats()
    }

    /// The buckets on which this server has lost most races, each with about how many, the worst first.
    pub fn hottest_buckets(&self) -> Vec<(Bucket, u64)> {
        self.node.hot.losses()
    }
}

/// For the mender, which works on buckets and replicas instead of keys.
#[doc(hidden)]
impl Server {
    pub fn map(&self) -> Rc<Map> {
        self.node.era().map.clone()
    }

    /// A slow round trip to a healthy box.
    pub fn round_trip(&self) -> Duration {
        self.node.round_trip.get()
    }

    pub fn lease(&self, box_id: layout::BoxId) -> Option<Rc<Lease>> {
        self.node.era().lease(box_id).cloned()
    }

    /// Runs `attempt` in one step after another, until it succeeds or the call's time is up.
    pub async fn in_steps<T>(
        &self,
        bucket: Bucket,
        attempt: impl AsyncFnMut(&mut Step) -> Result<T, Fault>,
    ) -> Result<T, Error> {
        self.persist(bucket, self.deadline(), attempt).await
    }

    pub(crate) async fn persist<T>(
        &self,
        bucket: Bucket,
        deadline: Time,
        mut attempt: impl AsyncFnMut(&mut Step) -> Result<T, Fault>,
    ) -> Result<T, Error> {
        let mut retry = Retry::new(&self.node, bucket, deadline);
        loop {
            let mut step = retry.step();
            match attempt(&mut step).await {
                Ok(result) => return Ok(result),
                Err(fault) => retry.after(step, fault).await?,
            }
        }
    }

    /// Commits a state of `bucket` that is at least `goal`, changing the view if that takes it.
    pub async fn settle(&self, bucket: Bucket, goal: Rank) -> Result<(), Error> {
        let mut call = Call::new(Keys::new(), Needs::Entries, Box::new(|_| ()), self.deadline());
        call.goal = goal;
        self.node.submit((bucket, Rc::new(call))).await
    }

    /// Deletes those of `keys`, which are in one bucket, that are past their deadline.
    pub async fn reap(&self, keys: Vec<Bytes>) -> Result<(), Error> {
        self.run(keys, Needs::Entries, self.deadline(), |_| ()).await
    }
}
