//! Hidden keys, and the reads and writes that the rest of this layer is made of.
//!
//! ```text
//! label   site | nothing, for its tether
//!              | 0, for its scaffold
//!              | a node's id 20
//! ```

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, Entry, Geometry, ValueKind};
use protocol::Timeline;
use replica::register::Asker;
use replica::{Retry, Step};
use tree::{Miss, Node, NodeId, Root, Source};

use crate::error::Error;
use crate::guard::Listing;
use crate::intents::submit;
use crate::read::get;
use crate::scan;
use crate::shared::Shared;
use crate::types::Item;
use crate::update::collection::{Collection, Site, Sizes};
use crate::update::desk::{Pins, from_tree};
use crate::update::{BLOCKED, Needs, Update, WRONG_KIND};
use crate::write::call::Origin;
use crate::write::once::Terms;

/// How many nodes one piece of work reads or writes at once.
pub const NODES_AT_ONCE: usize = 64;
/// The most nodes that one call may need at hand, in bytes of memory.
pub const READ_BYTES_MAX: usize = 128 << 20;
/// How often a write that may be repeated is tried.
const TRIES_MAX: u32 = 4;

/// What a call that needs more ends with.
pub const READS_TOO_MUCH: Error = Error::Invalid(
    "one atomic step may read at most 128 MiB of collections; nothing was changed, ask for less",
);
/// A node is not there. Whether it was freed or is lost, only a later look at its root can tell. No caller sees this.
pub const GONE: Error = Error::Invalid("a node of the collection is missing");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Tether,
    /// Stands in for the root while a collection is [built](super::build).
    Scaffold,
    Node(NodeId),
}

impl Part {
    pub fn key(self, geometry: &Geometry, site: Site) -> Bytes {
        let mut label = Vec::new();
        site.encode(&mut label);
        match self {
            Part::Tether => {}
            Part::Scaffold => label.push(0),
            Part::Node(id) => label.extend(id.to_bytes()),
        }
        geometry.hidden_key(site.slot, &label)
    }

    pub fn of_key(geometry: &Geometry, key: &[u8]) -> Option<(Site, Part)> {
        let mut label = &geometry.hidden_label(key)?[..];
        let site = Site::decode(&mut label)?;
        let part = match label {
            [] => Part::Tether,
            [0] => Part::Scaffold,
            id => Part::Node(NodeId::from_bytes(id.try_into().ok()?)),
        };
        Some((site, part))
    }
}

/// One piece of work's way to the pool.
///
/// What it has read justifies its writes only while the pool does not go back. So once that has been restored, they fail.
#[derive(Clone)]
pub struct Hidden {
    pub shared: Rc<Shared>,
    pub timeline: Timeline,
    /// Without one, each read and write has the server's timeout.
    pub deadline: Option<Time>,
}

impl Hidden {
    pub fn new(shared: &Rc<Shared>) -> Hidden {
        Hidden { shared: shared.clone(), timeline: shared.node.map().timeline, deadline: None }
    }

    pub fn sizes(&self) -> Sizes {
        Sizes::of(&self.shared.node.geometry)
    }

    pub fn key(&self, site: Site, part: Part) -> Bytes {
        part.key(&self.shared.node.geometry, site)
    }

    pub fn pins(&self) -> Pins {
        Pins::new(&self.shared.stock)
    }

    /// The time for a job's listing. It only helps others to guess that the job is dead.
    pub fn now_ms(&self) -> u64 {
        self.shared.context().clock.now().unix_ms()
    }

    fn deadline(&self) -> Time {
        self.deadline.unwrap_or_else(|| self.shared.host().now() + self.shared.timeout)
    }

    pub async fn update<T: 'static>(
        &self,
        key: &Bytes,
        needs: Needs,
        mut change: impl FnMut(&mut Update, &Bytes) -> T + 'static,
    ) -> Result<T, Error> {
        let terms = Terms {
            needs,
            origin: Origin::Write,
            deadline: self.deadline(),
            recall: None,
            waited: Duration::ZERO,
        };
        let (named, timeline) = (key.clone(), self.timeline);
        let change = move |update: &mut Update| update.require(timeline).then(|| change(update, &named));
        let output = Box::pin(submit::run(&self.shared, [key.clone()], terms, change)).await?;
        Ok(output.expect("a call in another timeline fails"))
    }

    /// An update that does no harm if it is applied twice, or late.
    pub async fn repeat<T: 'static>(
        &self,
        key: &Bytes,
        needs: Needs,
        change: impl FnMut(&mut Update, &Bytes) -> T + Clone + 'static,
    ) -> Result<T, Error> {
        self.retry(async || self.update(key, needs, change.clone()).await).await
    }

    /// The same for a plain put. It never runs if an earlier try, which was in doubt, stands in for it.
    async fn repeat_put(
        &self,
        key: Bytes,
        put: impl Fn(&mut Update, &Bytes) + Clone + 'static,
    ) -> Result<(), Error> {
        let attempt = async || {
            let terms = Terms {
                needs: Needs::Nothing,
                origin: Origin::Write,
                deadline: self.deadline(),
                recall: None,
                waited: Duration::ZERO,
            };
            let (named, timeline, put) = (key.clone(), self.timeline, put.clone());
            let change = move |update: &mut Update| _ = update.require(timeline).then(|| put(update, &named));
            Box::pin(submit::submit(&self.shared, [key.clone()], terms, None, Box::new(change))).await
        };
        self.retry(attempt).await
    }

    async fn retry<T>(&self, attempt: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
        for tries in (1..TRIES_MAX).take_while(|_| self.deadline.is_none()) {
            match attempt().await {
                Err(Error::Unknown | Error::Unavailable | Error::Busy | Error::Reclaiming) => {
                    self.shared.host().sleep(Duration::from_millis(5 << tries)).await;
                }
                outcome => return outcome,
            }
        }
        attempt().await
    }

    /// For a key that has no deadline.
    pub async fn get(&self, key: &Bytes) -> Result<Option<Item>, Error> {
        match get::get(&self.shared, key, self.deadline(), true).await {
            Err(BLOCKED) => self.update(key, Needs::Values, |update, key| update.get(key)).await,
            found => Ok(found?.item()),
        }
    }

    /// The keys and values of some entries of a bucket, in a committed state.
    pub async fn list(
        &self,
        bucket: Bucket,
        is_wanted: fn(&Entry) -> bool,
    ) -> Result<Vec<(Bytes, Item)>, Error> {
        let (shared, deadline) = (&self.shared, self.deadline());
        let listing = Listing::new(shared, deadline);
        let read = async |step: &Step| {
            let (source, mut entries) = scan::committed_entries(step, &listing, Asker::Call).await?;
            entries.retain(is_wanted);
            scan::items(shared, step, source, entries).await
        };
        Ok(Retry::new(&shared.node, bucket, deadline).run(read).await?)
    }

    pub async fn put(&self, site: Site, id: NodeId, value: Bytes) -> Result<(), Error> {
        let put = move |update: &mut Update, key: &Bytes| {
            update.put_kind(key, value.clone(), ValueKind::HIDDEN, None)
        };
        self.repeat_put(self.key(site, Part::Node(id)), put).await
    }

    /// For a job's node, which takes the place of other nodes or of a root's backlog. So a full pool takes it.
    pub async fn put_replacement(&self, site: Site, id: NodeId, value: Bytes) -> Result<(), Error> {
        let put = move |update: &mut Update, key: &Bytes| {
            update.borrow_room(|update| update.put_kind(key, value.clone(), ValueKind::HIDDEN, None))
        };
        self.repeat_put(self.key(site, Part::Node(id)), put).await
    }

    /// Says whether the key was there.
    pub async fn delete(&self, site: Site, part: Part) -> Result<bool, Error> {
        let delete = |update: &mut Update, key: &Bytes| update.version(key).is_some() && update.delete(key);
        self.repeat(&self.key(site, part), Needs::Versions, delete).await
    }

    /// The collection at `key`, in a committed state.
    pub async fn collection(&self, key: &Bytes) -> Result<Option<Rc<Collection>>, Error> {
        self.amend(key, |collection| (None, collection.clone())).await
    }

    /// Shows `change` the collection at `key`, if there is one, and stores the one that it returns, whose contents are the same.
    pub async fn amend<T: 'static>(
        &self,
        key: &Bytes,
        change: impl Fn(&Rc<Collection>) -> (Option<Collection>, T) + 'static,
    ) -> Result<Option<T>, Error> {
        let stock = self.shared.stock.clone();
        let amend = move |update: &mut Update, key: &Bytes| {
            let (amended, output) = match update.stored_collection(&stock, key) {
                Ok(Some(collection)) => change(&collection),
                Ok(None) | Err(WRONG_KIND) => return Ok(None),
                Err(error) => return Err(error),
            };
            amended.into_iter().for_each(|amended| update.amend_collection(&stock, key, amended));
            Ok(Some(output))
        };
        self.update(key, Needs::Values, amend).await?
    }

    /// Whether the collection at `key` still has the very nodes that `old` had. One that is missing is then lost.
    pub async fn still_has_nodes_of(&self, key: &Bytes, old: &Collection) -> Result<bool, Error> {
        let new = self.collection(key).await?;
        Ok(new.is_some_and(|new| (new.root.top(), &new.sites) == (old.root.top(), &old.sites)))
    }
}

/// Where nodes are read.
pub trait Shelf {
    fn geometry(&self) -> &Geometry;
    async fn value(&self, key: &Bytes) -> Result<Option<Bytes>, Error>;
    /// Offers a node that has just been read.
    fn remember(&self, _: NodeId, _: &Arc<Node>) {}

    /// A node is copied to a newer site before its older one is given up. So a search from the oldest on cannot miss it.
    async fn bytes_of(&self, sites: &[Site], id: NodeId) -> Result<Bytes, Error> {
        for &site in sites {
            if let Some(value) = self.value(&Part::Node(id).key(self.geometry(), site)).await? {
                return Ok(value);
            }
        }
        Err(GONE)
    }

    async fn read(&self, sites: &[Site], id: NodeId) -> Result<Arc<Node>, Error> {
        Ok(Arc::new(Node::decode(&self.bytes_of(sites, id).await?).map_err(from_tree)?))
    }

    async fn fetch(&self, sites: &[Site], ids: &[NodeId], pins: &Pins) -> Result<(), Error> {
        let fetch = async |&id: &NodeId| {
            if pins.bytes() > READ_BYTES_MAX {
                return Err(READS_TOO_MUCH);
            }
            let node = match pins.node(id) {
                Some(node) => node,
                None => self.read(sites, id).await.inspect(|node| self.remember(id, node))?,
            };
            pins.pin(id, node);
            Ok(())
        };
        stream::iter(ids).map(fetch).buffer_unordered(NODES_AT_ONCE).try_collect().await
    }

    /// Fetches all that the commands which have missed were after.
    async fn follow(&self, sites: &[Site], root: &Root, misses: &[Miss], pins: &Pins) -> Result<(), Error> {
        let mut wanted = Vec::from_iter(misses.iter().flat_map(|miss| &miss.nodes).copied());
        while !wanted.is_empty() {
            wanted.sort_unstable();
            wanted.dedup();
            self.fetch(sites, &wanted, pins).await?;
            wanted = misses.iter().flat_map(|miss| root.wanted(pins, miss)).collect();
        }
        Ok(())
    }

    /// Runs `work` until it lacks no node.
    async fn supply<T>(
        &self,
        collection: &Collection,
        pins: &Pins,
        mut work: impl FnMut() -> tree::Result<T>,
    ) -> Result<T, Error> {
        loop {
            match work() {
                Err(tree::Error::Miss(miss)) => {
                    self.follow(&collection.sites, &collection.root, &[miss], pins).await?
                }
                outcome => return outcome.map_err(from_tree),
            }
        }
    }
}

impl Shelf for Hidden {
    fn geometry(&self) -> &Geometry {
        &self.shared.node.geometry
    }

    async fn value(&self, key: &Bytes) -> Result<Option<Bytes>, Error> {
        Ok(self.get(key).await?.map(|item| item.value))
    }

    fn remember(&self, id: NodeId, node: &Arc<Node>) {
        self.shared.nodes.insert(id, node.clone());
    }
}
