//! Writes that wait for each other: in a server's queue, and as posts for a combiner.

use std::task::Waker;
use std::time::Duration;

use client::internal::Reading;
use client::{Condition, Error, Expiry, Increment, Server, Update};
use fabric::{ConnectError, Host, Link, LocalFuture, Time};
use futures::future::{Either, join_all};

use super::answers::said;
use super::transactions::another_server;
use super::*;

fn leave_only_reserves(pool: &Pool) {
    let closed = Segment::Closed { nonce: 1 }.to_word().to_le_bytes();
    for model in &pool.network.boxes {
        for (index, segment) in (0..).zip(pool.anatomy(model).segments()) {
            if matches!(segment, Segment::Ready { tier: Tier::Put, .. }) {
                model.store(pool.plan.segment_word(index), &closed);
            }
        }
    }
}

/// Runs `script` with `{7}cart` and `{7}hold` present, once only the reserves are left and there is no meta.
fn play_in_drought(script: impl AsyncFnOnce(&Rc<Pool>, Caller) -> Result<(), String> + Clone + 'static) {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        (recipe.client.timing.space_patience, recipe.client.timeout) = (ms(5000), ms(2000));
        recipe.client.calls_max = 1000;
    };
    play_on(adjust, async |pool, caller| {
        for key in ["{7}cart", "{7}hold"] {
            assert_eq!(caller.server.put(key, "1").await, Ok(()));
        }
        pool.world.sleep(ms(200)).await;
        [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        pool.world.sleep(ms(20)).await;
        leave_only_reserves(pool);
        script(pool, caller).await
    });
}

fn delete_after_put(delay: Duration) {
    play_in_drought(async move |pool, caller| {
        let delete = async {
            pool.world.sleep(delay).await;
            caller.server.with_timeout(ms(500)).delete("{7}hold").await
        };
        let outcomes = futures::join!(caller.server.put("{7}cart", "2"), delete);
        require(outcomes == (Err(Error::Full), Ok(true)), &format!("the calls ended as {outcomes:?}"))
    });
}

#[test]
fn a_delete_passes_a_put_that_waits_for_space() {
    delete_after_put(ms(200));
}

#[test]
fn a_delete_leaves_the_batch_of_a_put_that_waits_for_space() {
    delete_after_put(Duration::ZERO);
}

/// Its time is up while it waits for room, so it has none for the look that would confirm the refusal.
#[test]
fn a_transaction_that_waits_for_space_until_its_deadline_is_told_that_there_is_none() {
    play_in_drought(async |_, caller| {
        let keys = ["cart", "hold"];
        let put_all = move |update: &mut Update| keys.into_iter().for_each(|key| update.put(key, "2"));
        let outcome = caller.server.update(keys, put_all).await;
        require(outcome == Err(Error::Full), &format!("the transaction ends as {outcome:?}"))
    });
}

/// Its time is up while it waits for a new lease. But it is the want of room that has stopped it.
#[test]
fn a_put_is_told_that_the_pool_is_full_though_a_lease_is_revoked_at_the_last_moment() {
    for (victim, early_ms) in (0..3).flat_map(|victim| [2, 4, 6, 8, 10].map(|early_ms| (victim, early_ms))) {
        play_in_drought(async move |pool, caller| {
            let revoke = async {
                pool.world.sleep(ms(2000 - early_ms)).await;
                pool.anatomy(&pool.network.boxes[victim]).revoke_servers();
            };
            let outcome = futures::join!(caller.server.put("{7}cart", "2"), revoke).0;
            require(outcome == Err(Error::Full), &format!("the put ends as {outcome:?}"))
        });
    }
}

/// Keeps others off `{7}cart` for most of a timeout, and needs no room for that.
async fn hold_cart(pool: &Pool, server: &Server) {
    hold_cart_for(pool, server, ms(1700)).await;
}

async fn hold_cart_for(pool: &Pool, server: &Server, time: Duration) {
    let reading = Reading::all();
    let think = async |()| pool.world.sleep(time).await;
    _ = server
        .update_slowly(vec!["{7}cart".into()], reading, Duration::ZERO, |_| (), think, |_, ()| ())
        .await;
}

/// It waits for a rival while puts find no room. But it needs none itself, and it is the boxes that stop it.
#[test]
fn a_transaction_that_only_deletes_is_not_told_that_the_pool_is_full() {
    play_in_drought(async |pool, caller| {
        assert_eq!(caller.server.put("new", "1").await, Err(Error::Full));
        let puts = join_all((0..5).map(async |index| {
            pool.world.sleep(ms(100 * index)).await;
            caller.server.put(format!("new{index}"), "1").await
        }));
        let keys = ["{7}cart", "other"];
        let delete_all = move |update: &mut Update| keys.into_iter().for_each(|key| _ = update.delete(key));
        let delete = async {
            pool.world.sleep(ms(150)).await;
            caller.server.update(keys, delete_all).await
        };
        let stall = async {
            pool.world.sleep(ms(900)).await;
            pool.network.boxes.iter().for_each(|it| it.process().pause_until(pool.world.now() + ms(3000)));
        };
        let outcome = futures::join!(delete, puts, hold_cart(pool, &caller.server), stall).0;
        require(outcome == Err(Error::Unavailable), &format!("the delete ends as {outcome:?}"))
    });
}

/// It has too little time left to see that meta is silent, unless it has looked while it waited.
#[test]
fn a_put_that_has_waited_for_a_rival_is_told_that_the_pool_is_full() {
    play_in_drought(async |pool, caller| {
        assert_eq!(another_server(pool).await?.1.server.put("{7}cart", "2").await, Err(Error::Full));
        let (_, other) = another_server(pool).await?;
        let put = async {
            pool.world.sleep(ms(150)).await;
            other.server.put("{7}cart", "2").await
        };
        let outcome = futures::join!(put, hold_cart(pool, &caller.server)).0;
        require(outcome == Err(Error::Full), &format!("the put that has waited ends as {outcome:?}"))
    });
}

/// With the default timings, a write with a short timeout waits for a rival. Then it finds no room. A sleeper holds up
/// the sweeps, so only meta's beat tells whether any is on its way.
#[test]
fn a_write_that_has_waited_for_a_rival_knows_whether_meta_is_there() {
    let adjust = |recipe: &mut Recipe| {
        super::room::adjust(recipe);
        recipe.meta.grace_patience = ms(12_000);
    };
    let cases = [300, 450, 550, 900].into_iter().flat_map(|held| [(held, false), (held, true)]);
    for ((held, has_meta), is_across) in cases.flat_map(|it| [(it, false), (it, true)]) {
        play_on_seeds(2, adjust, async move |pool, caller| {
            let ((_, other), sleeper) = (another_server(pool).await?, pool.start(Role::Server));
            pool.world.sleep(ms(200)).await;
            sleeper.process.pause_until(pool.world.now() + ms(10_000));
            pool.world.sleep(ms(1000)).await;
            if !has_meta {
                // A mender would sweep in its place.
                [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
            }
            leave_only_reserves(pool);
            let write = async {
                pool.world.sleep(ms(50)).await;
                let keys = &["{7}cart", "other"][..1 + usize::from(is_across)];
                let put_all = move |update: &mut Update| keys.iter().for_each(|key| update.put(key, "2"));
                other.server.with_timeout(ms(600)).update(keys.to_vec(), put_all).await
            };
            let outcome = futures::join!(write, hold_cart_for(pool, &caller.server, ms(held))).0;
            let expected = if has_meta { Error::Reclaiming } else { Error::Full };
            require(
                outcome == Err(expected),
                &format!("after {held} ms behind a rival, a write ends as {outcome:?}"),
            )
        });
    }
}

/// Each increment comes by itself, finds no space, and lets the next one pass.
#[test]
fn writes_that_have_waited_for_space_do_not_race_each_other() {
    const CALLS: usize = 100;
    play_in_drought(async |pool, caller| {
        let increment = async |turn| {
            pool.world.sleep(ms(5 * turn)).await;
            caller.server.increment("{7}cart", 1, 0..=1000).await
        };
        let rain = async {
            pool.world.sleep(ms(5 * CALLS + 50)).await;
            pool.start(Role::Meta);
        };
        let (outcomes, ()) = futures::join!(join_all((0..CALLS).map(increment)), rain);
        let failed = outcomes.iter().filter(|outcome| !matches!(outcome, Ok(Increment::Done(_)))).count();
        let lost_races = caller.server.stats().lost_races;
        require(
            failed == 0 && lost_races < 10,
            &format!("{failed} increments failed, and the only server lost {lost_races} races"),
        )
    });
}

/// A host on which the 39 bits that a post has for its nonce take only 256 values.
struct Unlucky(Rc<dyn Host>);

impl Host for Unlucky {
    fn random(&self) -> u64 {
        self.0.random() & (u64::MAX << 39 | 0xff)
    }

    fn now(&self) -> Time {
        self.0.now()
    }

    #[allow(clippy::disallowed_methods, reason = "it only passes the reading on")]
    fn unix_us(&self) -> u64 {
        self.0.unix_us()
    }

    fn spawn(&self, task: LocalFuture<()>) {
        self.0.spawn(task);
    }

    fn wake_at(&self, time: Time, waker: Waker) {
        self.0.wake_at(time, waker);
    }

    fn connect(&self, address: &str) -> LocalFuture<Result<Link, ConnectError>> {
        self.0.connect(address)
    }
}

/// The receipt for a server's last post is still on the box when it makes the next.
#[test]
fn an_increment_never_takes_the_receipt_of_the_one_before() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        recipe.client.combine_after_races = 1;
    };
    play_on(adjust, async |pool, _| {
        let count = async |_| {
            let host = Rc::new(Unlucky(pool.operator()));
            let server = Server::connect(host, &pool.addresses(), pool.recipe.client.clone()).await.unwrap();
            let mut sums = Vec::new();
            for _ in 0..200 {
                if let Ok(Increment::Done(sum)) = server.increment("sold", 1, 0..=i64::MAX).await {
                    sums.push(sum);
                }
            }
            server.close().await;
            (sums, server.stats().combined)
        };
        let (sums, combined): (Vec<_>, Vec<_>) = join_all((0..4).map(count)).await.into_iter().unzip();
        require(combined.iter().sum::<u64>() > 100, "too few increments were combined")?;
        let mut sums = sums.concat();
        sums.sort_unstable();
        require(sums.windows(2).all(|pair| pair[0] < pair[1]), "two increments returned the same sum")
    });
}

/// Each box in turn revokes its leases, is cut off, or stands still, while increments are posted on it.
#[test]
fn no_increment_ends_unknown_for_one_box() {
    const SERVERS: usize = 8;
    let crowded = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        (recipe.lease_slots, recipe.scratch_bytes) = (6 * SERVERS as u32, recipe.scratch_bytes * 4);
        (recipe.client.combine_after_races, recipe.client.timeout) = (1, ms(2000));
    };
    play_on_seeds(12, crowded, async |pool, caller| {
        let (world, is_over, done, unknown) = (&pool.world, Cell::new(false), Cell::new(0), Cell::new(0));
        let nodes: Vec<_> = (0..SERVERS).map(|_| pool.start(Role::Server)).collect();
        world.sleep(ms(200)).await;
        let servers: Vec<_> =
            nodes.iter().map(|node| node.caller().expect("it has connected").server).collect();
        let total = |of: fn(client::Stats) -> u64| servers.iter().map(|it| of(it.stats())).sum::<u64>();
        let count = async |server: &Server| {
            while !is_over.get() {
                let doubts_before = total(|stats| stats.doubts);
                match server.increment("sold", 1, 0..=i64::MAX).await {
                    Ok(_) => done.update(|done| done + 1),
                    // The fine print of promise 9: a swap was in flight on the box.
                    Err(Error::Unknown) if total(|stats| stats.doubts) > doubts_before => {
                        unknown.update(|unknown| unknown + 1)
                    }
                    Err(error) => return Err(format!("an increment ended as {error:?}")),
                }
            }
            Ok(())
        };
        let faults = async {
            for model in &pool.network.boxes {
                world.sleep(ms(300)).await;
                let (process, until) = (model.process(), world.now() + ms(700));
                let slots = layout::SERVER_SLOTS_START..model.greeting().lease_slots;
                match world.dice.below(4) {
                    0 => slots.for_each(|slot| model.store(fabric::wire::lease_address(slot), &[0; 8])),
                    1 => pool.network.cut(None, Some(process), until),
                    2 => pool.network.cut(Some(process), None, until),
                    _ => process.pause_until(until),
                }
                world.sleep(ms(700)).await;
            }
            is_over.set(true);
            Ok(())
        };
        futures::try_join!(futures::future::try_join_all(servers.iter().map(count)), faults)?;
        require(total(|stats| stats.combined) > 100, "too few increments were combined")?;
        let possible = done.get()..=done.get() + unknown.get();
        let sum = caller.server.increment("sold", 0, possible.clone()).await;
        require(matches!(sum, Ok(Increment::Done(_))), &format!("{possible:?} were made, but it is {sum:?}"))
    });
}

/// A post that waited for a sweep could not be refused in time.
#[test]
fn no_increment_ends_unknown_for_want_of_room() {
    count_until_full(false);
}

/// No room ever comes, and a server would wait for it for longer than a call lasts.
#[test]
fn no_increment_ends_unknown_for_want_of_room_that_never_comes() {
    count_until_full(true);
}

fn count_until_full(for_good: bool) {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        (recipe.client.timing.space_patience, recipe.client.timeout) = (ms(1200), ms(2000));
        (recipe.client.timing.step_limit, recipe.client.timing.release_after) = (ms(500), ms(3000));
        (recipe.client.timing.tick, recipe.client.combine_after_races) = (ms(1), 2);
        if for_good {
            recipe.client.timing.space_patience = ms(5000);
        }
    };
    play_on_seeds(4, adjust, async move |pool, _| {
        pool.auditor.is_hasty.set(true);
        let nodes: Vec<_> = (0..4).map(|_| pool.start(Role::Server)).collect();
        pool.world.sleep(ms(300)).await;
        kill_all(pool, Role::Meta);
        if for_good {
            kill_all(pool, Role::Mender);
        }
        // No record is smaller than this.
        let has_filled_a_box = || {
            let stats = nodes.iter().filter_map(|node| node.caller()).map(|it| it.server.stats());
            stats.map(|it| it.primary_swaps - it.lost_races).sum::<u64>() * 112 > pool.recipe.region_bytes
        };
        let count = async |node: &Rc<crate::pool::Node>| {
            let server = node.caller().expect("the server has connected").server;
            // A mender that stands in makes room again and again, each time too late.
            while for_good || !has_filled_a_box() {
                server.increment("sold", 1, 0..=i64::MAX).await?;
            }
            Ok(())
        };
        let ends = join_all(nodes.iter().map(count)).await;
        require(
            !ends.contains(&Err(Error::Unknown)),
            &format!("nothing has failed, yet calls ended as {ends:?}"),
        )
    });
}

/// Its thread gets to run only once in 20 ms.
#[test]
fn a_saturated_server_learns_how_long_its_round_trips_are() {
    play(async |pool, _| {
        let node = pool.start(Role::Server);
        pool.world.sleep(ms(200)).await;
        let server = node.caller().ok_or("the server has not connected")?.server;
        let saturate = async {
            for _ in 0..100 {
                node.process.pause_until(pool.world.now() + ms(20));
                pool.world.sleep(ms(20) + Duration::from_micros(1)).await;
            }
        };
        let read = async { while server.get("key").await.is_ok() {} };
        futures::future::select(std::pin::pin!(saturate), std::pin::pin!(read)).await;
        let round_trip = server.node().context.round_trip.get();
        require(round_trip > ms(10), &format!("it takes a round trip for {round_trip:?}"))
    });
}

/// Each run of the slow update takes about thirty round trips.
#[test]
fn a_slow_update_gets_its_turn_beside_a_busy_server() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        (recipe.client.calls_max, recipe.client.timing.tick) = (100, ms(1));
        recipe.client.timing.release_after = ms(3000);
    };
    play_on(adjust, async |pool, busy| {
        let node = pool.start(Role::Server);
        pool.world.sleep(ms(200)).await;
        let slow = node.caller().ok_or("the server has not connected")?.server;
        let keep_busy = async |turn| {
            pool.world.sleep(Duration::from_micros(300) * turn).await;
            while busy.server.put("{7}cart", "1").await.is_ok() {}
        };
        let world = pool.world.clone();
        let update = async {
            pool.world.sleep(ms(50)).await;
            let change = move |update: &mut client::Update| {
                node.process.pause_until(world.now() + ms(30));
                update.put("{7}hold", "1");
            };
            slow.update(["{7}hold"], change).await
        };
        match futures::future::select(std::pin::pin!(update), join_all((0..10).map(keep_busy))).await {
            Either::Left((outcome, _)) => {
                require(outcome.is_ok(), &format!("the update ended as {outcome:?}"))
            }
            Either::Right(_) => Err("the puts failed".into()),
        }
    });
}

/// A server is paused just after its swap on the primary, or its first copy. A rival then does `overtake`, and only after
/// that does `late` begin. It waits for the paused batch, and so inherits a state that is out of date.
fn play_overtaken_chain(
    overtake: impl AsyncFnOnce(&Server) -> bool + Clone + 'static,
    late: impl AsyncFnOnce(&Server) -> bool + Clone + 'static,
) {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        recipe.client.timing.release_after = ms(3000);
    };
    for nth in [1, 2] {
        let (overtake, late) = (overtake.clone(), late.clone());
        play_on(adjust, async move |pool, rival| {
            let sleeper = pool.start(Role::Server);
            pool.world.sleep(ms(200)).await;
            let server = sleeper.caller().ok_or("the server has not connected")?.server;
            // A sweep would end the era.
            [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
            pool.world.sleep(ms(200)).await;
            let swaps = Cell::new(0);
            let paused = upon(pool, move |pool, access, place| {
                let is_swap = matches!((access.verb, place), (Verb::Cas { .. }, Place::Head { .. }));
                let has_swapped = is_swap && Rc::ptr_eq(access.sender, &sleeper.process);
                swaps.update(|swaps| swaps + usize::from(has_swapped));
                (swaps.get() == nth)
                    .then(|| sleeper.process.pause_until(pool.world.now() + ms(150)))
                    .is_some()
            });
            let afterwards = async {
                paused.await?;
                require(overtake(&rival.server).await, "the rival has failed")?;
                require(late(&server).await, "a call has missed a write that ended before it began")
            };
            futures::join!(server.put("seat", "first"), afterwards).1
        });
    }
}

#[test]
fn a_batch_that_writes_nothing_does_not_answer_from_what_it_inherited() {
    play_overtaken_chain(
        async |rival: &Server| rival.delete("seat").await == Ok(true),
        async |server: &Server| {
            let put = server.put_if("seat", "late", client::Expiry::Never, client::Condition::Absent);
            matches!(put.await, Ok(Some(_)))
        },
    );
}

#[test]
fn a_put_that_inherits_is_not_absorbed_by_an_earlier_put() {
    play_overtaken_chain(
        async |rival: &Server| rival.put("seat", "rival").await.is_ok(),
        async |server: &Server| {
            server.put("seat", "late").await.is_ok()
                && matches!(server.get("seat").await, Ok(Some(item)) if item.value == "late")
        },
    );
}

/// As a mender leaves it that is killed after a long wait.
#[test]
fn a_claim_that_is_left_behind_costs_no_call_its_deadline() {
    play(async |pool, caller| {
        let (bucket, ..) = lone_key(pool, &caller).await;
        let leave_claim = async |step: &replica::Step| {
            drop(step.ask_claims().map(|claims| claims.make(ms(10_000), ms(10_000))));
            Ok(())
        };
        replica::Retry::mending(caller.server.node(), bucket, ms(600)).run(leave_claim).await.unwrap();
        for _ in 0..50 {
            pool.world.sleep(ms(20)).await;
            done(put(pool, &caller, 0).await)?;
        }
        Ok(())
    });
}

/// The claim is seconds older than the put. A second server that has not looked for claims overtakes the put, which
/// is then absorbed, or finds its condition false.
#[test]
fn a_put_that_stands_back_ends_soon_after_it_is_overtaken() {
    for has_condition in [false, true] {
        // Once a long wait had opened a log, each later put would be posted, and so stand back for nobody.
        let adjust = |recipe: &mut Recipe| {
            (recipe.client.timeout, recipe.client.combine_after_races) = (ms(8000), u32::MAX)
        };
        play_on(adjust, async move |pool, waiter| {
            let (bucket, ..) = lone_key(pool, &waiter).await;
            let (key, world) = (pool.workload.name(0), &pool.world);
            let leave_claim = async |step: &replica::Step| {
                drop(step.ask_claims().map(|claims| claims.make(ms(10_000), ms(10_000))));
                Ok(())
            };
            for _ in 0..100 {
                let (node, rival) = another_server(pool).await?;
                let version = said(waiter.server.get(&key).await)?.ok_or("the key is absent")?.version;
                in_steps(&waiter, bucket, leave_claim).await;
                let (began, server) = (world.now(), &waiter.server);
                let waits = async {
                    if has_condition {
                        said(
                            server.put_if(key.clone(), "late", Expiry::Never, Condition::At(version)).await,
                        )?;
                    } else {
                        said(server.put(key.clone(), "late").await)?;
                    }
                    Ok::<_, String>(world.now())
                };
                let overtakes = async {
                    world.sleep(ms(100)).await;
                    if !has_condition {
                        // This one's base is older than the put, so it cannot stand in for that.
                        said(rival.server.put(key.clone(), "first").await)?;
                    }
                    said(rival.server.put(key.clone(), "other").await).map(|()| world.now())
                };
                let (ended, overtaken) = futures::try_join!(waits, overtakes)?;
                // A server that has lost no race looks for a claim only now and then.
                if ended > began + ms(100) && overtaken < began + ms(200) {
                    return require(
                        ended < overtaken + ms(100),
                        "a put has slept until a turn that it did not need",
                    );
                }
                pool.kill(&node);
            }
            Err("no put has stood back".into())
        });
    }
}
