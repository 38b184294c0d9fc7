//! Catching up, repair and the scrub, against writers and against each other.

use bytes::Bytes;

use super::*;
use crate::pool::Node;

/// A leader is cut off from the box that it is catching up, and deposed. Its successor lets that box vote,
/// and the box promises a view. The audit sees to it that the old leader does not override that promise.
fn deposed_while_catching_up(successor_sees_all: bool) {
    play_on(
        |recipe| (recipe.geometry.partitions, recipe.mender.wait_for_third) = (1, ms(10)),
        async move |pool, caller| {
            let (world, (bucket, primary, [_, follower])) = (&pool.world, lone_key(pool, &caller).await);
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
                let hidden = box_of(pool, bucket, primary).process();
                pool.network.cut(Some(successor.process.clone()), Some(hidden), world.now() + ms(1000));
            }
            all_active(pool).await?;
            pool.kill(&successor);
            world.sleep(ms(50)).await;
            // The bucket gets a view of the new generation.
            done(put(pool, &caller, 0).await)?;
            world.sleep(ms(10)).await;
            let (primary, followers) = roles(&caller, bucket).await;
            let follower = if primary == follower { followers[0] } else { follower };
            tamper(&caller, bucket, primary, |header| header.state.rank.seq += 1).await;
            tamper(&caller, bucket, follower, |header| header.promised = header.promised.next()).await;
            world.sleep(ms(1500)).await;
            kill_all(pool, Role::Mender);
            pool.start(Role::Mender);
            recovers(pool).await
        },
    );
}

#[test]
fn a_deposed_leader_overrides_no_promise() {
    deposed_while_catching_up(true);
}

#[test]
fn a_deposed_leader_overrides_no_promise_of_a_pair() {
    deposed_while_catching_up(false);
}

/// An increment is on the primary alone when that head is damaged, and its copies are held up. The repaired
/// primary must not give the same rank to a second increment.
#[test]
fn a_repair_outlasts_the_writes_that_the_damage_took() {
    play(async |pool, caller| {
        let (world, other) = (&pool.world, pool.start(Role::Server));
        let increment = || Request::Increment { key: 0, by: 1, min: 0, max: 100 };
        kill_all(pool, Role::Meta);
        done(pool.workload.call(&caller, increment()).await)?;
        let (bucket, _) = pool.plan.geometry.locate(&pool.workload.name(0));
        let primary = box_of(pool, bucket, first_primary(pool, bucket));
        let first = async {
            world.sleep(ms(50)).await;
            pool.workload.call(&caller, increment()).await
        };
        let second = async {
            world.sleep(ms(40)).await;
            kill_all(pool, Role::Mender);
            upon(pool, |pool, access, place| {
                let cut = || pool.network.cut(Some(access.sender.clone()), None, pool.world.now() + ms(500));
                (swaps_head(access, place)).then(cut).is_some()
            })
            .await?;
            spoil_head(pool, &primary, bucket);
            pool.start(Role::Mender);
            let repaired = async || header_on(pool, &primary, bucket).ok_or("the head stays damaged".into());
            pool.eventually(ms(3000), repaired).await?;
            done(pool.workload.call(&other.caller().ok_or("no second server")?, increment()).await)
        };
        futures::join!(first, second).1?;
        recovers(pool).await
    });
}

async fn increment_twice_when_active(pool: &Pool, server: &Node) -> Result<(), String> {
    all_active(pool).await?;
    pool.world.sleep(ms(100)).await;
    let caller = server.caller().ok_or("no second server")?;
    done(pool.workload.call(&caller, INCREMENT).await)?;
    done(pool.workload.call(&caller, INCREMENT).await)
}

/// An increment is on the primary alone when that disk is lost. Others follow on the rebuilt replica,
/// and the first writer sees them under the map from just before that replica was activated.
#[test]
fn a_writer_in_doubt_distrusts_a_primary_that_is_being_rebuilt() {
    let adjust = |recipe: &mut Recipe| (recipe.geometry.partitions, recipe.client.timeout) = (1, ms(5000));
    play_on(adjust, async |pool, caller| {
        let (world, other) = (&pool.world, pool.start(Role::Server));
        let (bucket, primary, followers) = lone_key(pool, &caller).await;
        let (lost, map) = (box_of(pool, bucket, primary), caller.server.node().map());
        let followers = followers.map(|replica| map.partitions[0].site(replica).expect("it exists").box_id);
        let passes =
            || followers.map(|box_id| caller.server.node().era().lease(box_id).map(|lease| lease.pass));
        let revoked = passes();
        kill_all(pool, Role::Meta);
        let swapped = pause_next_swapper(pool);
        let rebuild = async {
            swapped.await?;
            world.sleep(ms(50)).await;
            roll_back(pool, &lost, empty_disk(pool));
            lost.boot(world);
            start_dogged_mender(pool, |config| config.patience = ms(1000));
            upon(pool, move |pool, access, _| {
                let activates =
                    |next: Map| is_all_active(&next) && pool.map().is_some_and(|it| !is_all_active(&it));
                let strikes = map_written(access).is_some_and(activates);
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

/// The same, but the primary's head is damaged, and the two followers restart. If its slot still shows the increment,
/// the bucket may answer with an error.
#[test]
fn a_writer_in_doubt_distrusts_a_primary_that_was_repaired_during_a_rejoin() {
    let adjust =
        |recipe: &mut Recipe| (recipe.client.timeout, recipe.mender.wait_for_third) = (ms(5000), ms(10));
    for leaves_evidence in [false, true] {
        play_on(adjust, async move |pool, caller| {
            let (world, other) = (&pool.world, pool.start(Role::Server));
            let (bucket, primary, followers) = lone_key(pool, &caller).await;
            kill_all(pool, Role::Meta);
            let swapped = pause_next_swapper(pool);
            let rejoin = async {
                swapped.await?;
                let damage = if leaves_evidence { spoil_head } else { wipe_slot };
                damage(pool, &box_of(pool, bucket, primary), bucket);
                let followers = followers.map(|replica| box_of(pool, bucket, replica));
                restart(pool, &followers);
                followers.iter().for_each(|model| trust(pool, model));
                start_dogged_mender(pool, |config| config.scrub_rest = ms(100));
                world.sleep(ms(500)).await;
                if leaves_evidence {
                    let other = other.caller().ok_or("no second server")?;
                    return done_or_corrupt(pool.workload.call(&other, INCREMENT).await);
                }
                increment_twice_when_active(pool, &other).await
            };
            futures::join!(pool.workload.call(&caller, INCREMENT), rejoin).1?;
            if leaves_evidence { Ok(()) } else { recovers(pool).await }
        });
    }
}

/// The abandoned view's primary lacks a large value, and the two boxes that have it are nearly full.
#[test]
fn a_view_change_needs_room_only_for_what_a_replica_lacks() {
    play(async |pool, caller| {
        let (bucket, primary, [lagging, promiser]) = lone_key(pool, &caller).await;
        let (world, deaf) = (&pool.world, box_of(pool, bucket, lagging));
        kill_all(pool, Role::Meta);
        let writer = pool.start(Role::Server);
        pool.network.cut(Some(writer.process.clone()), Some(deaf.process()), world.now() + ms(60_000));
        world.sleep(ms(1000)).await;
        let value = Bytes::from(vec![7; 6 * pool.plan.geometry.part_bytes()]);
        let writer = writer.caller().ok_or("no writer")?;
        assert_eq!(writer.server.put(pool.workload.name(0), value).await, Ok(()));
        tamper(&caller, bucket, promiser, |header| header.promised = header.promised.next()).await;
        world.sleep(ms(100)).await;
        for replica in [primary, promiser] {
            let mut spared = false;
            hog(pool, &caller, &box_of(pool, bucket, replica), |tier| {
                tier == Tier::Settle && !std::mem::replace(&mut spared, true)
            });
        }
        pool.start(Role::Mender);
        let rank = |replica| header_on(pool, &box_of(pool, bucket, replica), bucket).map(|it| it.state.rank);
        let are_equal = || rank(lagging) == rank(primary) && rank(lagging) == rank(promiser);
        pool.eventually(ms(5000), async || are_equal().then_some(()).ok_or("a replica lags for good".into()))
            .await
    });
}
