//! What a replica must hold once it has caught up. The next calming would raise it anyway, and so hide a slip.

use std::cell::RefCell;
use std::collections::BTreeMap;

use fabric::Time;
use layout::Bucket;
use protocol::Generation;

use super::Auditor;
use super::lineage::Lineage;
use crate::anatomy::{MapFacts, ReplicaFacts};

type Lineages = BTreeMap<Bucket, Lineage>;

#[derive(Clone, Copy)]
struct CatchUp {
    since: Generation,
    /// When that was first shown.
    began_at: Time,
    is_incoming: bool,
    /// Its partition's, in the last map.
    generation: Generation,
}

/// By box and array.
#[derive(Default)]
pub struct CatchUps(RefCell<BTreeMap<(String, u32), CatchUp>>);

impl CatchUps {
    pub fn judge_new_map(&self, auditor: &Auditor, lineages: &Lineages) -> Result<(), String> {
        let (before, shown) = (self.0.take(), auditor.shown.borrow());
        let Some(map) = shown.values().last() else { return Ok(()) };
        for replica in map.all_replicas() {
            let site = (replica.address.to_string(), replica.array.0);
            let generation = map.partition(replica.owner.partition).membership.generation();
            // A disk that is believed need not catch up. That takes a new generation.
            let has_ended =
                |it: &&CatchUp| replica.is_active && (it.is_incoming || it.generation == generation);
            if let Some(since) = replica.catching_up_since {
                let same = before.get(&site).filter(|it| it.since == since);
                let began_at = same.map_or(auditor.world.now(), |it| it.began_at);
                let catch_up = CatchUp { since, began_at, is_incoming: replica.is_incoming, generation };
                self.0.borrow_mut().insert(site, catch_up);
            } else if let Some(catch_up) = before.get(&site).filter(has_ended) {
                has_all_from_before(auditor, lineages, &replica, catch_up.began_at)?;
            }
        }
        Ok(())
    }
}

/// Beside damage, a replica may be taken at its word.
fn has_all_from_before(
    auditor: &Auditor,
    lineages: &Lineages,
    replica: &ReplicaFacts,
    time: Time,
) -> Result<(), String> {
    let model = auditor.running_box(replica).filter(|_| auditor.damaged.borrow().is_empty());
    let Some(anatomy) = model.map(|model| auditor.anatomy(model)) else { return Ok(()) };
    let is_judged = |bucket: Bucket| {
        bucket.partition == replica.owner.partition
            && auditor.damaged_buckets.borrow().iter().all(|it| it.0 != bucket)
    };
    for (&bucket, lineage) in lineages.iter().filter(|it| is_judged(*it.0)) {
        let held = anatomy.state(bucket, anatomy.model.word(anatomy.plan.slot(replica.array, bucket.index)));
        let Some((held, due)) = held.zip(lineage.committed_before(time)) else { continue };
        if held.rank.seq < due.rank.seq || (held.rank.seq == due.rank.seq && ![0, due.id].contains(&held.id))
        {
            return Err(format!(
                "activates {}, which lacks {} of bucket {bucket}",
                replica.address, due.rank
            ));
        }
    }
    Ok(())
}
