//! What the beats tell of a gateway's copy of the [setting of events](crate::pubsub::mesh::event_setting).

use std::ops::Range;

use fabric::Time;

use super::State;
use crate::pubsub::events::Events;
use crate::pubsub::mesh::BEAT_GAP_MAX;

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
    /// Writes go on by the present copy.
    pub fn assume_events(&mut self) {
        self.trust.assumed = Some(self.own.events);
    }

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
            self.own_up_to_lost_events();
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
