//! Transactions across tags: coordinators that die or sleep at each step, and rivals.

use client::internal::{Apart, Leg};
use client::{Error, Update};
use futures::future::join_all;
use history::{Change, Reply, Value};
use layout::{State, intent_on};
use replica::split::{Split, bear, freeze, shed};

use super::growth::{first_key_in, leave_a_child_unborn, one_partition_of_many_keys};
use super::salvage::salvage;
use super::*;
use crate::machine::Clock;
use crate::run::has_no_transaction_left;

/// A transaction on two keys swaps this many heads, with its tidying up.
pub const SWAPS: usize = 15;

/// Each key has a tag of its own, and each two in a row are a group.
pub fn in_pairs(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 2);
    (recipe.mix.keys_per_tag, recipe.mix.tags_per_group) = (1, 2);
    recipe.mender.scrub_rest = ms(30);
}

pub fn transfer(from: Key, to: Key) -> Request {
    Request::Update { changes: vec![(from, Change::Add(-7)), (to, Change::Add(7))] }
}

pub async fn another_server(pool: &Rc<Pool>) -> Result<(Rc<crate::pool::Node>, Caller), String> {
    let node = pool.start(Role::Server);
    let caller =
        pool.eventually(ms(1000), async || node.caller().ok_or("a server has not connected".into())).await?;
    Ok((node, caller))
}

/// Puts `keys` as a gateway does with a pipeline's writes. Says of each whether it has certainly taken effect.
pub async fn put_jointly(server: client::Server, keys: Vec<String>) -> Result<Vec<bool>, Apart> {
    let leg = |key: String| Leg {
        keys: vec![key.clone().into()],
        reads_values: false,
        change: Box::new(move |update| {
            update.put(&key, "");
            Some(())
        }),
    };
    let legs = keys.into_iter().map(leg).collect();
    server.update_jointly(legs, false, |_| true).await.map(|(_, are_applied)| are_applied)
}

/// A new server begins `request`, and falls asleep for `nap` at its `nth` swap of a head. Returns that server.
pub async fn begin_and_sleep(
    pool: &Rc<Pool>,
    request: Request,
    nth: usize,
    nap: std::time::Duration,
) -> Result<Rc<crate::pool::Node>, String> {
    let (node, caller) = another_server(pool).await?;
    let (sleeper, swaps) = (node.process.clone(), Cell::new(0));
    let asleep = upon(pool, move |pool, access, place| {
        swaps.update(|swaps| {
            swaps + usize::from(Rc::ptr_eq(access.sender, &sleeper) && swaps_head(access, place))
        });
        (swaps.get() == nth).then(|| sleeper.pause_until(pool.world.now() + nap)).is_some()
    });
    let (called, id) = (pool.clone(), caller.id);
    caller
        .server
        .node()
        .context
        .host
        .clone()
        .spawn(Box::pin(async move { _ = called.workload.call(&caller, request).await }));
    // Each of its five writes may leave out one copy, and it then ends without a nap.
    asleep.await.or_else(|complaint| require(nth > SWAPS - 5, &complaint))?;
    pool.workload.history.borrow_mut().excuse(id);
    pool.world.sleep(ms(2)).await;
    Ok(node)
}

async fn is_tidied_up(pool: &Pool) -> Result<(), String> {
    pool.eventually(ms(5000), async || has_no_transaction_left(pool)).await
}

#[test]
fn a_coordinator_that_dies_at_any_point_blocks_no_key() {
    play_on(in_pairs, async |pool, caller| {
        kill_all(pool, Role::Mender);
        for nth in 1..=SWAPS {
            let coordinator = begin_and_sleep(pool, transfer(0, 1), nth, ms(1000)).await?;
            pool.kill(&coordinator);
            for request in [Request::Get { key: 1 }, Request::Get { key: 0 }, transfer(1, 0)] {
                done(pool.workload.call(&caller, request).await)?;
            }
            done(pool.workload.call(&caller, pool.recipe.mix.audit(0)).await)?;
        }
        Ok(())
    });
}

#[test]
fn the_mender_tidies_up_what_nobody_meets() {
    play_on(in_pairs, async |pool, caller| {
        let mut left_something = 0;
        for nth in 1..=SWAPS {
            let coordinator = begin_and_sleep(pool, transfer(0, 1), nth, ms(1000)).await?;
            pool.kill(&coordinator);
            left_something += usize::from(has_no_transaction_left(pool).is_err());
            is_tidied_up(pool).await?;
            done(pool.workload.call(&caller, pool.recipe.mix.audit(0)).await)?;
        }
        require(left_something >= SWAPS / 2, "hardly any coordinator has left anything")?;
        recovers(pool).await
    });
}

#[test]
fn a_scan_shows_both_halves_of_a_dead_coordinators_transaction_or_neither() {
    play_on(in_pairs, async |pool, caller| {
        kill_all(pool, Role::Mender);
        for nth in 1..=SWAPS {
            let coordinator = begin_and_sleep(pool, transfer(0, 1), nth, ms(1000)).await?;
            pool.kill(&coordinator);
            let (mut cursor, mut sum) = (None, 0);
            while cursor != Some(0) {
                let page = caller.server.scan_items(cursor.unwrap_or(0), 100).await;
                let (next, items) = page.map_err(|error| error.to_string())?;
                for (_, item) in items {
                    sum += String::from_utf8_lossy(&item.value).parse::<i64>().map_err(|_| "no number")?;
                }
                cursor = Some(next);
            }
            require(sum == 0, &format!("a scan after {nth} swaps adds up to {sum}"))?;
        }
        Ok(())
    });
}

/// The transaction has seen the key alive, and gives it a value for good. Nobody may see it gone before that.
#[test]
fn a_key_that_has_an_intent_does_not_expire_past_it() {
    let adjust = |recipe: &mut Recipe| {
        in_pairs(recipe);
        (recipe.wall_skew_ms, recipe.client.timeout) = (0, ms(3000));
    };
    play_on(adjust, async |pool, caller| {
        for nth in 4..=7 {
            let expires_at_ms = Some(Clock::TRUE.unix_ms(pool.world.now() + ms(400)));
            let value = pool.workload.fresh_value();
            done(pool.workload.call(&caller, Request::Put { key: 1, value, expires_at_ms }).await)?;
            let changes = vec![(0, Change::Add(1)), (1, Change::Keep)];
            begin_and_sleep(pool, Request::Update { changes }, nth, ms(800)).await?;
            pool.world.sleep(ms(600)).await;
            // The mender has come by. Once the key is gone, the transaction can no longer come before that.
            for key in [1, 0] {
                done(get(pool, &caller, key).await)?;
            }
            pool.world.sleep(ms(600)).await;
            done(get(pool, &caller, 0).await)?;
        }
        Ok(())
    });
}

/// Its intents are in, but one of its keys is aborted and changed before it reads the other.
#[test]
fn a_snapshot_that_is_aborted_begins_again() {
    play_on_seeds(20, in_pairs, async |pool, caller| {
        let (reader, reads) = another_server(pool).await?;
        let napper = reader.process.clone();
        drop(upon(pool, move |pool, access, place| {
            if Rc::ptr_eq(access.sender, &napper) && swaps_head(access, place) && pool.world.dice.one_in(6) {
                napper.pause_until(pool.world.now() + ms(150));
            }
            false
        }));
        let end = pool.world.now() + ms(1500);
        let keep_calling = async |caller: &Caller, request: Request| {
            while pool.world.now() < end {
                pool.workload.call(caller, request.clone()).await;
                pool.workload.history.borrow_mut().calls.iter_mut().for_each(|call| call.deadline_ns = None);
            }
        };
        futures::join!(keep_calling(&caller, transfer(0, 1)), keep_calling(&reads, pool.recipe.mix.audit(0)));
        Ok(())
    });
}

/// Transactions on three of four keys wait for each other in circles, and plain increments keep one key hot.
#[test]
fn with_no_fault_all_rivals_get_through() {
    let adjust = |recipe: &mut Recipe| {
        in_pairs(recipe);
        recipe.mix.tags_per_group = 4;
        (recipe.lease_slots, recipe.client.timeout) = (24, ms(5000));
    };
    play_on(adjust, async |pool, _| {
        let rival = async |number: Key| {
            let (_, caller) = another_server(pool).await?;
            for turn in 0..8 {
                let changes = (0..3).map(|key| ((number + turn + key) % 4, Change::Add(1))).collect();
                done(pool.workload.call(&caller, Request::Update { changes }).await)?;
                done(
                    pool.workload
                        .call(&caller, Request::Increment { key: 3, by: 1, min: 0, max: 1000 })
                        .await,
                )?;
            }
            Ok::<_, String>(caller)
        };
        let callers = join_all((0..6).map(rival)).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let Outcome::Done(Reply::Read(items)) =
            pool.workload.call(&callers[0], pool.recipe.mix.audit(0)).await
        else {
            return Err("the audit fails".into());
        };
        let number = |item: &history::Item| if let Value::Number(number) = item.value { number } else { 0 };
        require(items.iter().flatten().map(number).sum::<i64>() == 6 * 8 * 4, "an increment is missing")?;
        pool.world.sleep(ms(100)).await;
        has_no_transaction_left(pool)
    });
}

#[test]
fn a_full_pool_deletes_across_tags_and_refuses_a_put_whole() {
    play_on(in_pairs, async |pool, caller| {
        let server = &caller.server;
        for key in ["cart", "hold"] {
            assert_eq!(server.put(key, "1").await, Ok(()));
        }
        pool.world.sleep(ms(200)).await;
        [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        let (_, holder) = another_server(pool).await?;
        pool.network.boxes.iter().for_each(|model| hog(pool, &holder, model, |tier| tier != Tier::Put));
        let rename = |update: &mut Update| {
            update.delete("cart");
            update.put("hold", "2");
        };
        let renamed = server.update(["cart", "hold"], rename).await;
        require(
            matches!(renamed, Err(Error::Full | Error::Reclaiming)),
            &format!("a put ends as {renamed:?}"),
        )?;
        let deleted =
            server.update(["cart", "hold"], |update| [update.delete("cart"), update.delete("hold")]).await;
        require(deleted == Ok([true, true]), &format!("the deletes end as {deleted:?}"))
    });
}

/// A transaction that pays for a hold if that is alive. Its coordinator has fallen asleep with an intent on the hold.
struct Payment {
    hold: String,
    paid: String,
    /// By then the hold's deadline has passed. The coordinator wakes three seconds later.
    end: std::time::Duration,
    outcome: Rc<Cell<Option<Result<bool, Error>>>>,
}

impl Payment {
    /// One bucket, calls that outlast the coordinator's sleep, and a mender that comes by only when it starts.
    fn adjust(recipe: &mut Recipe) {
        one_partition_of_many_keys(recipe);
        (recipe.wall_skew_ms, recipe.client.timeout) = (0, ms(60_000));
        recipe.mender.scrub_rest = ms(60_000);
    }

    /// A split moves both keys, and the hold's value is long enough to fill a round of it.
    async fn begin(pool: &Rc<Pool>, caller: &Caller) -> Result<Payment, String> {
        let geometry = pool.plan.geometry;
        // The hold sorts first and is the anchor, so its value comes after all of the transaction's entries.
        let names = (0..).map(|number| format!("k{number:04}"));
        let mut moving = names.filter(|key| geometry.index_at(1, geometry.tag_hash(key.as_bytes())) == 1);
        let (hold, paid) = (moving.next().unwrap(), moving.next().unwrap());
        let (expiry, end) = (client::Expiry::After(ms(9000)), pool.world.now() + ms(9100));
        let long = vec![1u8; 2 * geometry.part_bytes()];
        caller.server.put_expiring(hold.clone(), long, expiry).await.map_err(|error| error.to_string())?;

        let (node, coordinator) = another_server(pool).await?;
        let (sleeper, print) = (node.process.clone(), geometry.fingerprint(hold.as_bytes()));
        let asleep = upon(pool, move |pool, access, _| {
            let strikes = Rc::ptr_eq(access.sender, &sleeper)
                && boxes_show(pool, 3, |state| intent_on(&state.entries, print).is_some());
            strikes.then(|| sleeper.pause_until(end + ms(3000))).is_some()
        });
        let outcome = Rc::new(Cell::new(None));
        let (told, keys) = (outcome.clone(), [hold.clone(), paid.clone()]);
        coordinator.server.node().context.host.clone().spawn(Box::pin(async move {
            let pay = move |[hold, paid]: [String; 2]| {
                move |update: &mut Update| update.version(&hold).map(|_| update.put(&paid, "1")).is_some()
            };
            told.set(Some(coordinator.server.update(keys.clone(), pay(keys)).await));
        }));
        asleep.await?;
        Ok(Payment { hold, paid, end, outcome })
    }

    async fn outlive_the_hold(&self, pool: &Pool) {
        pool.world.sleep(self.end.saturating_sub(pool.world.now())).await;
    }

    /// Once somebody has seen the hold gone and not paid for, the payment must find it gone too.
    async fn comes_too_late(&self, pool: &Pool, caller: &Caller) -> Result<(), String> {
        for key in [&self.hold, &self.paid] {
            let item = caller.server.get(key).await.map_err(|error| error.to_string())?;
            require(item.is_none(), &format!("{key} has a value"))?;
        }
        pool.world.sleep(ms(8000)).await;
        let outcome = self.outcome.get();
        require(
            outcome == Some(Ok(false)),
            &format!("the hold was seen gone, and its payment ends as {outcome:?}"),
        )
    }
}

fn boxes_show(pool: &Pool, count: usize, is_so: impl Fn(&State) -> bool) -> bool {
    let headers = pool.network.boxes.iter().filter_map(|model| header_on(pool, model, Bucket::default()));
    headers.filter(|header| is_so(&header.state)).count() >= count
}

/// The mender first comes by after the deadline, and stops as soon as the value is gone. So it must have aborted the
/// transaction before that.
#[test]
fn the_mender_aborts_a_transaction_before_it_reaps_its_key() {
    play_on(Payment::adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let payment = Payment::begin(pool, &caller).await?;
        payment.outlive_the_hold(pool).await;
        let mender = pool.start(Role::Mender).process.clone();
        let print = pool.plan.geometry.fingerprint(payment.hold.as_bytes());
        let reaped = upon(pool, move |pool, _, _| {
            let is_gone = boxes_show(pool, 2, |state| state.parts(print).next().is_none());
            is_gone.then(|| mender.pause_until(pool.world.now() + ms(60_000))).is_some()
        });
        reaped.await?;
        // A get would abort it too.
        let is_aborted = boxes_show(pool, 2, |state| intent_on(&state.entries, print).is_none());
        require(is_aborted, "a value has been reaped from under its intent")?;
        payment.comes_too_late(pool, &caller).await
    });
}

/// A split takes several rounds, and the key's deadline passes between two. Its value must not be left without its intent.
#[test]
fn a_key_that_has_an_intent_does_not_expire_amid_a_split() {
    play_on(Payment::adjust, async |pool, caller| {
        let payment = Payment::begin(pool, &caller).await?;
        let child = leave_a_child_unborn(pool, &caller).await?;
        pool.world.sleep(ms(100)).await;
        let split = Split::new(child, 1);
        let load = in_steps(&caller, Bucket::default(), async |step| freeze(step, &split).await).await;
        let split = in_steps(&caller, child, async |step| bear(step, &split, &load, Tier::Put).await).await;
        in_steps(&caller, Bucket::default(), async |step| shed(step, &split, false, Tier::Put).await).await;
        let print = pool.plan.geometry.fingerprint(payment.hold.as_bytes());
        let is_parted =
            |state: &State| state.parts(print).next().is_some() != intent_on(&state.entries, print).is_some();
        require(!boxes_show(pool, 2, is_parted), "a value has been parted from its intent")?;
        payment.outlive_the_hold(pool).await;
        // A write to a key that stays in the parent drops what has expired there.
        done(put(pool, &caller, first_key_in(pool, 0)).await)?;
        payment.comes_too_late(pool, &caller).await
    });
}

#[test]
fn a_salvage_that_loses_a_staged_value_keeps_the_old_one() {
    play_on(in_pairs, async |pool, caller| {
        kill_all(pool, Role::Mender);
        done(pool.workload.call(&caller, transfer(0, 1)).await)?;
        // By its eighth swap it has committed, and it has not yet applied its second intent.
        let coordinator = begin_and_sleep(pool, transfer(0, 1), 8, ms(1000)).await?;
        pool.kill(&coordinator);
        pool.world.sleep(ms(100)).await;
        let name = pool.workload.name(1);
        let (bucket, _) = pool.plan.geometry.locate(&name);
        for model in &pool.network.boxes {
            let entries = header_on(pool, model, bucket).ok_or("no record")?.state.entries;
            for staged in entries.iter().filter(|entry| entry.role == layout::Role::Staged) {
                pool.auditor.damaged.borrow_mut().push(model.address.clone());
                flip_two_bits(model, staged.address);
            }
        }
        start_dogged_mender(pool, |_| ());
        let told = salvage(pool, bucket).await?;
        let value = caller.server.get(&name).await.map(|item| item.map(|item| item.value));
        require(value == Ok(Some("7".into())), &format!("the key holds {value:?}"))?;
        require(told.older_keys.len() == 1 && told.unreadable_keys.is_empty(), &told.to_string())
    });
}

#[test]
fn a_salvage_keeps_a_decision_that_it_can_read() {
    play_on(in_pairs, async |pool, caller| {
        kill_all(pool, Role::Mender);
        done(pool.workload.call(&caller, transfer(0, 1)).await)?;
        // By its eighth swap it has committed, and it has not yet applied its second intent.
        let coordinator = begin_and_sleep(pool, transfer(0, 1), 8, ms(1000)).await?;
        pool.kill(&coordinator);
        pool.world.sleep(ms(100)).await;
        let value = async |key| {
            let item = caller.server.get(pool.workload.name(key)).await.map_err(|error| error.to_string())?;
            Ok::<_, String>(item.map(|item| String::from_utf8_lossy(&item.value).into_owned()))
        };
        require(value(0).await?.as_deref() == Some("-14"), "it has not committed, so this shows nothing")?;
        let (bucket, _) = pool.plan.geometry.locate(&pool.workload.name(0));
        for model in &pool.network.boxes {
            let entries = header_on(pool, model, bucket).ok_or("no record")?.state.entries;
            for decision in entries.iter().filter(|entry| entry.role == layout::Role::Decision) {
                pool.auditor.damaged.borrow_mut().push(model.address.clone());
                flip_two_bits(model, decision.address);
            }
        }
        start_dogged_mender(pool, |_| ());
        let told = salvage(pool, bucket).await?;
        // The mender's walk must not take the decision away either.
        pool.start(Role::Mender);
        pool.world.sleep(ms(3000)).await;
        let values = [value(0).await?, value(1).await?];
        require(
            values == [Some("-14".into()), Some("14".into())],
            &format!("the accounts hold {values:?}, and the operator was told only: {told}"),
        )?;

        // Nor may a call wait for it to make room.
        let tag = String::from_utf8_lossy(layout::tag(&pool.workload.name(0))).into_owned();
        let many = (0..pool.plan.geometry.record_entries_max() * 2 / 3).map(|it| format!("{{{tag}}}+{it}"));
        let keys = Vec::from_iter(many.chain(["elsewhere".into()]));
        let named = keys.clone();
        let put_all = move |update: &mut Update| keys.iter().for_each(|key| update.put(key, ""));
        let outcome = caller.server.update(named, put_all).await;
        require(matches!(outcome, Err(Error::Invalid(_))), &format!("too many intents end as {outcome:?}"))
    });
}

/// The anchor's bucket is lost on all three boxes, after one of two other buckets has applied its intent.
#[test]
fn a_salvage_of_a_bucket_that_is_gone_tears_no_transaction_elsewhere() {
    play_on(in_pairs, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let names = ["anchor", "first", "second"];
        let buckets = names.map(|name| pool.plan.geometry.locate(name.as_bytes()).0);
        let (node, coordinator) = another_server(pool).await?;
        let has_value = move |pool: &Pool, model: &ModelBox, bucket| {
            header_on(pool, model, bucket)
                .is_some_and(|it| it.state.entries.iter().any(layout::Entry::is_key))
        };
        let has_committed = upon(pool, move |pool, access, _| {
            let has_committed =
                pool.network.boxes.iter().filter(|it| has_value(pool, it, buckets[0])).count() > 1;
            has_committed.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        });
        coordinator.server.node().context.host.clone().spawn(Box::pin(async move {
            let put_all = move |update: &mut Update| names.iter().for_each(|name| update.put(name, "1"));
            _ = coordinator.server.update(names, put_all).await;
        }));
        has_committed.await?;
        pool.kill(&node);
        let is_there = async |name: &str| {
            caller.server.get(name).await.map(|item| item.is_some()).map_err(|error| error.to_string())
        };
        require(is_there("first").await?, "it has not committed, so this shows nothing")?;
        pool.network.boxes.iter().for_each(|model| wipe_slot(pool, model, buckets[0]));
        start_dogged_mender(pool, |_| ());
        salvage(pool, buckets[0]).await?;
        require(is_there("second").await?, "a salvage has torn a transaction in buckets that were not lost")
    });
}
