//! Every answer of a transaction, an error too, follows from one state and one time.

use std::time::Duration;

use client::internal::Reading;
use client::{Error, Increment, Server, Update};

use super::transactions::{another_server, in_pairs};
use super::*;
use crate::machine::Weather;
use crate::pool::Node;

/// A transaction on two tags swaps at least this many heads, with its tidying up.
pub const SWAPS_MIN: usize = 10;

/// A call whose server has fallen asleep.
pub struct Sleeper<T> {
    pub node: Rc<Node>,
    outcome: Rc<Cell<Option<T>>>,
}

impl<T: 'static> Sleeper<T> {
    /// A new server begins `call`, and falls asleep for `nap` as it swaps a head for the `nth` time.
    pub async fn begin(
        pool: &Rc<Pool>,
        nth: usize,
        nap: Duration,
        call: impl AsyncFnOnce(Server) -> T + 'static,
    ) -> Result<Sleeper<T>, String> {
        let (node, caller) = another_server(pool).await?;
        let (sleeper, swaps) = (node.process.clone(), Cell::new(0));
        let asleep = upon(pool, move |pool, access, place| {
            let is_swap = Rc::ptr_eq(access.sender, &sleeper) && swaps_head(access, place);
            swaps.update(|swaps| swaps + usize::from(is_swap));
            (swaps.get() == nth).then(|| sleeper.pause_until(pool.world.now() + nap)).is_some()
        });
        let outcome = Rc::new(Cell::new(None));
        let (told, host) = (outcome.clone(), caller.server.node().context.host.clone());
        host.spawn(Box::pin(async move { told.set(Some(call(caller.server).await)) }));
        asleep.await?;
        pool.world.sleep(ms(2)).await;
        Ok(Sleeper { node, outcome })
    }

    /// Waits for the call and its tidying up, and stops the server.
    pub async fn outcome(self, pool: &Pool) -> Result<T, String> {
        let outcome = pool.eventually(ms(9000), async || self.outcome.take().ok_or("no answer".into())).await;
        pool.world.sleep(ms(100)).await;
        pool.kill(&self.node);
        outcome
    }
}

pub fn number(update: &Update, key: &str) -> i64 {
    update.get(key).map_or(0, |item| String::from_utf8_lossy(&item.value).parse().expect("a number"))
}

pub fn said<T>(outcome: Result<T, Error>) -> Result<T, String> {
    outcome.map_err(|error| format!("a call ended as {error:?}"))
}

/// Calls outlast the naps of these scripts.
pub fn be_patient(recipe: &mut Recipe) {
    in_pairs(recipe);
    (recipe.lease_slots, recipe.wall_skew_ms, recipe.client.timeout) = (24, 0, ms(5000));
}

/// Two accounts always hold 100 together. An update that refuses unless they do must never be refused.
#[test]
fn an_update_is_not_refused_for_a_state_that_never_was() {
    play_on(in_pairs, async |pool, caller| {
        let (_, auditor) = another_server(pool).await?;
        said(caller.server.put("checking", "100").await)?;
        let end = pool.world.now() + ms(2000);
        let keep_moving = async {
            while pool.world.now() < end {
                let move_one = |update: &mut Update| {
                    let (checking, savings) = (number(update, "checking"), number(update, "savings"));
                    update.put("checking", (checking - 1).to_string());
                    update.put("savings", (savings + 1).to_string());
                };
                _ = caller.server.update(["checking", "savings"], move_one).await;
                pool.world.sleep(ms(3)).await;
            }
        };
        let keep_auditing = async {
            while pool.world.now() < end {
                let audit = |update: &mut Update| {
                    if number(update, "checking") + number(update, "savings") != 100 {
                        update.refuse("the accounts do not add up");
                    }
                };
                let outcome = auditor.server.update(["checking", "savings"], audit).await;
                require(!matches!(outcome, Err(Error::Invalid(_))), "an update saw half a transfer")?;
            }
            Ok(())
        };
        futures::join!(keep_moving, keep_auditing).1
    });
}

/// The witness of an absent key is its bucket's last change, and the transaction itself changes that bucket.
#[test]
fn a_key_that_comes_and_goes_beside_another_tag_of_the_transaction_is_noticed() {
    let adjust = |recipe: &mut Recipe| {
        be_patient(recipe);
        one_partition(recipe);
    };
    play_on(adjust, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        for (nth, is_disturbed) in (1..=3).flat_map(|nth| [(nth, false), (nth, true)]) {
            said(server.delete("sold").await)?;
            let watched = said(server.update(["zhold"], |update| update.witness(b"zhold")).await)?;
            let sell = move |update: &mut Update| {
                (update.witness(b"zhold") == watched).then(|| update.put("sold", "1")).is_some()
            };
            let sale = async move |server: Server| server.update(["sold", "zhold"], sell).await;
            let sleeper = Sleeper::begin(pool, nth, ms(500), sale).await?;
            if is_disturbed {
                said(server.put("zhold", "1").await)?;
                said(server.delete("zhold").await)?;
                require(said(server.get("sold").await)?.is_none(), "the sale came first")?;
            }
            let is_sold = said(sleeper.outcome(pool).await?)?;
            require(is_sold != is_disturbed, &format!("disturbed: {is_disturbed}, and sold: {is_sold}"))?;
        }
        Ok(())
    });
}

/// A bid counts if it comes in time. Once a get has found none after the end, none can still be accepted.
#[test]
fn a_transaction_that_reads_the_time_does_not_take_effect_long_after_it() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        let mut accepted = 0;
        for nth in 1..=SWAPS_MIN {
            said(server.delete("best").await)?;
            let end = server.now().expect("the clocks agree") + ms(400);
            let bid =
                move |update: &mut Update| (update.now() < end).then(|| update.put("best", "1")).is_some();
            let bid = async move |server: Server| server.update(["auction", "best"], bid).await;
            let sleeper = Sleeper::begin(pool, nth, ms(900), bid).await?;
            pool.world.sleep(ms(600)).await;
            let was_counted = said(server.get("best").await)?.is_some();
            let outcome = sleeper.outcome(pool).await?;
            let is_stored = said(server.get("best").await)?.is_some();
            require(
                is_stored == was_counted,
                &format!("a bid took effect after the end, and was told {outcome:?}"),
            )?;
            accepted += usize::from(is_stored);
        }
        require(accepted < SWAPS_MIN, "no bid was late")
    });
}

/// Each takes far longer than a silent box is waited for. If they ran together, they would abort each other.
#[test]
fn large_transactions_of_one_server_keep_their_line() {
    let adjust = |recipe: &mut Recipe| {
        be_patient(recipe);
        // A transaction then makes one call at a time.
        (recipe.client.calls_max, recipe.client.timeout) = (16, ms(60_000));
    };
    play_on_seeds(20, adjust, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let set_many = async |first: usize| {
            let keys = Vec::from_iter((first..100).map(|number| format!("k{number:02}")));
            server.update(keys.clone(), move |update| keys.iter().for_each(|key| update.put(key, "1"))).await
        };
        futures::future::join_all([0, 30, 60].map(set_many)).await.into_iter().try_for_each(said)?;
        require(server.stats().transactions_repeated == 0, "a transaction was aborted")
    });
}

pub async fn add_slowly(server: Server, nap: Duration, waited: Duration) -> Result<Option<()>, Error> {
    add_slowly_to("count", server, nap, waited).await
}

async fn add_slowly_to(
    key: &'static str,
    server: Server,
    nap: Duration,
    waited: Duration,
) -> Result<Option<()>, Error> {
    let reading = Reading::all();
    let think = async |count: i64| {
        server.node().context.host.sleep(nap).await;
        count + 10
    };
    let write = |update: &mut Update, sum: i64| update.put(key, sum.to_string());
    let look = |update: &mut Update| number(update, key);
    server.update_slowly(vec![key.into()], reading, waited, look, think, write).await
}

/// The timeout has about 70 round trips. If the put waited for two thirds of it, it could get past no second rival.
#[test]
fn a_put_with_a_short_timeout_soon_aborts_a_slow_update_that_is_alive() {
    play_on_seeds(3, be_patient, async |pool, Caller { server, .. }| {
        pool.network.set_weather(Weather { delay: ms(4), ..Weather::CALM });
        for _ in 0..20 {
            said(server.put("count", "0").await)?;
        }
        let add = async |server| add_slowly(server, ms(2500), Duration::ZERO).await;
        let _slow = Sleeper::begin(pool, 3, ms(1), add).await?;
        let (began, timeout) = (pool.world.now(), ms(480));
        said(server.with_timeout(timeout).put("count", "1").await)?;
        let waited = pool.world.now() - began;
        require(waited > timeout / 8 && waited < timeout * 2 / 3, &format!("the put has taken {waited:?}"))
    });
}

/// It takes far longer than the mender would leave a dead one alone, and than a writer would wait for that.
#[test]
fn a_slow_update_that_is_alive_is_waited_for_and_a_dead_one_is_not() {
    let adjust = |recipe: &mut Recipe| {
        be_patient(recipe);
        recipe.mender.timeout = ms(400);
    };
    play_on_seeds(3, adjust, async |pool, Caller { server, .. }| {
        let add = async |server| add_slowly(server, ms(2500), Duration::ZERO).await;
        let slow = Sleeper::begin(pool, 3, ms(1), add).await?;
        let sum = said(server.increment("count", 1, 0..=100).await)?;
        require(sum == Increment::Done(11) && slow.outcome(pool).await? == Ok(Some(())), "it was aborted")?;

        kill_all(pool, Role::Mender);
        let slow = Sleeper::begin(pool, 3, ms(1), add).await?;
        pool.kill(&slow.node);
        let died_at = pool.world.now();
        let count = said(server.get("count").await)?.map(|item| item.value);
        require(
            count == Some("11".into()) && pool.world.now() < died_at + ms(400),
            "a dead one is waited for",
        )
    });
}

/// The key is absent before and after, and so is no change. But its witness must change when the transaction commits.
#[test]
fn a_key_that_comes_and_goes_within_a_transaction_is_noticed_at_its_commit() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        for nth in 4..=6 {
            said(server.delete("sold").await)?;
            let sell = |update: &mut Update| {
                update.put("zhold", "1");
                update.delete("zhold");
                update.put("sold", "1");
            };
            let sale = async move |server: Server| server.update(["sold", "zhold"], sell).await;
            let sleeper = Sleeper::begin(pool, nth, ms(300), sale).await?;
            let look = |update: &mut Update| (update.witness(b"zhold"), update.version("sold").is_some());
            let watched = said(server.update(["zhold"], |update| update.witness(b"zhold")).await)?;
            let was_sold = said(server.get("sold").await)?.is_some();
            // It falls asleep again at its commit.
            let seller = sleeper.node.process.clone();
            let is_asleep = upon(pool, move |pool, access, place| {
                let is_swap = Rc::ptr_eq(access.sender, &seller) && swaps_head(access, place);
                is_swap.then(|| seller.pause_until(pool.world.now() + ms(300))).is_some()
            });
            is_asleep.await?;
            let (witness, is_sold) = said(server.update(["sold", "zhold"], look).await)?;
            require(is_sold == was_sold || witness != watched, "the key has come and gone unnoticed")?;
            said(sleeper.outcome(pool).await?)?;
        }
        Ok(())
    });
}

/// Together they ask for more time than a call has. Those whose turn does not come must not spoil the others' work.
#[test]
fn slow_updates_that_crowd_one_key_do_not_abort_each_other() {
    let adjust = |recipe: &mut Recipe| {
        be_patient(recipe);
        recipe.client.timeout = ms(2000);
    };
    let run = on_a_pool(&adjust, async |pool, _| {
        let (end, done) = (pool.world.now() + ms(20_000), Cell::new(0));
        let keep_adding = async |number: usize| {
            let (_node, Caller { server, .. }) = another_server(pool).await?;
            pool.world.sleep(ms(number * 230)).await;
            while pool.world.now() < end {
                let began = pool.world.now();
                let mut outcome = Ok(None);
                while let (Ok(None), waited) = (outcome, pool.world.now() - began) {
                    outcome =
                        add_slowly(server.with_timeout(ms(2000).saturating_sub(waited)), ms(700), waited)
                            .await;
                }
                done.update(|done| done + usize::from(outcome.is_ok()));
            }
            Ok::<_, String>(())
        };
        futures::future::try_join_all((0..8).map(keep_adding)).await?;
        require(done.get() >= 22, &format!("{} slow updates took effect, and 28 would fit", done.get()))
    });
    on_seeds(12, &run);
}

/// Rivals on other servers are in no line. In one pool of six, a decision comes while a look at its intent is under way.
#[test]
fn large_transactions_of_three_servers_take_little_longer_together_than_in_a_row() {
    let adjust = |recipe: &mut Recipe| {
        be_patient(recipe);
        (recipe.client.calls_max, recipe.client.timeout) = (256, ms(600_000));
    };
    play_on_seeds(16, adjust, async |pool, caller| {
        let (world, others) = (&pool.world, [(); 2].map(|()| pool.start(Role::Server)));
        world.sleep(ms(500)).await;
        let mut callers = Vec::from_iter(others.iter().filter_map(|it| it.caller()));
        callers.push(caller);
        let set_many = async |nth: usize| {
            let keys = Vec::from_iter((0..60).filter(|_| world.dice.one_in(2)).map(|it| format!("k{it:02}")));
            let server = &callers[nth % callers.len()].server;
            server.update(keys.clone(), move |update| keys.iter().for_each(|key| update.put(key, "1"))).await
        };
        let began = world.now();
        for nth in 0..24 {
            said(set_many(nth).await)?;
        }
        let (in_a_row, began) = (world.now() - began, world.now());
        futures::future::join_all((0..24).map(set_many)).await.into_iter().try_for_each(said)?;
        require(world.now() - began <= in_a_row * 5, "together they take over five times as long")
    });
}

/// A server's processor is what such transactions run out of, and each call takes some of it.
#[test]
fn large_transactions_of_six_servers_waste_few_calls() {
    let adjust = |recipe: &mut Recipe| {
        be_patient(recipe);
        (recipe.client.calls_max, recipe.client.timeout) = (16 << 10, ms(600_000));
        (recipe.geometry.segment_bytes, recipe.region_bytes) = (32 << 10, 8 << 20);
        recipe.geometry.buckets_per_partition = 1024;
    };
    play_on_seeds(1, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let (world, others) = (&pool.world, [(); 5].map(|()| pool.start(Role::Server)));
        world.sleep(ms(500)).await;
        let mut callers = Vec::from_iter(others.iter().filter_map(|it| it.caller()));
        callers.push(caller);
        let set_many = async |nth: usize| {
            let keys = Vec::from_iter((0..200).filter(|_| world.dice.one_in(2)).map(|it| format!("k{it}")));
            let server = &callers[nth % callers.len()].server;
            server.update(keys.clone(), move |update| keys.iter().for_each(|key| update.put(key, "1"))).await
        };
        let calls = || callers.iter().map(|caller| caller.server.stats().writes).sum::<u64>();
        for nth in 0..12 {
            said(set_many(nth).await)?;
        }
        world.sleep(ms(1000)).await;
        let in_a_row = calls();
        futures::future::join_all((0..12).map(set_many)).await.into_iter().try_for_each(said)?;
        let together = calls() - in_a_row;
        require(together <= in_a_row * 5 / 2, &format!("{together} calls together, and {in_a_row} in a row"))
    });
}

/// Each key has a server that runs one slow update on it after another. A key is open only for a moment between two.
fn snapshots_beside_slow_updates(nap: Duration, refusals_max: usize) {
    const NAMES: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
    let adjust = |recipe: &mut Recipe| {
        be_patient(recipe);
        recipe.client.timeout = ms(2000);
    };
    play_on_seeds(3, adjust, async move |pool, Caller { server: reader, .. }| {
        let (end, refused) = (pool.world.now() + ms(15_000), Cell::new(0));
        let keep_adding = async |number: usize| {
            let (_node, Caller { server, .. }) = another_server(pool).await?;
            pool.world.sleep(ms(number * 70)).await;
            while pool.world.now() < end {
                let began = pool.world.now();
                let mut outcome = Ok(None);
                while let (Ok(None), waited) = (outcome, pool.world.now() - began) {
                    let server = server.with_timeout(ms(2000).saturating_sub(waited));
                    outcome = add_slowly_to(NAMES[number], server, nap, waited).await;
                }
                if outcome == Err(Error::Unavailable) && refused.get() < refusals_max {
                    refused.update(|count| count + 1);
                    continue;
                }
                outcome.map_err(|error| format!("a slow update ends as {error:?}"))?;
            }
            Ok::<_, String>(())
        };
        let keep_reading = async {
            while pool.world.now() < end {
                pool.world.sleep(ms(130)).await;
                let snapshot = reader.update(NAMES, |update| NAMES.map(|key| number(update, key))).await;
                snapshot.map_err(|error| format!("a snapshot ends as {error:?}"))?;
            }
            Ok(())
        };
        let adders = futures::future::try_join_all((0..NAMES.len()).map(keep_adding));
        futures::try_join!(adders, keep_reading).map(drop)
    });
}

#[test]
fn a_snapshot_is_not_starved_by_slow_updates() {
    snapshots_beside_slow_updates(ms(300), 0);
}

#[test]
fn a_snapshot_and_updates_that_take_a_third_of_the_timeout_are_all_served() {
    snapshots_beside_slow_updates(ms(700), 0);
}

/// An open bug. An update that a snapshot aborts late has no time left to run again.
#[test]
fn all_snapshots_and_some_updates_that_take_over_half_of_the_timeout_are_served() {
    snapshots_beside_slow_updates(ms(1200), 24);
}

/// Runs `script` with six servers that can each make transactions on a hundred tags.
fn play_with_large_transactions(
    seeds: u64,
    script: impl AsyncFnOnce(&Rc<Pool>, Vec<Rc<Node>>, Vec<Server>) -> Result<(), String> + Clone + 'static,
) {
    on_seeds(seeds, &with_large_transactions(script));
}

fn with_large_transactions(
    script: impl AsyncFnOnce(&Rc<Pool>, Vec<Rc<Node>>, Vec<Server>) -> Result<(), String> + Clone + 'static,
) -> impl Fn(u64, bool) -> Verdict {
    fn adjust(recipe: &mut Recipe) {
        be_patient(recipe);
        (recipe.client.calls_max, recipe.client.timeout) = (16 << 10, ms(600_000));
        (recipe.geometry.segment_bytes, recipe.region_bytes) = (32 << 10, 8 << 20);
        recipe.geometry.buckets_per_partition = 1024;
    }
    on_a_pool(&adjust, async |pool, _| {
        kill_all(pool, Role::Mender);
        let nodes = Vec::from_iter((0..6).map(|_| pool.start(Role::Server)));
        pool.world.sleep(ms(500)).await;
        let servers = nodes.iter().filter_map(|it| Some(it.caller()?.server)).collect();
        script(pool, nodes, servers).await
    })
}

async fn set_half_of(count: usize, pool: &Pool, server: &Server) -> Result<(), Error> {
    let keys = Vec::from_iter((0..count).filter(|_| pool.world.dice.one_in(2)).map(|it| format!("k{it}")));
    server.update(keys.clone(), move |update| keys.iter().for_each(|key| update.put(key, "1"))).await
}

/// The servers share one core, and rivals make more calls together than in a row.
#[test]
fn some_large_transactions_that_come_together_are_served() {
    let run = with_large_transactions(async move |pool, nodes, servers| {
        let (world, is_over) = (&pool.world, Cell::new(false));
        let toil = async {
            let mut paid = 0;
            while !is_over.get() {
                let calls = servers.iter().map(|server| server.stats().writes).sum::<u64>();
                let work = ms(1) * (calls - std::mem::replace(&mut paid, calls)) as u32;
                nodes.iter().for_each(|node| node.process.pause_until(world.now() + work));
                world.sleep(work + ms(1)).await;
            }
        };
        let race = async {
            let (began, all) = (world.now(), || servers.iter().cycle().take(12));
            for server in all() {
                _ = set_half_of(200, pool, server).await;
            }
            let timeout = (world.now() - began) * 4 / 3;
            world.sleep(ms(1000)).await;
            let set = async |server: &Server| set_half_of(200, pool, &server.with_timeout(timeout)).await;
            let outcomes = futures::future::join_all(all().map(set)).await;
            is_over.set(true);
            outcomes.iter().filter(|&&outcome| outcome == Err(Error::Unavailable)).count()
        };
        let ((), refused) = futures::join!(toil, race);
        require(refused <= 9, &format!("{refused} large transactions were refused"))
    });
    on_seeds(4, &run);
}

/// An open bug. Each rival is alive, and another is there as soon as it has gone. With 100 ms it is rare.
#[test]
fn most_puts_with_a_short_timeout_are_served_beside_those() {
    play_with_large_transactions(4, async move |pool, _, servers| {
        let (world, is_over) = (&pool.world, Cell::new(false));
        let keep_setting = async |server: &Server| {
            while !is_over.get() {
                _ = set_half_of(40, pool, &server.with_timeout(ms(2000))).await;
            }
        };
        let keep_adding = async |(server, key): (&Server, &'static str)| {
            while !is_over.get() {
                _ = add_slowly_to(key, server.with_timeout(ms(2000)), ms(300), Duration::ZERO).await;
            }
        };
        let keep_putting = async {
            let (server, mut refused) = (servers[5].with_timeout(ms(40)), 0);
            for _ in 0..200 {
                world.sleep(world.dice.up_to(ms(40))).await;
                refused += usize::from(server.put(format!("k{}", world.dice.below(4)), "1").await.is_err());
            }
            is_over.set(true);
            println!("{refused} of 200 puts were refused");
            require(refused <= 30, &format!("{refused} puts were refused"))
        };
        let setters = futures::future::join_all(servers[..3].iter().map(keep_setting));
        let adders = futures::future::join_all(servers[3..].iter().zip(["k0", "k1"]).map(keep_adding));
        futures::join!(setters, adders, keep_putting).2
    });
}

/// Several waves of intents, second runs that stage only a part, and snapshots that have given up waiting for gaps.
#[test]
fn large_transactions_are_whole_while_their_servers_stall_and_die() {
    let adjust = |recipe: &mut Recipe| {
        be_patient(recipe);
        (recipe.client.timeout, recipe.lease_slots) = (ms(400), 40);
        (recipe.geometry.segment_bytes, recipe.region_bytes) = (32 << 10, 8 << 20);
        recipe.geometry.buckets_per_partition = 64;
    };
    play_on_seeds(4, adjust, async |pool, caller| {
        let (world, all) = (&pool.world, Vec::from_iter((0..24).map(|it| format!("k{it:02}"))));
        let sum = async |server: &Server| {
            let keys = all.clone();
            server
                .update(all.clone(), move |update| keys.iter().map(|it| number(update, it)).sum::<i64>())
                .await
        };
        let start = async || {
            let (node, Caller { server, .. }) = another_server(pool).await?;
            let (all, pool) = (all.clone(), pool.clone());
            world.spawn(
                &node.process,
                Box::pin(async move {
                    loop {
                        let dice = &pool.world.dice;
                        let keys = Vec::from_iter(all.iter().filter(|_| !dice.one_in(3)).cloned());
                        let (named, closes) = (keys.clone(), dice.one_in(3));
                        // Most keys get the same value in a second run, and the first gets what they have lost.
                        let gather = move |update: &mut Update| {
                            _ = closes.then(|| update.now());
                            let total: i64 = keys.iter().map(|it| number(update, it)).sum();
                            keys[1..].iter().for_each(|key| update.put(key, keys.len().to_string()));
                            update
                                .put(&keys[0], (total - (keys.len() * (keys.len() - 1)) as i64).to_string());
                        };
                        _ = server.update(named, gather).await;
                        pool.world.sleep(ms(dice.pick(&[1, 20, 100]))).await;
                    }
                }),
            );
            Ok::<_, String>(node)
        };
        let mut nodes = [start().await?, start().await?, start().await?];
        let done = Cell::new(false);
        let harm = async {
            for nth in 0..30 {
                world.sleep(ms(world.dice.pick(&[13, 50, 170]))).await;
                if world.dice.one_in(4) {
                    pool.kill(&std::mem::replace(&mut nodes[nth % 3], start().await?));
                } else {
                    nodes[nth % 3].process.pause_until(world.now() + ms(world.dice.pick(&[5, 60, 300])));
                }
            }
            nodes.iter().for_each(|node| pool.kill(node));
            done.set(true);
            Ok(())
        };
        let audit = async {
            while !done.get() {
                let total = sum(&caller.server).await;
                require(total.unwrap_or(0) == 0, &format!("a snapshot adds up to {total:?}"))?;
                world.sleep(ms(10)).await;
            }
            Ok::<_, String>(())
        };
        futures::try_join!(harm, audit)?;
        let total = pool.eventually(ms(5000), async || said(sum(&caller.server).await)).await?;
        require(total == 0, "a transaction is torn")?;
        require(said(caller.server.get("k20").await)?.is_some(), "no transaction has committed")
    });
}
