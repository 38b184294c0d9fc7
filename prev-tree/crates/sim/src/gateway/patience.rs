//! A client that is not known may give all replies of a pipeline one timeout, and then send the whole again.

use super::backlogs::play;
use crate::recipe::ms;

const INCREMENTS: &str = "INCR a\r\nINCR b\r\n";
/// With frames of 1 ms, these take many seconds.
const ROUNDS: usize = 600;
const CURE: &str = "CLIENT PATIENT ON or ppool gateway --patient";

#[test]
fn a_client_that_is_not_known_gets_all_replies_of_a_pipeline_that_has_written_within_one_timeout() {
    for greeting in ["PING", "CLIENT SETINFO LIB-NAME mine", "CLIENT PATIENT ON\r\nCLIENT PATIENT OFF"] {
        play(async move |scene, mut client| {
            client.pipeline(&Vec::from_iter(greeting.lines().map(String::from))).await;
            scene.delay_frames(ms(1));
            // Most of it has to wait in the socket, or at the client.
            let pipeline = INCREMENTS.repeat(20 * ROUNDS);
            let exchange = async {
                client.send(&pipeline).await?;
                scene.replies(&mut client, 40 * ROUNDS).await
            };
            let replies = scene.pool.operator().timeout(ms(2500), exchange).await;
            let replies = replies.ok_or("it would have sent all again")??;
            assert!(replies.last().unwrap().ends_with(CURE), "{:?}", replies.last());
            scene.require_counted(&replies).await?;
            assert_eq!(client.pipeline(&["INCR k".into()]).await, [":1"]);
            Ok(())
        });
    }
}

#[test]
fn a_client_that_asks_for_patience_or_is_known_to_have_it_is_refused_nothing() {
    let pipe_mark = "*2\r\n$4\r\nECHO\r\n$20\r\nüüüüüüüüüü\r\n";
    for (first, last) in [
        ("CLIENT PATIENT ON", "PING\r\n"),
        ("CLIENT SETINFO LIB-NAME jedis", "PING\r\n"),
        ("PING", pipe_mark),
    ] {
        play(async move |scene, mut client| {
            scene.delay_frames(ms(1));
            let began_at = scene.pool.world.now();
            client.send(&format!("{first}\r\n{}{last}", INCREMENTS.repeat(ROUNDS))).await?;
            let replies = scene.replies(&mut client, 2 * ROUNDS + 2).await?;
            assert_eq!(replies[2 * ROUNDS], format!(":{ROUNDS}"), "after {first}");
            assert!(scene.pool.world.now() > began_at + ms(3000), "it needed no patience");
            Ok(())
        });
    }
}

/// As on a connection that many callers share. More wait than the pipeline holds.
#[test]
fn a_connection_that_is_never_idle_is_refused_nothing_while_each_command_waits_little() {
    play(async |scene, mut client| {
        scene.delay_frames(ms(1) / 4);
        client.send(&INCREMENTS.repeat(150)).await?;
        let until = scene.pool.world.now() + ms(5000);
        while scene.pool.world.now() < until {
            let replies = scene.replies(&mut client, 2).await?;
            assert!(replies.iter().all(|reply| reply.starts_with(':')), "{replies:?}");
            client.send(INCREMENTS).await?;
        }
        Ok(())
    });
}

#[test]
fn a_pipeline_that_only_reads_is_never_too_slow() {
    play(async |scene, mut client| {
        // Or else the write before it might be its first piece.
        scene.pool.world.sleep(ms(1000)).await;
        scene.delay_frames(ms(2));
        client.send(&"TTL a\r\nTTL b\r\nPING\r\n".repeat(ROUNDS)).await?;
        assert_eq!(scene.replies(&mut client, 3 * ROUNDS).await?, [":-2", ":-2", "+PONG"].repeat(ROUNDS));
        Ok(())
    });
}

/// It waits for the reply to its last command, and an error would not do.
#[test]
fn a_bulk_load_whose_end_comes_too_late_is_told_the_cure_and_that_it_has_ended() {
    play(async |scene, mut client| {
        scene.delay_frames(ms(1));
        for _ in 0..30 {
            client.send(&INCREMENTS.repeat(300)).await?;
            scene.pool.world.sleep(ms(100)).await;
        }
        client.send("*2\r\n$4\r\nECHO\r\n$20\r\nüüüüüüüüüü\r\n").await?;
        let mut replies = scene.replies(&mut client, 18_001).await?;
        assert_eq!(replies.pop().unwrap(), "üüüüüüüüüü");
        assert!(replies.last().unwrap().ends_with(CURE), "{:?}", replies.last());
        scene.require_counted(&replies).await
    });
}
