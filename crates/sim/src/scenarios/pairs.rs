//! Calls beside a box that is dead or steadily late, and a server that stalls by itself. `journal/late-boxes.md` has the figures.

use std::time::Duration;

use futures::future::try_join_all;

use super::slow::move_away;
use super::transactions::another_server;
use super::*;
use crate::machine::Weather;

pub(super) const ROUND_TRIP: Duration = Duration::from_micros(100);

/// Key 0 has been put on a quick and steady network, by servers that have the default patience and space at hand. The script
/// gets the box that has the given `role` in its bucket: the primary, the first follower or the second.
pub(super) fn play_beside(
    role: usize,
    script: impl AsyncFnOnce(&Rc<Pool>, [Caller; 2], Rc<ModelBox>) -> Result<(), String> + Clone + 'static,
) {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        (recipe.has_witness_boxes, recipe.copies_notes, recipe.card) = (true, true, None);
        recipe.on_disk = false;
        let timing = &mut recipe.client.timing;
        (timing.tick, timing.suspect_after, timing.release_after) = (ms(1), ms(6), ms(60_000));
        timing.history_lifetime = ms(5000);
    };
    play_on(adjust, async move |pool, one| {
        pool.network.set_weather(Weather { delay: ROUND_TRIP / 2, is_steady: true, ..Weather::CALM });
        let (_, other) = another_server(pool).await?;
        // The mender has put the copies of the notes in place.
        pool.world.sleep(ms(500)).await;
        let (bucket, primary, [first, second]) = lone_key(pool, &one).await;
        // They learn how quick the network is.
        for _ in 0..200 {
            done(get(pool, &one, 0).await).and(done(get(pool, &other, 0).await))?;
            pool.world.sleep(ms(1)).await;
        }
        done(put(pool, &other, 0).await)?;
        script(pool, [one, other], box_of(pool, bucket, [primary, first, second][role])).await
    });
}

pub(super) async fn round_trips(pool: &Pool, call: impl Future<Output = Outcome>) -> Result<u128, String> {
    let began = pool.world.now();
    done(call.await)?;
    Ok((pool.world.now() - began).as_nanos() / ROUND_TRIP.as_nanos())
}

/// Puts and gets key 0 for some time.
async fn keep_calling(pool: &Pool, caller: &Caller, time: Duration) -> Result<(), String> {
    let end = pool.world.now() + time;
    while pool.world.now() < end {
        done(put(pool, caller, 0).await).and(done(get(pool, caller, 0).await))?;
    }
    Ok(())
}

#[test]
fn no_call_waits_for_a_box_that_has_been_late_for_a_while() {
    for role in 0..3 {
        play_beside(role, async |pool, [caller, _], late| {
            move_away(pool, &late.process().name, ms(3));
            keep_calling(pool, &caller, ms(40)).await?;
            for _ in 0..20 {
                let put = round_trips(pool, put(pool, &caller, 0)).await?;
                let get = round_trips(pool, get(pool, &caller, 0)).await?;
                require(put <= 12 && get <= 2, &format!("a put took {put} round trips, and a get {get}"))?;
            }
            let stats = caller.server.stats();
            require(stats.found_slow > 0 && (stats.suspicions, stats.doubts) == (0, 0), &format!("{stats:?}"))
        });
    }
}

#[test]
fn a_box_that_is_quick_again_gets_its_copies_again() {
    for role in 0..3 {
        play_beside(role, async |pool, [caller, _], late| {
            let bucket = pool.plan.geometry.locate(&pool.workload.name(0)).0;
            let rank_on = |model: &ModelBox| header_on(pool, model, bucket).map(|it| it.state.rank);
            let lags = || pool.network.boxes.iter().any(|model| rank_on(model) > rank_on(&late));
            move_away(pool, &late.process().name, ms(3));
            keep_calling(pool, &caller, ms(60)).await?;
            require(lags(), "the late box has been waited for")?;
            move_away(pool, &late.process().name, Duration::ZERO);
            keep_calling(pool, &caller, ms(60)).await?;
            require(!lags(), "the box is still left out")
        });
    }
}

/// The other's put has just won on the primary, and has yet to reach the follower.
#[test]
fn beside_a_dead_box_a_get_leaves_a_write_that_is_under_way_to_its_author() {
    for role in 1..3 {
        play_beside(role, async |pool, [one, other], dead| {
            dead.lose_power(&pool.world);
            keep_calling(pool, &one, ms(50)).await?;
            let (reader, has_swapped) = (other.process.clone(), Rc::new(Cell::new(false)));
            let seen = has_swapped.clone();
            drop(upon(pool, move |_, access, place| {
                seen.update(|it| it || (swaps_head(access, place) && Rc::ptr_eq(access.sender, &reader)));
                false
            }));
            done(get(pool, &other, 0).await)?;
            for wait in 0..8 {
                let read = async {
                    pool.world.sleep(ROUND_TRIP * wait / 2).await;
                    get(pool, &other, 0).await
                };
                let (written, read) = futures::join!(put(pool, &one, 0), read);
                done(written).and(done(read))?;
            }
            require(!has_swapped.get(), "a get has done the work of an author that was at work")
        });
    }
}

/// The history judges the answers.
#[test]
fn busy_servers_race_for_one_bucket_while_a_box_dies_or_turns_late() {
    for (role, dies) in (0..3).flat_map(|role| [(role, false), (role, true)]) {
        play_beside(role, async move |pool, callers, third| {
            let calls = async |kind: usize| {
                let caller = &callers[kind % 2];
                for _ in 0..30 {
                    let outcome = match kind / 2 {
                        0 => put(pool, caller, 0).await,
                        1 => pool.workload.call(caller, INCREMENT).await,
                        _ => get(pool, caller, kind as Key / 2 % 2).await,
                    };
                    // Only a write that was on its way to a box that died may end unknown.
                    done(outcome).or_else(|complaint| require(dies && kind < 4, &complaint))?;
                }
                done(put(pool, caller, 0).await)
            };
            let strikes = async {
                pool.world.sleep(ms(1)).await;
                if dies {
                    third.lose_power(&pool.world)
                } else {
                    move_away(pool, &third.process().name, ms(3))
                }
            };
            futures::join!(try_join_all((0..8).map(calls)), strikes).0.map(drop)
        });
    }
}

/// It stands still between taking a frame and writing it, so that its oldest frame is as old as the stall.
#[test]
fn a_server_does_not_take_its_own_stall_for_a_silent_box() {
    play_beside(0, async |pool, [caller, _], primary| {
        let stalls = async {
            for _ in 0..5 {
                pool.world.sleep(ms(5)).await;
                let until = pool.world.now() + ms(14);
                pool.network.cut(
                    Some(caller.process.clone()),
                    Some(primary.process()),
                    until + ROUND_TRIP * 9,
                );
                pool.world.sleep(ROUND_TRIP * 5).await;
                caller.process.pause_until(until);
                pool.world.sleep(ms(16)).await;
            }
        };
        futures::join!(keep_calling(pool, &caller, ms(110)), stalls).0?;
        let stats = caller.server.stats();
        require((stats.suspicions, stats.found_slow, stats.view_changes) == (0, 0, 0), &format!("{stats:?}"))
    });
}

#[test]
fn status_names_a_box_for_as_long_as_it_is_late() {
    play_beside(0, async |pool, _, late| {
        for (delay, expected) in [(ms(3), vec![late.address.clone()]), (Duration::ZERO, Vec::new())] {
            move_away(pool, &late.process().name, delay);
            let status = mender::admin::status(pool.operator(), &pool.addresses()).await;
            let slow = status.map_err(|error| error.to_string())?.slow_boxes;
            require(slow.iter().map(|it| &it.address).eq(&expected), &format!("status names {slow:?}"))?;
        }
        Ok(())
    });
}
