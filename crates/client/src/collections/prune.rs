//! The **pruner** finds the hidden keys that nobody has freed: a dead server's, and those of a collection that has expired or
//! been overwritten. It also ends the jobs and the renames that a dead server has left.
//!
//! The order is what makes it safe. It sees a node first, then [follows](tether::follow) its tether to the root, and asks that
//! for the node's [fate](tree::Root::fate).
//!
//! A dead server leaves few nodes, and to find them takes reading all. A dead collection leaves many, and its tether gives it
//! away. So there are two [lanes](Lane), each with a pace of its own.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::future::join_all;
use layout::{Bucket, Entry, HashSlot, PartitionId};
use replica::Signal;
use tree::{Fate, Node};

use super::hidden::{Hidden, NODES_AT_ONCE, Part, Shelf};
use super::tether::{self, Owner};
use super::{chores, rescue, steward};
use crate::error::Error;
use crate::intents::meet::Janitor;
use crate::shared::Shared;
use crate::update::collection::{Collection, Site};
use crate::update::desk::from_tree;

/// For this long after a dead site was met in a partition, all its hidden keys take the quick lane.
const RUSH: Duration = Duration::from_secs(2);

/// One of the two rounds of buckets that a pruner makes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// The tethers, and the partitions in which one has been found dead.
    Quick,
    /// All other nodes.
    Slow,
}

/// What one round of a sweep has done.
#[derive(Default)]
pub struct Pruned {
    /// About what it has read.
    pub read_bytes: u64,
    /// The nodes of dead sites that it has deleted.
    pub freed_bytes: u64,
    /// Some could not be judged yet, and their buckets will come round again.
    pub has_put_off: bool,
}

struct Seen {
    bucket: Bucket,
    part: Part,
    value: Bytes,
    bytes: u64,
}

/// Buckets that are taken in their order, round and round.
#[derive(Default)]
struct Ring {
    buckets: RefCell<BTreeSet<Bucket>>,
    place: Cell<Bucket>,
    added: Signal,
}

impl Ring {
    fn add(&self, buckets: impl IntoIterator<Item = Bucket>) {
        self.buckets.borrow_mut().extend(buckets);
        self.added.raise();
    }

    /// The next few, as soon as there are any.
    async fn take(&self) -> Vec<Bucket> {
        while self.buckets.borrow().is_empty() {
            self.added.next().await;
        }
        let (mut buckets, place) = (self.buckets.borrow_mut(), self.place.get());
        let next = buckets.range(place..).chain(buckets.range(..place));
        let taken = Vec::from_iter(next.take(NODES_AT_ONCE).copied());
        for bucket in &taken {
            buckets.remove(bucket);
            self.place.set(Bucket { index: bucket.index + 1, ..*bucket });
        }
        taken
    }
}

/// Prunes the buckets that it is told of.
pub struct Pruner {
    shared: Rc<Shared>,
    quick: Ring,
    slow: Ring,
    rushed_at: RefCell<BTreeMap<PartitionId, Time>>,
    /// A header has only the lengths of its keys.
    tether_key_bytes: usize,
}

impl Pruner {
    /// One that makes its calls through the janitor.
    pub fn new(Janitor(shared): &Janitor) -> Pruner {
        let (quick, slow, rushed_at) = Default::default();
        let tether_key_bytes =
            Part::Tether.key(&shared.node.geometry, Site { id: 0, slot: HashSlot(0) }).len();
        Pruner { shared: shared.clone(), quick, slow, rushed_at, tether_key_bytes }
    }

    /// Some replica of the bucket has had these entries.
    pub fn note(&self, bucket: Bucket, entries: &[Entry]) {
        for entry in entries.iter().filter(|entry| entry.is_hidden() && !entry.is_overflow_flag()) {
            let rushed_at = self.rushed_at.borrow().get(&bucket.partition).copied();
            let is_urgent = usize::from(entry.key_bytes) == self.tether_key_bytes
                || rushed_at.is_some_and(|at| self.shared.host().now() < at + RUSH);
            if is_urgent { &self.quick } else { &self.slow }.add([bucket]);
        }
    }

    /// Prunes the next few buckets of a lane, as soon as there are any.
    pub async fn round(&self, lane: Lane) -> Pruned {
        let mut buckets = if lane == Lane::Quick { &self.quick } else { &self.slow }.take().await;
        // A restore may have undone a doubling since they were noted.
        buckets.retain(|&bucket| self.shared.node.map().contains(bucket));
        let hidden = Hidden::new(&self.shared);
        let listings = join_all(buckets.iter().map(|&bucket| hidden.list(bucket, Entry::is_hidden))).await;
        let (mut pruned, mut sites) = (Pruned::default(), BTreeMap::<Site, Vec<Seen>>::new());
        for (bucket, listing) in buckets.into_iter().zip(listings) {
            if listing.as_ref().is_err_and(|&error| error != Error::Corrupt) {
                self.put_off(bucket, &mut pruned);
            }
            for (key, item) in listing.unwrap_or_default() {
                let bytes = (key.len() + item.value.len()) as u64;
                pruned.read_bytes += bytes;
                if let Some((site, part)) = Part::of_key(hidden.geometry(), &key) {
                    sites.entry(site).or_default().push(Seen { bucket, part, value: item.value, bytes });
                }
            }
        }
        // To follow a tether counts as reading one more node.
        pruned.read_bytes += (sites.len() * hidden.geometry().part_bytes()) as u64;
        let verdicts = join_all(sites.iter().map(|(&site, seen)| self.prune_site(&hidden, site, seen))).await;
        for (seen, verdict) in sites.values().flatten().zip(verdicts.into_iter().flatten()) {
            match verdict {
                // A damaged tree keeps all its nodes.
                Ok(Verdict::Judged) | Err(Error::Corrupt) => {}
                Ok(Verdict::Deleted) => pruned.freed_bytes += seen.bytes,
                Ok(Verdict::TooEarly) | Err(_) => self.put_off(seen.bucket, &mut pruned),
            }
        }
        pruned
    }

    /// Ties all tethers again, from `cursor` on. After a failure it can go on from there.
    pub async fn retie(&self, cursor: &Cell<u64>) -> Result<(), Error> {
        rescue::retie(&Hidden::new(&self.shared), cursor).await
    }

    fn put_off(&self, bucket: Bucket, pruned: &mut Pruned) {
        self.slow.add([bucket]);
        pruned.has_put_off = true;
    }

    fn rush(&self, partition: PartitionId) {
        self.rushed_at.borrow_mut().insert(partition, self.shared.host().now());
        let all = Bucket { partition, index: 0 }..=Bucket { partition, index: u32::MAX };
        self.quick.add(self.slow.buckets.borrow_mut().extract_if(all, |_| true));
    }

    async fn prune_site(&self, hidden: &Hidden, site: Site, seen: &[Seen]) -> Vec<Result<Verdict, Error>> {
        match tether::follow(hidden, site).await {
            Err(error) => vec![Err(error); seen.len()],
            Ok(Owner::Unsettled) => vec![Ok(Verdict::TooEarly); seen.len()],
            Ok(Owner::Key(key, collection)) => prune_live_site(hidden, site, &key, &collection, seen).await,
            Ok(Owner::Nobody) => {
                self.rush(seen[0].bucket.partition);
                let delete = async |seen: &Seen| match seen.part {
                    Part::Node(_) => hidden.delete(site, seen.part).await.map(|_| Verdict::Deleted),
                    // The one has just been seen to, and the other has a deadline.
                    Part::Tether | Part::Scaffold => Ok(Verdict::Judged),
                };
                join_all(seen.iter().map(delete)).await
            }
        }
    }
}

/// What has become of one hidden key.
#[derive(Clone)]
enum Verdict {
    Judged,
    Deleted,
    TooEarly,
}

async fn prune_live_site(
    hidden: &Hidden,
    site: Site,
    key: &Bytes,
    collection: &Collection,
    seen: &[Seen],
) -> Vec<Result<Verdict, Error>> {
    let (root, pins) = (&collection.root, hidden.pins());
    let has_dead_job = root.listing().is_some_and(|listing| steward::seems_dead(hidden, listing, false));
    if has_dead_job || root.wants_job(&hidden.sizes().shape) || collection.is_scattered(key) {
        steward::summon(&hidden.shared, key);
    }
    let judge = async |seen: &Seen| {
        let Part::Node(id) = seen.part else { return Ok(Verdict::Judged) };
        let node = Node::decode(&seen.value).map_err(from_tree)?;
        match hidden.supply(collection, &pins, || root.fate(&pins, id, &node)).await? {
            Fate::Live => {}
            Fate::Pending => return Ok(Verdict::TooEarly),
            Fate::Dead => chores::free(hidden, &[site].into(), vec![id]),
        }
        Ok(Verdict::Judged)
    };
    join_all(seen.iter().map(judge)).await
}
