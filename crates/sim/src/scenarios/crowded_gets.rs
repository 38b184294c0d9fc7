//! Many gets of one key on one server, far from its boxes: what they cost together, and that none of them is stale.

use std::time::Duration;

use client::{Expiry, Server};
use futures::future::try_join_all;
use layout::Scratch;

use super::answers::said;
use super::excerpts::lengthen_log;
use super::hot::{play_with_servers_on_seeds, server_of};
use super::*;
use crate::machine::{Process, Weather};
use crate::pool::Node;

const ROUND_TRIP: Duration = ms(20);
/// A value of this size is in parts, so each get of it needs a step.
const LARGE_BYTES: usize = 6000;
const SMALL_BYTES: usize = 700;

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

fn caller_of(node: &Node) -> Caller {
    node.caller().expect("it has connected")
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

/// No reply comes for more than half of the timeout, as behind a long queue.
#[test]
fn a_crowd_that_has_waited_long_still_shares_its_steps() {
    play_far_away(async |pool, reader, writer| {
        said(writer.put("seat", vec![1; LARGE_BYTES]).await)?;
        let bytes = tally(pool, &reader.process, heap_bytes_read);
        let queue = async {
            pool.world.sleep(ROUND_TRIP * 5 / 4).await;
            pool.network.cut(None, Some(reader.process.clone()), pool.world.now() + ms(1200));
        };
        let gets =
            stagger(pool, 200, Duration::ZERO, async || holds(&server_of(reader), &[1; LARGE_BYTES]).await);
        futures::join!(queue, gets).1?;
        require(bytes.get() < LARGE_BYTES * 20, &format!("200 gets have read {} bytes", bytes.get()))
    });
}

/// A get that shares takes one more look, and waits for a round trip. The shared get before would take up to three.
#[test]
fn a_get_waits_only_a_small_part_of_its_time_for_the_shared_get_before() {
    let adjust = |recipe: &mut Recipe| {
        super::sectors::roomy(recipe);
        (recipe.card, recipe.on_disk, recipe.client.timing.tick) = (None, false, ms(1));
        recipe.client.calls_max = 1000;
    };
    play_on(adjust, async |pool, Caller { server, .. }| {
        said(server.put("seat", vec![1; LARGE_BYTES]).await)?;
        [Role::Mender, Role::Meta].into_iter().for_each(|role| kill_all(pool, role));
        pool.network.set_weather(Weather { is_steady: true, ..Weather::CALM });
        pool.world.sleep(ms(300)).await;
        let (round_trip, longest) = (Weather::CALM.delay * 2, Cell::new(Duration::ZERO));
        let reader = server.with_timeout(round_trip * 16);
        let get = async || {
            let began = pool.world.now();
            holds(&reader, &[1; LARGE_BYTES]).await?;
            longest.update(|it| it.max(pool.world.now() - began));
            Ok(())
        };
        get().await?;
        let alone = longest.get();
        stagger(pool, 100, round_trip * 10, get).await?;
        let in_crowd = longest.get();
        require(
            in_crowd < alone + round_trip * 5 / 2,
            &format!("a get takes {in_crowd:?}, and {alone:?} alone"),
        )
    });
}

/// Each get must know the state's author, to secure it.
#[test]
fn gets_of_an_absent_key_beside_a_dead_box_read_no_log() {
    play_far_away(async |pool, reader, writer| {
        said(writer.put("seat", "held").await)?;
        let (_, author) = super::transactions::another_server(pool).await?;
        let bucket = pool.plan.geometry.locate(b"seat").0;
        box_of(pool, bucket, roles(&author, bucket).await.1[1]).lose_power(&pool.world);
        pool.world.sleep(ms(500)).await;
        said(writer.delete("seat").await)?;
        lengthen_log(pool, &author, "seat", 60).await;
        let bytes = tally(pool, &reader.process, heap_bytes_read);
        let is_absent =
            async || require(said(server_of(reader).get("seat").await)?.is_none(), "the key is back");
        stagger(pool, 50, Duration::ZERO, is_absent).await?;
        require(bytes.get() < 1500, &format!("50 gets have read {} bytes", bytes.get()))
    });
}

/// Some shared read is always under way when a put ends, and the next get must not take its answer.
fn no_get_of_a_crowd_is_stale(value_bytes: usize) {
    play_far_away(async move |pool, reader, writer| {
        said(writer.put("seat", vec![0; value_bytes]).await)?;
        if value_bytes == SMALL_BYTES {
            lengthen_log(pool, &caller_of(reader), "seat", 20).await;
        }
        // The writer is so near that a whole put fits into a get.
        pool.network.distances.borrow_mut().insert(reader.process.name.clone(), ROUND_TRIP / 2);
        pool.network.set_weather(Weather { is_steady: true, ..Weather::CALM });
        let (last_done, reader) = (Cell::new(0), server_of(reader));
        let puts = async {
            for number in 1..=12 {
                said(writer.put("seat", vec![number; value_bytes]).await)?;
                last_done.set(number);
                pool.world.sleep(pool.world.dice.up_to(ROUND_TRIP * 12)).await;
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

#[test]
fn no_get_that_shares_reads_is_stale() {
    no_get_of_a_crowd_is_stale(SMALL_BYTES);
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

#[test]
fn a_crowd_reads_each_state_of_a_contended_key_once() {
    play_far_away(async |pool, reader, writer| {
        said(writer.put("seat", vec![1; SMALL_BYTES]).await)?;
        lengthen_log(pool, &caller_of(reader), "seat", 20).await;
        let (_, loner) = super::transactions::another_server(pool).await?;
        let lone_bytes = tally(pool, &loner.process, heap_bytes_read);
        holds(&loner.server, &[1; SMALL_BYTES]).await?;
        let bytes = tally(pool, &reader.process, heap_bytes_read);
        stagger(pool, 200, ROUND_TRIP * 6, async || holds(&server_of(reader), &[1; SMALL_BYTES]).await)
            .await?;
        require(
            bytes <= lone_bytes,
            &format!("200 gets have read {} bytes, and one {}", bytes.get(), lone_bytes.get()),
        )
    });
}

/// Holds up the next replies of the replica that gets believe, as a queue on its link would. Returns that replica.
async fn queue_up_at_holder(pool: &Pool, reader: &Node, bucket: Bucket) -> Replica {
    let (_, [_, holder]) = roles(&caller_of(reader), bucket).await;
    let until = pool.world.now() + ROUND_TRIP * 5 / 2;
    pool.network.cut(Some(box_of(pool, bucket, holder).process()), Some(reader.process.clone()), until);
    holder
}

/// Whether one get moves is a matter of its lot.
#[test]
fn many_values_are_not_read_behind_a_queue() {
    for receipts in [None, Some(20)] {
        play_far_away(async move |pool, reader, writer| {
            let mut moved = 0;
            for key in (0..40).map(|index| format!("seat{index}")) {
                said(writer.put(key.clone(), vec![1; SMALL_BYTES]).await)?;
                if let Some(receipts) = receipts {
                    lengthen_log(pool, &caller_of(reader), &key, receipts).await;
                }
                let bucket = pool.plan.geometry.locate(key.as_bytes()).0;
                let queued = box_of(pool, bucket, queue_up_at_holder(pool, reader, bucket).await);
                let bytes = tally(pool, &reader.process, move |access, place| {
                    if Rc::ptr_eq(access.target, &queued) { heap_bytes_read(access, place) } else { 0 }
                });
                let found = said(server_of(reader).get(key).await)?;
                require(found.is_some_and(|it| it.value == vec![1; SMALL_BYTES]), "a get has a wrong value")?;
                moved += usize::from(bytes.get() < SMALL_BYTES);
            }
            require(moved >= 8, &format!("{moved} values of 40 were read elsewhere"))
        });
    }
}

/// Both other replicas have another state at the same rank, as a primary that has given a rank twice would leave it.
#[test]
fn a_twin_behind_a_shorter_queue_is_not_believed() {
    play_far_away(async |pool, reader, writer| {
        let (caller, mut spoiled) = (caller_of(reader), Vec::new());
        for row in 0..8 {
            let keys = ["a", "b", "c"].map(|seat| format!("{{{row}}}{seat}"));
            let (bucket, lacking) = pool.plan.geometry.locate(keys[0].as_bytes());
            if spoiled.contains(&bucket) {
                continue;
            }
            spoiled.push(bucket);
            for key in &keys {
                said(writer.put(key.clone(), vec![1; SMALL_BYTES]).await)?;
            }
            lengthen_log(pool, &caller, &keys[0], 20).await;
            let (primary, [first, _]) = roles(&caller, bucket).await;
            for replica in [primary, first] {
                pool.auditor.damaged.borrow_mut().push(box_of(pool, bucket, replica).address.clone());
                let make_twin = |header: &mut Header| {
                    header.state.author ^= 1;
                    header.state.entries.retain(|entry| entry.fingerprint != lacking);
                };
                tamper(&caller, bucket, replica, make_twin).await;
            }
            queue_up_at_holder(pool, reader, bucket).await;
            require(said(caller.server.get(&keys[0]).await)?.is_some(), "a get has answered from a twin")?;
        }
        Ok(())
    });
}

#[test]
fn gets_that_leave_together_read_one_table_of_clocks() {
    play_on(super::sectors::roomy, async |pool, Caller { server, process, .. }| {
        let keys = Vec::from_iter((0..12).map(|it| format!("seat{it}")));
        for key in &keys {
            said(server.put_expiring(key.clone(), "held", Expiry::After(ms(600_000))).await)?;
        }
        pool.network.set_weather(Weather { is_steady: true, ..Weather::CALM });
        let tables = tally(pool, &process, |access, _| {
            let table = Scratch::of(access.target.greeting()).clock(0);
            matches!(access.whole, Verb::Read { address, .. } if address == table).into()
        });
        // A node also reads all three tables at every second beat.
        let mut fewest = usize::MAX;
        for _ in 0..5 {
            tables.set(0);
            require(
                server.multi_get(&keys).await.iter().all(|it| matches!(it, Ok(Some(_)))),
                "a key is absent",
            )?;
            fewest = fewest.min(tables.get());
        }
        require(fewest == 1, &format!("{fewest} tables were read"))
    });
}
