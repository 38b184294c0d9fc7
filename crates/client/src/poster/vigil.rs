//! Telling whether anybody still serves a bucket. A sign outlives a server that stops, so only a bucket that moves shows that.

use std::time::Duration;

use fabric::Time;
use layout::Sign;
use replica::Context;

/// Once the sign is down, whoever has won meanwhile puts it up again within so many.
const LEFT_ROUND_TRIPS: u32 = 1;
/// A bucket that is being served gets a new state this often, and an heir makes its first within as many.
const STILL_ROUND_TRIPS: u32 = 6;
/// The same while a replica is out. Each state must then be checked and chosen, and an heir may have to change the view.
const STILL_ROUND_TRIPS_IN_PAIR: u32 = 14;

/// What one look at the box of a letter has shown.
pub struct Sight {
    pub head: u64,
    /// The bucket's sign is up.
    pub is_up: bool,
    /// The sign, if some poster has won a bid for it.
    pub bequeathed: Option<Sign>,
    /// The poster does without one of the bucket's replicas, and so most likely does its server.
    pub lacks_replica: bool,
    pub asked_at: Time,
    pub heard_at: Time,
}

/// What the poster of one letter remembers of its looks.
pub struct Vigil {
    head: Option<u64>,
    bequeathed: Option<Sign>,
    moved_at: Time,
    /// When the sign was last seen up.
    up_at: Time,
}

impl Vigil {
    pub fn new(now: Time) -> Vigil {
        Vigil { head: None, bequeathed: None, moved_at: now, up_at: now }
    }

    /// Whether some poster should make the next state.
    pub fn is_deserted(&mut self, context: &Context, sight: Sight) -> bool {
        let Sight { head, is_up, bequeathed, lacks_replica, asked_at, heard_at } = sight;
        let has_moved = self.head.replace(head).is_some_and(|last| last != head);
        let has_heir =
            std::mem::replace(&mut self.bequeathed, bequeathed) != bequeathed && bequeathed.is_some();
        if has_moved || has_heir {
            self.moved_at = heard_at;
        }
        if is_up {
            self.up_at = heard_at;
        }
        // This box may have a longer queue than most.
        let round_trip = context.round_trip.get().max(heard_at - asked_at);
        let since = |time: Time| -> Duration { asked_at.saturating_sub(time) };
        let is_left =
            bequeathed.is_none() && since(self.up_at.max(self.moved_at)) >= round_trip * LEFT_ROUND_TRIPS;
        let still = if lacks_replica { STILL_ROUND_TRIPS_IN_PAIR } else { STILL_ROUND_TRIPS };
        // Its server also needs time to compute.
        let is_still = since(self.moved_at) > (round_trip * still).max(context.timing.suspect_after);
        (is_left && !is_up) || is_still
    }
}
