//! A server falls asleep just as it has looked at a bucket, and what it saw is outdated when it wakes.

use super::growth::{first_key_in, has_doubled, one_partition_of_many_keys, start_growing_mender};
use super::transactions::another_server;
use super::*;

fn sleeps_after_its_look(
    pool: &Rc<Pool>,
    caller: &Caller,
    for_ms: usize,
) -> impl Future<Output = Result<(), String>> + use<> {
    let sleeper = caller.process.clone();
    upon(pool, move |pool, access, place| {
        let looks = Rc::ptr_eq(access.sender, &sleeper) && matches!(place, Place::Head { .. });
        looks.then(|| sleeper.pause_until(pool.world.now() + ms(for_ms))).is_some()
    })
}

#[test]
fn a_put_that_sleeps_through_a_doubling_follows_its_key() {
    let adjust = |recipe: &mut Recipe| {
        one_partition_of_many_keys(recipe);
        (recipe.client.timeout, recipe.mender.levels_max) = (ms(10_000), 0);
    };
    play_on(adjust, async |pool, caller| {
        put_all(pool, &caller).await?;
        kill_all(pool, Role::Mender);
        pool.world.sleep(ms(100)).await;
        let (key, sleeps) = (first_key_in(pool, 1), sleeps_after_its_look(pool, &caller, 4000));
        let double = async {
            sleeps.await?;
            start_growing_mender(pool);
            has_doubled(pool).await
        };
        let (doubled, written) = futures::join!(double, put(pool, &caller, key));
        doubled.and(done(written))?;
        pool.world.sleep(ms(1)).await;
        done(get(pool, &caller, key).await)
    });
}

/// The seat is taken before the deadline, so it is never free after it.
#[test]
fn no_call_pairs_an_old_state_with_a_deadline_that_has_passed_since() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.client.timeout, recipe.wall_skew_ms) = (ms(5000), 0);
        recipe.client.timing.release_after = ms(5000);
    };
    play_on(adjust, async |pool, sleeper| {
        let (_, rival) = another_server(pool).await?;
        pool.world.sleep(ms(500)).await;
        let deadline_ms = Some(sleeper.server.node().context.clock.now().unix_ms() + 250);
        let sleeps = sleeps_after_its_look(pool, &sleeper, 400);
        let take = async {
            sleeps.await?;
            pool.world.sleep(ms(30)).await;
            rival.server.put("seat", "taken").await.map_err(|error| error.to_string())
        };
        let look = sleeper.server.update(["seat"], move |update| {
            (update.version(b"seat").is_some(), update.has_passed(deadline_ms))
        });
        let (taken, seen) = futures::join!(take, look);
        taken?;
        require(seen == Ok((true, true)), &format!("whether it is taken, and the time is up: {seen:?}"))
    });
}
