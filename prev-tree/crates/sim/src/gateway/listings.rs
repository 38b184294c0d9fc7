//! Clients list the keys of a cluster as stock clients do, gateway by gateway, while gateways come and go.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use futures::future::{join, join_all};
use tokio::io::AsyncWriteExt;

use super::{Client, Thread, start_gateway};
use crate::machine::{Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::run;

const KEYS: usize = 60;
/// Longer than the gateways list everything after a change.
const OVERLAP_MS: usize = 65_000;

struct Cluster {
    pool: Rc<Pool>,
    /// The port of each is its index. The last one has not started at first.
    gateways: RefCell<[Option<Thread>; 4]>,
    /// Where new connections come from.
    machine: Cell<u32>,
}

/// The strings and numbers of a reply, however they are nested. `None` for an error, or a broken connection.
async fn ask(client: &mut Client, command: &str) -> Option<Vec<String>> {
    client.0.write_all(format!("{command}\r\n").as_bytes()).await.ok()?;
    let (mut words, mut left) = (Vec::new(), 1);
    while left > 0 {
        let line = client.line().await.ok()?;
        left -= 1;
        match line.split_at(1) {
            ("-", _) => return None,
            ("*", count) => left += count.parse::<usize>().unwrap(),
            ("$", length) if length != "-1" => words.push(client.line().await.ok()?),
            (_, word) => words.push(word.to_owned()),
        }
    }
    Some(words)
}

impl Cluster {
    fn start(&self, index: usize) {
        self.gateways.borrow_mut()[index] = start_gateway(&self.pool, index, 1, Some(index as u16)).pop();
    }

    fn kill(&self, index: usize) {
        self.gateways.borrow_mut()[index].take().inspect(|it| self.pool.world.kill(&it.process));
    }

    /// Restarts all gateways, with the last one among them, and waits until they list shares.
    async fn start_anew_with_one_more(&self) {
        (0..3).for_each(|index| self.kill(index));
        (0..4).for_each(|index| self.start(index));
        self.pause(OVERLAP_MS).await;
    }

    async fn ask_for_nodes(&self, index: usize) -> Client {
        let mut client = self.connect(index).unwrap();
        client.0.write_all(b"CLUSTER NODES\r\nPING\r\n").await.unwrap();
        while !client.line().await.is_ok_and(|line| line == "+PONG") {}
        client
    }

    async fn pause(&self, length_ms: usize) {
        self.pool.world.sleep(ms(length_ms)).await;
    }

    fn connect(&self, index: usize) -> Option<Client> {
        let id = self.pool.operator().random();
        let (gateways, peer) = (self.gateways.borrow(), format!("10.0.0.{}:1", self.machine.get()));
        Some(Client::connect_from(peer, &self.pool.world, &gateways[index].as_ref()?.service, id, 10_000))
    }

    /// Over a new connection, which tells the gateway nothing of the client's past.
    async fn ask(&self, index: usize, command: &str) -> Option<Vec<String>> {
        ask(&mut self.connect(index)?, command).await
    }

    async fn gateways_told_by(&self, index: usize) -> Option<Vec<usize>> {
        Some(self.ask(index, "CLUSTER SLOTS").await?.chunks(5).map(|run| run[3].parse().unwrap()).collect())
    }

    async fn scan(&self, index: usize, count: usize, mut pause: impl AsyncFnMut()) -> Option<Vec<String>> {
        let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
        loop {
            let mut page = self.ask(index, &format!("SCAN {cursor} COUNT {count}")).await?;
            cursor = page.remove(0);
            keys.extend(page);
            if cursor == "0" {
                return Some(keys);
            }
            pause().await;
        }
    }

    async fn keys_of(&self, gateways: Range<usize>) -> Vec<String> {
        join_all(gateways.map(async |index| self.ask(index, "KEYS *").await.unwrap())).await.concat()
    }

    async fn expect_each_key_once(&self) -> Result<(), String> {
        let teller = self.gateways.borrow().iter().position(Option::is_some).unwrap();
        let (mut scanned, mut listed, mut count) = (Vec::new(), Vec::new(), 0);
        for index in self.gateways_told_by(teller).await.unwrap() {
            scanned.extend(self.scan(index, 3, async || ()).await.unwrap());
            listed.extend(self.ask(index, "KEYS *").await.unwrap());
            count += self.ask(index, "DBSIZE").await.unwrap()[0].parse::<usize>().unwrap();
        }
        expect_all(&scanned).and(expect_all(&listed))?;
        let counts = [scanned.len(), listed.len(), count];
        (counts == [KEYS; 3]).then_some(()).ok_or(format!("keys repeat: {counts:?}"))
    }

    /// Lists again and again. A listing that meets an error does not count, for its client knows that it has failed.
    async fn keep_listing(&self, is_over: &Cell<bool>) -> Result<usize, String> {
        let (dice, mut listings) = (&self.pool.world.dice, 0);
        while !is_over.get() {
            let (pause_ms, count) = (dice.pick(&[0, 0, 30, 300]), dice.pick(&[3, 1000]));
            let listing = async {
                let (mut gateways, mut keys) = (self.gateways_told_by(dice.below(4)).await?, Vec::new());
                while !gateways.is_empty() {
                    self.pause(pause_ms).await;
                    let index = gateways.swap_remove(dice.below(gateways.len()));
                    keys.extend(self.scan(index, count, async || self.pause(pause_ms).await).await?);
                }
                Some(keys)
            };
            if let Some(keys) = listing.await {
                expect_all(&keys)?;
                listings += 1;
            }
            self.pause(40).await;
        }
        Ok(listings)
    }
}

fn expect_all(keys: &[String]) -> Result<(), String> {
    let missed = KEYS - BTreeSet::from_iter(keys).len();
    (missed == 0).then_some(()).ok_or(format!("{missed} keys are missed"))
}

/// Runs `story` on a new cluster of three, which has listed its keys.
fn play(seed: u64, story: impl AsyncFnOnce(&Cluster) -> Result<(), String> + 'static) {
    let world = World::new(seed, false);
    let mut recipe = Recipe { spares: 0, drift: false, wall_skew_ms: 0, ..Recipe::draw(&world.dice) };
    crate::scenarios::make_roomy(&mut recipe, 3, 8);
    recipe.scratch_bytes *= 4;
    recipe.client.timeout = ms(200);
    let verdict = run(Pool::new(world, recipe), async move |pool| {
        pool.init().await?;
        pool.network.set_weather(Weather::CALM);
        let cluster = Cluster { pool, gateways: RefCell::default(), machine: Cell::new(0) };
        (0..3).for_each(|index| cluster.start(index));
        cluster.pause(2000).await;
        for key in 0..KEYS {
            let set = format!("SET key{key} 1");
            join_all((0..3).map(|index| cluster.ask(index, &set))).await;
        }
        cluster.expect_each_key_once().await?;
        story(&cluster).await
    });
    assert_eq!(verdict.failure, None, "seed {seed}");
}

/// Each change comes to a cluster at rest, since any before it would have the gateways list everything.
#[test]
fn no_key_is_missed_when_a_gateway_joins_dies_stops_restarts_or_is_cut_off() {
    for seed in 0..21 {
        play(seed, async move |cluster| {
            let Pool { world, network, .. } = &*cluster.pool;
            let (victim, is_over) = (world.dice.below(3), Cell::new(false));
            let change = async {
                cluster.pause(world.dice.within(500..=1000)).await;
                let (process, service) = cluster.gateways.borrow()[victim]
                    .as_ref()
                    .map(|it| (it.process.clone(), it.service.clone()))
                    .unwrap();
                let cut_off = |boxes: usize| {
                    for model in &network.boxes[..boxes] {
                        network.cut(Some(process.clone()), Some(model.process()), world.now() + ms(2500));
                    }
                };
                match seed % 7 {
                    0 => cluster.start(3),
                    1 => cluster.kill(victim),
                    2 => service.stop(),
                    3 => cut_off(2),
                    4 => cut_off(3),
                    5 => process.pause_until(world.now() + ms(1500)),
                    _ => {
                        cluster.kill(victim);
                        cluster.start(victim);
                    }
                }
                cluster.pause(4000).await;
                is_over.set(true);
            };
            let (listings, ()) =
                join(join_all((0..12).map(|_| cluster.keep_listing(&is_over))), change).await;
            let listings: usize = listings.into_iter().sum::<Result<_, _>>()?;
            (listings > 0).then_some(()).ok_or("no listing has ended".into())
        });
    }
}

#[test]
fn a_scan_that_outlasts_a_change_by_minutes_misses_no_key_and_then_none_repeats() {
    play(0, async |cluster| {
        let mut pages = 0;
        let slowly = async || {
            pages += 1;
            match pages {
                1 => cluster.start(3),
                2..=4 => cluster.pause(OVERLAP_MS / 2).await,
                _ => {}
            }
        };
        let mut keys = cluster.scan(0, 1, slowly).await.unwrap();
        assert!(pages > 4);
        for index in [1, 2] {
            keys.extend(cluster.scan(index, 1000, async || ()).await.unwrap());
        }
        expect_all(&keys)?;
        cluster.pause(OVERLAP_MS).await;
        cluster.expect_each_key_once().await
    });
}

#[test]
fn a_client_that_was_idle_when_a_gateway_joined_misses_no_key() {
    play(0, async |cluster| {
        let mut clients = Vec::from_iter((0..3).flat_map(|index| cluster.connect(index)));
        let list = async |clients: &mut [Client]| {
            let listings = join_all(clients.iter_mut().map(|client| ask(client, "KEYS *"))).await;
            listings.into_iter().flat_map(Option::unwrap).collect::<Vec<_>>()
        };
        cluster.start(3);
        cluster.pause(OVERLAP_MS).await;
        expect_all(&list(&mut clients).await)?;

        // It learns the new map, and goes by it.
        cluster.gateways_told_by(0).await.unwrap();
        clients.extend(cluster.connect(3));
        for (index, client) in clients.iter_mut().enumerate() {
            for key in cluster.ask(index, "KEYS *").await.unwrap().iter().cycle().take(20) {
                ask(client, &format!("GET {key}")).await.unwrap();
            }
        }
        let keys = list(&mut clients).await;
        expect_all(&keys)?;
        (keys.len() == KEYS).then_some(()).ok_or("keys repeat".into())
    });
}

#[test]
fn a_client_that_kept_reading_the_same_keys_when_a_gateway_joined_misses_no_key() {
    play(0, async |cluster| {
        let mut clients = Vec::from_iter((0..3).flat_map(|index| cluster.connect(index)));
        let before = join_all((0..3).map(|index| cluster.ask(index, "KEYS *"))).await;
        cluster.start(3);
        cluster.pause(OVERLAP_MS).await;
        // So the new connections below get shares.
        cluster.gateways_told_by(0).await.unwrap();
        let mut keys = Vec::new();
        for ((index, client), before) in clients.iter_mut().enumerate().zip(before) {
            // It has not moved, so the client is never sent away, and keeps its map.
            let now = cluster.ask(index, "KEYS *").await.unwrap();
            let key = before.unwrap().into_iter().find(|key| now.contains(key)).unwrap();
            for _ in 0..40 {
                ask(client, &format!("GET {key}")).await.unwrap();
            }
            keys.extend(ask(client, "KEYS *").await.unwrap());
        }
        expect_all(&keys)
    });
}

#[test]
fn a_client_that_took_its_list_while_a_gateway_was_down_misses_no_key() {
    play(0, async |cluster| {
        let mut clients = Vec::from_iter((0..2).flat_map(|index| cluster.connect(index)));
        cluster.kill(2);
        cluster.pause(4000).await;
        assert_eq!(cluster.gateways_told_by(0).await, Some(vec![0, 1]));
        cluster.start(2);
        cluster.pause(OVERLAP_MS).await;
        let listings = join_all(clients.iter_mut().map(|client| ask(client, "KEYS *"))).await;
        expect_all(&Vec::from_iter(listings.into_iter().flat_map(Option::unwrap)))
    });
}

/// A limit in docs/guarantees.md. Its connections look just like those of the other program.
#[test]
#[should_panic(expected = "keys are missed")]
fn a_client_with_an_old_list_misses_no_key_though_another_at_its_address_has_fetched_the_map() {
    play(0, async |cluster| {
        cluster.start(3);
        cluster.pause(OVERLAP_MS + 5000).await;
        cluster.gateways_told_by(0).await.unwrap();
        expect_all(&cluster.keys_of(0..3).await)
    });
}

#[test]
fn no_key_repeats_once_an_address_has_fetched_the_new_map_from_any_gateway() {
    play(0, async |cluster| {
        cluster.start(3);
        cluster.pause(OVERLAP_MS + 5000).await;
        cluster.gateways_told_by(3).await.unwrap();
        assert_eq!(cluster.keys_of(0..4).await.len(), KEYS, "keys repeat for the new list");
        cluster.pause(OVERLAP_MS).await;
        assert_eq!(cluster.keys_of(0..4).await.len(), KEYS, "keys repeat later");
        Ok(())
    });
}

#[test]
fn a_client_that_connects_anew_with_a_list_from_over_a_minute_ago_misses_no_key() {
    play(0, async |cluster| {
        let listed = BTreeSet::from_iter(cluster.gateways_told_by(0).await.unwrap());
        cluster.start(3);
        cluster.pause(OVERLAP_MS + 5000).await;
        let mut keys = Vec::new();
        for index in listed {
            keys.extend(cluster.scan(index, 1000, async || ()).await.unwrap());
        }
        expect_all(&keys)
    });
}

#[test]
fn a_program_that_asks_for_the_nodes_is_not_taken_to_know_the_map() {
    play(0, async |cluster| {
        let mut clients = Vec::from_iter((0..3).filter_map(|index| cluster.connect(index)));
        cluster.start(3);
        cluster.pause(OVERLAP_MS).await;
        let mut keys = Vec::new();
        for client in &mut clients {
            client.0.write_all(b"CLUSTER NODES\r\nPING\r\n").await.unwrap();
            while !client.line().await.is_ok_and(|line| line == "+PONG") {}
            keys.extend(ask(client, "KEYS *").await.unwrap());
        }
        expect_all(&keys)?;
        expect_all(&cluster.keys_of(0..3).await)
    });
}

#[test]
fn a_client_with_a_list_from_before_all_gateways_restarted_misses_no_key() {
    play(0, async |cluster| {
        cluster.start_anew_with_one_more().await;
        expect_all(&cluster.keys_of(0..3).await)?;
        // Nor does it help that others fetch the map, or that its program asks those that it knows for the nodes.
        cluster.machine.set(1);
        cluster.expect_each_key_once().await?;
        cluster.machine.set(0);
        let mut keys = Vec::new();
        for mut client in join_all((0..3).map(|index| cluster.ask_for_nodes(index))).await {
            keys.extend(ask(&mut client, "KEYS *").await.unwrap());
        }
        expect_all(&keys)?;
        expect_all(&cluster.keys_of(0..3).await)?;
        cluster.expect_each_key_once().await
    });
}

#[test]
fn a_client_with_a_list_from_before_the_gateways_restarted_in_turn_misses_no_key() {
    play(0, async |cluster| {
        cluster.start(3);
        for index in 0..3 {
            cluster.pause(3000).await;
            cluster.kill(index);
            cluster.start(index);
        }
        cluster.pause(OVERLAP_MS + 5000).await;
        expect_all(&cluster.keys_of(0..3).await)
    });
}

/// As `redis-cli --cluster` and Lettuce do.
#[test]
fn no_key_repeats_for_a_client_that_asks_every_gateway_for_the_nodes() {
    play(0, async |cluster| {
        cluster.start_anew_with_one_more().await;
        let mut keys = Vec::new();
        for mut client in join_all((0..4).map(|index| cluster.ask_for_nodes(index))).await {
            keys.extend(ask(&mut client, "KEYS *").await.unwrap());
        }
        assert_eq!([keys.len(), cluster.keys_of(0..4).await.len()], [KEYS; 2]);
        expect_all(&keys)
    });
}

#[test]
fn no_key_repeats_for_a_fleet_that_has_fetched_the_map_all_at_once() {
    play(0, async |cluster| {
        let mut fleet = Vec::new();
        for machine in 1..=100 {
            cluster.machine.set(machine);
            cluster.gateways_told_by(0).await.unwrap();
            fleet.push([0, 1, 2].map(|index| cluster.connect(index).unwrap()));
        }
        cluster.pause(10_000).await;
        for clients in &mut fleet {
            let counts = join_all(clients.iter_mut().map(|client| ask(client, "DBSIZE"))).await;
            assert_eq!(
                counts.into_iter().map(|it| it.unwrap()[0].parse::<usize>().unwrap()).sum::<usize>(),
                KEYS
            );
        }
        Ok(())
    });
}

#[test]
fn a_connection_that_is_always_busy_follows_a_change_of_gateways() {
    play(0, async |cluster| {
        let (world, mut client) = (&cluster.pool.world, cluster.connect(0).unwrap());
        let writes = String::from_iter((0..KEYS).map(|key| format!("SET key{key} 2\r\n")));
        client.0.write_all(writes.repeat(8).as_bytes()).await.unwrap();
        cluster.kill(1);
        let (began, mut last_sent_there) = (world.now(), None);
        while world.now() < began + ms(5000) {
            client.0.write_all(writes.as_bytes()).await.unwrap();
            for _ in 0..KEYS {
                if client.reply().await.unwrap().ends_with("gateway:1") {
                    last_sent_there = Some(world.now() - began);
                }
            }
        }
        assert!(
            last_sent_there.is_some_and(|it| it < ms(3000)),
            "the dead one is named after {last_sent_there:?}"
        );
        Ok(())
    });
}
