//! A write has left when its client gives it up. It must lose to the next command, also if that finds nothing to change.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use client::{Expiry, Server};
use fabric::wire::{Verb, open_request};
use futures::future::join_all;

use super::Scene;
use super::backlogs::play_with;
use super::given_up::{CLIENT_TIMEOUT, HOLD_UP, play, play_on_seeds};
use crate::anatomy::Place;
use crate::machine::{Access, ModelBox, Observer, Process, Weather};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};

/// About how long after its client's close a write arrives.
const LATENESS: Duration = Duration::from_millis(100);

/// Each `#` is the number of the trial, and a `;` separates commands.
#[derive(Clone, Copy, Debug)]
struct Case {
    before: &'static str,
    older: &'static str,
    later: &'static str,
    read: &'static str,
    expected: &'static str,
}

const fn case([before, older, later, read, expected]: [&'static str; 5]) -> Case {
    Case { before, older, later, read, expected }
}

const FILL_LARGE_SET: &str =
    "EVAL 'for i = 1, 20 do redis.call(\"SADD\", KEYS[1], string.rep(\"x\", 1500) .. i) end' 1 k#";

const DELETE: Case = case(["PING", "SET k# 1", "DEL k#", "EXISTS k#", ":0"]);
const EXPIRE: Case = case(["PING", "SET k# 1", "PEXPIRE k# 1", "EXISTS k#", ":0"]);
const REMOVE: Case = case(["SADD k# x", "SADD k# a", "SREM k# a", "SISMEMBER k# a", ":0"]);
const ADD: Case = case(["SADD k# x a", "SREM k# a", "SADD k# a", "SISMEMBER k# a", ":1"]);
const REMOVE_FIELD: Case = case(["PING", "HSET k# a 1", "HDEL k# a", "HEXISTS k# a", ":0"]);
const REMOVE_SCORED: Case = case(["ZADD k# 1 x", "ZADD k# 1 a", "ZREM k# a", "ZCARD k#", ":1"]);
const REMOVE_ELEMENT: Case = case(["RPUSH k# x", "RPUSH k# a", "LREM k# 0 a", "LLEN k#", ":1"]);

const CASES: [Case; 15] = [
    DELETE,
    EXPIRE,
    REMOVE,
    ADD,
    REMOVE_FIELD,
    REMOVE_SCORED,
    REMOVE_ELEMENT,
    case(["SET k# 1", "EXPIRE k# 1000", "PERSIST k#", "TTL k#", ":-1"]),
    case(["ZADD k# 1 a", "ZADD k# 2 a", "ZADD k# 1 a", "ZSCORE k# a", "1"]),
    case(["PING", "SET k# me NX", "DELIFEQ k# me", "EXISTS k#", ":0"]),
    Case { before: FILL_LARGE_SET, ..REMOVE },
    Case { later: "DEL k# other#", ..DELETE },
    Case { later: "EVAL 'redis.call(\"DEL\", KEYS[1])' 1 k#", ..DELETE },
    Case { later: "MULTI;SREM k# a;EXEC", ..REMOVE },
    Case { later: "MULTI;GET other#;SREM k# a;EXEC", ..REMOVE },
];

/// The first gateway's next swap arrives only after its client has given up, and the later command has begun.
struct Snare {
    pool: Rc<Pool>,
    gateway: Rc<Process>,
    is_set: Cell<bool>,
}

impl Observer for Snare {
    fn before(&self, _: &Access) -> bool {
        false
    }

    fn sent(&self, sender: &Process, target: &ModelBox, frame: &[u8]) {
        let Pool { network, world, .. } = &*self.pool;
        let is_swap = |verb| matches!(verb, Verb::Cas { address, .. } if matches!(self.pool.anatomy(target).place(address), Place::Head { .. }));
        if sender.name == self.gateway.name
            && open_request(frame).is_ok_and(|(_, verbs)| verbs.flatten().any(is_swap))
            && self.is_set.take()
        {
            network.cut(Some(self.gateway.clone()), None, world.now() + CLIENT_TIMEOUT + LATENESS);
        }
    }
}

impl Scene {
    async fn say(&self, thread: usize, commands: &str, trial: usize) -> Vec<String> {
        let commands = commands.replace('#', &trial.to_string());
        let replies =
            self.dial_thread(thread).pipeline(&Vec::from_iter(commands.split(';').map(String::from))).await;
        assert!(replies.iter().all(|reply| !reply.starts_with('-')), "{commands} is answered {replies:?}");
        replies
    }

    async fn library(&self) -> Server {
        let pool = &self.pool;
        Server::connect(pool.operator(), &pool.addresses(), pool.recipe.client.clone()).await.unwrap()
    }

    async fn try_case(&self, case: Case, later: impl AsyncFn(usize)) -> Result<(), String> {
        let gateway = self.first_gateway().remove(0);
        let snare = Rc::new(Snare { pool: self.pool.clone(), gateway, is_set: Cell::new(false) });
        self.pool.network.add_observer(snare.clone());
        for _ in 0..3 {
            let trial = self.connections_made.get() as usize;
            // Who has filled a set has its nodes, and the later command is to fetch them.
            self.say(usize::from(case.before != FILL_LARGE_SET), case.before, trial).await;
            self.pool.world.sleep(HOLD_UP).await;
            let mut client = self.dial_thread(0);
            snare.is_set.set(true);
            client.send(&(case.older.replace('#', &trial.to_string()) + "\r\n")).await?;
            self.pool.world.sleep(CLIENT_TIMEOUT).await;
            drop(client);
            assert!(!snare.is_set.get(), "{case:?} has made no swap");
            later(trial).await;
            self.pool.world.sleep(HOLD_UP).await;
            let found = self.say(1, case.read, trial).await.remove(0);
            if found != case.expected {
                return Err(format!("{case:?} has left {found}"));
            }
        }
        Ok(())
    }
}

#[test]
fn no_write_that_was_given_up_on_its_way_outlives_a_command_that_changes_nothing() {
    play_on_seeds(1, 1, async |scene: Scene| {
        let mut failures = Vec::new();
        for case in CASES {
            let later = async |trial| drop(scene.say(1, case.later, trial).await);
            failures.extend(scene.try_case(case, later).await.err());
        }
        if failures.is_empty() { Ok(()) } else { Err(failures.join("\n")) }
    });
}

/// docs/known-issues.md.
#[test]
#[should_panic(expected = "has left :1")]
fn no_write_that_was_given_up_on_its_way_outlives_a_flush() {
    play_on_seeds(1, 1, async |scene: Scene| {
        let case = Case { later: "FLUSHALL", ..DELETE };
        scene.try_case(case, async |trial| drop(scene.say(1, case.later, trial).await)).await
    });
}

#[test]
fn no_write_that_was_given_up_on_its_way_outlives_a_call_of_the_library_that_changes_nothing() {
    let across_tags = Case { later: "DEL k# other#", ..DELETE };
    for case in [DELETE, EXPIRE, REMOVE, ADD, REMOVE_FIELD, REMOVE_SCORED, REMOVE_ELEMENT, across_tags] {
        play_on_seeds(1, 1, async move |scene: Scene| {
            let server = scene.library().await;
            let later = async |trial| {
                let key = format!("k{trial}");
                match case.later {
                    "DEL k#" => _ = server.delete(key).await.unwrap(),
                    "PEXPIRE k# 1" => _ = server.expire(key, Expiry::After(ms(1))).await.unwrap(),
                    "SREM k# a" => _ = server.set(key, |set| set.remove(&["a"])).await.unwrap(),
                    "SADD k# a" => _ = server.set(key, |set| set.add(&["a"])).await.unwrap(),
                    "HDEL k# a" => _ = server.hash(key, |hash| hash.remove(&["a"])).await.unwrap(),
                    "ZREM k# a" => _ = server.sorted_set(key, |set| set.remove(&["a"])).await.unwrap(),
                    "LREM k# 0 a" => {
                        _ = server
                            .list(key, |list| list.remove("a", client::typed::End::Front, 9))
                            .await
                            .unwrap()
                    }
                    _ => {
                        _ = server
                            .update([key.clone(), "other".into()], move |it| it.delete(&key))
                            .await
                            .unwrap()
                    }
                }
            };
            scene.try_case(case, later).await
        });
    }
}

/// The swap that was given up lands between the newer put's look and its swap.
#[test]
fn a_put_that_was_given_up_on_its_way_absorbs_no_put_of_the_library() {
    play_on_seeds(1, 1, async |scene: Scene| {
        let (world, server) = (&scene.pool.world, scene.library().await);
        scene.pool.network.set_weather(Weather { delay: ms(1), ..Weather::CALM });
        for head_start_ms in 0..8 {
            let put = async |trial| {
                world.sleep(LATENESS + ms(2) - ms(head_start_ms)).await;
                server.put(format!("k{trial}"), "2").await.unwrap()
            };
            scene.try_case(case(["SET k# 0", "SET k# 1", "SET k# 2", "GET k#", "2"]), put).await?;
        }
        Ok(())
    });
}

/// Both gateways keep incrementing one counter, so they post. A letter is late, and the other gateway is paused meanwhile.
#[test]
fn no_increment_that_was_posted_is_added_to_a_counter_that_was_reset_after_its_client_gave_up() {
    const MARK: i64 = 1_000_000_000;
    play(1, async |scene: Scene| {
        let (world, is_over, server) = (&scene.pool.world, Cell::new(false), scene.library().await);
        scene.pool.network.set_weather(Weather { delay: ms(1), ..Weather::CALM });
        let crowd = join_all((0..8).map(async |number| {
            let mut client = scene.dial_thread(number % 2);
            while !is_over.get() {
                let reply = client.pipeline(&["INCR n".into()]).await.remove(0);
                assert!(reply.starts_with(':'), "an increment of a client that stays is answered {reply}");
            }
        }));
        let leavers = async {
            for (after_ms, own) in (1..30).flat_map(|after_ms| [(after_ms, 0), (after_ms, 1)]) {
                world.sleep(ms(150)).await;
                let mut leaver = scene.dial_thread(own);
                leaver.send(&format!("INCRBY n {MARK}\r\n")).await.unwrap();
                world.sleep(ms(after_ms)).await;
                let [own, other] = [own, 1 - own].map(|it| scene.threads.borrow()[it].process.clone());
                scene.pool.network.cut(Some(own), None, world.now() + ms(150));
                other.pause_until(world.now() + ms(140));
                world.sleep(ms(60)).await;
                drop(leaver);
                match after_ms % 3 {
                    0 => server.put("n", "0").await.unwrap(),
                    1 => _ = server.delete("n").await.unwrap(),
                    _ => server.update(["n", "other"], |update| update.put("n", "0")).await.unwrap(),
                }
                world.sleep(ms(300)).await;
                let count: i64 = scene.say(1, "GET n", 0).await[0].parse().unwrap();
                assert!(count < MARK, "an increment that was given up after {after_ms} ms has been applied");
            }
            is_over.set(true);
        };
        futures::join!(crowd, leavers);
        Ok(())
    });
}

/// One gateway keeps setting another key of the tag, and serves the other's increments. Those race only if they are declined.
#[test]
fn posted_increments_are_not_declined_for_overwrites_of_a_neighbour() {
    play(1, async |scene: Scene| {
        let (world, counted) = (&scene.pool.world, Cell::new(0));
        scene.pool.network.set_weather(Weather { delay: ms(1), ..Weather::CALM });
        let end = world.now() + ms(2000);
        let caller = async |number: usize| {
            let (mut client, counts) = (scene.dial_thread(usize::from(number == 0)), number == 0);
            while world.now() < end {
                let command = if counts { "INCR {row}sold" } else { "SET {row}seat held" };
                let reply = client.pipeline(&[command.into()]).await.remove(0);
                assert!(!reply.starts_with('-'), "{command} is answered {reply}");
                counted.update(|count| count + usize::from(counts));
            }
        };
        join_all((0..11).map(caller)).await;
        assert!(counted.get() > 150, "only {} increments in 1,600 round trips", counted.get());
        Ok(())
    });
}

/// Such commands write their bucket, and the witness of an absent key is its bucket's last change.
#[test]
fn commands_that_change_nothing_spare_the_watchers_of_an_absent_key() {
    let timed = "EVAL 'redis.call(\"SET\", KEYS[1], redis.call(\"TIME\")[1])' 1 {k#}";
    let meanwhiles = [
        ("DEL {k#}", "*1"),
        ("SREM {k#} a;PERSIST {k#};DEL {k#} other#", "*1"),
        ("SET {k#} 1;PING;DEL {k#};PING;DEL {k#}", "*-1"),
    ];
    // The scrub folds an empty bucket, which then no longer tells when it was last changed.
    let without_scrub = |recipe: &mut Recipe| {
        crate::scenarios::make_roomy(recipe, 3, 1);
        (recipe.menders, recipe.meta) = (0, meta::Config::default());
    };
    play_with(without_scrub, async move |scene, _| {
        let mut trial = 0;
        for before in ["PING", "DEL {k#}", "SET {k#}neighbour 1"] {
            for (write, (meanwhile, expected)) in
                ["SET {k#} 1", timed].into_iter().flat_map(|write| meanwhiles.map(|it| (write, it)))
            {
                trial += 1;
                scene.say(1, before, trial).await;
                let mut watcher = scene.dial_thread(0);
                watcher.pipeline(&[format!("WATCH {{k{trial}}}")]).await;
                for _ in 0..3 {
                    scene.say(1, meanwhile, trial).await;
                }
                let commands = ["MULTI", write, "EXEC"].map(|it| it.replace('#', &trial.to_string()));
                let replies = watcher.pipeline(&commands).await;
                if replies[2] != expected {
                    return Err(format!(
                        "after {before:?} and {meanwhile:?}, {write:?} is answered {replies:?}"
                    ));
                }
            }
        }
        Ok(())
    });
}
