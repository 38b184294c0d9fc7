//! Scripts ask for the time through gateways whose clocks differ, under faults. On each key it must rise.

use std::cell::RefCell;

use futures::future::join_all;

use super::{Clocks, Scene, run_seeds};
use crate::recipe::ms;

const CLIENTS: usize = 12;
/// Each has no space, so that it is one word.
const SCRIPTS: [&str; 4] = [
    "return(table.concat(redis.call([[TIME]]),[[:]]))",
    "redis.call([[DEL]],KEYS[1])return(table.concat(redis.call([[TIME]]),[[:]]))",
    "redis.call([[SET]],KEYS[1],1)return(table.concat(redis.call([[TIME]]),[[:]]))",
    "redis.call([[PSETEX]],KEYS[1],1,1)return(table.concat(redis.call([[TIME]]),[[:]]))",
];

#[derive(Debug)]
struct Telling {
    keys: [usize; 2],
    /// How many had been answered when it was sent.
    answered_before: usize,
    /// The place of the first that its pipeline has had answered.
    pipeline_at: usize,
    /// Seconds and microseconds.
    told: (u64, u64),
}

fn draw(scene: &Scene) -> ([usize; 2], String) {
    let dice = &scene.pool.world.dice;
    let first = dice.below(scene.keys.len());
    let keys = [first, if dice.one_in(6) { dice.below(scene.keys.len()) } else { first }];
    let [one, other] = keys.map(|key| &scene.keys[key]);
    let command = match dice.below(8) {
        0 => format!("SET {one} 1"),
        1 => format!("DEL {one}"),
        _ => format!("EVAL {} 2 {one} {other}", dice.pick(&SCRIPTS)),
    };
    (keys, command)
}

async fn keep_asking(scene: &Scene, tellings: &RefCell<Vec<Telling>>) {
    let (world, mut client) = (&scene.pool.world, scene.connect());
    while scene.goes_on() {
        let (keys, commands): (Vec<_>, Vec<_>) = (0..world.dice.within(1..=8)).map(|_| draw(scene)).unzip();
        let answered_before = tellings.borrow().len();
        let replies = client.pipeline(&commands).await;
        let pipeline_at = tellings.borrow().len();
        for (keys, reply) in keys.into_iter().zip(&replies) {
            // The smallest pools have room for six entries in a bucket.
            let is_crowded =
                ["bucket has no room", "too many keys share"].iter().any(|it| reply.contains(it));
            assert!(is_crowded || !reply.starts_with("-ERR"), "{reply}");
            scene.pool.count(if reply.starts_with('-') { "commands failed" } else { "commands done" }, 1);
            let told = reply.split_once(':').and_then(|(s, us)| s.parse().ok().zip(us.parse().ok()));
            tellings.borrow_mut().extend(told.map(|told| Telling {
                keys,
                answered_before,
                pipeline_at,
                told,
            }));
        }
        if replies.len() < commands.len() {
            client = scene.connect();
        }
        world.sleep(world.dice.up_to(ms(6))).await;
    }
}

async fn ask_and_judge(scene: Scene) -> Result<(), String> {
    let tellings = RefCell::default();
    scene.under_faults(join_all((0..CLIENTS).map(|_| keep_asking(&scene, &tellings)))).await?;
    let tellings = tellings.take();
    for (index, later) in tellings.iter().enumerate() {
        for (place, earlier) in tellings[..index].iter().enumerate() {
            let is_before = place < later.answered_before || place >= later.pipeline_at;
            let rises = earlier.told < later.told || (earlier.told > later.told && !is_before);
            if !rises && earlier.keys.iter().any(|key| later.keys.contains(key)) {
                return Err(format!("the time does not rise: {earlier:?}, then {later:?}"));
            }
        }
    }
    Ok(())
}

#[test]
fn the_time_of_a_key_rises_between_gateways_whose_clocks_differ() {
    run_seeds(Clocks::Skewed, ask_and_judge);
}
