//! Sweeping a box whose meta is silent, once its room runs out. So no call is refused while there is garbage to collect.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;

use fabric::Flush;
use futures::FutureExt;
use futures::future::join_all;
use layout::{BoxId, Segment, Tier};
use meta::StandIn;
use meta::sweep::segment_table;
use replica::{Outlook, board};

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

/// A large box takes longer to sweep than a put can wait. So where meta is silent, this asks for a sweep while some room is left.
pub async fn look_ahead(leader: &Leader<'_>) -> Setback {
    // For each box: the last beat, and the most room that has been seen since it changed.
    let seen = RefCell::new(BTreeMap::new());
    let look = async |box_id| {
        let session = leader.council.serving(box_id)?;
        let (link, plan) = (&session.link, session.plan(&leader.council.map()).ok()?);
        let beat = Outlook::from_word(link.read(Outlook::ADDRESS, 8, Flush::No).word().await.ok()?).beat;
        let (_, most_bytes) = seen.borrow_mut().insert(box_id, (beat, 0)).filter(|it| it.0 == beat)?;
        let table = segment_table(link, &plan).await.ok()?;
        let room_bytes: u64 = table.into_iter().map(|word| Segment::from_word(word).room_in(Tier::Put)).sum();
        seen.borrow_mut().insert(box_id, (beat, room_bytes.max(most_bytes)));
        (room_bytes < (most_bytes * 3 / 4).min(plan.capacity_bytes() / 4))
            .then(|| board::insist_on_sweep(link))
    };
    loop {
        leader.host().sleep_to_beat(leader.config.patience.max(leader.config.meta_silence)).await;
        if !leader.is_quiet() {
            let map = leader.council.map();
            leader.host().timeout(leader.config.patience, join_all(map.members().map(|it| look(it.0)))).await;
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
        patience: leader.config.meta_silence.max(leader.config.patience / 2),
        is_for_reads: false,
    };
    stand_in.run().await
}
