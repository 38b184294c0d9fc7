//! What `status` and `check` say of a pool that is sound, and commands that are run again.

use fabric::wire::lease_address;
use layout::SERVER_SLOTS_START;
use mender::admin;

use super::space::{fill_as_before, make_garbage, spare_one_segment};
use super::*;

async fn is_sound(pool: &Pool) -> Result<(), String> {
    let report = admin::check(pool.operator(), &pool.addresses()).await.map_err(|error| error.to_string())?;
    report.is_sound().then_some(()).ok_or(format!("{report:?}"))
}

#[test]
fn status_sees_past_the_leases_of_the_dead() {
    play(async |pool, _| {
        let model = &pool.network.boxes[0];
        kill_all(pool, Role::Meta);
        pool.world.sleep(ms(600)).await;
        let keys = (SERVER_SLOTS_START..model.greeting().lease_slots).map(lease_address);
        keys.filter(|&key| model.word(key) == 0).for_each(|key| model.store(key, &[1; 1]));
        let status = admin::status(pool.operator(), &pool.addresses()).await.map_err(|it| it.to_string())?;
        (status.healthy && status.boxes[0].free_bytes > 0).then_some(()).ok_or(format!("{status:?}"))
    });
}

/// The box that is asked first keeps the map from before the cap, which looks just like the answer.
#[test]
fn an_old_map_is_not_taken_for_the_menders_answer() {
    play(async |pool, _| {
        let until = pool.world.now() + ms(20_000);
        for node in [Role::Mender, Role::Meta].into_iter().flat_map(|role| pool.with_role(role)) {
            pool.network.cut(Some(node.process.clone()), Some(pool.network.boxes[0].process()), until);
        }
        for bytes_per_s in [Some(1 << 20), None] {
            ask(pool, Wish::Pace { bytes_per_s }).await?;
            let shown = pool.map().map(|map| map.mending.bytes_per_s);
            require(shown == Some(bytes_per_s), "the request was not granted")?;
        }
        pool.world.sleep(until - pool.world.now()).await;
        Ok(())
    });
}

#[test]
fn check_goes_on_when_its_lease_is_revoked() {
    play(async |pool, _| {
        let revoked = upon(pool, |_, access, place| {
            let strikes = access.sender.name == "operator" && matches!(place, Place::SegmentWord { .. });
            let slots = (SERVER_SLOTS_START..access.target.greeting().lease_slots).filter(|_| strikes);
            slots.for_each(|slot| access.target.store(lease_address(slot), &[0; 8]));
            strikes
        });
        is_sound(pool).await.and(revoked.await)
    });
}

/// While the check waits for a sweep, somebody runs grace over and over, with little patience.
#[test]
fn check_keeps_up_with_epochs() {
    play(async |pool, caller| {
        make_garbage(pool, &caller).await?;
        let host = pool.operator();
        let link = host.connect("box0").await.map_err(|error| error.to_string())?;
        let graces = async {
            let end = pool.world.now() + ms(2000);
            while pool.world.now() < end {
                replica::board::grace(&*host, &link, ms(40)).await.expect("the box is up");
            }
            pool.start(Role::Meta);
        };
        futures::join!(is_sound(pool), graces).0
    });
}

/// Between the check's two sweeps, a segment with garbage in it is freed, and filled as it was before.
#[test]
fn check_takes_no_segment_that_was_reused_for_a_leak() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.mix.value_bytes_max, recipe.meta.marks_max, recipe.meta.take_over_after) = (0, 1000, ms(80));
    };
    play_on(adjust, async |pool, caller| {
        let (world, model) = (&pool.world, &pool.network.boxes[0]);
        let table = || pool.anatomy(model).segments().collect::<Vec<_>>();
        spare_one_segment(pool, &caller);
        make_garbage(pool, &caller).await?;
        let before = table();
        let reuse = async {
            world.sleep(ms(100)).await;
            pool.start(Role::Meta);
            upon(pool, |pool, access, place| {
                let ours = Rc::ptr_eq(access.target, &pool.network.boxes[0]) && is_cas(access);
                (ours && matches!(place, Place::SegmentWord { .. }))
                    .then(|| kill_all(pool, Role::Meta))
                    .is_some()
            })
            .await?;
            world.sleep(ms(100)).await;
            fill_as_before(pool, &caller).await?;
            assert_eq!(table(), before, "the segment's word was to come back");
            pool.start(Role::Meta);
            Ok(())
        };
        let (verdict, reused) = futures::join!(is_sound(pool), reuse);
        verdict.and(reused)
    });
}

/// `drain-box` is run again, and finds its box in the pool. The drain ends before the command has made its requests.
#[test]
fn a_drain_that_has_just_ended_can_be_asked_for_again() {
    play_on(
        |recipe| recipe.boxes = 4,
        async |pool, _| {
            let leaving = &pool.network.boxes[0];
            drain(pool, leaving).await?;
            ask(pool, Wish::Drain { address: leaving.address.clone() }).await?;
            ask(pool, Wish::WriteOff { address: leaving.address.clone() }).await
        },
    );
}

/// A command was interrupted while no mender was at work: none ran, or it stood still.
#[test]
fn a_request_that_was_left_behind_is_not_granted_later() {
    for is_asleep in [false, true] {
        play(async move |pool, _| {
            if is_asleep {
                pool.with_role(Role::Mender)[0].process.pause_until(pool.world.now() + ms(10_000));
            } else {
                kill_all(pool, Role::Mender);
            }
            pool.world.sleep(ms(100)).await;
            pool.network.boxes[2].lose_power(&pool.world);
            let wish = Wish::WriteOff { address: pool.network.boxes[2].address.clone() };
            leave_request(&pool.network.boxes[0], &wish);
            pool.world.sleep(ms(10_000)).await;
            if !is_asleep {
                pool.start(Role::Mender);
            }
            pool.world.sleep(ms(2000)).await;
            require(
                pool.map().is_some_and(|map| has_replica(&map, &pool.network.boxes[2])),
                "it has been granted",
            )?;
            ask(pool, wish).await
        });
    }
}

/// The bucket that lags is the one that needs a second look, and its box falls silent before that.
#[test]
fn a_comparison_that_has_left_out_a_bucket_does_not_say_that_none_lags() {
    play_on(one_partition, async |pool, caller| {
        let (bucket, primary, [follower, _]) = lone_key(pool, &caller).await;
        for replica in [primary, follower] {
            tamper(&caller, bucket, replica, |header| header.state.rank.seq += 1).await;
        }
        let (host, addresses) = (pool.operator(), pool.addresses());
        let compare = async || mender::admin::compare(host.clone(), &addresses, 1000).await.known_behind();
        require(compare().await == Some(1), "the lag is not found")?;
        for silent_after_ms in [0, 50] {
            let falls_silent = async {
                pool.world.sleep(ms(silent_after_ms)).await;
                pool.network.boxes[0].process().pause_until(pool.world.now() + ms(8000));
            };
            let (behind, ()) = futures::join!(compare(), falls_silent);
            require(behind != Some(0), "a bucket that was not compared passes for even")?;
            pool.world.sleep(ms(9000)).await;
        }
        Ok(())
    });
}

/// The box is out of the check's reach while it walks over the buckets, and back when it looks at the space.
#[test]
fn check_calls_no_box_sound_that_it_has_not_read() {
    play_on(one_partition, async |pool, caller| {
        let (bucket, ..) = lone_key(pool, &caller).await;
        let model = pool.network.boxes[2].clone();
        let entry = header_on(pool, &model, bucket).ok_or("no record")?.state.entries[0];
        pool.auditor.damaged.borrow_mut().push(model.address.clone());
        flip_two_bits(&model, entry.address);
        for pause_ms in (600..3000).step_by(300) {
            model.process().pause_until(pool.world.now() + ms(pause_ms));
            require(is_sound(pool).await.is_err(), "a damaged box is called sound")?;
            pool.world.sleep(ms(pause_ms)).await;
        }
        Ok(())
    });
}

/// The command is held up after it has left its word, and the box is let in, drained and dismissed meanwhile.
#[test]
fn trust_disk_ends_when_its_box_has_left_the_pool() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        (recipe.boxes, recipe.mender.wait_for_third) = (4, ms(10));
    };
    play_on(adjust, async |pool, _| {
        kill_all(pool, Role::Mender);
        pool.world.sleep(ms(500)).await;
        let [doubted, third] = [Replica::A, Replica::C].map(|it| box_of(pool, Bucket::default(), it));
        third.lose_power(&pool.world);
        pool.network.witnesses.iter().for_each(|model| model.lose_power(&pool.world));
        restart(pool, [&doubted]);
        pool.start(Role::Mender);
        pool.world.sleep(ms(500)).await;
        let held_up = upon(pool, |pool, access, _| {
            let trusted = layout::Scratch::of(access.target.greeting()).trusted;
            let strikes = matches!(access.verb, Verb::Write { address, .. } if address == trusted);
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(5000))).is_some()
        });
        let dismiss = async {
            held_up.await?;
            pool.network.witnesses.iter().chain([&third]).for_each(|model| model.boot(&pool.world));
            pool.world.sleep(ms(500)).await;
            all_active(pool).await?;
            drain(pool, &doubted).await
        };
        let addresses = pool.addresses();
        let trust = mender::admin::trust_disk(pool.operator(), &addresses, &doubted.address);
        let (trusted, dismissed) = futures::join!(trust, dismiss);
        dismissed.and(trusted.map(drop).map_err(|error| error.to_string()))
    });
}

/// The command is interrupted, and the mender is lost once it has labelled the new box. If it is cut off from the other
/// boxes first, that label gets a map which has the new box, and which nobody agrees to.
fn add_box_is_run_again(is_cut_off_first: bool) {
    let adjust = |recipe: &mut Recipe| recipe.spares = 1;
    play_on(adjust, async move |pool, _| {
        let new = pool.network.boxes[3].clone();
        new.boot(&pool.world);
        let add = Wish::Add { address: new.address.clone(), rack: pool.rack_of(&new.address) };
        let is_labelled = std::cell::Cell::new(false);
        let struck = upon(pool, move |pool, access, place| {
            let writes = Rc::ptr_eq(access.target, &new) && matches!(access.verb, Verb::Write { .. });
            is_labelled.update(|before| before || (writes && place == Place::Label));
            let strikes = writes && is_labelled.get() && place == Place::Nameplate;
            let lost = if is_cut_off_first { &pool.network.boxes[..3] } else { &pool.network.boxes[..] };
            for model in lost.iter().filter(|_| strikes) {
                pool.network.cut(Some(access.sender.clone()), Some(model.process()), ms(600_000));
            }
            strikes
        });
        let interrupted = std::pin::pin!(ask(pool, add.clone()));
        let first = futures::future::select(std::pin::pin!(struck), interrupted).await.factor_first().0;
        first?;
        pool.world.sleep(ms(100)).await;
        kill_all(pool, Role::Mender);
        // The next mender's pool file does not name the new box yet.
        let next = pool.start(Role::Mender).process.clone();
        pool.network.cut(Some(next), Some(pool.network.boxes[3].process()), pool.world.now() + ms(5000));
        pool.world.sleep(ms(5000)).await;
        require(pool.map().is_some_and(|map| map.members().count() == 3), "the box has been added")?;
        ask(pool, add).await?;
        pool.eventually(ms(20_000), async || is_sound(pool).await).await
    });
}

#[test]
fn add_box_takes_a_box_that_an_earlier_attempt_has_labelled() {
    add_box_is_run_again(false);
}

#[test]
fn add_box_takes_a_box_whose_label_has_a_map_that_was_never_agreed() {
    add_box_is_run_again(true);
}
