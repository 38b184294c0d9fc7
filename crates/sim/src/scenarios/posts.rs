//! Writes that servers make for each other, on boards that lose letters and show old ones again.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use clap::Parser;
use client::{Condition, Expiry, Increment, Server};
use futures::future::try_join_all;
use layout::{Cell as LaneCell, Scratch};

use super::hot::{number_in, play_with_servers_on_seeds, server_of};
use super::*;
use crate::pool::Node;
use crate::rush::Rush;

const SERVERS: usize = 8;

/// Keeps putting back what the boxes' lanes, boards and thanks were a moment ago, or wiping them. Servers sleep meanwhile,
/// for longer than a post's window.
async fn haunt(pool: &Pool, nodes: &[Rc<Node>]) {
    let (world, end) = (&pool.world, pool.world.now() + ms(4000));
    while world.now() < end {
        let model = world.dice.pick(&pool.network.boxes);
        let (office, slots) = (Scratch::of(model.greeting()).posts, model.greeting().lease_slots);
        let start = office.thanks(0).expect("there is a slot");
        let mut old =
            model.peek(start, (office.cell(slots - 1, LaneCell(1)).end - start) as usize, <[u8]>::to_vec);
        if world.dice.one_in(3) {
            world.dice.pick(nodes).process.pause_until(world.now() + world.dice.up_to(ms(300)));
            old.fill(0);
        }
        world.sleep(world.dice.up_to(ms(40))).await;
        model.store(start, &old);
    }
}

/// Each server makes one `call` after another, beside [`haunt`]. None may fail.
async fn crowd(
    pool: &Pool,
    nodes: &[Rc<Node>],
    call: impl AsyncFn(&Server) -> Result<(), client::Error>,
) -> Result<(), String> {
    let is_over = Cell::new(false);
    let caller = async |node: &Rc<Node>| {
        while !is_over.get() {
            call(&server_of(node)).await.map_err(|error| format!("a call has ended as {error:?}"))?;
        }
        Ok::<_, String>(())
    };
    let faults = async {
        haunt(pool, nodes).await;
        is_over.set(true);
        Ok(())
    };
    futures::try_join!(try_join_all(nodes.iter().chain(nodes).map(caller)), faults)?;
    require(
        nodes.iter().map(|it| server_of(it).stats().combined).sum::<u64>() > 100,
        "few writes were posted",
    )
}

#[test]
fn a_posted_increment_counts_once_whatever_its_board_shows() {
    play_with_servers_on_seeds(4, SERVERS, ms(1), async |pool, nodes| {
        let sums = RefCell::new(Vec::new());
        let add = async |server: &Server| {
            if let Increment::Done(sum) = server.increment("sold", 1, 0..=i64::MAX).await? {
                sums.borrow_mut().push(sum);
            }
            Ok(())
        };
        crowd(pool, &nodes, add).await?;
        let last = number_in(server_of(&nodes[0]).get("sold").await.map_err(|error| error.to_string())?);
        sums.borrow_mut().sort_unstable();
        require(sums.take().into_iter().eq(1..=last), &format!("the sums are not those from 1 to {last}"))
    });
}

/// A seat is taken only when it is free, and each hold is given back once, by its version.
#[test]
fn a_seat_has_one_holder_among_posted_puts_deletes_and_deadlines() {
    play_with_servers_on_seeds(4, SERVERS, ms(1), async |pool, nodes| {
        let (versions, freed, taken) = (RefCell::new(BTreeSet::new()), Cell::new(0), Cell::new(0));
        let call = async |server: &Server| {
            let hold = Expiry::After(ms(600_000));
            match pool.world.dice.below(4) {
                0 => {
                    let version = server.put_if("{row}seat", "held", hold, Condition::Absent).await?;
                    taken.update(|count| count + usize::from(version.is_some()));
                    versions.borrow_mut().extend(version);
                }
                1 => {
                    let was_held = server.delete("{row}seat").await?;
                    freed.update(|count| count + usize::from(was_held));
                }
                2 => _ = server.expire("{row}seat", hold).await?,
                _ => _ = server.increment("{row}looks", 1, 0..=i64::MAX).await?,
            }
            Ok(())
        };
        crowd(pool, &nodes, call).await?;
        let is_held = server_of(&nodes[0]).get("{row}seat").await.map_err(|it| it.to_string())?.is_some();
        let (taken, freed) = (taken.get(), freed.get());
        require(versions.borrow().len() == taken && taken > 20, "holds have shared a version, or are few")?;
        require(taken == freed + usize::from(is_held), &format!("taken {taken} times, and freed {freed}"))
    });
}

/// The increments keep the log open. A value that a get has found replaced after its put must never come back.
#[test]
fn a_posted_put_takes_effect_within_its_call_beside_puts_that_could_absorb_it() {
    play_with_servers_on_seeds(4, SERVERS, ms(1), async |pool, nodes| {
        let (puts, replaced, came_back) = (Cell::new(0), RefCell::new(BTreeMap::new()), Cell::new(None));
        let call = async |server: &Server| {
            if pool.world.dice.one_in(4) {
                return server.increment("{row}looks", 1, 0..=i64::MAX).await.map(drop);
            }
            let own = puts.replace(puts.get() + 1);
            server.put("{row}seat", format!("{own}")).await?;
            let began = pool.world.now();
            let found = number_in(server.get("{row}seat").await?);
            if replaced.borrow().get(&found).is_some_and(|&by| by < began) {
                came_back.set(Some(found));
            }
            if found != own {
                replaced.borrow_mut().insert(own, pool.world.now());
            }
            Ok(())
        };
        let outcome = crowd(pool, &nodes, call).await;
        came_back.get().map_or(outcome, |value| Err(format!("{value} has come back")))
    });
}

#[test]
fn a_bucket_that_has_cooled_gives_back_the_room_of_its_log() {
    play_with_servers_on_seeds(2, SERVERS, ms(1), async |pool, nodes| {
        crowd(pool, &nodes, async |server| server.increment("sold", 1, 0..=i64::MAX).await.map(drop)).await?;
        let (bucket, _) = pool.plan.geometry.locate(b"sold");
        let has_log = || {
            let mut headers = pool.network.boxes.iter().filter_map(|model| header_on(pool, model, bucket));
            headers.any(|it| it.state.posts.is_some())
        };
        require(has_log(), "it has no log")?;
        pool.eventually(ms(120_000), async || require(!has_log(), "the log is still there")).await
    });
}

/// The deadline is 100 round trips away, and the hottest key gets 130 writes in each.
#[test]
fn no_call_fails_in_a_rush_with_long_round_trips() {
    let flags = "rush --round-trip-us 20000 --rate 1170000 --boxes 3 --hot 2 --round-trips 100";
    let fortunes = Rush::parse_from(flags.split(' ')).gather().unwrap();
    assert!(fortunes.failures.is_empty(), "{fortunes}");
}
