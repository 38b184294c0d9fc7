//! A node's lease on one box: a connection, a slot in the lease table, and the segments held under it.
//!
//! A lease ends with its connection, and the next one starts with nothing. All that it changes travels on that
//! connection. An acknowledgement and the return of a segment each follow a fence, so that they cannot overtake a swap.
//!
//! On a disk a swap holds up its connection for two syncs. So there a lease has a second connection, with the
//! same pass, for the reads of its steps. Such a read may overtake a swap that has not been answered. That is
//! harmless: it sees what another server could have seen, and a swap that rests on it is judged by its CAS.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use fabric::wire::{SCRATCH, lease_address};
use fabric::{Flush, Link, Pass, Stub, Ticket, Time};
use layout::{BoxId, Epoch, Notice, Plan, Scratch};

use crate::clock;
use crate::context::Context;
use crate::node::heap::Heap;
use crate::node::slowness::{Delay, Limits, Slowness};
use crate::node::standing::Standing;
use crate::signal::Signal;

/// A late frame is forgotten after this long.
const LAG_MEMORY: Duration = Duration::from_secs(10);

pub struct Lease {
    pub link: Rc<Link>,
    /// The second connection to a box on a disk.
    reader: Option<Link>,
    pub box_id: BoxId,
    pub pass: Pass,
    pub plan: Plan,
    pub(crate) scratch: Scratch,
    pub(crate) context: Rc<Context>,
    pub(crate) heap: RefCell<Heap>,
    /// How many of the mender's jobs hold segments under it that are not in its heap, as for a larger index.
    pub holdings: Cell<u32>,
    /// The box has been seen with the copies of its commit notes: see [`Scratch::notes_refilled`].
    pub has_refilled_notes: Cell<bool>,
    pub(crate) refilled: Signal,
    /// What meta had found in use on the box, at the last refill. 0 if no meta has said.
    pub(crate) used_bytes: Cell<u64>,
    pub(crate) ended: Signal,
    pub(crate) acknowledged: Cell<Epoch>,
    pub(crate) notice: NoticeWatch,
    /// A task is finding out which map goes with a new epoch.
    pub(crate) following: Cell<bool>,
    /// A swap has been sent since the box was last told so, and when that was.
    pub(crate) has_swapped: Cell<bool>,
    pub(crate) standing: Standing,
    /// The last read of the table of clocks that has been asked for, and the last that has been noted.
    clocks: RefCell<[Stub; 2]>,
    told_at: Cell<Time>,
    slow_round_trip: Cell<Duration>,
    /// The silence at the last tick.
    silence: Cell<Duration>,
    /// The longest silence that has lately ended in an answer, and when it did.
    lag: Cell<(Duration, Time)>,
    judged_at: Cell<Time>,
    lateness: Cell<Option<Duration>>,
    /// No silence counts from before this.
    excused_until: Cell<Time>,
    slowness: Cell<Slowness>,
    nudge_at: Cell<Time>,
}

impl AsRef<Link> for Lease {
    fn as_ref(&self) -> &Link {
        &self.link
    }
}

impl Lease {
    pub(crate) fn new(
        context: Rc<Context>,
        link: Rc<Link>,
        reader: Option<Link>,
        box_id: BoxId,
        pass: Pass,
        plan: Plan,
    ) -> Lease {
        Lease {
            scratch: Scratch::of(link.greeting()),
            slow_round_trip: Cell::new(link.last_reply().1),
            link,
            reader,
            box_id,
            pass,
            plan,
            context,
            heap: RefCell::default(),
            holdings: Cell::new(0),
            has_refilled_notes: Cell::new(false),
            refilled: Signal::default(),
            used_bytes: Cell::default(),
            ended: Signal::default(),
            acknowledged: Cell::default(),
            notice: Default::default(),
            following: Cell::new(false),
            has_swapped: Cell::new(false),
            standing: Standing::default(),
            clocks: RefCell::default(),
            told_at: Cell::default(),
            silence: Cell::default(),
            lag: Cell::default(),
            judged_at: Cell::default(),
            lateness: Cell::new(None),
            excused_until: Cell::default(),
            slowness: Cell::default(),
            nudge_at: Cell::new(Time::MAX),
        }
    }

    /// The connection for the reads of a step or a get. They keep their order among themselves.
    #[inline]
    pub fn reader(&self) -> &Link {
        self.reader.as_ref().unwrap_or(&self.link)
    }

    #[inline]
    pub(crate) fn links(&self) -> impl Iterator<Item = &Link> {
        std::iter::once(&*self.link).chain(&self.reader)
    }

    pub(crate) fn close(&self) {
        self.links().for_each(Link::close);
        self.standing.nudge();
    }

    pub(crate) fn is_revoked(&self) -> bool {
        self.links()
            .any(|link| link.broken() == Some(fabric::Broken::Refused(fabric::wire::Refusal::Revoked)))
    }

    /// How late the box is, if it is suspect.
    #[inline]
    pub fn lateness(&self) -> Option<Duration> {
        self.lateness.get()
    }

    /// Connected, and not suspect.
    #[inline]
    pub fn is_prompt(&self) -> bool {
        self.lateness().is_none() && self.link.broken().is_none()
    }

    #[inline]
    pub(crate) fn delay(&self) -> Delay {
        if self.lateness().is_some() { Delay::Suspect } else { self.slowness.get().delay() }
    }

    /// The box is so much later than the others that new calls had better do without it.
    #[inline]
    pub fn is_slow(&self) -> bool {
        self.delay() >= Delay::Slow
    }

    pub(crate) fn slow_round_trip(&self) -> Duration {
        self.slow_round_trip.get()
    }

    /// The longest that a frame has lately been kept waiting, and then been answered. It fades with time.
    pub(crate) fn lag(&self, now: Time) -> Duration {
        let (lag, seen_at) = self.lag.get();
        if lag.is_zero() {
            return lag;
        }
        lag.mul_f64(1.0 - (now - seen_at).div_duration_f64(LAG_MEMORY).min(1.0))
    }

    fn note_silence(&self, now: Time, silence: Duration) {
        let before = self.silence.replace(silence);
        if silence < before && before > self.lag(now) {
            self.lag.set((before.min(self.context.timing.step_limit / 2), now));
        }
    }

    /// Asks for those who wait on this box to be woken at `time`, answer or not.
    #[inline]
    pub fn nudge_by(&self, time: Time) {
        self.nudge_at.set(self.nudge_at.get().min(time));
    }

    pub(crate) fn nudge_if_due(&self, now: Time) {
        if self.lateness().is_some() || self.nudge_at.get() <= now {
            self.nudge_at.set(Time::MAX);
            self.links().for_each(Link::nudge);
            self.refilled.raise();
            self.standing.nudge();
        }
    }

    /// An acknowledgement overtakes no verb, not even a read that nobody waits for any more.
    pub(crate) fn acknowledge(self: &Rc<Self>, epoch: Epoch) {
        if self.acknowledged.replace(epoch) == epoch {
            return;
        }
        let Some(reader) = &self.reader else { return self.write_acknowledgement(epoch) };
        let (last_read, lease) = (reader.read(SCRATCH, 0, Flush::No), self.clone());
        self.context.host.spawn(Box::pin(async move {
            // A later epoch has a task of its own.
            if last_read.await.is_ok() && lease.acknowledged.get() == epoch {
                lease.write_acknowledgement(epoch);
            }
        }));
    }

    fn write_acknowledgement(&self, epoch: Epoch) {
        self.link.fence();
        self.link.write(lease_address(self.pass.slot) + 8, &epoch.0.to_le_bytes(), Flush::No);
    }

    /// Keeps the box from being taken for quiet: see [`Scratch::written`].
    pub(crate) fn tell_of_swaps(&self, now: Time) {
        if now >= self.told_at.get() + self.context.timing.idle_poll_every && self.has_swapped.take() {
            self.told_at.set(now);
            let notice = self.pass.key.wrapping_add(now.as_nanos() as u64);
            self.link.write(Scratch::of(self.link.greeting()).written, &notice.to_le_bytes(), Flush::No);
        }
    }

    /// Reads the box's table of clocks. The calls of one frame share that read.
    pub fn ask_for_clocks(&self) -> Ticket {
        let [asked, _] = &mut *self.clocks.borrow_mut();
        let ticket = self.link.ticket_if_unsent(asked).unwrap_or_else(|| clock::ask_for_table(&self.link));
        *asked = ticket.stub();
        ticket
    }

    /// Tells the node's clock of the answer, once.
    pub(crate) fn note_clocks(&self, ticket: &Ticket) {
        let [_, noted] = &mut *self.clocks.borrow_mut();
        if let Some(Ok(table)) = ticket.peek().filter(|_| !ticket.is(noted)) {
            *noted = ticket.stub();
            self.context.clock.note_table(table);
        }
    }

    /// Asks the mender to double the index until it has `level`. It listens if two boxes say so.
    pub fn ask_for_level(&self, level: u8) {
        self.link.write(
            Scratch::of(self.link.greeting()).level_wanted,
            &u64::from(level).to_le_bytes(),
            Flush::No,
        );
        // The mender of a quiet pool does not look.
        self.has_swapped.set(true);
    }

    /// Follows the slow round trips, and is not carried away by one.
    pub(crate) fn note_round_trip(&self) {
        let (heard_at, round_trip) = self.link.last_reply();
        if self.judged_at.replace(heard_at) != heard_at {
            let slow = self.slow_round_trip.get();
            let capped = round_trip.min(slow * 4 + self.context.timing.tick);
            let next = if capped > slow { slow + (capped - slow) / 4 } else { slow - (slow - capped) / 32 };
            self.slow_round_trip.set(next);
        }
    }

    /// The node has not been running for so long, up to `now`. Its frames may not even have left meanwhile.
    pub(crate) fn excuse(&self, stall: Duration, now: Time) {
        if let Some(since) = self.links().filter_map(Link::waiting_since).min() {
            self.excused_until.update(|until| (until.max(since) + stall).min(now));
        }
    }

    /// How long the box has kept its last frame, or is keeping one.
    pub(crate) fn wait(&self, now: Time) -> Duration {
        self.silence_at(now).max(self.reader().last_reply().1)
    }

    fn silence_at(&self, now: Time) -> Duration {
        let since = self.links().filter_map(Link::waiting_since).min();
        since.map_or(Duration::ZERO, |since| now.saturating_sub(since.max(self.excused_until.get())))
    }

    /// Compares the box with the `usual` [wait](Lease::wait) for one. Most have answered a frame that was sent at `answered`.
    /// A disk's syncs are too uneven to go by.
    pub(crate) fn judge_speed(&self, now: Time, usual: Duration, answered: Time) {
        if self.reader.is_some() {
            return;
        }
        let (context, before) = (&self.context, self.slowness.get());
        let limits = Limits::new(usual.max(context.round_trip.get()), &context.timing);
        let slowness =
            before.after(self.link.last_reply(), self.silence_at(now), self.silence_at(answered), limits);
        self.slowness.set(slowness);
        if slowness.delay() > before.delay() {
            context.stats().found_slow += u64::from(slowness.delay() == Delay::Slow);
            self.nudge_by(now);
        }
    }

    /// A box is suspect from when it keeps a frame waiting too long, until it answers one promptly. While most boxes have just
    /// been half as late, it is this node or its network that is slow: `others` is what their last replies have taken.
    /// Two of its [partners](crate::node::partners) usually take a `crowded` round trip.
    pub(crate) fn judge(&self, now: Time, others: Duration, crowded: Duration) {
        let timing = &self.context.timing;
        let (_, round_trip) = self.link.last_reply();
        let silence_of =
            |link: &Link| link.waiting_since().map_or(Duration::ZERO, |since| now.saturating_sub(since));
        let silence = self.silence_at(now);
        self.note_silence(now, silence);
        let limit = self.context.patience().max((crowded * 4).min(timing.step_limit / 2));
        let own = crate::node::pace::knob("OWN", 0) as u32;
        let limit = limit.max((self.slow_round_trip.get() * own).min(timing.step_limit / 2));
        let lateness = silence.max(round_trip);
        if self.lateness().is_some() {
            self.lateness.set(Some(lateness).filter(|&lateness| lateness > limit * 3 / 4));
        } else if silence > limit.max((others * 2).min(timing.step_limit / 2)) {
            self.context.stats().suspicions += 1;
            self.lateness.set(Some(lateness));
        }
        let is_dead = |link: &Link| {
            silence_of(link).min(now.saturating_sub(link.last_reply().0)) > timing.hang_up_after
        };
        if self.links().any(is_dead) {
            self.close();
        }
    }

    /// Adds the link's traffic to the node's counters.
    pub(crate) fn count_traffic(&self) {
        let mut stats = self.context.stats();
        for traffic in self.links().map(Link::take_traffic) {
            stats.exchanges += traffic.exchanges;
            stats.bytes_sent += traffic.bytes_sent;
            stats.bytes_received += traffic.bytes_received;
            stats.card_verbs += traffic.card_verbs;
            stats.card_atomics += traffic.card_atomics;
            stats.card_round_trips += traffic.card_round_trips;
        }
    }
}

/// What a lease knows of its box's notice.
#[derive(Default)]
pub(crate) struct NoticeWatch {
    /// It was read after the latest epoch that the node has taken.
    pub shown: Cell<Notice>,
    pub last: Cell<Option<Sighting>>,
    pub due_at: Cell<Time>,
}

#[derive(Clone, Copy)]
pub(crate) struct Sighting {
    pub notice: Notice,
    /// When this very beat was first seen.
    pub since: Time,
    /// The room for puts when its cut was first seen.
    pub first_room_bytes: Option<u64>,
}
