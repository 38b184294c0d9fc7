//! The operator who runs `trust-disk`.
//!
//! Only a box whose witnesses have two or four seats may wait for that, and only while half of those are out or have lost their notes. In any
//! other case the pool must get on by itself. The operator vouches for no disk that has gone back.

use std::pin::pin;

use futures::future::{Either, join_all, select};
use layout::{BoxId, Map, Member};
use protocol::List;

use crate::faults::Saboteur;
use crate::pool::Pool;
use crate::recipe::ms;

/// Runs `work` with that operator on duty. `besieged` is the box that stays out.
pub async fn on_duty<T>(
    pool: &Pool,
    saboteur: &Saboteur,
    besieged: Option<&str>,
    work: impl Future<Output = T>,
) -> T {
    match select(pin!(work), pin!(keep_answering(pool, saboteur, besieged))).await {
        Either::Left((outcome, _)) | Either::Right((outcome, _)) => outcome,
    }
}

async fn keep_answering<T>(pool: &Pool, saboteur: &Saboteur, besieged: Option<&str>) -> T {
    loop {
        // Long enough for the mender to do all that it will by itself.
        pool.world.sleep(ms(1500)).await;
        let labels = pool.network.boxes.iter().flat_map(|model| pool.anatomy(model).label_copies());
        let Some(map) = labels.map(|label| label.map).max_by_key(Map::to_ballot) else { continue };
        let trust = async |(_, Member { address, .. }): (BoxId, &Member)| {
            pool.world.note(format_args!("=== the operator trusts {address}"));
            if mender::admin::trust_disk(pool.operator(), &pool.addresses(), address).await.is_ok() {
                pool.count("disks trusted", 1);
            }
        };
        // All at once, for each command first waits two seconds for a box that hangs.
        join_all(
            map.members().filter(|&(box_id, _)| may_wait(pool, saboteur, &map, box_id, besieged)).map(trust),
        )
        .await;
    }
}

fn may_wait(pool: &Pool, saboteur: &Saboteur, map: &Map, box_id: BoxId, besieged: Option<&str>) -> bool {
    let member = map.member(box_id).expect("it is a member");
    let model = pool.auditor.model_at(&member.address).expect("a member is a box");
    let is_lost = |&(keeper, note): &(BoxId, Option<_>)| {
        note.is_none() || besieged.is_some_and(|address| map.find_any(address) == Some(keeper))
    };
    let lost = pool.auditor.notes_of(map, box_id).iter().filter(|it| is_lost(it)).map(|it| it.0).collect();
    let lacks_half = |list: List| (list.seats() < 3 || list.seats() == 4) && list.can_note(lost);
    // Until a change has ended, the list that goes counts too.
    [member.witnesses.current(), member.witnesses.former()]
        .into_iter()
        .filter(|it| it.seats() > 0)
        .any(lacks_half)
        && Some(&*member.address) != besieged
        && !member.is_cleared(model.greeting().boot)
        && !saboteur.is_owed_a_disk(model)
        && !pool.auditor.may_have_lost_its_past(model)
}
