//! Each call takes effect at one instant, and any time that it was told is that instant.

use std::cell::RefCell;
use std::time::Duration;

use client::{Condition, Expiry, Item, Server, Update};
use futures::future::join_all;
use layout::Version;

use super::answers::{Sleeper, be_patient, said};
use super::late::is_listed;
use super::transactions::another_server;
use super::*;
use crate::machine::Weather;
use crate::pool::Node;

const KEY: &str = "{b}est";
const LIFETIME_MS: u64 = 60_000;

fn spawn<T: 'static>(server: &Server, call: impl Future<Output = T> + 'static) -> Rc<Cell<Option<T>>> {
    let outcome = Rc::new(Cell::new(None));
    let told = outcome.clone();
    server.node().context.host.spawn(Box::pin(async move { told.set(Some(call.await)) }));
    outcome
}

/// A sleeper that had to ask for space would run again.
fn keep_space(recipe: &mut Recipe) {
    be_patient(recipe);
    recipe.client.timing.release_after = ms(3000);
}

fn sees_new(update: &Update) -> bool {
    update.get(KEY).is_some_and(|item| item.value == "new")
}

/// A put lies on its primary alone. An update finds it there, and falls asleep. Later a get hears only the followers.
/// Returns what the update said in the end, and when that get began, if it missed the put.
async fn look_at_a_put_that_is_not_copied<T: 'static>(
    pool: &Rc<Pool>,
    lifetime: Option<Duration>,
    look: impl Fn(&mut Update) -> T + 'static,
) -> Result<Option<(T, u64)>, String> {
    kill_all(pool, Role::Mender);
    let ((getting, getter), (looking, looker)) = (another_server(pool).await?, another_server(pool).await?);
    said(looker.server.put(KEY, "old").await)?;
    let put = async move |server: Server| {
        server
            .put_expiring(
                KEY,
                "new",
                lifetime.map(|lifetime| server.now().expect("the clocks agree") + lifetime).into(),
            )
            .await
    };
    let putter = Sleeper::begin(pool, 1, ms(450), put).await?;
    let (server, wakes_at) = (looker.server.clone(), pool.world.now() + ms(400));
    let look_and_sleep = move |update: &mut Update| {
        looking.process.pause_until(wakes_at);
        look(update)
    };
    let told = spawn(&looker.server, async move { server.update([KEY], look_and_sleep).await });
    pool.world.sleep(ms(150)).await;
    let bucket = pool.plan.geometry.locate(KEY.as_bytes()).0;
    let primary = box_of(pool, bucket, first_primary(pool, bucket));
    pool.network.cut(Some(getting.process.clone()), Some(primary.process()), wakes_at);
    let got_at_ms = getter.server.latest_ms();
    let has_missed = said(getter.server.get(KEY).await)?.is_some_and(|item| item.value == "old");
    said(putter.outcome(pool).await?)?;
    let told = said(told.take().ok_or("the update has not ended")?)?;
    Ok(has_missed.then_some((told, got_at_ms)))
}

#[test]
fn a_read_is_told_no_time_before_the_commit_of_what_it_sees() {
    play_on(keep_space, async |pool, _| {
        let look = |update: &mut Update| sees_new(update).then_some(update.unix_ms());
        let missed = look_at_a_put_that_is_not_copied(pool, None, look).await?;
        let was_seen_before = matches!(missed, Some((Some(seen_ms), missed_ms)) if seen_ms < missed_ms);
        require(!was_seen_before, "a get missed a put that had been seen at an earlier time")
    });
}

#[test]
fn a_read_finds_no_key_alive_that_is_committed_only_after_its_deadline() {
    play_on(keep_space, async |pool, _| {
        let missed = look_at_a_put_that_is_not_copied(pool, Some(ms(100)), |it| sees_new(it)).await?;
        require(
            !matches!(missed, Some((true, _))),
            "a get after its deadline missed a put that was seen alive",
        )
    });
}

/// The first call sets a deadline, and the second finds it still ahead. Their swap is held up until after it.
#[test]
fn a_call_does_not_rest_on_a_deadline_of_its_own_batch_that_has_passed_since() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let (node, Caller { server: holder, .. }) = another_server(pool).await?;
        said(holder.put(KEY, "old").await)?;
        pool.world.sleep(ms(5)).await;
        let (expiry, wakes_at) =
            (Expiry::At(server.now().expect("the clocks agree") + ms(200)), pool.world.now() + ms(500));
        let look = move |update: &mut Update| {
            node.process.pause_until(wakes_at);
            sees_new(update)
        };
        let both = async move |holder: Server| {
            futures::join!(holder.put_expiring(KEY, "new", expiry), holder.update([KEY], look)).1
        };
        let told = spawn(&holder, both(holder.clone()));
        pool.world.sleep(ms(300)).await;
        require(said(server.get(KEY).await)?.is_some(), "the put was not held up")?;
        pool.world.sleep(ms(600)).await;
        require(told.take() == Some(Ok(false)), "a key was seen alive that came only after its deadline")
    });
}

/// A put is held up in a batch that has read the time, and so takes effect before a second put begins. It wins the race all the same.
#[test]
fn a_put_is_not_absorbed_by_one_that_has_an_earlier_time() {
    play_on(keep_space, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let (first, second) = (another_server(pool).await?, another_server(pool).await?);
        for server in [&server, &first.1.server, &second.1.server] {
            said(server.put(KEY, "old").await)?;
        }
        pool.world.sleep(ms(5)).await;
        // The nap is in the same batch, and so comes just before the swap of each run.
        let put = |(node, caller): (Rc<Node>, Caller), value, expiry, mut naps: [usize; 2]| {
            let world = pool.world.clone();
            // It takes one nap without a guard, and one with.
            let nap = move |update: &mut Update| {
                // A call that only reads would leave its batch after a lost race.
                update.unix_ms();
                let length = std::mem::take(&mut naps[usize::from(update.is_untidy())]);
                node.process.pause_until(world.now() + ms(length));
            };
            spawn(&caller.server.clone(), async move {
                futures::join!(
                    caller.server.put_expiring(KEY, value, expiry),
                    caller.server.update(["{b}nap"], nap)
                )
                .0
            })
        };
        // It loses its first race, so the bucket seems hot to it.
        let early = put(first, "early", Expiry::After(ms(60_000)), [30, 200]);
        pool.world.sleep(ms(10)).await;
        said(server.put_if(KEY, "rival", Expiry::Never, Condition::Present).await)?;
        pool.world.sleep(ms(100)).await;
        let began = server.now().expect("the clocks agree");
        let late = put(second, "late", Expiry::Never, [0, 250]);
        pool.world.sleep(ms(500)).await;
        require((early.take(), late.take()) == (Some(Ok(())), Some(Ok(()))), "a put has failed")?;
        let deadline = said(server.get(KEY).await)?.and_then(|item| item.expires_at);
        require(deadline.is_none_or(|it| it >= began + ms(60_000)), "a put was lost to an earlier one")
    });
}

/// The key is made to stay in time, but that swap is held up until a scan has passed.
#[test]
fn a_key_that_a_scan_saw_gone_stays_gone() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let (node, Caller { server: holder, .. }) = another_server(pool).await?;
        said(holder.put_expiring(KEY, "", Expiry::After(ms(200))).await)?;
        pool.world.sleep(ms(5)).await;
        let wakes_at = pool.world.now() + ms(450);
        let persist = move |update: &mut Update| {
            node.process.pause_until(wakes_at);
            update.expire(KEY, Expiry::Never)
        };
        spawn(&holder.clone(), async move { holder.update([KEY], persist).await });
        pool.world.sleep(ms(300)).await;
        require(!said(is_listed(&server).await)?, "the write was not held up")?;
        pool.world.sleep(ms(1000)).await;
        require(said(server.get(KEY).await)?.is_none(), "a key has come back")
    });
}

/// The key had this version at some instant between two times.
#[derive(Clone, Copy, Debug)]
struct Sighting {
    version: Version,
    from_ms: u64,
    until_ms: u64,
}

/// One call of any kind, and what it shows. The deadline of a write that was told the time shows when that took effect.
async fn call_at_random(pool: &Pool, server: &Server) -> Result<Vec<Sighting>, client::Error> {
    let (began_ms, lifetime) = (server.latest_ms(), Expiry::After(Duration::from_millis(LIFETIME_MS)));
    let read = |update: &mut Update| (update.get(KEY), None);
    let read_in_time = |update: &mut Update| (update.get(KEY), Some(update.unix_ms()));
    let renew = move |update: &mut Update| {
        let before = read_in_time(update);
        update.put_expiring(KEY, "told", lifetime);
        before
    };
    let (item, told_ms): (Option<Item>, _) = match pool.world.dice.below(12) {
        0 => server.put(KEY, "").await.map(|()| (None, None))?,
        1 | 2 => server.put_expiring(KEY, "", lifetime).await.map(|()| (None, None))?,
        3 => server.put_if(KEY, "", lifetime, Condition::Present).await.map(|_| (None, None))?,
        4 => server.update([KEY], renew).await?,
        5 => server.update([KEY], read).await?,
        6 => server.update([KEY], read_in_time).await?,
        7 => server.update([KEY, "other"], read_in_time).await?,
        8 => {
            let mut found = None;
            let take = |key, item| {
                found = found.take().or((key == KEY).then_some(item));
                true
            };
            server.export(8, take).await.map_err(|_| client::Error::Unavailable)?;
            (found, None)
        }
        _ => (server.get(KEY).await?, None),
    };
    let Some(item) = item else { return Ok(Vec::new()) };
    let between = |(from_ms, until_ms)| Sighting { version: item.version, from_ms, until_ms };
    let seen = told_ms.map_or((began_ms, server.latest_ms()), |told_ms| (told_ms, told_ms));
    let written =
        item.expires_at_ms().filter(|_| item.value == "told").map(|deadline_ms| deadline_ms - LIFETIME_MS);
    Ok([Some(seen), written.map(|at_ms| (at_ms, at_ms))].into_iter().flatten().map(between).collect())
}

/// Holds up a server, or what it sends to a box, or what it hears from one.
fn hold_up_at_random(pool: &Pool, nodes: &[Rc<Node>]) {
    let dice = &pool.world.dice;
    let (server, model) = (dice.pick(nodes).process.clone(), dice.pick(&pool.network.boxes).process());
    let until = pool.world.now() + dice.up_to(ms(120));
    match dice.below(4) {
        0 => server.pause_until(until),
        1 => pool.network.stall(server, until),
        2 => pool.network.cut(Some(server), Some(model), until),
        _ => pool.network.cut(Some(model), Some(server), until),
    }
}

#[test]
fn calls_that_are_held_up_at_random_take_effect_at_the_times_that_they_were_told() {
    play_on(be_patient, async |pool, _| {
        let (mut nodes, mut servers) = (Vec::new(), Vec::new());
        for _ in 0..4 {
            let (node, caller) = another_server(pool).await?;
            said(caller.server.put(KEY, "").await)?;
            nodes.push(node);
            servers.extend([caller.server.clone(), caller.server]);
        }
        pool.network.set_weather(Weather { late_one_in: 30, lag: ms(20), ..Weather::CALM });
        let (end, sightings) = (pool.world.now() + ms(5000), RefCell::new(Vec::new()));
        let rest: Duration = pool.world.dice.pick(&[ms(5), ms(40), ms(150)]);
        let keep_calling = async |server| {
            while pool.world.now() < end {
                let seen = call_at_random(pool, server).await.unwrap_or_default();
                sightings.borrow_mut().extend(seen);
                pool.world.sleep(pool.world.dice.up_to(rest)).await;
            }
        };
        let keep_holding_up = async {
            while pool.world.now() < end {
                hold_up_at_random(pool, &nodes);
                pool.world.sleep(pool.world.dice.up_to(ms(40))).await;
            }
        };
        futures::join!(join_all(servers.iter().map(keep_calling)), keep_holding_up);
        let sightings = sightings.take();
        require(sightings.len() > 50, "hardly any call was served")?;
        for old in &sightings {
            // Clocks show whole milliseconds.
            let is_before = |new: &&Sighting| new.version > old.version && new.until_ms + 1 < old.from_ms;
            if let Some(new) = sightings.iter().find(is_before) {
                return Err(format!("{old:?} comes after {new:?}"));
            }
        }
        Ok(())
    });
}
