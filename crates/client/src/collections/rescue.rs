//! What a salvage or a trusted disk leaves to be done. Either may set single buckets back, and a collection lies in many.
//!
//! - A root may have lost its tether, or the tether its lead. So nothing counts as dead until each has been [tied again](retie).
//! - A root may have lost nodes. An operator can have it [built anew](Janitor::rescue_collection) from those that are left.
//! - A root may be back at a key that it had left by a rename. Its nodes are those of the later root, so it is built anew too.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, Entry, PartitionId};
use replica::register::Asker;
use tree::{Fate, Node, NodeId};

use super::build::Build;
use super::check;
use super::hidden::{GONE, Hidden, NODES_AT_ONCE, Part, Shelf};
use super::tether::{self, Owner};
use crate::error::Error;
use crate::intents::meet::Janitor;
use crate::scan;
use crate::update::collection::{Collection, Site};

const BUCKETS_A_PAGE: usize = 128;
/// A collection that is written meanwhile is read again, so many times.
const TRIES_MAX: usize = 8;

type Nodes = BTreeMap<NodeId, Arc<Node>>;

/// What has become of a collection that lacked nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rescued {
    /// The elements that its root had counted.
    pub before: u64,
    /// Those that it has now.
    pub after: u64,
}

/// What `visit` makes of the next few buckets that hold keys. The cursor stays where it is if that fails, and is 0 after the last.
async fn next_page<T>(
    hidden: &Hidden,
    cursor: &Cell<u64>,
    visit: impl AsyncFn(Bucket) -> Result<Vec<T>, Error>,
) -> Result<Vec<T>, Error> {
    let (shared, from) = (&hidden.shared, cursor.get());
    let deadline = shared.host().now() + shared.timeout;
    let (next, found) = scan::page_of(shared, Asker::Call, from, BUCKETS_A_PAGE, deadline, visit).await?;
    cursor.set(next);
    Ok(found)
}

/// Gives each site that a root in the bucket lists a lead to that root. A root that moves meanwhile gets its lead from the rename.
/// If a tether is lost, it fails only when it has tied the others.
async fn tie_roots(hidden: &Hidden, bucket: Bucket) -> Result<(), Error> {
    let mut outcome = Ok(());
    for (key, value) in check::roots(hidden, bucket).await? {
        let Ok(Collection { sites, moves, .. }) = Collection::decode(&value) else { continue };
        for site in sites {
            match tether::tie(hidden, site, moves, &key, None).await {
                Err(Error::Corrupt) => outcome = Err(Error::Corrupt),
                tied => tied?,
            }
        }
    }
    outcome
}

/// [Ties](tie_roots) all roots from `cursor` to the end of the pool.
pub async fn retie(hidden: &Hidden, cursor: &Cell<u64>) -> Result<(), Error> {
    let visit = async |bucket| tie_roots(hidden, bucket).await.map(|()| Vec::<()>::new());
    loop {
        next_page(hidden, cursor, visit).await?;
        if cursor.get() == 0 {
            return Ok(());
        }
    }
}

/// The nodes at a collection's sites. It takes a walk over their partitions, and then follows the root to any that are newer.
async fn nodes_left(hidden: &Hidden, collection: &Collection) -> Result<Nodes, Error> {
    let (geometry, mut nodes) = (hidden.geometry(), Nodes::new());
    let own = async |bucket| {
        let listed = hidden.list(bucket, Entry::is_hidden).await?;
        let node = |(key, item): (Bytes, crate::Item)| match Part::of_key(geometry, &key)? {
            (site, Part::Node(id)) if collection.sites.contains(&site) => {
                Some((id, Arc::new(Node::decode(&item.value).ok()?)))
            }
            _ => None,
        };
        Ok(Vec::from_iter(listed.into_iter().filter_map(node)))
    };
    let partition_of = |cursor: u64| -> PartitionId { scan::Position::of_cursor(cursor).bucket.partition };
    for &site in &collection.sites {
        let partition = geometry.locate(&hidden.key(site, Part::Tether)).0.partition;
        let cursor = Cell::new(Bucket { partition, index: 0 }.to_word());
        loop {
            nodes.extend(next_page(hidden, &cursor, own).await?);
            if cursor.get() == 0 || partition_of(cursor.get()) != partition {
                break;
            }
        }
    }
    let mut level = Vec::from_iter(collection.root.top());
    while !level.is_empty() {
        let unread = Vec::from_iter(level.iter().copied().filter(|id| !nodes.contains_key(id)));
        let read = async |id| match hidden.read(&collection.sites, id).await {
            Err(GONE) => Ok(None),
            node => node.map(|node| Some((id, node))),
        };
        let read: Vec<_> =
            stream::iter(unread).map(read).buffer_unordered(NODES_AT_ONCE).try_collect().await?;
        nodes.extend(read.into_iter().flatten());
        level =
            level.iter().filter_map(|id| nodes.get(id)).flat_map(|it| it.links()).map(|it| it.0).collect();
    }
    Ok(nodes)
}

impl Janitor {
    /// Ties the roots in the next few buckets from `cursor` on. It passes over a bucket that is lost, or whose tethers are.
    pub async fn tie_collections(&self, cursor: &Cell<u64>) -> Result<(), Error> {
        let hidden = Hidden::new(&self.0);
        let visit = async |bucket| match tie_roots(&hidden, bucket).await {
            Ok(()) | Err(Error::Corrupt) => Ok(Vec::<()>::new()),
            Err(error) => Err(error),
        };
        next_page(&hidden, cursor, visit).await.map(drop)
    }

    /// The damaged collections in the next few buckets from `cursor` on, which is 0 at the start and after the last. It passes over
    /// a bucket that is lost itself.
    pub async fn damaged_collections(&self, cursor: &Cell<u64>) -> Result<Vec<Bytes>, Error> {
        let visit = async |bucket| {
            let verdicts = match check::bucket(&self.0, bucket).await {
                Err(Error::Corrupt) => Vec::new(),
                verdicts => verdicts?,
            };
            let damaged = verdicts.into_iter().filter_map(|(key, verdict)| match verdict {
                Ok(_) => None,
                Err(Error::Corrupt) => Some(Ok(key)),
                Err(error) => Some(Err(error)),
            });
            damaged.collect()
        };
        next_page(&Hidden::new(&self.0), cursor, visit).await
    }

    /// Puts a sound collection in the place of a damaged one, with all that [can be found](tree::Root::rescue) of it. That is held
    /// in memory. It changes nothing while a bucket that may have one of its nodes is lost, and it undoes no write.
    /// `None` if the key holds no damaged collection by now.
    pub async fn rescue_collection(&self, key: &Bytes) -> Result<Option<Rescued>, Error> {
        let hidden = Hidden::new(&self.0);
        for _ in 0..TRIES_MAX {
            let Some(collection) = hidden.collection(key).await? else { return Ok(None) };
            match check::check(&hidden, key, &collection).await {
                Err(Error::Corrupt) => {}
                verdict => return verdict.map(|_| None),
            }
            let nodes = nodes_left(&hidden, &collection).await?;
            // A job may have freed a node that seems lost.
            let latest = hidden.collection(key).await?;
            let has_same_nodes = |it: &Rc<Collection>| {
                (it.root.top(), &it.sites) == (collection.root.top(), &collection.sites)
            };
            if let Some(latest) = latest.filter(has_same_nodes)
                && let Some(rescued) = rebuild(&hidden, key, &latest.root, &nodes).await?
            {
                _ = free_unused(&hidden, &collection.sites, &nodes).await;
                return Ok(Some(rescued));
            }
        }
        Err(Error::Busy)
    }
}

/// Frees those of the `nodes` that no root has. Nobody else has while two shared these `sites`. What fails here is left to the pruner's next pass.
async fn free_unused(hidden: &Hidden, sites: &[Site], nodes: &Nodes) -> Result<(), Error> {
    for &site in sites {
        let owner = match tether::follow(hidden, site).await? {
            Owner::Key(_, owner) => Some(owner),
            Owner::Nobody => None,
            Owner::Unsettled => continue,
        };
        let free = async |(&id, node): (&NodeId, &Arc<Node>)| {
            let pins = hidden.pins();
            let fate = match &owner {
                Some(owner) => hidden.supply(owner, &pins, || owner.root.fate(&pins, id, node)).await?,
                None => Fate::Dead,
            };
            match fate {
                Fate::Dead => hidden.delete(site, Part::Node(id)).await.map(drop),
                Fate::Live | Fate::Pending => Ok(()),
            }
        };
        stream::iter(nodes).map(free).buffer_unordered(NODES_AT_ONCE).try_collect::<()>().await?;
    }
    Ok(())
}

/// `None` if the collection has been written meanwhile.
async fn rebuild(
    hidden: &Hidden,
    key: &Bytes,
    damaged: &tree::Root,
    nodes: &Nodes,
) -> Result<Option<Rescued>, Error> {
    let (header, pairs) = types::rescue(damaged, damaged.rescue(nodes)).map_err(|_| Error::Corrupt)?;
    let mut build = Build::new(&hidden.shared, None, key.clone(), &header, None);
    for (key, value) in &pairs {
        build.push(key, value).await?;
    }
    let Some(rebuilt) = build.finish_in_place_of(damaged.version()).await? else { return Ok(None) };
    let [before, after] = [damaged, &rebuilt].map(|root| types::elements_of(root).unwrap_or(root.len()));
    Ok(Some(Rescued { before, after }))
}
