//! A box has the slots of the next level from when it is widened, but no scrub or check comes by them until their partition
//! begins to double. Damage from that time would then join a bucket unnoticed, so it is wiped out first.

use fabric::Flush;
use futures::future::try_join_all;
use layout::{Bucket, Head, Map, PartitionId, SLOT_BYTES, Site, Slot};

use crate::election::leader::Leader;
use crate::setback::Setback;
use crate::worker::scrub::SLOTS_PER_READ;

/// Empties each slot whose head is damaged, among those that the next doubling of a partition adds. Its boxes must have them.
///
/// It goes through the leader's sessions, which a box ends before another leader can begin that doubling.
pub async fn mend(leader: &Leader<'_>, map: &Map, id: PartitionId) -> Result<(), Setback> {
    let (geometry, partition) = (&map.geometry, map.partition(id));
    let mend_on = async |(_, Site { box_id, array, .. }): (_, Site)| {
        let session = leader.council.serving(box_id);
        let session = session.filter(|it| map.member(box_id).is_some_and(|member| member.admits(it.boot())));
        let session = session.ok_or(Setback::Changed("a box has gone"))?;
        let (link, plan) = (&session.link, session.plan(map)?);
        for run in geometry.runs(geometry.added_at(partition.growth.level() + 1), SLOTS_PER_READ * 16) {
            let bytes = link.read(plan.slot(array, run.start), run.len() * SLOT_BYTES, Flush::No).await?;
            for (index, slot) in run.zip(bytes.chunks(SLOT_BYTES).map(Slot::from_bytes)) {
                let bucket = Bucket { partition: id, index };
                if Head::from_word(slot.head, geometry, bucket).is_none() {
                    let empty = Slot::initial_head(geometry, index);
                    link.cas(plan.slot(array, index), slot.head, empty, Flush::Yes).await?;
                    tracing::warn!(%bucket, "repaired a damaged slot that was not in use yet");
                }
            }
        }
        Ok::<_, Setback>(())
    };
    try_join_all(partition.replicas().map(mend_on)).await.map(drop)
}
