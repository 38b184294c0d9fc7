//! The work on nodes that no call waits for: to store a job's, to free the dead, and to copy those of a renamed collection.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tree::{Job, NodeId, Outcome, Source};

use super::hidden::{GONE, Hidden, NODES_AT_ONCE, Part, Shelf};
use super::tether;
use crate::error::Error;
use crate::update::collection::{Collection, Site, Sites};
use crate::update::desk::from_tree;

/// Dead nodes stay this long, which spares the calls that have just read an older root a second try.
const LINGER: Duration = Duration::from_millis(300);
/// A copy looks at its root after this many nodes, and ends if that has gone.
const COPIES_PER_LOOK: usize = 1024;

/// A job whose nodes are durable.
pub struct Stored {
    pub outcome: Outcome,
    pub made: Vec<NodeId>,
    pub replaced: Vec<NodeId>,
}

/// Deletes dead nodes soon. What fails is left to the pruner.
pub fn free(hidden: &Hidden, sites: &Sites, ids: Vec<NodeId>) {
    free_unless_shared(hidden, sites, ids, None);
}

/// The same for the nodes that a job has replaced in the root at `key`, which had this number of `moves`.
pub fn free_replaced(hidden: &Hidden, sites: &Sites, ids: Vec<NodeId>, key: &Bytes, moves: u64) {
    free_unless_shared(hidden, sites, ids, Some((key.clone(), moves)));
}

fn free_unless_shared(hidden: &Hidden, sites: &Sites, ids: Vec<NodeId>, root: Option<(Bytes, u64)>) {
    if !ids.is_empty() {
        let (hidden, sites) = (Hidden { deadline: None, ..hidden.clone() }, sites.clone());
        hidden.shared.clone().spawn_awaited(async move {
            hidden.shared.host().sleep(LINGER).await;
            ids.iter().for_each(|&id| hidden.shared.nodes.remove(id));
            let sites = match &root {
                Some((key, moves)) => unshared(&hidden, &sites, Some((key, *moves))).await,
                None => sites,
            };
            _ = delete(&hidden, &sites, &ids).await;
        });
    }
}

/// The sites that [no other root lists](tether::has_no_other_root). The rest are left to the pruner.
async fn unshared(hidden: &Hidden, sites: &[Site], own: Option<(&Bytes, u64)>) -> Sites {
    let mut unshared = Sites::new();
    for &site in sites {
        unshared.extend((tether::has_no_other_root(hidden, site, own).await == Ok(true)).then_some(site));
    }
    unshared
}

/// Plans a job that a committed root lists, and makes its nodes durable at the last of `sites`.
pub async fn store(hidden: &Hidden, sites: &Sites, job: &Job) -> Result<Stored, Error> {
    let (pins, shape, site) = (hidden.pins(), hidden.sizes().shape, sites[sites.len() - 1]);
    let plan = loop {
        match job.plan(&pins, &shape) {
            Err(tree::Error::Miss(miss)) => hidden.fetch(sites, &miss.nodes, &pins).await?,
            plan => break plan.map_err(from_tree)?,
        }
    };
    let made = Vec::from_iter(plan.nodes.iter().map(|(id, _)| *id));
    let puts =
        stream::iter(&plan.nodes).map(|(id, node)| hidden.put_replacement(site, *id, node.encode().into()));
    if let Err(error) = puts.buffer_unordered(NODES_AT_ONCE).try_collect::<()>().await {
        free(hidden, &[site].into(), made);
        return Err(error);
    }
    plan.nodes.into_iter().for_each(|(id, node)| hidden.shared.nodes.insert(id, node));
    Ok(Stored { outcome: plan.outcome, made, replaced: plan.replaced })
}

async fn delete(hidden: &Hidden, sites: &[Site], ids: &[NodeId]) -> Result<(), Error> {
    let all = ids.iter().flat_map(|&id| sites.iter().map(move |&site| hidden.delete(site, Part::Node(id))));
    stream::iter(all).buffer_unordered(NODES_AT_ONCE).map_ok(drop).try_collect().await
}

/// Deletes these nodes at sites that their root no longer lists, and then the tethers.
async fn clear(hidden: &Hidden, sites: &[Site], ids: &[NodeId]) -> Result<(), Error> {
    let sites = unshared(hidden, sites, None).await;
    delete(hidden, &sites, ids).await?;
    for site in sites {
        hidden.delete(site, Part::Tether).await?;
    }
    Ok(())
}

/// The links of the nodes that have been read. Each says whether its node may have links of its own.
#[derive(Default)]
pub struct Outline(BTreeMap<NodeId, Vec<(NodeId, bool)>>);

impl Outline {
    /// The nodes of a collection, for which it reads hardly any leaf. Also says whether none of those that it reads was missing.
    pub async fn list(
        &mut self,
        hidden: &Hidden,
        collection: &Collection,
    ) -> Result<(Vec<NodeId>, bool), Error> {
        let (mut ids, mut is_whole) = (Vec::new(), true);
        let mut level = Vec::from_iter(collection.root.top().map(|top| (top, true)));
        while !level.is_empty() {
            let links_of = async |id| match hidden.shared.nodes.node(id) {
                Some(node) => (id, Ok(node.links().collect())),
                None => (id, hidden.read(&collection.sites, id).await.map(|node| node.links().collect())),
            };
            let unread = level.iter().filter(|(id, has_links)| *has_links && !self.0.contains_key(id));
            let reads = stream::iter(Vec::from_iter(unread.map(|(id, _)| *id))).map(links_of);
            for (id, links) in reads.buffer_unordered(NODES_AT_ONCE).collect::<Vec<_>>().await {
                match links {
                    Err(GONE) => is_whole = false,
                    links => _ = self.0.insert(id, links?),
                }
            }
            ids.extend(level.iter().map(|(id, _)| id));
            level = level.iter().filter_map(|(id, _)| self.0.get(id)).flatten().copied().collect();
        }
        Ok((ids, is_whole))
    }
}

/// Frees a collection whose key is known to have been deleted or replaced.
pub fn demolish(hidden: &Hidden, collection: Rc<Collection>) {
    let hidden = Hidden { deadline: None, ..hidden.clone() };
    hidden.shared.clone().spawn_awaited(async move {
        hidden.shared.host().sleep(LINGER).await;
        if let Ok((ids, _)) = Outline::default().list(&hidden, &collection).await {
            ids.iter().for_each(|&id| hidden.shared.nodes.remove(id));
            _ = clear(&hidden, &collection.sites, &ids).await;
        }
    });
}

/// Copies the nodes of the collection at `key` to `target`, which has a tether, and gives up all older sites.
///
/// A site is added only while no job is listed, and jobs write to the last. So each node that any later tree has at an older
/// site is in the tree that this lists.
pub async fn gather(hidden: &Hidden, key: &Bytes, target: Site) -> Result<(), Error> {
    let older_sites = move |it: &Collection| {
        let place = it.sites.iter().position(|&site| site == target).filter(|&place| place > 0)?;
        Some(Sites::from(&it.sites[..place]))
    };
    let mut outline = Outline::default();
    let (older, ids) = loop {
        let Some(collection) = hidden.collection(key).await? else { return Ok(()) };
        let Some(older) = older_sites(&collection) else { return Ok(()) };
        match outline.list(hidden, &collection).await? {
            (ids, true) => break (older, ids),
            _ if hidden.still_has_nodes_of(key, &collection).await? => return Err(Error::Corrupt),
            _ => {}
        }
    };
    let copy = async |&id: &NodeId| match hidden.bytes_of(&older, id).await {
        // It has been replaced meanwhile, or was written to a later site.
        Err(GONE) => Ok(()),
        bytes => hidden.put(target, id, Bytes::copy_from_slice(&bytes?)).await,
    };
    for some in ids.chunks(COPIES_PER_LOOK) {
        if hidden.collection(key).await?.is_none_or(|it| older_sites(&it).is_none()) {
            return Ok(());
        }
        stream::iter(some).map(copy).buffer_unordered(NODES_AT_ONCE / 4).try_collect::<()>().await?;
    }
    let give_up = move |old: &Rc<Collection>| {
        let Some(older) = older_sites(old) else { return (None, Sites::new()) };
        (Some(Collection { sites: old.sites[older.len()..].into(), ..Collection::clone(old) }), older)
    };
    let given_up = hidden.amend(key, give_up).await?.unwrap_or_default();
    hidden.shared.host().sleep(LINGER).await;
    clear(hidden, &given_up, &ids).await
}
