//! A speed-up for a server that makes the gets of many callers: a get is a row in a queue, and one task answers all whose
//! value is cached. It is a [`QuickGet`], and gets a task of its own only if it must ask the boxes again.
//!
//! Whatever would need a step is **declined**, and its caller makes an ordinary get. So no get stays here for long.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};

use fabric::{Ticket, Time};
use foldhash::fast::FixedState;
use layout::{BoxId, Bucket, Fingerprint};
use protocol::{Replica, Timeline};
use replica::Era;
use replica::register::{Allowance, Flat, Latest};
use smallvec::SmallVec;

use crate::read::quick_get::{AtHand, QuickGet};
use crate::shared::{Admitted, Shared};
use crate::types::{Found, KEY_BYTES_MAX, Sight};

/// It declines larger values, so a get takes little memory wherever it is.
const VALUE_BYTES_MAX: usize = 8 << 10;

/// A get, as data that can go to another thread.
pub struct Get {
    /// A copy.
    pub key: SmallVec<[u8; 48]>,
    /// It is declined after this.
    pub deadline: Time,
    /// See [`Seen::is_old`]. This is by the clock of the getter's own server.
    pub old_before: Time,
}

/// The answer to a [`Get`].
pub struct Seen {
    /// As from [`Server::find`](crate::Server::find).
    pub found: Found,
    timeline: Timeline,
    /// Its state was known to be committed before [`Get::old_before`].
    pub is_old: bool,
    /// A write of its bucket was under way.
    pub has_met_write: bool,
}

impl Seen {
    /// As from [`Server::sight`](crate::Server::sight).
    pub fn sight(&self) -> Sight {
        self.found.sight(self.timeline)
    }
}

/// A get whose look has been sent.
struct Row<T> {
    caller: T,
    get: Get,
    server: Admitted,
    era: Rc<Era>,
    bucket: Bucket,
    fingerprint: Fingerprint,
    allowance: Allowance,
    slots: [Ticket; 3],
    /// A check of the clock that has gone with the look, and a time before it was sent.
    check: Option<((Replica, Ticket), Time)>,
}

/// Makes gets for callers that are each named by a `T`.
pub struct Getter<T> {
    /// The gets of one lane wait for the same boxes, and so are answered in order.
    lanes: RefCell<Vec<VecDeque<Row<T>>>>,
    lane_of: RefCell<HashMap<[BoxId; 3], usize, FixedState>>,
    /// Outcomes that have come about elsewhere than in [`Getter::answer_some`].
    outcomes: RefCell<Vec<(T, Option<Seen>)>>,
    waker: Cell<Option<Waker>>,
}

impl<T> Default for Getter<T> {
    fn default() -> Getter<T> {
        let (lanes, lane_of, outcomes, waker) = Default::default();
        Getter { lanes, lane_of, outcomes, waker }
    }
}

/// What a look has come to.
enum Looked {
    Answered(Option<Seen>),
    /// The get has more to read. Without a state, a write is under way.
    GoesOn(Option<(Latest, AtHand)>),
}

impl<T: Copy + 'static> Getter<T> {
    pub(crate) fn ask(&self, shared: &Rc<Shared>, get: Get, caller: T) {
        if self.send_look(shared, get, caller).is_none() {
            self.end(caller, None);
        }
    }

    fn send_look(&self, shared: &Rc<Shared>, get: Get, caller: T) -> Option<()> {
        (get.key.len() <= KEY_BYTES_MAX && !shared.knows_of_leaving(&get.key)).then_some(())?;
        let (server, era) = (shared.admit_owned()?, shared.node.era());
        let (bucket, fingerprint) = era.map.locate(&get.key);
        let flat = Flat::begin(&shared.node, &era, bucket, get.deadline)?;
        let allowance = flat.allowance();
        let slots =
            flat.ask(|link, address, length, flush| shared.same_reads.read(link, address, length, flush));
        let check = shared
            .reads_deadlines
            .asks()
            .then(|| (flat.ask_clock(Replica::A), shared.context().tick_at.get()));
        let boxes = [Replica::A, Replica::B, Replica::C].map(|replica| flat.lease(replica).box_id);
        let mut lanes = self.lanes.borrow_mut();
        let lane = *self.lane_of.borrow_mut().entry(boxes).or_insert_with(|| {
            lanes.push(VecDeque::new());
            lanes.len() - 1
        });
        if lanes[lane].is_empty() {
            self.wake();
        }
        lanes[lane].push_back(Row { caller, get, server, era, bucket, fingerprint, allowance, slots, check });
        Some(())
    }

    fn end(&self, caller: T, seen: Option<Seen>) {
        self.outcomes.borrow_mut().push((caller, seen));
        self.wake();
    }

    fn wake(&self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    /// Waits until some gets have ended, and `tell`s their callers: `None` if the get was declined. One task must call
    /// this again and again.
    pub async fn answer_some(self: &Rc<Self>, mut tell: impl FnMut(T, Option<Seen>)) {
        poll_fn(|task| {
            let mut has_told = false;
            let mut tell = |caller, seen| {
                has_told = true;
                tell(caller, seen);
            };
            self.outcomes.borrow_mut().drain(..).for_each(|(caller, seen)| tell(caller, seen));
            for lane in self.lanes.borrow_mut().iter_mut() {
                while let Some(Poll::Ready(looked)) = lane.front().map(|row| row.poll_look(task)) {
                    let row = lane.pop_front().expect("it has just been polled");
                    match looked {
                        Looked::Answered(seen) => tell(row.caller, seen),
                        Looked::GoesOn(known) => self.spawn(row, known),
                    }
                }
            }
            if has_told {
                return Poll::Ready(());
            }
            self.waker.set(Some(task.waker().clone()));
            Poll::Pending
        })
        .await
    }

    fn spawn(self: &Rc<Self>, row: Row<T>, known: Option<(Latest, AtHand)>) {
        let (getter, host) = (self.clone(), row.server.0.context().host.clone());
        host.spawn(Box::pin(async move { getter.end(row.caller, row.go_on(known).await) }));
    }
}

impl<T> Row<T> {
    /// It has all three replicas, so what its first look shows needs no [confirming](Flat::confirm).
    fn flat(&self) -> Option<Flat<'_>> {
        Flat::resume(&self.server.0.node, &self.era, self.bucket, self.allowance)
    }

    fn quick(&self) -> QuickGet<'_> {
        let Row { get, server, era, bucket, fingerprint, .. } = self;
        let (bucket, fingerprint) = (*bucket, *fingerprint);
        QuickGet {
            shared: &server.0,
            era,
            key: &get.key,
            bucket,
            fingerprint,
            shares_reply: false,
            bytes_max: VALUE_BYTES_MAX,
        }
    }

    /// These futures keep nothing from one poll to the next.
    fn poll_look(&self, task: &mut Context) -> Poll<Looked> {
        let declined = Poll::Ready(Looked::Answered(None));
        let Some(mut flat) = self.flat() else { return declined };
        if ready!(pin!(flat.hear(&self.slots)).poll(task)).is_none() {
            return declined;
        }
        if let Some((check, _)) = &self.check
            && ready!(pin!(flat.hear_clock(check.clone())).poll(task)).is_none()
        {
            return declined;
        }
        let Some(latest) = flat.latest() else { return Poll::Ready(Looked::GoesOn(None)) };
        let rank = latest.committed.rank();
        Poll::Ready(match self.quick().at_hand(&flat, &latest) {
            None => Looked::Answered(None),
            Some(AtHand::Absent) => Looked::Answered(self.seen(Found::absent_at(rank), Time::MAX)),
            // The clock must have been checked since the value was read.
            Some(AtHand::Cached(hit))
                if hit.entry.expires_at_ms.is_none()
                    || self.check.as_ref().is_some_and(|&(_, asked_at)| hit.known_at < asked_at) =>
            {
                hit.entry.expires_at_ms.inspect(|_| self.server.0.reads_deadlines.note());
                Looked::Answered(self.seen(Found::present(&hit.entry, hit.value, rank), hit.known_at))
            }
            Some(at_hand) => Looked::GoesOn(Some((latest, at_hand))),
        })
    }

    async fn go_on(&self, known: Option<(Latest, AtHand)>) -> Option<Seen> {
        let (mut flat, quick) = (self.flat()?, self.quick());
        flat.hear(&self.slots).await?;
        let has_met_write = known.is_none();
        let (latest, at_hand) = match known {
            Some(known) => known,
            None => {
                self.server.0.is_busy().then_some(())?;
                let latest = flat.watch(quick.shared_read()).await?;
                let at_hand = quick.at_hand(&flat, &latest)?;
                (latest, at_hand)
            }
        };
        let known_at = if let AtHand::Cached(hit) = &at_hand { hit.known_at } else { Time::MAX };
        Some(Seen { has_met_write, ..self.seen(quick.finish(&mut flat, &latest, at_hand).await?, known_at)? })
    }

    /// `None` if the key may have expired, which takes a write.
    fn seen(&self, found: Found, known_at: Time) -> Option<Seen> {
        let context = self.server.0.context();
        if let Found::Present(item, _) = &found
            && let deadline_ms @ Some(_) = item.expires_at_ms()
        {
            let now = context.clock.now();
            (!now.has_passed(deadline_ms) && !now.is_disputed(deadline_ms)).then_some(())?;
        }
        context.stats().gets += 1;
        Some(Seen {
            found,
            timeline: self.era.map.timeline,
            is_old: known_at < self.get.old_before,
            has_met_write: false,
        })
    }
}
