//! **No map drops a replica that is in reach while an answered write has only that one and one other.**
//!
//! This audit watches every pool, in seeds and scripts alike. It holds for the end of a move as for a retirement. An operator
//! may accept such a loss, and a medium that lies may cause one that no mender can see.

use layout::{Bucket, Map, PartitionId};

use super::Auditor;
use crate::anatomy::{MapFacts, ReplicaFacts};

impl Auditor {
    /// Judges a map that follows `old`, when it first comes to a label.
    pub(super) fn judge_drops(&self, old: &Map, new: &Map) -> Result<(), String> {
        old.each_partition().try_for_each(|(id, _)| self.judge_drops_in(old, new, id))
    }

    fn judge_drops_in(&self, old: &Map, new: &Map, id: PartitionId) -> Result<(), String> {
        let is_dropped = |it: &ReplicaFacts| {
            it.is_active
                && self.running_box(it).is_some()
                && !new.replicas(id).any(|kept| kept.has_site_of(it))
        };
        let Some(dropped) = old.replicas(id).find(is_dropped) else { return Ok(()) };
        let may_lie =
            |it: ReplicaFacts| self.model_at(it.address).is_some_and(|it| it.mishandles_sectors.get());
        if new.replicas(id).any(|it| it.is_trusted || may_lie(it)) {
            return Ok(());
        }
        for bucket in (0..old.buckets(id)).map(|index| Bucket { partition: id, index }) {
            let Some(seq) = self.answered_with(bucket, dropped.address) else { continue };
            // A slot that cannot be read says nothing either way.
            let may_hold = |it: &ReplicaFacts| self.rank_of(it, bucket).is_none_or(|rank| rank.seq >= seq);
            let copies = |map: &Map| map.replicas(id).filter(|it| !it.is_incoming && may_hold(it)).count();
            if copies(new) < copies(old).min(2) {
                let address = dropped.address;
                return Err(format!(
                    "drops the replica on {address}, the second with seq {seq} of bucket {bucket}"
                ));
            }
        }
        Ok(())
    }
}
