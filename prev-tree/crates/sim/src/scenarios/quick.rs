//! Calls that take no step: writes from known heads, and the calls of a busy server that wait out another's write.

use client::{Condition, Expiry};
use futures::future::{join_all, select};
use layout::SLOT_BYTES;

use super::answers::said;
use super::sectors::{bytes_at, overwrite, roomy};
use super::transactions::another_server;
use super::*;
use crate::machine::Weather;

/// Key 0 has been put, and both servers have space at hand.
fn play_with_two(script: impl AsyncFnOnce(&Rc<Pool>, [Caller; 2]) -> Result<(), String> + Clone + 'static) {
    let adjust = |recipe: &mut Recipe| {
        roomy(recipe);
        (recipe.client.timeout, recipe.client.timing.release_after) = (ms(2000), ms(60_000));
        // Known heads last for a tick and a few round trips.
        recipe.client.timing.tick = ms(10);
    };
    play_on(adjust, async move |pool, one| {
        let (_, other) = another_server(pool).await?;
        lone_key(pool, &one).await;
        done(put(pool, &other, 0).await)?;
        // Each sweep would begin an era.
        kill_all(pool, Role::Meta);
        pool.network.set_weather(Weather { is_steady: true, ..Weather::CALM });
        pool.world.sleep(ms(300)).await;
        script(pool, [one, other]).await
    });
}

#[test]
fn no_call_is_answered_from_heads_that_were_known_before_it() {
    play_with_two(async |_, [Caller { server: one, .. }, Caller { server: other, .. }]| {
        for expiry in [Expiry::Never, Expiry::After(ms(600_000))] {
            said(one.put_expiring("seat", "mine", expiry).await)?;
            require(said(other.delete("seat").await)?, "the seat was not held")?;
            let taken = said(one.put_if("seat", "again", expiry, Condition::Absent).await)?;
            require(taken.is_some(), "a seat that was free has been refused")?;
            require(said(one.delete("seat").await)?, "the seat was not taken")?;
            said(other.put_expiring("seat", "theirs", expiry).await)?;
            require(said(one.delete("seat").await)?, "a key that was present has been called absent")?;
        }
        Ok(())
    });
}

#[test]
fn a_write_from_heads_that_are_outdated_builds_on_the_latest_state() {
    play_with_two(async |pool, callers| {
        for turn in 0..12 {
            let request = if turn % 3 == 0 { Request::Get { key: 0 } } else { INCREMENT };
            done(pool.workload.call(&callers[turn % 2], request).await)?;
            done(put(pool, &callers[turn % 2], 0).await)?;
        }
        done(get(pool, &callers[0], 0).await)
    });
}

/// It looks like a write that is under way, whose base both followers have had.
#[test]
fn a_busy_server_answers_from_no_follower_that_has_gone_back() {
    for forgetful in 0..2 {
        play_with_two(async move |pool, [one, other]| {
            let bucket = pool.plan.geometry.locate(&pool.workload.name(0)).0;
            let model = box_of(pool, bucket, roles(&one, bucket).await.1[forgetful]);
            let address = slot_on(pool, &model, bucket);
            let old = bytes_at(&model, address, SLOT_BYTES);
            done(put(pool, &one, 0).await)?;
            pool.world.sleep(ms(20)).await;
            overwrite(pool, &model, address, &old);
            // The history judges the answers.
            join_all((0..3).map(|_| get(pool, &other, 0))).await.into_iter().try_for_each(done)
        });
    }
}

/// The other's put has just won on the primary, and takes two more round trips.
#[test]
fn a_busy_server_waits_for_a_write_that_is_under_way_and_swaps_nothing() {
    play_with_two(async |pool, [one, other]| {
        let (reader, swaps) = (other.process.clone(), Rc::new(Cell::new(0)));
        let count = swaps.clone();
        drop(upon(pool, move |_, access, place| {
            count.update(|it| {
                it + usize::from(swaps_head(access, place) && Rc::ptr_eq(access.sender, &reader))
            });
            false
        }));
        let has_won = upon(pool, |pool, access, place| {
            let until = pool.world.now() + Weather::CALM.delay * 2;
            swaps_head(access, place).then(|| access.sender.pause_until(until)).is_some()
        });
        let gets = async {
            has_won.await?;
            join_all((0..3).map(|_| get(pool, &other, 0))).await.into_iter().try_for_each(done)
        };
        let (written, read) = futures::join!(put(pool, &one, 0), gets);
        done(written).and(read)?;
        require(swaps.get() == 0, "a get has done the work of an author that was at work")
    });
}

#[test]
fn puts_of_busy_servers_that_race_are_absorbed_and_stay_in_order() {
    play_with_two(async |pool, callers| {
        let calls = async |(caller, is_reader): (&Caller, bool)| {
            for _ in 0..40 {
                done(if is_reader { get(pool, caller, 0).await } else { put(pool, caller, 0).await })?;
            }
            Ok::<_, String>(())
        };
        let each = callers.iter().flat_map(|it| [(it, false), (it, false), (it, true)]);
        join_all(each.map(calls)).await.into_iter().collect::<Result<(), _>>()?;
        require(callers.iter().any(|it| it.server.stats().absorbed > 0), "no put has been absorbed")
    });
}

/// A gateway drops the futures of its writes. The bucket's turn must go on to the calls that wait for it.
#[test]
fn a_write_that_is_dropped_at_any_point_blocks_no_other() {
    play_with_two(async |pool, [Caller { server, .. }, _]| {
        let dropping = server.clone().abandoning_dropped_writes();
        for round_trips in 0..5 {
            let life = Weather::CALM.delay * (2 * round_trips + 1);
            let dropped = select(Box::pin(dropping.put("seat", "dropped")), Box::pin(pool.world.sleep(life)));
            let next = async {
                pool.world.sleep(life - Weather::CALM.delay / 2).await;
                server.put("seat", "next").await
            };
            said(futures::join!(async { drop(dropped.await) }, next).1)?;
            let found = said(server.get("seat").await)?;
            require(found.is_some_and(|it| it.value == "next"), "the later put is not the last")?;
            pool.world.sleep(ms(100)).await;
        }
        Ok(())
    });
}

/// As in a buffered stream, whose consumer writes too.
#[test]
fn a_write_that_is_polled_once_goes_on_and_blocks_no_other() {
    play_with_two(async |_, [Caller { server, .. }, _]| {
        let mut first = Box::pin(server.put("seat", "first"));
        require(futures::poll!(&mut first).is_pending(), "a put has needed no box")?;
        said(server.put("seat", "second").await)?;
        said(first.await)?;
        require(
            said(server.get("seat").await)?.is_some_and(|it| it.value == "second"),
            "the puts are out of order",
        )
    });
}
