//! Exports, each of which must be the pool at one instant of its run.

mod hardships;
mod open_writes;
mod traffic;

use std::cell::RefCell;
use std::time::Duration;

use client::internal::ExportError;
use client::{Expiry, Update};
use fabric::Time;
use layout::{Notice, Scratch};
use protocol::cut::Phase;

use self::traffic::{ACCOUNTS, Contents, Traffic, number, pay};
use super::transactions::{SWAPS, another_server, begin_and_sleep, in_pairs, transfer};
use super::*;
use crate::pool::Node;

fn few_buckets(recipe: &mut Recipe) {
    in_pairs(recipe);
    (recipe.geometry.buckets_per_partition, recipe.lease_slots, recipe.scratch_bytes) = (4, 32, 64 << 10);
    recipe.client.timeout = ms(2000);
}

type Ending = (Result<Contents, ExportError>, Time);

/// An export in a process of its own.
struct Export {
    node: Rc<Node>,
    began: Time,
    has_begun_to_read: Rc<Cell<bool>>,
    ending: Rc<RefCell<Option<Ending>>>,
}

impl Export {
    /// It falls asleep for `nap` at its first key.
    async fn begin(pool: &Rc<Pool>, nap: Duration) -> Result<Export, String> {
        Export::dawdle(pool, nap, Duration::ZERO).await
    }

    /// It also falls asleep for `later_naps` at each further key.
    async fn dawdle(pool: &Rc<Pool>, nap: Duration, later_naps: Duration) -> Result<Export, String> {
        let (node, caller) = another_server(pool).await?;
        let export =
            Export { node, began: pool.world.now(), has_begun_to_read: Rc::default(), ending: Rc::default() };
        let (reads, ending, world) =
            (export.has_begun_to_read.clone(), export.ending.clone(), pool.world.clone());
        caller.server.node().context.host.clone().spawn(Box::pin(async move {
            let mut contents = Contents::new();
            let take = |key: bytes::Bytes, item: client::Item| {
                caller.process.pause_until(world.now() + if reads.replace(true) { later_naps } else { nap });
                let earlier = contents.insert(String::from_utf8_lossy(&key).into(), number(&item.value));
                assert!(earlier.is_none(), "a key comes twice");
                true
            };
            let outcome = caller.server.export(1, take).await;
            ending.replace(Some((outcome.map(|()| contents), world.now())));
        }));
        Ok(export)
    }

    /// The same, but it returns when the export has fallen asleep.
    async fn asleep(pool: &Rc<Pool>, nap: Duration) -> Result<Export, String> {
        let export = Export::begin(pool, nap).await?;
        pool.eventually(ms(5000), async || {
            require(export.has_begun_to_read.get(), "an export reads nothing")
        })
        .await?;
        Ok(export)
    }

    /// It may have failed, but it may not be wrong.
    async fn end(self, pool: &Pool, traffic: &Traffic) -> Result<Result<Contents, ExportError>, String> {
        let ending = async || self.ending.take().ok_or("an export never ends".into());
        let (outcome, ended) = pool.eventually(ms(60_000), ending).await?;
        pool.kill(&self.node);
        outcome.iter().try_for_each(|contents| traffic.judge(contents, self.began, ended))?;
        Ok(outcome)
    }

    async fn succeeds(self, pool: &Pool, traffic: &Traffic) -> Result<Contents, String> {
        self.end(pool, traffic).await?.map_err(|error| error.to_string())
    }
}

fn notice_address(model: &ModelBox) -> u64 {
    Scratch::of(model.greeting()).notice
}

fn phase_on(model: &ModelBox) -> Option<Phase> {
    Notice(model.word(notice_address(model))).cut().map(|(_, phase)| phase)
}

async fn nothing_stays(pool: &Pool, caller: &Caller) -> Result<(), String> {
    let is_gone = async || {
        require(pool.network.boxes.iter().all(|model| phase_on(model).is_none()), "a notice stays")?;
        let (node, map) = (caller.server.node(), caller.server.node().map());
        for (partition, _) in map.each_partition() {
            for bucket in (0..map.buckets(partition)).map(|index| Bucket { partition, index }) {
                let read = async |step: &replica::Step| replica::register::read_state(step).await;
                let retry = replica::Retry::new(node, bucket, node.context.host.now() + ms(2000));
                let (_, state) = retry.run(read).await.map_err(|error| format!("{error:?}"))?;
                require(state.entries.iter().all(|it| it.kept_for().is_none()), "a kept entry stays")?;
            }
        }
        Ok(())
    };
    pool.eventually(ms(10_000), is_gone).await
}

fn said<T>(outcome: Result<T, client::Error>) -> Result<T, String> {
    outcome.map_err(|error| error.to_string())
}

#[test]
fn an_export_beside_writes_and_transfers_is_of_one_instant_and_fails_no_call() {
    play_on(few_buckets, async |pool, caller| {
        let (traffic, nodes) = Traffic::start_all(pool).await?;
        for _ in 0..5 {
            Export::begin(pool, ms(20)).await?.succeeds(pool, &traffic).await?;
        }
        require(traffic.failures.get() == 0, "a call has failed")?;
        nodes.iter().for_each(|node| pool.kill(node));
        nothing_stays(pool, &caller).await
    });
}

/// The coordinator sleeps through the cut, and wakes between two of the export's reads.
#[test]
fn an_export_is_not_torn_by_a_coordinator_that_began_before_it() {
    play_on(few_buckets, async |pool, caller| {
        kill_all(pool, Role::Mender);
        done(pool.workload.call(&caller, transfer(0, 1)).await)?;
        for nth in 1..=SWAPS {
            for nap in [ms(150), ms(450), ms(1000)] {
                let coordinator = begin_and_sleep(pool, transfer(0, 1), nth, nap).await?;
                let contents =
                    Export::begin(pool, ms(250)).await?.succeeds(pool, &Traffic::default()).await?;
                require(
                    contents.len() == 2 && contents.values().sum::<i64>() == 0,
                    &format!("{contents:?}"),
                )?;
                pool.kill(&coordinator);
            }
        }
        Ok(())
    });
}

/// It has just been shown that the cut is yet to come. Others write after the cut, and read its key, before it wakes.
#[test]
fn a_write_that_is_held_up_across_the_cut_does_not_land_before_it() {
    play_on_seeds(24, few_buckets, async |pool, _| {
        let (traffic, nodes) = Traffic::start_all(pool).await?;
        for round in 0..8 {
            // The grace waits for the lease of one that is dead.
            pool.kill(&another_server(pool).await?.0);
            let (sleeper, looks) = (nodes[2].process.clone(), Cell::new(0));
            let asleep = upon(pool, move |pool, access, _| {
                let is_look = access.verb.span() == (notice_address(access.target), 8);
                looks.update(|looks| looks + usize::from(is_look && Rc::ptr_eq(access.sender, &sleeper)));
                (looks.get() == 6 + round).then(|| sleeper.pause_until(pool.world.now() + ms(420))).is_some()
            });
            let export = Export::begin(pool, ms(300)).await?;
            asleep.await?;
            export.succeeds(pool, &traffic).await?;
        }
        Ok(())
    });
}

/// All of it happens while the export sleeps, and the index doubles too.
#[test]
fn an_export_holds_what_is_deleted_or_expires_after_its_cut_and_nothing_that_is_added() {
    let adjust = |recipe: &mut Recipe| {
        few_buckets(recipe);
        recipe.geometry.buckets_per_partition = 8;
        (recipe.client.timing.export_patience, recipe.mender.timing.export_patience) = (ms(6000), ms(6000));
        (recipe.mender.levels_max, recipe.mender.occupied_share_max) = (1, 2.0);
    };
    play_on(adjust, async |pool, caller| {
        let (server, names) = (&caller.server, Vec::from_iter((0..24).map(|it| format!("key{it}"))));
        for (place, key) in names.iter().enumerate() {
            let expiry = if place % 4 == 0 { Expiry::After(ms(3000)) } else { Expiry::Never };
            said(server.put_expiring(key.clone(), "1", expiry).await)?;
        }
        let export = Export::asleep(pool, ms(5000)).await?;
        for (place, key) in names.iter().enumerate() {
            match place % 4 {
                1 => said(server.delete(key.clone()).await.map(drop))?,
                2 => said(server.put(key.clone(), "2").await)?,
                3 => said(server.put(format!("new{place}"), "2").await)?,
                _ => {}
            }
        }
        let has_doubled = async || {
            server.node().era().leases().for_each(|lease| lease.ask_for_level(1));
            require(server.node().map().level() == 1, "the index does not double")
        };
        pool.eventually(ms(3000), has_doubled).await?;
        let contents = export.succeeds(pool, &Traffic::default()).await?;
        require(contents == names.into_iter().map(|key| (key, 1)).collect(), &format!("{contents:?}"))?;
        nothing_stays(pool, &caller).await
    });
}

/// The write goes through, and only the export fails.
#[test]
fn an_export_gives_way_to_a_write_whose_record_cannot_hold_the_old_keys_too() {
    play_on(few_buckets, async |pool, caller| {
        let count = pool.plan.geometry.entries_max().min(client::TAG_KEYS_MAX) * 2 / 3;
        let fill = async || {
            let keys = Vec::from_iter((0..count).map(|it| format!("{{crowd}}{it}")));
            let named = keys.clone();
            let change = move |update: &mut Update| keys.iter().for_each(|key| update.put(key, "1"));
            said(caller.server.update(named, change).await)
        };
        require(2 * count > pool.plan.geometry.record_entries_max(), "a record is too large for this")?;
        fill().await?;
        let export = Export::asleep(pool, ms(400)).await?;
        fill().await?;
        let outcome = export.end(pool, &Traffic::default()).await?;
        require(outcome == Err(ExportError::Overflowed), &format!("the export ends as {outcome:?}"))
    });
}

#[test]
fn an_export_gives_way_when_what_is_kept_for_it_fills_the_pool() {
    let adjust = |recipe: &mut Recipe| {
        few_buckets(recipe);
        recipe.geometry.buckets_per_partition = 64;
    };
    play_on(adjust, async |pool, caller| {
        let put = async |place: usize| said(caller.server.put(format!("key{place}"), "0".repeat(2000)).await);
        let put_all = async || {
            for place in 0..130 {
                pool.eventually(ms(10_000), async || put(place).await).await?;
            }
            Ok::<_, String>(())
        };
        put_all().await?;
        let export = Export::dawdle(pool, ms(200), ms(200)).await?;
        pool.eventually(ms(5000), async || require(export.has_begun_to_read.get(), "it reads nothing"))
            .await?;
        put_all().await?;
        let outcome = export.end(pool, &Traffic::default()).await?.map(drop);
        require(outcome == Err(ExportError::NoRoom), &format!("the export ends as {outcome:?}"))?;
        nothing_stays(pool, &caller).await
    });
}

/// Other nodes have taken it for dead, or the boxes have restarted. So no write keeps anything for it.
#[test]
fn an_export_that_has_lost_its_notices_fails() {
    play_on(few_buckets, async |pool, caller| {
        let pay_round = async || {
            for account in 1..ACCOUNTS {
                pool.eventually(ms(2000), async || said(pay(&caller.server, 0, account).await)).await?;
            }
            Ok::<_, String>(())
        };
        pay_round().await?;
        for restarts in [false, true] {
            let export = Export::asleep(pool, ms(5000)).await?;
            if restarts {
                restart(pool, &pool.network.boxes);
            } else {
                pool.world.sleep(ms(2000)).await;
            }
            pay_round().await?;
            let outcome = export.end(pool, &Traffic::default()).await?;
            require(outcome == Err(ExportError::LostTrack), &format!("the export ends as {outcome:?}"))?;
        }
        Ok(())
    });
}

#[test]
fn an_export_outlives_the_loss_of_one_box_and_needs_only_two() {
    play_on(few_buckets, async |pool, _| {
        let (traffic, _) = Traffic::start_all(pool).await?;
        pool.world.sleep(ms(100)).await;
        let export = Export::asleep(pool, ms(40)).await?;
        pool.network.boxes[pool.world.dice.below(3)].lose_power(&pool.world);
        export.succeeds(pool, &traffic).await?;
        Export::begin(pool, ms(40)).await?.succeeds(pool, &traffic).await.map(drop)
    });
}

async fn export_dies_in(pool: &Rc<Pool>, phase: Phase) -> Result<(), String> {
    let export = Export::begin(pool, ms(20)).await?;
    let process = export.node.process.clone();
    let is_there = upon(pool, move |pool, _, _| {
        let is_there = pool.network.boxes.iter().all(|model| phase_on(model) == Some(phase));
        is_there.then(|| process.pause_until(pool.world.now() + ms(60_000))).is_some()
    });
    is_there.await?;
    pool.kill(&export.node);
    pool.world.sleep(ms(100)).await;
    Ok(())
}

#[test]
fn an_export_that_dies_in_any_phase_fails_no_transfer() {
    play_on(few_buckets, async |pool, _| {
        let traffic = Rc::new(Traffic::default());
        for _ in 0..3 {
            traffic.start_payer(pool).await?;
        }
        for phase in [Phase::Announced, Phase::Closing, Phase::Made] {
            export_dies_in(pool, phase).await?;
            let is_gone = || pool.network.boxes.iter().all(|model| phase_on(model).is_none());
            pool.eventually(ms(5000), async || require(is_gone(), "the notices stay")).await?;
        }
        Export::begin(pool, ms(0)).await?.succeeds(pool, &traffic).await?;
        require(traffic.failures.get() == 0, &format!("{} transfers have failed", traffic.failures.get()))
    });
}

#[test]
fn an_export_that_dies_in_any_phase_holds_no_call_for_long_and_leaves_nothing() {
    play_on(few_buckets, async |pool, caller| {
        let traffic = Rc::new(Traffic::default());
        let writer = traffic.start_writer(pool).await?;
        for phase in [Phase::Announced, Phase::Closing, Phase::Made] {
            export_dies_in(pool, phase).await?;
            nothing_stays(pool, &caller).await?;
        }
        let longest = traffic.longest_call.get();
        require(
            traffic.failures.get() == 0 && longest <= ms(100),
            &format!("a call fails, or takes {longest:?}"),
        )?;
        Export::begin(pool, ms(0)).await?.succeeds(pool, &traffic).await?;
        pool.kill(&writer);
        Ok(())
    });
}

/// Servers and exports pause and die, boxes restart, replicas move, and the index doubles.
#[test]
fn no_fault_tears_an_export() {
    let adjust = |recipe: &mut Recipe| {
        few_buckets(recipe);
        (recipe.boxes, recipe.geometry.buckets_per_partition) = (4, 1);
        (recipe.mender.levels_max, recipe.mender.rebuild_after) = (3, ms(150));
    };
    let successes = Rc::new(Cell::new(0));
    let counted = successes.clone();
    play_on(adjust, async move |pool, _| {
        let (world, dice) = (&pool.world, &pool.world.dice);
        let (traffic, mut nodes) = Traffic::start_all(pool).await?;
        for _ in 0..8 {
            let export = Export::begin(pool, dice.any_scale(ms(300))).await?;
            for _ in 0..4 {
                world.sleep(dice.any_scale(ms(200))).await;
                let (place, model) = (dice.below(nodes.len()), dice.pick(&pool.network.boxes));
                match dice.below(10) {
                    0..4 => nodes[place].process.pause_until(world.now() + dice.any_scale(ms(400))),
                    4 | 5 => {
                        pool.kill(&nodes[place]);
                        nodes[place] = traffic.start_nth(pool, place).await?;
                    }
                    6 => export.node.process.pause_until(world.now() + dice.any_scale(ms(1000))),
                    7 => model.process().pause_until(world.now() + dice.any_scale(ms(400))),
                    _ => {
                        model.lose_power(world);
                        world.sleep(dice.any_scale(ms(400))).await;
                        model.boot(world);
                    }
                }
            }
            let has_succeeded = export.end(pool, &traffic).await?.is_ok();
            counted.update(|count| count + u32::from(has_succeeded));
        }
        Ok(())
    });
    assert!(successes.get() > 0, "every export has failed");
}

/// The bucket keeps the absence of a key that has come since the cut. The audit allows no quarantine for one bit.
#[test]
fn a_flipped_bit_is_undone_beside_what_is_kept_for_an_export() {
    play_on(few_buckets, async |pool, caller| {
        pool.network.add_observer(Rc::new(crate::audit::QuarantineAudit::new(pool.auditor.clone())));
        said(caller.server.put("old", "1").await)?;
        let export = Export::asleep(pool, ms(400)).await?;
        said(caller.server.put("new", "1").await)?;
        pool.world.sleep(ms(10)).await;
        let (model, bucket) = (&pool.network.boxes[0], pool.plan.geometry.locate(b"new").0);
        let slot = slot_on(pool, model, bucket);
        let head = model.word(slot);
        model.damage(slot, head ^ 1);
        report_damage(model, bucket);
        pool.eventually(ms(300), async || require(model.word(slot) == head, "the bit is not flipped back"))
            .await?;
        export.succeeds(pool, &Traffic::default()).await.map(drop)
    });
}
