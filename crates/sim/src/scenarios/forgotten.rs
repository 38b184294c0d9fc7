//! Doublings of the index, and moves, that `recover-map` forgets. Two boxes without a replica are down meanwhile, and only their map
//! is left afterwards.

use layout::{Extent, Head, Label};

use super::growth::{first_key_in, has_doubled, one_partition_of_many_keys, start_growing_mender};
use super::*;

const CHILD: Bucket = Bucket { partition: layout::PartitionId(0), index: 1 };

type Boxes = Vec<Rc<ModelBox>>;

fn with_two_idle_boxes(recipe: &mut Recipe) {
    one_partition_of_many_keys(recipe);
    recipe.boxes = 5;
}

/// Stops the mender too. Returns the boxes that have the replicas, and the idle ones.
fn stop_idle_boxes(pool: &Pool, caller: &Caller) -> (Boxes, Boxes) {
    let map = caller.server.node().map();
    let (holders, idle): (Boxes, Boxes) =
        pool.network.boxes.iter().cloned().partition(|it| has_replica(&map, it));
    kill_all(pool, Role::Mender);
    idle.iter().for_each(|model| model.lose_power(&pool.world));
    (holders, idle)
}

fn stop(pool: &Pool, model: &ModelBox) {
    model.lose_power(&pool.world);
    pool.auditor.damaged.borrow_mut().push(model.address.clone());
}

fn restart_without_label(pool: &Pool, model: &Rc<ModelBox>) {
    stop(pool, model);
    for address in Label::place(pool.recipe.region_bytes).addresses {
        model.medium.borrow_mut().flip(address + 20, 0);
    }
    model.boot(&pool.world);
}

async fn recover_map(pool: &Pool, idle: &[Rc<ModelBox>]) -> Result<(), String> {
    idle.iter().for_each(|model| model.boot(&pool.world));
    let recovered = mender::admin::recover_map(pool.operator(), &pool.addresses()).await;
    recovered.map(drop).map_err(|error| error.to_string())
}

/// The mender dies at its first verb after which `holds` is true of that verb's box.
async fn mender_dies_once(
    pool: &Rc<Pool>,
    holds: impl Fn(&Pool, &ModelBox) -> bool + 'static,
) -> Result<(), String> {
    upon(pool, move |pool, access, _| {
        let strikes = is_from(access, Role::Mender) && holds(pool, access.target);
        strikes.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
    })
    .await?;
    kill_all(pool, Role::Mender);
    pool.world.sleep(ms(100)).await;
    Ok(())
}

/// Why `recover-map` finds no map on the boxes that have the replicas.
#[derive(Clone, Copy, PartialEq)]
enum Holders {
    HaveNoLabels,
    AreOff,
    AreFrozen,
}

fn recovers_a_map_from_before_a_doubling(fate: Holders) {
    play_on(with_two_idle_boxes, async move |pool, caller| {
        let keys = [first_key_in(pool, 0), first_key_in(pool, 1)];
        for key in keys {
            done(put(pool, &caller, key).await)?;
        }
        let (holders, idle) = stop_idle_boxes(pool, &caller);
        start_growing_mender(pool);
        has_doubled(pool).await?;
        done(put(pool, &caller, keys[1]).await)?;
        kill_all(pool, Role::Mender);
        for model in &holders {
            match fate {
                Holders::HaveNoLabels => restart_without_label(pool, model),
                Holders::AreOff => stop(pool, model),
                Holders::AreFrozen => {
                    model.process().pause_until(pool.world.now() + ms(10_000));
                    pool.auditor.damaged.borrow_mut().push(model.address.clone());
                }
            }
        }
        recover_map(pool, &idle).await?;
        start_growing_mender(pool);
        await_map(pool, "no mender is elected", |map| map.version.0 > layout::MAPS_LEAP).await?;
        holders.iter().filter(|_| fate == Holders::AreOff).for_each(|model| model.boot(&pool.world));
        for key in keys {
            pool.eventually(ms(20_000), async || done(get(pool, &caller, key).await)).await?;
        }
        has_doubled(pool).await
    });
}

#[test]
fn a_recovered_map_finds_the_keys_that_a_forgotten_doubling_has_moved() {
    recovers_a_map_from_before_a_doubling(Holders::HaveNoLabels);
}

#[test]
fn a_forgotten_doubling_is_found_on_boxes_that_come_back_later() {
    recovers_a_map_from_before_a_doubling(Holders::AreOff);
}

#[test]
fn a_forgotten_doubling_is_found_on_boxes_that_were_only_frozen() {
    recovers_a_map_from_before_a_doubling(Holders::AreFrozen);
}

/// A replica that has missed the first of two doublings shows as little of it as one whose slot is wiped.
#[test]
fn a_forgotten_doubling_is_found_behind_one_that_has_left_no_trace() {
    play_on(with_two_idle_boxes, async |pool, caller| {
        let geometry = pool.plan.geometry;
        let moves_last = |&key: &Key| geometry.index_at(2, geometry.tag_hash(&pool.workload.name(key))) == 2;
        let key = (0..64).find(moves_last).ok_or("no key moves")?;
        done(put(pool, &caller, key).await)?;
        let (holders, idle) = stop_idle_boxes(pool, &caller);
        start_dogged_mender(pool, |config| (config.levels_max, config.occupied_share_max) = (2, 0.1));
        let has_doubled_twice = |map: &Map| map.level() == 2 && !map.partitions[0].growth.is_splitting();
        let is_grown = async || await_map(pool, "the index does not double twice", has_doubled_twice).await;
        pool.eventually(ms(20_000), is_grown).await?;
        kill_all(pool, Role::Mender);
        for model in &holders {
            wipe_slot(pool, model, CHILD);
            restart_without_label(pool, model);
        }
        recover_map(pool, &idle).await?;
        start_dogged_mender(pool, |_| ());
        pool.eventually(ms(20_000), async || done(get(pool, &caller, key).await)).await
    });
}

/// The boxes have made room for a doubling, which has not begun. One word of noise in 2^15 is a head that passes its check.
#[test]
fn noise_does_not_pass_for_a_forgotten_doubling() {
    play_on(with_two_idle_boxes, async |pool, caller| {
        done(put(pool, &caller, 0).await)?;
        let (holders, idle) = stop_idle_boxes(pool, &caller);
        start_growing_mender(pool);
        let is_wide = |map: Map| map.members().filter(|(_, member)| member.level == 1).count() >= 3;
        mender_dies_once(pool, move |pool, model| pool.map_on(model).is_some_and(is_wide)).await?;
        let extent = Extent { address: pool.plan.segment_start(0), bytes: Head::round_up(128) };
        let noise = Head::Record { extent, external: false, expires: false };
        for model in &holders {
            model.damage(slot_on(pool, model, CHILD), noise.to_word(&pool.plan.geometry, CHILD));
            restart_without_label(pool, model);
        }
        recover_map(pool, &idle).await?;
        start_dogged_mender(pool, |config| config.levels_max = 0);
        await_map(pool, "no mender is elected", |_| true).await?;
        let has_doubled = pool.map().is_some_and(|map| map.partitions[0].growth.level() > 0);
        require(!has_doubled, "noise has passed for a child")
    });
}

/// A child gets to one replica only, and the map is recovered while all three are off. Returns the idle boxes, the two
/// that lack the child, and the one that has it.
async fn forget_a_child(pool: &Rc<Pool>, caller: &Caller) -> Result<(Boxes, Boxes, Rc<ModelBox>), String> {
    done(put(pool, caller, first_key_in(pool, 1)).await)?;
    let (holders, idle) = stop_idle_boxes(pool, caller);
    start_growing_mender(pool);
    let has_child = |pool: &Pool, model: &ModelBox| {
        let header = pool.anatomy(model).slots_of(CHILD).next().and_then(|_| header_on(pool, model, CHILD));
        header.is_some_and(|it| !it.state.entries.is_empty())
    };
    mender_dies_once(pool, has_child).await?;
    let (late, early): (Boxes, Boxes) = holders.iter().cloned().partition(|it| has_child(pool, it));
    require(late.len() == 1, "the child is not on one replica")?;
    holders.iter().for_each(|model| stop(pool, model));
    recover_map(pool, &idle).await?;
    Ok((idle, early, late[0].clone()))
}

/// Starts two replicas, which take a write of the key that a doubling moves.
async fn serve_without_third(pool: &Rc<Pool>, caller: &Caller, two: &Boxes) -> Result<(), String> {
    start_dogged_mender(pool, |config| config.wait_for_third = Some(ms(10)));
    await_map(pool, "no mender is elected", |_| true).await?;
    two.iter().for_each(|model| model.boot(&pool.world));
    pool.eventually(ms(20_000), async || done(put(pool, caller, first_key_in(pool, 1)).await)).await
}

/// The replica with the child comes back last, so the doubling is forgotten. The parent takes a write, and doubles again.
#[test]
fn an_index_doubles_after_its_map_was_recovered() {
    play_on(with_two_idle_boxes, async |pool, caller| {
        let (_, early, late) = forget_a_child(pool, &caller).await?;
        serve_without_third(pool, &caller, &early).await?;
        late.boot(&pool.world);
        all_active(pool).await?;
        require(pool.map().is_some_and(|map| map.level() == 0), "the first doubling is not forgotten")?;
        kill_all(pool, Role::Mender);
        start_growing_mender(pool);
        has_doubled(pool).await?;
        done(get(pool, &caller, first_key_in(pool, 1)).await)
    });
}

/// The second recovery finds only the map that the first one wrote, and searches another two replicas than that did.
#[test]
#[should_panic(expected = "a child that was given up hides a later write")]
fn a_second_recovery_does_not_take_up_a_doubling_that_the_first_has_given_up() {
    play_on(with_two_idle_boxes, async |pool, caller| {
        let (idle, early, late) = forget_a_child(pool, &caller).await?;
        let labels =
            Label::place(pool.recipe.region_bytes).addresses[0] as usize..pool.plan.array_table as usize;
        let recovered = image_of(&idle[0]);
        serve_without_third(pool, &caller, &early).await?;
        let name = pool.workload.name(first_key_in(pool, 1));
        let get =
            async || Ok(caller.server.get(&name).await.map_err(|it| it.to_string())?.map(|it| it.value));
        let written = get().await?;

        kill_all(pool, Role::Mender);
        idle.iter().chain(&early).for_each(|model| stop(pool, model));
        // As if it had been out since.
        let mut image = image_of(&idle[0]);
        image[labels.clone()].copy_from_slice(&recovered[labels]);
        roll_back(pool, &idle[0], image);
        late.boot(&pool.world);
        [&early[0], &late].into_iter().for_each(|model| restart_without_label(pool, model));
        recover_map(pool, &idle[..1]).await?;
        start_dogged_mender(pool, |config| config.wait_for_third = Some(ms(10)));
        await_map(pool, "no mender is elected", |_| true).await?;
        early[1].boot(&pool.world);
        let found: Option<bytes::Bytes> = pool.eventually(ms(20_000), get).await?;
        require(found == written, "a child that was given up hides a later write")
    });
}

/// The forgotten maps have moved all three replicas, to boxes that are up and have lost only their labels.
#[test]
#[should_panic(expected = "a key is not served from the boxes that it was moved to")]
fn a_recovered_map_finds_the_replicas_that_forgotten_maps_have_moved() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        recipe.boxes = 8;
    };
    play_on(adjust, async |pool, caller| {
        let (holders, idle) = stop_idle_boxes(pool, &caller);
        let (out, heirs) = idle.split_at(2);
        heirs.iter().for_each(|model| model.boot(&pool.world));
        pool.start(Role::Mender);
        for model in &holders {
            pool.eventually(ms(20_000), async || drain(pool, model).await).await?;
        }
        pool.eventually(ms(20_000), async || done(put(pool, &caller, 0).await)).await?;
        kill_all(pool, Role::Mender);
        holders.iter().for_each(|model| stop(pool, model));
        heirs.iter().for_each(|model| restart_without_label(pool, model));
        recover_map(pool, out).await?;
        pool.start(Role::Mender);
        let served = pool.eventually(ms(10_000), async || done(get(pool, &caller, 0).await)).await;
        require(served.is_ok(), "a key is not served from the boxes that it was moved to")
    });
}
