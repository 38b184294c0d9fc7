//! A pipeline's writes on many tags commit together, and nobody can tell that from one after another.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use futures::future::join_all;
use futures::join;

use super::calm::{TIMEOUT, play};
use super::{Clocks, READERS, Scene, run_seeds, start_gateway};
use crate::anatomy::MapFacts;
use crate::machine::{Clock, Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::run;

pub const KEYS: usize = 16;
/// Enough for a whole pipeline to arrive at once.
pub const BUFFER_BYTES: usize = 100_000;

fn for_keys(command: impl Fn(usize) -> String) -> Vec<String> {
    (0..KEYS).map(command).collect()
}

pub fn boxes_of(pool: &Pool, key: &str) -> BTreeSet<String> {
    let map = pool.map().expect("a box shows the map");
    map.replicas(map.locate(key.as_bytes()).0.partition).map(|it| it.address.to_string()).collect()
}

/// One by one they take at least three round trips each.
#[test]
fn a_long_pipeline_of_writes_takes_few_round_trips() {
    play(async |scene: Scene| {
        let (world, mut client) = (&scene.pool.world, scene.connect_with(0, BUFFER_BYTES));
        client.pipeline(&["SET warm 1".into()]).await;
        let rounds: [(&str, &[&str]); 6] = [
            ("SET $ 1", &["+OK"]),
            ("INCR $|GET $|HSET $ f v", &[":2", "2", "-WRONGTYPE"]),
            ("DEL $|RPUSH $ a b", &[":1", ":2"]),
            ("LPOP $|PEXPIRE $ 90000", &["a", ":1"]),
            ("RPUSH $ c", &[":2"]),
            ("SET $ 1 PX 90000", &["+OK"]),
        ];
        for (commands, expected) in rounds {
            let on_key =
                |key| Vec::from_iter(commands.split('|').map(|it| it.replace('$', &format!("k{key}"))));
            let began_at = world.now();
            let replies = client.pipeline(&Vec::from_iter((0..32).flat_map(on_key))).await;
            let words = replies.iter().filter_map(|reply| reply.split(' ').next());
            if !words.eq(expected.repeat(32)) || world.now() - began_at > ms(2) * 32 * 5 / 2 {
                return Err(format!("{commands}: {replies:?} after {:?}", world.now() - began_at));
            }
        }
        Ok(())
    });
}

/// One more failure could otherwise put a batch's decision out of reach.
#[test]
fn writes_go_one_by_one_while_a_box_is_out() {
    play(async |scene: Scene| {
        let (Pool { world, network, .. }, mut client) = (&*scene.pool, scene.connect_with(0, BUFFER_BYTES));
        network.boxes[0].process().pause_until(world.now() + ms(60_000));
        client.pipeline(&["SET warm 1".into()]).await;
        world.sleep(2 * TIMEOUT).await;
        let began_at = world.now();
        let replies = client.pipeline(&Vec::from_iter((0..32).map(|key| format!("SET k{key} 1")))).await;
        let took = world.now() - began_at;
        (replies == ["+OK"; 32] && took > ms(2) * 32 * 3)
            .then_some(())
            .ok_or(format!("{replies:?} after {took:?}"))
    });
}

/// The gateway dies at each moment of a batch in turn, while a client of another reads the keys from the last to the first.
#[test]
fn nobody_sees_a_later_write_without_the_earlier_ones_even_after_a_crash() {
    play(async |scene: Scene| {
        let (world, mut outcomes) = (&scene.pool.world, BTreeSet::new());
        let mut reader = scene.connect_with(1, BUFFER_BYTES);
        let backwards = for_keys(|key| format!("GET k{}", KEYS - 1 - key));
        for round in 1..40 {
            let mut writer = scene.connect_with(0, BUFFER_BYTES);
            writer.pipeline(&for_keys(|key| format!("SET k{key} 0"))).await;
            let (writes, is_over) = (for_keys(|key| format!("SET k{key} 1")), Cell::new(false));
            let crash = async {
                world.sleep(ms(round) * 3 / 2).await;
                scene.restart_gateway(0);
                is_over.set(true);
            };
            let read = async {
                loop {
                    let is_last = is_over.get();
                    let seen = reader.pipeline(&backwards).await;
                    if !seen.is_sorted() || !seen.iter().all(|it| it == "0" || it == "1") {
                        return Err(format!("in round {round}, from the last key to the first: {seen:?}"));
                    } else if is_last {
                        return Ok(seen);
                    }
                }
            };
            let (replies, seen, ()) = join!(writer.pipeline(&writes), read, crash);
            let written = seen?.iter().filter(|it| *it == "1").count();
            if written < replies.len() {
                return Err(format!("only {written} of these are there: {replies:?}"));
            }
            outcomes.insert((written, replies.len()));
            world.sleep(TIMEOUT).await;
        }
        let has_all = outcomes.contains(&(0, 0)) && outcomes.contains(&(KEYS, 0));
        has_all.then_some(()).ok_or(format!("the test has gone blunt: {outcomes:?}"))
    });
}

/// A counter expires at each moment of a batch in turn. If a get that begins after that misses one of the batch's writes, then
/// the increment behind that came after the deadline too. The counter shares the first tag, whose leg runs before the others.
#[test]
fn a_key_that_expires_during_a_batch_is_not_found_alive_afterwards() {
    play(async |scene: Scene| {
        let (world, mut counts) = (&scene.pool.world, BTreeSet::new());
        let [mut writer, mut reader] = [0, 1].map(|thread| scene.connect_with(thread, BUFFER_BYTES));
        for round in 0..80 {
            let expires_at = world.now() + ms(400);
            let mut first = for_keys(|key| format!("SET k{key} 0"));
            first.push(format!("SET {{k0}}count 1 PXAT {}", Clock::TRUE.unix_ms(expires_at)));
            scene.connect_with(0, BUFFER_BYTES).pipeline(&first).await;
            world.sleep(expires_at - world.now() - ms(round * 2)).await;
            let mut writes = for_keys(|key| format!("SET k{key} 1"));
            writes.push("INCR {k0}count".into());
            let read = async {
                world.sleep(ms(round * 2 + 2)).await;
                reader.pipeline(&["GET k1".into()]).await
            };
            let (replies, seen) = join!(writer.pipeline(&writes), read);
            if seen == ["0"] && replies[KEYS] != ":1" {
                return Err(format!("in round {round} the counter has outlived its deadline: {replies:?}"));
            }
            counts.insert(replies[KEYS].clone());
            writer = scene.connect_with(0, BUFFER_BYTES);
        }
        (counts.len() == 2).then_some(()).ok_or(format!("the test has gone blunt: {counts:?}"))
    });
}

#[test]
fn the_writes_of_a_pipeline_are_served_though_the_boxes_of_one_are_out() {
    let world = World::new(0, false);
    let mut recipe = Recipe { spares: 0, drift: false, wall_skew_ms: 0, ..Recipe::draw(&world.dice) };
    crate::scenarios::make_roomy(&mut recipe, 6, 8);
    recipe.client.timeout = ms(600);
    let verdict = run(Pool::new(world, recipe), async |pool| {
        pool.init().await?;
        pool.network.set_weather(Weather::CALM);
        let gateway = start_gateway(&pool, 0, 1, None).remove(0);
        pool.world.sleep(ms(2000)).await;

        let boxes_of = |key: &str| boxes_of(&pool, key);
        let (keys, near) = ((0..1000).map(|number| format!("key{number}")), boxes_of("key0"));
        let far = keys.clone().find(|key| (&boxes_of(key) & &near).len() < 2).ok_or("no key is far")?;
        for model in pool.network.boxes.iter().filter(|model| !near.contains(&model.address)) {
            let until = pool.world.now() + ms(9000);
            pool.network.cut(Some(gateway.process.clone()), Some(model.process()), until);
        }
        let keys = keys.filter(|key| boxes_of(key) == near).take(KEYS).chain([far]);
        let writes = Vec::from_iter(keys.map(|key| format!("INCR {key}")));
        let mut client = super::Client::connect(&pool.world, &gateway.service, 1, BUFFER_BYTES);
        let replies = client.pipeline(&writes).await;
        let is_right = replies[..KEYS] == [":1"; KEYS] && replies[KEYS].starts_with("-UNAVAILABLE");
        is_right.then_some(()).ok_or(format!("{replies:?}"))
    });
    assert_eq!(verdict.failure, None);
}

#[test]
fn long_pipelines_take_effect_in_order() {
    run_seeds(Clocks::Skewed, async |mut scene: Scene| {
        scene.keys = for_keys(|key| format!("k{key}"));
        let depth_max = |client| if client == 0 { 4 * KEYS } else { KEYS };
        let clients = (0..=READERS).map(|client| scene.keep_sending(client == 0, depth_max(client)));
        scene.under_faults(join_all(clients)).await?;
        scene.log.borrow().judge()
    });
}

/// What has become of the increments of one key.
#[derive(Default)]
struct Tally {
    sums: BTreeSet<usize>,
    unknown: usize,
}

#[test]
fn batches_that_meet_apply_each_increment_once() {
    run_seeds(Clocks::Skewed, async |scene: Scene| {
        let (pool, tallies) = (&scene.pool, [(); KEYS].map(|()| RefCell::new(Tally::default())));
        let count = async || {
            while scene.goes_on() {
                let mut client =
                    scene.connect_with(pool.world.dice.below(scene.threads.borrow().len()), 1000);
                let keys = Vec::from_iter((0..2 * KEYS).map(|_| pool.world.dice.below(KEYS)));
                let commands = Vec::from_iter(keys.iter().map(|key| format!("INCR k{key}")));
                let mut replies = client.pipeline(&commands).await;
                replies.resize(keys.len(), "-UNKNOWN".into());
                for (&key, reply) in keys.iter().zip(&replies) {
                    let mut tally = tallies[key].borrow_mut();
                    tally.unknown += usize::from(reply.starts_with("-UNKNOWN"));
                    let sum = reply.strip_prefix(':').map(|sum| sum.parse().expect("it is a number"));
                    pool.count(if sum.is_some() { "commands done" } else { "commands failed" }, 1);
                    if sum.is_some_and(|sum| !tally.sums.insert(sum)) {
                        return Err(format!("two increments of k{key} have made {reply}"));
                    }
                }
                pool.world.sleep(pool.world.dice.any_scale(ms(4))).await;
            }
            Ok(())
        };
        scene
            .under_faults(join_all([count(), count(), count()]))
            .await?
            .into_iter()
            .collect::<Result<(), _>>()?;
        for Tally { sums, unknown } in tallies.map(RefCell::into_inner) {
            if sums.last().is_some_and(|&most| most > sums.len() + unknown) {
                return Err(format!("with {unknown} unknown, the sums are {sums:?}"));
            }
        }
        Ok(())
    });
}
