//! A write that depends on the time must not take effect after a get has missed it at a later time.

use std::pin::pin;

use client::{Condition, Expiry, Server, Update};
use futures::future::{Either, join_all, select};

use super::answers::{SWAPS_MIN, Sleeper, be_patient, said};
use super::transactions::another_server;
use super::*;

/// Counts the bid once the auction has ended. It must not be accepted after that.
async fn count_after_the_end(pool: &Pool, server: &Server, bid: impl Future) -> Result<(), String> {
    let count = async {
        pool.world.sleep(ms(300)).await;
        said(server.get("{b}est").await)
    };
    let was_counted = futures::join!(count, bid).0?.is_some();
    let is_stored = said(server.get("{b}est").await)?.is_some();
    require(is_stored == was_counted, "a bid took effect after the end")
}

/// The auction is open for as long as the key `open` lives. The bid never asks for the time.
fn bid_while(open: &str, update: &mut Update) {
    if update.version(open).is_some() {
        update.put("{b}est", "1");
    }
}

#[test]
fn a_transaction_does_not_rest_on_a_key_that_has_expired_since() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        for nth in 1..=SWAPS_MIN {
            said(server.delete("{b}est").await)?;
            said(server.put_expiring("auction", "", Expiry::After(ms(200))).await)?;
            let bid = async |server: Server| {
                server.update(["auction", "{b}est"], |update| bid_while("auction", update)).await
            };
            let bidder = Sleeper::begin(pool, nth, ms(400), bid).await?;
            count_after_the_end(pool, &server, bidder.outcome(pool)).await?;
        }
        Ok(())
    });
}

/// So a script does that gives a key a deadline, and looks whether the key is still there.
#[test]
fn a_transaction_does_not_rest_on_a_deadline_that_has_passed_since() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        for nth in 1..=SWAPS_MIN {
            said(server.delete("{b}est").await)?;
            let end_ms = server.latest_ms() + 200;
            let bid = move |update: &mut Update| {
                if !update.has_passed(Some(end_ms)) {
                    update.put("{b}est", "1");
                }
            };
            let bid = async move |server: Server| server.update(["auction", "{b}est"], bid).await;
            let bidder = Sleeper::begin(pool, nth, ms(400), bid).await?;
            count_after_the_end(pool, &server, bidder.outcome(pool)).await?;
        }
        Ok(())
    });
}

/// The bidder falls asleep just before its swap leaves.
#[test]
fn a_write_of_one_tag_that_is_held_up_on_its_way_does_not_take_effect_late() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let (node, bidder) = another_server(pool).await?;
        said(server.put_expiring("{b}open", "", Expiry::After(ms(200))).await)?;
        // Now it has space, and need not ask for any.
        said(bidder.server.put("{b}other", "").await)?;
        let wakes_at = pool.world.now() + ms(400);
        let bid = move |update: &mut Update| {
            node.process.pause_until(wakes_at);
            bid_while("{b}open", update);
        };
        let host = bidder.server.node().context.host.clone();
        host.spawn(Box::pin(async move { _ = bidder.server.update(["{b}open", "{b}est"], bid).await }));
        count_after_the_end(pool, &server, pool.world.sleep(ms(600))).await
    });
}

pub async fn is_listed(server: &Server) -> Result<bool, client::Error> {
    let mut cursor = 0;
    loop {
        let (next, keys) = server.scan(cursor, 100).await?;
        let has_bid = keys.iter().any(|key| key == "{b}est");
        if has_bid || next == 0 {
            return Ok(has_bid);
        }
        cursor = next;
    }
}

async fn is_exported(server: &Server) -> Result<bool, String> {
    let mut has_bid = false;
    let take = |key, _| {
        has_bid |= key == "{b}est";
        true
    };
    server.export(8, take).await.map_err(|error| format!("an export ended as {error:?}"))?;
    Ok(has_bid)
}

/// The bid is held up after each of its runs in turn, while one kind of reader looks for it after the end.
#[test]
fn no_kind_of_reader_misses_a_bid_that_was_told_an_earlier_time() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        for (nth, kind) in (1..=2).flat_map(|nth| (0..7).map(move |kind| (nth, kind))) {
            said(server.delete("{b}est").await)?;
            let (node, bidder) = another_server(pool).await?;
            // With a deadline among its keys, nothing comes between a run and its swap.
            said(bidder.server.put_expiring("{b}open", "", Expiry::After(ms(60_000))).await)?;
            let (ends_ms, wakes_at) = (server.latest_ms() + 200, pool.world.now() + ms(500));
            let (process, mut runs) = (node.process.clone(), 0);
            let bid = move |update: &mut Update| {
                runs += 1;
                if runs == nth {
                    process.pause_until(wakes_at);
                }
                if update.unix_ms() < ends_ms {
                    update.put("{b}est", "1");
                }
            };
            let host = bidder.server.node().context.host.clone();
            host.spawn(Box::pin(async move { _ = bidder.server.update(["{b}open", "{b}est"], bid).await }));
            pool.world.sleep(ms(300)).await;
            let look = |update: &mut Update| update.version("{b}est").is_some();
            let was_counted = said(match kind {
                0 => server.get("{b}est").await.map(|best| best.is_some()),
                1 => server.update(["{b}est"], look).await,
                2 => server.update(["{b}est"], move |update| update.unix_ms() > 0 && look(update)).await,
                3 => server.update(["{b}est", "other"], look).await,
                4 => server.delete("{b}est").await,
                5 => is_listed(&server).await,
                _ => Ok(is_exported(&server).await?),
            })?;
            pool.world.sleep(ms(400)).await;
            let is_stored = said(server.get("{b}est").await)?.is_some();
            require(was_counted || !is_stored, &format!("reader {kind} missed a bid that then took effect"))?;
            pool.kill(&node);
        }
        Ok(())
    });
}

/// A scan does not even read a bucket whose slots show no key.
#[test]
fn a_scan_does_not_miss_a_bid_that_is_the_first_key_of_its_bucket() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let (node, bidder) = another_server(pool).await?;
        // Now it has space, and need not ask for any.
        said(bidder.server.put("{b}est", "").await)?;
        said(bidder.server.delete("{b}est").await)?;
        pool.world.sleep(ms(5)).await;
        let (ends_ms, wakes_at) = (server.latest_ms() + 200, pool.world.now() + ms(500));
        // The frame with the swap stops after the record, and its sender sleeps.
        let held_up = upon(pool, move |pool, access, _| {
            let has_key = |bytes: &[u8]| bytes.windows(6).any(|part| part == b"{b}est");
            let strikes = Rc::ptr_eq(access.sender, &node.process)
                && matches!(access.whole, Verb::Write { bytes, .. } if has_key(bytes));
            if strikes {
                pool.network.stall(node.process.clone(), wakes_at);
                node.process.pause_until(wakes_at);
            }
            strikes
        });
        let bid = move |update: &mut Update| {
            if update.unix_ms() < ends_ms {
                update.put("{b}est", "1");
            }
        };
        let host = bidder.server.node().context.host.clone();
        host.spawn(Box::pin(async move { _ = bidder.server.update(["{b}est"], bid).await }));
        held_up.await?;
        pool.world.sleep(ms(300)).await;
        require(!said(is_listed(&server).await)?, "the bid was not held up")?;
        pool.world.sleep(ms(600)).await;
        require(said(server.get("{b}est").await)?.is_none(), "a scan missed a bid that then took effect")
    });
}

/// A server on a slow link tries five times to take a seat: first alone, and then while another reads it every 5 ms.
fn take_a_polled_seat(take: impl AsyncFn(&Server) -> bool + Copy + 'static) {
    let adjust = |recipe: &mut Recipe| {
        super::room::adjust(recipe);
        super::cards::behind_cards(recipe);
        recipe.wall_skew_ms = 0;
    };
    // In some of them the reader claims the bucket while it waits for the guard.
    play_on_seeds(40, adjust, async move |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let (node, slow) = another_server(pool).await?;
        // Now both have space, and need not ask for any.
        for server in [&server, &slow.server] {
            said(server.put("seat", "").await)?;
            said(server.delete("seat").await)?;
        }
        let world = pool.world.clone();
        pool.network
            .delay(move |access| Rc::ptr_eq(access.sender, &node.process).then(|| world.now() + ms(30)));
        let takes_it = async || {
            for _ in 0..5 {
                if take(&slow.server).await {
                    return true;
                }
            }
            false
        };
        require(takes_it().await, "the seat is not taken even with no reader")?;
        said(server.delete("seat").await)?;
        let poll = async {
            while server.get("seat").await.is_ok() {
                pool.world.sleep(ms(5)).await;
            }
        };
        match select(pin!(takes_it()), pin!(poll)).await {
            Either::Left((is_taken, _)) => require(is_taken, "gets keep a slow server from writing"),
            Either::Right(_) => Err("a get has failed".into()),
        }
    });
}

#[test]
fn a_slow_server_takes_a_watched_seat_that_is_polled() {
    take_a_polled_seat(async |server| {
        let watch = |update: &mut Update| (update.witness(b"seat"), update.is_untidy());
        let watched = loop {
            match server.update(["seat"], watch).await {
                Ok((_, true)) => {}
                Ok((witness, false)) => break witness,
                Err(_) => return false,
            }
        };
        let take = move |update: &mut Update| {
            let is_untouched = update.witness(b"seat") == watched;
            is_untouched
                .then(|| update.put_expiring("seat", "A", Expiry::At(update.now() + ms(60_000))))
                .is_some()
        };
        server.update(["seat"], take).await == Ok(true)
    });
}

#[test]
fn a_slow_server_sets_a_hold_on_a_seat_that_is_polled() {
    take_a_polled_seat(async |server| {
        let hold =
            |update: &mut Update| update.put_expiring("seat", "A", Expiry::At(update.now() + ms(60_000)));
        server.update(["seat"], hold).await.is_ok()
    });
}

/// As in `WATCH seat`, and then `TIME` and `SET seat A` in a `MULTI`.
#[test]
fn a_write_does_not_take_its_own_guard_for_a_change() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        // Now it has space, and need not ask for any.
        join_all(["seat", "other"].map(|key| server.put(key, ""))).await;
        said(server.delete("seat").await)?;
        let watched = said(server.update(["seat"], |update| update.witness(b"seat")).await)?;
        let take = move |update: &mut Update| {
            let is_untouched = update.witness(b"seat") == watched;
            is_untouched
                .then(|| update.put_expiring("seat", "A", Expiry::At(update.now() + ms(60_000))))
                .is_some()
        };
        require(said(server.update(["seat"], take).await)?, "nobody has touched the seat")
    });
}

/// Starts a write on a server of its own, which falls asleep for 400 ms while its swap is on its way.
/// `seat` is what the key is given first.
async fn hold_up<T: 'static>(
    pool: &Rc<Pool>,
    seat: Option<Expiry>,
    write: impl AsyncFnOnce(Server) -> T + 'static,
) -> Result<Rc<Cell<Option<T>>>, String> {
    let (node, Caller { server, .. }) = another_server(pool).await?;
    // Now it has space, and need not ask for any.
    said(server.put_expiring("seat", "old", seat.unwrap_or_default()).await)?;
    if seat.is_none() {
        said(server.delete("seat").await)?;
    }
    pool.world.sleep(ms(5)).await;
    let wakes_at = pool.world.now() + ms(400);
    // The frame with the swap stops after the record, and its sender sleeps.
    let held_up = upon(pool, move |pool, access, place| {
        let strikes = Rc::ptr_eq(access.sender, &node.process)
            && matches!((access.whole, place), (Verb::Write { .. }, Place::Heap { .. }));
        if strikes {
            pool.network.stall(node.process.clone(), wakes_at);
            node.process.pause_until(wakes_at);
        }
        strikes
    });
    let outcome = Rc::new(Cell::new(None));
    let (host, told) = (server.node().context.host.clone(), outcome.clone());
    host.spawn(Box::pin(async move { told.set(Some(write(server).await)) }));
    held_up.await?;
    Ok(outcome)
}

#[test]
fn a_write_that_is_held_up_on_its_way_counts_its_time_to_live_from_during_its_call() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        for is_plain in [false, true] {
            let write = async move |server: Server| {
                let (began_ms, minute) = (server.latest_ms(), Expiry::After(ms(60_000)));
                if is_plain {
                    server.put_expiring("seat", "A", minute).await?;
                } else {
                    server.put_if("seat", "A", minute, Condition::Absent).await?;
                }
                Ok(began_ms + 60_000..=server.latest_ms() + 60_000)
            };
            let outcome = hold_up(pool, None, write).await?;
            pool.world.sleep(ms(300)).await;
            require(said(server.get("seat").await)?.is_none(), "the write was not held up")?;
            pool.world.sleep(ms(1000)).await;
            let allowed = said(outcome.take().ok_or("the write has not ended")?)?;
            let deadline_ms = said(server.get("seat").await)?.and_then(|seat| seat.expires_at_ms());
            require(deadline_ms.is_some_and(|it| allowed.contains(&it)), "a life began outside its call")?;
        }
        Ok(())
    });
}

#[test]
fn a_hold_that_is_held_up_on_its_way_loses_to_one_that_passes_it() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let hold = async |server: Server, name| {
            let won = server.put_if("seat", name, Expiry::After(ms(60_000)), Condition::Absent).await;
            said(won).map(|version| version.map(|_| name))
        };
        let late = hold_up(pool, None, async move |server| hold(server, "A").await).await?;
        pool.world.sleep(ms(300)).await;
        let prompt = hold(server.clone(), "B").await?;
        pool.world.sleep(ms(1000)).await;
        let winner =
            late.take().ok_or("the hold has not ended")??.xor(prompt).ok_or("not just one has won")?;
        require(
            said(server.get("seat").await)?.is_some_and(|it| it.value == winner),
            "the loser has the seat",
        )
    });
}

/// Each write finds the key alive, and gives it a minute more. A get has called it absent by the time that the write arrives.
#[test]
fn a_renewal_that_is_held_up_on_its_way_brings_no_key_back() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        for kind in 0..3 {
            let minute = Expiry::After(ms(60_000));
            let renew = async move |server: Server| match kind {
                0 => server.expire("seat", minute).await,
                1 => server.put_if("seat", "A", minute, Condition::Present).await.map(|it| it.is_some()),
                _ => server.update(["seat"], move |update| update.expire("seat", minute)).await,
            };
            let renewed = hold_up(pool, Some(Expiry::After(ms(200))), renew).await?;
            pool.world.sleep(ms(300)).await;
            require(said(server.get("seat").await)?.is_none(), "the write was not held up")?;
            pool.world.sleep(ms(1000)).await;
            require(said(server.get("seat").await)?.is_none(), "a key has come back")?;
            require(renewed.take() == Some(Ok(false)), "a key was renewed that is gone")?;
        }
        Ok(())
    });
}
