//! Many gets of one key on one server, far from its boxes: what they cost together, and that none of them is stale.

use std::time::Duration;

use client::Server;
use futures::future::try_join_all;

use super::answers::said;
use super::hot::{play_with_servers_on_seeds, server_of};
use super::*;
use crate::machine::{Process, Weather};
use crate::pool::Node;

const ROUND_TRIP: Duration = ms(20);
/// A value of this size is in parts, so each get of it needs a step.
const LARGE_BYTES: usize = 6000;

/// The script gets a reader and a writer. Both have space at hand, and no era begins.
fn play_far_away(
    script: impl AsyncFnOnce(&Rc<Pool>, &Rc<Node>, Server) -> Result<(), String> + Clone + 'static,
) {
    play_with_servers_on_seeds(3, 2, ROUND_TRIP, async move |pool, nodes| {
        for node in &nodes {
            said(server_of(node).put("other", vec![0; LARGE_BYTES]).await)?;
        }
        [Role::Mender, Role::Meta].into_iter().for_each(|role| kill_all(pool, role));
        pool.network.set_weather(Weather { delay: ROUND_TRIP / 2, is_steady: true, ..Weather::CALM });
        pool.world.sleep(ms(300)).await;
        script(pool, &nodes[0], server_of(&nodes[1])).await
    });
}

/// Sums up what `measure` says of each verb of one process.
pub(super) fn tally(
    pool: &Rc<Pool>,
    process: &Rc<Process>,
    measure: impl Fn(&Access, Place) -> usize + 'static,
) -> Rc<Cell<usize>> {
    let (sum, process) = (Rc::new(Cell::new(0)), process.clone());
    let counted = sum.clone();
    drop(upon(pool, move |_, access, place| {
        counted
            .update(|it| it + if Rc::ptr_eq(access.sender, &process) { measure(access, place) } else { 0 });
        false
    }));
    sum
}

pub(super) fn heap_bytes_read(access: &Access, place: Place) -> usize {
    match (access.verb, place) {
        (Verb::Read { length, .. }, Place::Heap { .. }) => length as usize,
        _ => 0,
    }
}

/// Begins `count` calls, evenly over a `span`.
async fn stagger(
    pool: &Pool,
    count: u32,
    span: Duration,
    call: impl AsyncFn() -> Result<(), String>,
) -> Result<(), String> {
    let late = async |index| {
        pool.world.sleep(span * index / count).await;
        call().await
    };
    try_join_all((0..count).map(late)).await.map(drop)
}

async fn holds(server: &Server, expected: &[u8]) -> Result<(), String> {
    require(said(server.get("seat").await)?.is_some_and(|it| it.value == expected), "a get has a wrong value")
}

/// The author's copies leave three round trips late, as behind a queue.
#[test]
fn distant_gets_wait_for_a_slow_author_and_swap_nothing() {
    play_far_away(async |pool, reader, writer| {
        said(writer.put("seat", "old").await)?;
        let swaps = tally(pool, &reader.process, |access, place| swaps_head(access, place).into());
        let has_won = upon(pool, |pool, access, place| {
            let until = pool.world.now() + ROUND_TRIP * 7 / 2;
            swaps_head(access, place).then(|| access.sender.pause_until(until)).is_some()
        });
        let gets = async {
            has_won.await?;
            stagger(pool, 3, Duration::ZERO, async || holds(&server_of(reader), b"new").await).await
        };
        let (written, read) = futures::join!(writer.put("seat", "new"), gets);
        said(written).and(read)?;
        require(swaps.get() == 0, "a get has done the work of an author that was at work")
    });
}

#[test]
fn a_crowd_that_needs_steps_reads_its_value_a_few_times() {
    play_far_away(async |pool, reader, writer| {
        said(writer.put("seat", vec![1; LARGE_BYTES]).await)?;
        let bytes = tally(pool, &reader.process, heap_bytes_read);
        stagger(pool, 200, ROUND_TRIP, async || holds(&server_of(reader), &[1; LARGE_BYTES]).await).await?;
        require(bytes.get() < LARGE_BYTES * 6, &format!("200 gets have read {} bytes", bytes.get()))
    });
}

/// Some shared read is always under way when a put ends, and the next get must not take its answer.
fn no_get_of_a_crowd_is_stale(value_bytes: usize) {
    play_far_away(async move |pool, reader, writer| {
        said(writer.put("seat", vec![0; value_bytes]).await)?;
        let (last_done, reader) = (Cell::new(0), server_of(reader));
        let puts = async {
            for number in 1..=12 {
                said(writer.put("seat", vec![number; value_bytes]).await)?;
                last_done.set(number);
                pool.world.sleep(pool.world.dice.up_to(ROUND_TRIP * 2)).await;
            }
            Ok(())
        };
        let gets = stagger(pool, 600, ROUND_TRIP * 100, async || {
            let least = last_done.get();
            let value = said(reader.get("seat").await)?.ok_or("the key is absent")?.value;
            require(value[0] >= least, &format!("a get has found {}, after put {least} was done", value[0]))
        });
        futures::try_join!(puts, gets).map(drop)
    });
}

#[test]
fn no_get_that_shares_steps_is_stale() {
    no_get_of_a_crowd_is_stale(LARGE_BYTES);
}

/// As in a buffered stream whose consumer is busy.
#[test]
fn gets_that_are_left_amid_their_steps_hold_up_no_other() {
    play_far_away(async |pool, reader, writer| {
        said(writer.put("seat", vec![1; LARGE_BYTES]).await)?;
        let reader = server_of(reader);
        let mut left = Vec::from_iter((0..3).map(|_| Box::pin(reader.get("seat"))));
        for _ in 0..2 {
            for get in &mut left {
                require(futures::poll!(get).is_pending(), "a get has needed no box")?;
            }
            pool.world.sleep(ROUND_TRIP * 5 / 4).await;
        }
        let began = pool.world.now();
        stagger(pool, 3, ROUND_TRIP, async || holds(&reader, &[1; LARGE_BYTES]).await).await?;
        require(pool.world.now() < began + ROUND_TRIP * 12, "a get has waited for one that was left")
    });
}
