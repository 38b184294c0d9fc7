//! Faults of client libraries that a gateway can avoid provoking.

use super::backlogs::{SOCKET_BYTES, play};
use super::{Client, Scene, start_gateway};
use crate::recipe::ms;

impl Scene {
    fn freeze_boxes(&self) {
        let until = self.pool.world.now() + ms(60_000);
        self.pool.network.boxes.iter().for_each(|model| model.process().pause_until(until));
    }
}

fn commands(text: &str) -> Vec<String> {
    text.split(", ").map(String::from).collect()
}

/// phpredis would give each later call the reply before its own.
#[test]
fn a_refused_scan_ends_the_connection_of_an_unnamed_client_if_that_loses_nothing() {
    for (earlier, pipeline, ends) in [
        ("PING", "SCAN 0", true),
        ("PING", "HSCAN h 0", true),
        ("PING", "GET k", false),
        ("PING", "SCAN x", false),
        ("PING", "SCAN 0, PING", false),
        ("WATCH k", "SCAN 0", false),
        ("CLIENT SETINFO LIB-NAME predis", "SCAN 0", false),
    ] {
        play(async move |scene, mut client| {
            client.pipeline(&commands(earlier)).await;
            scene.freeze_boxes();
            let replies = client.pipeline(&commands(pipeline)).await;
            assert!(replies.len() == commands(pipeline).len() && replies[0].starts_with('-'), "{replies:?}");
            assert_eq!(client.pipeline(&commands("PING")).await.is_empty(), ends, "{earlier}, {pipeline}");
            Ok(())
        });
    }
}

/// phpredis's cluster client would show it as an absent key.
#[test]
fn a_refused_read_of_an_unnamed_cluster_client_says_that_the_cluster_is_down() {
    for (greeting, word) in [("PING", "-CLUSTERDOWN"), ("CLIENT SETINFO LIB-NAME redis-py", "-UNAVAILABLE")] {
        play(async move |scene, _| {
            let gateway = start_gateway(&scene.pool, 2, 1, Some(1)).remove(0);
            let mut client = Client::connect(&scene.pool.world, &gateway.service, 1, SOCKET_BYTES);
            scene.pool.world.sleep(ms(2000)).await;
            assert_eq!(client.pipeline(&[greeting.into(), "GET k".into()]).await[1], "0");
            // The read is refused for having waited, by a gateway that reaches all boxes.
            gateway.process.pause_until(scene.pool.world.now() + ms(3000));
            scene.delay_frames(ms(150));
            let reply = client.pipeline(&commands("GET k")).await.remove(0);
            assert!(reply.starts_with(word), "{reply}");
            Ok(())
        });
    }
}

/// ioredis would reconnect, and run the transaction unguarded.
#[test]
fn a_stop_keeps_a_watching_connection_until_its_exec() {
    for is_watch_answered in [true, false] {
        play(async move |scene, mut client| {
            client.send("WATCH k\r\n").await?;
            if is_watch_answered {
                scene.pool.world.sleep(ms(100)).await;
            }
            scene.stop_gateway();
            assert_eq!(scene.replies(&mut client, 1).await?, ["+OK"]);
            scene.pool.world.sleep(ms(1000)).await;
            assert_eq!(scene.connect_to(1).pipeline(&commands("SET k bob")).await, ["+OK"]);
            assert_eq!(client.pipeline(&commands("GET k")).await, ["bob"]);
            let replies = client.pipeline(&commands("MULTI, SET k alice, EXEC")).await;
            assert_eq!(replies, ["+OK", "+QUEUED", "*-1"]);
            let end = scene.pool.operator().timeout(ms(1500), client.reply()).await;
            assert!(matches!(end, Some(Err(_))), "the connection outlasts its watch");
            Ok(())
        });
    }
}

#[test]
fn a_watch_that_is_never_ended_does_not_outlast_a_stop() {
    play(async |scene, mut client| {
        client.pipeline(&commands("WATCH k")).await;
        scene.stop_gateway();
        let end = scene.pool.operator().timeout(ms(7000), client.reply()).await;
        assert!(matches!(end, Some(Err(_))), "the gateway would have cut it off");
        Ok(())
    });
}
