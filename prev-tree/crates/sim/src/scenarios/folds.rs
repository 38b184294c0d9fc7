//! Purchases that share a stock key are folded into one transaction, and the trouble of each stays its own.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use client::internal::{Recall, Sendings};
use client::{Condition, Error, Expiry, Server, Update};
use futures::future::join_all;

use super::answers::{be_patient, number, said};
use super::transactions::another_server;
use super::*;
use crate::machine::Weather;
use crate::run::has_no_transaction_left;

const STEADY: Weather = Weather { is_steady: true, ..Weather::CALM };

/// The number of its ticket.
type Bought = Result<i64, Error>;

pub fn shop(recipe: &mut Recipe) {
    be_patient(recipe);
    (recipe.client.calls_max, recipe.card) = (16 << 10, None);
    (recipe.geometry.segment_bytes, recipe.region_bytes) = (32 << 10, 8 << 20);
    (recipe.geometry.buckets_per_partition, recipe.client.timing.release_after) = (64, ms(60_000));
}

fn boxes_of(pool: &Pool, key: &str) -> [Rc<ModelBox>; 3] {
    let bucket = pool.plan.geometry.locate(key.as_bytes()).0;
    [Replica::A, Replica::B, Replica::C].map(|replica| box_of(pool, bucket, replica))
}

/// A client that gives up when it is told to.
#[derive(Default)]
struct Leaver(Cell<bool>);

impl client::internal::Caller for Leaver {
    fn ask_for_look(&self) {}

    fn look(&self) {}

    fn has_given_up(&self) -> bool {
        self.0.get()
    }
}

fn keys_of(buyer: usize) -> [String; 3] {
    [format!("buyer{buyer}"), format!("order{buyer}"), "sold".into()]
}

/// Takes the next ticket, and then does `more`.
async fn buy_with(server: &Server, keys: [String; 3], more: impl Fn(&mut Update) + 'static) -> Bought {
    let named = keys.clone();
    let buy = move |update: &mut Update| {
        let ticket = number(update, "sold") + 1;
        keys.iter().for_each(|key| update.put(key, ticket.to_string()));
        more(update);
        ticket
    };
    server.update(named, buy).await
}

async fn buy(server: &Server, buyer: usize) -> Bought {
    buy_with(server, keys_of(buyer), |_| ()).await
}

async fn read(server: &Server, key: &str) -> Result<Option<i64>, String> {
    Ok(said(server.get(key).await)?
        .map(|item| String::from_utf8_lossy(&item.value).parse().expect("a number")))
}

/// Each purchase is there whole or not at all, as its buyer was told, and each ticket is sold once.
async fn audit(server: &Server, outcomes: &[Bought]) -> Result<(), String> {
    let check = async |(buyer, &outcome): (usize, &Bought)| {
        let [own, order, _] = keys_of(buyer);
        let ticket = read(server, &order).await?;
        require(read(server, &own).await? == ticket, "a purchase is torn")?;
        let is_true = outcome == Err(Error::Unknown) || outcome.ok() == ticket;
        require(is_true, &format!("buyer {buyer} was told {outcome:?}, and has {ticket:?}")).map(|()| ticket)
    };
    let tickets = futures::future::try_join_all(outcomes.iter().enumerate().map(check)).await?;
    let mut tickets = Vec::from_iter(tickets.into_iter().flatten());
    tickets.sort_unstable();
    let sold = read(server, "sold").await?.unwrap_or(0);
    require(tickets.iter().copied().eq(1..=sold), &format!("{sold} are sold, and buyers have {tickets:?}"))
}

fn only_these_fail(outcomes: &[Bought], expected: &[usize]) -> Result<(), String> {
    let failed = (0..outcomes.len()).filter(|&buyer| outcomes[buyer].is_err());
    require(failed.eq(expected.iter().copied()), &format!("the buyers were told {outcomes:?}"))?;
    require(!outcomes.contains(&Err(Error::Unknown)), "an outcome is unknown")
}

#[test]
fn two_hundred_purchases_take_the_round_trips_of_a_few() {
    play_on_seeds(2, shop, async |pool, Caller { server, .. }| {
        pool.network.set_weather(STEADY);
        // These take space, which the next find at hand.
        let mut outcomes = join_all((0..200).map(|buyer| buy(&server, buyer))).await;
        pool.world.sleep(ms(200)).await;
        let (began, before) = (pool.world.now(), server.stats());
        outcomes.extend(join_all((200..400).map(|buyer| buy(&server, buyer))).await);
        let round_trips = (pool.world.now() - began).div_duration_f32(STEADY.delay * 2);
        require(round_trips < 100.0, &format!("they take {round_trips} round trips"))?;
        require((server.stats() - before).transactions_folded >= 190, "few are folded")?;
        pool.eventually(ms(500), async || has_no_transaction_left(pool)).await?;
        // Each has looked at its three keys. Then two of them are read, get an intent, apply it, and remove its receipt.
        let calls = (server.stats() - before).writes;
        require(calls < 200 * 11 + 50, &format!("they make {calls} calls"))?;
        only_these_fail(&outcomes, &[])?;
        audit(&server, &outcomes).await
    });
}

/// From the answer of the one before them to their own: a read, the decision, one wave of intents, and the commit.
#[test]
fn twenty_members_take_few_more_round_trips_than_one() {
    // A try that runs out of its segment takes five more round trips. So there must be one that does not.
    let adjust = |recipe: &mut Recipe| {
        shop(recipe);
        (recipe.geometry.segment_bytes, recipe.region_bytes) = (256 << 10, 32 << 20);
    };
    play_on_seeds(2, adjust, async |pool, Caller { server, .. }| {
        pool.network.set_weather(STEADY);
        let quickest = async |members: usize| {
            let mut quickest = Duration::MAX;
            for _ in 0..25 {
                pool.world.sleep(ms(100)).await;
                let buy = async |buyer| said(buy(&server, buyer).await).map(|_| pool.world.now());
                let mut ends = futures::future::try_join_all((0..=members).map(buy)).await?;
                ends.sort_unstable();
                quickest = quickest.min(ends[members] - ends[0]);
            }
            Ok::<_, String>(quickest.div_duration_f32(STEADY.delay * 2))
        };
        let (one, twenty) = (quickest(1).await?, quickest(20).await?);
        // Some of their keys share buckets.
        require(one < 21.0 && twenty < 28.0, &format!("one takes {one}, and twenty take {twenty}"))
    });
}

#[test]
fn a_change_that_fails_takes_no_other_with_it() {
    play_on(shop, async |_, Caller { server, .. }| {
        let misbehave = |buyer| {
            buy_with(&server, keys_of(buyer), move |update| match buyer {
                5 => update.refuse("no credit"),
                10 => std::panic::resume_unwind(Box::new(())),
                15 => update.put("order15", vec![0; client::VALUE_BYTES_MAX + 1]),
                20 => update.put("order19", "0"),
                _ => {}
            })
        };
        let outcomes = join_all((0..30).map(misbehave)).await;
        only_these_fail(&outcomes, &[5, 10, 15, 20])?;
        require(outcomes[5] == Err(Error::Invalid("no credit")), "a buyer has another's error")?;
        require(server.stats().transactions_folded > 20, "few are folded")?;
        audit(&server, &outcomes).await
    });
}

#[test]
fn a_key_that_refuses_its_intent_fails_only_its_own_member() {
    play_on_seeds(3, shop, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let bucket_of = |key: &String| pool.plan.geometry.locate(key.as_bytes()).0;
        let used = BTreeSet::from_iter((0..30).flat_map(keys_of).map(|key| bucket_of(&key)));
        let names = || (0..).map(|number| format!("full{number}"));
        let bucket = names().map(|key| bucket_of(&key)).find(|bucket| !used.contains(bucket));
        let mut names = names().filter(|key| Some(bucket_of(key)) == bucket);
        while server.put(names.next().expect("they never end"), "").await.is_ok() {}
        let crowded = names.next().expect("they never end");

        let keys = |buyer| {
            if buyer == 17 { [crowded.clone(), "order17".into(), "sold".into()] } else { keys_of(buyer) }
        };
        let outcomes = join_all((0..30).map(|buyer| buy_with(&server, keys(buyer), |_| ()))).await;
        only_these_fail(&outcomes, &[17])?;
        require(matches!(outcomes[17], Err(Error::Invalid(_))), "it is not told why")?;
        audit(&server, &outcomes).await
    });
}

#[test]
fn a_key_whose_boxes_are_out_holds_up_only_its_own_member() {
    let adjust = |recipe: &mut Recipe| {
        shop(recipe);
        recipe.boxes = 6;
    };
    for goes_out_once_read in [false, true] {
        play_on_seeds(3, adjust, async move |pool, Caller { server, .. }| {
            let boxes_of = |key: &str| boxes_of(pool, key);
            let is_near = |key: &String| boxes_of(key).iter().any(|it| Rc::ptr_eq(it, &boxes_of("sold")[0]));
            let (near, far): (Vec<_>, Vec<_>) = (0..200).map(|it| format!("k{it}")).partition(is_near);
            let (doomed, world, is_out) = (boxes_of(&far[0]), pool.world.clone(), Cell::new(false));
            let strike = Rc::new(move || {
                doomed[..2].iter().filter(|_| !is_out.get()).for_each(|model| model.lose_power(&world));
                is_out.set(true);
            });
            if !goes_out_once_read {
                strike();
            }
            let began = pool.world.now();
            let buy = async |buyer: usize| {
                // The first has the turn by then, so the others go straight into its line.
                pool.world.sleep(ms(if buyer == 0 { 0 } else { 4 })).await;
                let own = if buyer == 9 { &far[0] } else { &near[2 * buyer] };
                let (keys, strike) =
                    ([own.clone(), near[2 * buyer + 1].clone(), "sold".into()], strike.clone());
                let outcome = buy_with(&server, keys, move |_| _ = (buyer == 9).then(&*strike)).await;
                outcome.and_then(
                    |it| if pool.world.now() < began + ms(1000) { Ok(it) } else { Err(Error::Busy) },
                )
            };
            only_these_fail(&join_all((0..20).map(buy)).await, &[9])?;
            require(read(&server, "sold").await? == Some(19), "the stock is wrong")?;
            require(read(&server, &near[19]).await?.is_none(), "a purchase is torn")
        });
    }
}

#[test]
fn a_key_that_a_slow_rival_keeps_holds_up_only_its_own_member() {
    play_on(shop, async |pool, Caller { server, .. }| {
        let (_, Caller { server: rival, .. }) = another_server(pool).await?;
        let (keys, reading) = (vec!["buyer9".into()], client::internal::Reading::all());
        let think = async |()| pool.world.sleep(ms(1500)).await;
        let slow = rival.update_slowly(keys, reading, Duration::ZERO, |_| (), think, |_, ()| ());
        let buy_soon = async |buyer| {
            pool.world.sleep(ms(if buyer == 0 { 100 } else { 104 })).await;
            (buy(&server, buyer).await, pool.world.now())
        };
        let soon = pool.world.now() + ms(1000);
        let (_, ends) = futures::join!(slow, join_all((0..20).map(buy_soon)));
        require((0..20).all(|buyer| (ends[buyer].1 > soon) == (buyer == 9)), "the wrong buyers have waited")?;
        let outcomes = Vec::from_iter(ends.into_iter().map(|(outcome, _)| outcome));
        only_these_fail(&outcomes, &[])?;
        audit(&server, &outcomes).await
    });
}

/// One buyer's time ends, another is called off, and a third gives up, at each moment of their transaction in turn.
#[test]
fn a_member_that_is_late_or_called_off_is_left_out() {
    play_on_seeds(2, shop, async |pool, Caller { server, .. }| {
        let (mut outcomes, mut refused) = (Vec::new(), [0; 3]);
        for moment in (1..45).map(|step| ms(3 * step)) {
            let (first, sendings, leaver) = (outcomes.len(), Sendings::default(), Rc::<Leaver>::default());
            let recall = Recall { caller: Rc::<Leaver>::default(), sendings: Some(sendings.clone()) };
            let for_leaver = Recall { caller: leaver.clone(), sendings: None };
            let buy = async |nth| match nth {
                3 => buy(&server.with_timeout(moment * 2), first + nth).await,
                5 => buy(&server.clone().with_recall(Some(recall.clone())), first + nth).await,
                8 => buy(&server.clone().with_recall(Some(for_leaver.clone())), first + nth).await,
                _ => buy(&server, first + nth).await,
            };
            let call_off = async {
                pool.world.sleep(moment).await;
                leaver.0.set(true);
                sendings.call_off()
            };
            let (round, is_called_off) = futures::join!(join_all((0..9).map(buy)), call_off);
            require(round[5].is_err() == is_called_off, "a recall has told a lie")?;
            require(
                [0, 1, 2, 4, 6, 7].iter().all(|&nth| round[nth].is_ok()),
                &format!("they end as {round:?}"),
            )?;
            refused
                .iter_mut()
                .zip([3, 5, 8])
                .for_each(|(count, nth)| *count += usize::from(round[nth].is_err()));
            outcomes.extend(round);
        }
        require(
            refused.iter().all(|count| (2..43).contains(count)),
            &format!("the moments miss: {refused:?}"),
        )?;
        audit(&server, &outcomes).await
    });
}

#[test]
fn members_are_told_versions_that_rise_and_that_hold() {
    play_on_seeds(2, shop, async |_, Caller { server, .. }| {
        said(server.put("sold", "0").await)?;
        let look = async |buyer: usize| {
            let look = move |update: &mut Update| {
                let seen = (number(update, "sold"), update.version("sold").expect("it is there"));
                if buyer % 7 != 6 {
                    update.put("sold", (seen.0 + 1).to_string());
                }
                update.put(format!("buyer{buyer}"), "1");
                seen
            };
            said(server.update(keys_of(buyer), look).await)
        };
        let seen = BTreeSet::from_iter(futures::future::try_join_all((0..301).map(look)).await?);
        let (seen, last) = (Vec::from_iter(seen), said(server.get("sold").await)?.ok_or("it is gone")?);
        require(
            seen.windows(2).all(|it| it[0].0 < it[1].0 && it[0].1 < it[1].1),
            "versions and values differ",
        )?;
        require(seen.iter().all(|it| (it.0 == 258) == (it.1 == last.version)), "the last write has two")?;
        let stale = server.put_if("sold", "0", Expiry::Never, Condition::At(seen[257].1)).await;
        require(stale == Ok(None), "a version that was overwritten holds")
    });
}

#[test]
fn members_that_use_the_time_are_folded_too() {
    play_on(shop, async |pool, Caller { server, .. }| {
        let hold = |buyer: usize| {
            let expire = move |update: &mut Update| {
                _ = (buyer == 11).then(|| update.expire("order11", Expiry::After(ms(2000))));
            };
            buy_with(&server, keys_of(buyer), expire)
        };
        let outcomes = join_all((0..20).map(hold)).await;
        only_these_fail(&outcomes, &[])?;
        require(server.stats().transactions_folded > 15, "few are folded")?;
        audit(&server, &outcomes).await?;
        pool.world.sleep(ms(4000)).await;
        require(read(&server, "order11").await?.is_none(), "a hold does not end")
    });
}

#[test]
fn members_that_ask_for_the_microsecond_are_told_ones_that_rise() {
    play_on(shop, async |_, Caller { server, .. }| {
        let stamp = async |buyer| {
            let stamp = |update: &mut Update| {
                let ticket = number(update, "sold") + 1;
                update.put("sold", ticket.to_string());
                (ticket, update.now())
            };
            said(server.update(keys_of(buyer), stamp).await)
        };
        let mut told = futures::future::try_join_all((0..300).map(stamp)).await?;
        told.sort_unstable();
        require(server.stats().transactions_folded > 250, "few are folded")?;
        require(told.windows(2).all(|it| it[0].1 < it[1].1), "a later purchase is told no later time")
    });
}

/// Strikes at each stage of a folded transaction in turn, as told by the swaps of its server.
fn amid_a_fold(strike: fn(&Rc<Pool>, &Rc<crate::pool::Node>, &Access)) {
    play_on_seeds(2, shop, async move |pool, Caller { server: auditor, .. }| {
        let outcomes = Rc::new(RefCell::new(Vec::new()));
        // The last few come after the commit, which only some of the others do.
        for nth in (8..110).step_by(5).chain(104..108) {
            let (node, Caller { server, .. }) = another_server(pool).await?;
            let (victim, swaps) = (node.clone(), Cell::new(pool.world.dice.below(5)));
            let struck = upon(pool, move |pool, access, place| {
                let is_swap = Rc::ptr_eq(access.sender, &victim.process) && swaps_head(access, place);
                swaps.update(|swaps| swaps + usize::from(is_swap));
                (swaps.get() == nth).then(|| strike(pool, &victim, access)).is_some()
            });
            let first = outcomes.borrow().len();
            outcomes.borrow_mut().resize(first + 10, Err(Error::Unknown));
            for buyer in first..first + 10 {
                let (server, outcomes) = (server.clone(), outcomes.clone());
                let buy = async move {
                    let outcome = buy(&server, buyer).await;
                    outcomes.borrow_mut()[buyer] = outcome;
                };
                pool.world.spawn(&node.process, Box::pin(buy));
            }
            struck.await?;
            pool.world.sleep(ms(300)).await;
            pool.kill(&node);
            pool.network
                .boxes
                .iter()
                .filter(|it| !it.process().is_alive())
                .for_each(|it| it.boot(&pool.world));
            all_active(pool).await?;
            // This settles a commit that is in doubt.
            let settle = |update: &mut Update| update.put("sold", number(update, "sold").to_string());
            said(auditor.update(["sold"], settle).await)?;
        }
        let outcomes = outcomes.take();
        require(outcomes.iter().filter(|it| it.is_ok()).count() > 50, "hardly any purchase is done")?;
        audit(&auditor, &outcomes).await
    });
}

#[test]
fn a_server_that_dies_amid_a_fold_has_answered_nobody_too_soon() {
    amid_a_fold(|pool, node, _| node.process.pause_until(pool.world.now() + ms(600_000)));
}

#[test]
fn a_box_that_dies_amid_a_fold_costs_no_purchase() {
    amid_a_fold(|pool, _, access| {
        let other = pool.network.boxes.iter().find(|model| !Rc::ptr_eq(model, access.target));
        other.expect("there are three").lose_power(&pool.world)
    });
}

/// Each purchase names so many keys that 62 fill a transaction, and nearly all keys are shared.
#[test]
fn ten_times_too_many_purchases_are_refused_at_once_and_the_rest_is_done() {
    let adjust = |recipe: &mut Recipe| {
        shop(recipe);
        recipe.client.timeout = ms(300);
    };
    play_on_seeds(1, adjust, async |pool, Caller { server, process, .. }| {
        pool.network.set_weather(STEADY);
        let (world, keys) = (&pool.world, Vec::from_iter((0..31).map(|it| format!("{{sold}}{it}"))));
        let (done, refused_late) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
        let offer = async |each_ms: usize, length_ms| {
            let before = done.get();
            for _ in 0..length_ms {
                for _ in 0..each_ms {
                    let (server, keys, clock) = (server.clone(), keys.clone(), world.clone());
                    let (done, refused_late, began) = (done.clone(), refused_late.clone(), world.now());
                    let count = |update: &mut Update| update.put("a", (number(update, "a") + 1).to_string());
                    let buy = async move {
                        match server.update(keys.into_iter().chain(["a".into()]), count).await {
                            Ok(()) => done.update(|count| count + 1),
                            Err(Error::Unavailable) if clock.now() < began + ms(10) => {}
                            Err(_) => refused_late.update(|count| count + 1),
                        }
                    };
                    world.spawn(&process, Box::pin(buy));
                }
                world.sleep(ms(1)).await;
            }
            done.get() - before
        };
        offer(8, 100).await;
        let peak = offer(8, 200).await;
        require((200..1500).contains(&peak), &format!("a peak of {peak} is not what this test is made for"))?;
        let overloaded = offer(peak / 20, 400).await;
        world.sleep(ms(400)).await;
        require(overloaded >= peak * 2 * 8 / 10, &format!("{overloaded} are done, against twice {peak}"))?;
        require(refused_late.get() == 0, &format!("{} are refused late", refused_late.get()))?;
        require(read(&server, "a").await? == Some(done.get() as i64), "the count is wrong")
    });
}

/// Each change takes a millisecond, so a full transaction would outlast the timeout of its members.
#[test]
fn a_busy_server_folds_no_more_than_it_can_finish_in_time() {
    play_on_seeds(1, shop, async |pool, Caller { server, process, .. }| {
        let (world, done) = (&pool.world, Rc::new(Cell::new(0)));
        for _ in 0..400 {
            let (server, clock, done) = (server.with_timeout(ms(250)), world.clone(), done.clone());
            let keep_buying = async move {
                loop {
                    let processor = clock.clone();
                    let outcome = buy_with(&server, keys_of(0), move |_| processor.compute_for(ms(1))).await;
                    done.update(|count| count + usize::from(outcome.is_ok()));
                    clock.sleep(clock.dice.up_to(ms(100))).await;
                }
            };
            world.spawn(&process, Box::pin(keep_buying));
        }
        world.sleep(ms(3000)).await;
        done.set(0);
        world.sleep(ms(2000)).await;
        require(done.get() > 450, &format!("{} are done, and 2,000 changes would fit", done.get()))
    });
}
