//! Makes a collection of any size from its sorted keys. It writes each node once, and the collection appears whole.
//!
//! Until then its tether leads to a **scaffold**: a hidden key with a deadline, which the build keeps putting off. One
//! transaction deletes that and stores the root. If the build dies, the scaffold expires and the sweep frees the nodes.

use std::rc::Rc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{HashSlot, ValueKind};
use tree::{Builder, JobId, NewNodes, Root};

use super::hidden::{Hidden, NODES_AT_ONCE, Part};
use super::{call, tether};
use crate::curfew::Curfew;
use crate::error::Error;
use crate::shared::Shared;
use crate::transaction::Reading;
use crate::update::collection::{Collection, Site};
use crate::update::desk::{Desk, from_tree};
use crate::update::{LAPSED, Needs, Update};

/// A build that stores no node for this many timeouts is taken for dead.
const SCAFFOLD_TIMEOUTS: u32 = 30;

/// Takes the scaffold down when it is dropped, so that a build which has failed does not hold its room until that expires.
struct Scaffold {
    hidden: Hidden,
    site: Site,
}

impl Drop for Scaffold {
    fn drop(&mut self) {
        let (hidden, site) = (self.hidden.clone(), self.site);
        self.hidden.shared.adopt(async move { hidden.delete(site, Part::Scaffold).await });
    }
}

/// A collection on its way into the pool. After an error, drop it and begin again.
pub struct Build {
    hidden: Hidden,
    /// For the last write, which alone changes what the key holds.
    curfew: Option<Curfew>,
    key: Bytes,
    expires_at_ms: Option<u64>,
    /// It has the keys for as long as they are few.
    collection: Collection,
    builder: Option<(Builder, Site)>,
    unstored: NewNodes,
    scaffold: Option<Scaffold>,
}

impl Build {
    pub(crate) fn new(
        shared: &Rc<Shared>,
        curfew: Option<Curfew>,
        key: Bytes,
        header: &[u8],
        expires_at_ms: Option<u64>,
    ) -> Build {
        let mut collection = Collection::new(shared.stock.new_id());
        collection.root.set_header(header);
        Build {
            hidden: Hidden::new(shared),
            curfew,
            key,
            expires_at_ms,
            collection,
            builder: None,
            unstored: Vec::new(),
            scaffold: None,
        }
    }

    /// Adds a key of the tree that is above all earlier ones.
    pub async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<(), Error> {
        let Some((builder, site)) = &mut self.builder else {
            self.collection.root.insert(&self.hidden.shared.nodes, key, value).map_err(from_tree)?;
            if self.collection.has_work(&self.hidden.sizes()) {
                Box::pin(self.raise_scaffold()).await.map_err(before_the_end)?;
            }
            return Ok(());
        };
        builder.push(key, value).map_err(from_tree)?;
        self.unstored.extend(builder.take_nodes());
        if self.unstored.len() >= NODES_AT_ONCE {
            let site = *site;
            Box::pin(self.store_nodes(site)).await.map_err(before_the_end)?;
        }
        Ok(())
    }

    /// Stores the collection, in place of any value that its key has. If it is empty, that deletes the key.
    pub async fn finish(self) -> Result<(), Error> {
        self.store_root(None).await.map(drop)
    }

    /// The same, only in place of a collection at this version, whose deadline it takes over. Returns the root if it is stored.
    pub(crate) async fn finish_in_place_of(self, old: tree::Version) -> Result<Option<Root>, Error> {
        self.store_root(Some(old)).await
    }

    async fn store_root(mut self, in_place_of: Option<tree::Version>) -> Result<Option<Root>, Error> {
        let mut keys = vec![self.key.clone()];
        if let Some((builder, site)) = self.builder.take() {
            let plan = builder.finish().map_err(from_tree)?;
            self.unstored.extend(plan.nodes);
            self.store_nodes(site).await.map_err(before_the_end)?;
            assert!(self.collection.root.install(&plan.outcome), "nobody else has seen this root");
            (self.collection.sites, self.collection.moves) = ([site].into(), 1);
            keys.push(self.hidden.key(site, Part::Scaffold));
        }
        let Build { hidden, curfew, key, expires_at_ms, collection, .. } = self;
        let (shared, timeline, scaffold) = (&hidden.shared, hidden.timeline, keys.get(1).cloned());
        let (desk, value) = (Desk::new(&shared.stock), collection.encode());
        let (is_empty, stock) = (collection.root.is_empty(), shared.stock.clone());
        let replace = move |update: &mut Update| {
            let is_as_it_was = |old| {
                let held = update.stored_collection(&stock, &key);
                held.is_ok_and(|held| held.is_some_and(|it| it.root.version() == old))
            };
            if !in_place_of.is_none_or(is_as_it_was) {
                return Some(None);
            }
            let kept_deadline = || update.get(&key)?.expires_at_ms();
            let expires_at_ms = if in_place_of.is_some() { kept_deadline() } else { expires_at_ms };
            if !update.require(timeline) || scaffold.as_ref().is_some_and(|scaffold| !update.delete(scaffold))
            {
                return None;
            }
            let (_, sequel) = update.run_at(&desk, |update| update.delete(&key));
            if !is_empty {
                update.put_kind(&key, value.clone(), ValueKind::COLLECTION, expires_at_ms);
            }
            Some(Some(sequel))
        };
        let now = shared.host().now();
        match call::once(
            shared,
            keys,
            Reading::all,
            (now + Curfew::shorten(curfew.as_ref(), shared.timeout, now), None),
            std::time::Duration::ZERO,
            replace,
        )
        .await
        {
            // Another root may have the damaged one's nodes. The pruner frees those that none has.
            Ok(Some(Some(_))) if in_place_of.is_some() => {}
            Ok(Some(Some(sequel))) => _ = call::follow_up(&hidden, sequel),
            Ok(Some(None)) => return Ok(None),
            Ok(None) | Err(LAPSED) => return Err(Error::Unavailable),
            Err(error) => return Err(error),
        }
        Ok(Some(collection.root))
    }

    fn scaffold_deadline_ms(&self) -> Option<u64> {
        Some(self.hidden.now_ms() + (self.hidden.shared.timeout * SCAFFOLD_TIMEOUTS).as_millis() as u64)
    }

    /// Moves the keys so far from the root to a builder.
    async fn raise_scaffold(&mut self) -> Result<(), Error> {
        let (hidden, stock) = (&self.hidden, &self.hidden.shared.stock);
        let site = Site { id: stock.new_id(), slot: HashSlot::of(&self.key) };
        let (scaffold, deadline_ms) = (hidden.key(site, Part::Scaffold), self.scaffold_deadline_ms());
        self.scaffold = Some(Scaffold { hidden: hidden.clone(), site });
        let put = move |update: &mut Update, key: &Bytes| {
            update.put_kind(key, Bytes::new(), ValueKind::HIDDEN, deadline_ms)
        };
        // A second try could bring the scaffold back after it has expired.
        hidden.update(&scaffold, Needs::Nothing, put).await?;
        tether::tie(hidden, site, 0, &scaffold, Some(&self.key)).await?;

        let small = std::mem::replace(&mut self.collection, Collection::new(stock.new_id())).root;
        self.collection.root.set_header(small.header());
        let builder = self.collection.root.begin_build(JobId(stock.new_id()), 0, &hidden.sizes().shape);
        let mut builder = builder.expect("the root is new");
        for pair in small.range(&hidden.shared.nodes, 0..small.len()) {
            pair.and_then(|(key, value)| builder.push(&key, &value)).map_err(from_tree)?;
        }
        self.builder = Some((builder, site));
        Ok(())
    }

    async fn store_nodes(&mut self, site: Site) -> Result<(), Error> {
        let (nodes, hidden, deadline_ms) =
            (std::mem::take(&mut self.unstored), &self.hidden, self.scaffold_deadline_ms());
        let put_off = move |update: &mut Update, key: &Bytes| update.expire_at(key, deadline_ms);
        if !hidden.repeat(&hidden.key(site, Part::Scaffold), Needs::Entries, put_off).await? {
            return Err(Error::Unavailable);
        }
        let puts = stream::iter(nodes).map(|(id, node)| hidden.put(site, id, node.encode().into()));
        puts.buffer_unordered(NODES_AT_ONCE).try_collect().await
    }
}

/// Whatever has become of a hidden key, the caller's is as it was.
fn before_the_end(error: Error) -> Error {
    if matches!(error, Error::Unknown | LAPSED) { Error::Unavailable } else { error }
}
