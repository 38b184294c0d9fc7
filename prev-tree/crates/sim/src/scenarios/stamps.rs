//! Successive updates of a key are told different, rising microseconds, by servers whose clocks differ.

use std::cell::RefCell;
use std::time::SystemTime;

use client::{Expiry, Server, Update};
use fabric::Time;
use futures::future::try_join_all;

use super::clocks::connected;
use super::growth::{first_key_in, has_doubled, one_partition_of_many_keys, start_growing_mender};
use super::*;
use crate::machine::Clock;
use crate::sale::{HOUR_MS, start, strict};

const NAMES: [&str; 3] = ["{a}1", "{a}2", "{b}1"];

fn with_time_to_spare(recipe: &mut Recipe) {
    strict(recipe);
    make_roomy(recipe, 3, 2);
    recipe.client.timeout = ms(5000);
}

/// One server for each of these leads over the true time.
async fn servers<const N: usize>(pool: &Rc<Pool>, ahead_ms: [i64; N]) -> Result<Vec<Server>, String> {
    let nodes =
        Vec::from_iter((1..).zip(ahead_ms).map(|(machine, ms)| start(pool, Role::Server, machine, ms)));
    try_join_all(nodes.iter().map(|node| connected(pool, node))).await
}

async fn time_on(server: &Server, key: &str) -> Result<SystemTime, String> {
    server.update([key.to_owned()], |update| update.now()).await.map_err(|error| error.to_string())
}

/// An update that was told the time.
#[derive(Debug)]
struct Telling {
    keys: Vec<&'static str>,
    began: Time,
    ended: Time,
    told: SystemTime,
}

/// Makes one call of any kind. Only updates are told the time: the others may take away what they have left.
async fn make_any_call(pool: &Pool, server: &Server) -> Result<Option<Telling>, client::Error> {
    let dice = &pool.world.dice;
    let (key, other, began) = (dice.pick(&NAMES), dice.pick(&NAMES), pool.world.now());
    let (keys, effect) = (if dice.one_in(3) { vec![key, other] } else { vec![key] }, dice.below(4));
    let change = move |update: &mut Update| {
        match effect {
            0 => update.put(key, "x"),
            1 => update.put_expiring(key, "x", Expiry::After(ms(1))),
            2 => _ = update.delete(key),
            _ => {}
        }
        update.now()
    };
    match dice.below(8) {
        0 => server.put(key, "x").await.map(|()| None),
        1 => server.delete(key).await.map(|_| None),
        2 => server.get(key).await.map(|_| None),
        _ => {
            let told = server.update(keys.clone(), change).await?;
            Ok(Some(Telling { keys, began, ended: pool.world.now(), told }))
        }
    }
}

fn times_rise_among(callers: usize) {
    play_on(with_time_to_spare, async move |pool, _| {
        let (servers, tellings) = (servers(pool, [0, 70, -70]).await?, RefCell::new(Vec::new()));
        let keep_calling = async |_| {
            for _ in 0..120 / callers {
                let told = make_any_call(pool, &servers[pool.world.dice.below(servers.len())]).await;
                tellings.borrow_mut().extend(told.map_err(|error| error.to_string())?);
            }
            Ok::<_, String>(())
        };
        try_join_all((0..callers).map(keep_calling)).await?;
        let tellings = tellings.take();
        for (index, later) in tellings.iter().enumerate() {
            for earlier in
                tellings[..index].iter().filter(|it| it.keys.iter().any(|it| later.keys.contains(it)))
            {
                let is_in_order = earlier.ended > later.began || earlier.told < later.told;
                require(is_in_order && earlier.told != later.told, &format!("{earlier:?}, then {later:?}"))?;
            }
            let true_ms = |time| Clock::TRUE.unix_ms(time);
            let told_ms = client::internal::to_unix_ms(later.told);
            require(
                (true_ms(later.began) - 75..true_ms(later.ended) + 75).contains(&told_ms),
                "no clock shows it",
            )?;
        }
        Ok(())
    });
}

#[test]
fn the_time_rises_from_one_update_of_a_key_to_the_next() {
    times_rise_among(1);
}

#[test]
fn updates_that_race_for_a_key_are_told_different_times() {
    times_rise_among(10);
}

#[test]
fn the_updates_of_one_step_are_told_different_times() {
    play(async |_, caller| {
        let mut told = try_join_all((0..20).map(|_| time_on(&caller.server, "key"))).await?;
        told.dedup();
        require(told.len() == 20 && told.is_sorted(), &format!("{told:?}"))
    });
}

#[test]
fn the_time_stands_still_within_an_update() {
    play(async |_, caller| {
        for keys in [&NAMES[..1], &NAMES[..]] {
            let told = caller.server.update(keys.to_vec(), |update| [update.now(), update.now()]).await;
            require(told.is_ok_and(|[first, second]| first == second), &format!("{told:?}"))?;
        }
        Ok(())
    });
}

#[test]
fn the_time_of_a_key_rises_across_a_doubling() {
    let adjust = |recipe: &mut Recipe| {
        one_partition_of_many_keys(recipe);
        (recipe.wall_skew_ms, recipe.lease_slots) = (0, 16);
        // The doubling must fit in what the clocks differ by.
        let clock = client::ClockConfig { tolerance: ms(60_000), ..recipe.client.timing.clock };
        (recipe.client.timing.clock, recipe.mender.timing.clock, recipe.meta.clock) = (clock, clock, clock);
    };
    play_on(adjust, async |pool, caller| {
        let key = String::from_utf8_lossy(&pool.workload.name(first_key_in(pool, 1))).into_owned();
        caller.server.put("another", "x").await.map_err(|error| error.to_string())?;
        let before = time_on(&servers(pool, [50_000]).await?[0], &key).await?;
        kill_all(pool, Role::Mender);
        start_growing_mender(pool);
        has_doubled(pool).await?;
        require(caller.server.now().is_ok_and(|now| now < before), "the slow clock has caught up")?;
        require(time_on(&caller.server, &key).await? > before, "the child has forgotten the time")
    });
}

#[test]
fn the_time_of_a_key_rises_when_it_leaves_its_tags_bucket() {
    let adjust = |recipe: &mut Recipe| {
        with_time_to_spare(recipe);
        (recipe.client.tag_keys_max, recipe.geometry.buckets_per_partition) = (1, 64);
    };
    play_on(adjust, async |pool, _| {
        let [fast, slow] = &servers(pool, [80, -80]).await?[..] else { unreachable!() };
        slow.put("{a}1", "x").await.map_err(|error| error.to_string())?;
        let before = time_on(fast, "{a}2").await?;
        slow.put("{a}2", "x").await.map_err(|error| error.to_string())?;
        require(slow.now().is_ok_and(|now| now < before), "the slow clock has caught up")?;
        require(time_on(slow, "{a}2").await? > before, "its own bucket has forgotten the time")
    });
}

#[test]
fn a_fast_clock_expires_no_key_for_a_slow_one() {
    play_on(with_time_to_spare, async |pool, _| {
        let [fast, slow] = &servers(pool, [80, -80]).await?[..] else { unreachable!() };
        let deadline = slow.now().map_err(|error| error.to_string())? + ms(150);
        slow.put_expiring("{a}seat", "held", Expiry::At(deadline))
            .await
            .map_err(|error| error.to_string())?;
        require(time_on(fast, "{a}other").await? > deadline, "the fast clock is short of the deadline")?;
        let look = |update: &mut Update| (update.now(), update.version("{a}seat")).1;
        let seen = slow.update(["{a}seat"], look).await;
        require(
            seen.is_ok_and(|seen| seen.is_some()) || slow.now().is_ok_and(|now| now + ms(1) >= deadline),
            "the hold has ended early",
        )
    });
}

#[test]
fn the_time_of_a_clock_that_was_wrong_is_not_told_again() {
    play_on(with_time_to_spare, async |pool, caller| {
        caller.server.put("key", "x").await.map_err(|error| error.to_string())?;
        let bucket = caller.server.node().map().locate(b"key").0;
        let wrong = protocol::clock::Stamp((Clock::TRUE.unix_ms(pool.world.now()) + HOUR_MS as u64) * 1000);
        let leave_stamp = async |step: &replica::Step| {
            replica::register::look(step).await?;
            let plan = replica::register::plan(step)?;
            replica::register::advance(step, plan, Tier::Put, |state| state.stamp = Some(wrong))
                .await
                .map(drop)
        };
        for keys in [vec!["key", "{b}"], vec!["key"]] {
            in_steps(&caller, bucket, &leave_stamp).await;
            let told = caller.server.update(keys, |update| update.now()).await;
            let now = caller.server.now().map_err(|error| error.to_string())?;
            require(told.is_ok_and(|told| told <= now), &format!("{told:?} is wrong"))?;
        }
        Ok(())
    });
}

#[test]
fn an_empty_bucket_gives_back_the_room_of_its_stamp() {
    play_on(with_time_to_spare, async |pool, caller| {
        let bucket = caller.server.node().map().locate(b"key").0;
        let takes_room = || {
            let boxes = pool.network.boxes[..3].iter();
            boxes.filter_map(|model| header_on(pool, model, bucket)).any(|it| it.state.stamp.is_some())
        };
        time_on(&caller.server, "key").await?;
        require(takes_room(), "no stamp was left")?;
        pool.eventually(ms(10_000), async || require(!takes_room(), "the stamp stays")).await
    });
}
