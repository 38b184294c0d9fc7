//! A post as one of a batch's calls, and the log of the state that the batch makes. [`protocol::post`] decides.

use std::cell::Cell;
use std::rc::Rc;

use fabric::{Flush, Time};
use layout::{Letter, PostLog, Reply, Slip, State};
use protocol::post::{Log, Post, Receipt, Standing};
use replica::{Lease, Step};

use super::order::{Order, Outcome};
use crate::shared::Shared;
use crate::update::{Change, Update};
use crate::write::call::{Call, Origin};
use crate::write::once;

/// A receipt that is not acknowledged stays for so many states, whatever a clock says.
const KEPT_STATES_MIN: u64 = 64;

pub struct Posted {
    post: Post,
    /// See [`Letter::floor`].
    floor: u64,
    deadline_ms: u64,
    /// The lease slot of its author.
    slot: u32,
    /// Where its reply goes, if it is from a board.
    reply_to: Option<(Rc<Lease>, u64)>,
    pub is_put: bool,
    /// Its call does not end for a lost race.
    pub insists: Cell<bool>,
    /// It is declined if it is still due.
    withdraws: Cell<bool>,
    /// What the last run of its order has come to.
    outcome: Cell<Outcome>,
    /// What the state that its batch has last made or read says of it, and the seq of that.
    standing: Cell<(Standing<Slip>, u64)>,
}

impl Posted {
    /// The call for an order of this server's own `letter`.
    pub fn own(
        shared: &Shared,
        letter: &Letter,
        place: usize,
        slot: u32,
        withdraws: bool,
        deadline: Time,
    ) -> Rc<Call> {
        let (call, is_in_place) =
            Posted::call(shared, letter, place, slot, None, deadline).expect("it wrote it");
        call.posted.iter().for_each(|posted| posted.withdraws.set(withdraws || !is_in_place));
        Rc::new(call)
    }

    /// The call for an order of a `letter` that was read from `cell`. `None` if this server would look for the key elsewhere.
    pub fn read(
        shared: &Shared,
        letter: &Letter,
        place: usize,
        slot: u32,
        cell: (&Rc<Lease>, u64),
    ) -> Option<Rc<Call>> {
        let reply_to = Some((cell.0.clone(), cell.1 + Letter::reply_offset(place) as u64));
        let deadline = shared.host().now() + shared.timeout;
        let (call, is_in_place) = Posted::call(shared, letter, place, slot, reply_to, deadline)?;
        is_in_place.then(|| Rc::new(call))
    }

    fn call(
        shared: &Shared,
        letter: &Letter,
        place: usize,
        slot: u32,
        reply_to: Option<(Rc<Lease>, u64)>,
        deadline: Time,
    ) -> Option<(Call, bool)> {
        let (key, order) = (letter.orders[place].key.clone(), Order::from_layout(&letter.orders[place])?);
        let origin = if reply_to.is_some() { Origin::Mail } else { Origin::Inquiry };
        let posted = Rc::new(Posted {
            post: letter.post(place),
            floor: letter.floor,
            deadline_ms: letter.deadline_ms,
            slot,
            reply_to,
            is_put: matches!(order, Order::Put { .. }),
            insists: Cell::new(false),
            withdraws: Cell::new(false),
            outcome: Cell::new(Outcome::Declined),
            standing: Cell::new((Standing::Unknown, 0)),
        });
        let (noted, named, map) = (posted.clone(), key.clone(), shared.node.map());
        let needs = order.needs();
        let mut change: Change = Box::new(move |update| noted.outcome.set(order.run(update, &named)));
        let (bucket, keys, _) = once::name(shared, &map, [key], origin, &mut change).ok()?;
        let mut call = Call::new(keys, needs, origin, change, deadline);
        (call.began, call.arrived, call.posted) = (shared.host().now(), shared.host().now(), Some(posted));
        call.level.set(map.partition(bucket.partition).growth.level());
        Some((call, bucket == letter.bucket))
    }

    pub fn standing(&self) -> Standing<Slip> {
        self.standing.get().0
    }

    /// Whether its last run has changed its key.
    pub fn is_effective(&self) -> bool {
        self.outcome.get().is_change()
    }

    /// From now on it takes no room but for a receipt, and touches no key.
    pub fn withdraw(&self) {
        self.withdraws.set(true);
    }

    pub fn is_withdrawn(&self) -> bool {
        self.withdraws.get()
    }

    /// Whether its last run has carried it out, though its time is up by now.
    pub fn has_lapsed(&self, shared: &Shared) -> bool {
        self.outcome.get() != Outcome::Declined
            && shared.context().clock.now().has_passed(Some(self.deadline_ms))
    }

    fn judge(&self, step: &Step, seq: u64, log: Option<&PostLog>) -> Standing<Slip> {
        let standing = match self.post.standing(seq, log.map(|it| &it.log)) {
            served @ Standing::Served(_) => served,
            _ if self.floor != step.partition().floor.plus(0) => Standing::Unknown,
            standing => standing,
        };
        self.standing.set((standing, seq));
        standing
    }

    /// Whether `base` decides its fate.
    pub fn is_decided_in(&self, step: &Step, base: &State) -> bool {
        !matches!(self.judge(step, base.rank.seq, base.posts.as_deref()), Standing::Early | Standing::Due)
    }

    /// The state that it was last judged by is committed.
    pub fn reply(&self) {
        if let (Some((lease, address)), (Standing::Served(slip), seq)) = (&self.reply_to, self.standing.get())
        {
            lease.link.write(*address, &Reply { outcome: slip.outcome, seq }.encode(self.post), Flush::No);
        }
    }
}

/// The log of a batch's next state.
pub struct Logbook {
    posts: Option<Box<PostLog>>,
    /// That of the base.
    seq: u64,
    /// Some call needs that state, be it only for its log.
    pub has_changed: bool,
}

impl Logbook {
    #[inline]
    pub fn new(step: &Step, base: &State, acknowledged: &[(u64, u32)]) -> Logbook {
        let (context, seq) = (step.context(), base.rank.seq);
        let mut posts = base.posts.clone();
        if let Some(PostLog { log, .. }) = posts.as_deref_mut() {
            log.drop_acknowledged(seq, |it| acknowledged.binary_search(&(it.pen, it.number)).is_ok());
            let (now_s, kept_s) = (context.unix_s() as u8, context.timing.history_lifetime.as_secs() + 1);
            let age_s = |it: &Receipt<Slip>| now_s.wrapping_sub(it.body.second).cast_signed().unsigned_abs();
            log.forget(|it| seq > it.seq + KEPT_STATES_MIN && u64::from(age_s(it)) > kept_s.min(100));
        }
        Logbook { posts, seq, has_changed: false }
    }

    /// Runs a call that stands for a post, if that is due. Returns whether the call needs the next state.
    pub fn run(
        &mut self,
        step: &Step,
        base: &State,
        update: &mut Update,
        call: &Call,
        change: &mut Change,
    ) -> bool {
        let (posted, context) = (call.posted.as_ref().expect("it is a post"), step.context());
        posted.outcome.set(Outcome::Declined);
        call.grows.set(false);
        if posted.is_decided_in(step, base) {
            return false;
        }
        // To run it now would take a guard.
        if call.origin == Origin::Mail
            && call.needs.minds_deadlines()
            && update.has_new_deadline(call.keys[0].1)
        {
            return false;
        }
        let receipts_max = PostLog::receipts_max(step.geometry());
        let is_due = posted.judge(step, self.seq, self.posts.as_deref()) == Standing::Due;
        if let Some(posts) =
            self.posts.as_mut().filter(|it| is_due && it.log.has_room(posted.post, receipts_max))
        {
            let runs = !posted.is_withdrawn() && !context.clock.now().has_passed(Some(posted.deadline_ms));
            if runs && call.note_run(update, change).is_err() {
                posted.outcome.set(Outcome::Declined);
            }
            posts.used_at_s = context.unix_s();
            let outcome = posted.outcome.get().to_layout();
            let slip = Slip { outcome, slot: posted.slot as u16, second: posts.used_at_s as u8 };
            posts.log.serve(self.seq, posted.post, slip);
            posted.standing.set((Standing::Served(slip), self.seq + 1));
        } else if call.origin == Origin::Mail {
            return false;
        }
        // If its author cannot have a receipt yet, a state at least moves its window on.
        self.has_changed = true;
        true
    }

    /// The next state's log. It lets servers post if one `is_wished` for.
    #[inline]
    pub fn close(mut self, shared: &Shared, is_wished: bool) -> Option<Box<PostLog>> {
        if is_wished {
            let log = self.posts.take().map_or_else(|| Log::open(self.seq), |posts| posts.log);
            self.posts = Some(Box::new(PostLog { log, used_at_s: shared.context().unix_s() }));
        }
        self.posts.filter(|posts| !replica::register::is_spent(shared.context(), posts))
    }
}
