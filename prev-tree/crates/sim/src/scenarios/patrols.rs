//! Work that all menders share without a leader's orders: reaping and splitting. And a pool in which there is none.

use std::cell::RefCell;
use std::collections::BTreeMap;

use client::Expiry;

use super::*;
use crate::machine::Observer;
use crate::pool::Software;

/// How many verbs of one kind each node has sent.
struct Tally {
    pool: std::rc::Weak<Pool>,
    counts: fn(Verb, Place) -> bool,
    by_sender: RefCell<BTreeMap<String, usize>>,
}

impl Observer for Tally {
    fn before(&self, access: &Access) -> bool {
        let place = self.pool.upgrade().map(|pool| pool.anatomy(access.target).place(access.verb.span().0));
        if place.is_some_and(|place| (self.counts)(access.verb, place)) {
            *self.by_sender.borrow_mut().entry(access.sender.name.clone()).or_default() += 1;
        }
        false
    }
}

fn tally(pool: &Rc<Pool>, counts: fn(Verb, Place) -> bool) -> Rc<Tally> {
    let tally = Rc::new(Tally { pool: Rc::downgrade(pool), counts, by_sender: RefCell::default() });
    pool.network.add_observer(tally.clone());
    tally
}

fn reads_slots(verb: Verb, place: Place) -> bool {
    matches!((verb, place), (Verb::Read { length, .. }, Place::Head { .. }) if length > layout::SLOT_BYTES as u32)
}

fn many_buckets(recipe: &mut Recipe, partitions: u32, buckets: u32) {
    make_roomy(recipe, 3, partitions);
    recipe.geometry.buckets_per_partition = buckets;
    recipe.region_bytes += u64::from((partitions + 1) * buckets) * 36;
    recipe.wall_skew_ms = 0;
}

fn free_bytes(pool: &Pool) -> u64 {
    pool.anatomy(&pool.network.boxes[0]).segments().map(Segment::free_bytes).sum()
}

#[test]
fn a_standby_shares_the_reaping() {
    const HOLDS: u64 = 200;
    let adjust = |recipe: &mut Recipe| {
        many_buckets(recipe, 16, 64);
        (recipe.mender.scrub_bytes_per_s, recipe.mender.scrub_rest) = (100 << 10, ms(30));
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        pool.auditor.is_hasty.set(true);
        pool.start(Role::Mender);
        for index in 0..HOLDS {
            let hold = caller.server.put_expiring(format!("hold{index}"), "seat", Expiry::After(ms(300)));
            hold.await.map_err(|error| error.to_string())?;
        }
        let expired = |node: &Rc<crate::pool::Node>| match &*node.software.borrow() {
            Software::Mender(mender) => mender.report().expired,
            _ => 0,
        };
        // A put deletes the expired keys of its bucket too.
        let shares = || Vec::from_iter(pool.with_role(Role::Mender).iter().map(expired));
        pool.eventually(ms(10_000), async || {
            let model = &pool.network.boxes[0];
            let anatomy = pool.anatomy(model);
            let states = anatomy.slots().filter_map(|(it, slot)| anatomy.header(it, model.word(slot)));
            let left: usize = states.map(|header| header.state.entries.len()).sum();
            require(left == 0 && shares().iter().sum::<u64>() >= HOLDS / 2, "holds are left")
        })
        .await?;
        require(shares().iter().all(|&share| share > 0), &format!("the menders have reaped {:?}", shares()))
    });
}

/// Deleting a bucket's only key takes no space, so only the server's notice tells of it.
#[test]
fn a_quiet_pool_is_left_alone_until_a_key_is_deleted() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        (recipe.mender.scrub_rest, recipe.mender.quiet_rest) = (ms(30), ms(60_000));
        recipe.meta.quiet_sweep_every = ms(60_000);
    };
    play_on(adjust, async |pool, caller| {
        pool.auditor.is_hasty.set(true);
        caller.server.put("key", vec![7; 900]).await.map_err(|error| error.to_string())?;
        pool.world.sleep(ms(3000)).await;
        let (reads, free_before) = (tally(pool, reads_slots), free_bytes(pool));
        pool.world.sleep(ms(3000)).await;
        require(reads.by_sender.borrow().is_empty(), &format!("slots are read: {:?}", reads.by_sender))?;
        caller.server.delete("key").await.map_err(|error| error.to_string())?;
        pool.world.sleep(ms(1500)).await;
        require(free_bytes(pool) >= free_before + 900, "its space has not come back")?;
        require(reads.by_sender.borrow().keys().any(|name| name.starts_with("mender")), "the scrub sleeps on")
    });
}

fn rests_after(script: impl AsyncFnOnce(&Caller) + Clone + 'static) {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        (recipe.mender.scrub_rest, recipe.mender.quiet_rest) = (ms(30), ms(60_000));
        recipe.meta.quiet_sweep_every = ms(60_000);
    };
    play_on(adjust, async |pool, caller| {
        pool.auditor.is_hasty.set(true);
        script(&caller).await;
        pool.world.sleep(ms(8000)).await;
        let reads = tally(pool, reads_slots);
        pool.world.sleep(ms(3000)).await;
        require(reads.by_sender.borrow().is_empty(), &format!("slots are read: {:?}", reads.by_sender))
    });
}

#[test]
fn a_pool_rests_though_a_tag_has_many_keys_that_expire_tomorrow() {
    rests_after(async |caller| {
        for index in 0..8 {
            let put =
                caller.server.put_expiring(format!("{{cart}}{index}"), "x", Expiry::After(ms(86_400_000)));
            assert_eq!(put.await, Ok(()));
        }
    });
}

#[test]
fn a_pool_rests_though_a_writer_has_left_its_guard_on_an_empty_bucket() {
    rests_after(async |caller| {
        let guard = async |step: &replica::Step| {
            replica::register::look(step).await?;
            let plan = replica::register::plan(step)?;
            replica::register::advance(step, plan, Tier::Put, |state| state.guarded = true).await.map(drop)
        };
        in_steps(caller, Bucket::default(), guard).await;
    });
}

#[test]
fn a_pool_rests_though_updates_have_left_their_stamps() {
    rests_after(async |caller| {
        assert_eq!(caller.server.put("present", "x").await, Ok(()));
        for key in ["present", "absent"] {
            assert!(caller.server.update([key], |update| update.now()).await.is_ok());
        }
        // So long they still count.
        let context = &caller.server.node().context;
        context.host.sleep(context.timing.clock.tolerance).await;
    });
}

#[test]
fn after_a_power_loss_each_slot_is_read_once() {
    const SURVEYS: usize = 8;
    let adjust = |recipe: &mut Recipe| {
        many_buckets(recipe, 1, SURVEYS as u32 * 256);
        recipe.mender.range_buckets = 256;
    };
    play_on(adjust, async |pool, caller| {
        put_all(pool, &caller).await?;
        kill_all(pool, Role::Mender);
        restart(pool, &pool.network.boxes);
        let is_survey: fn(Verb, Place) -> bool =
            |verb, place| reads_slots(verb, place) && verb.span().1 == 256 * layout::SLOT_BYTES;
        let surveys = tally(pool, is_survey);
        start_dogged_mender(pool, |_| ());
        await_map(pool, "no box is let in", |map| !is_all_active(map)).await?;
        all_active(pool).await?;
        let count: usize = surveys.by_sender.borrow().values().sum();
        require(count == 3 * SURVEYS, &format!("{count} runs of slots have been read"))?;
        recovers(pool).await
    });
}

/// The cap makes the third replica's copying take many seconds.
#[test]
fn after_a_power_loss_two_replicas_do_not_wait_for_the_backlog_of_the_third() {
    let adjust = |recipe: &mut Recipe| {
        many_buckets(recipe, 1, 256);
        recipe.mender.range_buckets = 256;
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        pool.auditor.is_hasty.set(true);
        ask(pool, Wish::Pace { bytes_per_s: Some(30_000) }).await?;
        box_of(pool, Bucket::default(), Replica::C).lose_power(&pool.world);
        for index in 0..200 {
            caller.server.put(format!("key{index}"), vec![7; 900]).await.map_err(|it| it.to_string())?;
        }
        kill_all(pool, Role::Mender);
        restart(pool, &pool.network.boxes);
        start_dogged_mender(pool, |_| ());
        let active = |map: &Map| map.partitions[0].membership.active().len();
        await_map(pool, "no box is let in", |map| active(map) == 0).await?;
        await_map(pool, "two replicas wait for the third", |map| active(map) == 2).await?;
        pool.eventually(ms(20_000), async || all_active(pool).await).await
    });
}

/// A standby takes children to split, and dies with some of them unborn.
#[test]
fn the_leader_bears_the_children_that_a_dead_worker_had_taken() {
    let adjust = |recipe: &mut Recipe| {
        many_buckets(recipe, 1, 1536);
        recipe.region_bytes += 128 << 10;
        recipe.mix.keys = 64;
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        for key in 0..64 {
            done(put(pool, &caller, key).await)?;
        }
        kill_all(pool, Role::Mender);
        start_dogged_mender(pool, |config| (config.levels_max, config.occupied_share_max) = (1, -1.0));
        pool.world.sleep(ms(5)).await;
        let standby = start_dogged_mender(pool, |_| ());
        upon(pool, {
            let name = standby.process.name.clone();
            move |pool, access, place| {
                let strikes = access.sender.name == name && swaps_head(access, place);
                strikes.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
            }
        })
        .await?;
        pool.kill(&standby);
        let has_doubled = |map: Map| map.level() == 1 && !map.partitions[0].growth.is_splitting();
        pool.eventually(ms(20_000), async || {
            require(pool.map().is_some_and(has_doubled), "the index does not double")
        })
        .await?;
        for key in 0..64 {
            done(get(pool, &caller, key).await)?;
        }
        recovers(pool).await
    });
}

/// The cap keeps a worker waiting between reading some slots and acting on them. Meanwhile their records are freed.
#[test]
fn a_worker_follows_no_pointer_from_before_a_grace() {
    play_on(
        |recipe| make_roomy(recipe, 3, 1),
        async |pool, caller| {
            ask(pool, Wish::Pace { bytes_per_s: Some(16 << 10) }).await?;
            pool.network.boxes[0].lose_power(&pool.world);
            let write_all = async || {
                for index in 0..24 {
                    caller
                        .server
                        .put(format!("key{index}"), vec![7; 900])
                        .await
                        .map_err(|error| error.to_string())?;
                }
                Ok::<(), String>(())
            };
            pool.auditor.is_hasty.set(true);
            write_all().await?;
            pool.network.boxes[0].boot(&pool.world);
            await_map(pool, "the box is not let in", |map| !is_all_active(map)).await?;
            pool.world.sleep(ms(1000)).await;
            let has_strayed = Rc::new(Cell::new(false));
            let strays = has_strayed.clone();
            drop(upon(pool, move |pool, access, place| {
                let (Verb::Read { address, .. }, Place::Heap { segment, .. }) = (access.verb, place) else {
                    return false;
                };
                let word = Segment::from_word(access.target.word(pool.plan.segment_word(segment)));
                let is_free =
                    pool.anatomy(access.target).holes(segment, word).iter().any(|it| it.contains(&address));
                strays.update(|has| has || (is_free && is_from(access, Role::Mender)));
                false
            }));
            write_all().await?;
            pool.eventually(ms(10_000), async || all_active(pool).await).await?;
            require(!has_strayed.get(), "a worker has read bytes that were freed")
        },
    );
}
