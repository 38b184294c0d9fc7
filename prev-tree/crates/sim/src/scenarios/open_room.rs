//! Calls that are still refused for want of room. The README has each among its known issues.

use super::room::{adjust, crowd_on, delete_all, fill};
use super::*;

/// One box has two replicas and the others one, so it is full when they are half empty.
#[test]
#[should_panic(expected = "one full box stops puts")]
fn puts_do_without_a_box_that_is_too_small() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        make_roomy(recipe, 5, 2);
    };
    play_on_seeds(1, adjust, async |pool, caller| {
        fill(pool, &caller, "key").await?;
        let is_full =
            |model: &&Rc<ModelBox>| pool.anatomy(model).live_bytes() > pool.plan.capacity_bytes() * 3 / 4;
        require(pool.network.boxes.iter().filter(is_full).count() > 1, "one full box stops puts")
    });
}

/// One box has missed the writes and has no room for them. Then another is lost.
#[test]
#[should_panic(expected = "a delete has to copy its neighbours")]
fn deletes_go_on_beside_a_lost_box_and_a_full_one_that_lags() {
    play_on_seeds(1, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let full = &pool.network.boxes[2];
        full.process().pause_until(pool.world.now() + ms(5000));
        let keys = Vec::from_iter((0..40).map(|index| format!("{{cart}}{index}")));
        for key in &keys {
            assert_eq!(caller.server.put(key.clone(), vec![1; 900]).await, Ok(()));
        }
        pool.world.sleep(ms(6000)).await;
        hog(pool, &caller, full, |tier| tier > Tier::Repair);
        pool.network.boxes[0].lose_power(&pool.world);
        delete_all(&caller, &keys)
            .await
            .map_err(|error| format!("a delete has to copy its neighbours: {error}"))
    });
}

/// This passes, and is what a cure for the two above must not break. The primary goes out with a delete that nobody else has.
/// A later write goes on without that delete, and so needs a second copy of the value that the primary has dropped.
#[test]
fn a_value_keeps_two_copies_beside_a_full_box_when_its_delete_is_abandoned() {
    play_on_seeds(2, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let (bucket, _) = pool.plan.geometry.locate(b"{cart}");
        let primary = box_of(pool, bucket, first_primary(pool, bucket));
        let full = pool.network.boxes.iter().find(|it| !Rc::ptr_eq(it, &primary)).ok_or("no follower")?;
        full.process().pause_until(pool.world.now() + ms(5000));
        for index in 0..40 {
            assert_eq!(caller.server.put(format!("{{cart}}{index}"), vec![1; 900]).await, Ok(()));
        }
        pool.world.sleep(ms(6000)).await;
        hog(pool, &caller, full, |tier| tier > Tier::Repair);

        let (node, dying) = super::transactions::another_server(pool).await?;
        let asleep = pause_next_swapper(pool);
        pool.world.spawn(&node.process, Box::pin(async move { _ = dying.server.delete("{cart}0").await }));
        asleep.await?;
        pool.world.sleep(ms(100)).await;
        pool.kill(&node);
        let holds = |model: &ModelBox| header_on(pool, model, bucket).map_or(0, |it| it.state.entries.len());
        let holder =
            pool.network.boxes.iter().find(|model| holds(model) == 39).ok_or("the delete was to land")?;
        holder.lose_power(&pool.world);
        let _ = caller.server.delete("{cart}1").await;

        let states = Vec::from_iter(
            pool.network.boxes.iter().filter_map(|it| Some((it, header_on(pool, it, bucket)?.state))),
        );
        let (_, latest) = states.iter().max_by_key(|(_, state)| state.rank).ok_or("no state")?;
        let copies = |entry: &layout::Entry| {
            let is_sound = |model: &ModelBox, own: &layout::Entry| {
                own.open(&pool.plan.geometry, pool.anatomy(model).blob(own).bytes.into(), None).is_some()
            };
            let has_it = |(model, state): &&(&Rc<ModelBox>, layout::State)| {
                state.entries.iter().any(|own| own.same_blob(entry) && is_sound(model, own))
            };
            states.iter().filter(has_it).count()
        };
        require(latest.entries.iter().all(|entry| copies(entry) >= 2), "an acknowledged value is on one box")
    });
}

#[test]
#[should_panic(expected = "the intents of a delete do not fit")]
fn a_small_pool_that_is_full_takes_the_largest_delete() {
    play_on_seeds(1, adjust, async |pool, caller| {
        let keys = fill(pool, &caller, "filler").await?;
        let named = keys.clone();
        let delete = move |update: &mut client::Update| named.iter().for_each(|key| _ = update.delete(key));
        let outcome = caller.server.update(keys, delete).await;
        require(outcome.is_ok(), "the intents of a delete do not fit")
    });
}

/// Any one of them could put many times within its timeout. Two segments are the fewest that hold all their records.
#[test]
#[should_panic(expected = "the turns at the segments outlast the timeout")]
fn a_crowd_that_has_no_time_to_take_turns_is_served() {
    crowd_on(2, async |_, server, number| {
        let outcome = server.with_timeout(ms(100)).put(format!("cart{number}"), "x").await;
        require(outcome.is_ok(), "the turns at the segments outlast the timeout")
    });
}

/// A tag takes a quarter of each box, and other keys half. All its values are replaced while one box is paused.
#[test]
#[should_panic(expected = "the old and the new values of a tag do not fit side by side")]
fn a_box_that_is_not_full_catches_up_on_a_large_tag() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        (recipe.geometry.segment_bytes, recipe.region_bytes) = (16 << 10, 2 << 20);
    };
    play_on_seeds(1, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let (late, capacity_bytes) = (&pool.network.boxes[2], pool.plan.capacity_bytes());
        let write = async |prefix: &str, bytes: u64| {
            for index in 0..bytes / 4000 {
                assert_eq!(caller.server.put(format!("{prefix}{index}"), vec![1; 3900]).await, Ok(()));
            }
        };
        write("{hall}", capacity_bytes / 4).await;
        write("other", capacity_bytes * 53 / 100).await;
        require(pool.anatomy(late).live_bytes() < capacity_bytes * 4 / 5, "the box is full")?;
        late.process().pause_until(pool.world.now() + ms(20_000));
        write("{hall}", capacity_bytes / 4).await;
        pool.world.sleep(ms(21_000)).await;
        pool.start(Role::Mender);
        pool.world.sleep(ms(20_000)).await;
        let rank =
            |model| header_on(pool, model, pool.plan.geometry.locate(b"{hall}").0).map(|it| it.state.rank);
        let has_caught_up = rank(late) == rank(&pool.network.boxes[0]);
        require(has_caught_up, "the old and the new values of a tag do not fit side by side")
    });
}
