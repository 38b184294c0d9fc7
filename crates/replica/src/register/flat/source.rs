//! Which replica a get reads its value from, and which box it asks for the clocks. Neither decides an answer: the header of the
//! replica that is believed is read in any case, for another may have a [twin](crate::agreement::twin).

use fabric::Ticket;
use layout::Head;
use protocol::{Replica, ReplicaSet};

use super::Flat;
use crate::node::rack::FAR_BYTES_MAX;

impl Flat<'_> {
    /// Another replica that shows the same as `holder`, if a value is worth reading there. That is one in the node's own rack,
    /// or else one whose link has a shorter queue.
    #[inline]
    pub fn stand_in(&self, holder: Replica) -> Option<Replica> {
        let context = &self.node.context;
        let Some(rack) = context.rack.get() else {
            return (self.wait_for(holder) > context.timing.tick).then(|| self.less_queued(holder))?;
        };
        let (partition, alike) = (self.era.map.partition(self.bucket.partition), self.alike(holder));
        self.era.nearer(rack, partition, holder, |it| alike.contains(it))
    }

    #[inline]
    fn wait_for(&self, replica: Replica) -> std::time::Duration {
        self.lease(replica).reader().last_reply().1
    }

    /// The other replicas that show the same as `holder`. None if its value costs no more than its header.
    fn alike(&self, holder: Replica) -> ReplicaSet {
        let summary = |replica: Replica| self.slots?[replica as usize].summary(self.geometry(), self.bucket);
        let is_large = |head| matches!(head, Head::Record { extent, external, .. } if external || extent.bytes as usize > FAR_BYTES_MAX);
        let held = summary(holder).filter(|_| self.head(holder).is_some_and(is_large));
        let others = self.replicas().without(holder);
        ReplicaSet::of(|it| held.is_some() && others.contains(it) && summary(it) == held)
    }

    /// The share of reads that move grows with the difference, or all servers would swing together. A server keeps its lot for a
    /// bucket, so that its gets can share their reads.
    fn less_queued(&self, holder: Replica) -> Option<Replica> {
        let lot = (self.lease(holder).pass.key ^ self.bucket.to_word()).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let (pick, share) = ((lot >> 63) as usize, (lot >> 55) as u32 % 256);
        let wait = self.wait_for(holder);
        let margin = (if fabric::tries!("band") { wait / 5 + wait * share / 800 } else { wait * share / 512 }).max(self.node.context.timing.tick);
        let is_quicker = |it| self.replicas().contains(it) && self.wait_for(it) + margin < wait;
        let quicker = Some(ReplicaSet::of(is_quicker)).filter(|it| !it.is_empty())? & self.alike(holder);
        quicker.iter().nth(pick).or(quicker.iter().next())
    }

    /// Begins a [check of the clock](crate::Step::check_clock) on a box of the bucket. A table is as large as half a value, so
    /// it takes one that is about to be read anyway, and else that of `replica` or of the next.
    #[inline]
    pub fn ask_clock(&self, replica: Replica) -> (Replica, Ticket) {
        let unsent = |it| Some((it, self.lease(it).unsent_clocks()?));
        self.replicas().iter().find_map(unsent).filter(|_| !fabric::tries!("noclock")).unwrap_or_else(|| {
            let replica = self.first_from(replica);
            (replica, self.lease(replica).ask_for_clocks())
        })
    }
}
