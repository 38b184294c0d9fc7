//! [`protocol::service`], for the boxes of a map.

use protocol::{BoxSet, ReplicaSet};

use crate::map::Partition;

impl Partition {
    /// Whether the replicas `in_reach` serve its keys, if nothing can be secured on the `unchecked` boxes.
    pub fn serves(&self, in_reach: ReplicaSet, unchecked: BoxSet) -> bool {
        protocol::service::serves(&self.membership, in_reach, self.on(|box_id| unchecked.contains(box_id)))
    }
}
