//! A server that stops while it holds the increments of others.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use client::{Error, Increment};
use fabric::Time;
use futures::future::try_join_all;

use super::hot::{number_in, play_with_servers, play_with_servers_on_seeds, server_of};
use super::*;
use crate::pool::Node;

const SERVERS: usize = 4;

#[derive(Clone, Copy)]
enum Stop {
    Frozen,
    /// Its frames arrive when that is over, swaps and receipts among them.
    CutOff,
}

/// Servers count until `faults` ends. Every sum must be told once, and the last must be right. `judge` sees each call's
/// server, when it began, and how it has ended.
async fn count(
    pool: &Pool,
    nodes: &[Rc<Node>],
    faults: impl Future<Output = Result<(), String>>,
    judge: impl Fn(usize, Time, Result<Increment, Error>) -> Result<(), String>,
) -> Result<(), String> {
    let (is_over, sums, unknown) = (Cell::new(false), RefCell::new(BTreeSet::new()), Cell::new(0));
    let caller = async |index: usize| {
        while !is_over.get() {
            let began = pool.world.now();
            let outcome = server_of(&nodes[index]).increment("sold", 1, 0..=i64::MAX).await;
            unknown.update(|unknown| unknown + i64::from(outcome == Err(Error::Unknown)));
            if let Ok(Increment::Done(sum)) = outcome {
                require(sums.borrow_mut().insert(sum), &format!("two increments were told {sum}"))?;
            }
            judge(index, began, outcome)?;
        }
        Ok::<_, String>(())
    };
    futures::try_join!(try_join_all((0..nodes.len()).map(caller)), async {
        faults.await.map(|()| is_over.set(true))
    })?;
    let sum = number_in(server_of(&nodes[0]).get("sold").await.map_err(|error| error.to_string())?);
    let (done, unknown) = (sums.borrow().len() as i64, unknown.get());
    require((done..=done + unknown).contains(&sum), &format!("{done} done, {unknown} unknown, sum {sum}"))
}

/// The combiner is stopped at one verb after another, for longer than any other server's call may then take.
fn play_stopped_combiner(stop: Stop) {
    const STOPPED: Duration = Duration::from_millis(900);
    play_with_servers_on_seeds(6, SERVERS, ms(2), async move |pool, nodes| {
        let (world, stopped_until) = (&pool.world, RefCell::new([Time::default(); SERVERS]));
        let swaps = || Vec::from_iter(nodes.iter().map(|node| server_of(node).stats().primary_swaps));
        let faults = async {
            for round in 0..16 {
                let before = swaps();
                world.sleep(ms(300)).await;
                let index = (0..SERVERS).max_by_key(|&it| swaps()[it] - before[it]).unwrap_or_default();
                let (combiner, verbs_left) = (nodes[index].process.clone(), Cell::new(None));
                stopped_until.borrow_mut()[index] = world.now() + STOPPED + ms(300);
                drop(upon(pool, {
                    let give_up_at = world.now() + ms(100);
                    move |pool, access, place| {
                        if Rc::ptr_eq(access.sender, &combiner) {
                            let first = swaps_head(access, place).then_some(round * 9);
                            verbs_left.set(verbs_left.get().map(|left: u32| left - 1).or(first));
                        }
                        let until = pool.world.now() + STOPPED;
                        match stop {
                            _ if verbs_left.get() != Some(0) => return pool.world.now() > give_up_at,
                            Stop::Frozen => combiner.pause_until(until),
                            Stop::CutOff => pool.network.cut(Some(combiner.clone()), None, until),
                        }
                        true
                    }
                }));
                world.sleep(STOPPED + ms(100)).await;
            }
            Ok(())
        };
        let judge = |index: usize, began: Time, outcome: Result<Increment, Error>| {
            let lasted = world.now() - began;
            let is_served = outcome.is_ok() && lasted < STOPPED - ms(100);
            let complaint = format!("another server's increment ended as {outcome:?} after {lasted:?}");
            require(is_served || began <= stopped_until.borrow()[index], &complaint)
        };
        count(pool, &nodes, faults, judge).await
    });
}

#[test]
fn no_increment_waits_for_a_frozen_combiner() {
    play_stopped_combiner(Stop::Frozen);
}

/// Its swap must not arrive without the drafts of the receipts, which may go to other boxes.
#[test]
fn no_increment_waits_for_a_combiner_that_is_cut_off() {
    play_stopped_combiner(Stop::CutOff);
}

/// Any server sleeps, or its frames to one box or all are held up, for about as long as a post is left with it.
#[test]
fn an_increment_that_is_taken_back_is_made_once() {
    play_with_servers(SERVERS + 1, ms(2), async |pool, nodes| {
        let end = pool.world.now() + ms(20_000);
        drop(upon(pool, move |pool, access, _| {
            let (world, server) = (&pool.world, access.sender);
            if is_from(access, Role::Server) && is_cas(access) && world.dice.one_in(300) {
                let until = world.now() + ms(250) + world.dice.up_to(ms(350));
                match world.dice.below(3) {
                    0 => server.pause_until(until),
                    1 => pool.network.cut(Some(server.clone()), None, until),
                    _ => pool.network.cut(Some(server.clone()), Some(access.target.process()), until),
                }
            }
            world.now() > end
        }));
        let faults = async {
            pool.world.sleep(ms(21_000)).await;
            Ok(())
        };
        count(pool, &nodes, faults, |_, _, _| Ok(())).await
    });
}
