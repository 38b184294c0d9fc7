//! A gateway gives no stock client a reason to send again what has been applied.

use gateway::Order;

use super::backlogs::{self, SOCKET_BYTES};
use super::outage::play;
use super::{Client, Scene};
use crate::recipe::{Recipe, ms};

const REDIS_PY: &str = "CLIENT SETINFO LIB-NAME redis-py";

async fn begin_outage(scene: &Scene) {
    scene.cut_off_far_keys();
    scene.pool.world.sleep(ms(3000)).await;
}

#[test]
fn a_scripts_error_is_not_taken_for_a_refusal() {
    play(async |scene, _| {
        begin_outage(&scene).await;
        let script = "EVAL \"redis.call('INCR',KEYS[1]) return {err='UNAVAILABLE sold out'}\" 1 near";
        let mut client = scene.dial();
        assert_eq!(client.first_words(&format!("{REDIS_PY}, {script}")).await, "+OK -UNAVAILABLE");
        assert_eq!(client.first_words("GET near").await, "1");
        Ok(())
    });
}

/// Nothing tells a late piece of a pipeline from a new one.
#[test]
fn redis_py_is_not_told_loading_behind_a_write_however_late_the_rest_of_its_pipeline_comes() {
    for gap_ms in [10, 200, 4000] {
        play(async move |scene, _| {
            begin_outage(&scene).await;
            let mut client = scene.dial();
            assert_eq!(client.first_words(&format!("{REDIS_PY}, INCR near")).await, "+OK :1");
            for piece in ["GET $", "BRPOP $ 1"] {
                scene.pool.world.sleep(ms(gap_ms)).await;
                let piece = piece.replace('$', &scene.far_key());
                assert_eq!(client.first_words(&piece).await, "-UNAVAILABLE");
            }
            Ok(())
        });
    }
}

/// Its library sends no pipeline again, and its worker ends at any other error.
#[test]
fn celery_is_told_loading_though_its_connection_has_written() {
    for (commands, expected) in [
        ("BRPOP $ $\x06\x163 $\x06\x166 $\x06\x169 1", "-LOADING"),
        ("BRPOP $ $:1 $:2 1", "-LOADING"),
        ("MULTI, ZADD unacked_index 1 tag, HSET $ tag task, EXEC", "+OK +QUEUED +QUEUED -LOADING"),
        ("SMEMBERS {$}_kombu.binding.celery", "-LOADING"),
    ] {
        play(async move |scene, _| {
            begin_outage(&scene).await;
            let mut client = scene.dial();
            assert_eq!(client.first_words(&format!("{REDIS_PY}, INCR near")).await, "+OK :1");
            scene.pool.world.sleep(ms(10)).await;
            assert_eq!(client.first_words(&commands.replace('$', &scene.far_key())).await, expected);
            Ok(())
        });
    }
}

/// It tries again only after the error of a lost connection. A program that merely reads its results is not taken for it.
#[test]
fn celerys_result_backend_is_told_loading_though_its_connection_has_written() {
    for (name, earlier, expected) in [
        ("redis-py(celery_v5.7.0)", "PING", "-LOADING"),
        ("redis-py", "PUBLISH celery-task-meta-1 done", "-LOADING"),
        ("redis-py", "GET {near}celery-task-meta-1", "-UNAVAILABLE"),
    ] {
        play(async move |scene, mut client| {
            client.first_words(&format!("CLIENT SETINFO LIB-NAME {name}, INCR near, {earlier}")).await;
            begin_outage(&scene).await;
            let command = format!("GET {{{}}}celery-task-meta-2", scene.far_key());
            assert_eq!(client.first_words(&command).await, expected, "{name}, {earlier}");
            Ok(())
        });
    }
}

/// Sends two writes as redis-rb, and returns the reply to the second. Some `steps` into that, the boxes stand still for `stall_ms`.
async fn write_through_stall(
    scene: &Scene,
    client: &mut Client,
    steps: usize,
    stall_ms: usize,
) -> Result<String, String> {
    let (world, boxes) = (&scene.pool.world, &scene.pool.network.boxes);
    client.first_words("CLIENT SETINFO LIB-NAME redis-rb, INCR a, INCR b").await;
    scene.delay_frames(ms(8));
    // The first write takes long enough for its reply to leave at once.
    world.sleep(ms(100)).await;
    client.send("INCR a\r\nPING\r\nINCR b\r\n").await?;
    assert_eq!(client.reply().await.unwrap(), ":2");
    world.sleep(ms(5 * steps)).await;
    boxes.iter().for_each(|it| it.process().pause_until(world.now() + ms(stall_ms)));
    let replies = scene.pool.operator().timeout(ms(900), scene.replies(client, 2)).await;
    Ok(replies.ok_or("it would have sent all again")??.remove(1))
}

#[test]
fn a_write_that_is_followed_up_ends_before_a_client_that_times_each_read_gives_up() {
    for steps in 0..8 {
        backlogs::play(async move |scene, mut client| {
            write_through_stall(&scene, &mut client, steps, 3000).await.map(drop)
        });
    }
}

/// redis-rb waits a second for each read.
#[test]
fn a_call_behind_a_write_ends_before_a_client_that_times_each_read_gives_up() {
    play(async |scene, mut client| {
        client.first_words("CLIENT SETINFO LIB-NAME redis-rb, INCR near").await;
        scene.cut_off_far_keys();
        client.send(&format!("INCR near\r\nPING\r\nGET {}\r\n", scene.far_key())).await?;
        for expected in [":2", "+PONG", "-UNAVAILABLE"] {
            let reply = scene.pool.operator().timeout(ms(1000), client.reply()).await;
            assert!(reply.ok_or("it would have sent all again")?.unwrap().starts_with(expected));
        }
        Ok(())
    });
}

/// Its commands run one by one, each in several milliseconds.
pub(super) async fn dial_slow_gateway(scene: &Scene, greeting: &str) -> Client {
    scene.restart_gateway_with(Order::Serial, 0);
    let mut client = scene.connect_with(0, SOCKET_BYTES);
    assert_eq!(client.pipeline(&[greeting.into(), "SET k 0".into()]).await[1], "+OK");
    scene.pool.world.sleep(ms(1000)).await;
    scene.delay_frames(ms(1));
    client
}

async fn replies_within(
    scene: &Scene,
    client: &mut Client,
    pipeline: &str,
    limit_ms: usize,
) -> Result<Vec<String>, String> {
    client.send(pipeline).await?;
    let replies = scene.replies(client, pipeline.lines().count());
    scene.pool.operator().timeout(ms(limit_ms), replies).await.ok_or("it would have sent all again")?
}

/// go-redis gives all replies 3 s.
#[test]
fn a_call_that_begins_late_in_a_pipeline_does_not_get_a_whole_timeout_more() {
    for greeting in ["PING", "CLIENT SETINFO LIB-NAME go-redis"] {
        backlogs::play(async move |scene, _| {
            let (world, mut client) = (&scene.pool.world, dial_slow_gateway(&scene, greeting).await);
            let stall = async {
                world.sleep(ms(1900)).await;
                scene
                    .pool
                    .network
                    .boxes
                    .iter()
                    .for_each(|it| it.process().pause_until(world.now() + ms(9000)));
            };
            let pipeline = "INCR a\r\nINCR b\r\n".repeat(600);
            futures::join!(replies_within(&scene, &mut client, &pipeline, 2800), stall).0.map(drop)
        });
    }
}

#[test]
fn a_pipelines_first_write_is_refused_if_its_client_may_give_up_before_the_reply() {
    backlogs::play(async |scene, _| {
        let mut client = dial_slow_gateway(&scene, "PING").await;
        scene.delay_frames(ms(2));
        let (began_at, reads) = (scene.pool.world.now(), "TTL a\r\nTTL b\r\nPING\r\n".repeat(600));
        let replies = replies_within(&scene, &mut client, &(reads + "INCR a\r\n"), 60_000).await?;
        assert!(scene.pool.world.now() > began_at + ms(2000), "the reads were too quick");
        assert!(replies[1800].starts_with("-UNAVAILABLE"), "{}", replies[1800]);
        Ok(())
    });
}

#[test]
fn the_time_for_a_pipeline_follows_a_short_timeout() {
    let adjust = |recipe: &mut Recipe| recipe.client.timeout = ms(600);
    backlogs::play_with(adjust, async |scene, _| {
        let mut client = dial_slow_gateway(&scene, "PING").await;
        let replies = replies_within(&scene, &mut client, &"INCR a\r\nINCR b\r\n".repeat(600), 1000).await?;
        scene.require_counted(&replies).await
    });
}
