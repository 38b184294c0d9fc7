//! The writers of a hot key find each other though one of them lacks a box, and carry on when the one that serves them stops.

use std::time::Duration;

use client::{Error, Server};
use futures::future::{join_all, try_join_all};
use layout::Scratch;

use super::hot::{play_with_servers, server_of};
use super::*;
use crate::pool::Node;

const ROUND_TRIP: Duration = Duration::from_millis(2);

async fn increment(server: &Server) -> Result<(), Error> {
    server.increment("sold", 1, 0..=i64::MAX).await.map(drop)
}

/// No other server can make this one.
async fn update(server: &Server) -> Result<(), Error> {
    server.update(["sold"], |it| it.put("sold", it.value_bytes("sold").to_string())).await
}

/// Makes one `call` after another until `end`. An error if one fails, or takes over so many round trips.
async fn keep_calling(
    pool: &Pool,
    node: &Node,
    call: impl AsyncFn(&Server) -> Result<(), Error>,
    (end, round_trips_max): (fabric::Time, u32),
) -> Result<(), String> {
    while pool.world.now() < end {
        let began = pool.world.now();
        let outcome = call(&server_of(node)).await;
        let lasted = pool.world.now() - began;
        let is_prompt = outcome.is_ok() && lasted < ROUND_TRIP * round_trips_max;
        require(is_prompt, &format!("a call has ended as {outcome:?} after {lasted:?}"))?;
    }
    Ok(())
}

/// One server always has a next batch. Either it or its quiet rival is cut off from one box.
fn play_beside_a_busy_server(call: impl AsyncFn(&Server) -> Result<(), Error> + Copy + 'static) {
    for (lacking, lacked) in (0..2).flat_map(|server| (0..3).map(move |model| (server, model))) {
        play_with_servers(2, ROUND_TRIP, async move |pool, nodes| {
            let (world, is_over) = (&pool.world, Cell::new(false));
            let model = pool.network.boxes[lacked].process();
            pool.network.cut(Some(nodes[lacking].process.clone()), Some(model), world.now() + ms(60_000));
            world.sleep(ms(5000)).await;
            let busy = async |_| {
                while !is_over.get() {
                    world.sleep(world.dice.up_to(ROUND_TRIP * 10)).await;
                    _ = increment(&server_of(&nodes[0])).await;
                }
            };
            let quiet = async {
                world.sleep(ms(300)).await;
                let outcome = keep_calling(pool, &nodes[1], call, (world.now() + ms(1000), 150)).await;
                is_over.set(true);
                outcome
            };
            futures::join!(join_all((0..50).map(busy)), quiet).1
        });
    }
}

#[test]
fn increments_are_served_whichever_box_one_server_lacks() {
    play_beside_a_busy_server(increment);
}

#[test]
fn claims_are_heeded_whichever_box_one_server_lacks() {
    play_beside_a_busy_server(update);
}

/// Its sign stays up. The deadline is a thousand round trips away.
#[test]
fn posts_wait_only_some_round_trips_for_a_server_that_has_stopped() {
    play_with_servers(12, ROUND_TRIP, async |pool, mut nodes| {
        let world = &pool.world;
        for _ in 0..6 {
            let (stop_at, swaps) =
                (world.now() + ms(300), |node: &Node| server_of(node).stats().primary_swaps);
            let (stopped, all) = (Cell::new(None), &nodes);
            let caller = async |index: usize| {
                let calls = keep_calling(pool, &all[index], increment, (stop_at + ms(200), 100));
                calls.await.or_else(|error| require(stopped.get() == Some(index), &error))
            };
            let fault = async {
                world.sleep(ms(200)).await;
                let before = Vec::from_iter(all.iter().map(|node| swaps(node)));
                world.sleep(ms(100) + world.dice.up_to(ROUND_TRIP * 3)).await;
                let index = (0..all.len()).max_by_key(|&it| swaps(&all[it]) - before[it]).unwrap_or_default();
                all[index].process.pause_until(stop_at + ms(1500));
                stopped.set(Some(index));
                Ok(index)
            };
            let (_, index) = futures::try_join!(try_join_all((0..all.len()).map(caller)), fault)?;
            nodes.remove(index);
        }
        Ok(())
    });
}

/// A server has one byte on a board, so its letters for the two exclude each other. Each bucket always has a next letter.
#[test]
fn two_hot_buckets_that_share_a_board_take_turns() {
    play_with_servers(4, ROUND_TRIP, async |pool, nodes| {
        let (world, office) = (&pool.world, Scratch::of(pool.network.boxes[0].greeting()).posts);
        let bucket = |key: &String| server_of(&nodes[0]).node().map().locate(key.as_bytes()).0;
        let keys = Vec::from_iter((0..2000).map(|it| format!("counter {it}")).map(|key| (bucket(&key), key)));
        let first_box = |bucket| box_of(pool, bucket, Replica::POSITIONS[bucket.index as usize % 3]);
        let share = |one, other| {
            one != other
                && office.board(one) == office.board(other)
                && first_box(one).address == first_box(other).address
        };
        let mut pairs = keys.iter().flat_map(|one| keys.iter().map(move |other| [one, other]));
        let pair =
            pairs.find(|[one, other]| share(one.0, other.0)).ok_or_else(|| not_set("no board is shared"))?;
        let end = world.now() + ms(2500);
        let caller = async |(node, (_, key)): (&Rc<Node>, &(_, String))| {
            let add = async |server: &Server| {
                world.sleep(world.dice.up_to(ROUND_TRIP * 4)).await;
                server.increment(key.clone(), 1, 0..=i64::MAX).await.map(drop)
            };
            keep_calling(pool, node, add, (end, 300)).await
        };
        let callers =
            nodes.iter().flat_map(|node| pair.into_iter().cycle().take(16).map(move |key| (node, key)));
        try_join_all(callers.map(caller)).await.map(drop)
    });
}
