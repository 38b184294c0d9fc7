//! The pool's setting of keyspace events. It stands on the gateways' cards, and each takes the newest that it sees.
//!
//! **A write that is sent after a change was answered has its events, or the subscribers are closed.**
//!
//! - A gateway trusts its copy for [`BEAT_GAP_MAX`](super::BEAT_GAP_MAX) from a beat that has shown it every card. Whoever changes the setting
//!   waits that out, for it cannot tell a gateway that is cut off from one that is dead.
//! - After a start or a gap, writes wait for such a beat. They do so only briefly, for a key needs only its own boxes.
//! - If they have gone on without one, and the setting turns out to have changed, the gateway owns up to a loss.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use fabric::{Host, Time};

use super::state::State;
use super::{BEAT, Mesh};
use crate::pubsub::events::Events;

/// The second beat after a change is sure to show it, and the rest take longer than [`BEAT_GAP_MAX`](super::BEAT_GAP_MAX).
const BEATS_TO_SPREAD: u32 = 6;

impl Mesh {
    /// Before a write goes by it, see that the gateway [knows](Mesh::knows_events) it.
    #[inline]
    pub fn events(&self) -> Events {
        Events(self.events.load(SeqCst))
    }

    /// If not, a write that has come by `now` must first [wait for the setting](Mesh::learn_events).
    #[inline]
    pub fn knows_events(&self, now: Time) -> bool {
        (now.as_micros() as u64) < self.events_trusted_until_us.load(SeqCst)
    }

    pub(super) fn trust_events_until(&self, time: Time) {
        self.events_trusted_until_us.store(time.as_micros().try_into().unwrap_or(u64::MAX), SeqCst);
    }

    /// If the cards are not read within `wait_max`, no write waits again until they have been.
    pub async fn learn_events(&self, host: &(dyn Host + 'static), wait_max: Duration) {
        let came_at = host.now();
        host.timeout(wait_max, self.until(|| self.knows_events(came_at).then_some(()))).await;
        let state = &mut *self.state();
        if !self.knows_events(came_at) {
            state.assume_events();
            self.trust_events_until(Time::MAX);
            self.changed.notify_waiters();
        }
    }

    /// The others take it from this gateway's card. The time makes it beat a setting that this one has yet to see.
    pub fn set_events(&self, events: Events, unix_ms: u64) {
        let own = &mut self.state().own;
        own.events = (unix_ms.max(own.events.0 + 1), events);
        self.events.store(events.0, SeqCst);
    }

    /// Waits until no gateway trusts an older setting than this one's. Returns whether that was in time.
    pub async fn spread_events(&self, host: &(dyn Host + 'static)) -> bool {
        let (setting, last_beat) = {
            let state = self.state();
            (state.own.events, state.beats() + u64::from(BEATS_TO_SPREAD))
        };
        let is_spread = |state: &mut State| {
            let all_have_it = state.peers().all(|peer| peer.contact.events >= setting);
            (state.beats() >= last_beat && state.has_seen_cards() && all_have_it).then_some(())
        };
        host.timeout(self.timeout + BEAT * BEATS_TO_SPREAD, self.once_shown(host, is_spread)).await.is_some()
    }
}
