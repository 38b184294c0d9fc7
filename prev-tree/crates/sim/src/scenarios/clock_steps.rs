//! One server's clock steps forward amid its holds, while most clocks are right. No hold may count from that clock.

use std::time::Duration;

use client::{Error, Expiry, Server};

use super::clocks::connected;
use super::*;
use crate::machine::Clock;
use crate::sale::{HOLD, HOUR_MS, set_clocks, start, strict, take, take_across};

/// Returns how many holds have failed.
async fn hold_amid_steps(
    pool: &Rc<Pool>,
    judge: &Server,
    timeout: Duration,
    hold: impl AsyncFn(&Server, &str) -> Result<bool, Error>,
) -> Result<usize, String> {
    let (world, jumper) = (&pool.world, [start(pool, Role::Server, 7, 0)]);
    let server = connected(pool, &jumper[0]).await?.with_timeout(timeout);
    world.sleep(ms(1000)).await;
    let (is_over, failures) = (Cell::new(false), Cell::new(0));
    let keep_holding = async |number: u32| {
        let seat = format!("seat{number}");
        while !is_over.get() {
            let has_failed = hold(&server, &seat).await.is_err();
            failures.update(|count| count + usize::from(has_failed));
            let ends_ms = judge.get(&seat).await.ok().flatten().and_then(|it| it.expires_at_ms());
            let left_ms = ends_ms.unwrap_or(0).saturating_sub(Clock::TRUE.unix_ms(world.now()));
            require(left_ms < 1000, &format!("a hold of {HOLD:?} has {left_ms} ms left"))?;
            judge.delete(seat.clone()).await.map_err(|error| error.to_string())?;
        }
        Ok::<_, String>(())
    };
    let steps = async {
        for ahead_ms in [HOUR_MS, 0, HOUR_MS, 2 * HOUR_MS, 0] {
            world.sleep(ms(200) + world.dice.up_to(ms(30))).await;
            set_clocks(&jumper, ahead_ms);
        }
        is_over.set(true);
    };
    futures::join!(futures::future::try_join_all((0..4).map(keep_holding)), steps).0?;
    Ok(failures.get())
}

fn roomy(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 1);
    strict(recipe);
}

async fn put_expiring(server: &Server, seat: &str) -> Result<bool, Error> {
    server.put_expiring(seat.to_owned(), "held", Expiry::After(HOLD)).await.map(|()| true)
}

fn goes_by_the_majority(hold: impl AsyncFn(&Server, &str) -> Result<bool, Error> + Copy + 'static) {
    play_on(roomy, async move |pool, judge| {
        let failures = hold_amid_steps(pool, &judge.server, ms(2000), hold).await?;
        require(failures == 0, &format!("{failures} holds have failed"))
    });
}

#[test]
fn a_put_in_flight_goes_by_the_majority() {
    goes_by_the_majority(put_expiring);
}

#[test]
fn a_conditional_put_in_flight_goes_by_the_majority() {
    goes_by_the_majority(take);
}

#[test]
fn a_transaction_in_flight_goes_by_the_majority() {
    goes_by_the_majority(take_across);
}

#[test]
fn a_hold_that_cannot_wait_for_the_majority_does_not_go_by_the_step() {
    let adjust = |recipe: &mut Recipe| {
        roomy(recipe);
        recipe.client.timing.clock.beat = ms(45);
    };
    play_on(adjust, async |pool, judge| {
        let jumper = [start(pool, Role::Server, 7, 0)];
        let server = connected(pool, &jumper[0]).await?;
        pool.world.sleep(ms(1000)).await;
        // Each step voids the votes that were being gathered.
        let steps = async {
            for hours in 1..=30 {
                set_clocks(&jumper, hours * HOUR_MS);
                pool.world.sleep(ms(30)).await;
            }
        };
        let outcome = futures::join!(steps, put_expiring(&server, "seat")).1;
        pool.world.sleep(HOLD * 2).await;
        require(
            judge.server.get("seat").await == Ok(None),
            &format!("a hold has ended as {outcome:?}, and stays"),
        )
    });
}

/// Returns how many of a server's holds were refused while its clock kept stepping.
async fn hold_amid_endless_steps(pool: &Rc<Pool>) -> Result<usize, String> {
    let stepped = [start(pool, Role::Server, 1, 0)];
    let server = connected(pool, &stepped[0]).await?;
    pool.world.sleep(ms(1000)).await;
    let is_over = Cell::new(false);
    let steps = async {
        for hours in (1..).take_while(|_| !is_over.get()) {
            set_clocks(&stepped, hours * HOUR_MS);
            pool.world.sleep(ms(3)).await;
        }
    };
    let holds = async {
        let mut refused = 0;
        for _ in 0..10 {
            refused += usize::from(put_expiring(&server, "seat").await.is_err());
            pool.world.sleep(ms(50)).await;
        }
        is_over.set(true);
        refused
    };
    Ok(futures::join!(steps, holds).1)
}

/// Clones of a running virtual machine share its boot id, but not its clock.
#[test]
fn no_hold_goes_by_a_clock_that_keeps_stepping_against_the_others_of_its_machine() {
    let adjust = |recipe: &mut Recipe| {
        roomy(recipe);
        recipe.machine = Some(1);
    };
    play_on(adjust, async |pool, _| {
        let refused = hold_amid_endless_steps(pool).await?;
        require(refused == 10, &format!("{} holds go by the wrong clock", 10 - refused))
    });
}

/// After a power loss, the first clock to start would be believed at once.
fn tells_disks_of_others(server: &Server, before: Option<u64>) -> Result<(), String> {
    let word = server.node().context.clock.time_for_disks(before).filter(|&word| Some(word) >= before);
    let reminder = word.and_then(|word| layout::ClockReading::reminder(word).as_reminder());
    require(!reminder.ok_or("it tells no time")?.is_sole_machine, "the disks know of only one machine")
}

#[test]
fn a_node_that_has_just_started_does_not_call_its_machine_the_only_one() {
    play_on(roomy, async |pool, _| {
        pool.world.sleep(ms(1000)).await;
        let mut config = pool.recipe.client.clone();
        config.timing.clock.beat = ms(1000);
        let server = Server::connect(pool.operator(), &pool.addresses(), config).await;
        tells_disks_of_others(&server.map_err(|error| error.to_string())?, None)
    });
}

#[test]
fn a_node_that_doubts_the_time_still_tells_the_disks_of_other_machines() {
    play_on(roomy, async |pool, _| {
        let stepped = [start(pool, Role::Server, 7, 0)];
        let server = connected(pool, &stepped[0]).await?;
        pool.world.sleep(ms(1000)).await;
        let before = layout::Reminder { kept_ms: server.latest_ms(), is_sole_machine: true, clock_mark: 0 };
        set_clocks(&stepped, HOUR_MS);
        tells_disks_of_others(&server, Some(before.to_word()))
    });
}
