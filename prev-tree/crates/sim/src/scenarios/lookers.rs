//! A guard that its writer has left behind must be lifted, also by readers whose time is short.

use super::answers::said;
use super::*;
use crate::machine::Weather;

/// Each try has the time for twelve round trips. That is enough to look once and to write, but not for every look.
fn is_answered_past_an_old_guard(read: impl AsyncFn(&client::Server) -> bool + Copy + 'static) {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        recipe.client.timing.release_after = ms(5000);
    };
    play_on(adjust, async move |pool, caller| {
        kill_all(pool, Role::Mender);
        pool.network.set_weather(Weather { delay: ms(2), is_steady: true, ..Weather::CALM });
        for _ in 0..20 {
            said(caller.server.put("seat", "A").await)?;
        }
        let set_guard = async |step: &replica::Step| {
            step.hear_all().await;
            let plan = replica::register::plan(step)?;
            replica::register::advance(step, plan, Tier::Put, |state| state.guarded = true).await.map(drop)
        };
        in_steps(&caller, Bucket::default(), set_guard).await;
        let hasty = caller.server.with_timeout(ms(12 * 4));
        for _ in 0..10 {
            pool.world.sleep(ms(50)).await;
            if read(&hasty).await {
                return Ok(());
            }
        }
        Err("no reader gets to lift the guard".into())
    });
}

#[test]
fn a_get_that_has_little_time_lifts_a_guard() {
    is_answered_past_an_old_guard(async |server| server.get("seat").await.is_ok());
}

#[test]
fn a_scan_that_has_little_time_lifts_a_guard() {
    is_answered_past_an_old_guard(async |server| server.with_timeout(ms(8 * 4)).scan(0, 10).await.is_ok());
}
