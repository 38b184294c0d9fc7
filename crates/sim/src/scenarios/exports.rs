//! Exports beside transfers between accounts, whose balances always add up to zero.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use client::internal::ExportError;
use client::{Error, Server, Update};
use layout::ExportBoard;

use super::transactions::{SWAPS, another_server, begin_and_sleep, in_pairs, transfer};
use super::*;
use crate::pool::Node;

const ACCOUNTS: usize = 12;

fn few_buckets(recipe: &mut Recipe) {
    in_pairs(recipe);
    (recipe.geometry.buckets_per_partition, recipe.lease_slots, recipe.scratch_bytes) = (4, 32, 64 << 10);
    recipe.client.timeout = ms(2000);
}

fn number(text: &[u8]) -> i64 {
    String::from_utf8_lossy(text).parse().expect("a balance")
}

/// An account that is empty has no key, so keys come and go too.
async fn pay(server: &Server, from: usize, to: usize) -> Result<(), Error> {
    let keys = [from, to].map(|account| format!("account{account}"));
    let change = |keys: [String; 2]| {
        move |update: &mut Update| {
            for (key, amount) in keys.iter().zip([-1, 1]) {
                match update.get(key).map_or(0, |item| number(&item.value)) + amount {
                    0 => drop(update.delete(key)),
                    balance => update.put(key, balance.to_string()),
                }
            }
        }
    };
    server.update(keys.clone(), change(keys)).await
}

/// Starts a server that makes transfers until it is killed, and counts those that fail.
async fn start_payer(pool: &Rc<Pool>, failures: &Rc<Cell<u32>>) -> Result<Rc<Node>, String> {
    let (node, caller) = another_server(pool).await?;
    let (world, failures) = (pool.world.clone(), failures.clone());
    caller.server.node().context.host.clone().spawn(Box::pin(async move {
        loop {
            let from = world.dice.below(ACCOUNTS);
            let to = (from + world.dice.within(1..=ACCOUNTS - 1)) % ACCOUNTS;
            let has_failed = pay(&caller.server, from, to).await.is_err();
            failures.update(|count| count + u32::from(has_failed));
            world.sleep(ms(1)).await;
        }
    }));
    Ok(node)
}

/// An export in a process of its own.
struct Export {
    node: Rc<Node>,
    /// The sum of the balances that it holds.
    outcome: Rc<Cell<Option<Result<i64, ExportError>>>>,
}

impl Export {
    /// It falls asleep for `nap` at its first key.
    async fn begin(pool: &Rc<Pool>, nap: Duration) -> Result<Export, String> {
        let (node, caller) = another_server(pool).await?;
        let outcome = Rc::new(Cell::new(None));
        let (told, world) = (outcome.clone(), pool.world.clone());
        caller.server.node().context.host.clone().spawn(Box::pin(async move {
            let mut taken = Vec::new();
            let take = |key, item: client::Item| {
                if taken.is_empty() {
                    caller.process.pause_until(world.now() + nap);
                }
                taken.push((key, number(&item.value)));
                true
            };
            told.set(Some(caller.server.export(1, take).await.map(|selection| {
                let kept = (0..).zip(taken).filter(|(number, (key, _))| selection.keeps(*number, key));
                let mut keys = BTreeSet::new();
                kept.map(|(_, (key, balance))| (assert!(keys.insert(key), "a key comes twice"), balance).1)
                    .sum()
            })));
        }));
        Ok(Export { node, outcome })
    }

    /// It may have failed, but it may not be torn.
    async fn end(self, pool: &Pool) -> Result<Result<(), ExportError>, String> {
        let outcome = async || self.outcome.get().ok_or("an export never ends".into());
        let outcome = pool.eventually(ms(60_000), outcome).await?;
        pool.kill(&self.node);
        require(outcome.unwrap_or(0) == 0, &format!("an export adds up to {outcome:?}"))?;
        Ok(outcome.map(drop))
    }

    async fn succeeds(self, pool: &Pool) -> Result<(), String> {
        self.end(pool).await?.map_err(|error| error.to_string())
    }
}

fn board_word(model: &ModelBox, word: impl Fn(ExportBoard) -> u64) -> u64 {
    model.word(word(ExportBoard::of(model.greeting())))
}

#[test]
fn an_export_beside_transfers_adds_up_and_fails_no_call() {
    play_on(few_buckets, async |pool, _| {
        let failures = Rc::default();
        for _ in 0..3 {
            start_payer(pool, &failures).await?;
        }
        for _ in 0..5 {
            Export::begin(pool, ms(20)).await?.succeeds(pool).await?;
        }
        require(failures.get() == 0, "a transfer has failed")
    });
}

/// The coordinator may have looked for an export before it fell asleep. It wakes between two of the export's reads.
#[test]
fn an_export_is_not_torn_by_a_coordinator_that_began_before_it() {
    play_on(few_buckets, async |pool, caller| {
        kill_all(pool, Role::Mender);
        done(pool.workload.call(&caller, transfer(0, 1)).await)?;
        for nth in 1..=SWAPS {
            let coordinator = begin_and_sleep(pool, transfer(0, 1), nth, ms(150)).await?;
            Export::begin(pool, ms(250)).await?.succeeds(pool).await?;
            pool.kill(&coordinator);
        }
        // The worst moment is no swap: it has just found no notice, and its commit has yet to leave.
        let (node, coordinator) = another_server(pool).await?;
        let sleeper = node.process.clone();
        let asleep = upon(pool, move |pool, access, _| {
            let asks = access.verb.span().0 == ExportBoard::of(access.target.greeting()).notice;
            let strikes = asks && Rc::ptr_eq(access.sender, &sleeper);
            strikes.then(|| sleeper.pause_until(pool.world.now() + ms(150))).is_some()
        });
        let called = pool.clone();
        pool.workload.history.borrow_mut().excuse(coordinator.id);
        coordinator.server.node().context.host.clone().spawn(Box::pin(async move {
            _ = called.workload.call(&coordinator, transfer(0, 1)).await;
        }));
        asleep.await?;
        Export::begin(pool, ms(250)).await?.succeeds(pool).await
    });
}

/// Coordinators have removed them, or the boxes have restarted. So no transfer tells it anything.
#[test]
fn an_export_that_has_lost_its_notices_fails() {
    play_on(few_buckets, async |pool, caller| {
        let pay_round = async || {
            for account in 1..ACCOUNTS {
                let paid = async || pay(&caller.server, 0, account).await.map_err(|error| error.to_string());
                pool.eventually(ms(2000), paid).await?;
            }
            Ok::<_, String>(())
        };
        pay_round().await?;
        for restarts in [false, true] {
            let export = Export::begin(pool, ms(3000)).await?;
            pool.world.sleep(ms(200)).await;
            if restarts {
                restart(pool, &pool.network.boxes);
            } else {
                let remove =
                    |model: &Rc<ModelBox>| model.store(ExportBoard::of(model.greeting()).notice, &[0; 8]);
                pool.network.boxes.iter().for_each(remove);
            }
            pay_round().await?;
            let outcome = export.end(pool).await?;
            require(outcome == Err(ExportError::LostTrack), &format!("the export ends as {outcome:?}"))?;
        }
        Ok(())
    });
}

#[test]
fn an_export_outlives_the_loss_of_one_box() {
    play_on(few_buckets, async |pool, _| {
        start_payer(pool, &Rc::default()).await?;
        pool.world.sleep(ms(100)).await;
        let export = Export::begin(pool, ms(40)).await?;
        pool.world.sleep(ms(20)).await;
        pool.network.boxes[pool.world.dice.below(3)].lose_power(&pool.world);
        export.succeeds(pool).await
    });
}

#[test]
fn an_export_that_dies_in_its_hold_fails_no_call_and_leaves_nothing() {
    play_on(few_buckets, async |pool, _| {
        let failures = Rc::default();
        for _ in 0..3 {
            start_payer(pool, &failures).await?;
        }
        // Now and then one ends without a hold.
        let die_in_hold = async || {
            let export = Export::begin(pool, ms(20)).await?;
            let process = export.node.process.clone();
            let holds = upon(pool, move |pool, _, _| {
                let holds = pool.network.boxes.iter().all(|model| board_word(model, |board| board.hold) != 0);
                holds.then(|| process.pause_until(pool.world.now() + ms(60_000))).is_some()
            });
            let held = holds.await;
            pool.kill(&export.node);
            held
        };
        pool.eventually(ms(20_000), die_in_hold).await?;
        let is_gone =
            || pool.network.boxes.iter().filter(|it| board_word(it, |board| board.notice) != 0).count() < 2;
        pool.eventually(ms(5000), async || require(is_gone(), "the notices stay")).await?;
        Export::begin(pool, ms(0)).await?.succeeds(pool).await?;
        require(failures.get() == 0, "a transfer has failed")
    });
}

/// Coordinators and exports pause and die, boxes restart, replicas move, and the index doubles.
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
        let payers = RefCell::new(Vec::new());
        for _ in 0..3 {
            let payer = start_payer(pool, &Rc::default()).await?;
            payers.borrow_mut().push(payer);
        }
        for _ in 0..8 {
            let export = Export::begin(pool, dice.any_scale(ms(300))).await?;
            for _ in 0..4 {
                world.sleep(dice.any_scale(ms(40))).await;
                let (place, model) = (dice.below(3), dice.pick(&pool.network.boxes));
                let payer = payers.borrow()[place].clone();
                match dice.below(10) {
                    0..4 => payer.process.pause_until(world.now() + dice.any_scale(ms(400))),
                    4 | 5 => {
                        pool.kill(&payer);
                        let successor = start_payer(pool, &Rc::default()).await?;
                        payers.borrow_mut()[place] = successor;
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
            let has_succeeded = export.end(pool).await?.is_ok();
            counted.update(|count| count + u32::from(has_succeeded));
        }
        Ok(())
    });
    assert!(successes.get() > 0, "every export has failed");
}
