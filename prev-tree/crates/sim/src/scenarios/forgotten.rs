//! Doublings of the index, and moves, that `recover-map` forgets. Two boxes without a replica are down meanwhile, and only their map
//! is left afterwards.

mod blank_heaps;
mod new_deeds;

use layout::{Extent, Head, Label, Slot};

use super::growth::{first_key_in, has_doubled, one_partition_of_many_keys, start_growing_mender};
use super::*;

const CHILD: Bucket = Bucket { partition: layout::PartitionId(0), index: 1 };

type Boxes = Vec<Rc<ModelBox>>;

/// Calls go on with three of the five boxes down, which takes three witness-only boxes.
fn with_two_idle_boxes(recipe: &mut Recipe) {
    one_partition_of_many_keys(recipe);
    (recipe.boxes, recipe.more_witness_boxes) = (5, 2);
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

async fn recover_without(pool: &Pool, given_up: &[String]) -> Result<(), String> {
    let recovered = mender::admin::recover_map(pool.operator(), &pool.addresses(), given_up).await;
    recovered.map(drop).map_err(|error| error.to_string())
}

/// Starts the idle boxes, and gives up whichever others the command would wait for.
async fn recover_map(pool: &Pool, idle: &[Rc<ModelBox>]) -> Result<(), String> {
    idle.iter().for_each(|model| model.boot(&pool.world));
    match recover_without(pool, &[]).await {
        Err(refusal) if refusal.contains("boxes that are down") => {
            let named = named_in(&refusal);
            let mut up = pool.network.boxes.iter().filter(|model| model.process().is_alive());
            require(
                up.all(|model| !named.contains(&model.address)),
                &format!("it names a box that is up: {refusal}"),
            )?;
            recover_without(pool, &named).await
        }
        outcome => outcome,
    }
}

/// Ends the wait for the third replica, once a mender runs.
async fn vouch_for(pool: &Pool, two: &[Rc<ModelBox>]) -> Result<(), String> {
    for model in two {
        let trust = async || {
            let trusted = mender::admin::trust_disk(pool.operator(), &pool.addresses(), &model.address).await;
            trusted.map(drop).map_err(|error| error.to_string())
        };
        pool.eventually(ms(20_000), trust).await?;
    }
    Ok(())
}

/// Two replicas must not answer with anything but what was `written`, and must answer once the operator vouches for them.
async fn has_value_on_two(
    pool: &Pool,
    caller: &Caller,
    key: Key,
    two: &[Rc<ModelBox>],
    written: &Option<bytes::Bytes>,
) -> Result<(), String> {
    let found = match value_of(pool, caller, key).await {
        Err(error) if error == client::Error::Unavailable.to_string() => {
            vouch_for(pool, two).await?;
            value_of(pool, caller, key).await?
        }
        found => found?,
    };
    require(found == *written, "a key is lost, though a box that has it is back")
}

fn named_in(refusal: &str) -> Vec<String> {
    refusal.split(" --lost ").skip(1).map(String::from).collect()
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

/// One word of a value in 2^27 is a folded head, and the search reads up to a third of the heap.
#[test]
fn a_value_does_not_pass_for_a_child_behind_a_level_word() {
    play_on(with_two_idle_boxes, async |pool, caller| {
        let (holders, idle) = stop_idle_boxes(pool, &caller);
        let mut rank = protocol::Rank::default();
        rank.view.generation.0 = 500;
        let map = caller.server.node().map();
        for model in &holders {
            for (.., site) in map.replicas_on(map.find(&model.address).ok_or("no box")?) {
                let noise = Head::Folded(rank).to_word(&pool.plan.geometry, CHILD);
                model.damage(pool.plan.slot(site.array, CHILD.index), noise);
            }
            restart_without_label(pool, model);
        }
        recover_map(pool, &idle).await?;
        start_dogged_mender(pool, |config| config.levels_max = 0);
        let served = pool.eventually(ms(10_000), async || done(get(pool, &caller, 0).await)).await;
        require(served.is_ok(), "sound disks are taken for old ones")
    });
}

#[derive(Clone, Copy, PartialEq)]
enum Harm {
    None,
    ToChild,
    ToLevelWord(u64),
}

/// The only bucket that has been split has its child on two replicas, one of which is down when the map is recovered.
/// If `is_late`, so is the other.
fn recovers_a_map_from_before_one_split(harm: Harm, is_late: bool) {
    recovers_one_split_with(true, harm, is_late);
    if harm != Harm::None {
        recovers_one_split_with(false, harm, is_late);
    }
}

fn recovers_one_split_with(may_refuse: bool, harm: Harm, is_late: bool) {
    play_on(with_two_idle_boxes, async move |pool, caller| {
        let key = first_key_in(pool, 1);
        done(put(pool, &caller, key).await)?;
        let (holders, idle) = stop_idle_boxes(pool, &caller);
        start_growing_mender(pool);
        let is_splitting = |pool: &Pool, model: &Rc<ModelBox>| {
            pool.map_on(model).is_some_and(|map| map.partitions[0].growth.is_splitting())
        };
        let watched = holders.clone();
        mender_dies_once(pool, move |pool, _| watched.iter().all(|model| is_splitting(pool, model))).await?;
        stop(pool, &holders[0]);
        let caller = {
            let server = pool.start(Role::Server);
            pool.eventually(ms(5000), async || server.caller().ok_or("no server".into())).await?
        };
        pool.eventually(ms(5000), async || done(put(pool, &caller, key).await)).await?;
        let written = value_of(pool, &caller, key).await?;
        stop(pool, &holders[1]);
        match harm {
            Harm::None => {}
            Harm::ToChild => wipe_slot(pool, &holders[2], CHILD),
            Harm::ToLevelWord(word) => holders[2].damage(pool.plan.level_word(), word),
        }
        [&holders[0], &holders[2]].into_iter().for_each(|model| restart_without_label(pool, model));
        if is_late {
            stop(pool, &holders[2]);
        }
        recover_map(pool, &idle).await?;
        start_dogged_mender(pool, |config| config.wait_for_third = ms(if may_refuse { 60_000 } else { 10 }));
        if is_late {
            pool.world.sleep(ms(500)).await;
            holders[2].boot(&pool.world);
        }
        pool.world.sleep(ms(1000)).await;
        holders[1].boot(&pool.world);
        // After a power loss, a box without its level stays out.
        let refusal = match harm {
            Harm::None => None,
            Harm::ToChild => Some(client::Error::Corrupt.to_string()),
            Harm::ToLevelWord(_) => Some(client::Error::Unavailable.to_string()),
        };
        if !may_refuse && matches!(harm, Harm::ToLevelWord(_)) {
            return has_value_on_two(pool, &caller, key, &holders[..2], &written).await;
        }
        let found = match value_of(pool, &caller, key).await {
            Err(error) if may_refuse && refusal.as_ref() == Some(&error) => return Ok(()),
            found => found?,
        };
        require(found == written, "a key is lost, though a box that has its child is back")
    });
}

#[test]
fn a_forgotten_doubling_is_found_by_one_child_on_one_replica() {
    recovers_a_map_from_before_one_split(Harm::None, false);
}

#[test]
fn a_forgotten_doubling_is_found_though_its_only_child_is_damaged_on_one_replica() {
    recovers_a_map_from_before_one_split(Harm::ToChild, false);
}

#[test]
fn a_forgotten_doubling_is_found_though_a_box_comes_back_later_with_a_damaged_child() {
    recovers_a_map_from_before_one_split(Harm::ToChild, true);
}

#[test]
fn a_forgotten_doubling_is_found_though_a_box_has_lost_its_level() {
    recovers_a_map_from_before_one_split(Harm::ToLevelWord(!0), false);
}

#[test]
fn a_forgotten_doubling_is_found_though_a_level_word_is_wiped() {
    recovers_a_map_from_before_one_split(Harm::ToLevelWord(0), false);
}

/// One replica misses the first split of the second doubling, and another is down when the map is recovered. The level word
/// of the third has gone back to `level`. Of the two that are searched, those in `lack_first_child` show nothing of the first doubling.
fn recovers_a_map_from_before_two_doublings(level: u8, lack_first_child: &'static [usize]) {
    play_on(with_two_idle_boxes, async move |pool, caller| {
        let geometry = pool.plan.geometry;
        let moves_last = |&key: &Key| geometry.index_at(2, geometry.tag_hash(&pool.workload.name(key))) == 2;
        let key = (0..64).find(moves_last).ok_or("no key moves")?;
        done(put(pool, &caller, key).await)?;
        let (holders, idle) = stop_idle_boxes(pool, &caller);
        start_dogged_mender(pool, |config| (config.levels_max, config.occupied_share_max) = (2, 0.1));
        let is_splitting = |map: Map| map.partitions[0].growth.level() == 2;
        let watched = holders.clone();
        mender_dies_once(pool, move |pool, _| {
            watched.iter().all(|it| pool.map_on(it).is_some_and(is_splitting))
        })
        .await?;
        stop(pool, &holders[0]);
        pool.eventually(ms(5000), async || done(put(pool, &caller, key).await)).await?;
        let written = value_of(pool, &caller, key).await?;
        stop(pool, &holders[1]);
        if lack_first_child.contains(&0) {
            // As if it had missed that split too.
            holders[0]
                .overwrite(slot_on(pool, &holders[0], CHILD), &Slot::initial(&geometry, CHILD).to_bytes());
        }
        if lack_first_child.contains(&2) {
            wipe_slot(pool, &holders[2], CHILD);
        }
        holders[2].damage(pool.plan.level_word(), layout::level_word(level));
        [&holders[0], &holders[2]].into_iter().for_each(|model| restart_without_label(pool, model));
        if let Err(refusal) = recover_map(pool, &idle).await {
            require(refusal.starts_with(&holders[2].address) && refusal.contains("stop it"), &refusal)?;
            stop(pool, &holders[2]);
            recover_map(pool, &[]).await?;
        }
        start_dogged_mender(pool, |config| config.wait_for_third = ms(10));
        pool.world.sleep(ms(1000)).await;
        holders[1].boot(&pool.world);
        has_value_on_two(pool, &caller, key, &holders[..2], &written).await
    });
}

#[test]
fn a_second_doubling_is_found_behind_a_wiped_level_word() {
    for lack_first_child in [&[][..], &[0], &[2]] {
        recovers_a_map_from_before_two_doublings(0, lack_first_child);
    }
}

#[test]
fn a_second_doubling_is_found_behind_a_wiped_level_word_though_the_first_has_left_no_trace() {
    recovers_a_map_from_before_two_doublings(0, &[0, 2]);
}

#[test]
fn a_second_doubling_is_found_behind_a_level_word_that_has_gone_back() {
    recovers_a_map_from_before_two_doublings(1, &[]);
}

/// A state of a child gets to one replica only, and the map is recovered while all three are off. Returns the idle boxes, the two
/// that lack the child, and the one that has it.
async fn forget_a_child(
    pool: &Rc<Pool>,
    caller: &Caller,
    with_keys: bool,
) -> Result<(Boxes, Boxes, Rc<ModelBox>), String> {
    done(put(pool, caller, first_key_in(pool, 1)).await)?;
    let (holders, idle) = stop_idle_boxes(pool, caller);
    start_growing_mender(pool);
    let has_child = move |pool: &Pool, model: &ModelBox| {
        let header = pool.anatomy(model).slots_of(CHILD).next().and_then(|_| header_on(pool, model, CHILD));
        header.is_some_and(|it| if with_keys { !it.state.entries.is_empty() } else { it.state.unborn })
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
    start_dogged_mender(pool, |config| config.wait_for_third = ms(10));
    await_map(pool, "no mender is elected", |_| true).await?;
    two.iter().for_each(|model| model.boot(&pool.world));
    vouch_for(pool, two).await?;
    pool.eventually(ms(20_000), async || done(put(pool, caller, first_key_in(pool, 1)).await)).await
}

/// The replica with the child comes back last, so the doubling is forgotten. The parent takes a write, and doubles again.
#[test]
fn an_index_doubles_after_its_map_was_recovered() {
    play_on(with_two_idle_boxes, async |pool, caller| {
        let (_, early, late) = forget_a_child(pool, &caller, true).await?;
        // Only if the others lose the announcement is a child with keys given up.
        for model in &early {
            model.overwrite(
                slot_on(pool, model, CHILD),
                &Slot::initial(&pool.plan.geometry, CHILD).to_bytes(),
            );
        }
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
fn recovers_twice_from_one_map(with_keys: bool) {
    play_on(with_two_idle_boxes, async move |pool, caller| {
        let (idle, early, late) = forget_a_child(pool, &caller, with_keys).await?;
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
        start_dogged_mender(pool, |config| config.wait_for_third = ms(10));
        await_map(pool, "no mender is elected", |_| true).await?;
        early[1].boot(&pool.world);
        let found: Option<bytes::Bytes> = pool.eventually(ms(20_000), get).await?;
        require(found == written, "a child that was given up hides a later write")
    });
}

#[test]
fn a_second_recovery_does_not_take_up_a_doubling_that_the_first_has_given_up() {
    recovers_twice_from_one_map(true);
}

#[test]
fn a_second_recovery_may_take_up_a_doubling_that_has_no_keys() {
    recovers_twice_from_one_map(false);
}

fn with_five_idle_boxes(recipe: &mut Recipe) {
    one_partition(recipe);
    (recipe.boxes, recipe.more_witness_boxes) = (8, 3);
}

/// Moves all three replicas while two idle boxes are out, and makes a write. Returns the boxes that the replicas have left,
/// those that they are on, and the two that are out. The mender is stopped.
async fn move_all_replicas(pool: &Rc<Pool>, caller: &Caller) -> Result<(Boxes, Boxes, Boxes), String> {
    done(put(pool, caller, 0).await)?;
    let (holders, mut out) = stop_idle_boxes(pool, caller);
    let heirs = out.split_off(2);
    heirs.iter().for_each(|model| model.boot(&pool.world));
    pool.start(Role::Mender);
    for model in &holders {
        pool.eventually(ms(20_000), async || drain(pool, model).await).await?;
    }
    pool.eventually(ms(20_000), async || done(put(pool, caller, 0).await)).await?;
    kill_all(pool, Role::Mender);
    Ok((holders, heirs, out))
}

async fn is_served(pool: &Rc<Pool>, caller: &Caller) -> Result<(), String> {
    let served = pool.eventually(ms(10_000), async || done(get(pool, caller, 0).await)).await;
    require(served.is_ok(), "a key is not served from the boxes that it was moved to")
}

/// The forgotten maps have moved all three replicas, to boxes that are up and have lost only their labels.
#[test]
fn a_recovered_map_finds_the_replicas_that_forgotten_maps_have_moved() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        let (holders, heirs, out) = move_all_replicas(pool, &caller).await?;
        holders.iter().for_each(|model| stop(pool, model));
        heirs.iter().for_each(|model| restart_without_label(pool, model));
        recover_map(pool, &out).await?;
        pool.start(Role::Mender);
        is_served(pool, &caller).await
    });
}

#[test]
fn forgotten_moves_are_found_on_boxes_that_come_back_later() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        let (holders, heirs, out) = move_all_replicas(pool, &caller).await?;
        holders.iter().chain(&heirs).for_each(|model| stop(pool, model));
        recover_map(pool, &out).await?;
        pool.start(Role::Mender);
        await_map(pool, "no mender is elected", |map| map.version.0 > layout::MAPS_LEAP).await?;
        for model in &heirs {
            model.boot(&pool.world);
            pool.world.sleep(ms(500)).await;
        }
        is_served(pool, &caller).await
    });
}

/// Like [`move_all_replicas`], but the boxes that the replicas have left still have them as they were before the last write.
async fn leave_replicas_behind(pool: &Rc<Pool>, caller: &Caller) -> Result<(Boxes, Boxes, Boxes), String> {
    done(put(pool, caller, 0).await)?;
    pool.world.sleep(ms(100)).await;
    let images = Vec::from_iter(pool.network.boxes.iter().map(|it| (it.address.clone(), image_of(it))));
    let (holders, heirs, out) = move_all_replicas(pool, caller).await?;
    for model in &holders {
        let (mut image, contents) = (image_of(model), pool.plan.array_table as usize..);
        let (_, earlier) = images.iter().find(|it| it.0 == model.address).ok_or("no image")?;
        image[contents.clone()].copy_from_slice(&earlier[contents]);
        roll_back(pool, model, image);
        model.boot(&pool.world);
    }
    Ok((holders, heirs, out))
}

#[test]
fn a_recovered_map_serves_nothing_from_replicas_that_were_left_behind() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        let (holders, heirs, out) = leave_replicas_behind(pool, &caller).await?;
        holders.iter().chain(&heirs).for_each(|model| restart_without_label(pool, model));
        recover_map(pool, &out).await?;
        pool.start(Role::Mender);
        is_served(pool, &caller).await
    });
}

/// The history does not see this get, so a script can say in its own words what is wrong with it.
async fn value_of(pool: &Pool, caller: &Caller, key: Key) -> Result<Option<bytes::Bytes>, String> {
    let name = pool.workload.name(key);
    let get = async || Ok(caller.server.get(&name).await.map_err(|it| it.to_string())?.map(|it| it.value));
    pool.eventually(ms(20_000), get).await
}

#[test]
fn replicas_that_were_left_behind_do_not_serve_while_the_boxes_of_their_heirs_are_down() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        let (holders, heirs, out) = leave_replicas_behind(pool, &caller).await?;
        let written = value_of(pool, &caller, 0).await?;
        heirs.iter().for_each(|model| stop(pool, model));
        holders.iter().for_each(|model| restart_without_label(pool, model));
        out.iter().for_each(|model| model.boot(&pool.world));
        let outcome = recover_without(pool, &[]).await;
        pool.start(Role::Mender);
        pool.world.sleep(ms(2000)).await;
        heirs.iter().for_each(|model| restart_without_label(pool, model));
        if outcome.is_err() {
            recover_without(pool, &[]).await?;
        }
        pool.world.sleep(ms(2000)).await;
        let found = value_of(pool, &caller, 0).await?;
        require(found == written, "a write is lost, though the boxes that have it are back")?;
        let awaited = Vec::from_iter(heirs.iter().map(|model| model.address.clone()));
        require(outcome.is_err_and(|it| named_in(&it) == awaited), "the refusal does not name those boxes")
    });
}

/// The third heir comes back when the two others have been searched, and the maps that know of that are lost too.
#[test]
fn a_second_recovery_finds_a_move_that_was_followed_late() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        let (holders, heirs, out) = move_all_replicas(pool, &caller).await?;
        holders.iter().chain(&heirs).for_each(|model| stop(pool, model));
        heirs[..2].iter().for_each(|model| restart_without_label(pool, model));
        recover_map(pool, &out).await?;
        let (labels, recovered) = (
            Label::place(pool.recipe.region_bytes).addresses[0] as usize..pool.plan.array_table as usize,
            image_of(&out[0]),
        );
        start_dogged_mender(pool, |_| ());
        pool.world.sleep(ms(500)).await;
        heirs[2].boot(&pool.world);
        is_served(pool, &caller).await?;
        pool.world.sleep(ms(1000)).await;

        kill_all(pool, Role::Mender);
        out.iter().chain(&heirs).for_each(|model| stop(pool, model));
        // As if it had been out since.
        let mut image = image_of(&out[0]);
        image[labels.clone()].copy_from_slice(&recovered[labels]);
        roll_back(pool, &out[0], image);
        heirs[1..].iter().for_each(|model| restart_without_label(pool, model));
        recover_map(pool, &out[..1]).await?;
        start_dogged_mender(pool, |config| config.wait_for_third = ms(10));
        vouch_for(pool, &heirs[1..]).await?;
        is_served(pool, &caller).await
    });
}

/// The old disk has its deed. Of the two others, only the one that has missed the last write is up.
#[test]
fn a_deed_does_not_vouch_for_an_old_disk() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        let (holders, heirs, out) = move_all_replicas(pool, &caller).await?;
        let image = image_of(&heirs[0]);
        pool.start(Role::Mender);
        pool.world.sleep(ms(3000)).await;
        kill_all(pool, Role::Mender);
        stop(pool, &heirs[1]);
        pool.eventually(ms(5000), async || done(put(pool, &caller, 0).await)).await?;
        kill_all(pool, Role::Server);
        holders.iter().chain(&heirs).for_each(|model| stop(pool, model));
        roll_back(pool, &heirs[0], image);
        heirs[..2].iter().for_each(|model| restart_without_label(pool, model));
        if recover_map(pool, &out).await.is_err() {
            stop(pool, &heirs[0]);
            recover_map(pool, &[]).await?;
            heirs[0].boot(&pool.world);
        }
        start_dogged_mender(pool, |config| config.wait_for_third = ms(10));
        let server = pool.start(Role::Server);
        let caller = pool.eventually(ms(5000), async || server.caller().ok_or("no server".into())).await?;
        for _ in 0..5 {
            pool.world.sleep(ms(500)).await;
            get(pool, &caller, 0).await;
        }
        Ok(())
    });
}

#[derive(Clone, Copy, PartialEq)]
enum DeedIs {
    Sound,
    Unwritten,
    Damaged,
    /// With the table of arrays, whose sector it shares.
    Wiped,
    /// Its array's word is zero, and the box has another array.
    Ownerless,
    /// So is the deed.
    Blank,
    /// So is the array's first slot.
    BlankWithFirstSlot,
    /// Its array's word names the replica that began the partition.
    OfAnEarlierOwner,
    /// And the deed has gone back with it.
    GoneBack,
    /// The same, but that replica was of another partition.
    GoneBackToAnother,
    /// The word and the deed are as they were while the array was free.
    GoneBackToFree,
    /// So is the first slot.
    GoneBackToFreed,
    /// The word names an earlier owner of the same partition, and the first slot is as it was after that had left.
    GoneBackToTwoTimes,
    /// The word, the deed and the first slot are as they were while the array held another partition.
    GoneBackWithFirstSlot,
    /// The whole table and all the array's slots are as they were while it was free.
    GoneBackWithAllSlots,
    /// The same, but for the slots that a doubling has added.
    GoneBackButForChildren,
    /// The table, the slots and the heap are all as they were while the array was free.
    GoneBackWithHeap,
    /// The same, and the nameplate is wiped.
    GoneBackWithNameplate,
    /// The word, the deed and the slot that has been written are those of an earlier replica of the same partition.
    GoneBackWithWrittenSlot,
}

#[derive(Clone, Copy, PartialEq)]
enum Second {
    ComesBack,
    StaysDown,
    /// It is named with `--lost`, and comes back if the keys wait all the same.
    IsGivenUp,
}

/// One replica moves, and takes a write together with a second. That one is down when the map is recovered.
fn recovers_a_map_from_before_one_move(deed: DeedIs, second: Second) {
    recovers_a_map_from_before_a_move(deed, second, false);
}

fn recovers_a_map_from_before_a_move(deed: DeedIs, second: Second, has_only_slots: bool) {
    let was_free = matches!(deed, DeedIs::GoneBackToFreed | DeedIs::GoneBackToTwoTimes);
    let loses_first_slot =
        was_free || matches!(deed, DeedIs::BlankWithFirstSlot | DeedIs::GoneBackWithFirstSlot);
    let seems_free = was_free || deed == DeedIs::GoneBackToFree;
    let is_blank = matches!(
        deed,
        DeedIs::Blank | DeedIs::BlankWithFirstSlot | DeedIs::GoneBackToFree | DeedIs::GoneBackToFreed
    );
    let is_ownerless = is_blank || deed == DeedIs::Ownerless;
    let loses_first_level = matches!(
        deed,
        DeedIs::GoneBackWithAllSlots
            | DeedIs::GoneBackButForChildren
            | DeedIs::GoneBackWithHeap
            | DeedIs::GoneBackWithNameplate
    );
    let loses_written_slot = deed == DeedIs::GoneBackWithWrittenSlot;
    let adjust = |recipe: &mut Recipe| {
        with_five_idle_boxes(recipe);
        recipe.geometry.arrays += u32::from(is_ownerless);
        recipe.geometry.buckets_per_partition += u32::from(loses_first_slot || loses_written_slot);
        if matches!(deed, DeedIs::GoneBackToAnother | DeedIs::GoneBackWithFirstSlot) {
            (recipe.geometry.partitions, recipe.boxes) = (2, 11);
        }
    };
    play_on(adjust, async move |pool, caller| {
        done(put(pool, &caller, 0).await)?;
        let (holders, mut out) = stop_idle_boxes(pool, &caller);
        let id = pool.plan.geometry.locate(pool.workload.name(0).as_ref()).0.partition;
        let has_key = |map: &Map, model: &ModelBox| {
            map.partition(id).replicas().any(|(_, site)| Some(site.box_id) == map.find(&model.address))
        };
        let (holders, rest): (Boxes, Boxes) =
            holders.into_iter().partition(|it| has_key(&caller.server.node().map(), it));
        let mut others = out.split_off(2);
        others.iter().for_each(|model| model.boot(&pool.world));
        others.extend(rest);
        let left = holders[0].clone();
        if deed == DeedIs::GoneBackButForChildren {
            start_growing_mender(pool);
            has_doubled(pool).await?;
        } else {
            pool.start(Role::Mender);
        }
        // The mender dies before it frees the array that is left.
        let has_moved = upon(pool, move |pool, access, place| {
            let strikes = match access.verb {
                Verb::Read { .. } => deed == DeedIs::Unwritten,
                Verb::Write { bytes, .. } => bytes.iter().any(|&byte| byte != 0),
                _ => false,
            };
            let strikes = strikes && matches!(place, Place::Deed);
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        });
        let drain = async || ask(pool, Wish::Drain { address: left.address.clone() }).await;
        pool.eventually(ms(20_000), drain).await?;
        has_moved.await?;
        pool.world.sleep(ms(100)).await;
        kill_all(pool, Role::Mender);
        pool.eventually(ms(5000), async || done(put(pool, &caller, 0).await)).await?;
        stop(pool, &holders[1]);
        pool.eventually(ms(5000), async || done(put(pool, &caller, 0).await)).await?;
        let written = value_of(pool, &caller, 0).await?;

        let map = pool.map().ok_or("no map")?;
        let heir = others.iter().find(|it| has_key(&map, it)).ok_or("no replica has moved")?;
        let box_id = map.find(&heir.address).ok_or("no box")?;
        let has_gone_back = matches!(deed, DeedIs::GoneBack | DeedIs::GoneBackToAnother)
            || loses_written_slot
            || (loses_first_slot && !is_blank);
        for (.., site) in map.replicas_on(box_id).filter(|it| it.0 == id) {
            if has_gone_back || deed == DeedIs::OfAnEarlierOwner {
                let partition = layout::PartitionId((id.0 + 1) % pool.plan.geometry.partitions);
                let earlier = layout::array_word(Some(layout::Owner { partition, birth: 0 }));
                heir.damage(pool.plan.array_word(site.array), earlier);
                if deed == DeedIs::GoneBackWithFirstSlot {
                    let first = Slot::initial(&pool.plan.geometry, Bucket { partition, index: 0 });
                    heir.overwrite(pool.plan.slot(site.array, 0), &first.to_bytes());
                }
            }
            if was_free || loses_first_level {
                heir.overwrite(pool.plan.slot(site.array, 0), &[0; layout::SLOT_BYTES]);
            }
            if loses_written_slot {
                let (bucket, _) = pool.plan.geometry.locate(pool.workload.name(0).as_ref());
                let unwritten = Slot::initial(&pool.plan.geometry, bucket);
                heir.overwrite(pool.plan.slot(site.array, bucket.index), &unwritten.to_bytes());
            }
            if has_gone_back {
                heir.damage(pool.plan.deed_word(site.array), 0);
            }
        }
        for (.., site) in map.replicas_on(box_id).filter(|_| deed == DeedIs::Damaged) {
            let address = pool.plan.deed_word(site.array);
            heir.damage(address, heir.word(address) ^ 1);
        }
        for (partition, _, site) in map.replicas_on(box_id).filter(|_| is_ownerless) {
            let other = layout::Array((site.array.0 + 1) % pool.plan.geometry.arrays);
            let unmoved = layout::Owner { partition, birth: 0 };
            heir.damage(pool.plan.array_word(other), layout::array_word(Some(unmoved)));
            heir.damage(
                pool.plan.array_word(site.array),
                if seems_free { layout::array_word(None) } else { 0 },
            );
            if is_blank {
                heir.damage(pool.plan.deed_word(site.array), 0);
            }
            if deed == DeedIs::BlankWithFirstSlot {
                heir.overwrite(pool.plan.slot(site.array, 0), &[0; layout::SLOT_BYTES]);
            }
        }
        if deed == DeedIs::Wiped || loses_first_level {
            let end = pool.plan.deed_word(layout::Array(pool.plan.geometry.arrays));
            (pool.plan.array_table..end).step_by(8).for_each(|address| heir.damage(address, 0));
        }
        for array in (0..pool.plan.geometry.arrays).map(layout::Array).filter(|_| loses_first_level) {
            heir.damage(pool.plan.array_word(array), layout::array_word(None));
        }
        if has_only_slots || deed == DeedIs::GoneBackWithNameplate {
            layout::Nameplate::PLACE.addresses.into_iter().for_each(|address| heir.damage(address, 0));
        }
        if has_only_slots || matches!(deed, DeedIs::GoneBackWithHeap | DeedIs::GoneBackWithNameplate) {
            heir.overwrite(pool.plan.segment_start(0), &vec![0; pool.plan.capacity_bytes() as usize]);
        }
        stop(pool, &holders[2]);
        holders[..2].iter().chain(&others).for_each(|model| restart_without_label(pool, model));
        if second == Second::IsGivenUp {
            out.iter().for_each(|model| model.boot(&pool.world));
            recover_without(pool, std::slice::from_ref(&holders[2].address)).await?;
        } else if deed == DeedIs::Unwritten {
            let refusal =
                recover_map(pool, &out).await.err().ok_or("a move without a deed is passed over")?;
            require(named_in(&refusal) == [heir.address.clone()], &refusal)?;
            recover_without(pool, &named_in(&refusal)).await?;
        } else {
            recover_map(pool, &out).await?;
        }
        start_dogged_mender(pool, |config| config.wait_for_third = ms(10));
        if deed != DeedIs::Sound || second != Second::IsGivenUp {
            pool.world.sleep(ms(2000)).await;
            let found = caller.server.get(&pool.workload.name(0)).await.map(|it| it.map(|it| it.value));
            require(!found.as_ref().is_ok_and(|it| *it != written), "a get answers without the last write")?;
            require(found.is_err(), "two replicas serve that nobody has vouched for")?;
            if second == Second::StaysDown {
                return serves_on_the_operators_word(pool, &caller, &holders[..2]).await;
            }
            holders[2].boot(&pool.world);
        }
        let found = value_of(pool, &caller, 0).await?;
        require(found == written, "a write is lost, though the box that its replica moved to is up")
    });
}

#[test]
fn a_recovered_map_finds_a_write_that_only_a_moved_replica_has() {
    recovers_a_map_from_before_one_move(DeedIs::Sound, Second::IsGivenUp);
    recovers_a_map_from_before_one_move(DeedIs::Sound, Second::ComesBack);
}

#[test]
fn a_recovered_map_loses_no_write_to_a_move_whose_mender_died_as_it_ended() {
    recovers_a_map_from_before_one_move(DeedIs::Unwritten, Second::ComesBack);
}

#[test]
fn a_recovered_map_loses_no_write_to_a_move_whose_deed_is_damaged() {
    recovers_a_map_from_before_one_move(DeedIs::Damaged, Second::ComesBack);
}

#[test]
fn a_recovered_map_loses_no_write_to_a_table_of_arrays_that_is_wiped() {
    recovers_a_map_from_before_one_move(DeedIs::Wiped, Second::ComesBack);
}

#[test]
fn a_recovered_map_loses_no_write_to_one_word_of_a_table_of_arrays_that_is_wiped() {
    recovers_a_map_from_before_one_move(DeedIs::Ownerless, Second::ComesBack);
}

#[test]
fn a_recovered_map_loses_no_write_to_an_owner_word_and_a_deed_that_are_both_wiped() {
    recovers_a_map_from_before_one_move(DeedIs::Blank, Second::ComesBack);
    recovers_a_map_from_before_one_move(DeedIs::BlankWithFirstSlot, Second::ComesBack);
}

#[test]
fn a_recovered_map_loses_no_write_to_an_owner_word_that_has_gone_back() {
    recovers_a_map_from_before_one_move(DeedIs::OfAnEarlierOwner, Second::ComesBack);
}

#[test]
fn a_recovered_map_loses_no_write_to_an_owner_word_and_a_deed_that_have_gone_back() {
    recovers_a_map_from_before_one_move(DeedIs::GoneBack, Second::ComesBack);
}

#[test]
fn a_recovered_map_loses_no_write_to_an_owner_word_that_names_an_earlier_partition() {
    recovers_a_map_from_before_one_move(DeedIs::GoneBackToAnother, Second::ComesBack);
}

#[test]
fn a_recovered_map_loses_no_write_to_an_array_that_has_gone_back_to_its_freed_mark() {
    recovers_a_map_from_before_one_move(DeedIs::GoneBackToFreed, Second::ComesBack);
}

#[test]
fn a_recovered_map_loses_no_write_to_a_freed_mark_behind_an_owner_word_that_has_gone_back() {
    recovers_a_map_from_before_one_move(DeedIs::GoneBackToTwoTimes, Second::ComesBack);
}

#[test]
fn a_recovered_map_loses_no_write_to_an_array_whose_first_slot_bears_out_an_earlier_partition() {
    recovers_a_map_from_before_one_move(DeedIs::GoneBackWithFirstSlot, Second::ComesBack);
}

#[test]
fn a_recovered_map_loses_no_write_to_an_array_that_has_gone_back_but_for_its_children() {
    recovers_a_map_from_before_one_move(DeedIs::GoneBackButForChildren, Second::ComesBack);
}

/// No slot is left that could tell of the move, but the records are.
#[test]
fn a_recovered_map_loses_no_write_to_a_box_that_has_forgotten_a_whole_replica() {
    recovers_a_map_from_before_one_move(DeedIs::GoneBackWithAllSlots, Second::ComesBack);
}

/// Only the nameplate tells of the move.
#[test]
fn a_recovered_map_loses_no_write_to_a_box_that_has_forgotten_a_replica_and_its_records() {
    recovers_a_map_from_before_one_move(DeedIs::GoneBackWithHeap, Second::ComesBack);
}

/// Nothing is left that could tell of the move.
#[test]
fn a_recovered_map_loses_no_write_to_a_box_that_has_forgotten_a_replica_and_its_nameplate() {
    recovers_a_map_from_before_one_move(DeedIs::GoneBackWithNameplate, Second::ComesBack);
}

/// The slot that nobody has written bears out the earlier word.
#[test]
fn a_recovered_map_loses_no_write_to_an_array_that_has_gone_back_to_an_earlier_replica() {
    recovers_a_map_from_before_one_move(DeedIs::GoneBackWithWrittenSlot, Second::ComesBack);
}

#[test]
fn an_operator_ends_the_wait_for_a_box_that_could_say_whether_a_move_had_ended() {
    recovers_a_map_from_before_one_move(DeedIs::Damaged, Second::StaysDown);
    recovers_a_map_from_before_one_move(DeedIs::GoneBackWithNameplate, Second::StaysDown);
}

#[test]
fn a_stray_keeps_its_keys_waiting_though_the_third_box_is_given_up() {
    for deed in [DeedIs::Damaged, DeedIs::Wiped, DeedIs::GoneBack, DeedIs::GoneBackToFree] {
        recovers_a_map_from_before_one_move(deed, Second::IsGivenUp);
    }
}

/// docs/known-issues.md. One box with the write is given up, and the other shows nothing of it.
#[test]
#[should_panic(expected = "a get answers without the last write")]
fn a_box_that_has_forgotten_a_whole_replica_keeps_its_keys_waiting_though_the_third_is_given_up() {
    recovers_a_map_from_before_one_move(DeedIs::GoneBackWithAllSlots, Second::IsGivenUp);
}

async fn serves_on_the_operators_word(
    pool: &Pool,
    caller: &Caller,
    two: &[Rc<ModelBox>],
) -> Result<(), String> {
    for model in two {
        let said = mender::admin::doubted_disks(&*pool.operator(), &pool.addresses()).await.concat();
        let names_it =
            said.contains("`recover-map`") && said.contains(&format!("trust-disk {}", model.address));
        require(names_it, &format!("the diagnosis is {said:?}"))?;
        let trusted = mender::admin::trust_disk(pool.operator(), &pool.addresses(), &model.address).await;
        trusted.map_err(|error| error.to_string())?;
    }
    value_of(pool, caller, 0).await?;
    require(pool.map().is_some_and(|map| map.partitions[0].unsearched.is_empty()), "the search has not ended")
}

/// The map that is left gives it a replica of every partition. But that has moved away, so another may have come.
#[test]
fn a_recovery_waits_for_a_box_that_an_heir_has_replaced() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        let (holders, heirs, out) = move_all_replicas(pool, &caller).await?;
        stop(pool, &holders[0]);
        holders[1..].iter().chain(&heirs).for_each(|model| restart_without_label(pool, model));
        out.iter().for_each(|model| model.boot(&pool.world));
        let outcome = recover_without(pool, &[]).await;
        let names_it = outcome.as_ref().is_err_and(|it| named_in(it) == [holders[0].address.clone()]);
        require(names_it, &format!("the recovery has ended as {outcome:?}"))
    });
}

/// One box loses its replica while it is out, and is then given another's. The map that is left has it hold every partition.
#[test]
fn a_box_that_has_lost_its_position_is_awaited_for_it_may_have_got_another() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        done(put(pool, &caller, 0).await)?;
        let (holders, mut out) = stop_idle_boxes(pool, &caller);
        let ([twice, left, third], others) = ([0, 1, 2].map(|it| holders[it].clone()), out.split_off(2));
        others.iter().for_each(|model| model.boot(&pool.world));
        start_dogged_mender(pool, |config| config.rebuild_after = ms(500));
        pool.world.sleep(ms(3000)).await;
        stop(pool, &twice);
        let is_rebuilt = |map: &Map| !has_replica(map, &twice) && is_all_active(map);
        pool.eventually(ms(20_000), async || await_map(pool, "no rebuild", is_rebuilt).await).await?;
        twice.boot(&pool.world);
        let map = pool.map().ok_or("no map")?;
        let (heirs, idle): (Boxes, Boxes) = others.iter().cloned().partition(|it| has_replica(&map, it));
        for model in &idle {
            pool.eventually(ms(20_000), async || drain(pool, model).await).await?;
        }
        // The mender dies before it frees the array that is left.
        let target = twice.clone();
        let has_moved = upon(pool, move |pool, access, place| {
            let is_deed = matches!(access.verb, Verb::Write { bytes, .. } if bytes.iter().any(|&it| it != 0));
            let strikes = is_deed && matches!(place, Place::Deed) && Rc::ptr_eq(access.target, &target);
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        });
        let drain = async || ask(pool, Wish::Drain { address: left.address.clone() }).await;
        pool.eventually(ms(20_000), drain).await?;
        has_moved.await?;
        pool.world.sleep(ms(100)).await;
        kill_all(pool, Role::Mender);
        pool.eventually(ms(5000), async || done(put(pool, &caller, 0).await)).await?;
        stop(pool, &heirs[0]);
        pool.eventually(ms(5000), async || done(put(pool, &caller, 0).await)).await?;
        let written = value_of(pool, &caller, 0).await?;

        [&twice, &third].into_iter().for_each(|model| stop(pool, model));
        others.iter().chain([&left]).for_each(|model| restart_without_label(pool, model));
        out.iter().for_each(|model| model.boot(&pool.world));
        if let Err(refusal) = recover_without(pool, &[]).await {
            require(named_in(&refusal) == [twice.address.clone()], &refusal)?;
            restart_without_label(pool, &twice);
            recover_without(pool, &[]).await?;
        }
        start_dogged_mender(pool, |config| config.wait_for_third = ms(10));
        has_value_on_two(pool, &caller, 0, &[twice, heirs[0].clone()], &written).await
    });
}

/// The three replicas that were left behind agree with each other.
#[test]
fn a_map_is_not_recovered_if_several_moves_of_a_partition_have_lost_their_deeds() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        let (holders, heirs, out) = leave_replicas_behind(pool, &caller).await?;
        for model in &heirs {
            let arrays = (0..pool.plan.geometry.arrays).map(layout::Array);
            arrays.for_each(|array| model.damage(pool.plan.deed_word(array), 0));
        }
        holders.iter().chain(&heirs).for_each(|model| restart_without_label(pool, model));
        let refusal = recover_map(pool, &out).await.err().ok_or("stale replicas are about to serve")?;
        require(named_in(&refusal).len() == heirs.len(), &refusal)?;
        recover_without(pool, &named_in(&refusal)).await
    });
}

#[test]
fn a_map_is_not_recovered_if_several_moves_of_a_partition_have_lost_their_owner_words() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        let (holders, heirs, out) = leave_replicas_behind(pool, &caller).await?;
        for model in &heirs {
            let arrays = (0..pool.plan.geometry.arrays).map(layout::Array);
            arrays.for_each(|array| model.damage(pool.plan.array_word(array), 0));
        }
        holders.iter().chain(&heirs).for_each(|model| restart_without_label(pool, model));
        let refusal = recover_map(pool, &out).await.err().ok_or("stale replicas are about to serve")?;
        require(named_in(&refusal).len() == heirs.len(), &refusal)
    });
}

#[test]
fn a_map_is_not_recovered_if_several_moves_of_a_partition_have_lost_their_whole_tables() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        let (holders, heirs, out) = leave_replicas_behind(pool, &caller).await?;
        let end = pool.plan.deed_word(layout::Array(pool.plan.geometry.arrays));
        for model in &heirs {
            (pool.plan.array_table..end).step_by(8).for_each(|address| model.damage(address, 0));
        }
        holders.iter().chain(&heirs).for_each(|model| restart_without_label(pool, model));
        let refusal = recover_map(pool, &out).await.err().ok_or("stale replicas are about to serve")?;
        require(named_in(&refusal).len() == heirs.len(), &refusal)?;
        recover_without(pool, &named_in(&refusal)).await
    });
}

/// The boxes that the replicas have left are up, and their freed arrays still have written slots.
#[test]
fn arrays_that_were_freed_do_not_pass_for_strays() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        let (holders, heirs, out) = move_all_replicas(pool, &caller).await?;
        is_served_by_two_heirs(pool, &caller, (holders, heirs, out)).await
    });
}

fn with_larger_arrays(recipe: &mut Recipe) {
    with_five_idle_boxes(recipe);
    recipe.geometry.buckets_per_partition = 4;
}

/// All boxes but `out` lose their labels, and that of the first replica stops once the map is recovered.
async fn is_served_by_two_heirs(
    pool: &Rc<Pool>,
    caller: &Caller,
    (holders, heirs, out): (Boxes, Boxes, Boxes),
) -> Result<(), String> {
    kill_all(pool, Role::Mender);
    // A box that was formatted may have been given a replica again.
    let [first, two @ ..] = &Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
    holders.iter().chain(&heirs).for_each(|model| restart_without_label(pool, model));
    recover_map(pool, &out).await?;
    stop(pool, first);
    start_dogged_mender(pool, |config| config.wait_for_third = ms(10));
    await_map(pool, "no mender is elected", |map| map.version.0 > layout::MAPS_LEAP).await?;
    let has_stray = pool.map().is_none_or(|map| map.members().any(|(_, member)| member.is_superseded));
    require(!has_stray, "a free array has passed for a stray")?;
    vouch_for(pool, two).await?;
    is_served(pool, caller).await
}

/// The forgotten maps have also doubled the index, so the freed arrays had forgotten states on both levels.
#[test]
fn large_arrays_that_were_freed_do_not_pass_for_strays() {
    play_on(with_larger_arrays, async |pool, caller| {
        done(put(pool, &caller, 0).await)?;
        let (holders, mut out) = stop_idle_boxes(pool, &caller);
        let heirs = out.split_off(2);
        heirs.iter().for_each(|model| model.boot(&pool.world));
        start_dogged_mender(pool, |config| (config.levels_max, config.occupied_share_max) = (1, 0.1));
        has_doubled(pool).await?;
        for model in &holders {
            pool.eventually(ms(20_000), async || drain(pool, model).await).await?;
        }
        pool.world.sleep(ms(1000)).await;
        is_served_by_two_heirs(pool, &caller, (holders, heirs, out)).await
    });
}

/// The boxes that the replicas have left come back with disks from before that.
#[test]
fn arrays_of_a_box_that_was_formatted_do_not_pass_for_strays() {
    play_on(with_larger_arrays, async |pool, caller| {
        let images = Vec::from_iter(pool.network.boxes.iter().map(|it| (it.clone(), image_of(it))));
        let (holders, mut out) = stop_idle_boxes(pool, &caller);
        let heirs = out.split_off(2);
        heirs.iter().for_each(|model| model.boot(&pool.world));
        start_dogged_mender(pool, |config| config.rebuild_after = ms(500));
        pool.eventually(ms(5000), async || done(put(pool, &caller, 0).await)).await?;
        for (model, image) in images.into_iter().filter(|it| holders.iter().any(|h| Rc::ptr_eq(h, &it.0))) {
            pool.world.sleep(ms(3000)).await;
            stop(pool, &model);
            let is_rebuilt = |map: &Map| !has_replica(map, &model) && is_all_active(map);
            pool.eventually(ms(20_000), async || await_map(pool, "no rebuild", is_rebuilt).await).await?;
            roll_back(pool, &model, image);
            model.boot(&pool.world);
        }
        pool.world.sleep(ms(3000)).await;
        is_served_by_two_heirs(pool, &caller, (holders, heirs, out)).await
    });
}

/// The map that is left has a move under way. It has ended since, and the new replica has taken a write together with a
/// second, which is down when the map is recovered. One word of the new replica's box is wiped.
#[test]
fn a_recovered_map_loses_no_write_to_a_move_under_way_whose_owner_word_is_wiped() {
    play_on(with_five_idle_boxes, async |pool, caller| {
        done(put(pool, &caller, 0).await)?;
        let map = caller.server.node().map();
        let (holders, idle): (Boxes, Boxes) =
            pool.network.boxes.iter().cloned().partition(|it| has_replica(&map, it));
        leave_request(&holders[0], &Wish::Drain { address: holders[0].address.clone() });
        let incoming = |map: Map| map.partitions[0].site(Replica::Incoming);
        let watched = idle.clone();
        mender_dies_once(pool, move |pool, _| {
            watched.iter().all(|it| pool.map_on(it).and_then(incoming).is_some())
        })
        .await?;
        let site = pool.map().and_then(incoming).ok_or("the move has ended")?;
        let heir = pool.network.boxes[site.box_id.index()].clone();
        let (mut out, mut others) = (Boxes::new(), vec![heir.clone()]);
        for model in idle.iter().filter(|it| !Rc::ptr_eq(it, &heir)) {
            if out.len() < 2 { &mut out } else { &mut others }.push(model.clone());
        }
        out.iter().for_each(|model| model.lose_power(&pool.world));
        // The mender dies before it frees the array that is left.
        let has_moved = upon(pool, move |pool, access, place| {
            let strikes = matches!(place, Place::Deed) && matches!(access.verb, Verb::Write { .. });
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        });
        start_dogged_mender(pool, |_| ());
        has_moved.await?;
        pool.world.sleep(ms(100)).await;
        kill_all(pool, Role::Mender);
        pool.eventually(ms(5000), async || done(put(pool, &caller, 0).await)).await?;
        stop(pool, &holders[1]);
        pool.eventually(ms(5000), async || done(put(pool, &caller, 0).await)).await?;
        let written = value_of(pool, &caller, 0).await?;

        heir.damage(pool.plan.array_word(site.array), 0);
        stop(pool, &holders[2]);
        holders[..2].iter().chain(&others).for_each(|model| restart_without_label(pool, model));
        recover_map(pool, &out).await?;
        start_dogged_mender(pool, |config| config.wait_for_third = ms(10));
        pool.world.sleep(ms(2000)).await;
        let found = caller.server.get(&pool.workload.name(0)).await.map(|it| it.map(|it| it.value));
        require(!found.is_ok_and(|it| it != written), "a get answers without the last write")?;
        holders[2].boot(&pool.world);
        require(value_of(pool, &caller, 0).await? == written, "a write is lost")
    });
}

/// The disks are slow, so the search takes longer than the time between two elections, each of which ends the command's sessions.
/// If `revokes`, all leases keep being ended too, as by grace.
fn recovers_a_map_beside_a_mender(read_ms: usize, revokes: bool) {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 128);
        // Only a card can be made late.
        super::cards::behind_cards(recipe);
        (recipe.geometry.buckets_per_partition, recipe.mender.round_every) = (1, ms(100));
    };
    play_on(adjust, async move |pool, caller| {
        put_all(pool, &caller).await?;
        kill_all(pool, Role::Mender);
        restart(pool, &pool.network.boxes[..1]);
        pool.network.boxes[1..].iter().for_each(|model| restart_without_label(pool, model));
        pool.start(Role::Mender);
        pool.world.sleep(ms(500)).await;
        let (world, heap) = (pool.world.clone(), pool.plan.segment_start(0)..pool.recipe.region_bytes);
        pool.network
            .delay(move |access| heap.contains(&access.verb.span().0).then(|| world.now() + ms(read_ms)));
        let keep_revoking = async {
            loop {
                pool.world.sleep(ms(150)).await;
                for model in pool.network.boxes.iter().filter(|_| revokes) {
                    let slots = layout::SERVER_SLOTS_START..model.greeting().lease_slots;
                    slots.for_each(|slot| model.store(fabric::wire::lease_address(slot), &[0; 8]));
                }
            }
        };
        let recover = std::pin::pin!(recover_without(pool, &[]));
        futures::future::select(recover, std::pin::pin!(keep_revoking)).await.factor_first().0?;
        pool.network.delay(|_| None);
        is_served(pool, &caller).await
    });
}

#[test]
fn a_map_is_recovered_beside_a_mender_that_keeps_trying_to_be_elected() {
    recovers_a_map_beside_a_mender(200, false);
}

#[test]
fn a_map_is_recovered_though_its_search_is_cut_short_again_and_again() {
    recovers_a_map_beside_a_mender(25, true);
}

/// Each read of these boxes' heaps takes longer than the mender's patience.
fn slow_down_search(pool: &Pool, models: &[Rc<ModelBox>]) {
    let (world, heap) = (pool.world.clone(), pool.plan.segment_start(0)..pool.recipe.region_bytes);
    let (models, delay) = (models.to_vec(), pool.recipe.mender.patience * 3 / 2);
    pool.network.delay(move |access| {
        let is_slow = is_from(access, Role::Mender) && models.iter().any(|it| Rc::ptr_eq(it, access.target));
        let reads_heap = matches!(access.verb, Verb::Read { address, .. } if heap.contains(&address));
        (is_slow && reads_heap).then(|| world.now() + delay)
    });
}

fn is_let_in(pool: &Pool, model: &ModelBox) -> bool {
    let admits = |map: Map| Some(map.member(map.find(&model.address)?)?.admits(model.greeting().boot));
    pool.map().and_then(admits) == Some(true)
}

/// Three of five boxes are down when the map is recovered. Two come back, and the first takes seconds to search.
fn searches_one_box_for_long(is_term_running: bool) {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 5, 128);
        // Only a card can be made late.
        super::cards::behind_cards(recipe);
        (recipe.geometry.buckets_per_partition, recipe.mender.patience) = (1, ms(300));
    };
    play_on(adjust, async move |pool, _| {
        kill_all(pool, Role::Mender);
        let (slow, quick) = (&pool.network.boxes[2], &pool.network.boxes[3]);
        pool.network.boxes[2..].iter().for_each(|model| stop(pool, model));
        recover_map(pool, &[]).await?;
        slow_down_search(pool, std::slice::from_ref(slow));
        if is_term_running {
            pool.start(Role::Mender);
            pool.world.sleep(ms(2000)).await;
        }
        slow.boot(&pool.world);
        if !is_term_running {
            pool.start(Role::Mender);
        }
        pool.world.sleep(ms(500)).await;
        quick.boot(&pool.world);
        pool.world.sleep(ms(3000)).await;
        require(!is_let_in(pool, slow), "the search is too short to show anything")?;
        require(is_let_in(pool, quick), "a box waits for the search of another")?;
        pool.eventually(ms(30_000), async || require(is_let_in(pool, slow), "the search never ends")).await
    });
}

#[test]
fn a_long_search_keeps_no_term_from_beginning() {
    searches_one_box_for_long(false);
}

#[test]
fn a_long_search_keeps_no_other_box_out() {
    searches_one_box_for_long(true);
}

/// All six boxes are down when the map is recovered, and come back together.
#[test]
fn replicas_that_were_left_behind_wait_for_the_search_of_their_heirs() {
    wait_for_heirs(0);
}

#[test]
fn replicas_that_were_left_behind_wait_for_heirs_that_are_between_two_sessions() {
    wait_for_heirs(3);
}

fn wait_for_heirs(resets: usize) {
    let adjust = |recipe: &mut Recipe| {
        with_five_idle_boxes(recipe);
        super::cards::behind_cards(recipe);
    };
    play_on(adjust, async move |pool, caller| {
        let (holders, heirs, out) = leave_replicas_behind(pool, &caller).await?;
        let written = value_of(pool, &caller, 0).await?;
        holders.iter().chain(&heirs).for_each(|model| stop(pool, model));
        recover_map(pool, &out).await?;
        // Each of these words takes the search one more read.
        let extent = Extent { address: pool.plan.segment_start(0), bytes: Head::round_up(128) };
        let noise =
            Head::Record { extent, external: false, expires: false }.to_word(&pool.plan.geometry, CHILD);
        for model in &heirs {
            let arrays = (0..pool.plan.geometry.arrays).map(layout::Array);
            let slots = arrays.flat_map(|array| (4..8).map(move |index| pool.plan.slot(array, index)));
            slots.for_each(|address| model.damage(address, noise));
        }
        slow_down_search(pool, &heirs);
        holders.iter().chain(&heirs).for_each(|model| model.boot(&pool.world));
        pool.start(Role::Mender);
        for _ in 0..resets {
            pool.world.sleep(ms(400)).await;
            pool.network.reset(ms(0), |_, to| heirs.iter().any(|it| Rc::ptr_eq(to, &it.process())));
        }
        let are_in = async || require(holders.iter().all(|it| is_let_in(pool, it)), "no box is let in");
        pool.eventually(ms(20_000), are_in).await?;
        pool.network.delay(|_| None);
        require(value_of(pool, &caller, 0).await? == written, "replicas that were left behind serve")
    });
}

/// No map that is left says which rack it is in, or that its place in the map is free.
#[test]
fn a_map_is_not_recovered_behind_the_back_of_a_box_that_forgotten_maps_have_added() {
    let adjust = |recipe: &mut Recipe| {
        with_two_idle_boxes(recipe);
        recipe.spares = 1;
    };
    play_on(adjust, async |pool, caller| {
        let (holders, mut idle) = stop_idle_boxes(pool, &caller);
        let added = idle.pop().ok_or("no spare")?;
        added.boot(&pool.world);
        pool.start(Role::Mender);
        let add = async || {
            let (address, rack) = (added.address.clone(), pool.rack_of(&added.address));
            let add = mender::admin::Request::Add { address, rack };
            let asked = mender::admin::request(pool.operator(), &pool.addresses(), add).await;
            asked.map(drop).map_err(|error| error.to_string())
        };
        pool.eventually(ms(20_000), add).await?;
        pool.eventually(ms(20_000), async || drain(pool, &holders[0]).await).await?;
        pool.world.sleep(ms(1000)).await;
        kill_all(pool, Role::Mender);
        holders.iter().chain([&added]).for_each(|model| restart_without_label(pool, model));
        let outcome = recover_map(pool, &idle).await;
        let names_it = outcome.as_ref().is_err_and(|it| it.starts_with(&added.address));
        require(names_it, &format!("the recovery has ended as {outcome:?}"))?;
        stop(pool, &added);
        // A pool file from before the box was added.
        let listed = Vec::from_iter(pool.addresses().into_iter().filter(|it| *it != added.address));
        let outcome = mender::admin::recover_map(pool.operator(), &listed, &[]).await.map(drop);
        let is_missed = outcome.is_err_and(|it| it.to_string().contains("the pool file does not name"));
        require(is_missed, "a box that only the nameplates tell of has been given up unasked")?;
        recover_map(pool, &[]).await
    });
}
