//! A box that hangs, has no room, reconnects or restarts must not hold up the others.

use fabric::Time;
use layout::{PartitionId, SLOT_BYTES};

use super::*;
use crate::machine::Hang;

/// Plays `script` with a first box that greets everybody but finishes no flush, or none of new bytes.
fn with_hung_disk(
    script: impl AsyncFn(&Rc<Pool>, &Caller, &dyn Fn()) -> Result<(), String> + Clone + 'static,
) {
    for spares_clean_bytes in [false, true] {
        let script = script.clone();
        let adjust = |recipe: &mut Recipe| recipe.mender.wait_for_third = ms(10);
        play_on(adjust, async move |pool, caller| {
            let boxes = &pool.network.boxes;
            done(put(pool, &caller, 0).await)?;
            script(pool, &caller, &|| boxes[0].hang.set(Hang { until: Time::MAX, spares_clean_bytes }))
                .await?;
            let has_rejoined = |map: &Map| {
                let is_active = |(id, replica, _)| map.partition(id).membership.active().contains(replica);
                map.member(id(1)).is_some_and(|it| it.admits(boxes[1].greeting().boot))
                    && map.replicas_on(id(1)).all(is_active)
            };
            await_map(pool, "the restarted box stays out", has_rejoined).await?;
            let term = pool.map().ok_or("no map")?.term;
            pool.world.sleep(ms(2000)).await;
            put_all(pool, &caller).await?;
            require(pool.map().is_some_and(|map| map.term == term), "terms keep changing")
        });
    }
}

#[test]
fn a_box_whose_disk_hangs_does_not_stop_the_mender() {
    with_hung_disk(async |pool, _, hang| {
        hang();
        pool.world.sleep(ms(500)).await;
        restart(pool, [&pool.network.boxes[1]]);
        Ok(())
    });
}

#[test]
fn a_restarted_box_whose_disk_hangs_does_not_stop_the_mender() {
    with_hung_disk(async |pool, _, hang| {
        hang();
        for model in &pool.network.boxes[..2] {
            pool.world.sleep(ms(500)).await;
            restart(pool, [model]);
        }
        Ok(())
    });
}

/// After a restart it has no bytes that wait for a flush, so it can be read. Only its new label hangs. The other boxes
/// remain a majority, so no election comes to the rescue.
#[test]
fn a_box_whose_disk_hangs_after_a_restart_keeps_no_other_out() {
    play_on(
        |recipe| recipe.boxes = 5,
        async |pool, _| {
            let [hung, other] = [0, 1].map(|index| &pool.network.boxes[index]);
            restart(pool, [hung]);
            hung.hang.set(Hang { until: Time::MAX, spares_clean_bytes: true });
            pool.world.sleep(ms(500)).await;
            restart(pool, [other]);
            let is_let_in = |map: &Map| map.member(id(1)).is_some_and(|it| it.admits(other.greeting().boot));
            await_map(pool, "the restarted box stays out", is_let_in).await
        },
    );
}

/// Its label is fresh, so the election first counts on it, and not on the box that has restarted.
#[test]
fn a_box_whose_disk_hangs_blocks_no_election() {
    with_hung_disk(async |pool, _, hang| {
        kill_all(pool, Role::Mender);
        pool.world.sleep(ms(50)).await;
        hang();
        restart(pool, [&pool.network.boxes[1]]);
        trust(pool, &pool.network.boxes[1]);
        pool.start(Role::Mender);
        Ok(())
    });
}

/// With few buckets, each holds many values.
fn make_crowded(recipe: &mut Recipe, boxes: usize, partitions: u32) {
    make_roomy(recipe, boxes, partitions);
    recipe.geometry.buckets_per_partition = 32;
}

/// Puts values of 900 bytes in one partition until they take half of a box. Returns one of the keys.
async fn fill_half(pool: &Pool, caller: &Caller, partition: PartitionId) -> Result<String, String> {
    let is_wanted = |name: &String| pool.plan.geometry.locate(name.as_bytes()).0.partition == partition;
    let count = (pool.plan.capacity_bytes() * 52 / 100 / 960) as usize;
    let mut names: Vec<_> =
        (0..).map(|index| format!("filler{index}")).filter(is_wanted).take(count).collect();
    for name in &names {
        let put =
            async || caller.server.put(name, [1; 900]).await.map_err(|error| format!("filling: {error}"));
        pool.eventually(ms(5000), put).await?;
    }
    Ok(names.swap_remove(0))
}

async fn is_served(pool: &Pool, caller: &Caller, key: &str) -> Result<(), String> {
    let get = async || match caller.server.get(key).await {
        Ok(Some(_)) => Ok(()),
        outcome => Err(format!("with every box up and intact, a get ends as {outcome:?}")),
    };
    pool.eventually(ms(10_000), get).await?;
    pool.world.sleep(ms(1000)).await;
    require(pool.map().is_some_and(|map| !is_all_active(&map)), "one replica was to have no room")?;
    get().await
}

/// One box is away while a partition grows, and has no room to catch up. Then another box restarts.
#[test]
fn a_replica_without_room_does_not_keep_two_sound_ones_from_serving() {
    let adjust = |recipe: &mut Recipe| make_crowded(recipe, 5, 2);
    play_on(adjust, async |pool, caller| {
        let (world, map) = (&pool.world, caller.server.node().map());
        let shared = (0..5).map(id).find(|&it| map.replicas_on(it).count() == 2).ok_or("no shared box")?;
        let other = map.partitions[1].replicas().map(|(_, site)| site.box_id).find(|&it| it != shared);
        let [shared, other] =
            [shared, other.ok_or("no other box")?].map(|it| &pool.network.boxes[it.index()]);
        fill_half(pool, &caller, PartitionId(0)).await?;
        shared.lose_power(world);
        let key = fill_half(pool, &caller, PartitionId(1)).await?;
        shared.boot(world);
        world.sleep(ms(5000)).await;
        is_served(pool, &caller, &key).await?;
        restart(pool, [other]);
        world.sleep(ms(100)).await;
        is_served(pool, &caller, &key).await
    });
}

/// The same on three boxes that are half empty, when meta is down after a power loss on all.
#[test]
fn gets_go_on_without_meta_after_a_power_loss() {
    let adjust = |recipe: &mut Recipe| make_crowded(recipe, 3, 1);
    play_on(adjust, async |pool, caller| {
        let boxes = &pool.network.boxes;
        fill_half(pool, &caller, PartitionId(0)).await?;
        boxes[0].lose_power(&pool.world);
        let key = fill_half(pool, &caller, PartitionId(0)).await?;
        kill_all(pool, Role::Meta);
        restart(pool, boxes);
        let later = async {
            pool.world.sleep(ms(100)).await;
            is_served(pool, &caller, &key).await
        };
        pool.anatomy(&boxes[0]).unswept(&pool.world, later).await
    });
}

#[test]
fn a_catch_up_that_fills_its_box_leaves_the_reserve_for_deletes() {
    let adjust = |recipe: &mut Recipe| make_crowded(recipe, 3, 1);
    play_on(adjust, async |pool, caller| {
        let boxes = &pool.network.boxes;
        fill_half(pool, &caller, PartitionId(0)).await?;
        boxes[0].lose_power(&pool.world);
        let key = fill_half(pool, &caller, PartitionId(0)).await?;
        kill_all(pool, Role::Meta);
        restart(pool, boxes);
        pool.anatomy(&boxes[0]).unswept(&pool.world, is_served(pool, &caller, &key)).await?;
        let room_bytes: u64 = pool.anatomy(&boxes[0]).segments().map(|it| it.room_in(Tier::Delete)).sum();
        // That is the longest header.
        let needed_bytes = layout::room_for(pool.plan.geometry.segment_bytes as usize * 3 / 4);
        require(room_bytes >= needed_bytes, "the catch-up has used the reserve for deletes")
    });
}

/// The buckets whose slots a catch-up reads at once. A scrub reads more.
const SURVEY_BUCKETS: u32 = 256;

/// The first bucket of a catch-up's read from `model`.
fn survey_start(model: &Rc<ModelBox>, access: &Access, place: Place) -> Option<u32> {
    let Place::Head { index, .. } = place else { return None };
    let is_survey =
        matches!(access.verb, Verb::Read { length, .. } if length == SURVEY_BUCKETS * SLOT_BYTES as u32);
    (is_survey && Rc::ptr_eq(access.target, model)).then_some(index)
}

/// Of eight surveys, four are on their way at a time. When this one lands, all have been sent.
const LATE_SURVEY: u32 = 6;
const EARLY_SURVEY: u32 = 3;

/// The first box has nearly caught up when a box restarts, or only loses its connections to the mender.
fn disturb_catch_up(disturbed: usize, restarts: bool) {
    disturb_survey(LATE_SURVEY, disturbed, restarts);
    if restarts && disturbed != 0 {
        disturb_survey(EARLY_SURVEY, disturbed, restarts);
    }
}

fn disturb_survey(struck: u32, disturbed: usize, restarts: bool) {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        recipe.geometry.buckets_per_partition = 8 * SURVEY_BUCKETS;
        recipe.mender.range_buckets = 8 * SURVEY_BUCKETS;
        recipe.mender.wait_for_third = ms(60_000);
    };
    play_on(adjust, async move |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        let term = pool.map().ok_or("no map")?.term;
        boxes[0].lose_power(world);
        put_all(pool, &caller).await?;
        let loses_source = struck == EARLY_SURVEY;
        let late = upon(pool, move |pool, access, place| {
            let strikes = survey_start(&pool.network.boxes[0], access, place)
                .is_some_and(|index| index >= struck * SURVEY_BUCKETS);
            if strikes && loses_source {
                let doomed = pool.network.boxes[disturbed].process();
                pool.network.cut(Some(doomed), None, pool.world.now() + pool.recipe.mender.timeout * 2);
            }
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(30))).is_some()
        });
        boxes[0].boot(world);
        late.await?;
        let fresh_starts = Rc::new(Cell::new(0));
        let counted = fresh_starts.clone();
        drop(upon(pool, move |pool, access, place| {
            let starts = survey_start(&pool.network.boxes[disturbed], access, place) == Some(0);
            counted.update(|count| count + usize::from(starts));
            false
        }));
        if restarts {
            // For longer than a job keeps trying.
            boxes[disturbed].lose_power(world);
            world.sleep(pool.recipe.mender.timeout * 2).await;
            boxes[disturbed].boot(world);
        } else {
            let process = boxes[disturbed].process();
            pool.network.reset(ms(0), |node, to| node.name.starts_with("mender") && Rc::ptr_eq(to, &process));
        }
        world.sleep(ms(1000)).await;
        all_active(pool).await?;
        let map = pool.map().ok_or("no map")?;
        assert_eq!(map.term, term);
        // Each restart costs one generation and one catch-up. A reconnection costs neither. While another box is down,
        // the first is believed, which costs a generation too, unless its catch-up has had all its answers.
        let is_caught_up = |map: &Map| map.partitions[0].membership.generation().0 == 1 && is_all_active(map);
        let has_ended = pool.auditor.shown.borrow().values().any(is_caught_up);
        let is_believed = restarts && disturbed != 0 && (loses_source || !has_ended);
        let generations = 1 + u64::from(restarts) + u64::from(is_believed);
        assert_eq!(map.partitions[0].membership.generation().0, generations);
        assert_eq!(fresh_starts.get(), usize::from(restarts));
        recovers(pool).await
    });
}

#[test]
fn a_box_that_reconnects_voids_no_job_and_starts_no_term() {
    [0, 1].into_iter().for_each(|disturbed| disturb_catch_up(disturbed, false));
}

#[test]
fn a_box_that_restarts_voids_only_its_own_job_and_starts_no_term() {
    [0, 1].into_iter().for_each(|disturbed| disturb_catch_up(disturbed, true));
}

/// The server is cut off from the box, so it learns of the restart from the map before its old link breaks.
#[test]
fn a_lease_from_before_a_restart_is_not_used_under_the_new_map() {
    let patient = |recipe: &mut Recipe| recipe.client.timing.hang_up_after = ms(10_000);
    play_on(patient, async |pool, caller| {
        let (model, node) = (&pool.network.boxes[0], caller.server.node());
        let server = pool.with_role(Role::Server)[0].process.clone();
        let old_lease = node.era().lease(id(0)).ok_or("no lease")?.clone();
        pool.network.cut(Some(model.process()), Some(server), pool.world.now() + ms(10_000));
        restart(pool, [model]);
        let knows = || node.map().member(id(0)).is_some_and(|member| member.admits(model.greeting().boot));
        pool.eventually(ms(3000), async || require(knows(), "the server has no new map")).await?;
        let is_used = node.era().lease(id(0)).is_some_and(|lease| Rc::ptr_eq(lease, &old_lease));
        require(!is_used, "steps still use the old lease")
    });
}

/// While a box restarts, some posts are not served, and their servers race by themselves. They must not go on
/// racing the combiner, which never backs off.
#[test]
fn no_increment_starves_beside_a_combiner() {
    const SERVERS: usize = 24;
    let crowded = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        recipe.lease_slots = 2 * SERVERS as u32;
        recipe.scratch_bytes *= 4;
        recipe.client.combine_after_races = 1;
    };
    play_on_seeds(24, crowded, async |pool, _| {
        let world = &pool.world;
        let servers: Vec<_> = (0..SERVERS).map(|_| pool.start(Role::Server)).collect();
        world.sleep(ms(200)).await;
        let end = world.now() + ms(2000);
        let count = async |node: &Rc<crate::pool::Node>| {
            let server = node.caller().ok_or("a server has not connected")?.server;
            while world.now() < end {
                let outcome = server.increment("counter", 1, 0..=i64::MAX).await;
                require(outcome != Err(client::Error::Unavailable), "an increment has starved")?;
            }
            Ok::<(), String>(())
        };
        let restarts = async {
            for model in &pool.network.boxes {
                world.sleep(ms(400)).await;
                all_active(pool).await?;
                restart(pool, [model]);
            }
            Ok(())
        };
        futures::try_join!(futures::future::try_join_all(servers.iter().map(count)), restarts).map(drop)
    });
}
