//! The operator runs `ppool restore`, and disks that it has given up come back. `abandoned` has the restores without it.

use std::pin::pin;

use client::Server;
use futures::future::{Either, select};
use mender::admin;

use super::abandoned::{
    all_are, four_partitions, none_but, outlive_a_copy, recover_without, serves, write_all,
};
use super::answers::said;
use super::growth::{first_key_in, has_doubled, one_partition_of_many_keys, start_growing_mender};
use super::timelines::play_unaudited;
use super::transactions::another_server;
use super::*;
use crate::forks::{Images, copy, put_all_back, stamp};

fn five_boxes(recipe: &mut Recipe) {
    recipe.boxes = 5;
    four_partitions(recipe);
}

fn with_witness(recipe: &mut Recipe) {
    four_partitions(recipe);
    choose_witnesses(recipe, true);
}

fn start_on(pool: &Pool, model: &Rc<ModelBox>, disk: Vec<u8>) {
    roll_back(pool, model, disk);
    model.boot(&pool.world);
}

/// The `lost` boxes stay down. Returns the disk that each box with replicas had. No mender runs afterwards.
async fn restore(pool: &Rc<Pool>, images: &Images, lost: &[&Rc<ModelBox>]) -> Result<Images, String> {
    let abandoned = pool.network.boxes.iter().map(|model| image_of(model)).collect();
    kill_all(pool, Role::Mender);
    put_all_back(pool, images, lost);
    stamp(pool, lost).await.map(|()| abandoned)
}

/// Until the pool has been restored, the third box's disk has all that was "given up". Returns the disks from before.
async fn restore_without_the_third(pool: &Rc<Pool>, server: &Server) -> Result<Images, String> {
    let images = outlive_a_copy(pool, server).await?;
    let abandoned = restore(pool, &images, &[&pool.network.boxes[2]]).await?;
    pool.start(Role::Mender);
    all_are(pool, server, "copied").await?;
    write_all(pool, server, "restored").await.map(|()| abandoned)
}

async fn is_rebuilt(pool: &Pool, model: &ModelBox) -> Result<(), String> {
    let is_back = |map: &Map| serves(map, model) && is_all_active(map);
    pool.eventually(ms(15_000), async || await_map(pool, "the box is not rebuilt", is_back).await).await
}

/// No get may answer with anything else, from a server that is old or new.
async fn stays(pool: &Rc<Pool>, server: &Server, value: &'static str) -> Result<(), String> {
    let newcomer = pool.start(Role::Server);
    for _ in 0..6 {
        pool.world.sleep(ms(500)).await;
        none_but(server, value).await?;
        if let Some(caller) = newcomer.caller() {
            none_but(&caller.server, value).await?;
        }
    }
    pool.kill(&newcomer);
    Ok(())
}

async fn is_refused(pool: &Pool, lost: &[&Rc<ModelBox>], reason: &str) -> Result<(), String> {
    let outcome = stamp(pool, lost).await;
    require(
        outcome.as_ref().is_err_and(|it| it.contains(reason)),
        &format!("the command ends as {outcome:?}"),
    )
}

/// With no mender, the future makes no map and turns no page, so only its history tells that disk.
#[test]
fn a_box_that_was_copied_running_brings_back_no_write_from_a_time_without_a_mender() {
    for all_restart in [false, true] {
        play_unaudited(4, four_partitions, async move |pool, Caller { server, .. }| {
            write_all(pool, &server, "copied").await?;
            pool.world.sleep(ms(1000)).await;
            kill_all(pool, Role::Mender);
            let (images, model) = (copy(pool), &pool.network.boxes[2]);
            write_all(pool, &server, "given up").await?;
            restore(pool, &images, &[model]).await?;
            pool.start(Role::Mender);
            all_are(pool, &server, "copied").await?;
            restart(pool, pool.network.boxes.iter().skip(if all_restart { 0 } else { 2 }));
            is_rebuilt(pool, model).await?;
            all_are(pool, &server, "copied").await
        });
    }
}

#[test]
fn an_abandoned_disk_cannot_be_trusted_and_status_does_not_advise_it() {
    play_unaudited(4, with_witness, async |pool, Caller { server, .. }| {
        restore_without_the_third(pool, &server).await?;
        let (boxes, addresses) = (&pool.network.boxes, pool.addresses());
        boxes[0].lose_power(&pool.world);
        boxes[2].boot(&pool.world);
        pool.world.sleep(ms(1000)).await;
        let mut advice = admin::doubted_disks(&*pool.operator(), &addresses).await;
        advice.extend(admin::deadlock(pool.operator(), &addresses).await);
        let advice = advice.join("\n");
        require(advice.contains("a restore has given up") && !advice.contains("trust-disk"), &advice)?;
        let trusted = admin::trust_disk(pool.operator(), &addresses, &boxes[2].address).await;
        require(
            trusted.as_ref().is_err_and(|it| it.to_string().contains("a restore")),
            &format!("{trusted:?}"),
        )?;
        // As an earlier command may have left it.
        trust(pool, &boxes[2]);
        stays(pool, &server, "restored").await?;
        boxes[0].boot(&pool.world);
        is_rebuilt(pool, &boxes[2]).await?;
        all_are(pool, &server, "restored").await
    });
}

/// `recover-map` takes any disk that a lost map may have let in, and nothing has been written since the restore.
#[test]
fn an_abandoned_disk_counts_as_empty_though_the_map_is_recovered_straight_after_the_restore() {
    for is_back_for_it in [false, true] {
        play_unaudited(4, four_partitions, async move |pool, Caller { server, .. }| {
            let (images, boxes) = (outlive_a_copy(pool, &server).await?, &pool.network.boxes);
            restore(pool, &images, &[&boxes[2]]).await?;
            for address in layout::Label::place(pool.recipe.region_bytes).addresses {
                flip_two_bits(&boxes[1], address + 20);
            }
            restart(pool, &boxes[..2 + usize::from(is_back_for_it)]);
            recover_without(pool, &boxes[2..]).await?;
            pool.start(Role::Mender);
            all_are(pool, &server, "copied").await?;
            restart(pool, &boxes[2..]);
            is_rebuilt(pool, &boxes[2]).await?;
            all_are(pool, &server, "copied").await
        });
    }
}

/// In turn a box with replicas, the witness-only box and the catalog are all that is left of the new history.
#[test]
fn a_majority_of_abandoned_disks_serves_nobody() {
    for (returning, keeps_catalog) in [(2, false), (3, false), (4, true)] {
        play_unaudited(3, with_witness, async move |pool, Caller { server, .. }| {
            let images = outlive_a_copy(pool, &server).await?;
            let models = Vec::from_iter(pool.network.boxes.iter().chain(&pool.network.witnesses));
            let returning = if returning == 4 { models.len() } else { returning };
            let disks = || Vec::from_iter(models[..returning].iter().map(|model| (*model, image_of(model))));
            let abandoned = disks();
            restore(pool, &images, &[]).await?;
            pool.start(Role::Mender);
            write_all(pool, &server, "restored").await?;
            all_active(pool).await?;
            kill_all(pool, Role::Mender);
            let right = disks();
            abandoned.into_iter().for_each(|(model, disk)| start_on(pool, model, disk));
            (!keeps_catalog).then(|| pool.catalog.keep_memos(0));
            pool.start(Role::Mender);
            stays(pool, &server, "restored").await?;
            right.into_iter().for_each(|(model, disk)| start_on(pool, model, disk));
            all_are(pool, &server, "restored").await
        });
    }
}

/// Nothing in reach knows better but a server, until one box comes back on its right disk.
#[test]
fn a_mender_that_leads_abandoned_disks_stops_at_the_first_trace_of_the_restore() {
    play_unaudited(3, four_partitions, async |pool, Caller { server, .. }| {
        let (images, boxes) = (outlive_a_copy(pool, &server).await?, &pool.network.boxes);
        let abandoned = copy(pool);
        restore(pool, &images, &[]).await?;
        pool.start(Role::Mender);
        write_all(pool, &server, "restored").await?;
        all_active(pool).await?;
        kill_all(pool, Role::Mender);
        pool.catalog.keep_memos(0);
        let right = image_of(&boxes[2]);
        put_all_back(pool, &abandoned, &[]);
        pool.start(Role::Mender);
        pool.eventually(ms(10_000), async || all_active(pool).await).await?;
        all_are(pool, &another_server(pool).await?.1.server, "given up").await?;
        pool.world.sleep(ms(2000)).await;
        none_but(&server, "restored").await?;
        start_on(pool, &boxes[2], right.clone());
        pool.eventually(ms(5000), async || require(pool.map().is_none(), "an abandoned disk stays open"))
            .await?;
        require(image_of(&boxes[2]) == right, "the one right disk has been written to")
    });
}

#[test]
fn a_disk_of_one_restore_is_abandoned_by_the_next_from_the_same_copy() {
    play_unaudited(4, four_partitions, async |pool, Caller { server, .. }| {
        let (images, model) = (outlive_a_copy(pool, &server).await?, &pool.network.boxes[2]);
        restore(pool, &images, &[]).await?;
        pool.start(Role::Mender);
        write_all(pool, &server, "given up too").await?;
        all_active(pool).await?;
        restore(pool, &images, &[model]).await?;
        model.boot(&pool.world);
        pool.start(Role::Mender);
        is_rebuilt(pool, model).await?;
        all_are(pool, &server, "copied").await
    });
}

/// Runs the command until it is about to make its `nth` write to a region. Returns false if it has ended before.
async fn cut_short(pool: &Rc<Pool>, nth: usize) -> Result<bool, String> {
    let (writes_left, (cut, is_cut)) = (Rc::new(Cell::new(nth)), futures::channel::oneshot::channel());
    let (left, cut) = (writes_left.clone(), Cell::new(Some(cut)));
    drop(upon(pool, move |pool, access, _| {
        let is_write = matches!(access.verb, Verb::Write { address, .. } if address < fabric::wire::SCRATCH);
        if is_write && access.sender.name == "operator" && left.replace(left.get().saturating_sub(1)) == 1 {
            access.sender.pause_until(pool.world.now() + ms(600_000));
            cut.take().map(|cut| cut.send(()));
        }
        left.get() == 0
    }));
    match select(is_cut, pin!(stamp(pool, &[]))).await {
        Either::Left(_) => Ok(true),
        Either::Right((ended, _)) => {
            writes_left.set(0);
            ended.map(|()| false)
        }
    }
}

/// A mender runs throughout, and so does whatever it can with each stage. The second run is cut short too.
#[test]
fn a_command_that_is_cut_short_at_any_write_gives_up_no_disk_of_the_copy() {
    play_unaudited(2, five_boxes, async |pool, Caller { server, .. }| {
        let images = outlive_a_copy(pool, &server).await?;
        for nth in 1.. {
            put_all_back(pool, &images, &[]);
            let was_cut = cut_short(pool, nth).await?;
            pool.world.sleep(ms(pool.world.dice.pick(&[0, 300]))).await;
            cut_short(pool, pool.world.dice.within(1..=30)).await?;
            stamp(pool, &[]).await?;
            all_are(pool, &server, "copied").await?;
            pool.eventually(ms(10_000), async || all_active(pool).await).await?;
            let map = pool.map().ok_or("no map")?;
            require(map.members().all(|(_, it)| it.formatted.0 == 1), &format!("write {nth} costs a disk"))?;
            if !was_cut {
                return require(nth > 25, &format!("the command makes only {nth} writes"));
            }
        }
        unreachable!()
    });
}

#[test]
fn the_command_loses_no_write_of_a_pool_that_serves() {
    play_unaudited(6, four_partitions, async |pool, Caller { server, .. }| {
        let is_over = Cell::new(false);
        let count = async {
            let mut acknowledged = Vec::new();
            for key in (0..).map(|number| format!("sale {number}")).take(150).take_while(|_| !is_over.get()) {
                acknowledged.extend(server.put(key.clone(), "").await.ok().map(|_| key));
                pool.world.sleep(ms(2)).await;
            }
            acknowledged
        };
        let stamp_twice = async {
            pool.world.sleep(ms(50)).await;
            let stamped = stamp(pool, &[]).await.and(stamp(pool, &[&pool.network.boxes[2]]).await);
            is_over.set(true);
            stamped
        };
        let (acknowledged, stamped) = futures::join!(count, stamp_twice);
        stamped?;
        is_rebuilt(pool, &pool.network.boxes[2]).await?;
        require(!acknowledged.is_empty(), "no put was acknowledged")?;
        for key in acknowledged {
            let found = pool.eventually(ms(5000), async || said(server.get(&key).await)).await?;
            require(found.is_some(), &format!("{key} is lost"))?;
        }
        Ok(())
    });
}

/// The mender and its catalog live on, so the pool waits for the command.
#[test]
fn the_command_refuses_until_each_box_has_its_copy_or_is_given_up() {
    play_unaudited(4, with_witness, async |pool, Caller { server, .. }| {
        let images = outlive_a_copy(pool, &server).await?;
        let (third, witness) = (&pool.network.boxes[2], &pool.network.witnesses[0]);
        put_all_back(pool, &images, &[third, witness]);
        pool.world.sleep(ms(2000)).await;
        require(pool.map().is_none(), "the copy serves without the command")?;
        is_refused(pool, &[witness], &format!("--lost {}", third.address)).await?;
        witness.boot(&pool.world);
        is_refused(pool, &[third], "not of one copy").await?;
        kill_all(pool, Role::Mender);
        third.boot(&pool.world);
        is_refused(pool, &[witness], "not of one copy").await?;
        is_refused(pool, &[witness, third, &pool.network.boxes[1]], "too few").await?;
        stamp(pool, &[third, witness]).await?;
        is_refused(pool, &[witness], "have been through a restore").await?;
        pool.start(Role::Mender);
        is_rebuilt(pool, third).await?;
        all_are(pool, &server, "copied").await
    });
}

/// No note shows it, for no mender has run and no box has been out.
#[test]
fn the_command_refuses_beside_a_box_that_has_never_stopped() {
    play_unaudited(4, four_partitions, async |pool, Caller { server, .. }| {
        write_all(pool, &server, "copied").await?;
        kill_all(pool, Role::Mender);
        pool.world.sleep(ms(100)).await;
        let boxes = &pool.network.boxes;
        let images = Vec::from_iter(boxes[..2].iter().map(|model| image_of(model)));
        write_all(pool, &server, "given up").await?;
        boxes.iter().zip(images).for_each(|(model, image)| start_on(pool, model, image));
        is_refused(pool, &[], &boxes[2].address).await?;
        stamp(pool, &[&boxes[2]]).await?;
        require(pool.map().is_none(), "the box that is given up stays open")
    });
}

/// One box is let in, and the two others have only been labelled.
#[test]
fn the_command_goes_on_where_a_mender_has_stopped_amid_letting_the_boxes_in() {
    play_unaudited(4, four_partitions, async |pool, Caller { server, .. }| {
        write_all(pool, &server, "copied").await?;
        kill_all(pool, Role::Mender);
        restart(pool, &pool.network.boxes[1..]);
        let judges = upon(pool, |pool, access, _| {
            let strikes = is_from(access, Role::Mender)
                && matches!(access.verb, Verb::Read { address, .. } if address == pool.plan.level_word());
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        });
        pool.start(Role::Mender);
        judges.await?;
        kill_all(pool, Role::Mender);
        stamp(pool, &[]).await?;
        pool.start(Role::Mender);
        all_are(pool, &server, "copied").await
    });
}

/// They and a server are out of the command's reach, and the server comes to reach their witnesses again.
#[test]
fn two_lost_boxes_that_were_only_cut_off_acknowledge_no_write() {
    play_unaudited(4, five_boxes, async |pool, Caller { server, .. }| {
        let images = outlive_a_copy(pool, &server).await?;
        let bucket = pool.map().ok_or("no map")?.locate(b"seat 0").0;
        let away = [Replica::A, Replica::B].map(|it| box_of(pool, bucket, it));
        kill_all(pool, Role::Mender);
        let back_at = pool.world.now() + ms(6000);
        away.iter().for_each(|model| model.process().pause_until(back_at));
        let models = pool.network.witnesses.iter().chain(&pool.network.boxes).zip(images);
        let restored = models.filter(|(model, _)| !away.iter().any(|it| Rc::ptr_eq(it, model)));
        restored.for_each(|(model, image)| start_on(pool, model, image));
        stamp(pool, &away.each_ref()).await?;
        pool.world.sleep((back_at + ms(2000)).saturating_sub(pool.world.now())).await;
        let put = server.with_timeout(ms(2000)).put("seat 0", "in vain").await;
        require(put.is_err(), "a put on abandoned disks is acknowledged")
    });
}

#[test]
fn a_box_that_was_added_after_the_copy_can_be_added_again_on_the_disk_that_it_had() {
    let adjust = |recipe: &mut Recipe| {
        // A new server that asks the spare first waits a part of its timeout.
        (recipe.spares, recipe.client.timeout) = (1, ms(5000));
        four_partitions(recipe);
    };
    play_unaudited(4, adjust, async |pool, Caller { server, .. }| {
        let (images, added) = (outlive_a_copy(pool, &server).await?, &pool.network.boxes[3]);
        let add = async || {
            ask(pool, Wish::Add { address: added.address.clone(), rack: pool.rack_of(&added.address) })
                .await?;
            await_map(pool, "the new box gets no replica", |map| serves(map, added)).await
        };
        add().await?;
        restore(pool, &images, &[added]).await?;
        added.boot(&pool.world);
        pool.start(Role::Mender);
        all_are(pool, &server, "copied").await?;
        add().await?;
        stays(pool, &server, "copied").await
    });
}

#[test]
fn a_cursor_from_a_doubling_that_a_restore_has_undone_is_told_to_begin_again() {
    play_unaudited(3, one_partition_of_many_keys, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        for index in [0, 1] {
            said(server.put(pool.workload.name(first_key_in(pool, index)), "sold").await)?;
        }
        let images = copy(pool);
        start_growing_mender(pool);
        has_doubled(pool).await?;
        let within_the_doubling = async || match said(server.scan(0, 1).await)? {
            (0, _) => Err("one page has both buckets".into()),
            (cursor, _) => Ok(cursor),
        };
        let cursor = pool.eventually(ms(3000), within_the_doubling).await?;
        restore(pool, &images, &[]).await?;
        start_dogged_mender(pool, |config| config.levels_max = 0);
        pool.eventually(ms(10_000), async || said(server.put("seat", "sold").await)).await?;
        let page = server.scan(cursor, 1).await;
        require(matches!(page, Err(client::Error::Invalid(_))), &format!("the scan goes on as {page:?}"))
    });
}

#[test]
fn a_copy_from_amid_a_move_is_restored_without_any_one_box() {
    play_unaudited(6, five_boxes, async |pool, Caller { server, .. }| {
        write_all(pool, &server, "copied").await?;
        let (boxes, images) = (&pool.network.boxes, Rc::new(Cell::new(None)));
        let kept = images.clone();
        let copied = upon(pool, move |pool, access, place| {
            let moves = || {
                pool.map().is_some_and(|map| map.partitions.iter().any(|it| it.membership.moving().is_some()))
            };
            (swaps_head(access, place) && moves()).then(|| kept.set(Some(copy(pool)))).is_some()
        });
        let bucket = pool.map().ok_or("no map")?.locate(b"seat 0").0;
        drain(pool, &box_of(pool, bucket, Replica::A)).await?;
        copied.await?;
        write_all(pool, &server, "given up").await?;
        let lost = &boxes[pool.world.dice.below(5)];
        restore(pool, &images.take().ok_or("no copy")?, &[lost]).await?;
        pool.start(Role::Mender);
        all_are(pool, &server, "copied").await?;
        lost.boot(&pool.world);
        stays(pool, &server, "copied").await?;
        all_are(pool, &server, "copied").await
    });
}

/// As the refusal advises. The three boxes then return on their abandoned disks, and are a majority of the former voters.
#[test]
fn a_copy_of_too_few_voters_is_restored_once_its_map_is_recovered() {
    play_unaudited(4, five_boxes, async |pool, Caller { server, .. }| {
        let images = outlive_a_copy(pool, &server).await?;
        let bucket = pool.map().ok_or("no map")?.locate(b"seat 0").0;
        let kept = [Replica::A, Replica::B].map(|it| box_of(pool, bucket, it));
        let mut lost = pool.network.boxes.clone();
        lost.retain(|model| !kept.iter().any(|it| Rc::ptr_eq(it, model)));
        let named = Vec::from_iter(&lost);
        kill_all(pool, Role::Mender);
        put_all_back(pool, &images, &named);
        is_refused(pool, &named, "recover-map").await?;
        recover_without(pool, &lost).await?;
        stamp(pool, &named).await?;
        lost.iter().for_each(|model| model.boot(&pool.world));
        pool.start(Role::Mender);
        let seat = pool
            .eventually(ms(10_000), async || said(server.with_timeout(ms(1000)).get("seat 0").await))
            .await?;
        require(
            seat.is_some_and(|it| it.value == "copied"),
            "a key of the two boxes is not as it was copied",
        )?;
        stays(pool, &server, "copied").await
    });
}
