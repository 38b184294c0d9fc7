//! A node is whatever runs steps: a server, or the mender. It has a map, and a lease on each box that it can reach.

pub(crate) mod heap;
pub(crate) mod lease;
pub mod notch;
pub(crate) mod outlook;
pub(crate) mod pace;
pub(crate) mod partners;
pub(crate) mod rack;
pub(crate) mod secured_cache;
pub(crate) mod slowness;
pub(crate) mod standing;
pub(crate) mod witness;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use fabric::{Link, Time};
use layout::{BoxId, Bucket, Epoch, Geometry, Map, PartitionId};
use protocol::{BoxSet, Floor, Generation, Group, Growth, Replica};

use self::lease::Lease;
use self::pace::Pacer;
use self::partners::Partners;
use self::secured_cache::Secured;
use self::standing::WitnessLinks;
use crate::board::Tenant;
use crate::context::{Context, STEP_ROUND_TRIPS, Stats};
use crate::signal::Signal;

/// One map, and the leases held under it with the epoch that each had seen. A step runs in one era, and an
/// epoch is acknowledged only when no step of an earlier era is left. Counting references tells when.
#[derive(Clone)]
pub struct Era {
    /// How many the node has had before.
    pub number: u64,
    pub map: Rc<Map>,
    /// For each partition. Every step needs this, so it is worked out once. It leaves out a move that the node has vetoed.
    groups: Rc<[Group]>,
    pub(crate) partners: Rc<Partners>,
    pub(crate) leases: Vec<Option<(Rc<Lease>, Epoch)>>,
    /// How many leases the node has claimed. While it had none, the whole pool may have been put back to an earlier
    /// copy, which gives ranks again. So what is remembered by rank is good only while this stays the same.
    pub claims: u64,
    pub(crate) secured: Rc<Secured>,
    /// The boxes on whose leases nothing can be [secured](protocol::witness), so that they count only among three.
    pub(crate) unchecked: BoxSet,
}

impl Era {
    fn new(map: Map, leases: Vec<Option<(Rc<Lease>, Epoch)>>) -> Era {
        let groups = map.partitions.iter().map(|partition| Group::new(&partition.membership, 0)).collect();
        Era {
            number: 0,
            partners: Rc::new(Partners::of(&map)),
            map: Rc::new(map),
            groups,
            leases,
            claims: 0,
            secured: Rc::default(),
            unchecked: BoxSet::EMPTY,
        }
    }

    #[inline]
    pub fn group(&self, bucket: Bucket) -> Group {
        let group = self.groups[bucket.partition.0 as usize].of_bucket(bucket.index);
        if self.unchecked.is_empty() {
            return group;
        }
        let unchecked = self.map.partition(bucket.partition).on(|box_id| self.unchecked.contains(box_id));
        group.with_unchecked(unchecked & group.members())
    }

    /// What [`Era::unchecked`] is, with these witnesses in reach.
    pub(crate) fn find_unchecked(&self, in_reach: BoxSet) -> BoxSet {
        let counts = |lease: &Lease| {
            let witnesses = self.map.member(lease.box_id).map(|member| member.witnesses);
            witnesses.is_some_and(|it| it.can_secure(in_reach))
                && lease.standing.has_passed(self.map.series(lease.box_id))
        };
        self.leases().filter(|lease| !counts(lease)).map(|lease| lease.box_id).collect()
    }

    /// The lease on a box, if it is on the boot that the map has let in.
    #[inline]
    pub fn lease(&self, box_id: BoxId) -> Option<&Rc<Lease>> {
        let (lease, _) = self.leases.get(box_id.index())?.as_ref()?;
        self.map.member(box_id)?.admits(lease.link.greeting().boot).then_some(lease)
    }

    pub fn leases(&self) -> impl Iterator<Item = &Rc<Lease>> {
        self.leases.iter().flatten().map(|(lease, _)| lease)
    }
}

/// How the attempts to get a lease on a box are going.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reach {
    Untried,
    Reached,
    Failing {
        since: Time,
        /// The end of the last attempt, if it failed at once. Then the box is down, and not merely slow.
        refused_at: Option<Time>,
    },
}

/// Runs at each tick. Returns whether it is waiting for anything, and so needs the next tick soon.
type OnTick = Box<dyn Fn(Time) -> bool>;

pub struct Node {
    pub context: Rc<Context>,
    pub geometry: Geometry,
    /// Oldest first. The last is the current one.
    eras: RefCell<VecDeque<Rc<Era>>>,
    /// The boxes that a task is keeping a lease on, by address.
    pub(crate) reach: RefCell<BTreeMap<String, Reach>>,
    /// Until when it expects a new lease on each box that has revoked its last one.
    pub(crate) expected_until: RefCell<BTreeMap<BoxId, Time>>,
    pub(crate) tenant: Cell<Tenant>,
    /// The boxes that had no free slot at the last attempt, by address.
    pub(crate) without_slot: RefCell<BTreeSet<String>>,
    pub(crate) witnesses: WitnessLinks,
    /// The last doubling of each partition in which it has seen a child with a committed state, and on which floor.
    pub(crate) announced: RefCell<BTreeMap<PartitionId, (Growth, Floor)>>,
    /// It is a server, whose calls must not wait for a mender to abandon a move.
    pub(crate) may_veto: Cell<bool>,
    /// Only a server sends in rounds. A mender's frames are large anyway.
    pacer: OnceCell<Pacer>,
    /// It keeps only [a few boxes](pace) busy.
    is_narrow: Cell<bool>,
    /// The partitions for which it is asking for a [veto](crate::veto).
    pub(crate) vetoing: RefCell<BTreeSet<PartitionId>>,
    /// The children whose splits it goes on with, after the calls that began them.
    pub(crate) splitting: RefCell<BTreeSet<Bucket>>,
    pub(crate) fetching_map: Cell<bool>,
    /// The addresses that it was started with.
    pub(crate) seeds: RefCell<Vec<String>>,
    pub(crate) asking_seeds: Cell<bool>,
    /// The members that have shown another pool's map since it last had a lease on them.
    pub(crate) estranged: RefCell<BTreeSet<BoxId>>,
    /// A step has met a generation that the map does not know.
    pub(crate) map_is_old: Cell<bool>,
    /// A step has begun since the last tick.
    pub(crate) busy: Cell<bool>,
    pub(crate) rouse: Signal,
    adopted: Signal,
    pub(crate) on_tick: RefCell<Option<OnTick>>,
    pub(crate) closed: Cell<bool>,
}

impl Node {
    /// Whether `era` lacks a box only because that has just revoked its lease. Such a box is up, and will soon give another.
    pub fn expects_lease(&self, era: &Era, box_id: BoxId) -> bool {
        match era.lease(box_id) {
            Some(lease) => lease.is_revoked(),
            None => self.expected_until.borrow().get(&box_id).is_some_and(|&it| self.context.host.now() < it),
        }
    }

    /// How long a new lease may take, on a box that is up.
    pub(crate) fn claim_patience(&self) -> Duration {
        self.context
            .suspect_after()
            .max(self.context.round_trip.get() * 24)
            .min(self.context.timing.step_limit / 2)
    }

    pub(crate) fn new(context: Context, map: Map) -> Node {
        Node {
            context: Rc::new(context),
            geometry: map.geometry,
            eras: RefCell::new([Rc::new(Era::new(map, Vec::new()))].into()),
            reach: RefCell::default(),
            expected_until: RefCell::default(),
            tenant: Cell::new(Tenant::Staff),
            without_slot: RefCell::default(),
            witnesses: WitnessLinks::default(),
            announced: RefCell::default(),
            may_veto: Cell::new(false),
            pacer: OnceCell::new(),
            is_narrow: Cell::new(false),
            vetoing: RefCell::default(),
            splitting: RefCell::default(),
            fetching_map: Cell::new(false),
            seeds: RefCell::default(),
            asking_seeds: Cell::new(false),
            estranged: RefCell::default(),
            map_is_old: Cell::new(false),
            busy: Cell::new(false),
            rouse: Signal::default(),
            adopted: Signal::default(),
            on_tick: RefCell::default(),
            closed: Cell::new(false),
        }
    }

    #[inline]
    pub fn era(&self) -> Rc<Era> {
        self.eras.borrow().back().expect("there is always an era").clone()
    }

    pub fn map(&self) -> Rc<Map> {
        self.era().map.clone()
    }

    pub(crate) fn floor(&self, partition: PartitionId) -> Floor {
        self.era().map.partition(partition).floor
    }

    pub(crate) fn next_era(&self, change: impl FnOnce(&mut Era)) {
        let mut era = Era::clone(&self.era());
        change(&mut era);
        era.number = self.era().number + 1;
        era.unchecked = era.find_unchecked(self.witnesses.in_reach());
        self.eras.borrow_mut().push_back(Rc::new(era));
        self.pace_links();
    }

    /// Says that callers wait for this node's steps.
    pub fn become_server(&self) {
        self.may_veto.set(true);
        self.pacer.get_or_init(Pacer::default);
        self.pace_links();
    }

    pub(crate) fn pace_links(&self) {
        let era = self.era();
        let groups = pace::groups(&era.map);
        let boxes = era.map.members().count();
        let pace = |box_id, link: &Link| {
            let group = groups.iter().position(|group| group.contains(box_id));
            let rounds = self.pacer.get().and_then(|it| it.rounds(boxes, group));
            let pace = if self.is_narrow.get() { pace::pace_narrow } else { pace::pace };
            pace(link, boxes, rounds.as_ref());
        };
        era.leases().for_each(|lease| pace(lease.box_id, &lease.link));
        // Beside a box that is out, nearly every round asks a witness-only box too.
        for (&box_id, link) in
            self.witnesses.links.borrow().iter().filter(|it| era.map.member(*it.0).is_none())
        {
            pace(box_id, link);
        }
    }

    /// For each tick. A small pool has no window to pass.
    pub(crate) fn keep_pace(&self, now: Time) {
        let era = self.era();
        if self.pacer.get().is_none() || era.leases.len() <= pace::SMALL_POOL_BOXES {
            return;
        }
        if era.leases().map(|it| it.sent.get()).sum::<u64>() >= pace::SAMPLE_BYTES {
            let is_narrow = pace::is_narrow(era.leases().map(|it| it.sent.take()));
            let is_narrow = is_narrow && std::env::var_os("PPOOL_NEVER_NARROW").is_none();
            if self.is_narrow.replace(is_narrow) != is_narrow {
                self.pace_links();
            }
        }
        era.leases().filter(|_| self.is_narrow.get()).for_each(|lease| pace::hasten(&lease.link, now));
    }

    /// Takes a map that a majority of the boxes holds, if it is newer than the one that the node has. Returns whether it has.
    /// A server gives versions, so it takes none in which a floor has fallen. No node takes one that a restore has given up.
    pub fn adopt(&self, map: Map) -> bool {
        let is_newer = map.pool() == self.geometry.pool()
            && map.history >= self.era().map.history
            && map.version > self.era().map.version
            && !(self.may_veto.get() && map.floor_to_pass(&self.map()).is_some());
        if is_newer {
            self.next_era(|era| {
                *era = Era { claims: era.claims, ..Era::new(map, std::mem::take(&mut era.leases)) }
            });
            self.note_busy();
            self.adopted.raise();
        }
        is_newer
    }

    /// Until the next map, its steps leave out an incoming replica whose `pass` has been vetoed.
    pub(crate) fn do_without_move(&self, partition: PartitionId, pass: Generation) {
        let mut membership = self.map().partition(partition).membership;
        if membership.pass() == Some(pass) {
            membership.give_up(Replica::Incoming);
            self.next_era(|era| {
                Rc::make_mut(&mut era.groups)[partition.0 as usize] = Group::new(&membership, 0)
            });
        }
    }

    /// Ends when the node has taken a newer map than it has now.
    pub fn next_map(&self) -> impl Future<Output = ()> {
        self.adopted.next()
    }

    /// Tells each box the epoch of the oldest era in which a step may still be using its lease.
    pub(crate) fn acknowledge_epochs(&self) {
        let current = self.era();
        let mut eras = self.eras.borrow_mut();
        eras.retain(|era| Rc::strong_count(era) > 1);
        for (lease, epoch) in current.leases.iter().flatten() {
            if lease.acknowledged.get() < *epoch {
                let uses = eras.iter().filter_map(|era| era.leases.get(lease.box_id.index())?.as_ref());
                let oldest = uses.filter(|(used, _)| Rc::ptr_eq(used, lease)).map(|&(_, epoch)| epoch).min();
                lease.acknowledge(oldest.unwrap_or(*epoch));
            }
        }
    }

    /// Has `action` run at each tick, and once more with [`Time::MAX`] when the node closes.
    pub fn on_tick(&self, action: impl Fn(Time) -> bool + 'static) {
        self.on_tick.replace(Some(Box::new(action)));
    }

    /// Keeps the ticks coming at their full rate.
    #[inline]
    pub fn note_busy(&self) {
        if !self.busy.replace(true) {
            self.rouse.raise();
        }
    }

    /// Returns when a step that begins now, for a call with this deadline, must end.
    #[inline]
    pub fn begin_step(&self, deadline: Time) -> Time {
        self.note_busy();
        let context = &self.context;
        deadline.min(
            context.tick_at.get()
                + context.timing.step_limit.max(context.round_trip.get() * STEP_ROUND_TRIPS),
        )
    }

    pub fn stats(&self) -> Stats {
        self.era().leases().for_each(|lease| lease.count_traffic());
        *self.context.stats()
    }

    pub fn is_closed(&self) -> bool {
        self.closed.get()
    }

    /// Hangs up on every box, and ends the node's tasks.
    pub fn close(&self) {
        self.closed.set(true);
        self.era().leases().for_each(|lease| lease.close());
        self.rouse.raise();
        self.witnesses.changed.raise();
    }
}
