//! Which boxes a server can count on at present. That only says whether to wait, or what to try.

use std::time::Duration;

use layout::{BoxId, Partition};
use replica::{Era, Lease};

/// See [`Roster::BEAT`](crate::api::roster::Roster::BEAT).
pub const BEAT: Duration = Duration::from_millis(150);
/// A box is out of reach once it has kept a frame waiting for this many beats.
const BEATS_UNTIL_OUT: u32 = 3;

pub fn is_in_reach(lease: &Lease) -> bool {
    lease.link.broken().is_none() && lease.lateness().is_none_or(|late| late < BEAT * BEATS_UNTIL_OUT)
}

/// How many of its active replicas are on boxes that are neither out nor late.
pub fn prompt_replicas(era: &Era, partition: &Partition) -> usize {
    partition.active_boxes().filter(|&id| era.lease(id).is_some_and(|lease| lease.is_prompt())).count()
}

pub fn is_out_of_reach(era: &Era, partition: &Partition) -> bool {
    let is_reached = |box_id: BoxId| era.lease(box_id).is_some_and(|lease| is_in_reach(lease));
    !partition.serves(partition.on(is_reached), era.unchecked_boxes())
}
