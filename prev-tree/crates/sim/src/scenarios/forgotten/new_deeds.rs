//! The map in which an heir has taken its position back may be forgotten too.

use layout::Deed;

use super::*;

#[test]
fn an_heir_gets_a_new_deed_once_the_search_has_ended() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        let (holders, heirs, out) = move_all_replicas(pool, &caller).await?;
        holders.iter().chain(&heirs).for_each(|model| stop(pool, model));
        heirs[..2].iter().for_each(|model| restart_without_label(pool, model));
        recover_map(pool, &out).await?;
        start_dogged_mender(pool, |_| ());
        pool.world.sleep(ms(500)).await;
        heirs[2].boot(&pool.world);
        is_served(pool, &caller).await?;
        let has_new_deeds = |map: &Map| {
            let id = layout::PartitionId(0);
            let partition = map.partition(id);
            let is_new = |(_, site): (Replica, layout::Site)| {
                let word = pool.network.boxes[site.box_id.index()].word(pool.plan.deed_word(site.array));
                Deed::from_word(word, &map.geometry, site.array, site.owner(id))
                    .is_some_and(|deed| !partition.followed.contains(&deed))
            };
            !partition.followed.is_empty() && partition.replicas().all(is_new)
        };
        await_map(pool, "an heir keeps the deed that was followed", has_new_deeds).await
    });
}
