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

/// Celery's worker ends at any other error. After this one redis-py sends the whole pipeline again.
#[test]
fn in_an_outage_redis_py_is_told_loading_if_it_may_send_all_again() {
    for (name, pipeline, expected) in [
        ("redis-py", "BRPOP jobs 1", "-LOADING"),
        ("redis-py", "MULTI, INCR k, EXEC", "+OK +QUEUED -LOADING"),
        ("redis-py", "INCR k, INCR other, PING", "-LOADING"),
        ("ioredis", "INCR k, PING", "-UNAVAILABLE +PONG"),
    ] {
        play(async move |scene, _| {
            let mut client = scene.dial();
            client.pipeline(&[format!("CLIENT SETINFO LIB-NAME {name}")]).await;
            scene.freeze_boxes();
            scene.pool.world.sleep(ms(1000)).await;
            let replies = client.pipeline(&commands(pipeline)).await;
            assert_eq!(first_words(&replies), expected, "{pipeline}");
            Ok(())
        });
    }
}

#[test]
fn redis_py_is_not_told_loading_once_its_pipeline_has_written() {
    play(async |scene, mut client| {
        client.pipeline(&commands("CLIENT SETINFO LIB-NAME redis-py")).await;
        client.send("INCR k\r\nBLPOP jobs 1\r\nGET k\r\n").await?;
        let mut replies = scene.replies(&mut client, 1).await?;
        scene.pool.world.sleep(ms(200)).await;
        scene.freeze_boxes();
        replies.extend(scene.replies(&mut client, 2).await?);
        assert_eq!(first_words(&replies), ":1 *-1 -UNAVAILABLE");
        Ok(())
    });
}

#[test]
fn a_client_that_takes_no_replies_is_closed_when_a_command_fails() {
    play(async |scene, mut client| {
        scene.freeze_boxes();
        client.send("CLIENT REPLY OFF\r\nINCR k\r\nCLIENT REPLY ON\r\n").await?;
        assert!(client.reply().await.is_err(), "it takes its increment for done");
        Ok(())
    });
}

fn first_words(replies: &[String]) -> String {
    Vec::from_iter(replies.iter().filter_map(|reply| reply.split(' ').next())).join(" ")
}
