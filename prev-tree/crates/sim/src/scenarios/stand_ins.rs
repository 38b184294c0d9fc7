//! Whoever sweeps in place of meta must be as careful as meta, and must not be taken for it.

use client::Error;
use layout::Scratch;

use super::room::{adjust, fill};
use super::*;

fn insist_on_sweep(model: &ModelBox) {
    model.store(Scratch::of(model.greeting()).sweep_wanted, &replica::board::SWEEP_NEEDED.to_le_bytes());
}

/// Meta is dead, and while `act` runs the mender stands in again and again.
async fn amid_stand_ins<T>(pool: &Pool, act: impl Future<Output = T>) -> T {
    kill_all(pool, Role::Meta);
    let insist = async {
        loop {
            pool.network.boxes.iter().for_each(|model| insist_on_sweep(model));
            pool.world.sleep(ms(5)).await;
        }
    };
    let later = async {
        pool.world.sleep(ms(1000)).await;
        act.await
    };
    futures::future::select(std::pin::pin!(insist), std::pin::pin!(later)).await.factor_first().0
}

/// One sweep of the first box, by a server that does not wait for a mender.
async fn stand_in(pool: &Pool, caller: &Caller, marks_max: usize) -> Option<()> {
    let (node, address) = (caller.server.node(), &pool.network.boxes[0].address);
    let lease = node.era().lease(node.map().find(address)?)?.clone();
    let (host, watch, plan) = (&*node.context.host, &lease.link, &lease.plan);
    meta::StandIn { host, address, watch, plan, marks_max, patience: ms(40), defers: false }.run().await
}

/// The sweeps see room, but none of it comes to the puts.
#[test]
fn a_put_is_not_told_to_wait_for_a_stand_in() {
    // A less patient mender would revoke the server, and so free its segments.
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        recipe.mender.patience = ms(1000);
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        pool.network.boxes.iter().for_each(|model| hog(pool, &caller, model, |tier| tier > Tier::Put));
        let puts = async {
            let alone = caller.server.put("key", "x").await;
            let both = |update: &mut client::Update| ["a", "b"].iter().for_each(|key| update.put(key, "x"));
            [alone, caller.server.update(["a", "b"], both).await]
        };
        let outcomes = amid_stand_ins(pool, puts).await;
        require(outcomes == [Err(Error::Full); 2], &format!("the puts end as {outcomes:?}"))
    });
}

/// If the other boxes seemed empty, it would seem that the full one only lags.
#[test]
fn a_box_that_is_too_small_is_not_skipped_while_the_mender_stands_in() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        make_roomy(recipe, 5, 2);
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        fill(pool, &caller, "key").await?;
        let before = caller.server.stats().copies_skipped;
        let puts = async {
            for index in 0..10 {
                let _ = caller.server.put(format!("more{index}"), vec![0; 9000]).await;
            }
        };
        amid_stand_ins(pool, puts).await;
        require(caller.server.stats().copies_skipped == before, "a put has left a key with two copies")
    });
}

/// The box is shut just before the stand-in takes meta's slot, so its lease is not among those that are revoked.
#[test]
fn a_stand_in_leaves_a_box_alone_that_has_just_been_shut() {
    play_on_seeds(2, adjust, async |pool, caller| {
        [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        pool.world.sleep(ms(300)).await;
        let model = &pool.network.boxes[0];
        pool.anatomy(model).use_up_free_space();
        insist_on_sweep(model);
        let shuts = upon(pool, |pool, access, place| {
            let takes_slot = is_cas(access) && place.is_metas_lease();
            if takes_slot {
                access.target.store(Scratch::of(access.target.greeting()).shown, &[0; 8]);
                pool.anatomy(access.target).revoke_servers();
            }
            takes_slot
        });
        stand_in(pool, &caller, 1000).await;
        shuts.await?;
        require(pool.anatomy(model).segments().all(|it| it.free_bytes() == 0), "a shut box has been swept")
    });
}

/// Three servers keep sweeping one box, and each is paused at any point for long enough that another takes over.
/// The audit sees to it that no live byte is freed or overwritten.
#[test]
fn stand_ins_that_pause_and_overtake_each_other_free_nothing_live() {
    play_on_seeds(3, adjust, async |pool, caller| {
        kill_all(pool, Role::Meta);
        let (world, dice) = (&pool.world, &pool.world.dice);
        let sweepers = Vec::from_iter((0..3).map(|_| pool.start(Role::Server)));
        world.sleep(ms(200)).await;
        let sweeps = Rc::new(Cell::new(0));
        for node in &sweepers {
            let (pool, sweeps, sweeper) = (pool.clone(), sweeps.clone(), node.caller().ok_or("no server")?);
            let keep_sweeping = async move {
                loop {
                    insist_on_sweep(&pool.network.boxes[0]);
                    let has_swept =
                        stand_in(&pool, &sweeper, pool.world.dice.pick(&[3, 1000])).await.is_some();
                    sweeps.update(|sweeps| sweeps + usize::from(has_swept));
                    pool.world.sleep(ms(1)).await;
                }
            };
            world.spawn(&node.process, Box::pin(keep_sweeping));
        }
        let pauses = upon(pool, |pool, access, place| {
            let is_sweeping =
                matches!(place, Place::Head { .. } | Place::Holes { .. } | Place::SegmentWord { .. });
            let is_sweeper =
                pool.with_role(Role::Server)[1..].iter().any(|it| Rc::ptr_eq(&it.process, access.sender));
            if is_sweeping && is_sweeper && pool.world.dice.one_in(20) {
                access.sender.pause_until(pool.world.now() + ms(pool.world.dice.pick(&[20, 60, 200])));
            }
            false
        });
        drop(pauses);
        for _ in 0..600 {
            put(pool, &caller, dice.below(KEYS as usize) as Key).await;
            world.sleep(ms(5)).await;
        }
        sweepers.iter().for_each(|node| pool.kill(node));
        require(sweeps.get() >= 3, "hardly a sweep has ended")?;
        pool.start(Role::Meta);
        recovers(pool).await
    });
}
