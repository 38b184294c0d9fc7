//! What guards against old disks must cost right disks nothing but time.

use layout::Series;

use super::old_disks::{has_no_doubt, name_in, raises_notch};
use super::*;
use crate::machine::Hang;

/// The waits of a real pool.
fn patient(recipe: &mut Recipe) {
    recipe.client.timeout = ms(2000);
    recipe.client.timing.hang_up_after = ms(3000);
    recipe.mender.wait_for_third = ms(600);
    (recipe.mender.round_every, recipe.mender.quiet_round_every) = (ms(100), ms(250));
    (recipe.mender.patience, recipe.mender.rebuild_after) = (ms(1000), ms(600_000));
}

async fn servers(pool: &Rc<Pool>, count: usize) -> Result<Vec<Caller>, String> {
    let nodes = Vec::from_iter((0..count).map(|_| pool.start(Role::Server)));
    let all = async || nodes.iter().map(|it| it.caller().ok_or("a server cannot connect".into())).collect();
    pool.eventually(ms(5000), all).await
}

/// Puts and gets while `faults` runs. Returns how the first call ended that was not done.
async fn under_load(pool: &Pool, callers: &[Caller], faults: impl Future<Output = ()>) -> Result<(), String> {
    let (world, is_over) = (&pool.world, Cell::new(false));
    let work = async |caller| {
        let mut verdict = Ok(());
        while !is_over.get() {
            let key = world.dice.pick(&Vec::from_iter(0..KEYS));
            let outcome = if world.dice.one_in(2) {
                put(pool, caller, key).await
            } else {
                get(pool, caller, key).await
            };
            verdict = verdict.and(done(outcome));
            world.sleep(world.dice.up_to(ms(10))).await;
        }
        verdict
    };
    let faults = async {
        faults.await;
        is_over.set(true);
    };
    futures::join!(futures::future::join_all(callers.iter().map(work)), faults).0.into_iter().collect()
}

#[test]
fn no_call_fails_while_one_box_after_another_is_out() {
    play_on(patient, async |pool, _| {
        let (world, callers) = (&pool.world, servers(pool, 3).await?);
        for _ in 0..3 {
            let model = world.dice.pick(&pool.network.boxes);
            let fault = async {
                world.sleep(world.dice.up_to(ms(100))).await;
                let span = world.dice.up_to(ms(world.dice.pick(&[30, 300, 1500])));
                match world.dice.below(3) {
                    0 => model.lose_power(world),
                    1 => model.process().pause_until(world.now() + span),
                    _ => pool.network.cut(None, Some(model.process()), world.now() + span),
                }
                world.sleep(span).await;
                if !model.process().is_alive() {
                    model.boot(world);
                }
                world.sleep(ms(600)).await;
            };
            under_load(pool, &callers, fault).await?;
            world.sleep(ms(1000)).await;
            all_active(pool).await?;
        }
        has_no_doubt(pool)
    });
}

#[test]
fn right_disks_that_restart_under_load_while_a_box_is_out_are_not_blamed() {
    play_on(patient, async |pool, _| {
        let (world, boxes, callers) = (&pool.world, &pool.network.boxes, servers(pool, 3).await?);
        for _ in 0..2 {
            let first = world.dice.below(3);
            let [out, one, other] = [0, 1, 2].map(|nth| &boxes[(first + nth) % 3]);
            world.sleep(ms(500)).await;
            out.lose_power(world);
            for _ in 0..2 {
                let fault = async {
                    world.sleep(ms(300) + world.dice.up_to(ms(300))).await;
                    restart(pool, world.dice.pick(&[vec![one], vec![other], vec![one, other]]));
                };
                let _ = under_load(pool, &callers, fault).await;
                pool.eventually(ms(8000), async || put_all(pool, &callers[0]).await).await?;
            }
            out.boot(world);
            world.sleep(ms(3000)).await;
            all_active(pool).await?;
        }
        has_no_doubt(pool)
    });
}

#[test]
fn a_right_disk_that_has_restarted_is_not_blamed_by_later_servers_and_menders() {
    play_on(patient, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        world.sleep(ms(500)).await;
        boxes[0].lose_power(world);
        for _ in 0..3 {
            pool.eventually(ms(8000), async || put_all(pool, &caller).await).await?;
            world.sleep(ms(1000)).await;
            restart(pool, [&boxes[1]]);
            pool.eventually(ms(8000), async || put_all(pool, &caller).await).await?;
            kill_all(pool, Role::Mender);
            pool.start(Role::Mender);
            world.sleep(ms(3000)).await;
            pool.network.reset(ms(0), |from, _| Rc::ptr_eq(from, &caller.process));
            put_all(pool, &servers(pool, 1).await?[0]).await?;
        }
        has_no_doubt(pool)
    });
}

/// One box is down, so the others have been notched. Then `damage` strikes one of those, and a server connects.
/// A put right afterwards has its `verdict`.
fn serves_after(damage: fn(&Pool, &ModelBox), verdict: fn(Outcome) -> Result<(), String>) {
    play_on(patient, async move |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        boxes[0].lose_power(world);
        put_all(pool, &caller).await?;
        world.sleep(ms(500)).await;
        damage(pool, &boxes[1]);
        if world.dice.one_in(2) {
            verdict(put(pool, &caller, 0).await)?;
        }
        let newcomer = servers(pool, 1).await?.remove(0);
        world.sleep(ms(3000)).await;
        put_all(pool, &newcomer).await?;
        has_no_doubt(pool)
    });
}

#[test]
fn a_flipped_bit_in_a_notch_keeps_no_box_out() {
    let flip = |pool: &Pool, model: &ModelBox| {
        model
            .damage(Series::NOTCH_ADDRESS, model.word(Series::NOTCH_ADDRESS) ^ 1 << pool.world.dice.below(64))
    };
    serves_after(flip, done);
}

/// The mender mends it, or formats the box.
#[test]
fn noise_in_a_notch_fails_no_call_while_the_others_are_up() {
    play_on(patient, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        boxes[0].lose_power(world);
        put_all(pool, &caller).await?;
        boxes[0].boot(world);
        world.sleep(ms(2000)).await;
        all_active(pool).await?;
        boxes[1].damage(Series::NOTCH_ADDRESS, world.dice.word());
        under_load(pool, &servers(pool, 2).await?, world.sleep(ms(2000))).await?;
        all_active(pool).await?;
        boxes[0].lose_power(world);
        put_all(pool, &servers(pool, 1).await?[0]).await
    });
}

fn spoil_notes(pool: &Pool, model: &ModelBox) {
    for address in Series::NOTES.step_by(8) {
        let noise = pool.world.dice.pick(&[pool.world.dice.word(), 1 << pool.world.dice.below(64)]);
        model.damage(address, model.word(address) ^ noise);
    }
}

/// Until the next tick, the other box that is left has one witness of three.
#[test]
fn noise_in_the_notes_on_one_box_keeps_no_other_out() {
    serves_after(spoil_notes, |_| Ok(()));
}

/// A server meets the noise only after its swap, and only the mender's next tick mends it.
#[test]
fn noise_in_the_notes_leaves_no_later_put_unknown() {
    play_on(patient, async |pool, caller| {
        pool.network.boxes[0].lose_power(&pool.world);
        put_all(pool, &caller).await?;
        pool.world.sleep(ms(500)).await;
        spoil_notes(pool, &pool.network.boxes[1]);
        require(put(pool, &caller, 0).await != Outcome::Unknown, "a put ends unknown")
    });
}

/// Two boxes whose ids are 32 apart each take a write without a partner.
#[test]
fn each_witness_keeps_all_its_notes_in_a_pool_of_33() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 33, 64);
        (recipe.geometry.arrays, recipe.geometry.buckets_per_partition) = (8, 1);
        patient(recipe);
    };
    play_on_seeds(1, adjust, async |pool, caller| {
        let (boxes, map) = (&pool.network.boxes, pool.map().ok_or("there is no map")?);
        let noted = [0, 32].map(layout::BoxId);
        for box_id in noted {
            let (id, ..) = map.replicas_on(box_id).next().ok_or("a box has no replica")?;
            let partner = map.partition(id).active_boxes().find(|it| !noted.contains(it));
            let down = &boxes[partner.ok_or("a box has no partner")?.index()];
            pool.network.cut(Some(caller.process.clone()), Some(down.process()), pool.world.now() + ms(500));
            caller.server.put(name_in(&map, id), "on two boxes").await.map_err(|it| it.to_string())?;
            pool.world.sleep(ms(1000)).await;
        }
        for (box_id, member) in map.members() {
            let series = map.series(box_id).ok_or("a box has no series")?;
            let has_note =
                |it: layout::BoxId| pool.anatomy(&boxes[it.index()]).durable_note(it, series).is_some();
            require(member.witnesses.all().iter().all(has_note), "a note has made way for another")?;
        }
        let is_whole = |model: &Rc<ModelBox>| pool.anatomy(model).label_copies().count() == 2;
        require(boxes.iter().all(is_whole), "a note has spoiled a label")?;
        has_no_doubt(pool)
    });
}

#[test]
fn gets_of_one_state_share_its_notches_while_a_box_is_out() {
    play_on(patient, async |pool, caller| {
        let (bucket, _, [_, second]) = lone_key(pool, &caller).await;
        box_of(pool, bucket, second).lose_power(&pool.world);
        done(put(pool, &caller, 0).await)?;
        let (reader, name) = (servers(pool, 1).await?.remove(0).server, pool.workload.name(0));
        let raises = Rc::new(Cell::new(0));
        let counted = raises.clone();
        drop(upon(pool, move |_, access, place| {
            counted.update(|count| count + u32::from(raises_notch(access, place)));
            false
        }));
        for _ in 0..20 {
            futures::future::try_join_all((0..20).map(|_| reader.get(&name)))
                .await
                .map_err(|it| it.to_string())?;
        }
        require(raises.get() <= 20, "each get raises a notch")
    });
}

/// A lease acknowledges no epoch while its box is being compared with the others.
#[test]
fn grace_spares_a_lease_that_was_claimed_after_it_began() {
    play_on(patient, async |pool, _| {
        [Role::Server, Role::Mender, Role::Meta].into_iter().for_each(|role| kill_all(pool, role));
        let host = pool.operator();
        let connect = async || host.connect(&pool.addresses()[0]).await.map_err(|it| it.to_string());
        let (link, newcomer) = (connect().await?, connect().await?);
        let claim = async {
            pool.world.sleep(ms(50)).await;
            replica::board::claim(&*host, &newcomer).await
        };
        let (graced, pass) = futures::join!(replica::board::grace(&*host, &link, ms(100)), claim);
        let pass = graced.and(pass).map_err(|it| it.to_string())?;
        let holders = replica::board::holders(&link).await.map_err(|it| it.to_string())?;
        require(holders.iter().any(|it| Some(it.pass) == pass), "the new lease has been revoked")
    });
}

/// A writer that is gone has left a state on two boxes. Then `strike` gets the primary, the holder and the box that lags.
fn is_read_from_two_boxes(strike: impl Fn(&Pool, &Caller, [Rc<ModelBox>; 3]) + Copy + 'static) {
    play_on(patient, async move |pool, caller| {
        let (bucket, primary, [first, second]) = lone_key(pool, &caller).await;
        let boxes = [primary, first, second].map(|replica| box_of(pool, bucket, replica));
        let reader = servers(pool, 1).await?.remove(0);
        pool.network.cut(
            Some(caller.process.clone()),
            Some(boxes[2].process()),
            pool.world.now() + ms(60_000),
        );
        pool.network.reset(ms(0), |from, to| {
            Rc::ptr_eq(from, &caller.process) && Rc::ptr_eq(to, &boxes[2].process())
        });
        done(put(pool, &caller, 0).await)?;
        pool.kill(&pool.with_role(Role::Server)[0]);
        strike(pool, &reader, boxes);
        done(get(pool, &reader, 0).await)
    });
}

#[test]
fn a_state_on_two_boxes_is_read_while_any_one_disk_hangs() {
    for (nth, spares_clean_bytes) in (0..3).flat_map(|nth| [(nth, false), (nth, true)]) {
        is_read_from_two_boxes(move |pool, _, boxes| {
            boxes[nth].hang.set(Hang { until: pool.world.now() + ms(10_000), spares_clean_bytes });
        });
    }
}

#[test]
fn a_state_on_two_boxes_is_read_while_any_one_box_stalls() {
    for nth in 0..3 {
        is_read_from_two_boxes(move |pool, _, boxes| {
            boxes[nth].process().pause_until(pool.world.now() + ms(10_000))
        });
    }
}

#[test]
fn a_state_on_two_boxes_is_read_from_a_pool_without_any_room() {
    for out in [None, Some(1), Some(2)] {
        is_read_from_two_boxes(move |pool, reader, boxes| {
            boxes.iter().for_each(|model| hog(pool, reader, model, |_| false));
            out.into_iter().for_each(|nth: usize| boxes[nth].lose_power(&pool.world));
        });
    }
}

/// The writer falls asleep before its first copy, and the primary goes as soon as the key has been read.
#[test]
fn a_get_returns_nothing_that_only_the_primary_has() {
    play_on(patient, async |pool, caller| {
        let (bucket, primary, _) = lone_key(pool, &caller).await;
        let reader = servers(pool, 1).await?.remove(0);
        let swapped = pause_next_swapper(pool);
        let read = async {
            swapped.await?;
            pool.world.sleep(ms(10)).await;
            done(get(pool, &reader, 0).await)?;
            box_of(pool, bucket, primary).lose_power(&pool.world);
            done(get(pool, &reader, 0).await)
        };
        futures::join!(put(pool, &caller, 0), read).1
    });
}
