//! `check` counts each key once, wherever a doubling has got to.

use super::growth::{one_partition_of_many_keys, start_growing_mender};
use super::*;

/// The mender dies after each number of swaps in turn, so also when a child has its keys and its parent still has them.
#[test]
fn check_counts_each_key_once_at_every_step_of_a_split() {
    const COUNT: Key = 6;
    for swaps in (1..12).step_by(2) {
        play_on_seeds(2, one_partition_of_many_keys, async move |pool, caller| {
            kill_all(pool, Role::Mender);
            for key in 0..COUNT {
                done(put(pool, &caller, 2 * key).await)?;
            }
            start_growing_mender(pool);
            let seen = Cell::new(0);
            upon(pool, move |pool, access, place| {
                let growth = pool.map().map(|map| map.partitions[0].growth).unwrap_or_default();
                let is_swap = matches!((access.verb, place), (Verb::Cas { .. }, Place::Head { .. }));
                seen.update(|it| it + u32::from(is_swap && growth.level() == 1));
                let is_time = seen.get() >= swaps || (growth.level() == 1 && !growth.is_splitting());
                let stop =
                    |node: &Rc<crate::pool::Node>| node.process.pause_until(pool.world.now() + ms(60_000));
                is_time.then(|| pool.with_role(Role::Mender).iter().for_each(stop)).is_some()
            })
            .await?;
            kill_all(pool, Role::Mender);
            let report = mender::admin::check(pool.operator(), &pool.addresses()).await;
            let keys = report.map_err(|error| error.to_string())?.keys;
            require(keys == Some(COUNT), &format!("after {swaps} swaps it counts {keys:?} keys"))
        });
    }
}

/// The check is paused at its first read of slots, while no child is born. The doubling goes on meanwhile.
#[test]
fn check_counts_the_keys_that_move_between_its_two_reads() {
    const COUNT: Key = 6;
    play_on_seeds(4, one_partition_of_many_keys, async |pool, caller| {
        kill_all(pool, Role::Mender);
        for key in 0..COUNT {
            done(put(pool, &caller, 2 * key).await)?;
        }
        let start_mender =
            || start_dogged_mender(pool, |it| (it.levels_max, it.occupied_share_max) = (1, 0.0));
        start_mender();
        upon(pool, |pool, access, _| {
            let shows_split = |model: &Rc<ModelBox>| {
                pool.map_on(model).is_some_and(|map| map.partitions[0].growth.is_splitting())
            };
            let is_shown = raises_epoch(access)
                && is_from(access, Role::Mender)
                && pool.network.boxes.iter().all(shows_split);
            is_shown.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        })
        .await?;
        [Role::Mender, Role::Meta].into_iter().for_each(|role| kill_all(pool, role));
        let (paused, report) = super::checks::begin_check(pool);
        upon(pool, move |pool, access, place| {
            let reads_slots = Rc::ptr_eq(access.sender, &paused) && matches!(place, Place::Head { .. });
            reads_slots.then(|| paused.pause_until(pool.world.now() + ms(3000))).is_some()
        })
        .await?;
        start_mender();
        let keys = report.await?.keys;
        require(keys == Some(COUNT), &format!("it counts {keys:?} keys"))
    });
}
