//! Waiting out another's write: a look costs three small reads, and to finish that write costs a step and two copies.
//!
//! Nothing here decides an answer but [`protocol::Heard::followed`]. The rest says when to stop waiting.

use fabric::{Flush, Link, Ticket, Time};

use super::{Flat, Latest};
use crate::node::Node;
use crate::register::Committed;
use crate::step::cut;

/// A get leaves a write that is under way to a step once it has looked this often,
const LOOKS_MAX: usize = 16;
/// or once this many looks in a row have shown no progress. An author's frame may wait behind another, and so may its reply.
const IDLE_LOOKS_MAX: usize = 6;
/// What a call keeps of its time, to finish the write itself. On a slow network that is half of its time at most.
const ROUND_TRIPS_KEPT: u32 = 48;
/// What a call needs after its last look, for the record and the value.
const ROUND_TRIPS_TO_FINISH: u32 = 4;

/// The time that a flat call has.
#[derive(Clone, Copy)]
pub struct Allowance {
    began: Time,
    /// It holds up grace, so it ends when a step would.
    pub(super) deadline: Time,
    /// Steps may go on until then.
    call_deadline: Time,
}

impl Allowance {
    #[inline]
    pub(super) fn begin(node: &Node, call_deadline: Time) -> Allowance {
        Allowance {
            began: node.context.tick_at.get(),
            deadline: node.begin_step(call_deadline),
            call_deadline,
        }
    }
}

impl Flat<'_> {
    pub fn obstacle(&self) -> &'static str {
        match self.heard() {
            _ if self.leases().any(|lease| !lease.is_prompt()) => "a suspect box",
            _ if self.pair.is_some() => "in a pair",
            None => "no summary",
            Some((heard, _)) if heard.under_way().is_none() => "a view change",
            _ if !self.has_time_to_spare() => "no time to watch",
            _ => "a write under way",
        }
    }

    pub(super) fn has_time_to_spare(&self) -> bool {
        let Allowance { began, deadline, call_deadline } = self.allowance;
        let (now, round_trip) = (self.node.context.tick_at.get(), self.node.context.round_trip.get());
        if fabric::tries!("nowatch") { return now + round_trip * ROUND_TRIPS_KEPT < deadline; }
        let kept = (round_trip * ROUND_TRIPS_KEPT).min(call_deadline.saturating_sub(began) / 2);
        now + kept < call_deadline && now + round_trip * ROUND_TRIPS_TO_FINISH < deadline
    }

    /// What [`Flat::latest`] has not found, if the call's first look has shown a write under way, and its author soon makes the copies.
    pub async fn watch(
        &mut self,
        read: impl Fn(&Link, u64, usize, Flush) -> Ticket + Copy,
    ) -> Option<Latest> {
        (!cut::is_announced(self.era, self.bucket)).then_some(())?;
        let (mut floor, mut idle_looks) = (None, 0);
        for _ in 1..LOOKS_MAX {
            if let (None, Some((heard, _))) = (floor, self.heard()) {
                floor = Some(heard.under_way()?);
            }
            self.has_time_to_spare().then_some(())?;
            let (slots, heads) = (self.slots, self.heads());
            self.look(read).await?;
            let Some((heard, summaries)) = self.heard() else {
                // A look amid a swap finds no summary. One that stays away is for a step.
                (self.slots != slots).then_some(())?;
                continue;
            };
            if let Some((rank, holder)) = floor.and_then(|floor| heard.followed(floor)) {
                let summary = summaries[holder as usize];
                return Some(Latest { committed: Committed(rank), holder, summary, is_at_rest: false });
            } else if floor.is_none()
                && let Some(latest) = self.latest()
            {
                return Some(latest);
            }
            idle_looks = if self.heads() == heads { idle_looks + 1 } else { 0 };
            if idle_looks == if fabric::tries!("nolinger") { 2 } else { IDLE_LOOKS_MAX } {
                return Box::pin(self.read_beside_laggard()).await;
            }
        }
        None
    }
}
