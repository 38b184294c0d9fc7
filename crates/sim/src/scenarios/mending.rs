//! Levelling, repair and the scrub, against writers and against each other.

use bytes::Bytes;
use fabric::wire::lease_address;
use layout::{SERVER_SLOTS_START, View};

use super::disks::{rejoins_and_counts_on, roll_back};
use super::*;
use crate::machine::Medium;
use crate::pool::Node;
use crate::run::recovers;

/// Starts a mender that scrubs once, and that tries a job for five seconds.
pub fn start_dogged_mender(pool: &Rc<Pool>, adjust: impl FnOnce(&mut mender::Config)) -> Rc<Node> {
    let mut recipe = pool.recipe.clone();
    let config = &mut recipe.mender;
    (config.scrub_rest, config.scrub_bytes_per_s, config.rebuild_after) = (ms(60_000), 1 << 30, ms(60_000));
    config.client = client::Config { timeout: ms(5000), release_after: ms(5000), ..recipe.client.clone() };
    adjust(config);
    pool.launch(Role::Mender, &recipe)
}

/// A leader is cut off from the box that it is levelling, and deposed. Its successor lets that box vote,
/// and the box promises a view. The audit sees to it that the old leader does not override that promise.
fn deposed_while_levelling(successor_sees_all: bool) {
    play_on(
        |recipe| (recipe.geometry.partitions, recipe.mender.wait_for_third) = (1, Some(ms(10))),
        async move |pool, caller| {
            let (world, (bucket, arbiter, [_, follower])) = (&pool.world, lone_key(pool, &caller).await);
            let target = box_of(pool, bucket, follower);
            kill_all(pool, Role::Meta);
            target.lose_power(world);
            done(put(pool, &caller, 0).await)?;
            target.boot(world);
            start_dogged_mender(pool, |config| config.round_every = ms(5000));
            let cut_off = target.clone();
            upon(pool, move |pool, access, place| {
                let ours = is_from(access, Role::Mender) && Rc::ptr_eq(access.target, &cut_off);
                let cut = || {
                    pool.network.cut(
                        Some(access.sender.clone()),
                        Some(cut_off.process()),
                        pool.world.now() + ms(500),
                    )
                };
                // It has just got space there, and its next step begins.
                (ours && is_cas(access) && matches!(place, Place::SegmentWord { .. })).then(cut).is_some()
            })
            .await?;
            pool.catalog.depose(world.now() + ms(5000));
            let successor = start_dogged_mender(pool, |config| config.patience = ms(40));
            if !successor_sees_all {
                let hidden = box_of(pool, bucket, arbiter).process();
                pool.network.cut(Some(successor.process.clone()), Some(hidden), world.now() + ms(1000));
            }
            all_active(pool).await?;
            pool.kill(&successor);
            world.sleep(ms(50)).await;
            tamper(&caller, bucket, arbiter, |header| header.state.rank.seq += 1).await;
            tamper(&caller, bucket, follower, |header| header.promised.0 += 1).await;
            world.sleep(ms(1500)).await;
            kill_all(pool, Role::Mender);
            pool.start(Role::Mender);
            recovers(pool).await
        },
    );
}

#[test]
fn a_deposed_leader_levels_no_more() {
    deposed_while_levelling(true);
}

#[test]
fn a_pair_resumes_only_when_levelling_has_ended() {
    deposed_while_levelling(false);
}

/// An increment is on the arbiter alone when that head is damaged, and its copies are held up. The repaired
/// arbiter gives the same rank to a second increment.
#[test]
fn a_repair_outlasts_the_writes_that_the_damage_took() {
    play(async |pool, caller| {
        let (world, other) = (&pool.world, pool.start(Role::Server));
        let increment = || Request::Increment { key: 0, by: 1, min: 0, max: 100 };
        kill_all(pool, Role::Meta);
        done(pool.workload.call(&caller, increment()).await)?;
        let (bucket, _) = pool.plan.geometry.locate(&pool.workload.name(0));
        let arbiter = box_of(pool, bucket, quorum::arbiter(bucket, View(0)));
        let first = async {
            world.sleep(ms(50)).await;
            pool.workload.call(&caller, increment()).await
        };
        let second = async {
            world.sleep(ms(40)).await;
            kill_all(pool, Role::Mender);
            upon(pool, |pool, access, place| {
                let cut = || pool.network.cut(Some(access.sender.clone()), None, pool.world.now() + ms(500));
                (is_cas(access) && matches!(place, Place::Head { .. })).then(cut).is_some()
            })
            .await?;
            flip_head(pool, &arbiter, bucket);
            pool.start(Role::Mender);
            let repaired = async || header_on(pool, &arbiter, bucket).ok_or("the head stays damaged".into());
            pool.eventually(ms(3000), repaired).await?;
            done(pool.workload.call(&other.caller().ok_or("no second server")?, increment()).await)
        };
        futures::join!(first, second).1?;
        recovers(pool).await
    });
}

/// Of a key in the lone key's bucket.
pub const INCREMENT: Request = Request::Increment { key: 1, by: 1, min: 0, max: 100 };

/// The next writer sleeps between its swap on the arbiter and its copies.
fn pause_next_swapper(pool: &Rc<Pool>) -> impl Future<Output = Result<(), String>> + use<> {
    upon(pool, |pool, access, place| {
        let strikes = is_cas(access) && matches!(place, Place::Head { .. });
        strikes.then(|| access.sender.pause_until(pool.world.now() + ms(1500))).is_some()
    })
}

async fn increment_twice_when_active(pool: &Pool, server: &Node) -> Result<(), String> {
    all_active(pool).await?;
    pool.world.sleep(ms(100)).await;
    let caller = server.caller().ok_or("no second server")?;
    done(pool.workload.call(&caller, INCREMENT).await)?;
    done(pool.workload.call(&caller, INCREMENT).await)
}

/// An increment is on the arbiter alone when that disk is lost. The rebuilt arbiter gives its rank to another,
/// and the first writer sees what follows under the map from just before that arbiter voted again.
#[test]
fn a_writer_in_doubt_distrusts_an_arbiter_that_is_being_rebuilt() {
    let adjust = |recipe: &mut Recipe| (recipe.geometry.partitions, recipe.client.timeout) = (1, ms(5000));
    play_on(adjust, async |pool, caller| {
        let (world, other) = (&pool.world, pool.start(Role::Server));
        let (bucket, arbiter, followers) = lone_key(pool, &caller).await;
        let (lost, map) = (box_of(pool, bucket, arbiter), caller.server.map());
        let followers = followers.map(|replica| map.partitions[0][replica].box_id);
        let passes = || followers.map(|box_id| caller.server.lease(box_id).map(|lease| lease.pass));
        let (revoked, version) = (passes(), map.version);
        kill_all(pool, Role::Meta);
        let swapped = pause_next_swapper(pool);
        let rebuild = async {
            swapped.await?;
            world.sleep(ms(50)).await;
            lost.lose_power(world);
            lost.medium.replace(Medium::new(vec![0; pool.recipe.region_bytes as usize]));
            pool.auditor.one_lost.set(true);
            lost.boot(world);
            start_dogged_mender(pool, |config| config.patience = ms(1000));
            upon(pool, move |pool, access, place| {
                // One map has let the box in, and one has retired the old replica. This one activates the new.
                let strikes = place == Place::Label && pool.map().is_some_and(|it| it.version == version + 2);
                strikes.then(|| access.sender.pause_until(pool.world.now() + ms(800))).is_some()
            })
            .await?;
            while passes().iter().zip(revoked).any(|(&pass, old)| pass.is_none() || pass == old) {
                world.sleep(ms(1) / 100).await;
            }
            caller.process.pause_until(world.now() + ms(1500));
            increment_twice_when_active(pool, &other).await
        };
        futures::join!(pool.workload.call(&caller, INCREMENT), rebuild).1?;
        recovers(pool).await
    });
}

/// The same, but the arbiter's head is damaged, and is levelled along with two followers that have restarted.
#[test]
fn a_writer_in_doubt_distrusts_an_arbiter_that_was_levelled_while_active() {
    let adjust = |recipe: &mut Recipe| recipe.client.timeout = ms(5000);
    play_on(adjust, async |pool, caller| {
        let (world, other) = (&pool.world, pool.start(Role::Server));
        let (bucket, arbiter, followers) = lone_key(pool, &caller).await;
        kill_all(pool, Role::Meta);
        let swapped = pause_next_swapper(pool);
        let level = async {
            swapped.await?;
            flip_head(pool, &box_of(pool, bucket, arbiter), bucket);
            for model in followers.map(|replica| box_of(pool, bucket, replica)) {
                model.lose_power(world);
                model.boot(world);
            }
            start_dogged_mender(pool, |_| ());
            world.sleep(ms(500)).await;
            increment_twice_when_active(pool, &other).await
        };
        futures::join!(pool.workload.call(&caller, INCREMENT), level).1?;
        recovers(pool).await
    });
}

/// A repair makes an arbiter forget a state that only it had, and its rank goes to an increment. Before the next
/// round of stamps that box comes back with a disk from just before the damage.
#[test]
fn a_disk_from_before_a_repair_is_old() {
    play(async |pool, caller| {
        let (world, (bucket, arbiter, _)) = (&pool.world, lone_key(pool, &caller).await);
        let (target, image) = (box_of(pool, bucket, arbiter), Rc::new(Cell::new(Vec::new())));
        kill_all(pool, Role::Meta);
        tamper(&caller, bucket, arbiter, |header| header.state.rank.seq += 1).await;
        let slot = slot_on(pool, &target, bucket);
        flip_head(pool, &target, bucket);
        // Reports the damage.
        assert_eq!(caller.server.settle(bucket, Default::default()).await, Ok(()));
        start_dogged_mender(pool, |config| config.round_every = ms(5000));
        let taken = image.clone();
        upon(pool, move |_, access, place| {
            let zeroes = matches!((access.verb, place), (Verb::Cas { new: 0, .. }, Place::Head { .. }));
            zeroes.then(|| taken.set(access.target.medium.borrow().image())).is_some()
        })
        .await?;
        world.sleep(ms(500)).await;
        done(pool.workload.call(&caller, INCREMENT).await)?;
        kill_all(pool, Role::Mender);
        roll_back(pool, &target, image.take());
        target.medium.borrow_mut().flip(slot, 0);
        rejoins_and_counts_on(pool, &target, &caller).await
    });
}

/// A repair's swap wins and its answer is lost. Before it is tried again, that replica promises a view.
#[test]
fn a_repair_leaves_alone_a_replica_that_votes_again() {
    play(async |pool, caller| {
        let (world, (bucket, arbiter, [_, follower])) = (&pool.world, lone_key(pool, &caller).await);
        let target = box_of(pool, bucket, follower);
        kill_all(pool, Role::Meta);
        start_dogged_mender(pool, |config| config.patience = ms(500));
        world.sleep(ms(200)).await;
        flip_head(pool, &target, bucket);
        let repaired = upon(pool, |pool, access, place| {
            let strikes = matches!((access.verb, place), (Verb::Cas { expected: 0, .. }, Place::Head { .. }));
            if strikes {
                let slots = SERVER_SLOTS_START..access.target.greeting().lease_slots;
                slots.for_each(|slot| access.target.store(lease_address(slot), &[0; 8]));
                access.sender.pause_until(pool.world.now() + ms(300));
            }
            strikes
        });
        done(pool.workload.call(&caller, Request::Get { key: 0 }).await)?;
        repaired.await?;
        world.sleep(ms(100)).await;
        tamper(&caller, bucket, arbiter, |header| header.state.rank.seq += 1).await;
        tamper(&caller, bucket, follower, |header| header.promised.0 += 1).await;
        // The head is sound again, so the audit can watch over its promise.
        let flipped = pool.auditor.damaged.take();
        world.sleep(ms(600)).await;
        pool.auditor.damaged.replace(flipped);
        recovers(pool).await
    });
}

/// The abandoned view's arbiter lacks a large value, and the two boxes that have it are nearly full.
#[test]
fn a_view_change_needs_room_only_for_what_a_replica_lacks() {
    play(async |pool, caller| {
        let (bucket, arbiter, [lagging, promiser]) = lone_key(pool, &caller).await;
        let (world, deaf) = (&pool.world, box_of(pool, bucket, lagging));
        kill_all(pool, Role::Meta);
        let writer = pool.start(Role::Server);
        pool.network.cut(Some(writer.process.clone()), Some(deaf.process()), world.now() + ms(60_000));
        world.sleep(ms(1000)).await;
        let value = Bytes::from(vec![7; 8 * pool.plan.geometry.part_bytes()]);
        let writer = writer.caller().ok_or("no writer")?;
        assert_eq!(writer.server.put(pool.workload.name(0), value, None).await, Ok(()));
        tamper(&caller, bucket, promiser, |header| header.promised.0 += 1).await;
        world.sleep(ms(100)).await;
        for replica in [arbiter, promiser] {
            let mut spared = false;
            hog(pool, &caller, &box_of(pool, bucket, replica), |tier| {
                tier == Tier::Settle && !std::mem::replace(&mut spared, true)
            });
        }
        pool.start(Role::Mender);
        let rank = |replica| header_on(pool, &box_of(pool, bucket, replica), bucket).map(|it| it.state.rank);
        let level = || rank(lagging) == rank(arbiter) && rank(lagging) == rank(promiser);
        pool.eventually(ms(5000), async || level().then_some(()).ok_or("a replica lags for good".into()))
            .await
    });
}

/// Two flipped bits make an array that votes look free, just before a replica moves to its box.
#[test]
fn a_move_takes_no_array_that_the_map_names() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.geometry.partitions, recipe.geometry.arrays) = (4, 2, 4);
    };
    play_on(adjust, async |pool, caller| {
        let (map, boxes) = (caller.server.map(), &pool.network.boxes);
        kill_all(pool, Role::Meta);
        for key in 0..KEYS {
            done(put(pool, &caller, key).await)?;
        }
        let load = |&box_id: &usize| map.replicas_on(box_id).count();
        let (leaving, target) = ((0..4).max_by_key(load).unwrap(), (0..4).min_by_key(load).unwrap());
        let (model, word) = (boxes[target].clone(), pool.plan.array_word(0));
        let flipped = upon(pool, move |pool, _, _| {
            let drains = pool.map().is_some_and(|map| map.members().any(|(_, member)| member.draining));
            if drains {
                pool.auditor.damaged.borrow_mut().push(model.address.clone());
                model.store(word, &(model.word(word) >> 40 << 40).to_le_bytes());
            }
            drains
        });
        let wish = mender::admin::Request::Drain { address: boxes[leaving].address.clone() };
        super::map::ask(pool, wish).await.and(flipped.await)?;
        pool.world.sleep(ms(1000)).await;
        let shares = |map: &layout::Map| map.replicas_on(target).filter(|(_, it)| it.array == 0).count() > 1;
        if pool.auditor.shown.borrow().values().any(shares) {
            return Err("two partitions share an array".into());
        }
        recovers(pool).await
    });
}
