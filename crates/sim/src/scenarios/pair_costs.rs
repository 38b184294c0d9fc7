//! What a call costs beside a dead box. `journal/calls-beside-a-dead-box.md` has the figures.

use std::time::Duration;

use futures::future::try_join_all;
use layout::Series;

use super::pairs::{ROUND_TRIP, play_beside, round_trips};
use super::slow::move_away;
use super::*;
use crate::machine::Weather;

/// The box dies once all that the servers have left for later has landed, and they find out.
async fn lose(pool: &Pool, dead: &ModelBox) {
    pool.world.sleep(ms(300)).await;
    dead.lose_power(&pool.world);
    pool.world.sleep(ms(50)).await;
}

/// Whether `caller` sends a CAS from now on.
fn sends_cas(pool: &Rc<Pool>, caller: &Caller) -> Rc<Cell<bool>> {
    let (process, has_sent) = (caller.process.clone(), Rc::new(Cell::new(false)));
    let seen = has_sent.clone();
    drop(upon(pool, move |_, access, _| {
        seen.update(|it| it || (is_cas(access) && Rc::ptr_eq(access.sender, &process)));
        false
    }));
    has_sent
}

/// The state is the other server's, and this one has never seen it.
#[test]
fn a_get_of_a_state_that_all_three_have_had_changes_nothing_and_takes_two_round_trips() {
    for role in 0..3 {
        play_beside(role, async |pool, [caller, _], dead| {
            lose(pool, &dead).await;
            let has_sent_cas = sends_cas(pool, &caller);
            let taken = round_trips(pool, get(pool, &caller, 0)).await?;
            require(taken == 2 && !has_sent_cas.get(), &format!("it took {taken} round trips, or sent a CAS"))
        });
    }
}

/// The author dies after one copy. The attestation that the primary has is that of the state before.
#[test]
fn a_get_secures_a_state_that_only_two_have_had() {
    play_beside(2, async |pool, [caller, author], dead| {
        pool.world.sleep(ms(300)).await;
        let (third, process) = (dead.clone(), author.process.clone());
        let dies = upon(pool, move |pool, access, _| {
            let is_last_copy = Rc::ptr_eq(access.target, &third)
                && Rc::ptr_eq(access.sender, &process)
                && matches!(access.verb, Verb::Write { .. } | Verb::Cas { .. });
            is_last_copy
                .then(|| (process.pause_until(pool.world.now() + ms(400)), third.lose_power(&pool.world)))
                .is_some()
        });
        let read = async {
            dies.await?;
            pool.world.sleep(ms(50)).await;
            let has_sent_cas = sends_cas(pool, &caller);
            done(get(pool, &caller, 0).await)?;
            require(has_sent_cas.get(), "the get has left no note")
        };
        futures::join!(put(pool, &author, 0), read).1
    });
}

/// Each finds the notches and their notes as the other has left them.
#[test]
fn two_servers_that_write_in_turn_lose_no_round_trip_to_each_other() {
    for (role, most) in [(0, 9), (1, 11), (2, 9)] {
        play_beside(role, async move |pool, callers, dead| {
            lose(pool, &dead).await;
            let mut taken = Vec::new();
            for caller in callers.iter().cycle().take(20) {
                taken.push(round_trips(pool, put(pool, caller, 0)).await?);
                pool.world.sleep(ms(1)).await;
            }
            // The first turn pages, and a tick of the mender may come between.
            let slow = taken.iter().filter(|&&it| it > most).count();
            require(slow <= 5, &format!("the puts took {taken:?} round trips"))
        });
    }
}

#[test]
fn a_get_waits_for_its_own_check_and_not_for_the_one_before() {
    const FAR: u32 = 20;
    play_beside(0, async |pool, [caller, _], dead| {
        lose(pool, &dead).await;
        for witness in &pool.network.witnesses {
            move_away(pool, &witness.process().name, ROUND_TRIP * FAR);
        }
        let caller = &caller;
        let get_after = async |wait: u32| {
            pool.world.sleep(ROUND_TRIP * 3 * wait).await;
            round_trips(pool, get(pool, caller, 0)).await
        };
        let taken = try_join_all((0..12).map(get_after)).await?;
        let first = taken[0];
        require(
            first >= FAR.into() && taken.iter().all(|&it| it <= first + 2),
            &format!("they took {taken:?}"),
        )
    });
}

/// The same on a network whose round trip is many ticks long. The key is absent, so the check is all that a get waits for.
#[test]
fn on_a_slow_network_a_get_that_has_just_missed_a_check_waits_for_less_than_a_round_trip() {
    const SLOW: Duration = Duration::from_millis(12);
    play_beside(0, async |pool, [caller, _], dead| {
        pool.network.set_weather(Weather { delay: SLOW / 2, is_steady: true, ..Weather::CALM });
        lose(pool, &dead).await;
        let caller = &caller;
        let absent = other_key(pool)?;
        for _ in 0..30 {
            done(get(pool, caller, absent).await)?;
        }
        let get_after = async |wait: u32| {
            pool.world.sleep(SLOW / 12 * wait).await;
            let began = pool.world.now();
            done(get(pool, caller, absent).await).map(|()| pool.world.now() - began)
        };
        let taken = try_join_all((0..24).map(get_after)).await?;
        require(taken.iter().all(|&it| it < SLOW * 3 / 2), &format!("they took {taken:?}"))
    });
}

/// A key of another bucket than key 0.
fn other_key(pool: &Pool) -> Result<Key, String> {
    let bucket_of = |key| pool.plan.geometry.locate(&pool.workload.name(key)).0;
    (1..KEYS).find(|&key| bucket_of(key) != bucket_of(0)).ok_or("all keys share a bucket".into())
}

#[test]
fn a_put_whose_primary_is_dead_checks_its_boxes_and_reads_its_records_once() {
    play_beside(0, async |pool, [caller, _], dead| {
        kill_all(pool, Role::Mender);
        lose(pool, &dead).await;
        // This turns the pages.
        done(put(pool, &caller, other_key(pool)?).await)?;
        pool.world.sleep(ms(1)).await;
        let taken = round_trips(pool, put(pool, &caller, 0)).await?;
        require(taken <= 11, &format!("it took {taken} round trips"))
    });
}

/// One increment begins in each round trip. Those that share a state end together, and a state takes nine round trips or more.
#[test]
fn a_write_does_not_wait_until_the_one_before_it_is_secured() {
    for role in 1..3 {
        play_beside(role, async move |pool, [caller, _], dead| {
            kill_all(pool, Role::Mender);
            lose(pool, &dead).await;
            let caller = &caller;
            done(pool.workload.call(caller, INCREMENT).await)?;
            let add_after = async |wait: u32| {
                pool.world.sleep(ms(1) + ROUND_TRIP * wait).await;
                Ok::<_, String>(
                    u128::from(wait) + round_trips(pool, pool.workload.call(caller, INCREMENT)).await?,
                )
            };
            let mut ends = try_join_all((0..40).map(add_after)).await?;
            ends.sort_unstable();
            ends.dedup();
            let period = (ends[ends.len() - 1] - ends[0]) / (ends.len() as u128 - 1);
            require(period <= 6, &format!("role {role}: states were answered after {ends:?} round trips"))
        });
    }
}

/// One of its two boxes stalls while the state is being secured, so a step takes over.
#[test]
fn an_increment_that_has_passed_its_turn_on_and_is_not_secured_at_once_is_made_once() {
    play_beside(2, async |pool, [caller, _], dead| {
        lose(pool, &dead).await;
        done(pool.workload.call(&caller, INCREMENT).await)?;
        let (process, dead) = (caller.process.clone(), dead.clone());
        let stalls = upon(pool, move |pool, access, _| {
            let is_raise = is_cas(access) && access.verb.span().0 == Series::NOTCH_ADDRESS;
            let strikes = is_raise && Rc::ptr_eq(access.sender, &process);
            let stall = |model: &Rc<ModelBox>| {
                pool.network.cut(Some(process.clone()), Some(model.process()), pool.world.now() + ms(20));
            };
            strikes
                .then(|| {
                    pool.network.boxes.iter().filter(|it| !Rc::ptr_eq(it, &dead)).take(1).for_each(stall)
                })
                .is_some()
        });
        done(pool.workload.call(&caller, INCREMENT).await).and(stalls.await)?;
        // The history judges the sum.
        done(pool.workload.call(&caller, INCREMENT).await)
    });
}
