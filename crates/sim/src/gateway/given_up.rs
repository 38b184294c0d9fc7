//! A client gives a write up, closes, and writes something newer through another gateway. That must stand.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use client::internal::{Caller, Reading, Recall};
use client::{Error, Server, Update};
use fabric::wire::Verb;
use futures::future::join_all;
use tokio::io::AsyncWriteExt;

use super::backlogs::SOCKET_BYTES;
use super::{Client, Scene, Script};
use crate::anatomy::Place;
use crate::machine::{Access, Observer, Process, Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::run;

/// Well under the timeout, so nothing is overdue.
pub(super) const HOLD_UP: Duration = Duration::from_millis(600);
pub(super) const CLIENT_TIMEOUT: Duration = Duration::from_millis(200);
const NEWER: &str = "1000";

/// One of each way that a write can take. Each `#` is the number of the case.
const WRITES: [&str; 9] = [
    "SET k# 1",
    "SET k# 1 EX 100",
    "SET k# 1\r\nSET k# 2",
    "DEL k#",
    "INCR k#",
    "APPEND k# 1",
    "EVAL 'redis.call(\"SET\", KEYS[1], 1)' 1 k#",
    "MSET k# 1 other# 1",
    "MULTI\r\nINCR other#\r\nINCR k#\r\nEXEC",
];

pub(super) fn play(threads: usize, script: impl Script) {
    play_on_seeds(3, threads, script);
}

pub(super) fn play_on_seeds(seeds: u64, threads: usize, script: impl Script) {
    crate::scenarios::on_seeds(seeds, &|seed, traced| {
        let world = World::new(seed, traced);
        let mut recipe = Recipe {
            boxes: 3,
            card: None,
            drift: false,
            weather: Weather::CALM,
            ..Recipe::draw(&world.dice)
        };
        crate::scenarios::make_roomy(&mut recipe, 3, 1);
        (recipe.client.timeout, recipe.client.timing, recipe.wall_skew_ms) =
            (ms(2000), Default::default(), 0);
        (recipe.client.combine_after_races, recipe.client.calls_max, recipe.lease_slots) = (1, 256, 16);
        // A drawn meta would revoke the leases of a thread that is held up, and so stop its write.
        recipe.meta = meta::Config::default();
        run(Pool::new(world, recipe), async move |pool| {
            let scene = Scene::open(pool, threads).await?;
            scene.pool.world.sleep(ms(1000)).await;
            script(scene).await
        })
    });
}

impl Scene {
    pub(super) fn dial_thread(&self, thread: usize) -> Client {
        self.connections_made.update(|count| count + 1);
        let service = &self.threads.borrow()[thread].service;
        Client::connect(&self.pool.world, service, self.connections_made.get(), SOCKET_BYTES)
    }

    async fn ask_other_gateway(&self, command: String) -> String {
        self.dial_thread(self.threads_per_gateway).pipeline(&[command]).await.remove(0)
    }

    pub(super) fn first_gateway(&self) -> Vec<Rc<Process>> {
        self.threads.borrow()[..self.threads_per_gateway].iter().map(|it| it.process.clone()).collect()
    }

    /// Sends `write`, gives it up with some `last_words`, and replaces `key`. Returns what that holds in the end.
    async fn give_up(&self, mut client: Client, write: &str, last_words: &str, key: &str) -> String {
        client.0.write_all(format!("{write}\r\n").as_bytes()).await.unwrap();
        self.pool.world.sleep(CLIENT_TIMEOUT).await;
        if !last_words.is_empty() {
            client.0.write_all(last_words.as_bytes()).await.unwrap();
        }
        drop(client);
        assert_eq!(self.ask_other_gateway(format!("SET {key} {NEWER}")).await, "+OK");
        self.pool.world.sleep(HOLD_UP).await;
        self.ask_other_gateway(format!("GET {key}")).await
    }
}

/// Springs when one of `threads` has read or swapped a head so many times.
struct Trap {
    pool: Rc<Pool>,
    threads: Vec<Rc<Process>>,
    spring: fn(&Pool, &Rc<Process>),
    verbs_left: Cell<usize>,
}

impl Trap {
    fn new(pool: &Rc<Pool>, threads: Vec<Rc<Process>>, spring: fn(&Pool, &Rc<Process>)) -> Rc<Trap> {
        let trap = Rc::new(Trap { pool: pool.clone(), threads, spring, verbs_left: Cell::new(0) });
        pool.network.add_observer(trap.clone());
        trap
    }
}

impl Observer for Trap {
    fn before(&self, access: &Access) -> bool {
        if let Verb::Cas { address, .. } | Verb::Read { address, .. } = access.verb
            && self.threads.iter().any(|thread| Rc::ptr_eq(thread, access.sender))
            && matches!(self.pool.anatomy(access.target).place(address), Place::Head { .. })
            && self.verbs_left.replace(self.verbs_left.get().saturating_sub(1)) == 1
        {
            (self.spring)(&self.pool, access.sender);
        }
        false
    }
}

fn pause(pool: &Pool, thread: &Rc<Process>) {
    thread.pause_until(pool.world.now() + HOLD_UP);
}

/// A client that shares its connection among callers sends until the moment at which it gives up.
#[test]
fn no_write_that_was_given_up_during_a_short_pause_lands() {
    for (threads, last_words) in [(1, ""), (3, ""), (1, "PING\r\n")] {
        play(threads, async move |scene: Scene| {
            let mut clients = Vec::from_iter(WRITES.iter().map(|_| scene.dial_thread(0)));
            join_all(clients.iter_mut().map(async |client| client.pipeline(&["PING".into()]).await)).await;
            let until = scene.pool.world.now() + HOLD_UP;
            scene.first_gateway().iter().for_each(|thread| thread.pause_until(until));
            let cases = WRITES.iter().zip(clients).enumerate().map(async |(case, (write, client))| {
                let write = write.replace('#', &case.to_string());
                let found = scene.give_up(client, &write, last_words, &format!("k{case}")).await;
                if found == NEWER { Ok(()) } else { Err(format!("{write:?} has left {found}")) }
            });
            join_all(cases).await.into_iter().collect()
        });
    }
}

/// The thread that makes the write is paused at each of its reads and swaps of a head in turn.
#[test]
fn no_write_that_was_given_up_halfway_replaces_a_newer_one() {
    for (threads, write) in [3, 1].into_iter().cycle().zip(WRITES) {
        // With three, most keys have their home on another thread than the connection's.
        play_on_seeds(1, threads, async move |scene: Scene| {
            let trap = Trap::new(&scene.pool, scene.first_gateway(), pause);
            for verbs in 1..200 {
                let (write, key) = (write.replace('#', &verbs.to_string()), format!("k{verbs}"));
                assert_eq!(scene.ask_other_gateway(format!("SET {key} 0")).await, "+OK");
                trap.verbs_left.set(verbs);
                let found = scene.give_up(scene.dial_thread(0), &write, "", &key).await;
                if found != NEWER {
                    return Err(format!("{write:?} was paused at verb {verbs}, and has left {found}"));
                }
                if trap.verbs_left.take() > 0 {
                    assert!(verbs > 3, "{write:?} has made no write");
                    return Ok(());
                }
            }
            Err(format!("{write:?} has more verbs than were tried"))
        });
    }
}

/// The close follows a command at once, as that of a program which was cancelled, or whose oldest command has timed out.
/// Then the gateway stalls, or its links do.
#[test]
fn no_write_leaves_after_a_stall_for_a_client_that_closed_just_before_it() {
    let stalls: [fn(&Pool, &Rc<Process>); 2] =
        [pause, |pool, thread| pool.network.cut(Some(thread.clone()), None, pool.world.now() + HOLD_UP / 2)];
    // Before its write, the connection has sent nothing, a greeting or a stream.
    let pasts = [(false, false), (true, false), (false, true)];
    for (threads, (has_greeted, was_streaming)) in
        [1, 3].into_iter().flat_map(|it| pasts.map(|past| (it, past)))
    {
        play_on_seeds(1, threads, async move |scene: Scene| {
            let world = &scene.pool.world;
            scene.pool.network.set_weather(Weather { delay: ms(1), ..Weather::CALM });
            for (case, (write, stall)) in
                WRITES.iter().flat_map(|it| stalls.map(|stall| (it, stall))).enumerate()
            {
                let (write, mut client) = (write.replace('#', &case.to_string()), scene.dial_thread(0));
                assert_eq!(scene.ask_other_gateway(format!("SET k{case} 0")).await, "+OK");
                if was_streaming {
                    client.send(&"INCR a\r\nINCR b\r\n".repeat(30)).await?;
                    for _ in 0..59 {
                        client.reply().await.unwrap();
                    }
                } else if has_greeted {
                    client.pipeline(&["PING".into()]).await;
                }
                client.send(&format!("{write}\r\n")).await?;
                // A full close looks like this until a reply is reset.
                client.0.shutdown().await.unwrap();
                world.sleep(Duration::from_micros(100)).await;
                scene.first_gateway().iter().for_each(|thread| stall(&scene.pool, thread));
                assert_eq!(scene.ask_other_gateway(format!("SET k{case} {NEWER}")).await, "+OK");
                world.sleep(HOLD_UP * 2).await;
                let found = scene.ask_other_gateway(format!("GET k{case}")).await;
                if found != NEWER {
                    return Err(format!("{write:?} has left {found} in case {case}"));
                }
            }
            Ok(())
        });
    }
}

/// Nothing fails, and nothing is slow but the way to the boxes.
#[test]
fn a_client_that_has_ever_waited_gives_up_by_closing_however_soon() {
    for (threads, last_words) in [(1, ""), (3, ""), (1, "QUIT\r\n")] {
        play(threads, async move |scene: Scene| {
            let world = &scene.pool.world;
            scene.pool.network.set_weather(Weather { delay: ms(1), ..Weather::CALM });
            for (after_ms, greeting) in [(0, "PING"), (1, "GET other"), (20, "SET other 1"), (45, "PING")] {
                let mut client = scene.dial_thread(0);
                client.pipeline(&[greeting.into()]).await;
                client
                    .send(&String::from_iter((0..10).map(|it| format!("SET k{after_ms}:{it} 1\r\n"))))
                    .await?;
                world.sleep(ms(after_ms)).await;
                if !last_words.is_empty() {
                    client.send(last_words).await?;
                }
                // A full close looks like this until a reply is reset.
                client.0.shutdown().await.unwrap();
                assert_eq!(scene.ask_other_gateway(format!("SET k{after_ms}:9 {NEWER}")).await, "+OK");
                world.sleep(HOLD_UP).await;
                let found = scene.ask_other_gateway(format!("GET k{after_ms}:9")).await;
                if found != NEWER {
                    return Err(format!("a close after {after_ms} ms has left {found}"));
                }
            }
            Ok(())
        });
    }
}

/// One sends all that it has and closes. It looks like a first write that was given up, so its stall must be short.
/// The other has waited before, and closes late, but wants no replies.
#[test]
fn a_client_that_does_not_wait_has_its_commands_run_after_a_stall_too() {
    play(1, async |scene: Scene| {
        let world = &scene.pool.world;
        scene.pool.network.set_weather(Weather { delay: ms(1), ..Weather::CALM });
        for (key, is_muted) in [("sent", false), ("muted", true)] {
            let (mut client, writes) =
                (scene.dial_thread(0), format!("INCR {key}\r\nINCR other\r\n").repeat(5));
            if is_muted {
                client.pipeline(&["PING".into()]).await;
                client.send(&format!("CLIENT REPLY OFF\r\n{writes}")).await?;
                world.sleep(ms(1)).await;
                pause(&scene.pool, &scene.first_gateway()[0]);
                world.sleep(CLIENT_TIMEOUT).await;
                client.0.shutdown().await.unwrap();
            } else {
                client.send(&writes).await?;
                client.0.shutdown().await.unwrap();
                world.sleep(ms(1)).await;
                scene.first_gateway()[0].pause_until(world.now() + ms(200));
            }
            world.sleep(HOLD_UP * 2).await;
            assert_eq!(scene.ask_other_gateway(format!("GET {key}")).await, "5", "{key}");
        }
        Ok(())
    });
}

/// Only the thread that makes the write can see the close, for the one that has the connection is paused.
#[test]
fn a_home_looks_for_the_close_of_another_threads_client() {
    play(3, async |scene: Scene| {
        let world = &scene.pool.world;
        let mut clients = Vec::from_iter(WRITES.iter().map(|_| scene.dial_thread(0)));
        for case in 0..WRITES.len() {
            assert_eq!(scene.ask_other_gateway(format!("SET k{case} 0")).await, "+OK");
        }
        scene.pool.network.boxes.iter().for_each(|model| model.process().pause_until(world.now() + ms(300)));
        for (case, (write, client)) in WRITES.iter().zip(&mut clients).enumerate() {
            client.send(&(write.replace('#', &case.to_string()) + "\r\n")).await?;
        }
        world.sleep(ms(10)).await;
        pause(&scene.pool, &scene.first_gateway()[0]);
        world.sleep(CLIENT_TIMEOUT).await;
        drop(clients);
        world.sleep(HOLD_UP * 2).await;
        for (case, write) in WRITES.iter().enumerate() {
            assert_eq!(scene.ask_other_gateway(format!("GET k{case}")).await, "0", "after {write:?}");
        }
        Ok(())
    });
}

/// The swap of the put that is given up is slow in the network. It lands between the newer put's look and its swap.
#[test]
fn a_put_that_was_given_up_on_its_way_absorbs_no_newer_put() {
    play(1, async |scene: Scene| {
        let [first, other] = [0, 1].map(|index| vec![scene.threads.borrow()[index].process.clone()]);
        let delay = |pool: &Pool, thread: &Rc<Process>| {
            pool.network.cut(Some(thread.clone()), None, pool.world.now() + CLIENT_TIMEOUT * 3 / 2)
        };
        let traps = [Trap::new(&scene.pool, first, delay), Trap::new(&scene.pool, other, pause)];
        for verbs in (1..=3).flat_map(|first| (1..=3).map(move |other| [first, other])) {
            let key = format!("k{}{}", verbs[0], verbs[1]);
            assert_eq!(scene.ask_other_gateway(format!("SET {key} 0")).await, "+OK");
            scene.pool.world.sleep(HOLD_UP).await;
            traps.iter().zip(verbs).for_each(|(trap, verbs)| trap.verbs_left.set(verbs));
            let found = scene.give_up(scene.dial_thread(0), &format!("SET {key} 1"), "", &key).await;
            if found != NEWER {
                return Err(format!("the newer put of {key} has left {found}"));
            }
        }
        Ok(())
    });
}

/// They queue for one key, so they would share a swap, or follow each other in a chain.
#[test]
fn writes_that_were_given_up_cost_those_of_their_batch_nothing() {
    play(1, async |scene: Scene| {
        let world = &scene.pool.world;
        let mut clients = Vec::from_iter((0..60).map(|_| scene.dial_thread(0)));
        let until = world.now() + HOLD_UP;
        scene.delay_frames(ms(2));
        scene.pool.network.boxes.iter().for_each(|model| model.process().pause_until(until));
        for (number, client) in clients.iter_mut().enumerate() {
            let write = if number % 3 == 0 { "APPEND k s\r\n" } else { "APPEND k g\r\n" };
            client.0.write_all(write.as_bytes()).await.unwrap();
        }
        world.sleep(CLIENT_TIMEOUT).await;
        for mut stayer in Vec::from_iter(clients.into_iter().step_by(3)) {
            let reply = stayer.reply().await.unwrap();
            assert!(reply.starts_with(':'), "a client that has waited is answered {reply}");
        }
        assert!(world.now() < until + ms(150), "each write that was given up has cost an attempt");
        assert_eq!(scene.ask_other_gateway("GET k".into()).await, "s".repeat(20));
        Ok(())
    });
}

/// Both gateways keep incrementing one counter, so they post for a combiner.
#[test]
fn no_increment_that_was_given_up_is_posted() {
    const MARK: i64 = 1_000_000_000;
    play(1, async |scene: Scene| {
        let (world, is_over) = (&scene.pool.world, Cell::new(false));
        let crowd = join_all((0..8).map(async |number| {
            let mut client = scene.dial_thread(number % 2);
            while !is_over.get() {
                client.pipeline(&["INCR n".into()]).await;
            }
        }));
        let leavers = async {
            for _ in 0..10 {
                world.sleep(ms(20)).await;
                let (mut leaver, thread) = (scene.dial_thread(0), scene.first_gateway().remove(0));
                // The increment gets as far as the queue for its lane, if another's post is in that.
                leaver.0.write_all(format!("INCRBY n {MARK}\r\n").as_bytes()).await.unwrap();
                world.sleep(Duration::from_micros(1)).await;
                thread.pause_until(world.now() + ms(100));
                world.sleep(ms(60)).await;
                drop(leaver);
                assert_eq!(scene.ask_other_gateway("SET n 0".into()).await, "+OK");
                world.sleep(ms(150)).await;
                let count: i64 = scene.ask_other_gateway("GET n".into()).await.parse().unwrap();
                assert!(count < MARK, "an increment that was given up has been applied");
            }
            is_over.set(true);
        };
        futures::join!(crowd, leavers);
        Ok(())
    });
}

/// Both gateways are paused together, at some moment between the post and its swap.
#[test]
fn no_increment_that_was_posted_before_a_pause_is_added_to_a_value_from_during_it() {
    const MARK: i64 = 1_000_000_000;
    play(1, async |scene: Scene| {
        let (pool, world, is_over) = (&scene.pool, &scene.pool.world, Cell::new(false));
        let server =
            Server::connect(pool.operator(), &pool.addresses(), pool.recipe.client.clone()).await.unwrap();
        pool.network.set_weather(Weather { delay: ms(1), ..Weather::CALM });
        let crowd = join_all((0..8).map(async |number| {
            let mut client = scene.dial_thread(number % 2);
            while !is_over.get() {
                client.pipeline(&["INCR n".into()]).await;
            }
        }));
        let leavers = async {
            for after_ms in 1..40 {
                world.sleep(ms(150)).await;
                let mut leaver = scene.dial_thread(0);
                leaver.0.write_all(format!("INCRBY n {MARK}\r\n").as_bytes()).await.unwrap();
                world.sleep(ms(after_ms)).await;
                scene.threads.borrow().iter().for_each(|thread| pause(pool, &thread.process));
                world.sleep(CLIENT_TIMEOUT).await;
                drop(leaver);
                server.put("n", "0").await.unwrap();
                world.sleep(HOLD_UP).await;
                let count: i64 = scene.ask_other_gateway("GET n".into()).await.parse().unwrap();
                assert!(count < MARK, "an increment that was given up after {after_ms} ms has been applied");
            }
            is_over.set(true);
        };
        futures::join!(crowd, leavers);
        Ok(())
    });
}

/// The simulator's gateways have no slow lane, so this makes its call.
#[test]
fn a_slow_update_that_is_given_up_while_it_thinks_is_not_committed() {
    struct Leaver(Cell<bool>);

    impl Caller for Leaver {
        fn ask_for_look(&self) {}

        fn look(&self) {}

        fn has_given_up(&self) -> bool {
            self.0.get()
        }
    }

    play(1, async |scene: Scene| {
        let (pool, leaver) = (&scene.pool, Rc::new(Leaver(Cell::new(false))));
        let server =
            Server::connect(pool.operator(), &pool.addresses(), pool.recipe.client.clone()).await.unwrap();
        let server = server.with_recall(Some(Recall { caller: leaver.clone(), sendings: None }));
        let reading = Reading::all();
        let (think, write) = (async |()| leaver.0.set(true), |update: &mut Update, ()| update.put("k", "1"));
        let outcome = server.update_slowly(vec!["k".into()], reading, ms(0), |_| (), think, write).await;
        assert_eq!(outcome, Err(Error::Unavailable));
        assert_eq!(scene.ask_other_gateway("GET k".into()).await, "$-1");
        Ok(())
    });
}

/// As `nc -N` does. Its close comes long after its first command.
#[test]
fn a_client_that_closes_its_side_behind_a_long_stream_has_all_of_it_applied() {
    play(1, async |scene: Scene| {
        scene.pool.network.set_weather(Weather { delay: ms(1), ..Weather::CALM });
        let mut client = scene.dial_thread(0);
        for _ in 0..10 {
            scene.pool.world.sleep(ms(20)).await;
            client.0.write_all("INCR a\r\nINCR b\r\n".repeat(5).as_bytes()).await.unwrap();
        }
        client.0.shutdown().await.unwrap();
        for count in 2..102 {
            assert_eq!(client.reply().await.unwrap(), format!(":{}", count / 2));
        }
        Ok(())
    });
}
