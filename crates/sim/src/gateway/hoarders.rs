//! Clients that have written, and then take none of their large replies.

use testkit::redis::encode;

use super::backlogs::play_with;
use super::{Client, Scene};
use crate::recipe::{Recipe, ms};

const VALUE_BYTES: usize = 1_000_000;
/// Their values are more than a thread's budget.
const HOARDERS: usize = 16;

fn with_room_for_replies(recipe: &mut Recipe) {
    (recipe.region_bytes, recipe.geometry.segment_bytes) = (96 << 20, 256 << 10);
    recipe.meta = meta::Config::default();
}

fn value_of(round: usize) -> String {
    String::from_iter((0..VALUE_BYTES / 8).map(|place| format!("{round:02}{place:06}")))
}

impl Scene {
    /// Each hoarder has begun to take another value of one key.
    async fn start_hoarders(&self, other: &mut Client) -> Result<Vec<Client>, String> {
        let mut hoarders = Vec::new();
        for round in 0..HOARDERS {
            other.send(&encode(&["SET", "large", &value_of(round)])).await?;
            other.send("GET large\r\n").await?;
            let replies = self.replies(other, 2).await?;
            if replies != ["+OK".into(), value_of(round)] {
                return Err(format!(
                    "beside {round} hoarders, a client is told {:.80}, {:.80}",
                    replies[0], replies[1]
                ));
            }
            let mut hoarder = self.dial();
            hoarder.send("INCR count\r\nGET large\r\nINCR after\r\n").await?;
            hoarders.push(hoarder);
            self.pool.world.sleep(ms(1500)).await;
        }
        Ok(hoarders)
    }

    /// How many keys the pool has that no client can name.
    async fn parcels(&self) -> usize {
        let pool = &self.pool;
        let server = client::Server::connect(pool.operator(), &pool.addresses(), pool.recipe.client.clone())
            .await
            .unwrap();
        let (mut cursor, mut count) = (0, 0);
        loop {
            let (next, items) = server.scan_items(cursor, 100).await.unwrap();
            count += items.iter().filter(|(key, _)| client::Database::is_parcel(key)).count();
            if next == 0 {
                server.close().await;
                return count;
            }
            cursor = next;
        }
    }
}

#[test]
fn hoarders_keep_nobody_from_large_values_and_get_their_replies_whole_in_the_end() {
    play_with(with_room_for_replies, async |scene, mut other| {
        let hoarders = scene.start_hoarders(&mut other).await?;
        assert!(scene.parcels().await > 0, "all replies have fitted in memory");
        // Every other one leaves instead.
        for (round, mut hoarder) in hoarders.into_iter().enumerate().step_by(2) {
            let replies = scene.replies(&mut hoarder, 3).await?;
            assert_eq!(replies[0], format!(":{}", round + 1));
            assert!(replies[1] == value_of(round), "hoarder {round} is told {:.80}", replies[1]);
            assert!(replies[2].starts_with(':'), "its last command is answered {}", replies[2]);
        }
        scene.pool.world.sleep(ms(2000)).await;
        assert_eq!(scene.parcels().await, 0);
        Ok(())
    });
}

#[test]
fn a_hoarder_that_reads_on_during_an_outage_gets_its_reply_after_that() {
    play_with(with_room_for_replies, async |scene, mut other| {
        let mut hoarders = scene.start_hoarders(&mut other).await?;
        let until = scene.pool.world.now() + ms(3000);
        scene.pool.network.boxes.iter().for_each(|model| model.process().pause_until(until));
        for (round, hoarder) in hoarders.iter_mut().enumerate() {
            hoarder.reply().await.unwrap();
            assert!(hoarder.reply().await.unwrap() == value_of(round), "hoarder {round} has another value");
        }
        Ok(())
    });
}

/// Together they ask for more than the pool holds, and each reply fits in the gateway's memory once the last is parked.
#[test]
fn parked_replies_leave_most_of_the_pools_room_to_writers() {
    let small = |recipe: &mut Recipe| {
        with_room_for_replies(recipe);
        recipe.region_bytes = 20 << 20;
    };
    play_with(small, async |scene, mut other| {
        other.send(&encode(&["SET", "large", &value_of(0)])).await?;
        assert_eq!(scene.replies(&mut other, 1).await?, ["+OK"]);
        let mut hoarders = Vec::new();
        for _ in 0..2 * HOARDERS {
            let mut hoarder = scene.dial();
            hoarder.send("INCR count\r\nGET large\r\n").await?;
            hoarders.push(hoarder);
            scene.pool.world.sleep(ms(1500)).await;
        }
        assert!(scene.parcels().await > 0, "all replies have fitted in memory");
        for number in 0..1000 {
            other.send(&encode(&["SET", &format!("k{number}"), &"v".repeat(4000)])).await?;
            assert_eq!(scene.replies(&mut other, 1).await?, ["+OK"], "put {number}");
        }
        Ok(())
    });
}
