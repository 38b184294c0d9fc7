//! Calls that look at the clock and write nothing. They must be right at one instant, for state and time together.

use client::{Condition, Expiry, Update};

use super::clocks::forget_clocks;
use super::*;

/// Runs `look` on an absent seat, on a server that is paused just after its read. Meanwhile another server takes the
/// seat, and then a deadline passes. `look` is given that deadline, and says whether it found the seat free after it.
fn is_never_free_after_the_deadline(look: fn(&mut Update, u64) -> bool) {
    play(async move |pool, rival| {
        let sleeper = pool.start(Role::Server);
        pool.world.sleep(ms(200)).await;
        let server = sleeper.caller().ok_or("the server has not connected")?.server;
        let deadline_ms = server.latest_ms() + 150;
        let paused = upon(pool, move |pool, access, place| {
            let has_read = Rc::ptr_eq(access.sender, &sleeper.process) && matches!(place, Place::Head { .. });
            has_read.then(|| sleeper.process.pause_until(pool.world.now() + ms(300))).is_some()
        });
        let take_seat = async {
            paused.await?;
            pool.world.sleep(ms(20)).await;
            let taken = rival.server.put_if("seat", "B", Expiry::Never, Condition::Absent).await;
            require(matches!(taken, Ok(Some(_))), "the rival did not get the seat")?;
            require(server.latest_ms() < deadline_ms, "the rival came too late to show anything")
        };
        let (was_free, taken) =
            futures::join!(server.update(["seat"], move |update| look(update, deadline_ms)), take_seat);
        taken?;
        require(was_free == Ok(false), &format!("the seat seemed free after the deadline: {was_free:?}"))
    });
}

/// As in `SET seat A NX PXAT deadline`, which stores nothing once the deadline has passed.
#[test]
fn a_deadline_that_passes_during_a_call_makes_no_second_winner() {
    is_never_free_after_the_deadline(|update, deadline_ms| {
        update.version("seat").is_none() && update.has_passed(Some(deadline_ms))
    });
}

#[test]
fn an_old_state_is_never_seen_beside_a_later_time() {
    is_never_free_after_the_deadline(|update, deadline_ms| {
        update.version("seat").is_none() && update.unix_ms() >= deadline_ms
    });
}

/// As in `TTL` of a counter that never rests.
#[test]
fn a_look_at_the_clock_is_answered_beside_a_steady_writer() {
    play(async |pool, writer| {
        let reader = pool.start(Role::Server);
        pool.world.sleep(ms(200)).await;
        let reader = reader.caller().ok_or("the server has not connected")?.server;
        let has_answered = Cell::new(false);
        let write = async {
            while !has_answered.get() {
                let _ = writer.server.put("counter", "1").await;
            }
        };
        let read = async {
            let answer = reader.update(["counter"], |update| update.unix_ms()).await;
            has_answered.set(true);
            answer
        };
        let ((), answer) = futures::join!(write, read);
        require(answer.is_ok(), &format!("the call ended as {answer:?}"))
    });
}

#[test]
fn a_refusal_never_sees_a_key_expire_that_was_made_to_stay() {
    // The sleeper's call must outlast the pause.
    let patient = |recipe: &mut Recipe| recipe.client.timeout += ms(2 * recipe.wall_skew_ms);
    play_on(patient, async move |pool, rival| {
        let sleeper = pool.start(Role::Server);
        pool.world.sleep(ms(200)).await;
        let server = sleeper.caller().ok_or("the server has not connected")?.server;
        // The key is alive for all at first, and has expired for the sleeper when that wakes.
        let skew_ms = pool.recipe.wall_skew_ms;
        let deadline_ms = server.latest_ms() + 2 * skew_ms as u64 + 200;
        let at = client::internal::expiry_at_ms(Some(deadline_ms));
        assert_eq!(rival.server.put_expiring("seat", "B", at).await, Ok(()));
        pool.world.sleep(ms(10)).await;
        let paused = upon(pool, move |pool, access, place| {
            let has_read = Rc::ptr_eq(access.sender, &sleeper.process) && matches!(place, Place::Head { .. });
            has_read.then(|| sleeper.process.pause_until(pool.world.now() + ms(2 * skew_ms + 350))).is_some()
        });
        let persist = async {
            paused.await?;
            pool.world.sleep(ms(20)).await;
            require(
                rival.server.expire("seat", client::Expiry::Never).await == Ok(true),
                "too late to show anything",
            )
        };
        let look = server.update(["seat"], |update| {
            if update.version("seat").is_none() {
                update.refuse("no such seat")
            }
        });
        let (outcome, persisted) = futures::join!(look, persist);
        persisted?;
        require(matches!(rival.server.get("seat").await, Ok(Some(_))), "the seat is gone")?;
        require(outcome.is_ok(), &format!("the seat was there throughout, and the update says {outcome:?}"))
    });
}

/// The search must tell a server that has nothing to go by from one that has, or it would excuse any early expiry.
#[test]
fn a_wrong_clock_is_excused_only_on_a_server_that_has_nothing_to_go_by() {
    play(async |pool, caller| {
        let hour = std::time::Duration::from_secs(3600);
        assert_eq!(caller.server.put_expiring("seat", "A", Expiry::After(hour / 2)).await, Ok(()));
        let excused = || pool.counts.borrow().contains_key("lone servers with a wrong clock");
        let recipe =
            Recipe { wrong_clock: Some((Role::Server, hour.as_millis() as i64)), ..pool.recipe.clone() };
        let accompanied = pool.launch(Role::Server, &recipe);
        pool.world.sleep(ms(500)).await;
        require(accompanied.caller().is_some() && !excused(), "a server that hears others is excused")?;

        [Role::Server, Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        pool.world.sleep(ms(100)).await;
        let reminded = pool.launch(Role::Server, &recipe);
        pool.world.sleep(ms(500)).await;
        let seat =
            reminded.caller().ok_or("the boxes remember a time, and it is excused")?.server.get("seat").await;
        require(seat == Err(client::Error::ClocksDisagree), &format!("a lone server says {seat:?}"))?;

        kill_all(pool, Role::Server);
        pool.world.sleep(ms(100)).await;
        forget_clocks(pool);
        let lone = pool.launch(Role::Server, &recipe);
        pool.world.sleep(ms(500)).await;
        require(lone.caller().is_none() && excused(), "a lone server with a wrong clock makes calls")?;
        pool.start(Role::Meta);
        pool.world.sleep(ms(1000)).await;
        let server = lone.caller().ok_or("it has company, and stays out")?.server;
        // It is one clock against one, and nothing says which is right.
        let seat = server.get("seat").await;
        require(seat == Err(client::Error::ClocksDisagree), &format!("beside one other it says {seat:?}"))?;
        pool.start(Role::Mender);
        pool.world.sleep(ms(1000)).await;
        require(matches!(server.get("seat").await, Ok(Some(_))), "the seat has expired early")
    });
}
