//! One attempt at an operation on one bucket: which replicas it can reach, and how long it waits for them.
//!
//! A step uses one map and only the leases held when it began. While it lives, its node acknowledges no
//! later epoch, so nothing that it has seen a pointer to is reused. It has a deadline and never waits for
//! space, or it would hold up the very sweep that it waits for.

pub(crate) mod ahead;
pub mod bulk;
pub(crate) mod claim;
pub mod cut;
pub(crate) mod fetch;
pub(crate) mod haul;
pub(crate) mod inherit;
pub(crate) mod note_word;
pub(crate) mod place;
pub(crate) mod restore;
pub(crate) mod swap;
pub(crate) mod voucher;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{self, Poll};
use std::time::Duration;

use bytes::Bytes;
use fabric::{Ticket, Time};
use layout::{Blob, BoxId, Bucket, CommitNote, Entry, Geometry, Header, Map, Partition, Slot, Summary};
use protocol::{
    Answer, Copies, Generation, Group, Heard, Note, PerReplica, Rank, Replica, ReplicaSet, Stuck,
};
use smallvec::SmallVec;

use crate::context::Context;
use crate::node::heap::Demand;
use crate::node::lease::Lease;
use crate::node::{Era, Node};

/// Why a step stopped short.
#[derive(Clone)]
pub enum Fault {
    /// A replica that was needed is gone, suspect, or did not answer by the deadline.
    Silent,
    /// A quorum has answered, but another box has just revoked its lease, and will soon give a new one.
    Revoked,
    Damaged,
    /// Somebody else changed the bucket first.
    Raced,
    /// See [`Stuck::OldMap`].
    OldMap,
    /// The bucket is a child that does not have its keys yet.
    Unborn,
    NoSpace {
        replica: Replica,
        lease: Rc<Lease>,
        demand: Demand,
    },
}

impl From<Stuck> for Fault {
    fn from(stuck: Stuck) -> Fault {
        match stuck {
            Stuck::NoQuorum => Fault::Silent,
            Stuck::OldMap => Fault::OldMap,
            Stuck::Overtaken => Fault::Raced,
        }
    }
}

/// The way to one replica's slot.
#[derive(Clone)]
pub struct Route {
    pub lease: Rc<Lease>,
    pub address: u64,
}

/// A record's header, and whatever was read along with it.
#[derive(Default)]
pub struct Record {
    pub header: Header,
    pub(crate) address: u64,
    pub(crate) bytes: Bytes,
}

/// Values that have been checked or newly made, each with an entry that stands for it.
pub type Blobs = SmallVec<[(Entry, Blob); 1]>;

/// What a step has read of one replica's commit note.
#[derive(Clone, Copy, Default)]
pub(crate) struct Words {
    pub durable: CommitNote,
    pub volatile: Option<CommitNote>,
    pub is_refilled: bool,
}

impl Words {
    #[inline]
    pub fn is_blank(&self) -> bool {
        self.durable == CommitNote::default() && self.volatile.is_none_or(|it| it == CommitNote::default())
    }

    pub fn decode(self, geometry: &Geometry, bucket: Bucket, generation: Generation, near: Rank) -> Copies {
        self.map(note_word::decoder(geometry, bucket, generation, near))
    }

    fn map(self, mut decode: impl FnMut(CommitNote) -> Note) -> Copies {
        Copies {
            durable: decode(self.durable),
            volatile: self.volatile.map(decode),
            is_refilled: self.is_refilled,
        }
    }
}

/// What a step has seen of one replica.
#[derive(Default)]
pub(crate) struct Sight {
    pub slot: Slot,
    pub summary: Option<Summary>,
    pub record: Option<Rc<Record>>,
    /// Few steps read them.
    pub words: Option<Box<Words>>,
    pub slot_asked: Option<Ticket>,
    pub record_asked: Option<Ticket>,
}

pub struct Step {
    pub bucket: Bucket,
    pub blobs: RefCell<Blobs>,
    pub(crate) haul: RefCell<Haul>,
    pub(crate) node: Rc<Node>,
    era: Rc<Era>,
    deadline: Time,
    began: Time,
    /// That of the operation, which may take more steps.
    last_deadline: Time,
    /// When the operation's first step began.
    pub(crate) first_began: Time,
    /// When the operation began to wait for a slow box that it would rather do without.
    pub(crate) waits_since: Cell<Option<Time>>,
    routes: PerReplica<Option<Route>>,
    /// Replicas that earlier steps have found damaged. It has no route to them.
    pub(crate) damaged_before: ReplicaSet,
    /// See [`Evidence::passed`](protocol::Evidence::passed).
    pub(crate) passed: Cell<ReplicaSet>,
    /// Replicas that have no room. They are heard, but not swapped.
    roomless: Cell<ReplicaSet>,
    /// Replicas that are waited for even if their box is suspect.
    insisted_on: Cell<ReplicaSet>,
    given_up: Cell<ReplicaSet>,
    pub(crate) has_inherited: Cell<bool>,
    /// It may end as [`Fault::Revoked`], for its operation has the time for another step.
    pub(crate) awaits_leases: bool,
    /// It has seen that a primary gave one rank twice.
    pub(crate) has_met_twin: Cell<bool>,
    /// It has heard a folded head without the words that go with it.
    pub(crate) has_bare_fold: Cell<bool>,
    /// The replicas whose folded head was disowned, while an answer that may bear it out is on its way.
    pub(crate) doubted_folds: Cell<ReplicaSet>,
    /// The replicas on which the bucket's child is known to be born.
    pub(crate) has_born_child: Cell<ReplicaSet>,
    heard: RefCell<Heard>,
    pub(crate) sights: RefCell<PerReplica<Sight>>,
}

/// What a step knows of its large reads.
#[derive(Default)]
pub struct Haul {
    /// One of them has got no answer in time, in this step or an earlier one.
    pub(crate) is_slow: bool,
    /// No caller waits, so they begin small.
    pub(crate) is_wary: bool,
    /// The blobs that were found sound, by box and address.
    pub(crate) checked: Vec<(BoxId, Entry)>,
    pub(crate) ahead: Option<Box<crate::step::ahead::Ahead>>,
    /// Between two steps, the blobs.
    pub(crate) blobs: Blobs,
}

impl Step {
    /// A step on the bucket's replicas that are not `left_out`, under the boots that the map names.
    #[inline]
    pub(crate) fn begin(
        node: &Rc<Node>,
        era: Rc<Era>,
        bucket: Bucket,
        deadline: Time,
        left_out: ReplicaSet,
        roomless: ReplicaSet,
    ) -> Step {
        let partition = era.map.partition(bucket.partition);
        let group = era.group(bucket);
        // A restore may have undone the doubling that added the bucket. Its slots are then part of the heap.
        let left_out = if era.map.contains(bucket) { left_out } else { ReplicaSet::ALL };
        let route = |replica| {
            let site =
                partition.site(replica).filter(|_| group.members().minus(left_out).contains(replica))?;
            let lease = era.lease(site.box_id)?;
            Some(Route { lease: lease.clone(), address: lease.plan.slot(site.array, bucket.index) })
        };
        let began = node.context.host.now();
        Step {
            bucket,
            blobs: RefCell::default(),
            haul: RefCell::default(),
            node: node.clone(),
            deadline: node.begin_step(deadline),
            began,
            first_began: began,
            waits_since: Cell::new(None),
            damaged_before: ReplicaSet::EMPTY,
            passed: Cell::default(),
            last_deadline: deadline,
            routes: PerReplica(Replica::ALL.map(route)),
            roomless: roomless.into(),
            insisted_on: Cell::default(),
            given_up: Cell::default(),
            has_inherited: Cell::new(false),
            awaits_leases: false,
            has_met_twin: Cell::new(false),
            has_bare_fold: Cell::new(false),
            doubted_folds: Cell::new(ReplicaSet::EMPTY),
            has_born_child: Cell::default(),
            heard: RefCell::new(Heard::new(group)),
            sights: RefCell::default(),
            era,
        }
    }

    /// A step on another bucket, which ends when this one does. On another floor it reaches no replica.
    pub fn beside(&self, bucket: Bucket) -> Step {
        let has_lapsed = self.node.floor(bucket.partition) != self.map().partition(bucket.partition).floor;
        let left_out = if has_lapsed { ReplicaSet::ALL } else { ReplicaSet::EMPTY };
        Step::begin(&self.node, self.node.era(), bucket, self.deadline, left_out, ReplicaSet::EMPTY)
    }

    /// That of the whole operation.
    pub fn last_deadline(&self) -> Time {
        self.last_deadline
    }

    /// Whether the operation has the time for `count` more steps, if they take as long as this one has so far.
    pub fn leaves_time_for(&self, count: u32) -> bool {
        let now = self.context().host.now();
        now + (now - self.began) * count <= self.last_deadline
    }

    pub(crate) fn time_left(&self) -> Duration {
        self.deadline.saturating_sub(self.context().host.now())
    }

    pub(crate) fn begin_waiting(&self) {
        self.waits_since.update(|since| since.or(Some(self.context().host.now())));
    }

    /// How long it is until a box is out: silent for a quarter of the operation's time. One that answers each frame just
    /// in time would take all of that time, so the operation's own wait counts as silence too.
    pub(crate) fn time_to_wait_for(&self, lease: &Lease) -> Duration {
        self.time_to_wait_after(lease.lateness())
    }

    /// The same for a box that has been silent for so long.
    pub(crate) fn time_to_wait_after(&self, silence: Option<Duration>) -> Duration {
        let waited = self.waits_since.get().map(|since| self.context().host.now() - since);
        let silence = waited.max(silence).unwrap_or_default();
        (self.last_deadline.saturating_sub(self.first_began) / 4).saturating_sub(silence)
    }

    pub fn node(&self) -> &Rc<Node> {
        &self.node
    }

    pub fn era(&self) -> &Rc<Era> {
        &self.era
    }

    pub fn map(&self) -> &Map {
        &self.era.map
    }

    pub fn partition(&self) -> &Partition {
        self.era.map.partition(self.bucket.partition)
    }

    /// Whether a state of the step's bucket, which has this rank and this mark, is that of an unborn child.
    #[inline]
    pub fn is_unborn(&self, rank: Rank, is_marked: bool) -> bool {
        self.partition().growth.is_unborn(rank, is_marked) && self.map().parent(self.bucket).is_some()
    }

    /// Whether a write on top of the state at `rank` must leave out its keys: see [`protocol::Growth::is_before_doubling`].
    #[inline]
    pub fn is_void(&self, rank: Rank) -> bool {
        self.is_unborn(rank, false)
    }

    /// Whether an entry's key belongs in the step's bucket. A parent still has others, until it has shed them.
    #[inline]
    pub fn is_home_of(&self, entry: &Entry) -> bool {
        self.geometry().index_of(self.partition().growth.level(), entry) == self.bucket.index
    }

    /// Whether an entry is of a key that a child has taken, and that any write may therefore drop.
    #[inline]
    pub fn is_left_over(&self, entry: &Entry) -> bool {
        let growth = self.partition().growth;
        growth.level() > 0 && !growth.is_splitting() && !self.is_home_of(entry)
    }

    #[inline]
    pub fn geometry(&self) -> &Geometry {
        &self.node.geometry
    }

    #[inline]
    pub fn context(&self) -> &Context {
        &self.node.context
    }

    #[inline]
    pub fn group(&self) -> Group {
        self.heard.borrow().group
    }

    /// What the protocol decides by, as it is now.
    #[inline]
    pub fn heard(&self) -> Heard {
        *self.heard.borrow()
    }

    /// Asks the same one question, without the copy.
    #[inline]
    pub fn judge<T>(&self, question: impl FnOnce(&Heard) -> T) -> T {
        question(&self.heard.borrow())
    }

    /// The slot as it was last read, sound or not.
    #[inline]
    pub fn slot(&self, replica: Replica) -> Slot {
        self.sights.borrow()[replica].slot
    }

    /// `None` unless the replica has been heard and is sound.
    #[inline]
    pub fn summary(&self, replica: Replica) -> Option<Summary> {
        self.sights.borrow()[replica].summary
    }

    /// A replica's commit note, if it has been read.
    #[inline]
    pub(crate) fn words(&self, replica: Replica) -> Option<Words> {
        self.sights.borrow()[replica].words.as_deref().copied()
    }

    pub(crate) fn note_words(&self, replica: Replica, words: Words) {
        self.sights.borrow_mut()[replica].words = Some(Box::new(words));
    }

    #[inline]
    pub(crate) fn is_damaged(&self, replica: Replica) -> bool {
        matches!(self.heard.borrow().answers[replica], Answer::Damaged(_) | Answer::Quarantined(_))
    }

    #[inline]
    pub(crate) fn note_summary(&self, replica: Replica, summary: Option<Summary>) {
        self.sights.borrow_mut()[replica].summary = summary;
        self.heard.borrow_mut().answers[replica] =
            summary.map_or(Answer::Silent, |it| Answer::Sound(it.vote));
    }

    /// A replica that has been found damaged stays so for the rest of the step, unless the step mends it.
    pub(crate) fn note_damage(&self, replica: Replica, answer: Answer) {
        let answer = answer.without_noise(self.group().generation());
        self.sights.borrow_mut()[replica].summary = None;
        self.heard.borrow_mut().answers[replica] = answer;
    }

    /// Makes a replica count as unheard again.
    pub(crate) fn forget(&self, replica: Replica) {
        self.sights.borrow_mut()[replica] = Sight::default();
        self.heard.borrow_mut().answers[replica] = Answer::Silent;
    }

    #[inline]
    pub fn route(&self, replica: Replica) -> Result<&Route, Fault> {
        let works =
            |route: &&Route| !self.given_up.get().contains(replica) && route.lease.link.broken().is_none();
        self.routes[replica].as_ref().filter(works).ok_or(Fault::Silent)
    }

    /// The lease on a replica's box if its connection works, though the step may have given up on it.
    pub(crate) fn connection(&self, replica: Replica) -> Option<&Lease> {
        self.routes[replica].as_ref().map(|route| &*route.lease).filter(|lease| lease.link.broken().is_none())
    }

    /// Fails if a box has revoked one of the step's leases. That box is up, so nothing may be decided without it yet.
    #[inline]
    pub(crate) fn require_leases(&self) -> Result<(), Fault> {
        let is_revoked = |route: &Route| route.lease.is_revoked();
        let waits = self.awaits_leases && self.routes.0.iter().flatten().any(is_revoked);
        if waits { Err(Fault::Revoked) } else { Ok(()) }
    }

    /// The same for a box that had revoked its lease before the step began, and is about to give another.
    pub fn require_coming_leases(&self) -> Result<(), Fault> {
        let is_coming = |(_, site): (_, layout::Site)| self.node.expects_lease(self.era(), site.box_id);
        if self.awaits_leases && self.partition().replicas().any(is_coming) {
            Err(Fault::Revoked)
        } else {
            Ok(())
        }
    }

    /// The replicas that there is still a route to.
    #[inline]
    pub fn reachable(&self) -> ReplicaSet {
        ReplicaSet::of(|replica| self.route(replica).is_ok())
    }

    /// Makes the step wait for these replicas, however slow their boxes are.
    pub fn insist_on(&self, replicas: ReplicaSet) {
        self.insisted_on.set(replicas);
    }

    pub(crate) fn insist_also_on(&self, replicas: ReplicaSet) {
        self.insisted_on.update(|so_far| so_far | replicas);
    }

    pub(crate) fn stop_insisting_on(&self, replicas: ReplicaSet) {
        self.insisted_on.update(|so_far| so_far.minus(replicas));
    }

    /// Takes up again replicas that it has given up on because they were late.
    pub(crate) fn take_back(&self, replicas: ReplicaSet) {
        self.given_up.update(|given_up| given_up.minus(replicas));
    }

    /// The replicas that are worth sending to. The latest suspect, or else a slow box, is left out if the others can be a quorum.
    #[inline]
    pub fn willing(&self) -> ReplicaSet {
        let reachable = self.reachable();
        let lateness = |replica| Some((self.routes[replica].as_ref()?.lease.lateness()?, replica));
        let Some((_, latest)) = reachable.minus(self.insisted_on.get()).iter().filter_map(lateness).max()
        else {
            return self.without_slow(reachable);
        };
        let others = reachable.without(latest);
        let useless = self.judge(Heard::damaged) | self.roomless.get();
        if self.group().is_quorum(others.minus(useless)) && !self.are_equally_late() {
            others
        } else {
            reachable
        }
    }

    /// What has been sent to a [slow](Lease::is_slow) box is still waited for, so to leave it out puts no write in doubt.
    #[inline]
    fn without_slow(&self, reachable: ReplicaSet) -> ReplicaSet {
        let slow = ReplicaSet::of(|it| self.routes[it].as_ref().is_some_and(|route| route.lease.is_slow()));
        if slow.len() != 1 || !self.group().is_whole() || self.insisted_on.get().includes(slow) {
            return reachable;
        }
        let (others, useless) = (reachable.minus(slow), self.judge(Heard::damaged) | self.roomless.get());
        if self.group().is_quorum(others.minus(useless)) { others } else { reachable }
    }

    /// Whether every box in reach is suspect, and none is twice as late as another. The node or its network is then what is
    /// slow, and to do without a replica would only add work.
    pub(crate) fn are_equally_late(&self) -> bool {
        let each = self
            .reachable()
            .iter()
            .map(|it| self.routes[it].as_ref().and_then(|route| route.lease.lateness()));
        each.clone().min().flatten().zip(each.max().flatten()).is_some_and(|(least, most)| most < least * 2)
    }

    /// The replicas that the step may swap in the course of agreement.
    #[inline]
    pub fn usable(&self) -> ReplicaSet {
        self.willing().minus(self.roomless.get()).minus(self.judge(Heard::damaged))
    }

    /// Whether the box of one of `replicas` had no room for a put when it was last searched.
    #[inline]
    pub fn is_short_on(&self, replicas: ReplicaSet) -> bool {
        replicas.iter().any(|replica| self.route(replica).is_ok_and(|route| route.lease.is_short()))
    }

    pub(crate) fn skipped(&self) -> ReplicaSet {
        self.roomless.get()
    }

    /// Leaves `replicas` as they are for the rest of the step, for want of room.
    pub(crate) fn skip(&self, replicas: ReplicaSet) {
        self.roomless.update(|roomless| roomless | replicas);
    }

    /// Looks on one of the boxes how far the pool's time has got. A call that rests on the time must, because a
    /// machine that was paused with all its clocks cannot tell by itself.
    pub async fn check_clock(&self) -> Result<(), Fault> {
        self.finish_check_of_clock(None).await
    }

    /// Begins that check.
    pub fn ask_clock(&self) -> Option<(Replica, Ticket)> {
        let replica = self.willing().iter().next()?;
        Some((replica, self.route(replica).ok()?.lease.ask_for_clocks()))
    }

    pub async fn finish_check_of_clock(&self, mut asked: Option<(Replica, Ticket)>) -> Result<(), Fault> {
        while let Some((replica, ticket)) = asked.take().or_else(|| self.ask_clock()) {
            if self.answer(replica, &ticket).await.is_ok()
                && let Some(route) = &self.routes[replica]
            {
                route.lease.note_clocks(&ticket);
                return Ok(());
            }
        }
        Err(Fault::Silent)
    }

    /// Whether its time is up.
    #[inline]
    pub fn is_over(&self) -> bool {
        self.context().tick_at.get() >= self.deadline
    }

    /// Whether `ticket` has its answer. Giving up on it gives up on the replica for the rest of the step.
    #[inline]
    pub(crate) fn poll_answer(
        &self,
        replica: Replica,
        ticket: &Ticket,
        task: &mut task::Context,
    ) -> Poll<Result<(), Fault>> {
        match ticket.peek() {
            Some(Ok(_)) => return Poll::Ready(Ok(())),
            None if self.waits_for(replica) => {
                ticket.subscribe(task.waker());
                return Poll::Pending;
            }
            _ => self.given_up.update(|given_up| given_up.with(replica)),
        }
        Poll::Ready(Err(Fault::Silent))
    }

    /// Whether a replica is still worth waiting for. If so, its lease will nudge its waiters by the deadline.
    #[inline]
    pub(crate) fn waits_for(&self, replica: Replica) -> bool {
        let is_worth_it =
            |route: &&Route| route.lease.lateness().is_none() || self.willing().contains(replica);
        let route = self.route(replica).ok().filter(|route| !self.is_over() && is_worth_it(route));
        route.inspect(|route| route.lease.nudge_by(self.deadline)).is_some()
    }

    /// Waits for the answer to a verb that was sent to `replica`.
    pub async fn answer<'t>(&self, replica: Replica, ticket: &'t Ticket) -> Result<&'t [u8], Fault> {
        poll_fn(|task| self.poll_answer(replica, ticket, task)).await?;
        ticket.peek().and_then(Result::ok).ok_or(Fault::Silent)
    }

    /// The same, as bytes that can be kept.
    pub(crate) async fn shared_answer(&self, replica: Replica, ticket: Ticket) -> Result<Bytes, Fault> {
        let length = self.answer(replica, &ticket).await?.len();
        Ok(ticket.share(0..length))
    }
}
