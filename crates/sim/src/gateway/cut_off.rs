//! One of three gateways of a cluster is cut off from boxes, while clients still reach it.

use std::ops::Range;
use std::rc::Rc;

use tokio::io::BufReader;

use super::{Client, Thread, start_gateway};
use crate::machine::{Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::run;

const SEEDS: u64 = 4;
const GATEWAYS: usize = 3;
const KEYS: usize = 30;

struct Cluster {
    pool: Rc<Pool>,
    /// The port of each is its index.
    gateways: Vec<Thread>,
}

impl Cluster {
    /// The first line of the reply, or a value.
    async fn ask(&self, gateway: usize, command: String) -> String {
        let (ours, theirs) = tokio::io::duplex(1000);
        let id = self.pool.operator().random();
        self.gateways[gateway].service.accept(id, String::new(), (), theirs, Vec::new(), ms(0));
        Client(BufReader::new(ours)).pipeline(&[command]).await.pop().expect("it answers")
    }

    /// Reads as a cluster client does. Returns the last answer, and who gave it.
    async fn get(&self, mut gateway: usize, key: usize) -> (String, usize) {
        for _ in 0..GATEWAYS {
            let reply = self.ask(gateway, format!("GET key{key}")).await;
            gateway = match reply.split_once(' ') {
                Some(("-MOVED", home)) => home.rsplit(':').next().unwrap().parse().unwrap(),
                Some(("-CLUSTERDOWN", _)) => (gateway + 1) % GATEWAYS,
                _ => return (reply, gateway),
            };
        }
        ("sent in circles".into(), gateway)
    }

    /// Each key is served, wherever it is first asked for, and each of `homes` has some.
    async fn expect_homes(&self, homes: impl Iterator<Item = usize>) -> Result<(), String> {
        let mut serving = std::collections::BTreeSet::new();
        for (key, first) in (0..KEYS).flat_map(|key| (0..GATEWAYS).map(move |first| (key, first))) {
            let (reply, home) = self.get(first, key).await;
            if reply != "$-1" {
                return Err(format!("a key is refused that other gateways could serve: {reply}"));
            }
            serving.insert(home);
        }
        serving.iter().copied().eq(homes).then_some(()).ok_or(format!("the homes are {serving:?}"))
    }
}

/// Cuts one gateway off from `cut` of so many `boxes`, for a while.
fn play(boxes: usize, cut: Range<usize>) {
    for seed in 0..SEEDS {
        let (world, cut) = (World::new(seed, false), cut.clone());
        let mut recipe =
            Recipe { boxes, spares: 0, drift: false, wall_skew_ms: 0, ..Recipe::draw(&world.dice) };
        crate::scenarios::make_roomy(&mut recipe, boxes, 8);
        recipe.scratch_bytes *= 4;
        recipe.client.timeout = ms(200);
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            pool.init().await?;
            pool.network.set_weather(Weather::CALM);
            let gateways = (0..GATEWAYS).flat_map(|index| start_gateway(&pool, index, 1, Some(index as u16)));
            let cluster = Cluster { gateways: gateways.collect(), pool: pool.clone() };
            pool.world.sleep(ms(2000)).await;
            cluster.expect_homes(0..GATEWAYS).await?;

            let (victim, until) = (seed as usize % GATEWAYS, pool.world.now() + ms(15_000));
            for model in &pool.network.boxes[cut] {
                pool.network.cut(
                    Some(cluster.gateways[victim].process.clone()),
                    Some(model.process()),
                    until,
                );
            }
            pool.world.sleep(ms(3000)).await;
            cluster.expect_homes((0..GATEWAYS).filter(|&index| index != victim)).await?;

            pool.world.sleep(until.saturating_sub(pool.world.now()) + ms(4000)).await;
            cluster.expect_homes(0..GATEWAYS).await
        });
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}

#[test]
fn a_gateway_that_reaches_one_box_gives_up_its_hash_slots() {
    play(3, 0..2);
}

#[test]
fn a_gateway_that_reaches_no_box_sends_its_clients_away() {
    play(3, 0..3);
}

#[test]
fn a_gateway_that_is_cut_off_from_some_partitions_gives_up_its_hash_slots() {
    play(5, 1..4);
}

/// A known issue. The others meet on the first three boxes, so it takes them for dead.
#[test]
#[should_panic(expected = "a key is refused that other gateways could serve")]
fn a_gateway_that_reaches_only_later_boxes_sends_its_clients_away() {
    play(5, 0..3);
}
