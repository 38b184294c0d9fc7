//! Sweeping a box whose meta is silent, once its last reserve is in use. So gets go on for as long as meta stays away.
//!
//! Puts do not ask for this: they may be refused until meta is back.

use std::pin::pin;

use fabric::wire::lease_address;
use fabric::{Flush, Link};
use futures::FutureExt;
use futures::future::{join_all, select};
use layout::{BoxId, META_SLOT, Scratch};
use replica::board;

use crate::jobs::Jobs;
use crate::leader::Leader;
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
    let wanted = session.link.read(Scratch::of(session.link.greeting()).sweep_wanted, 8, Flush::No).word();
    // A box that hangs must not hold up the others.
    leader.host().timeout(leader.beat(), wanted).await.is_some_and(|it| it == Ok(board::SWEEP_NEEDED))
}

/// What fails is tried again, for the box stays needy or soon is again.
async fn sweep_unless_meta_beats(leader: &Leader<'_>, box_id: BoxId) -> Option<()> {
    let (host, map, patience) = (leader.host(), leader.council.map(), leader.config.patience / 2);
    let session = leader.council.serving(box_id)?;
    let metas_slot = async |link: &Link| {
        link.read(lease_address(META_SLOT), 16, Flush::No).await.ok().map(|it| it.to_vec())
    };
    let before = metas_slot(&session.link).await?;
    if layout::words(&before).next() != Some(0) {
        host.sleep(patience).await;
        metas_slot(&session.link).await.filter(|after| *after == before)?;
    }
    // A connection presents one pass, and the session's is the mender's.
    let address = &map.member(box_id)?.address;
    let link = host.connect(address).await.ok().filter(|link| link.greeting().boot == session.boot())?;
    tracing::warn!(
        address,
        "gets are running out of room, and no meta sweeps this box: doing it once; start a meta"
    );
    let (plan, marks_max) = (session.plan(&map).ok()?, MARKS_MAX / map.members().count());
    let began = host.now();
    let is_given_up = async {
        while session.link.broken().is_none() && host.now() < link.last_reply().0.max(began) + patience * 10 {
            host.sleep(patience).await;
        }
    };
    select(pin!(meta::sweep_once(host, &link, &plan, marks_max, patience)), pin!(is_given_up)).await;
    link.close();
    Some(())
}
