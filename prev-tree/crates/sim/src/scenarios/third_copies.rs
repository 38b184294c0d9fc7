//! One replica misses the birth of a child, and the shedding of its parent. Whoever brings it the parent brings the child first.

use super::growth::{
    first_key_in, has_doubled, leave_a_child_unborn, one_partition_of_many_keys, start_growing_mender,
};
use super::*;
use crate::audit::ThirdCopyAudit;

/// The keys that stay and that move, and the boxes with the one that lags first. No mender runs.
async fn split_without(
    pool: &Rc<Pool>,
    caller: &Caller,
    lagging: usize,
) -> Result<([Key; 2], [Rc<ModelBox>; 3]), String> {
    pool.network.add_observer(Rc::new(ThirdCopyAudit(pool.auditor.clone())));
    kill_all(pool, Role::Mender);
    let keys = [0, 1].map(|index| first_key_in(pool, index));
    for key in keys {
        done(put(pool, caller, key).await)?;
    }
    leave_a_child_unborn(pool, caller).await?;
    let boxes = [0, 1, 2].map(|it| pool.network.boxes[(lagging + it) % 3].clone());
    pool.network.cut(None, Some(boxes[0].process()), pool.world.now() + ms(1500));
    pool.world.sleep(ms(1000)).await;
    done(get(pool, caller, keys[1]).await)?;
    pool.world.sleep(ms(1500)).await;
    let held = boxes.each_ref().map(|model| keys_in(pool, model, 0));
    require(held == [2, 1, 1], &format!("the parents have {held:?} keys, so this shows nothing"))?;
    Ok((keys, boxes))
}

fn keys_in(pool: &Pool, model: &ModelBox, index: u32) -> usize {
    header_on(pool, model, Bucket { index, ..Bucket::default() }).map_or(0, |it| it.state.entries.len())
}

/// In the second half of the runs another box is out, so the write cannot do without that replica.
#[test]
fn a_write_of_the_parent_brings_the_child_to_a_replica_that_has_missed_it() {
    for (lagging, is_needed) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
        play_on_seeds(2, one_partition_of_many_keys, async move |pool, caller| {
            let ([stays, _], [lagging, out, _]) = split_without(pool, &caller, lagging).await?;
            is_needed.then(|| out.lose_power(&pool.world));
            done(put(pool, &caller, stays).await)?;
            pool.world.sleep(ms(100)).await;
            require([0, 1].map(|it| keys_in(pool, &lagging, it)) == [1, 1], "the replica still lags")
        });
    }
}

/// Both go through the buckets in order, and so meet the parent first.
#[test]
fn the_scrub_and_catching_up_raise_a_child_before_its_parent() {
    for (lagging, restarts) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
        play_on_seeds(2, one_partition_of_many_keys, async move |pool, caller| {
            let (_, [lagging, ..]) = split_without(pool, &caller, lagging).await?;
            restarts.then(|| restart(pool, [&lagging]));
            start_growing_mender(pool);
            has_doubled(pool).await?;
            recovers(pool).await
        });
    }
}

/// The child's other holder is out, so nothing can raise the replica there.
#[test]
fn a_damaged_child_closes_no_key_of_its_parent() {
    play_on_seeds(2, one_partition_of_many_keys, async move |pool, caller| {
        let ([stays, _], [_, out, damaged]) = split_without(pool, &caller, 0).await?;
        wipe_slot(pool, &damaged, Bucket { index: 1, ..Bucket::default() });
        out.lose_power(&pool.world);
        done(put(pool, &caller, stays).await)
    });
}
