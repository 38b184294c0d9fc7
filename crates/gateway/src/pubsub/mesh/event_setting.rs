//! The pool's setting of keyspace events. It stands on the gateways' cards, and each takes the newest that it sees.
//!
//! **A write that is sent after a change was answered has its events, or the subscribers are closed.**
//!
//! - A gateway trusts its copy for [`BEAT_GAP_MAX`] from a beat that has shown it every card. Whoever changes the setting
//!   waits that out, for it cannot tell a gateway that is cut off from one that is dead.
//! - After a start or a gap, writes wait for such a beat. They do so only briefly, for a key needs only its own boxes.
//! - If they have gone on without one, and the setting turns out to have changed, the gateway owns up to a loss.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use fabric::{Host, Time};

use super::state::State;
use super::{BEAT, BEAT_GAP_MAX, Mesh};
use crate::pubsub::events::Events;

/// The second beat after a change is sure to show it, and the rest take longer than [`BEAT_GAP_MAX`].
const BEATS_TO_SPREAD: u32 = 6;

/// The setting, after its edition.
pub type Edition = (u64, Events);

/// How far a gateway's copy can be trusted.
#[derive(Default)]
pub struct Trust {
    /// When the last beat began that has shown every card, and how many there were.
    known: Option<(Time, usize)>,
    /// Present while writes go on by this copy, although it may be old.
    assumed: Option<Edition>,
}

impl State {
    /// Comes after each beat. Returns until when writes need not wait, if that has changed.
    pub fn review_events(
        &mut self,
        span: &Range<Time>,
        meets_all: bool,
        stranger_traced_at: Time,
    ) -> Option<Time> {
        let (setting, peer_count, Trust { known, assumed }) =
            (self.own.events, self.peers().count(), &mut self.trust);
        // At a start only the edition differs, if all gateways have the same flag.
        let is_other = |old: Edition| old != setting && (known.is_some() || old.1 != setting.1);
        let has_lost_events = assumed.as_mut().is_some_and(|old| is_other(std::mem::replace(old, setting)));
        let (known_at, known_count) = known.unwrap_or_default();
        if has_lost_events {
            self.own_up_to_loss(None);
        }
        // It takes some beats to tell whether a strange or silent gateway lives, but there may be none.
        let has_all_cards =
            self.has_seen_cards() || (stranger_traced_at <= known_at && peer_count >= known_count);
        let trusted_until = span.start + BEAT_GAP_MAX;
        (meets_all && has_all_cards && span.end < trusted_until).then(|| {
            self.trust = Trust { known: Some((span.start, peer_count)), assumed: None };
            trusted_until
        })
    }
}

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
            state.trust.assumed = Some(state.own.events);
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
