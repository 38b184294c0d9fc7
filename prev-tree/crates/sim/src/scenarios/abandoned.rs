//! A disk comes back from a future that a restore, or `recover-map`, has given up. Nobody runs `ppool restore`.

use bytes::Bytes;
use client::{Error, Server};

use super::answers::said;
use super::growth::start_growing_mender;
use super::timelines::play_unaudited;
use super::transactions::another_server;
use super::*;
use crate::forks::{Images, copy, restore};

fn seats() -> impl Iterator<Item = String> {
    (0..16).map(|number| format!("seat {number}"))
}

pub async fn write_all(pool: &Pool, server: &Server, value: &'static str) -> Result<(), String> {
    for seat in seats() {
        pool.eventually(ms(10_000), async || said(server.put(seat.clone(), value).await)).await?;
    }
    Ok(())
}

async fn read_all(server: &Server) -> Vec<Result<Option<Bytes>, Error>> {
    let found = server.with_timeout(ms(1000)).multi_get(&Vec::from_iter(seats())).await;
    found.into_iter().map(|item| Ok(item?.map(|it| it.value))).collect()
}

pub async fn all_are(pool: &Pool, server: &Server, value: &'static str) -> Result<(), String> {
    let look = async || {
        let found = read_all(server).await;
        require(found.iter().all(|it| *it == Ok(Some(value.into()))), &format!("gets end as {found:?}"))
    };
    pool.eventually(ms(10_000), look).await
}

/// Gets may be refused.
pub async fn none_but(server: &Server, value: &'static str) -> Result<(), String> {
    let found = read_all(server).await;
    require(
        found.iter().flatten().all(|it| *it == Some(value.into())),
        &format!("gets answer with {found:?}"),
    )
}

pub fn four_partitions(recipe: &mut Recipe) {
    make_roomy(recipe, recipe.boxes, 4);
    (recipe.geometry.buckets_per_partition, recipe.client.timing.reconnect_every) = (2, ms(40));
}

/// Writes "copied", copies the stopped boxes, and writes "given up" once they serve again.
pub async fn outlive_a_copy(pool: &Rc<Pool>, server: &Server) -> Result<Images, String> {
    write_all(pool, server, "copied").await?;
    pool.world.sleep(ms(100)).await;
    let images = copy(pool);
    restart(pool, &pool.network.boxes);
    for _ in 0..3 {
        pool.world.sleep(ms(1500)).await;
        write_all(pool, server, "given up").await?;
    }
    Ok(images)
}

/// If the third box `stays_out`, no mender hears of it.
async fn restore_but_for_the_third(pool: &Rc<Pool>, images: &Images, stays_out: bool) -> Result<(), String> {
    let cut_off = upon(pool, move |pool, access, _| {
        let is_aimed =
            Rc::ptr_eq(access.target, &pool.network.boxes[2]) && pool.map_on(access.target).is_none();
        (is_aimed && stays_out).then(|| access.target.process().pause_until(pool.world.now() + ms(60_000)));
        is_aimed
    });
    restore(pool, images).await;
    cut_off.await
}

async fn begin_terms(pool: &Rc<Pool>, count: usize) -> Result<(), String> {
    for _ in 0..count {
        let term = pool.map().ok_or("no map")?.term;
        kill_all(pool, Role::Mender);
        pool.start(Role::Mender);
        await_map(pool, "no new term", |map| map.term > term).await?;
    }
    Ok(())
}

/// After a restore all is written anew. Then one box starts on the disk that it had before. If it `was_down`, it has not
/// served since. Returns that box.
async fn bring_back_a_disk(pool: &Rc<Pool>, server: &Server, was_down: bool) -> Result<Rc<ModelBox>, String> {
    let (images, model) = (outlive_a_copy(pool, server).await?, pool.network.boxes[2].clone());
    let abandoned = image_of(&model);
    restore_but_for_the_third(pool, &images, was_down).await?;
    write_all(pool, server, "restored").await?;
    pool.world.sleep(ms(500)).await;
    undoes_nothing(pool, server, &model, abandoned).await.map(|()| model)
}

async fn undoes_nothing(
    pool: &Pool,
    server: &Server,
    model: &Rc<ModelBox>,
    disk: Vec<u8>,
) -> Result<(), String> {
    roll_back(pool, model, disk);
    model.boot(&pool.world);
    for _ in 0..20 {
        pool.world.sleep(ms(50)).await;
        none_but(server, "restored").await?;
    }
    Ok(())
}

#[test]
fn a_disk_from_before_a_restore_undoes_no_later_write() {
    for was_down in [false, true] {
        play_unaudited(4, four_partitions, async move |pool, Caller { server, .. }| {
            let model = bring_back_a_disk(pool, &server, was_down).await?;
            roll_back(pool, &model, empty_disk(pool));
            model.boot(&pool.world);
            all_are(pool, &server, "restored").await
        });
    }
}

#[test]
fn a_disk_that_was_catching_up_before_a_restore_undoes_no_later_write() {
    bring_back_a_disk_that_was_catching_up(true);
}

#[test]
fn a_disk_that_was_not_yet_fenced_before_a_restore_undoes_no_later_write() {
    bring_back_a_disk_that_was_catching_up(false);
}

fn bring_back_a_disk_that_was_catching_up(was_fenced: bool) {
    play_unaudited(4, four_partitions, async move |pool, Caller { server, .. }| {
        let (images, model) = (outlive_a_copy(pool, &server).await?, &pool.network.boxes[2]);
        restart(pool, [model]);
        let before_the_fence = Rc::new(Cell::new(None));
        let kept = before_the_fence.clone();
        upon(pool, move |pool, access, _| {
            let is_fenced =
                |it: &layout::Partition| it.membership.fenced_at(it.membership.generation()).len() == 3;
            let model = &pool.network.boxes[2];
            let is_let_in = |map: Map| !is_all_active(&map) && !map.partitions.iter().any(is_fenced);
            if Rc::ptr_eq(access.target, model) && map_staged(access).is_some_and(is_let_in) {
                kept.set(Some(image_of(model)));
            }
            let strikes = map_staged(access)
                .is_some_and(|map| !is_all_active(&map) && map.partitions.iter().all(is_fenced));
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        })
        .await?;
        let abandoned =
            if was_fenced { image_of(model) } else { before_the_fence.take().ok_or("no image")? };
        restore(pool, &images).await;
        write_all(pool, &server, "restored").await?;
        pool.world.sleep(ms(500)).await;
        undoes_nothing(pool, &server, model, abandoned).await
    });
}

/// The restored pool has let the box in, and has got no further with it.
#[test]
fn a_disk_from_before_a_restore_does_not_pass_for_one_that_is_catching_up() {
    play_unaudited(4, four_partitions, async |pool, Caller { server, .. }| {
        let (images, model) = (outlive_a_copy(pool, &server).await?, &pool.network.boxes[2]);
        let abandoned = image_of(model);
        restore(pool, &images).await;
        write_all(pool, &server, "restored").await?;
        all_active(pool).await?;
        restart(pool, [model]);
        upon(pool, |pool, access, _| {
            let strikes = Rc::ptr_eq(access.target, &pool.network.boxes[2]) && map_staged(access).is_some();
            strikes.then(|| access.target.process().pause_until(pool.world.now() + ms(60_000))).is_some()
        })
        .await?;
        undoes_nothing(pool, &server, model, abandoned).await
    });
}

#[test]
fn a_disk_from_before_a_restore_undoes_no_write_though_the_map_was_recovered_without_it() {
    play_unaudited(4, four_partitions, async |pool, Caller { server, .. }| {
        let (abandoned, boxes) = (lose_the_third_after_a_restore(pool, &server).await?, &pool.network.boxes);
        kill_all(pool, Role::Mender);
        for address in layout::Label::place(pool.recipe.region_bytes).addresses {
            flip_two_bits(&boxes[1], address + 20);
        }
        restart(pool, &boxes[..2]);
        recover_without(pool, &boxes[2..3]).await?;
        pool.start(Role::Mender);
        undoes_nothing(pool, &server, &boxes[2], abandoned).await?;
        all_are(pool, &server, "restored").await
    });
}

/// It goes before its notch has passed that of the disk which the restore has replaced. Returns that disk.
async fn lose_the_third_after_a_restore(pool: &Rc<Pool>, server: &Server) -> Result<Vec<u8>, String> {
    let (images, model) = (outlive_a_copy(pool, server).await?, &pool.network.boxes[2]);
    let abandoned = image_of(model);
    restore(pool, &images).await;
    write_all(pool, server, "restored").await?;
    all_active(pool).await?;
    model.lose_power(&pool.world);
    pool.world.sleep(ms(OUTLASTS_THE_FUTURE_MS)).await;
    Ok(abandoned)
}

/// By then the notes on an abandoned disk are no longer above the notches of the restored ones.
const OUTLASTS_THE_FUTURE_MS: usize = 8000;

/// The catalog knows a later map than the two boxes that elect. The disk returns before its replicas are given up.
#[test]
fn a_disk_from_before_a_restore_does_not_pass_for_one_that_missed_maps_have_let_in() {
    play_unaudited(4, four_partitions, async |pool, Caller { server, .. }| {
        let (abandoned, boxes) = (lose_the_third_after_a_restore(pool, &server).await?, &pool.network.boxes);
        begin_terms(pool, 4).await?;
        let old = Vec::from_iter(boxes[..2].iter().map(|model| (model, image_of(model))));
        begin_terms(pool, 4).await?;
        for (model, image) in old {
            roll_back(pool, model, image);
            model.boot(&pool.world);
        }
        let has_leapt = upon(pool, |pool, access, _| {
            let strikes = map_staged(access).is_some_and(|map| map.version.0 > layout::TRUST_MAPS_LEAP);
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        });
        let comes_back = async {
            has_leapt.await?;
            kill_all(pool, Role::Mender);
            pool.start(Role::Mender);
            undoes_nothing(pool, &server, &boxes[2], abandoned).await
        };
        let addresses = pool.addresses();
        let pleas =
            boxes[..2].iter().map(|it| mender::admin::trust_disk(pool.operator(), &addresses, &it.address));
        let (trusted, came_back) = futures::join!(futures::future::try_join_all(pleas), comes_back);
        came_back.and(trusted.map_err(|it| it.to_string()))?;
        all_are(pool, &server, "restored").await
    });
}

/// Its disk has the boot that the restored map knows.
#[test]
fn a_box_that_was_copied_running_and_is_out_since_the_restore_undoes_no_write() {
    bring_back_a_disk_that_was_copied_running(3, "restored", |_| {});
}

#[test]
fn a_box_that_was_copied_running_brings_back_no_write_that_a_restore_has_given_up() {
    bring_back_a_disk_that_was_copied_running(0, "copied", |_| {});
}

/// The restored pool's generations pass those of the abandoned disk.
#[test]
fn a_box_that_was_copied_running_undoes_no_write_after_a_power_loss() {
    bring_back_a_disk_that_was_copied_running(3, "restored", |pool| restart(pool, &pool.network.boxes[..2]));
}

#[test]
fn a_box_that_was_copied_running_undoes_no_write_though_its_notes_are_lost() {
    bring_back_a_disk_that_was_copied_running(3, "restored", |pool| {
        let series = pool.map().and_then(|map| map.series(id(2))).expect("the box is a member");
        pool.network.boxes[..2].iter().for_each(|model| model.damage(series.note_address(), 0));
    });
}

/// docs/known-issues.md. With no mender, the future makes no map and turns no page, so its writes look like unfinished ones.
#[test]
#[should_panic(expected = "gets answer with")]
fn a_box_that_was_copied_running_brings_back_no_write_without_a_mender_or_the_command() {
    play_unaudited(4, four_partitions, async |pool, Caller { server, .. }| {
        write_all(pool, &server, "copied").await?;
        pool.world.sleep(ms(1000)).await;
        kill_all(pool, Role::Mender);
        let (images, model) = (copy(pool), &pool.network.boxes[2]);
        write_all(pool, &server, "given up").await?;
        let abandoned = image_of(model);
        restore_but_for_the_third(pool, &images, true).await?;
        all_are(pool, &server, "copied").await?;
        roll_back(pool, model, abandoned);
        restart(pool, &pool.network.boxes);
        pool.world.sleep(ms(5000)).await;
        none_but(&server, "copied").await
    });
}

/// Each of the `restarts` of another box begins a generation that the restore gives up.
fn bring_back_a_disk_that_was_copied_running(restarts: usize, last: &'static str, meanwhile: fn(&Pool)) {
    play_unaudited(4, four_partitions, async move |pool, Caller { server, .. }| {
        write_all(pool, &server, "copied").await?;
        pool.world.sleep(ms(1000)).await;
        let (images, model) = (copy(pool), &pool.network.boxes[2]);
        for turn in 0..3 {
            restart(pool, pool.network.boxes.first().filter(|_| turn < restarts));
            pool.world.sleep(ms(1500)).await;
            write_all(pool, &server, "given up").await?;
        }
        let abandoned = image_of(model);
        restore_but_for_the_third(pool, &images, true).await?;
        all_are(pool, &server, "copied").await?;
        if last != "copied" {
            write_all(pool, &server, last).await?;
        }
        meanwhile(pool);
        pool.world.sleep(ms(pool.world.dice.pick(&[2000, OUTLASTS_THE_FUTURE_MS]))).await;
        roll_back(pool, model, abandoned);
        model.boot(&pool.world);
        let is_back = async || await_map(pool, "the box stays out", |map| serves(map, model)).await;
        pool.eventually(ms(10_000), is_back).await?;
        all_are(pool, &server, last).await
    });
}

/// Its notes of the other boxes are above their notches, and its label has the highest ballot.
#[test]
fn keys_are_served_beside_a_disk_from_before_a_restore() {
    for was_down in [false, true] {
        play_unaudited(4, four_partitions, async move |pool, Caller { server, .. }| {
            let model = bring_back_a_disk(pool, &server, was_down).await?;
            pool.network.reset(ms(0), |_, _| true);
            pool.world.sleep(ms(500)).await;
            all_are(pool, &server, "restored").await?;
            await_map(pool, "the box is not rebuilt", |map| serves(map, &model)).await
        });
    }
}

pub fn serves(map: &Map, model: &ModelBox) -> bool {
    map.find(&model.address).is_some_and(|it| map.is_serving(it, model.greeting().boot))
}

#[test]
fn a_mender_is_elected_beside_a_disk_from_before_a_restore() {
    elect_beside_an_abandoned_map(false);
}

/// Each map disowns the other's disks, and only their floors show which of them has served last.
#[test]
fn a_mender_is_elected_though_a_disk_from_before_a_restore_returns_amid_a_power_loss() {
    elect_beside_an_abandoned_map(true);
}

fn elect_beside_an_abandoned_map(all_restart: bool) {
    play_unaudited(4, four_partitions, async move |pool, Caller { server, .. }| {
        let (images, model) = (outlive_a_copy(pool, &server).await?, &pool.network.boxes[2]);
        begin_terms(pool, 8).await?;
        let abandoned = image_of(model);
        restore(pool, &images).await;
        write_all(pool, &server, "restored").await?;
        all_active(pool).await?;
        kill_all(pool, Role::Mender);
        restart(pool, pool.network.boxes.iter().filter(|_| all_restart));
        roll_back(pool, model, abandoned);
        model.boot(&pool.world);
        pool.start(Role::Mender);
        pool.world.sleep(ms(1000)).await;
        none_but(&server, "restored").await?;
        all_are(pool, &server, "restored").await?;
        await_map(pool, "the box is not rebuilt", |map| serves(map, model)).await
    });
}

#[test]
fn a_box_that_was_added_after_the_copy_does_not_mix_its_keys_into_a_restore() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.spares) = (6, 1);
        four_partitions(recipe);
    };
    play_unaudited(4, adjust, async |pool, Caller { server, .. }| {
        let (mut images, added) = (outlive_a_copy(pool, &server).await?, pool.network.boxes[6].clone());
        ask(pool, Wish::Add { address: added.address.clone(), rack: String::new() }).await?;
        await_map(pool, "the new box gets no replica", |map| serves(map, &added)).await?;
        *images.last_mut().expect("there are boxes") = image_of(&added);
        restore(pool, &images).await;
        pool.world.sleep(ms(2000)).await;
        none_but(&server, "copied").await?;
        added.lose_power(&pool.world);
        all_are(pool, &server, "copied").await
    });
}

/// Two of five boxes are away, and are not put back. Nobody trusts their disks.
#[test]
fn trusting_a_restored_disk_lets_no_abandoned_one_in() {
    let adjust = |recipe: &mut Recipe| {
        recipe.boxes = 5;
        four_partitions(recipe);
        (recipe.has_witness_boxes, recipe.more_witness_boxes) = (false, 0);
    };
    play_unaudited(4, adjust, async |pool, Caller { server, .. }| {
        let images = outlive_a_copy(pool, &server).await?;
        let bucket = pool.map().ok_or("no map")?.locate(b"seat 0").0;
        let away = [Replica::A, Replica::B].map(|it| box_of(pool, bucket, it));
        let is_restored = |model: &Rc<ModelBox>| !away.iter().any(|it| Rc::ptr_eq(it, model));
        kill_all(pool, Role::Mender);
        pool.catalog.keep_memos(0);
        pool.network.boxes.iter().for_each(|model| model.lose_power(&pool.world));
        for (model, image) in pool.network.boxes.iter().zip(images).filter(|it| is_restored(it.0)) {
            roll_back(pool, model, image);
            model.boot(&pool.world);
        }
        let addresses = pool.addresses();
        let restored = pool.network.boxes.iter().filter(|it| is_restored(it));
        let pleas = restored.map(|it| mender::admin::trust_disk(pool.operator(), &addresses, &it.address));
        let elect = async {
            pool.world.sleep(ms(5000)).await;
            pool.start(Role::Mender);
        };
        let (trusted, ()) = futures::join!(futures::future::join_all(pleas), elect);
        require(trusted.iter().any(Result::is_ok), &format!("no disk is trusted: {trusted:?}"))?;
        pool.world.sleep(ms(2000)).await;
        away.iter().for_each(|model| model.boot(&pool.world));
        pool.world.sleep(ms(3000)).await;
        none_but(&another_server(pool).await?.1.server, "copied").await
    });
}

pub async fn recover_without(pool: &Pool, lost: &[Rc<ModelBox>]) -> Result<(), String> {
    let lost = Vec::from_iter(lost.iter().map(|model| model.address.clone()));
    mender::admin::recover_map(pool.operator(), &pool.addresses(), &lost)
        .await
        .map(drop)
        .map_err(|it| it.to_string())
}

/// One replica lags, and one is out and rebuilt elsewhere. Only those two are left when the map is recovered.
#[test]
fn writes_that_were_given_up_with_their_boxes_do_not_come_back_with_them() {
    give_up_a_write(five_that_rebuild, &[]);
}

/// Those two have their replicas from moves that the recovered map has forgotten.
#[test]
fn writes_that_were_given_up_do_not_come_back_beside_a_replica_that_has_moved_twice() {
    let adjust = |recipe: &mut Recipe| {
        five_that_rebuild(recipe);
        (recipe.boxes, recipe.more_witness_boxes) = (6, 3);
    };
    give_up_a_write(adjust, &[Replica::A, Replica::B]);
}

fn five_that_rebuild(recipe: &mut Recipe) {
    one_partition(recipe);
    (recipe.boxes, recipe.more_witness_boxes) = (5, 2);
    (recipe.mender.rebuild_after, recipe.client.timing.reconnect_every) = (ms(200), ms(40));
}

async fn rebuild_without(pool: &Pool, model: &Rc<ModelBox>) -> Result<(), String> {
    model.lose_power(&pool.world);
    await_map(pool, "no rebuild", |map| is_all_active(map) && !has_replica(map, model)).await
}

fn give_up_a_write(adjust: fn(&mut Recipe), moved_before: &'static [Replica]) {
    play_unaudited(4, adjust, async move |pool, Caller { server, .. }| {
        let put =
            async |value| pool.eventually(ms(10_000), async || said(server.put("seat", value).await)).await;
        put("free").await?;
        pool.world.sleep(ms(100)).await;
        let first = Vec::from_iter(moved_before.iter().map(|&it| box_of(pool, Bucket::default(), it)));
        for model in &first {
            rebuild_without(pool, model).await?;
            pool.world.sleep(ms(1000)).await;
        }
        let left = [Replica::A, Replica::B].map(|it| box_of(pool, Bucket::default(), it));
        rebuild_without(pool, &left[0]).await?;
        kill_all(pool, Role::Mender);
        left[1].lose_power(&pool.world);
        for address in layout::Label::place(pool.recipe.region_bytes).addresses {
            left[usize::from(first.is_empty())..].iter().for_each(|it| flip_two_bits(it, address + 20));
        }
        put("given up").await?;
        let mut lost = pool.network.boxes.clone();
        lost.retain(|model| model.process().is_alive());
        lost.iter().for_each(|model| model.lose_power(&pool.world));
        lost.extend(first.iter().skip(1).cloned());
        left.iter().chain(first.first()).for_each(|model| model.boot(&pool.world));
        recover_without(pool, &lost).await?;
        pool.start(Role::Mender);
        let get = async || Ok(said(server.get("seat").await)?.map(|it| it.value));
        let before = pool.eventually(ms(10_000), get).await?;
        lost.iter().for_each(|model| model.boot(&pool.world));
        pool.world.sleep(ms(3000)).await;
        let after = pool.eventually(ms(10_000), get).await?;
        require(before == after, &format!("with no write, {before:?} has become {after:?}"))?;
        all_active(pool).await
    });
}

/// The two boxes that the map is recovered from have missed a doubling. The other three come back on their right disks.
#[test]
fn boxes_that_return_after_recover_map_with_a_larger_index_are_let_in() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 5, 10);
        (recipe.more_witness_boxes, recipe.geometry.buckets_per_partition) = (2, 1);
    };
    play_unaudited(4, adjust, async |pool, Caller { server, .. }| {
        write_all(pool, &server, "sold").await?;
        let (left, lost) = pool.network.boxes.split_at(2);
        kill_all(pool, Role::Mender);
        left.iter().for_each(|model| model.lose_power(&pool.world));
        start_dogged_mender(pool, |config| (config.levels_max, config.rebuild_after) = (1, ms(200)));
        let has_doubled =
            |map: &Map| map.partitions.iter().any(|it| it.growth.level() == 1 && !it.growth.is_splitting());
        pool.eventually(ms(20_000), async || await_map(pool, "no doubling", has_doubled).await).await?;
        kill_all(pool, Role::Mender);
        lost.iter().for_each(|model| model.lose_power(&pool.world));
        left.iter().for_each(|model| model.boot(&pool.world));
        recover_without(pool, lost).await?;
        start_growing_mender(pool);
        pool.world.sleep(ms(1000)).await;
        lost.iter().for_each(|model| model.boot(&pool.world));
        pool.world.sleep(ms(3000)).await;
        all_are(pool, &another_server(pool).await?.1.server, "sold").await
    });
}

/// Their sessions still have the labels from before their restart, which the map has since come to disown.
#[test]
fn boxes_that_have_restarted_keep_the_notes_that_expose_an_old_disk() {
    restart_both_before_one_goes_back(|_| ());
    // Here no other note exposes it.
    restart_both_before_one_goes_back(|recipe| recipe.has_witness_boxes = false);
}

fn restart_both_before_one_goes_back(adjust: fn(&mut Recipe)) {
    play_on(adjust, async |pool, caller| {
        let (old, others) = pool.network.boxes[..3].split_first().expect("there are three");
        let image = image_of(old);
        for model in others {
            restart(pool, [model]);
            pool.world.sleep(ms(1500)).await;
            all_active(pool).await?;
        }
        put_all(pool, &caller).await?;
        let formatted = |map: &Map| map.member(id(0)).map(|member| member.formatted);
        let before = pool.map().and_then(|map| formatted(&map));
        roll_back(pool, old, image);
        old.boot(&pool.world);
        await_map(pool, "the old disk is not formatted", |map| formatted(map) > before).await
    });
}
