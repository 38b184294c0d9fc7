//! Neighbouring scripts share an update, but not each other's outages.

use std::collections::BTreeSet;

use super::calm::{TIMEOUT, play};
use super::{Client, Scene, start_gateway};
use crate::anatomy::MapFacts;
use crate::machine::{Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::run;

/// The scripts are unknown, so that no real time decides anything. They are told so only once their keys have been read.
#[test]
fn a_script_is_served_though_the_boxes_of_its_neighbour_are_out() {
    let world = World::new(0, false);
    let mut recipe = Recipe { spares: 0, drift: false, wall_skew_ms: 0, ..Recipe::draw(&world.dice) };
    crate::scenarios::make_roomy(&mut recipe, 6, 8);
    recipe.client.timeout = ms(600);
    let verdict = run(Pool::new(world, recipe), async |pool| {
        pool.init().await?;
        pool.network.set_weather(Weather::CALM);
        let gateway = start_gateway(&pool, 0, 1, None).remove(0);
        pool.world.sleep(ms(2000)).await;

        let map = pool.map().ok_or("no box shows a map")?;
        let boxes_of = |key: &str| {
            BTreeSet::from_iter(
                map.replicas(map.locate(key.as_bytes()).0.partition).map(|it| it.address.to_string()),
            )
        };
        let mut keys = (0..100).map(|number| format!("key{number}"));
        let far = keys.find(|key| (&boxes_of(key) & &boxes_of("{near}")).len() < 2).ok_or("no key is far")?;
        for model in pool.network.boxes.iter().filter(|model| !boxes_of("{near}").contains(&model.address)) {
            pool.network.cut(
                Some(gateway.process.clone()),
                Some(model.process()),
                pool.world.now() + ms(9000),
            );
        }
        let scripts = ["{near}1", "{near}2", &far].map(|key| format!("EVALSHA unknown 2 {{near}} {key}"));
        let replies = Client::connect(&pool.world, &gateway.service, 1, 1000).pipeline(&scripts).await;
        let words = replies.iter().filter_map(|reply| reply.split(' ').next());
        words.eq(["-NOSCRIPT", "-NOSCRIPT", "-UNAVAILABLE"]).then_some(()).ok_or(format!("{replies:?}"))
    });
    assert_eq!(verdict.failure, None);
}

/// Sends three neighbouring scripts that count in `key`, and then do `more`. None may be applied twice.
async fn count_thrice(scene: &Scene, key: &str, more: &str) -> Result<Vec<String>, String> {
    let script = format!("EVAL \"redis.call('INCR', KEYS[1]) {more}\" 2 {{t}}{key} {{t}}other");
    let mut scripts = vec![script; 3];
    scripts.insert(1, format!("EVAL_RO \"return 7\" 2 {{t}}{key} {{t}}other"));
    let mut replies = scene.connect_with(0, 10_000).pipeline(&scripts).await;
    let read = replies.remove(1);
    assert!(!read.starts_with("-UNKNOWN"), "a read changes nothing, whatever became of the writes beside it");
    let count_of = |start| replies.iter().filter(|reply| reply.starts_with(start)).count();
    let (done, unknown) = (count_of("$-1"), count_of("-UNKNOWN"));
    scene.pool.world.sleep(TIMEOUT).await;
    let count = scene.connect_to(0).pipeline(&[format!("INCRBY {{t}}{key} 0")]).await;
    if (done..=done + unknown).any(|allowed| count == [format!(":{allowed}")]) {
        return Ok(replies);
    }
    Err(format!("the count is {count:?} after {replies:?}"))
}

/// A gateway outside a cluster shows no card here, so it never joins the others.
#[test]
fn scripts_whose_messages_could_not_be_sent_are_refused_and_not_applied() {
    play(async |scene: Scene| {
        let replies = count_thrice(&scene, "count", "redis.call('PUBLISH', 'c', 1)").await?;
        let refusals = replies.iter().filter(|reply| reply.starts_with("-UNAVAILABLE"));
        (refusals.count() == 3).then_some(()).ok_or(format!("{replies:?}"))
    });
}

/// The boxes stop at each moment of a batch in turn, for longer than that has and shorter than its scripts have.
#[test]
fn scripts_whose_batch_has_ended_unknown_are_not_run_again() {
    play(async |scene: Scene| {
        let (Pool { world, network, .. }, mut unknown) = (&*scene.pool, 0);
        for turn in 0..24 {
            let stop = async {
                world.sleep(ms(turn) / 2).await;
                network.boxes.iter().for_each(|it| it.process().pause_until(world.now() + TIMEOUT * 3 / 5));
            };
            let key = turn.to_string();
            let replies = futures::join!(count_thrice(&scene, &key, ""), stop).0?;
            unknown += usize::from(replies[0].starts_with("-UNKNOWN"));
        }
        (unknown > 0).then_some(()).ok_or("the test has gone blunt".into())
    });
}
