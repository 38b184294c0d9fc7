//! What a call does when it meets an intent, and how a transaction is tidied up. [`protocol::transaction`] has the rules.
//!
//! Everything here may be done by anybody, at any time, and any number of times.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Note, TransactionId, Version};
use protocol::transaction::{Decision, Effect, Look, Verdict};
use protocol::{Fate, Timeline};
use replica::Node;

use crate::config::Config;
use crate::error::Error;
use crate::recall::Recall;
use crate::shared::Shared;
use crate::types::{Found, Sight};
use crate::update::node_cache::NodeCache;
use crate::update::{BLOCKED, CROWDED, LAPSED, MOVED, Needs, Noted, ShortValues, Update};
use crate::write::call::{Origin, Trail};
use crate::write::once::{Terms, once, with_result};

/// The least that a transaction that has intents of its own waits for a younger one. Each may be waiting for the other.
const YOUNGER_ROUND_TRIPS: u32 = 16;
const YOUNGER_COMMITS: u32 = 6;
/// A transaction stands back for older ones for at most twice this long at first, and for this share of its time left.
const STAND_BACK_ROUND_TRIPS: u32 = 32;
const STAND_BACK_SHARE: u32 = 8;
/// What a plain call keeps of its time, however alive its rival is. It may have to abort several, one after another.
const KEPT_ROUND_TRIPS: u32 = 64;
/// However long a blocked call pauses, it has time for this many more pauses.
const PAUSES_MIN: u32 = 48;
/// One transaction has at most this many calls in flight.
pub const CALLS_AT_ONCE_MAX: usize = 256;
/// Others abort a slow transaction once it has shown no life for about this long.
pub const SLOW_PATIENCE: Duration = Duration::from_millis(200);

const NOTES: Needs = Needs::Intents { values: false, notes: true };

/// Orders transactions by age, the oldest first.
pub type Seniority = (u64, TransactionId);

/// See [`Update::pulse`].
type Pulse = Option<Version>;

/// A tag of a transaction.
#[derive(Clone)]
pub struct Place {
    /// One of its keys.
    pub key: Bytes,
    /// What the last step on its bucket has left.
    pub trail: Option<Trail>,
    /// Values that have been staged there, which a trail would have had.
    pub staged: ShortValues,
}

impl From<Bytes> for Place {
    fn from(key: Bytes) -> Place {
        Place { key, trail: None, staged: ShortValues::new() }
    }
}

/// How many calls a transaction may start now. Together they never take the places of plain calls.
pub fn calls_at_once(shared: &Shared) -> usize {
    (shared.spare_calls() / 8).clamp(1, CALLS_AT_ONCE_MAX)
}

/// Tells a transaction that works, or waits for a rival, from one that waits for a box.
#[derive(Default)]
pub struct Progress {
    /// How many of its calls pause for a rival.
    pauses: Cell<usize>,
    /// How many of its calls and pauses have ended.
    moves: Cell<u64>,
    has_paused: Cell<bool>,
    /// It has at some time waited for a rival, or in vain for room.
    pub was_held_up: Cell<bool>,
}

/// Counts a pause until it is dropped.
struct Pause<'a>(&'a Progress);

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.0.pauses.update(|count| count - 1);
        self.0.moves.update(|count| count + 1);
    }
}

impl Progress {
    /// Sleeps, and returns whether it has neither ended a call nor paused meanwhile.
    pub async fn is_stuck_during(&self, sleep: impl Future<Output = ()>) -> bool {
        let before = self.moves.get();
        sleep.await;
        self.moves.get() == before && !self.is_pausing()
    }

    pub fn is_pausing(&self) -> bool {
        self.pauses.get() > 0
    }

    /// Whether it has paused since this was last asked.
    pub fn has_paused(&self) -> bool {
        self.has_paused.take()
    }

    fn begin_pause(&self) -> Pause<'_> {
        self.pauses.update(|count| count + 1);
        self.has_paused.set(true);
        self.was_held_up.set(true);
        Pause(self)
    }
}

/// Makes the calls of a transaction, or of somebody who has met one.
#[derive(Clone, Copy)]
pub struct Errand<'a> {
    pub shared: &'a Rc<Shared>,
    pub deadline: Time,
    origin: Origin,
    progress: Option<&'a Progress>,
    /// When its transaction began, if that [stands back](Errand::stand_back) for older ones. Otherwise zero.
    began_ms: u64,
    /// It is part of a slow transaction.
    is_slow: bool,
    /// While it tidies up, it has at least this long after each tag that is done.
    renewal: Duration,
    recall: Option<&'a Recall>,
    /// Present if its calls rest on each other. In any other timeline they fail as [`LAPSED`].
    timeline: Option<Timeline>,
    /// See [`Call::waited`](crate::write::call::Call::waited).
    waited: Duration,
}

impl<'a> Errand<'a> {
    pub fn new(shared: &'a Rc<Shared>, deadline: Time) -> Errand<'a> {
        Errand {
            shared,
            deadline,
            origin: Origin::Transaction,
            progress: None,
            began_ms: 0,
            is_slow: false,
            renewal: Duration::ZERO,
            recall: None,
            timeline: None,
            waited: Duration::ZERO,
        }
    }

    /// Its writes may use the last reserve of space, for a reader has nothing to delete.
    pub fn for_reader(shared: &'a Rc<Shared>, deadline: Time) -> Errand<'a> {
        Errand { origin: Origin::Get, ..Errand::new(shared, deadline) }
    }

    pub fn of_coordinator(self, progress: &'a Progress, began_ms: u64, is_slow: bool) -> Errand<'a> {
        Errand { progress: Some(progress), began_ms, is_slow, ..self }
    }

    /// For the commit, which alone makes a transaction happen.
    pub fn with_recall(self, recall: Option<&'a Recall>) -> Errand<'a> {
        Errand { recall, ..self }
    }

    /// For a caller that has `waited` already.
    pub fn after(self, waited: Duration) -> Errand<'a> {
        Errand { waited, ..self }
    }

    pub fn within(self, timeline: Timeline) -> Errand<'a> {
        Errand { timeline: Some(timeline), ..self }
    }

    /// For a transaction of many tags, if it `is_spread`. Most of its calls are then made [at their homes](super::crew).
    pub fn spread(self, is_spread: bool) -> Errand<'a> {
        if is_spread { Errand { origin: Origin::Spread, ..self } } else { self }
    }

    /// Makes the like of this errand on another server of its pool.
    pub(super) fn for_other_server(self) -> impl Fn(&Rc<Shared>) -> Option<Errand<'_>> + Send + use<> {
        let Errand { deadline, origin, timeline, waited, .. } = self;
        let pool = self.shared.node.geometry.pool();
        // One of the two may have gone on to a pool that was made anew.
        move |shared| {
            let errand = Errand { origin, timeline, waited, ..Errand::new(shared, deadline) };
            (shared.node.geometry.pool() == pool).then_some(errand)
        }
    }

    pub(super) fn note_progress<T>(self, outcome: &Result<T, Error>) {
        if let Some(progress) = self.progress {
            progress.moves.update(|count| count + 1);
            progress.was_held_up.update(|was| was || matches!(outcome, Err(Error::Full)));
        }
    }

    /// Does `work` from its start to its end with no restore in between.
    async fn in_one_timeline<T>(
        self,
        work: impl AsyncFn(Errand<'a>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            match work(self.within(self.shared.node.map().timeline)).await {
                Err(LAPSED) => {}
                outcome => return outcome,
            }
        }
    }

    /// It fails as [`BLOCKED`] or [`CROWDED`] if intents are in its way, and as [`MOVED`] if a key has left.
    pub async fn call<T: 'static>(
        self,
        keys: impl IntoIterator<Item = Bytes>,
        needs: Needs,
        trail: Option<Trail>,
        mut change: impl FnMut(&mut Update) -> T + 'static,
    ) -> Result<T, Error> {
        let terms = Terms {
            needs,
            origin: self.origin,
            deadline: self.deadline,
            recall: self.recall,
            waited: self.waited,
        };
        let timeline = self.timeline;
        let (change, result) =
            with_result(move |update| timeline.is_none_or(|it| update.require(it)).then(|| change(update)));
        let outcome = once(self.shared, keys, terms, trail, change).await;
        self.note_progress(&outcome);
        outcome?.map_or_else(|| result().ok_or(LAPSED), |blocked| Err(blocked.obstacle))
    }

    /// Like [`Errand::call`], but it waits out the intents in its way, as `change` may ask by failing as [`BLOCKED`].
    pub async fn call_past_rivals<T: 'static>(
        self,
        keys: &[Bytes],
        needs: Needs,
        trail: Option<&Trail>,
        own: Option<Seniority>,
        change: impl Fn(&mut Update) -> Result<T, Error> + Clone + 'static,
    ) -> Result<T, Error> {
        let mut times_blocked = 0;
        loop {
            match self.call(keys.iter().cloned(), needs, trail.cloned(), change.clone()).await.flatten() {
                Err(obstacle @ (BLOCKED | CROWDED)) => {
                    self.clear(obstacle, keys, own, &mut times_blocked).await?
                }
                outcome => return outcome,
            }
            trail.inspect(|trail| trail.set(None));
        }
    }

    /// A call that does no harm if it is made twice. So it is never in doubt: it is done, or may be tried again.
    pub async fn repeatable<T: 'static>(
        self,
        keys: &[Bytes],
        needs: Needs,
        mut trail: Option<Trail>,
        change: impl Fn(&mut Update) -> T + Clone + 'static,
    ) -> Result<T, Error> {
        loop {
            self.time_left()?;
            match self.call(keys.iter().cloned(), needs, trail.take(), change.clone()).await {
                Err(Error::Unknown) => {}
                outcome => return outcome,
            }
        }
    }

    /// Lets a rival work for a while.
    pub async fn pause(self, length: Duration) {
        let _pause = self.progress.map(Progress::begin_pause);
        // Should it then find no room, it must know at once whether any is on its way.
        let left_after = self.deadline.saturating_sub(self.shared.host().now() + length);
        if self.origin != Origin::Get && left_after < self.shared.context().timing.space_patience / 2 {
            self.shared.node.era().leases().for_each(|lease| lease.look_for_meta());
        }
        self.shared.host().sleep(length).await;
    }

    /// An error if there is none. That is the bound of every loop that waits for a transaction.
    pub fn time_left(self) -> Result<Duration, Error> {
        let time_left = self.deadline.saturating_sub(self.shared.host().now());
        if time_left.is_zero() { Err(Error::Unavailable) } else { Ok(time_left) }
    }

    /// Reads a decision. If it `aborts`, a pending one is removed first. Unless the decision is then pending, the
    /// intents in the anchor's tag are dealt with in the same write.
    async fn decision(
        self,
        id: TransactionId,
        anchor: &Bytes,
        aborts: bool,
    ) -> Result<(Decision, Pulse), Error> {
        let look = move |update: &mut Update| {
            let found = update.decision(id);
            let decision = if aborts { found.after_abort() } else { found };
            update.decide(id, decision);
            (decision, update.pulse(id))
        };
        self.repeatable(std::slice::from_ref(anchor), Needs::HEADER_ONLY, None, look).await
    }

    /// Does with a tag's intents as `verdict` says, unless they have got a stay. It leaves a receipt if it applies them,
    /// and none at all if it knows that they are the transaction's `last`. Returns the verdict that has counted.
    pub async fn carry_out(
        self,
        (id, anchor): (TransactionId, &Bytes),
        Place { key, trail, staged }: Place,
        mut verdict: Verdict,
        is_last: bool,
    ) -> Result<Verdict, Error> {
        let (keys, mut stays_known) = ([key], 0);
        loop {
            let staged = staged.clone();
            let write = move |update: &mut Update| {
                update.take_at_hand(&staged);
                let new_stays = update.stays(id).filter(|&stays| stays != stays_known);
                if new_stays.is_none() && is_last {
                    update.carry_out(id, verdict);
                    update.remove_receipt(id);
                } else if new_stays.is_none() {
                    update.carry_out_with_receipt(id, verdict);
                }
                new_stays
            };
            let new_stays = self.repeatable(&keys, Needs::HEADER_ONLY, trail.clone(), write).await?;
            let Some(stays) = new_stays else { return Ok(verdict) };
            (stays_known, verdict) = (stays, self.decision(id, anchor, true).await?.0.verdict());
        }
    }

    /// Like [`Errand::carry_out`] for the `last` intents, when another timeline has begun since the commit. A restore may have
    /// undone that, so the decision is read again.
    pub async fn carry_out_anew(
        self,
        (id, anchor): (TransactionId, &Bytes),
        key: &Bytes,
    ) -> Result<Verdict, Error> {
        let carry_out = async |errand: Errand| {
            let (decision, _) = errand.decision(id, anchor, true).await?;
            errand.carry_out((id, anchor), key.clone().into(), decision.verdict(), true).await
        };
        self.in_one_timeline(carry_out).await
    }

    /// The decision of a receipt, if that is still to be tidied up. If not, it deals with the receipt.
    async fn trace(self, receipt: &Noted) -> Result<Option<Noted>, Error> {
        self.in_one_timeline(async |errand| errand.trace_once(receipt).await).await
    }

    async fn trace_once(self, &Noted { id, ref key, ref note, .. }: &Noted) -> Result<Option<Noted>, Error> {
        let anchor = note.keys.get(..1).ok_or(Error::Corrupt)?;
        let is_wanted = move |noted: &Noted| noted.id == id && !noted.is_receipt;
        let look = move |update: &mut Update| (update.decision(id), update.decisions());
        let (decision, noted) = self.repeatable(anchor, NOTES, None, look).await?;
        let noted = noted?.into_iter().find(is_wanted);
        if noted.is_none() {
            let end = move |update: &mut Update| match decision {
                Decision::Committed => update.make_relic_of_receipt(id),
                _ => update.remove_receipt(id),
            };
            self.repeatable(std::slice::from_ref(key), Needs::HEADER_ONLY, None, end).await?;
        }
        Ok(noted)
    }

    /// Does with an intent as its decision says.
    async fn settle(self, intent: &Noted, aborts: bool) -> Result<(Verdict, Pulse), Error> {
        self.in_one_timeline(async |errand| errand.settle_once(intent, aborts).await).await
    }

    async fn settle_once(self, intent: &Noted, aborts: bool) -> Result<(Verdict, Pulse), Error> {
        let anchor = intent.note.keys.first().ok_or(Error::Corrupt)?;
        let decision = self.decision(intent.id, anchor, aborts);
        let geometry = &self.shared.node.geometry;
        if geometry.tag_hash(anchor) == geometry.tag_hash(&intent.key) {
            return decision.await.map(|(decision, pulse)| (decision.verdict(), pulse));
        }
        let Some((decision, pulse)) = self.unless_gone(intent, decision).await? else {
            return Ok((Verdict::Discard, None));
        };
        self.act_on(intent, decision.verdict()).await.map(|()| (decision.verdict(), pulse))
    }

    /// Waits for an intent's `decision`. `None` if its coordinator removes the intent first, as it may while the anchor's boxes
    /// are out. That takes it up to a timeout.
    ///
    /// A look at the intent may have its bucket's turn. So it must be dropped here, before anything else is done to that bucket.
    async fn unless_gone<T>(
        self,
        intent: &Noted,
        decision: impl Future<Output = Result<T, Error>>,
    ) -> Result<Option<T>, Error> {
        match select(pin!(decision), pin!(self.until_gone(intent))).await {
            Either::Left((Err(Error::Unavailable), until_gone)) => {
                let age_ms = self.shared.context().clock.now().unix_ms().saturating_sub(intent.note.began_ms);
                let patience = (self.shared.timeout * 3 / 2).saturating_sub(Duration::from_millis(age_ms));
                let gone = self.shared.host().timeout(patience.min(self.time_left()?), until_gone).await;
                gone.map(|()| None).ok_or(Error::Unavailable)
            }
            Either::Left((decision, _)) => decision.map(Some),
            Either::Right(_) => Ok(None),
        }
    }

    async fn act_on(self, intent: &Noted, verdict: Verdict) -> Result<(), Error> {
        if verdict != Verdict::Wait {
            self.carry_out((intent.id, &intent.note.keys[0]), intent.key.clone().into(), verdict, false)
                .await?;
        }
        Ok(())
    }

    /// Looks less and less often, until an intent is gone.
    async fn until_gone(self, &Noted { id, ref key, .. }: &Noted) {
        let (context, keys) = (self.shared.context(), std::slice::from_ref(key));
        let errand = Errand { progress: None, timeline: None, ..self };
        let look = move |update: &mut Update| update.has_intent_of(id);
        let mut pause = context.patience();
        loop {
            pause = (2 * pause).min(self.time_left().unwrap_or_default() / 8).max(context.timing.tick);
            self.shared.host().sleep(pause).await;
            if errand.repeatable(keys, Needs::HEADER_ONLY, None, look).await == Ok(false) {
                return;
            }
        }
    }

    /// Whether the transaction of an intent is pending, and shows a sign of life in half of the time that is left.
    async fn is_alive(self, intent: &Noted) -> Result<bool, Error> {
        let (Verdict::Wait, before) = self.settle(intent, false).await? else { return Ok(false) };
        let (host, patience) = (self.shared.host(), self.time_left()? / 2);
        let until = host.now() + patience;
        while host.now() < until {
            self.pause(patience / PAUSES_MIN).await;
            match self.settle(intent, false).await? {
                (Verdict::Wait, pulse) if pulse == before => {}
                (verdict, _) => return Ok(verdict == Verdict::Wait),
            }
        }
        Ok(false)
    }

    /// Whether what was read beside these intents may be answered with. If not, it is worth reading again.
    ///
    /// A reader waits only for the keys that were closed at its first look. Whoever has closed one since reads a later time
    /// than that at which the reader began, so the reader comes first.
    pub async fn may_read_past(self, intents: &[Noted], is_first_look: bool) -> Result<bool, Error> {
        let mut may_read = true;
        for intent in intents {
            if intent.closes && is_first_look {
                self.wait_out(intent, None).await?;
                may_read = false;
            } else {
                may_read &= self.settle(intent, false).await?.0 == Verdict::Wait;
            }
        }
        Ok(may_read)
    }

    /// Waits for the transaction of an intent to end, and aborts it if that takes long. Then the intent is gone.
    pub async fn wait_out(self, intent: &Noted, own: Option<Seniority>) -> Result<(), Error> {
        self.wait_out_again(intent, own, false).await
    }

    /// The same, for a call that `has_waited` for other intents in this bucket already.
    async fn wait_out_again(
        self,
        intent: &Noted,
        own: Option<Seniority>,
        has_waited: bool,
    ) -> Result<(), Error> {
        let (host, context) = (self.shared.host(), self.shared.context());
        let (began, round_trip) = (host.now(), context.round_trip.get());
        // Its coordinator may be dead, and no call may fail for that. One that shows that it is alive gets longer.
        let mut patience = intent.note.patience.min(self.time_left()? / 4);
        let mut limit = self.time_left()? * 2 / 3;
        if self.progress.is_none() {
            // With so few round trips, each that it waits is one less for the next rival.
            if self.time_left()? < round_trip * KEPT_ROUND_TRIPS {
                patience /= 2;
            }
            limit = limit.min(self.time_left()?.saturating_sub(round_trip * KEPT_ROUND_TRIPS)).max(patience);
        }
        if self.is_slow {
            // With its last time it could only spoil a living rival's work, and not do its own.
            patience = patience.max(intent.note.patience.min(SLOW_PATIENCE));
            limit = self.time_left()? + patience;
        }
        if own.is_some_and(|own| own < (intent.note.began_ms, intent.id)) {
            let needed =
                (round_trip * YOUNGER_ROUND_TRIPS).max(self.shared.commit_length() * YOUNGER_COMMITS);
            patience = patience.min(context.suspect_after().max(needed));
            if has_waited && intent.note.patience >= SLOW_PATIENCE && intent.closes {
                // A slow rival will not end in that time, but the one that was aborted before it would be back.
                patience = Duration::ZERO;
            }
            limit = patience;
        }
        let (mut aborts_at, mut last_pulse) = (began + patience, None);
        while let (Verdict::Wait, pulse) = self.settle(intent, host.now() >= aborts_at).await? {
            let now = host.now();
            if last_pulse.replace(pulse).is_some_and(|last| last != pulse) {
                aborts_at = (now + patience).min(began + limit);
            }
            let longest = (round_trip * 2).max((now - began) / 2);
            // It must not miss the gap between two slow transactions.
            let longest = if intent.closes { longest.min(context.suspect_after()) } else { longest };
            self.pause(host.jitter(longest).min(aborts_at.saturating_sub(now))).await;
        }
        Ok(())
    }

    /// Waits out the intents that are now on some keys of one bucket, or on any if the `obstacle` is [`CROWDED`]. A
    /// coordinator that has intents of its own names itself.
    ///
    /// A call that is blocked again and again has many rivals, so it first pauses for longer and longer.
    pub async fn clear(
        self,
        obstacle: Error,
        keys: &[Bytes],
        own: Option<Seniority>,
        times_blocked: &mut u32,
    ) -> Result<(), Error> {
        if *times_blocked > 0 {
            let window = self.shared.context().round_trip.get() * (2 << (*times_blocked).min(16));
            let host = self.shared.host();
            self.pause(host.jitter(window.min(self.time_left()? / PAUSES_MIN))).await;
        }
        *times_blocked += 1;
        let (intents, committed) = match obstacle {
            CROWDED => self.repeatable(keys, Needs::AllNotes, None, |update| update.crowd()).await??,
            _ => (self.repeatable(keys, NOTES, None, |update| update.intents()).await??, Vec::new()),
        };
        if own.is_none() && !self.is_slow {
            self.stand_back(&intents, *times_blocked).await?;
        }
        let is_own = |intent: &Noted| own.is_some_and(|(_, id)| id == intent.id);
        // One after another, the first key could be taken again before the last is free.
        let (rivals, has_waited) = (intents.iter().filter(|intent| !is_own(intent)), *times_blocked > 1);
        let waits = stream::iter(rivals).map(|it| self.wait_out_again(it, own, has_waited));
        waits.buffer_unordered(calls_at_once(self.shared)).try_collect::<()>().await?;
        // What a dead coordinator has left takes room too, but only this call's last resort is to tidy up after it.
        for noted in committed.into_iter().filter(|_| intents.iter().all(is_own)) {
            let decision = if noted.is_receipt { self.trace(&noted).await? } else { Some(noted) };
            let Some(decision) = decision else { continue };
            let others = decision.note.keys.into_iter().map(Place::from).collect();
            self.conclude(decision.id, decision.key, others).await?;
        }
        Ok(())
    }

    /// For a transaction that has no intents. A much older rival has waited for long, so others are waiting that are older
    /// too. This leaves the next gaps to them, and so servers take their turns roughly in the order in which they came.
    async fn stand_back(self, rivals: &[Noted], times_blocked: u32) -> Result<(), Error> {
        // A slow rival is old without having waited.
        let quick = rivals.iter().filter(|rival| !(rival.closes && rival.note.patience >= SLOW_PATIENCE));
        let lead_ms = quick.map(|rival| self.began_ms.saturating_sub(rival.note.began_ms)).max().unwrap_or(0);
        // The rival's clock may only be behind.
        let longest =
            self.shared.context().round_trip.get() * (STAND_BACK_ROUND_TRIPS << times_blocked.min(16));
        if lead_ms > 0 {
            let length = (Duration::from_millis(lead_ms) / 2).min(longest);
            self.pause(length.min(self.time_left()? / STAND_BACK_SHARE)).await;
        }
        Ok(())
    }

    /// A get of a key that has an intent. It waits for no transaction, unless the key is closed or must expire first.
    pub async fn read_past(self, key: Bytes) -> Result<Found, Error> {
        let keys = [key.clone()];
        let look = move |update: &mut Update| {
            if update.lacks_key() {
                update.fail(MOVED);
            }
            let Sight { rank, timeline, .. } = update.sight(&key);
            let found = update.get(&key).map_or(Found::Absent(rank), |item| Found::Present(item, rank));
            let has_expired =
                matches!(&found, Found::Present(item, _) if update.has_passed(item.expires_at_ms()));
            (found, has_expired, timeline, update.effect_on_keys().map(|effect| (effect, update.intents())))
        };
        let needs = Needs::Intents { values: true, notes: true };
        let (mut times_blocked, mut first_look) = (0, None);
        loop {
            let (found, has_expired, timeline, met) =
                self.repeatable(&keys, needs, None, look.clone()).await?;
            let (effect, intents) = met.unwrap_or((Effect::Keep, Ok(Vec::new())));
            if effect == Effect::Keep && !has_expired {
                return Ok(found);
            }
            let (intents, is_first_look) = (intents?, first_look.is_none());
            let look = Look { timeline, intent: intents.first().map(|intent| intent.id) };
            let first_look = first_look.get_or_insert(look);
            if has_expired {
                self.clear(BLOCKED, &keys, None, &mut times_blocked).await?;
            } else if look.has_intent_since(first_look) || self.may_read_past(&intents, is_first_look).await?
            {
                return Ok(found);
            }
        }
    }

    /// Ends a transaction, by an abort if it is still pending, and removes all that it has left.
    pub async fn conclude(self, id: TransactionId, anchor: Bytes, others: Vec<Place>) -> Result<(), Error> {
        let conclude = async |errand: Errand| {
            let (decision, _) = errand.decision(id, &anchor, true).await?;
            errand.tidy_up(id, decision, anchor.clone().into(), &others).await
        };
        self.in_one_timeline(conclude).await
    }

    /// Tidies up for a coordinator whose attempt, in this `timeline`, has had this `fate`. Of the tags that the
    /// `decision_note` names, only `others` may still have intents.
    pub async fn follow(
        self,
        (id, timeline): (TransactionId, Timeline),
        fate: Fate,
        (anchor, decision_note): (Place, Bytes),
        others: Vec<Place>,
    ) -> Result<(), Error> {
        match fate {
            Fate::Applied => {
                match self.within(timeline).tidy_up(id, Decision::Committed, anchor.clone(), &others).await {
                    // A restore may have brought back intents that had been applied.
                    Err(LAPSED) => {
                        let all = Note::decode(&decision_note).ok_or(Error::Corrupt)?.keys;
                        self.conclude(id, anchor.key, all.into_iter().map(Place::from).collect()).await
                    }
                    outcome => outcome,
                }
            }
            Fate::Dropped => self.give_up(id, anchor.key, others).await,
            Fate::Unknown => self.conclude(id, anchor.key, others).await,
        }
    }

    /// Like [`Errand::conclude`], for a coordinator that knows that no commit can take effect. Its other keys need not wait
    /// for the anchor's boxes.
    async fn give_up(self, id: TransactionId, anchor: Bytes, others: Vec<Place>) -> Result<(), Error> {
        let discards = self.tidy_up(id, Decision::Absent, anchor.clone().into(), &others);
        let (aborted, discarded) = futures::future::join(self.decision(id, &anchor, true), discards).await;
        aborted.and(discarded)
    }

    /// Removes all that a transaction has left, once it has ended as `decision` says. What fails is left to the mender.
    async fn tidy_up(
        self,
        id: TransactionId,
        decision: Decision,
        Place { key: anchor, trail, .. }: Place,
        others: &[Place],
    ) -> Result<(), Error> {
        let deadline = Cell::new(self.deadline);
        let renewed = || Errand { deadline: deadline.get(), ..self };
        let in_each_tag = async |is_last| {
            if self.origin == Origin::Spread {
                let places = others.iter().map(|place| (place.key.clone(), place.staged.clone()));
                let anchor = anchor.clone();
                let call = async move |errand: Errand, key, staged| {
                    let place = Place { key, trail: None, staged };
                    errand.carry_out((id, &anchor), place, decision.verdict(), is_last).await.map(drop)
                };
                return self.at_homes(places, call).await.into_iter().collect();
            }
            let call = async |place: &Place| {
                let mut errand = renewed();
                while let Err(error) =
                    errand.carry_out((id, &anchor), place.clone(), decision.verdict(), is_last).await
                {
                    // It may only have waited behind the others.
                    if error != Error::Unavailable || deadline.get() == errand.deadline {
                        return Err(error);
                    }
                    errand = renewed();
                }
                deadline.update(|it| it.max(self.shared.host().now() + self.renewal));
                Ok(())
            };
            let calls = stream::iter(others).map(call).buffer_unordered(calls_at_once(self.shared));
            calls.collect::<Vec<_>>().await.into_iter().collect::<Result<(), Error>>()
        };
        // A committed decision and its receipts must outlive the last of its intents.
        in_each_tag(others.len() == 1).await?;
        if decision == Decision::Committed {
            if others.len() > 1 {
                in_each_tag(true).await?;
            }
            renewed()
                .repeatable(&[anchor], Needs::HEADER_ONLY, trail, move |update| update.remove_decision(id))
                .await?;
        }
        Ok(())
    }
}

/// Lets the mender tidy up after coordinators that have died, with the same calls as a server.
pub struct Janitor(pub(crate) Rc<Shared>);

impl Janitor {
    /// A node has one janitor at a time, and no [`Server`](crate::Server).
    pub fn new(node: Rc<Node>) -> Janitor {
        let config = Config { cache_bytes: 0, node_cache: NodeCache::new(32 << 20), ..Config::default() };
        Janitor(Shared::new(node, &config, crate::write::enqueue))
    }

    /// Ends the transactions that have an intent on `key` or are anchored at it, if they are `timeout` older than their
    /// coordinators could want. Returns how many intents and decisions of those it found.
    pub async fn tidy(&self, key: Bytes, timeout: Duration) -> Result<u64, Error> {
        let errand = Errand::new(&self.0, self.0.host().now() + timeout);
        let look = |update: &mut Update| {
            update.drop_orphans();
            (update.intents(), update.decisions())
        };
        let (intents, decisions) = errand.repeatable(&[key], NOTES, None, look).await?;
        let (mut intents, mut decisions) = (intents?, decisions?);
        let now_ms = self.0.context().clock.now().unix_ms();
        let is_old = |noted: &Noted| {
            Duration::from_millis(now_ms.abs_diff(noted.note.began_ms)) > noted.note.patience * 2 + timeout
        };
        if let Some(slow) = intents.iter().find(|intent| intent.closes && is_old(intent)).cloned()
            && errand.is_alive(&slow).await?
        {
            [&mut intents, &mut decisions]
                .into_iter()
                .for_each(|all| all.retain(|noted| noted.id != slow.id));
        }
        let mut found = 0;
        for noted in decisions.into_iter().filter(is_old) {
            if noted.is_receipt {
                // If it still has a decision, the walk will come to that.
                found += u64::from(errand.trace(&noted).await?.is_none());
                continue;
            }
            let others = noted.note.keys.into_iter().map(Place::from).collect();
            // The next try would begin at the first tag again, so this one goes on while it gets anywhere.
            let errand = Errand { renewal: timeout, ..Errand::new(&self.0, self.0.host().now() + timeout) };
            errand.conclude(noted.id, noted.key, others).await?;
            found += 1;
        }
        for intent in intents.into_iter().filter(is_old) {
            errand.settle(&intent, true).await?;
            found += 1;
        }
        Ok(found)
    }
}
