//! Hot keys, with the default settings: calls that must not fail, for nothing that they need has failed.

use std::cell::RefCell;
use std::task::Waker;
use std::time::Duration;

use clap::Parser;
use client::{Error, Increment, Server};
use fabric::{ConnectError, Host, Link, LocalFuture, Time};
use futures::future::{join_all, try_join_all};

use super::*;
use crate::crowd::Crowd;
use crate::machine::Weather;

/// Runs `script` with that many servers, on a network with this mean round trip.
pub(super) fn play_with_servers(
    servers: usize,
    round_trip: Duration,
    script: impl AsyncFnOnce(&Rc<Pool>, Vec<Rc<crate::pool::Node>>) -> Result<(), String> + Clone + 'static,
) {
    play_with_servers_on_seeds(2, servers, round_trip, script);
}

pub(super) fn play_with_servers_on_seeds(
    seeds: u64,
    servers: usize,
    round_trip: Duration,
    script: impl AsyncFnOnce(&Rc<Pool>, Vec<Rc<crate::pool::Node>>) -> Result<(), String> + Clone + 'static,
) {
    on_seeds(seeds, &with_servers(servers, round_trip, script));
}

fn with_servers(
    servers: usize,
    round_trip: Duration,
    script: impl AsyncFnOnce(&Rc<Pool>, Vec<Rc<crate::pool::Node>>) -> Result<(), String> + Clone + 'static,
) -> impl Fn(u64, bool) -> Verdict {
    fn adjust(recipe: &mut Recipe) {
        make_roomy(recipe, 3, 1);
        recipe.region_bytes = (1 << 20) + 2048 * (4096 + 136);
        (recipe.lease_slots, recipe.scratch_bytes) = (512, 512 << 13);
        (recipe.client, recipe.meta, recipe.mender) = Default::default();
        // The server that every script is given must connect within 200 ms.
        recipe.client.timing.clock.beat = ms(20);
        (recipe.wall_skew_ms, recipe.wrong_clock, recipe.card, recipe.on_disk) = (0, None, None, false);
    }
    on_a_pool(&adjust, async move |pool, _| {
        pool.network.set_weather(Weather { delay: round_trip * 4 / 5, ..Weather::CALM });
        let nodes = (0..servers).map(|_| pool.start(Role::Server)).collect();
        pool.world.sleep(ms(1500)).await;
        script(pool, nodes).await
    })
}

pub(super) fn server_of(node: &crate::pool::Node) -> Server {
    node.caller().expect("it has connected").server
}

/// 100 servers are more than the key can take. But a call that is short of time can still be refused before its swap.
#[test]
fn an_overloaded_key_refuses_calls_and_leaves_none_unknown() {
    let flags = "crowd --servers 100 --acts update --round-trip-us 7000 --round-trips 1000";
    let fortunes = Crowd::parse_from(flags.split(' ')).gather().unwrap();
    assert!(fortunes.failures.iter().all(|&(_, error)| error != Error::Unknown), "{fortunes}");
}

/// The writer's thread loses its core for 600 ms. Meanwhile other servers find each primary in turn 25 ms late.
/// Each does so once, for one server would learn to wait.
#[test]
fn a_write_is_not_unknown_for_seven_view_changes() {
    play_with_servers(9, ms(1), async |pool, nodes| {
        let (slow, others) = (nodes[0].clone(), &nodes[1..]);
        let writer = server_of(&slow);
        let view_changes = || others.iter().map(|other| server_of(other).stats().view_changes).sum::<u64>();
        let (bucket, _) = pool.plan.geometry.locate(b"seat");
        require(writer.put("seat", "warm").await.is_ok(), "the first put has failed")?;
        pool.world.sleep(ms(20)).await;
        let paused = upon(pool, move |pool, access, place| {
            let has_swapped = swaps_head(access, place) && Rc::ptr_eq(access.sender, &slow.process);
            has_swapped.then(|| slow.process.pause_until(pool.world.now() + ms(600))).is_some()
        });
        let meanwhile = async {
            paused.await?;
            // The first put is absorbed, and changes no view, if the scrub happens to commit the sleeper's meanwhile.
            for other in others.iter().take_while(|_| view_changes() < 7) {
                let rival = other.caller().expect("it has connected");
                let primary = box_of(pool, bucket, roles(&rival, bucket).await.0).process();
                pool.network.cut(Some(primary), Some(other.process.clone()), pool.world.now() + ms(25));
                require(rival.server.put("seat", "rival").await.is_ok(), "the rival has failed")?;
                pool.world.sleep(ms(45)).await;
            }
            require(view_changes() >= 7, "too few view changes")
        };
        let (outcome, staged) = futures::join!(writer.put("seat", "first"), meanwhile);
        staged.and(require(outcome.is_ok(), &format!("the put ended as {outcome:?}")))
    });
}

/// Each server in turn is frozen. Increments that it had claimed may end unknown. Those that begin later must be done.
#[test]
fn a_frozen_combiner_fails_no_increment_that_it_never_had() {
    play_with_servers(8, ms(15), async |pool, nodes| {
        let (world, frozen, is_over) = (&pool.world, Cell::new(None), Cell::new(false));
        let count = async |(index, node): (usize, &Rc<crate::pool::Node>)| {
            let server = server_of(node);
            let caller = async |_| {
                while !is_over.get() {
                    world.sleep(world.dice.up_to(ms(200))).await;
                    let other = frozen.get().filter(|&other| other != index);
                    let outcome = server.increment("sold", 1, 0..=i64::MAX).await;
                    if outcome.is_err() && other.is_some() && frozen.get() == other {
                        return Err(format!("an increment began after the freeze, and ended as {outcome:?}"));
                    }
                }
                Ok(())
            };
            try_join_all((0..4).map(caller)).await
        };
        let faults = async {
            for (index, node) in nodes.iter().enumerate() {
                world.sleep(ms(2000)).await;
                node.process.pause_until(world.now() + ms(4000));
                frozen.set(Some(index));
                world.sleep(ms(3900)).await;
                frozen.set(None);
            }
            is_over.set(true);
        };
        let (counted, ()) = futures::join!(join_all(nodes.iter().enumerate().map(count)), faults);
        counted.into_iter().try_for_each(|it| it.map(drop))
    });
}

/// Each server in turn is frozen for a little less than the timeout.
#[test]
fn no_increment_is_refused_when_its_combiner_comes_back_late() {
    play_with_servers(8, ms(4), async |pool, nodes| {
        let (world, is_over) = (&pool.world, Cell::new(false));
        let frozen_until = RefCell::new(vec![Time::default(); nodes.len()]);
        let count = async |(index, node): (usize, &Rc<crate::pool::Node>)| {
            while !is_over.get() {
                let began = world.now();
                let outcome = server_of(node).increment("sold", 1, 0..=i64::MAX).await;
                let is_excused = outcome == Err(Error::Unknown) || began <= frozen_until.borrow()[index];
                require(outcome.is_ok() || is_excused, "an increment was refused")?;
            }
            Ok::<_, String>(())
        };
        let faults = async {
            for (index, node) in nodes.iter().enumerate() {
                world.sleep(ms(500)).await;
                let until = world.now() + pool.recipe.client.timeout * 19 / 20;
                frozen_until.borrow_mut()[index] = until;
                node.process.pause_until(until);
                world.sleep(pool.recipe.client.timeout).await;
            }
            is_over.set(true);
        };
        let (counted, ()) = futures::join!(join_all(nodes.iter().enumerate().map(count)), faults);
        counted.into_iter().collect()
    });
}

/// The writer sleeps after its swap, and is overtaken. Then every box is so slow that its look takes most of a step.
#[test]
fn a_writer_in_doubt_waits_for_its_voucher() {
    for delay_ms in (60..=200).step_by(20) {
        play_with_servers(2, ms(1), async move |pool, nodes| {
            let (world, writer, rival) = (pool.world.clone(), server_of(&nodes[0]), server_of(&nodes[1]));
            let add = async |server: &Server| server.update(["seat"], |it| it.put("seat", "taken")).await;
            require(add(&rival).await.and(add(&writer).await).is_ok(), "the first writes have failed")?;
            world.sleep(ms(20)).await;
            let paused = upon(pool, |pool, access, place| {
                swaps_head(access, place)
                    .then(|| access.sender.pause_until(pool.world.now() + ms(600)))
                    .is_some()
            });
            let meanwhile = async {
                paused.await?;
                require(add(&rival).await.is_ok(), "the rival has failed")?;
                let slow = Weather { delay: ms(delay_ms), ..Weather::CALM };
                pool.network.set_weather(slow);
                Ok(())
            };
            let patient = writer.with_timeout(ms(10_000));
            let (outcome, staged): (_, Result<(), String>) = futures::join!(add(&patient), meanwhile);
            pool.network.set_weather(Weather::CALM);
            staged.and(require(outcome.is_ok(), &format!("the write ended as {outcome:?}")))
        });
    }
}

/// Each of three servers has long been cut off from another box. The rival commits the writer's state on the follower that
/// the writer lacks, and builds on it. The third then deposes the primary, and so names only the rival's state.
#[test]
fn a_write_is_not_unknown_though_each_server_lacks_another_box() {
    for lacked in [0, 1] {
        play_with_servers(3, ms(1), async move |pool, nodes| {
            let world = &pool.world;
            let [writer, rival, third] = [0, 1, 2].map(|index| server_of(&nodes[index]));
            let add = async |server: &Server| server.increment("seats", 1, 0..=100).await;
            kill_all(pool, Role::Mender);
            require(add(&writer).await.is_ok(), "the first write has failed")?;
            let (bucket, _) = pool.plan.geometry.locate(b"seats");
            let (primary, followers) = roles(&nodes[0].caller().expect("it has connected"), bucket).await;
            for (node, replica) in nodes.iter().zip([followers[lacked], followers[1 - lacked], primary]) {
                let model = box_of(pool, bucket, replica).process();
                pool.network.cut(Some(node.process.clone()), Some(model), world.now() + ms(60_000));
            }
            world.sleep(ms(8000)).await;
            require(add(&rival).await.and(add(&writer).await).is_ok(), "a write has failed beside the cuts")?;
            world.sleep(ms(20)).await;
            let paused = upon(pool, |pool, access, place| {
                swaps_head(access, place)
                    .then(|| access.sender.pause_until(pool.world.now() + ms(200)))
                    .is_some()
            });
            let meanwhile = async {
                paused.await?;
                require(add(&rival).await.and(add(&third).await).is_ok(), "a rival has failed")
            };
            let (outcome, staged) = futures::join!(add(&writer), meanwhile);
            staged?;
            require(outcome == Ok(Increment::Done(4)), &format!("the write ended as {outcome:?}"))?;
            require(add(&writer).await == Ok(Increment::Done(7)), "a write is lost, or was made twice")
        });
    }
}

/// Each box in turn is frozen together with each server, which may be the combiner. Only what that had claimed may fail.
#[test]
fn no_increment_is_refused_as_a_box_and_another_server_freeze() {
    for round_trip in [ms(1), ms(8)] {
        play_with_servers(4, round_trip, async |pool, nodes| {
            let (world, is_over) = (&pool.world, Cell::new(false));
            let frozen_until = RefCell::new(vec![Time::default(); nodes.len()]);
            let count = async |(index, node): (usize, &Rc<crate::pool::Node>)| {
                let server = server_of(node);
                let caller = async |_| {
                    while !is_over.get() {
                        world.sleep(world.dice.up_to(ms(30))).await;
                        let began = world.now();
                        let outcome = server.increment("sold", 1, 0..=i64::MAX).await;
                        let has_failed = outcome.is_err_and(|error| error != Error::Unknown);
                        require(
                            !has_failed || began <= frozen_until.borrow()[index],
                            "an increment was refused",
                        )?;
                    }
                    Ok::<_, String>(())
                };
                try_join_all((0..4).map(caller)).await
            };
            let faults = async {
                for round in 0..nodes.len() * 3 {
                    world.sleep(ms(1500)).await;
                    let (index, until) = (round % nodes.len(), world.now() + ms(2500));
                    frozen_until.borrow_mut()[index] = until;
                    nodes[index].process.pause_until(until);
                    pool.network.boxes[round % 3].process().pause_until(until);
                    world.sleep(ms(2500)).await;
                }
                is_over.set(true);
            };
            let (counted, ()) = futures::join!(join_all(nodes.iter().enumerate().map(count)), faults);
            counted.into_iter().try_for_each(|it| it.map(drop))
        });
    }
}

/// Two increments are posted as one sum, and their thread then loses its core until the first one's time is up.
#[test]
fn an_increment_is_not_unknown_for_the_deadline_of_another_in_its_post() {
    play_with_servers(5, ms(2), async |pool, nodes| {
        let (world, is_over) = (&pool.world, Cell::new(false));
        let add = async |server: &Server| server.increment("sold", 1, 0..=i64::MAX).await;
        let rival = async |node: &Rc<crate::pool::Node>| {
            while !is_over.get() {
                _ = add(&server_of(node)).await;
            }
        };
        let poster = async {
            let server = server_of(&nodes[0]);
            for _ in 0..4 {
                for _ in 0..20 {
                    _ = add(&server).await;
                }
                let hasty = server.with_timeout(ms(700));
                let stall = async {
                    world.sleep(ms(1)).await;
                    nodes[0].process.pause_until(world.now() + ms(800));
                };
                let (_, outcome, ()) = futures::join!(add(&hasty), add(&server), stall);
                is_over.set(outcome.is_err());
                require(outcome.is_ok(), &format!("the patient increment ended as {outcome:?}"))?;
            }
            is_over.set(true);
            Ok(())
        };
        futures::join!(join_all(nodes[1..].iter().map(rival)), poster).1
    });
}

/// All boxes have just been very late, and then one stops. What the server has learnt must not cost a call.
#[test]
fn a_server_that_has_met_late_frames_still_does_without_a_frozen_box() {
    play_with_servers(1, ms(10), async |pool, nodes| {
        let (world, server) = (&pool.world, server_of(&nodes[0]));
        let context = &server.node().context;
        for model in &pool.network.boxes {
            pool.network.cut(None, Some(nodes[0].process.clone()), world.now() + ms(1000));
            _ = join_all((0..8).map(|key| server.put(format!("seat{key}"), "warm"))).await;
            require(context.patience() > context.suspect_after(), "it has learnt nothing")?;
            model.process().pause_until(world.now() + ms(2500));
            let began = world.now();
            let outcomes = join_all((0..8).map(|key| server.put(format!("seat{key}"), "sold"))).await;
            require(outcomes.iter().all(Result::is_ok), &format!("the puts ended as {outcomes:?}"))?;
            require(world.now() - began < ms(600), "the puts have waited for the frozen box")?;
            world.sleep(ms(4000)).await;
        }
        world.sleep(ms(10_000)).await;
        require(context.patience() == context.suspect_after(), "it does not forget")
    });
}

/// Combiners nap after their swaps in the scratch space. So one may wake with a post that another has claimed since, and
/// be the first at its stub.
#[test]
fn two_combiners_make_no_increment_twice() {
    play_with_servers(6, ms(2), async |pool, nodes| {
        let nap = server_of(&nodes[0]).node().context.suspect_after() * 4;
        drop(upon(pool, move |pool, access, place| {
            let is_combiner =
                is_from(access, Role::Server) && is_cas(access) && matches!(place, Place::Scratch { .. });
            if is_combiner && pool.world.dice.one_in(12) {
                access.sender.pause_until(pool.world.now() + pool.world.dice.up_to(nap));
            }
            false
        }));
        let count = async |node: &Rc<crate::pool::Node>| {
            let mut outcomes = Vec::new();
            for _ in 0..400 {
                outcomes.push(server_of(node).increment("sold", 1, 0..=i64::MAX).await.map(drop));
            }
            outcomes
        };
        let outcomes = join_all(nodes.iter().map(count)).await.concat();
        let sum = number_in(server_of(&nodes[0]).get("sold").await.map_err(|error| error.to_string())?);
        let count = |wanted| outcomes.iter().filter(|&&outcome| outcome == wanted).count() as i64;
        let (done, unknown) = (count(Ok(())), count(Err(Error::Unknown)));
        require(nodes.iter().any(|node| server_of(node).stats().combined > 0), "nothing was combined")?;
        require((done..=done + unknown).contains(&sum), &format!("{done} done, {unknown} unknown, sum {sum}"))
    });
}

/// Frames are late, servers are paused, and deadlines are so near that many calls are refused or end unknown. Each
/// server adds to its own twelve bits of one counter, by increments and by updates.
#[test]
fn a_hot_write_is_applied_once_if_done_and_never_if_refused() {
    play_with_servers(5, ms(2), async |pool, nodes| {
        let (world, weather) = (&pool.world, Weather { delay: ms(2), ..Weather::CALM });
        pool.network.set_weather(Weather { late_one_in: 8, lag: ms(40), ..weather });
        let add = async |node: &crate::pool::Node, by: i64| {
            let server = server_of(node).with_timeout(world.dice.up_to(ms(1500)));
            if world.dice.one_in(20) {
                world.dice.pick(&nodes).process.pause_until(world.now() + world.dice.up_to(ms(700)));
            }
            if world.dice.one_in(2) {
                return server.increment("sold", by, 0..=i64::MAX).await.map(drop);
            }
            let change = move |update: &mut client::Update| {
                update.put("sold", (number_in(update.get("sold")) + by).to_string());
            };
            server.update(["sold"], change).await
        };
        let calls = async |place: usize| {
            let caller = async |_| {
                let mut outcomes = Vec::new();
                for _ in 0..60 {
                    outcomes.push(add(&nodes[place], 1 << (12 * place)).await);
                }
                outcomes
            };
            join_all((0..4).map(caller)).await.concat()
        };
        let outcomes = join_all((0..nodes.len()).map(calls)).await;
        pool.network.set_weather(weather);
        world.sleep(ms(3000)).await;
        let sum = number_in(server_of(&nodes[0]).get("sold").await.map_err(|error| error.to_string())?);
        outcomes.iter().enumerate().try_for_each(|(place, outcomes)| {
            let count = |wanted| outcomes.iter().filter(|&&outcome| outcome == wanted).count();
            let (done, unknown) = (count(Ok(())), count(Err(Error::Unknown)));
            let applied = (sum >> (12 * place)) as usize % (1 << 12);
            let tally =
                format!("of {} calls {done} were done, {unknown} unknown, {applied} applied", outcomes.len());
            require(
                done > 0 && done + unknown < outcomes.len() && (done..=done + unknown).contains(&applied),
                &tally,
            )
        })
    });
}

/// A look at four accounts needs a gap on each of them, and the transfers of other servers leave few.
#[test]
fn a_snapshot_is_not_starved_by_transfers() {
    let run = long_line(3, 8, |calls| {
        require(calls.iter().all(|call| !call.is_refused), "a call was refused")?;
        let [snapshots, transfers] = [true, false].map(|only_reads| {
            let calls = Vec::from_iter(calls.iter().filter(|call| call.only_reads == only_reads));
            calls[calls.len() * 99 / 100].wait
        });
        let tally = format!("the slowest snapshots took {snapshots:?}, and transfers {transfers:?}");
        require(snapshots < transfers * 5 / 4, &tally)
    });
    on_seeds(40, &run);
}

/// Without claims the last winner mostly wins again, and the slowest call takes twenty times as long as the median.
#[test]
fn transfers_of_many_servers_are_served_in_turn() {
    let run = long_line(12, 1, |calls| {
        require(calls.iter().all(|call| !call.is_refused), "a call was refused")?;
        let (median, longest) = (calls[calls.len() / 2].wait, calls[calls.len() - 1].wait);
        require(longest < median * 3, &format!("the median is {median:?}, and one took {longest:?}"))
    });
    on_seeds(8, &run);
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct CallInLine {
    wait: Duration,
    only_reads: bool,
    is_refused: bool,
}

/// `judge` gets all calls, the quickest first.
fn long_line(
    servers: usize,
    callers_each: usize,
    judge: impl Fn(&[CallInLine]) -> Result<(), String> + Copy + 'static,
) -> impl Fn(u64, bool) -> Verdict {
    const ACCOUNTS: [&str; 4] = ["ann", "bob", "cy", "di"];
    with_servers(servers, ms(2), async move |pool, nodes| {
        let (world, end) = (&pool.world, pool.world.now() + ms(20_000));
        let caller = async |server: Server| {
            let mut waits = Vec::new();
            while world.now() < end {
                let (from, to) = (world.dice.pick(&ACCOUNTS), world.dice.pick(&ACCOUNTS));
                let transfer = move |update: &mut client::Update| {
                    update.put(from, (number_in(update.get(from)) - 1).to_string());
                    update.put(to, (number_in(update.get(to)) + 1).to_string());
                };
                let (began, only_reads) = (world.now(), world.dice.one_in(4));
                let outcome = if only_reads {
                    server.update(ACCOUNTS, |_| ()).await
                } else {
                    server.update([from, to], transfer).await
                };
                let is_refused = outcome == Err(Error::Unavailable);
                require(outcome.is_ok() || is_refused, &format!("a call ended as {outcome:?}"))?;
                waits.push(CallInLine { wait: world.now() - began, only_reads, is_refused });
            }
            Ok::<_, String>(waits)
        };
        let callers = nodes.iter().flat_map(|node| (0..callers_each).map(|_| caller(server_of(node))));
        let mut waits = try_join_all(callers).await?.concat();
        waits.sort();
        judge(&waits)
    })
}

/// Each increment is polled once, and another server's transactions keep its key busy.
#[test]
fn a_write_whose_future_is_dropped_outlasts_a_transaction() {
    play_with_servers(2, ms(2), async |pool, nodes| {
        let (world, end) = (&pool.world, pool.world.now() + ms(2000));
        let (busy, hasty) = (server_of(&nodes[0]), server_of(&nodes[1]));
        let copy = |update: &mut client::Update| {
            let count = number_in(update.get("ann")).to_string();
            update.put("ann", count.clone());
            update.put("bob", count);
        };
        let transact = async {
            while world.now() < end {
                _ = busy.update(["ann", "bob"], copy).await;
                world.sleep(ms(20)).await;
            }
        };
        let begin_and_drop = async {
            for _ in 0..20 {
                world.sleep(ms(100)).await;
                futures::FutureExt::now_or_never(hasty.increment("ann", 1, 0..=100));
            }
        };
        futures::join!(transact, begin_and_drop);
        world.sleep(ms(3000)).await;
        let count = number_in(hasty.get("ann").await.map_err(|error| error.to_string())?);
        require(count > 0, "no dropped write has begun")?;
        require(count == 20, &format!("{} dropped writes were called off", 20 - count))
    });
}

#[test]
fn a_server_that_closes_first_ends_the_transactions_whose_futures_were_dropped() {
    play_with_servers(2, ms(2), async |_, nodes| {
        let (hasty, reader) = (server_of(&nodes[0]), server_of(&nodes[1]));
        let put_both = |update: &mut client::Update| ["ann", "bob"].map(|key| update.put(key, "1"));
        assert!(futures::FutureExt::now_or_never(hasty.update(["ann", "bob"], put_both)).is_none());
        hasty.close().await;
        let sum = |update: &mut client::Update| number_in(update.get("ann")) + number_in(update.get("bob"));
        let sum = reader.update(["ann", "bob"], sum).await;
        require(sum == Ok(2), &format!("the keys add up to {sum:?}"))
    });
}

pub(super) fn number_in(item: Option<client::Item>) -> i64 {
    item.map_or(0, |item| String::from_utf8_lossy(&item.value).parse().expect("it is a number"))
}

/// A host whose clock moves on while its thread computes.
struct Toiling {
    host: Rc<dyn Host>,
    toiled: Cell<Duration>,
}

impl Host for Toiling {
    fn now(&self) -> Time {
        self.host.now() + self.toiled.get()
    }

    fn wake_at(&self, time: Time, waker: Waker) {
        self.host.wake_at(time.saturating_sub(self.toiled.get()), waker);
    }

    fn random(&self) -> u64 {
        self.host.random()
    }

    #[allow(clippy::disallowed_methods, reason = "it only passes the reading on")]
    fn unix_us(&self) -> u64 {
        self.host.unix_us() + self.toiled.get().as_micros() as u64
    }

    fn spawn(&self, task: LocalFuture<()>) {
        self.host.spawn(task);
    }

    fn connect(&self, address: &str) -> LocalFuture<Result<Link, ConnectError>> {
        self.host.connect(address)
    }
}

/// As after a pause: the oldest call is at its deadline, and another gets there every half millisecond. To run them
/// all takes a fifth of the time that they have.
#[test]
fn a_backlog_that_is_as_old_as_the_deadline_drains() {
    const CALLS: u32 = 4000;
    play_with_servers(0, ms(1), async |pool, _| {
        let host = Rc::new(Toiling { host: pool.operator(), toiled: Cell::default() });
        let server = Server::connect(host.clone(), &pool.addresses(), Default::default()).await.unwrap();
        let call = async |_| {
            host.toiled.update(|toiled| toiled + Duration::from_micros(500));
            let host = host.clone();
            let change = move |update: &mut client::Update| {
                host.toiled.update(|toiled| toiled + Duration::from_micros(100));
                update.put("sold", update.value_bytes("sold").to_string());
            };
            server.update(["sold"], change).await
        };
        let outcomes = join_all((0..CALLS).map(call)).await;
        let done = outcomes.iter().filter(|outcome| outcome.is_ok()).count() as u32;
        require(done > CALLS * 3 / 4, &format!("only {done} of {CALLS} calls were done"))?;
        require(!outcomes.contains(&Err(Error::Unknown)), "nothing has failed, yet a call ended unknown")
    });
}

/// The answers to a get are held up while a put comes and goes. A later get of the same server wants the same slots.
#[test]
fn a_get_does_not_share_a_read_that_has_left() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        (recipe.client.timing.suspect_after, recipe.card, recipe.on_disk) = (ms(200), None, false);
    };
    play_on(adjust, async |pool, writer| {
        let node = pool.start(Role::Server);
        pool.world.sleep(ms(200)).await;
        let reader = node.caller().ok_or("the server has not connected")?.server;
        let lone = |key: &[u8]| pool.plan.geometry.locate(key).0 != pool.plan.geometry.locate(b"seat").0;
        let other =
            (0..100).map(|it| format!("key{it}")).find(|key| lone(key.as_bytes())).ok_or("one bucket")?;
        // Reads are shared only in a frame that is open already.
        let get_seat = async || futures::join!(reader.get(&other), reader.get("seat"), reader.get("seat")).2;
        pool.network.cut(None, Some(node.process.clone()), pool.world.now() + ms(60));
        let afterwards = async {
            pool.world.sleep(ms(10)).await;
            require(writer.server.put("seat", "sold").await.is_ok(), "the put has failed")?;
            require(
                matches!(get_seat().await, Ok(Some(_))),
                "a get has missed a put that ended before it began",
            )
        };
        futures::join!(get_seat(), afterwards).1
    });
}
