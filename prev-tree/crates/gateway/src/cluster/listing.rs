//! Which keys a gateway in a cluster lists and counts.
//!
//! A client takes the list of gateways from one of them, and then asks each in turn. It gets each key once if all list
//! their shares by one map. If the map changes on its way, the shares that it gets leave gaps. So a gateway lists
//! **everything** wherever the client may have met another map:
//!
//! - while the gateways' maps differ;
//! - during the **overlap** after a change, which lasts until the scans from before it have ended, and a minute more;
//! - on a connection from before a change, or from an [origin](super::origins) that is not known to have the new list, until its client
//!   has [shown](super::known_map) that it knows the new map.
//!
//! Two gateways that see each other thus never list shares by two maps within one overlap. A scan keeps the share that
//! it began with.

use std::time::Duration;

use client::internal::{Roster, Share};

use super::slot_map::{Card, SlotMap};

/// The longest that a client may pause between taking the list and its first page, or between two pages.
const OVERLAP: Duration = Duration::from_secs(60);
pub const OVERLAP_BEATS: u32 = (OVERLAP.as_millis() / Roster::<Card>::BEAT.as_millis()) as u32;

/// A gateway's part in the overlap. It lasts for all while it lasts for one.
#[derive(Default)]
pub struct Overlap {
    /// Until a client has taken a map or a listing, a change needs no overlap. So a new cluster begins without one.
    has_clients: bool,
    beats_left: u32,
}

impl Overlap {
    pub fn note_client(&mut self) {
        self.has_clients = true;
    }

    /// Call it at each beat.
    pub fn follow(&mut self, before: &SlotMap, map: &SlotMap) {
        let begins = self.has_clients && map.digest() != before.digest();
        self.beats_left = if begins { OVERLAP_BEATS } else { self.beats_left.saturating_sub(1) };
        // Not before they agree, or one that is slower to find the same map would take that for a change.
        self.has_clients |= map.is_agreed() && map.others().any(|card| card.has_clients);
    }

    pub fn show(&self, card: &mut Card) {
        (card.has_clients, card.overlaps) = (self.has_clients, self.beats_left > 0);
    }

    fn lasts(&self, map: &SlotMap) -> bool {
        self.beats_left > 0 || map.others().any(|card| card.overlaps)
    }

    /// Whether a client that knows `map` gets only this gateway's share.
    pub fn is_over(&self, map: &SlotMap) -> bool {
        map.is_agreed() && !self.lasts(map)
    }

    /// A scan of `share` goes on. During an overlap none begins that is not of everything, so this one is from
    /// before, and its client may have other gateways still to ask.
    pub fn note_page(&mut self, map: &SlotMap, share: Share) {
        if share != Share::ALL && self.lasts(map) {
            self.beats_left = OVERLAP_BEATS;
        }
    }
}

#[test]
fn a_gateway_lists_everything_while_another_has_another_map() {
    let map = |map_digest| SlotMap::new(Card::default(), [Card { port: 1, map_digest, ..Card::default() }]);
    assert!(!Overlap::default().is_over(&map(0)));
    assert!(Overlap::default().is_over(&map(map(0).digest())));
}
