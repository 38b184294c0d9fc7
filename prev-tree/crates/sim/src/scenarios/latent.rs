//! Damage in bytes that no call reads while all three boxes are up. An operator waits until `check` counts none, and only
//! then is another box lost. That is one fault at a time, so it may cost no key.

use super::growth::{first_key_in, one_partition_of_many_keys, start_growing_mender};
use super::sectors::roomy;
use super::*;
use crate::anatomy::MapFacts;
use crate::endings::{check, counts_no_damage};

fn lose_disk(pool: &Pool, model: &ModelBox) {
    roll_back(pool, model, empty_disk(pool));
    model.boot(&pool.world);
}

async fn is_rebuilt(pool: &Pool, model: &ModelBox) -> Result<(), String> {
    let is_back = |map: &Map| is_all_active(map) && map.admits(&model.address, model.greeting().boot);
    pool.eventually(ms(20_000), async || {
        require(pool.map().is_some_and(|it| is_back(&it)), "a box stays out")
    })
    .await
}

/// Each bucket has another bit of its note flipped.
#[test]
fn a_flipped_bit_in_a_commit_note_costs_no_bucket_when_another_box_is_lost() {
    play_on_seeds(3, roomy, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let [damaged, lost, late] = [0, 1, 2].map(|index| &pool.network.boxes[index]);
        let names = Vec::from_iter((0..300).map(|number| format!("k{number}")));
        late.process().pause_until(pool.world.now() + ms(3000));
        for name in &names {
            caller.server.put(name.clone(), "x").await.map_err(|it| it.to_string())?;
        }
        pool.world.sleep(ms(3000)).await;
        let anatomy = pool.anatomy(damaged);
        for (bucket, slot) in anatomy.slots() {
            let words = Vec::from_iter(anatomy.note(slot).ok_or("no note")?.step_by(8));
            let address = pool.world.dice.pick(&words);
            damaged.damage(address, damaged.word(address) ^ 1 << (bucket.index % 64));
        }
        start_dogged_mender(pool, |config| config.scrub_rest = ms(200));
        pool.eventually(ms(10_000), async || counts_no_damage(pool).await).await?;
        lose_disk(pool, lost);
        is_rebuilt(pool, lost).await?;
        for name in &names {
            let get = async || caller.server.get(name.as_bytes()).await.map_err(|it| format!("{name}: {it}"));
            require(pool.eventually(ms(1000), get).await?.is_some(), "a key is gone")?;
        }
        Ok(())
    });
}

/// One bucket has a key, one has had one, and one has never been written.
#[test]
fn noise_that_passes_for_a_commit_note_is_counted_and_repaired() {
    play_on_seeds(3, roomy, async |pool, caller| {
        let (bucket, ..) = lone_key(pool, &caller).await;
        let bucket_of = |name: &String| pool.plan.geometry.locate(name.as_bytes()).0;
        let mut others = (0..).map(|it| format!("k{it}")).filter(|it| bucket_of(it) != bucket);
        let emptied = others.next().expect("endless");
        let unwritten = others.find(|it| bucket_of(it) != bucket_of(&emptied)).expect("endless");
        caller.server.put(emptied.clone(), "x").await.map_err(|it| it.to_string())?;
        caller.server.delete(emptied.clone()).await.map_err(|it| it.to_string())?;
        pool.world.sleep(ms(100)).await;
        let [damaged, lost] = [0, 1].map(|index| &pool.network.boxes[index]);
        for bucket in [bucket, bucket_of(&emptied), bucket_of(&unwritten)] {
            pool.anatomy(damaged)
                .forge_note(bucket, slot_on(pool, damaged, bucket), 1000)
                .ok_or("no slot")?;
        }
        let report = check(pool).await?;
        require(report.damaged == Some(3) && !report.is_sound(), &format!("{report:?}"))?;
        start_dogged_mender(pool, |config| config.scrub_rest = ms(200));
        pool.eventually(ms(10_000), async || counts_no_damage(pool).await).await?;
        lose_disk(pool, lost);
        is_rebuilt(pool, lost).await?;
        for name in [emptied, unwritten] {
            caller.server.put(name, "y").await.map_err(|it| it.to_string())?;
        }
        done(get(pool, &caller, 0).await)
    });
}

/// The boxes have the slots of a level that is not in use yet, and so is neither scrubbed nor checked. The doubling then
/// begins, and a box is lost before any scrub has come by.
#[test]
fn damage_in_a_slot_that_a_doubling_is_yet_to_use_costs_no_bucket_when_another_box_is_lost() {
    play_on(one_partition_of_many_keys, async |pool, caller| {
        let (child, key) = (Bucket { index: 1, ..Bucket::default() }, first_key_in(pool, 1));
        done(put(pool, &caller, key).await)?;
        kill_all(pool, Role::Mender);
        let [damaged, lost, out] = [0, 1, 2].map(|index| &pool.network.boxes[index]);
        out.lose_power(&pool.world);
        start_growing_mender(pool);
        await_map(pool, "no box is widened", |map| map.members().filter(|it| it.1.level == 1).count() == 2)
            .await?;
        kill_all(pool, Role::Mender);
        wipe_slot(pool, damaged, child);
        out.boot(&pool.world);
        start_dogged_mender(pool, |config| config.levels_max = 0);
        all_active(pool).await?;
        pool.eventually(ms(10_000), async || counts_no_damage(pool).await).await?;
        kill_all(pool, Role::Mender);
        start_growing_mender(pool);
        upon(pool, |pool, access, _| {
            let is_shown = raises_epoch(access)
                && pool.network.boxes.iter().all(|it| pool.map_on(it).is_some_and(|map| map.level() == 1));
            is_shown.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        })
        .await?;
        kill_all(pool, Role::Mender);
        pool.world.sleep(ms(200)).await;
        done(put(pool, &caller, key).await)?;
        lose_disk(pool, lost);
        start_growing_mender(pool);
        is_rebuilt(pool, lost).await?;
        pool.eventually(ms(3000), async || done(get(pool, &caller, key).await)).await
    });
}
