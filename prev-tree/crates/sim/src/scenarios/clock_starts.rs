//! A machine starts with a wrong clock in the middle of a sale.

use super::clocks::{connected, takes_a_whole_hold};
use super::*;
use crate::sale::*;

fn with_more_leases(recipe: &mut Recipe) {
    strict(recipe);
    recipe.lease_slots = 32;
}

/// What it has left on the boxes says that its clock was right. That was before the clock was set, if only by a little.
#[test]
fn a_machine_that_starts_again_as_its_clock_begins_to_creep_makes_no_second_winner() {
    for (ahead_ms, is_silent) in [0, 450, 900].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        play_on(with_more_leases, async move |pool, _| {
            let sound = pool.nodes.borrow().clone();
            let start_all = |ahead_ms| [Role::Server, Role::Server].map(|it| start(pool, it, 7, ahead_ms));
            let before = start_all(0);
            let faults = async {
                before.iter().for_each(|node| pool.kill(node));
                let again = start_all(ahead_ms);
                if is_silent {
                    // A new machine that is alone for longer than its clock is off is believed: docs/known-issues.md.
                    let until = pool.world.now() + ms(ahead_ms as usize / 2);
                    sound.iter().for_each(|node| node.process.pause_until(until));
                }
                if ahead_ms > 0 {
                    pool.world.sleep(HOLD).await;
                }
                creep(pool, &again).await;
                Ok(())
            };
            sale(pool, faults).await
        });
    }
}

/// The last reading on the boxes is older than a hold, and only bounds the time from below. Whichever way the new clock is
/// wrong, its holds are taken in doubt.
#[test]
fn a_wrong_clock_that_starts_long_after_the_last_reading_serves_no_expired_seat_and_takes_whole_holds() {
    for ahead_ms in [-HOUR_MS, HOUR_MS] {
        play_on(with_more_leases, async move |pool, caller| {
            let faults = async {
                assert_eq!(take(&caller.server, "last").await, Ok(true));
                let until = pool.world.now() + HOLD * 6;
                pool.nodes.borrow().iter().for_each(|node| node.process.pause_until(until));
                pool.world.sleep(HOLD * 2).await;
                let server = connected(pool, &start(pool, Role::Server, 7, ahead_ms)).await?;
                require(!matches!(server.get("last").await, Ok(Some(_))), "an expired seat is served")?;
                pool.world.sleep(HOLD / 2).await;
                takes_a_whole_hold(pool, &server).await?;
                pool.world.sleep(until.saturating_sub(pool.world.now())).await;
                Ok(())
            };
            sale(pool, faults).await
        });
    }
}
