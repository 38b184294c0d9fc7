//! After each start of a box, the leader puts back the copies of its commit notes. Until then a step that rests on that box
//! waits for a slow third replica, where it would otherwise go on.

use replica::recover;

use crate::election::leader::Leader;
use crate::jobs::Jobs;
use crate::setback::Setback;

/// What fails is tried again in the next round.
pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut jobs = Jobs::new();
    loop {
        for lease in leader.node.era().leases().filter(|lease| !lease.has_refilled_notes.get()) {
            let (box_id, lease) = (lease.box_id, lease.clone());
            if !jobs.has(box_id) {
                jobs.start(box_id, async move {
                    if recover::refill_notes(&leader.node, &lease, leader.config.timeout).await.is_err() {
                        leader.next_beat().await;
                    }
                });
            }
        }
        jobs.run_until(leader.next_round()).await;
    }
}
