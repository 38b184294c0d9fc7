//! One of three gateways of a cluster is cut off from boxes while clients still reach it, or the other way round.

use std::ops::Range;
use std::rc::Rc;

use super::{Client, Thread, start_gateway};
use crate::machine::{Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::run;

const GATEWAYS: usize = 3;
const KEYS: usize = 30;

struct Cluster {
    pool: Rc<Pool>,
    /// The port of each is its index.
    gateways: Vec<Thread>,
}

impl Cluster {
    fn connect(&self, gateway: usize) -> Client {
        let id = self.pool.operator().random();
        Client::connect(&self.pool.world, &self.gateways[gateway].service, id, 1000)
    }

    /// The first line of the reply, or a value.
    async fn ask(&self, gateway: usize, command: String) -> String {
        self.connect(gateway).pipeline(&[command]).await.pop().expect("it answers")
    }

    async fn expect(&self, gateway: usize, command: &str, start: &str) -> Result<(), String> {
        let reply = self.ask(gateway, command.into()).await;
        reply.starts_with(start).then_some(()).ok_or(format!("{command} got {reply}"))
    }

    /// Cuts a gateway off from these boxes, until the time that it returns.
    fn cut(&self, gateway: usize, boxes: Range<usize>) -> fabric::Time {
        let Pool { world, network, .. } = &*self.pool;
        let until = world.now() + ms(10_000);
        for model in &network.boxes[boxes] {
            network.cut(Some(self.gateways[gateway].process.clone()), Some(model.process()), until);
        }
        until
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

    /// Each key is served, wherever it is first asked for, and each gateway but `victim` has some.
    async fn expect_homes(&self, victim: Option<usize>) -> Result<(), String> {
        let mut serving = std::collections::BTreeSet::new();
        for (key, first) in (0..KEYS).flat_map(|key| (0..GATEWAYS).map(move |first| (key, first))) {
            let (reply, home) = self.get(first, key).await;
            if reply != "$-1" {
                return Err(format!("a key is refused that other gateways could serve: {reply}"));
            }
            serving.insert(home);
        }
        let homes = (0..GATEWAYS).filter(|&index| Some(index) != victim);
        serving.iter().copied().eq(homes).then_some(()).ok_or(format!("the homes are {serving:?}"))
    }
}

/// Runs `story` on a cluster that has formed. It is given the index of its victim.
fn play_on(boxes: usize, story: impl AsyncFnOnce(Cluster, usize) -> Result<(), String> + Clone + 'static) {
    for victim in 0..GATEWAYS {
        let (world, story) = (World::new(victim as u64, false), story.clone());
        let mut recipe = Recipe { spares: 0, drift: false, wall_skew_ms: 0, ..Recipe::draw(&world.dice) };
        crate::scenarios::make_roomy(&mut recipe, boxes, 8);
        recipe.scratch_bytes *= 4;
        recipe.client.timeout = ms(200);
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            pool.init().await?;
            pool.network.set_weather(Weather::CALM);
            let gateways = (0..GATEWAYS).flat_map(|index| start_gateway(&pool, index, 1, Some(index as u16)));
            let cluster = Cluster { gateways: gateways.collect(), pool: pool.clone() };
            pool.world.sleep(ms(2000)).await;
            cluster.expect_homes(None).await?;
            story(cluster, victim).await
        });
        assert_eq!(verdict.failure, None, "gateway {victim}");
    }
}

/// Cuts one gateway off from `cut` of so many `boxes`, for a while.
fn play(boxes: usize, cut: Range<usize>) {
    play_on(boxes, async move |cluster, victim| {
        let (world, until) = (&cluster.pool.world, cluster.cut(victim, cut));
        world.sleep(ms(3000)).await;
        cluster.expect_homes(Some(victim)).await?;

        world.sleep(until.saturating_sub(world.now()) + ms(4000)).await;
        cluster.expect_homes(None).await
    });
}

/// Its port is closed, but a slow client keeps its process alive.
#[test]
fn a_gateway_that_is_stopping_gives_up_its_hash_slots() {
    play_on(3, async |cluster, victim| {
        cluster.gateways[victim].service.stop();
        cluster.pool.world.sleep(ms(1500)).await;
        for (other, key) in (0..GATEWAYS).flat_map(|other| (0..KEYS).map(move |key| (other, key))) {
            if other != victim
                && cluster.ask(other, format!("GET key{key}")).await.ends_with(&format!(":{victim}"))
            {
                return Err("a client is sent to a gateway that is stopping".into());
            }
        }
        Ok(())
    });
}

#[test]
fn a_gateway_that_reaches_one_box_gives_up_its_hash_slots() {
    play(3, 0..2);
}

/// The others' pulses stand still on the box that it has left.
#[test]
fn a_gateway_that_is_cut_off_together_with_one_box_gives_up_its_hash_slots() {
    play_on(3, async |cluster, victim| {
        for gateway in 0..GATEWAYS {
            cluster.cut(gateway, if gateway == victim { 0..2 } else { 2..3 });
        }
        let (network, process) = (&cluster.pool.network, &cluster.gateways[victim].process);
        for witness in &network.witnesses {
            network.cut(Some(process.clone()), Some(witness.process()), fabric::Time::MAX);
        }
        cluster.pool.world.sleep(ms(6000)).await;
        // The other two have a run of hash slots each.
        cluster.expect(victim, "CLUSTER SLOTS", "*2").await
    });
}

#[test]
fn a_gateway_that_reaches_no_box_sends_its_clients_away() {
    play(3, 0..3);
}

#[test]
fn a_gateway_that_is_cut_off_from_some_partitions_gives_up_its_hash_slots() {
    play(5, 1..4);
}

#[test]
fn a_gateway_without_a_box_and_the_witness_gives_up_its_hash_slots() {
    play_on(3, async |cluster, victim| {
        let Pool { world, network, .. } = &*cluster.pool;
        for model in [&network.boxes[0], &network.witnesses[0]] {
            let gateway = cluster.gateways[victim].process.clone();
            network.cut(Some(gateway), Some(model.process()), world.now() + ms(600_000));
        }
        world.sleep(ms(3000)).await;
        cluster.expect_homes(Some(victim)).await
    });
}

#[test]
fn a_gateway_that_starts_cut_off_sends_its_clients_away() {
    play_on(3, async |mut cluster, victim| {
        let pool = cluster.pool.clone();
        cluster.gateways[victim].process.pause_until(pool.world.now() + ms(600_000));
        cluster.gateways[victim] = start_gateway(&pool, victim, 1, Some(victim as u16)).remove(0);
        pool.network.cut(
            Some(cluster.gateways[victim].process.clone()),
            None,
            pool.world.now() + ms(600_000),
        );
        pool.world.sleep(ms(3000)).await;
        cluster.expect_homes(Some(victim)).await?;
        let map = cluster.ask(victim, "CLUSTER SLOTS".into()).await;
        map.starts_with("-CLUSTERDOWN").then_some(()).ok_or(format!("it gives clients the map {map}"))
    });
}

/// The others read only the first three boxes.
#[test]
fn a_gateway_that_reaches_only_later_boxes_sends_its_clients_away() {
    play(9, 0..7);
}

#[test]
fn of_two_gateways_that_share_no_box_only_one_publishes() {
    play_on(6, async |cluster, victim| {
        let other = (victim + 1) % GATEWAYS;
        cluster.cut(victim, 0..3);
        cluster.cut(other, 3..6);
        cluster.pool.world.sleep(ms(3000)).await;
        cluster.expect(victim, "PUBLISH c x", "-UNAVAILABLE").await?;
        cluster.expect(other, "PUBLISH c x", ":0").await
    });
}

/// They take the setting from each other's cards.
#[test]
fn a_gateway_that_reaches_most_boxes_but_none_of_the_first_is_seen() {
    play_on(7, async |cluster, victim| {
        cluster.cut(victim, 0..3);
        cluster.pool.world.sleep(ms(3000)).await;
        cluster.ask(victim, "CONFIG SET notify-keyspace-events El".into()).await;
        cluster.pool.world.sleep(ms(1000)).await;
        let mut client = cluster.connect((victim + 1) % GATEWAYS);
        client.pipeline(&["CONFIG GET notify-keyspace-events".into()]).await;
        let [_, setting] = [client.reply().await, client.reply().await].map(Result::unwrap);
        (setting == "lE").then_some(()).ok_or(format!("another gateway has {setting:?}"))?;
        cluster.expect(victim, "PUBLISH c x", ":0").await
    });
}
