//! After a salvage or a trusted disk, a collection may have lost the tether that shows its nodes to be alive. The map says so,
//! and no pruner takes a site for dead until the leader's thread has tied each of them again.

use std::cell::Cell;

use client::internal::Pruner;
use layout::{Map, Partition};

use crate::election::leader::Leader;
use crate::setback::Setback;
use crate::worker::kit::Kit;

/// While a replica is trusted, the loss may be yet to come.
fn is_due(partition: &Partition) -> bool {
    partition.membership.may_have_lost_tethers() && partition.membership.trusted().is_empty()
}

/// The worker's part. A bucket that is out or lost holds the walk up, for it may have a root.
pub async fn keep_tying(kit: Kit<'_>, pruner: &Pruner) {
    let (cursor, mut timeline) = (Cell::new(0), kit.node.map().timeline);
    loop {
        let (next_map, map) = (kit.node.next_map(), kit.node.map());
        if std::mem::replace(&mut timeline, map.timeline) != map.timeline {
            cursor.set(0);
        }
        if !(kit.leads)() || kit.tied_in.get() == Some(timeline) || !map.partitions.iter().any(is_due) {
            // A new leader begins with a map.
            next_map.await;
        } else if pruner.retie(&cursor).await.is_ok() {
            kit.tied_in.set(Some(timeline));
        } else {
            kit.node.context.host.timeout(kit.config.patience, next_map).await;
        }
    }
}

/// The leader's part.
pub async fn record(leader: &Leader<'_>, kit: Kit<'_>) -> Setback {
    let is_tied = |map: &Map| kit.tied_in.get() == Some(map.timeline) && map.partitions.iter().any(is_due);
    let record = |map: &mut Map| {
        let is_tied = is_tied(map);
        let due = map.partitions.iter_mut().filter(|it| is_tied && is_due(it));
        due.for_each(|it| it.membership.note_tethers_tied());
        is_tied
    };
    leader
        .each_round(
            async || if is_tied(&leader.council.map()) { leader.publish(record).await } else { Ok(()) },
        )
        .await
}
