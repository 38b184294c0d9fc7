//! What all the tasks of one server share.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use fabric::{Host, Time};
use layout::{BoxId, Bucket, Epoch, Geometry, Map, Rank};

use crate::bucket::{HotBuckets, Lanes, Overtaking};
use crate::cache::{self, Cache};
use crate::call::Call;
use crate::lease::{self, Lease, Reach};
use crate::signal::Signal;
use crate::{Config, Error, Stats};

/// One map, and the leases held under it with the epoch that each had seen. A step runs in one era, and an
/// epoch is acknowledged only when no step of an earlier era is left. Counting references tells when.
#[derive(Clone)]
pub struct Era {
    pub number: u64,
    pub map: Rc<Map>,
    pub leases: Vec<Option<(Rc<Lease>, Epoch)>>,
}

impl Era {
    /// The lease on a box, if it is on the boot that the map has let in.
    #[inline]
    pub fn lease(&self, box_id: BoxId) -> Option<&Rc<Lease>> {
        let (lease, _) = self.leases.get(box_id)?.as_ref()?;
        self.map.member(box_id)?.admits(lease.link.greeting().boot).then_some(lease)
    }

    #[inline]
    pub fn cache_key(&self, bucket: Bucket, rank: Rank) -> cache::Key {
        cache::Key { bucket, rank, since: self.since(bucket) }
    }

    /// The latest [`since`](layout::Replica::since) of a bucket's replicas.
    #[inline]
    pub fn since(&self, bucket: Bucket) -> u32 {
        self.map.partitions[bucket.partition as usize].iter().map(|it| it.since).max().unwrap_or(0)
    }
}

/// How many frames may be unanswered on each link. The more boxes a server's verbs are spread over, the
/// emptier its frames are unless they wait, and a network runs out of packets before bytes.
pub fn window(boxes: usize) -> usize {
    match boxes {
        ..6 => usize::MAX,
        6..12 => 2,
        _ => 1,
    }
}

pub struct Node {
    pub host: Rc<dyn Host>,
    pub config: Config,
    pub geometry: Geometry,
    /// Oldest first. The last is the current one.
    pub eras: RefCell<VecDeque<Rc<Era>>>,
    /// The boxes that a task is keeping a lease on, by address.
    pub reach: RefCell<BTreeMap<String, Reach>>,
    pub fetching_map: Cell<bool>,
    pub lanes: Lanes,
    pub hot: HotBuckets,
    pub overtaking: Overtaking,
    pub cache: Cache,
    /// Writes whose deadline the pulse enforces.
    pub calls: RefCell<Vec<Rc<Call>>>,
    pub calls_in_flight: Cell<usize>,
    /// The time of the last pulse.
    pub pulse_at: Cell<Time>,
    /// A step has begun since the last pulse.
    pub busy: Cell<bool>,
    pub rouse: Signal,
    /// A slow round trip to a healthy box.
    pub round_trip: Cell<Duration>,
    /// Batches of other servers' increments that this one has claimed. It claims no more once it is closing.
    pub serving: Cell<usize>,
    pub closing: Cell<bool>,
    pub closed: Cell<bool>,
    stats: RefCell<Stats>,
}

/// A place among the calls in flight.
pub struct Admission<'a>(&'a Node);

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        self.0.calls_in_flight.set(self.0.calls_in_flight.get() - 1);
    }
}

impl Node {
    pub fn start(host: Rc<dyn Host>, config: Config, map: Map) -> Rc<Node> {
        let node = Rc::new(Node {
            geometry: map.geometry,
            eras: RefCell::new([Rc::new(Era { number: 0, map: Rc::new(map), leases: Vec::new() })].into()),
            reach: RefCell::default(),
            fetching_map: Cell::new(false),
            lanes: Lanes::default(),
            hot: HotBuckets::default(),
            overtaking: Overtaking::default(),
            cache: Cache::new(config.cache_bytes),
            calls: RefCell::default(),
            calls_in_flight: Cell::new(0),
            pulse_at: Cell::new(host.now()),
            busy: Cell::new(false),
            rouse: Signal::default(),
            round_trip: Cell::default(),
            serving: Cell::new(0),
            closing: Cell::new(false),
            closed: Cell::new(false),
            stats: RefCell::default(),
            host,
            config,
        });
        lease::keep_all(&node);
        node.host.spawn(Box::pin(crate::pulse::run(node.clone())));
        node
    }

    #[inline]
    pub fn era(&self) -> Rc<Era> {
        self.eras.borrow().back().expect("there is always an era").clone()
    }

    pub fn next_era(&self, change: impl FnOnce(&mut Era)) {
        let mut era = Era::clone(&self.era());
        era.number += 1;
        change(&mut era);
        let window = window(era.map.members().count());
        era.leases.iter().flatten().for_each(|(lease, _)| lease.link.set_window(window));
        self.eras.borrow_mut().push_back(Rc::new(era));
    }

    /// Keeps the highest map that it has seen.
    pub fn adopt(self: &Rc<Node>, map: Map) {
        if map.geometry == self.geometry && map.version > self.era().map.version {
            self.next_era(|era| era.map = Rc::new(map));
            lease::keep_all(self);
        }
    }

    #[inline]
    pub fn stats(&self) -> RefMut<'_, Stats> {
        self.stats.borrow_mut()
    }

    pub fn count_traffic(&self, lease: &Lease) {
        let (traffic, mut stats) = (lease.link.take_traffic(), self.stats());
        stats.exchanges += traffic.exchanges;
        stats.bytes_sent += traffic.bytes_sent;
        stats.bytes_received += traffic.bytes_received;
    }

    #[inline]
    pub fn admit(&self) -> Result<Admission<'_>, Error> {
        if self.calls_in_flight.get() >= self.config.calls_max {
            return Err(Error::Busy);
        }
        self.calls_in_flight.set(self.calls_in_flight.get() + 1);
        Ok(Admission(self))
    }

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
        deadline.min(self.pulse_at.get() + self.config.step_limit.max(self.round_trip.get() * 32))
    }

    /// The silence that makes a box suspect.
    pub fn suspect_after(&self) -> Duration {
        self.config.suspect_after.max(self.round_trip.get() * 4)
    }

    pub fn close(&self) {
        self.closed.set(true);
        self.era().leases.iter().flatten().for_each(|(lease, _)| lease.link.close());
        self.rouse.raise();
    }
}
