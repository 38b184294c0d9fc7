//! Sweeping a box whose meta is silent, once its reserves run out. So gets, deletes and catching up go on without meta.
//!
//! Puts do not ask for this: they may be refused until meta is back.

use std::pin::pin;

use futures::FutureExt;
use futures::future::join_all;
use layout::BoxId;
use meta::StandIn;

use crate::election::leader::Leader;
use crate::jobs::Jobs;
use crate::setback::Setback;

/// For all boxes together, at 8 bytes each.
const MARKS_MAX: usize = 64 << 20;

pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut sweeps = Jobs::new();
    loop {
        let mut needy = Vec::new();
        let look = async {
            leader.next_beat().await;
            let map = leader.council.map();
            needy =
                join_all(map.members().map(async |(id, _)| is_needy(leader, id).await.then_some(id))).await;
        };
        {
            let mut look = pin!(look.fuse());
            while sweeps.run_until(look.as_mut()).await.is_some() {}
        }
        for box_id in needy.into_iter().flatten() {
            if !sweeps.has(box_id) {
                sweeps.start(box_id, sweep_unless_meta_beats(leader, box_id));
            }
        }
    }
}

async fn is_needy(leader: &Leader<'_>, box_id: BoxId) -> bool {
    let Some(session) = leader.council.serving(box_id) else { return false };
    // A box that hangs must not hold up the others.
    leader.host().timeout(leader.beat(), StandIn::is_needed(&session.link)).await == Some(true)
}

async fn sweep_unless_meta_beats(leader: &Leader<'_>, box_id: BoxId) -> Option<()> {
    let (map, session) = (leader.council.map(), leader.council.serving(box_id)?);
    let stand_in = StandIn {
        host: leader.host(),
        address: &map.member(box_id)?.address,
        watch: &session.link,
        plan: &session.plan(&map).ok()?,
        marks_max: MARKS_MAX / map.members().count(),
        patience: leader.config.patience / 2,
        defers: false,
    };
    stand_in.run().await
}
