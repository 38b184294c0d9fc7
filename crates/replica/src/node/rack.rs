//! Reading values in a node's own rack.
//!
//! A rank alone does not say that two replicas have the same state, for one may have a [twin](crate::agreement::twin).
//! So the header still comes from the replica that is believed, and only values from the one that is near.

use layout::{Header, Partition};
use protocol::Replica;

use crate::node::{Era, Node};

/// A record of up to this size costs no more to fetch from afar than its header would.
pub(crate) const FAR_BYTES_MAX: usize = 2 * Header::GUESS_BYTES;

impl Node {
    /// Tells the node which rack it runs in.
    pub fn settle_in(&self, rack: &str) {
        if self.map().members().all(|(_, member)| member.rack != rack) {
            tracing::warn!(
                rack,
                "no box is in this rack, so values are read from any; `ppool status` lists the racks"
            );
        }
        self.context.rack.get_or_init(|| rack.into());
    }
}

impl Era {
    /// An active replica on a prompt box in `rack`, which `has_state`. `None` if the `holder` is there itself.
    pub(crate) fn nearer(
        &self,
        rack: &str,
        partition: &Partition,
        holder: Replica,
        has_state: impl Fn(Replica) -> bool,
    ) -> Option<Replica> {
        let near = partition.on(|box_id| {
            self.map.member(box_id).is_some_and(|member| member.rack == rack)
                && self.lease(box_id).is_some_and(|lease| lease.is_prompt())
        });
        (near & partition.membership.active()).iter().find(|&it| has_state(it) && !near.contains(holder))
    }
}
