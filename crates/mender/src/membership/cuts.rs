//! Telling a rack that is down from one that is only cut off from the leader.
//!
//! The leader says on the other boxes which ones it lacks. A meta that reaches one of those says so in turn, and meanwhile
//! copies what that box misses.

use std::time::Duration;

use fabric::Flush;
use futures::future::join_all;
use layout::{BoxId, Map};
use protocol::BoxSet;

use crate::election::leader::Leader;
use crate::plan::placement;

/// For so many times the leader's patience, a meta may yet answer, and its last answer holds.
const ANSWER_PATIENCES: u32 = 5;

fn has_been_absent(leader: &Leader, map: &Map, span: Duration) -> BoxSet {
    map.members_that(|_, member| leader.memory.has_been_absent(&member.address, Default::default(), span))
}

pub fn unreached(leader: &Leader, map: &Map) -> BoxSet {
    has_been_absent(leader, map, Duration::ZERO)
}

/// The boxes for which no rack gets a second replica: others may reach them, or it is too soon.
/// A box has one word for the answers, so each speaks for its rack.
pub async fn overheard(leader: &Leader<'_>, map: &Map) -> BoxSet {
    let span = leader.config.patience * ANSWER_PATIENCES;
    let read = async |(box_id, _)| {
        let session = leader.council.serving(box_id)?;
        let address = session.scratch().overheard;
        let word = session.link.read(address, 8, Flush::No).word().await.ok()?;
        let heard = BoxId::all().nth(word.checked_sub(1)? as usize)?;
        session.link.cas(address, word, 0, Flush::No);
        leader.overheard_at.borrow_mut().insert(heard, leader.host().now())
    };
    join_all(map.members().map(read)).await;
    let is_heard =
        |box_id| leader.overheard_at.borrow().get(&box_id).is_some_and(|&at| leader.host().now() < at + span);
    let racks = placement::racks(map).into_iter().filter(|rack| rack.iter().any(is_heard));
    // That includes a box which goes out while the moves are being planned.
    let too_soon = map.members_that(|_, _| true).minus(has_been_absent(
        leader,
        map,
        span.max(leader.config.share_racks_after),
    ));
    racks.fold(too_soon, |boxes, rack| boxes | rack)
}
