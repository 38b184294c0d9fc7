//! The links between gateways, and what goes over them: published messages, and word of changed keys.
//!
//! Every gateway shows a card on the boxes. One that has had a subscriber or a blocked client is a **follower**: it dials
//! all others, its **sources**, and tells them what its clients listen to. A source sends each follower what that wants.
//! So a message takes one hop, and a gateway that comes or goes moves nothing.
//!
//! **A subscriber gets each message whose PUBLISH began after its SUBSCRIBE was answered, and succeeded. Or it gets no
//! later one, and is closed.**
//!
//! - SUBSCRIBE is answered once all sources have acknowledged it, and PUBLISH once all followers that want it have.
//! - A source answers without a follower only if that shows no card, or has been without a link for twice the
//!   **patience**, while the source's own card has said that it publishes. One that cannot show its card is taken for dead.
//!   So it refuses PUBLISH, and every write that has messages.
//! - A follower hands messages out only while it is **sure** that no source has done so. It is not once its last beat
//!   is old, also by the [others' pulses](glances), or a source has been unheard for long. Messages then wait in their mailboxes.
//! - It is sure again when each source has answered on their link. A source counts its messages, and begins each link with
//!   the count. If that is more than the follower can account for, it closes its subscribers. It also does if a source
//!   that may owe it messages stays unheard or is gone, or if one has come and gone during a gap in its own beats.
//!
//! A source whose process ends had not answered what it had not sent. So it closes nobody, unless a write may stand without
//! its messages: see `state/losses.rs`.

mod event_setting;
#[cfg(fuzzing)]
pub mod garbage;
mod glances;
mod lapses;
pub mod links;
mod mailbox;
mod outbox;
mod state;
mod subscribers;
mod subscription;
mod timers;
mod topics;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU16, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use client::internal::Roster;
use fabric::{Host, Time};
use tokio::sync::Notify;

use self::glances::Glances;
pub use self::mailbox::{Gap, Mailbox};
use self::outbox::Receipt;
use self::state::State;
pub use self::state::{Contact, Peer, Warnings};
pub use self::subscription::Subscription;
use crate::cluster::SlotMap;
use crate::pubsub::events::Events;
use crate::pubsub::key_filter::KeyFilter;
use crate::pubsub::message::{Audience, Kind, Message};
use crate::pubsub::waiters::Waiters;
use crate::resp::reply::Reply;

const BEAT: Duration = Roster::<Contact>::BEAT;
/// For so many beats a link may be missing. A dead gateway's card is gone in fewer. A follower counts on its sources'
/// patience, so it is the same for all gateways, whatever their timeouts.
const PATIENCE_BEATS: u32 = 9;
const PATIENCE: Duration = BEAT.saturating_mul(PATIENCE_BEATS);
/// The others take a gateway for dead only after a longer time without a beat.
const BEAT_GAP_MAX: Duration = BEAT.saturating_mul(4);

pub const NOT_JOINED: Reply = Reply::unavailable(
    "this gateway cannot find the pool's other gateways; nothing was published or changed, try again",
);
pub const UNWARNED: Reply = Reply::unavailable(
    "a gateway with subscribers of this write's messages does not answer; nothing was changed, try again",
);
const CUT_OFF: Reply = Reply::unknown(
    "the write was applied, but this gateway has been cut off, and subscribers may lack its messages",
);
const UNCONFIRMED: Reply =
    Reply::unknown("the message was published, but a gateway with subscribers has not confirmed it");

/// Aligned so that its count of references shares no cache line with what every write reads.
#[repr(align(128))]
pub struct Mesh {
    pub waiters: Waiters,
    pub glances: Arc<Glances>,
    state: Mutex<State>,
    /// When its card was last shown.
    shown_at: Mutex<Time>,
    /// Until then it may hand messages out. This is read under a mailbox's lock, so it cannot be the state's.
    sure_until: Mutex<Time>,
    /// The deadline of a command.
    timeout: Duration,
    /// These three are the state's, and spare writers its lock.
    awaited_elsewhere: Arc<KeyFilter>,
    events: AtomicU16,
    events_trusted_until_us: AtomicU64,
    /// At each beat, and when a link has come or gone.
    changed: Notify,
    dial_now: Notify,
}

impl Mesh {
    /// Subscriptions may take `memory_bytes`, and so may the messages that subscribers have not taken.
    pub fn new(id: u64, memory_bytes: usize, timeout: Duration, events: Events) -> Arc<Mesh> {
        let doubt_beats_max = ((timeout / 2).div_duration_f32(BEAT) as u32).max(PATIENCE_BEATS);
        let mut state = State::new(id, memory_bytes, doubt_beats_max);
        state.own.events.1 = events;
        Arc::new(Mesh {
            waiters: Waiters::default(),
            glances: state.subscribers.glances.clone(),
            awaited_elsewhere: state.awaited_elsewhere.clone(),
            state: Mutex::new(state),
            shown_at: Mutex::default(),
            sure_until: Mutex::default(),
            timeout,
            events: events.0.into(),
            events_trusted_until_us: 0.into(),
            changed: Notify::new(),
            dial_now: Notify::new(),
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    fn shown_at(&self) -> MutexGuard<'_, Time> {
        self.shown_at.lock().expect("a panic ends the process")
    }

    fn is_shown(&self, now: Time) -> bool {
        now <= *self.shown_at() + BEAT_GAP_MAX
    }

    fn sure_until(&self) -> MutexGuard<'_, Time> {
        self.sure_until.lock().expect("a panic ends the process")
    }

    /// Whether no message can be missing before those that have come by `now`.
    pub fn is_sure(&self, now: Time) -> bool {
        now < *self.sure_until()
    }

    /// Waits until it [is sure](Mesh::is_sure). Safe to cancel.
    pub async fn until_sure(&self, host: &dyn Host) {
        self.until(|| self.is_sure(host.now()).then_some(())).await
    }

    /// In a cluster a keyspace event is handed out only where its key is served, for clients subscribe on every node.
    pub fn follow_map(&self, map: Arc<SlotMap>) {
        self.state().subscribers.map = Some(map);
    }

    pub fn contact(&self) -> Contact {
        self.state().own.clone()
    }

    /// Comes after each beat of the roster, which has taken this `span`, and has found these `peers`. The other two
    /// arguments are the roster's.
    pub fn beat(&self, span: Range<Time>, peers: Vec<Peer>, meets_all: bool, stranger_traced_at: Time) {
        let mut state = self.state();
        state.own.events = peers.iter().map(|peer| peer.contact.events).fold(state.own.events, Ord::max);
        self.events.store(state.own.events.1.0, SeqCst);
        if !self.is_shown(span.end) {
            state.note_gap(*self.shown_at());
        }
        state.beat(span.end, meets_all.then_some(peers), stranger_traced_at);
        if let Some(time) = state.review_events(&span, meets_all, stranger_traced_at) {
            self.trust_events_until(time);
        }
        if meets_all {
            *self.shown_at() = span.end;
        }
        if !state.is_sure() {
            *self.sure_until() = Time::ZERO;
        } else if meets_all {
            *self.sure_until() = span.start + BEAT_GAP_MAX;
        }
        self.changed.notify_waiters();
        if state.own.follows {
            self.dial_now.notify_one();
        }
    }

    fn follow(&self, state: &mut State) {
        if !std::mem::replace(&mut state.own.follows, true) {
            self.dial_now.notify_one();
        }
    }

    async fn until<T>(&self, attempt: impl Fn() -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(output) = attempt() {
                return output;
            }
            changed.await;
        }
    }

    /// Waits until the gateway shows its card, and `attempt` gives something.
    async fn once_shown<T>(&self, host: &dyn Host, attempt: impl Fn(&mut State) -> Option<T>) -> T {
        self.until(|| if self.is_shown(host.now()) { attempt(&mut self.state()) } else { None }).await
    }

    /// Asks the other gateways to tell of changes of `keys`, for some seconds.
    pub fn await_keys(&self, keys: &[Bytes]) {
        let state = &mut *self.state();
        self.follow(state);
        keys.iter().for_each(|key| state.await_key(key));
    }

    /// Wakes those who wait for `key`, on any gateway.
    pub fn tell_of_change(&self, key: &Bytes) {
        self.waiters.stir(key);
        if self.awaited_elsewhere.may_have(key) {
            self.state().tell_of_change(key);
        }
    }

    /// Returns once each subscriber has the messages in its mailbox, with how many those are for each.
    pub async fn publish(
        &self,
        host: &(dyn Host + 'static),
        messages: &[Message],
    ) -> Result<Vec<u64>, Reply> {
        let deadline = host.now() + self.timeout;
        let send = self.once_shown(host, |state| state.may_publish().then(|| state.publish(messages)));
        let (counts, receipts) = host.timeout(self.timeout, send).await.ok_or(NOT_JOINED)?;
        let confirmed = async {
            self.until_none_is_passed_over(host, self.glances.want()).await;
            if !are_acknowledged(receipts).await {
                // Or else it may be this gateway that is lost, and the other's subscribers stay.
                self.once_shown(host, |_| Some(())).await;
            }
        };
        host.timeout(deadline.saturating_sub(host.now()), confirmed).await.ok_or(UNCONFIRMED)?;
        Ok(counts)
    }

    /// A step that has `messages` may commit only while this holds. One that changes no key cannot stand without them.
    pub fn may_commit(&self, messages: &[Message], changes_keys: bool, warnings: &mut Warnings) -> bool {
        self.state().may_commit(if changes_keys { messages } else { &[] }, warnings)
    }

    /// A write that has these `messages` has ended unknown, so those who want them are closed.
    pub fn withhold(&self, messages: &[Message]) {
        self.state().withhold(messages);
    }

    /// Comes after the last write of a gateway that stops. Then its end closes nobody.
    pub async fn say_farewell(&self) {
        let receipts = self.state().say_farewell();
        are_acknowledged(receipts).await;
    }

    pub async fn until_it_may_publish(&self, host: &dyn Host) {
        self.once_shown(host, |state| state.may_publish().then_some(())).await;
    }

    /// Like [`Mesh::publish`], for a step that has been committed. Its reply may hold what it has taken from a queue, so
    /// this fails only if subscribers may never learn that they lack the messages.
    pub async fn publish_committed(
        &self,
        host: &(dyn Host + 'static),
        messages: &[Message],
    ) -> Result<(), Reply> {
        let had_joined = host.timeout(self.timeout, self.until_it_may_publish(host)).await.is_some();
        let (_, receipts) = self.state().publish(messages);
        // By then a follower that does not hear this gateway is no longer sure.
        let wait_max = self.timeout.max(PATIENCE * 3 / 2 + BEAT_GAP_MAX);
        let stays_joined = self.until_none_is_passed_over(host, self.glances.want());
        let (has_joined, is_acknowledged) = futures::future::join(
            async { had_joined && host.timeout(self.timeout, stays_joined).await.is_some() },
            async { host.timeout(wait_max, are_acknowledged(receipts)).await == Some(true) },
        )
        .await;
        if has_joined && (is_acknowledged || self.is_shown(host.now())) { Ok(()) } else { Err(CUT_OFF) }
    }

    /// The names that have subscribers on this gateway, or on any if the `whole_pool` is asked for.
    pub fn names(&self, kind: Kind, whole_pool: bool) -> BTreeSet<Bytes> {
        let state = self.state();
        let remote = state.remote_topics().filter(|_| whole_pool).flat_map(|topics| topics.of_kind(kind));
        let own = state.subscribers.topics.of_kind(kind).map(|(name, _)| name);
        own.chain(remote.map(|(name, _)| name)).cloned().collect()
    }

    /// How many subscribers a name has, in the same way.
    pub fn listeners(&self, kind: Kind, name: &[u8], whole_pool: bool) -> u64 {
        let state = self.state();
        let remote = state.remote_topics().filter(|_| whole_pool).flat_map(|topics| topics.get(kind, name));
        state.subscribers.topics.get(kind, name).map_or(0, |own| own.len() as u64) + remote.sum::<u64>()
    }

    pub fn own_names_count(&self, kind: Kind) -> usize {
        self.state().subscribers.topics.of_kind(kind).len()
    }

    pub fn is_subscriber(&self, client: u64) -> bool {
        self.state().subscribers.mailboxes.contains_key(&client)
    }
}

impl Audience for Mesh {
    fn count(&self, message: &Message) -> u64 {
        self.state().count(message)
    }
}

/// Waits for all of them.
pub async fn are_acknowledged(receipts: Vec<Receipt>) -> bool {
    let mut all = true;
    for receipt in receipts {
        all &= receipt.acknowledged().await;
    }
    all
}

#[cfg(test)]
mod slow_glances;
#[cfg(test)]
mod tests;
