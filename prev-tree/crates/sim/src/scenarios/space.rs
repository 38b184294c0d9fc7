//! Leases, the free list and the sweep.

use std::time::Duration;

use history::{Change, Condition, Refusal};

use super::*;
use crate::machine::Weather;
use crate::pool::Node;

#[test]
fn a_full_pool_still_deletes() {
    delete_in_full_pool(Weather::CALM);
}

/// A write needs space on three boxes at once. It must not give back one box's reserve while it gets another's.
#[test]
fn a_full_pool_still_deletes_on_a_slow_network() {
    delete_in_full_pool(Weather { delay: ms(2), ..Weather::CALM });
}

fn delete_in_full_pool(weather: Weather) {
    play_on_seeds(
        30,
        |_| (),
        async move |pool, caller| {
            kill_all(pool, Role::Meta);
            for key in (0..KEYS).cycle().take(100_000) {
                if put(pool, &caller, key).await == Outcome::NotDone(Refusal::Full) {
                    break;
                }
            }
            pool.network.set_weather(weather);
            // Each has a neighbour, so what is left of its bucket needs a new record.
            for key in (0..KEYS).step_by(2) {
                let outcome =
                    pool.workload.call(&caller, Request::Delete { key, condition: Condition::Present }).await;
                matches!(outcome, Outcome::Done(_))
                    .then_some(())
                    .ok_or(format!("a delete ended as {outcome:?}"))?;
            }
            recovers(pool).await
        },
    );
}

/// The gets have read their slots on one box and wait for another, while the keys are overwritten and swept.
fn slow_reader(grace_patience: Duration) {
    play_on_seeds(
        24,
        |recipe| recipe.meta.grace_patience = grace_patience,
        async |pool, reader| {
            let (world, writer) = (&pool.world, pool.start(Role::Server));
            for key in 0..KEYS {
                put(pool, &reader, key).await;
            }
            pool.network.boxes[2].lose_power(world);
            world.sleep(ms(200)).await;
            let slow = pool.network.boxes[1].process();
            pool.network.cut(Some(slow), Some(reader.process.clone()), world.now() + ms(400));
            let (writer, gets) =
                (writer.caller().ok_or("no writer")?, (0..KEYS).map(|key| Request::Get { key }));
            let overwrite = async {
                world.sleep(ms(5)).await;
                futures::future::join_all((0..KEYS).map(|key| put(pool, &writer, key))).await
            };
            futures::join!(
                futures::future::join_all(gets.map(|get| pool.workload.call(&reader, get))),
                overwrite
            );
            pool.network.boxes[2].boot(world);
            recovers(pool).await
        },
    );
}

#[test]
fn a_slow_reader_holds_up_the_sweep() {
    slow_reader(ms(500));
}

#[test]
fn a_slower_reader_loses_its_lease_and_what_it_has_read() {
    slow_reader(ms(30));
}

#[test]
fn a_sweep_spares_what_a_power_loss_could_bring_back() {
    play(async |pool, caller| {
        put(pool, &caller, 0).await;
        pool.world.sleep(ms(100)).await;
        // The scrub would flush the head too.
        kill_all(pool, Role::Mender);
        // The writer dies at its first swap, and the flush that follows is held up.
        let swapped = upon(pool, |pool, access, place| {
            let strikes = swaps_head(access, place);
            if strikes {
                pool.network.stall(access.sender.clone(), pool.world.now() + ms(2000));
                kill_all(pool, Role::Server);
            }
            strikes
        });
        let (host, pool_there) = (pool.network.host(&caller.process), pool.clone());
        host.spawn(Box::pin(async move { drop(put(&pool_there, &caller, 0).await) }));
        pool.world.sleep(ms(1500)).await;
        swapped.await
    });
}

#[test]
fn a_put_that_waits_for_space_lets_the_sweep_end() {
    play_on(
        |recipe| (recipe.client.timing.space_patience, recipe.meta.take_over_after) = (ms(5000), ms(80)),
        async |pool, caller| {
            kill_all(pool, Role::Meta);
            pool.world.sleep(ms(20)).await;
            for model in &pool.network.boxes {
                let closed = Segment::Closed { nonce: 1 }.to_word().to_le_bytes();
                (0..pool.plan.segments).for_each(|index| model.store(pool.plan.segment_word(index), &closed));
            }
            pool.start_meta(meta::Config { grace_patience: ms(5000), ..pool.recipe.meta.clone() });
            done(put(pool, &caller, 0).await)
        },
    );
}

/// Puts a key, and lets the server give back what is left of its segment.
pub async fn put_and_release(pool: &Pool, caller: &Caller, key: Key) -> Result<(), String> {
    done(put(pool, caller, key).await)?;
    pool.world.sleep(ms(100)).await;
    Ok(())
}

/// Leaves puts a single segment on the first box.
pub fn spare_one_segment(pool: &Pool, caller: &Caller) {
    let mut spared = false;
    hog(pool, caller, &pool.network.boxes[0], |tier| {
        tier != Tier::Put || !std::mem::replace(&mut spared, true)
    });
}

/// Leaves a dead record and a dead header on each box, with no meta or mender about.
pub async fn make_garbage(pool: &Pool, caller: &Caller) -> Result<(), String> {
    [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
    put_and_release(pool, caller, 0).await?;
    done(pool.workload.call(caller, Request::Delete { key: 0, condition: Condition::Present }).await)?;
    fold(caller, pool.plan.geometry.locate(&pool.workload.name(0)).0).await;
    pool.world.sleep(ms(100)).await;
    Ok(())
}

/// Takes as much room as [`make_garbage`] has, for key 2 and the header of an empty state.
pub async fn fill_as_before(pool: &Pool, caller: &Caller) -> Result<(), String> {
    let write_nothing = async |step: &replica::Step| {
        replica::register::look(step).await?;
        replica::register::advance(step, replica::register::plan(step)?, Tier::Put, |_| ()).await.map(drop)
    };
    in_steps(caller, pool.plan.geometry.locate(&pool.workload.name(0)).0, write_nothing).await;
    put_and_release(pool, caller, 2).await
}

/// Starts a meta, and holds up what it sends to the first box once it is about to free space there.
async fn meta_stuck_before_freeing(pool: &Rc<Pool>, delay: Duration) -> Result<(), String> {
    let (seized, graced) = (Cell::new(false), Cell::new(false));
    pool.start_meta(meta::Config { take_over_after: ms(1000), marks_max: 1000, ..pool.recipe.meta.clone() });
    let hold_up = move |pool: &Rc<Pool>, access: &Access, place| {
        let ours = is_from(access, Role::Meta) && Rc::ptr_eq(access.target, &pool.network.boxes[0]);
        let beats =
            matches!(access.verb, Verb::Write { .. }) && access.verb.span().0 == replica::Outlook::ADDRESS;
        seized.update(|seized| seized || (ours && beats));
        graced.update(|graced| graced || (ours && seized.get() && raises_epoch(access)));
        let strikes = ours && graced.get() && matches!(place, Place::SegmentWord { .. });
        if strikes {
            pool.network.cut(
                Some(access.sender.clone()),
                Some(access.target.process()),
                pool.world.now() + delay,
            );
        }
        strikes
    };
    upon(pool, hold_up).await
}

/// Meta's list of holes arrives after a server has used some of them, and given back a list of its own.
#[test]
fn a_late_list_of_holes_is_not_believed() {
    play_on(
        |recipe| (recipe.mix.value_bytes_max, recipe.client.timing.space_patience) = (0, ms(30)),
        async |pool, caller| {
            spare_one_segment(pool, &caller);
            put_and_release(pool, &caller, 2).await?;
            make_garbage(pool, &caller).await?;
            meta_stuck_before_freeing(pool, ms(800)).await?;
            put_and_release(pool, &caller, 4).await?;
            upon(pool, |pool, access, place| {
                let ours = is_from(access, Role::Meta) && Rc::ptr_eq(access.target, &pool.network.boxes[0]);
                let strikes = ours && matches!(place, Place::Holes { .. });
                strikes.then(|| kill_all(pool, Role::Meta)).is_some()
            })
            .await?;
            for _ in 0..4 {
                put(pool, &caller, 0).await;
            }
            pool.start(Role::Meta);
            pool.eventually(ms(3000), async || done(put(pool, &caller, 0).await)).await
        },
    );
}

/// While one meta's freeing is held up, another frees the segment, and a server fills it as it was before.
#[test]
fn a_meta_that_was_replaced_frees_nothing() {
    play_on(
        |recipe| (recipe.mix.value_bytes_max, recipe.meta.marks_max) = (0, 1000),
        async |pool, caller| {
            let model = &pool.network.boxes[0];
            let table = || pool.anatomy(model).segments().collect::<Vec<_>>();
            spare_one_segment(pool, &caller);
            make_garbage(pool, &caller).await?;
            let before = table();
            meta_stuck_before_freeing(pool, ms(1500)).await?;
            let successor = pool.start(Role::Meta);
            pool.world.sleep(ms(1000)).await;
            pool.kill(&successor);
            fill_as_before(pool, &caller).await?;
            assert_eq!(table(), before, "the segment's word was to come back");
            pool.world.sleep(ms(1000)).await;
            done(pool.workload.call(&caller, Request::Get { key: 2 }).await)
        },
    );
}

/// One bit flips in the word of a segment that a server is using. If that were freed while its lease lives, two
/// rivals would write their records at one address, and the loser's would pass for the winner's.
#[test]
fn a_flipped_bit_frees_no_segment_that_is_held() {
    let flips = [0, 50, 62, 63].map(|bit| (u64::MAX, 1 << bit));
    // Or the word is wiped, to zeros or to ones.
    for (kept, flipped) in flips.into_iter().chain([(0, 0), (0, u64::MAX)]) {
        play_on(
            |recipe| (recipe.mix.value_bytes_max, recipe.client.timing.release_after) = (0, ms(5000)),
            async move |pool, caller| {
                let (bucket, _) = pool.plan.geometry.locate(&pool.workload.name(0));
                let model = box_of(pool, bucket, first_primary(pool, bucket));
                let (rival, mut spared) = (pool.start(Role::Server), false);
                hog(pool, &caller, &model, |tier| tier != Tier::Put || !std::mem::replace(&mut spared, true));
                lone_key(pool, &caller).await;
                let mut reach = pool.anatomy(&model).reach(bucket, model.word(slot_on(pool, &model, bucket)));
                let (segment, _) = reach.next().and_then(|it| pool.plan.segment_of(it)).ok_or("no record")?;
                let word = pool.plan.segment_word(segment);
                pool.auditor.damaged.borrow_mut().push(model.address.clone());
                model.store(word, &(model.word(word) & kept ^ flipped).to_le_bytes());
                pool.world.sleep(ms(1500)).await;

                race_for_key(pool, &caller, &rival, &model).await
            },
        );
    }
}

/// Two servers want key 1, and `caller` is overtaken on the primary, `model`.
async fn race_for_key(
    pool: &Rc<Pool>,
    caller: &Caller,
    rival: &Node,
    model: &Rc<ModelBox>,
) -> Result<(), String> {
    let claim = async |caller: Caller| {
        let (value, condition) = (pool.workload.fresh_value(), Condition::Absent);
        let request = Request::PutIf { key: 1, value, expires_at_ms: None, condition };
        pool.workload.call(&caller, request).await
    };
    // The holder pauses between its look and its swap.
    let (late, target) = (caller.process.clone(), model.clone());
    let looked = upon(pool, move |pool, access, place| {
        let ours = Rc::ptr_eq(access.sender, &late) && Rc::ptr_eq(access.target, &target);
        let strikes = ours && matches!(place, Place::Head { .. });
        strikes.then(|| late.pause_until(pool.world.now() + ms(200))).is_some()
    });
    let rival = rival.caller().ok_or("no rival")?;
    let overtake = async {
        looked.await?;
        claim(rival.clone()).await;
        Ok::<_, String>(())
    };
    futures::join!(claim(caller.clone()), overtake).1?;
    done(pool.workload.call(&rival, Request::Update { changes: vec![(1, Change::Keep)] }).await)
}

/// A bit of a held word flips, the server fails to give that segment back, and the bit flips again.
#[test]
fn a_segment_that_could_not_be_given_back_is_not_lost() {
    play(async |pool, caller| {
        let model = &pool.network.boxes[0];
        kill_all(pool, Role::Meta);
        done(put(pool, &caller, 0).await)?;
        let held = pool.anatomy(model).segments().position(|it| matches!(it, Segment::Held(_)));
        let word = pool.plan.segment_word(held.ok_or("no segment is held")? as u32);
        pool.auditor.damaged.borrow_mut().push(model.address.clone());
        model.medium.borrow_mut().flip(word, 1);
        pool.world.sleep(ms(200)).await;
        model.medium.borrow_mut().flip(word, 1);
        recovers(pool).await
    });
}
