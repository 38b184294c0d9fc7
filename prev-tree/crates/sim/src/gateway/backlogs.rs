//! Pipelines that are longer than a socket holds, so that the rest waits at the client.

use tokio::io::AsyncWriteExt;

use super::{Client, Scene};
use crate::machine::{Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::run;

pub const SOCKET_BYTES: usize = 64 << 10;

pub(super) fn play(script: impl AsyncFnOnce(Scene, Client) -> Result<(), String> + Copy + 'static) {
    play_with(|_| {}, script);
}

pub(super) fn play_with(
    adjust: fn(&mut Recipe),
    script: impl AsyncFnOnce(Scene, Client) -> Result<(), String> + Copy + 'static,
) {
    play_on_seeds(3, adjust, script);
}

pub(super) fn play_on_seeds(
    seeds: u64,
    adjust: fn(&mut Recipe),
    script: impl AsyncFnOnce(Scene, Client) -> Result<(), String> + Copy + 'static,
) {
    crate::scenarios::on_seeds(seeds, &on_a_pool(adjust, script));
}

pub(super) fn on_a_pool(
    adjust: fn(&mut Recipe),
    script: impl AsyncFnOnce(Scene, Client) -> Result<(), String> + Copy + 'static,
) -> impl Fn(u64, bool) -> crate::run::Verdict {
    move |seed, traced| {
        let world = World::new(seed, traced);
        let mut recipe = Recipe {
            boxes: 3,
            card: None,
            drift: false,
            weather: Weather::CALM,
            ..Recipe::draw(&world.dice)
        };
        (recipe.client.timeout, recipe.client.timing, recipe.wall_skew_ms) =
            (ms(2000), Default::default(), 0);
        adjust(&mut recipe);
        run(Pool::new(world, recipe), async move |pool| {
            let scene = Scene::open(pool, 1).await?;
            let mut client =
                Client::connect(&scene.pool.world, &scene.threads.borrow()[0].service, 1 << 32, SOCKET_BYTES);
            assert_eq!(client.pipeline(&["SET k 0".into()]).await, ["+OK"]);
            script(scene, client).await
        })
    }
}

/// Sends writes for a few sockets, and closes. Each socketful leaves a round trip after there is room for it.
async fn send_and_leave(scene: &Scene, client: &mut Client) {
    let writes = format!("SET k late{0}\r\nSET other late{0}\r\n", " ".repeat(1000)).repeat(100);
    for piece in writes.as_bytes().chunks(SOCKET_BYTES) {
        client.0.write_all(&piece[..1]).await.unwrap();
        scene.pool.world.sleep(ms(20)).await;
        client.0.write_all(&piece[1..]).await.unwrap();
    }
    client.0.shutdown().await.unwrap();
}

async fn require_all_refused(client: &mut Client) -> Result<(), String> {
    while let Ok(reply) = client.reply().await {
        if !reply.starts_with("-UNAVAILABLE") {
            return Err(format!("a write that was given up has been answered {reply}"));
        }
    }
    Ok(())
}

#[test]
fn a_long_pipeline_whose_client_has_left_during_a_pause_is_not_started() {
    play(async |scene, mut client| {
        scene.threads.borrow()[0].process.pause_until(scene.pool.world.now() + ms(5000));
        send_and_leave(&scene, &mut client).await;
        require_all_refused(&mut client).await
    });
}

#[test]
fn a_long_pipeline_whose_client_has_left_during_a_slow_command_does_not_go_on() {
    play(async |scene, mut client| {
        let until = scene.pool.world.now() + ms(1700);
        scene.pool.network.boxes.iter().for_each(|model| model.process().pause_until(until));
        send_and_leave(&scene, &mut client).await;
        // This one was tried.
        client.reply().await.map_err(|error| error.to_string())?;
        require_all_refused(&mut client).await
    });
}

#[test]
fn a_pipeline_that_still_trickles_in_after_a_pause_is_not_started() {
    play(async |scene, mut client| {
        let world = &scene.pool.world;
        scene.threads.borrow()[0].process.pause_until(world.now() + ms(3000));
        for packet in format!("SET k late{}\r\n", " ".repeat(997)).repeat(60).as_bytes().chunks(1448) {
            client.0.write_all(packet).await.unwrap();
            world.sleep(ms(100)).await;
        }
        for _ in 0..60 {
            let reply = client.reply().await.unwrap();
            assert!(reply.contains("held up"), "a write that may have been given up is answered {reply}");
        }
        assert_eq!(client.pipeline(&["SET k new".into()]).await, ["+OK"]);
        Ok(())
    });
}

#[test]
fn a_write_that_is_sent_just_after_a_pause_is_served() {
    play(async |scene, mut client| {
        scene.threads.borrow()[0].process.pause_until(scene.pool.world.now() + ms(3000));
        scene.pool.world.sleep(ms(3010)).await;
        assert_eq!(client.pipeline(&["SET k new".into()]).await, ["+OK"]);
        Ok(())
    });
}

/// Many callers share the connection. Their packets end amid commands too, and there is always a read that waits.
#[test]
fn fresh_writes_are_served_soon_after_a_pause_though_their_connection_is_never_idle() {
    play(async |scene, mut client| {
        let world = &scene.pool.world;
        client.pipeline(&["CLIENT SETINFO LIB-NAME ioredis".into()]).await;
        scene.pool.network.set_weather(Weather { delay: ms(10), ..Weather::CALM });
        let back_at = world.now() + ms(2500);
        scene.threads.borrow()[0].process.pause_until(back_at);
        let mut were_fresh = Vec::new();
        while world.now() < back_at + ms(1500) {
            client
                .0
                .write_all(
                    format!(
                        "TTL key{}
SET k",
                        were_fresh.len()
                    )
                    .as_bytes(),
                )
                .await
                .unwrap();
            were_fresh.push(world.now() > back_at + ms(600));
            world.sleep(ms(29)).await;
            client
                .0
                .write_all(
                    b" new
",
                )
                .await
                .unwrap();
            world.sleep(ms(1)).await;
        }
        for is_fresh in were_fresh {
            let replies = [client.reply().await.unwrap(), client.reply().await.unwrap()];
            assert!(!is_fresh || replies == [":-2", "+OK"], "fresh commands are answered {replies:?}");
        }
        Ok(())
    });
}

/// Until the close has come, this client is just like one that still waits.
#[test]
fn a_write_whose_client_has_left_is_not_started_though_the_close_is_behind_a_slow_link() {
    play(async |scene, mut client| {
        scene.threads.borrow()[0].process.pause_until(scene.pool.world.now() + ms(5000));
        client.0.write_all(b"SET k late\r\n").await.unwrap();
        scene.pool.world.sleep(ms(6000)).await;
        client.0.shutdown().await.unwrap();
        require_all_refused(&mut client).await
    });
}

/// The short pause stands for a thousand other connections, which all read their backlogs at once.
#[test]
fn a_thread_that_is_busy_after_a_pause_still_waits_for_a_close() {
    play(async |scene, mut client| {
        let (world, gateway) = (&scene.pool.world, scene.threads.borrow()[0].process.clone());
        let pauses = async {
            gateway.pause_until(world.now() + ms(5000));
            world.sleep(ms(5010)).await;
            gateway.pause_until(world.now() + ms(300));
        };
        futures::join!(pauses, send_and_leave(&scene, &mut client));
        require_all_refused(&mut client).await
    });
}

/// The second pause begins while the connection waits for a close because of the first.
#[test]
fn a_long_pipeline_whose_client_has_left_during_a_second_pause_is_not_started() {
    play(async |scene, mut client| {
        let (world, gateway) = (&scene.pool.world, scene.threads.borrow()[0].process.clone());
        gateway.pause_until(world.now() + ms(2300));
        world.sleep(ms(2400)).await;
        let long_ping = format!("PING{}\r\n", " ".repeat(30_000));
        client.0.write_all(long_ping.as_bytes()).await.map_err(|error| error.to_string())?;
        world.sleep(ms(100)).await;
        gateway.pause_until(world.now() + ms(5000));
        send_and_leave(&scene, &mut client).await;
        client.reply().await.map_err(|error| error.to_string())?;
        require_all_refused(&mut client).await
    });
}

#[test]
fn a_gateway_that_is_stopping_takes_no_more_commands_behind_a_backlog() {
    play(async |scene, mut client| {
        let backlog = format!("SET k early{0}\r\nSET other early{0}\r\n", " ".repeat(1000)).repeat(25);
        scene.threads.borrow()[0].service.stop();
        client.0.write_all(backlog.as_bytes()).await.map_err(|error| error.to_string())?;
        scene.pool.world.sleep(ms(100)).await;
        client.0.write_all(b"PING\r\n").await.map_err(|error| error.to_string())?;
        let mut replies = Vec::new();
        while let Ok(reply) = client.reply().await {
            replies.push(reply);
        }
        assert_eq!(replies, [&["+OK"; 50][..], &["-UNAVAILABLE gateway stopping; try another"]].concat());
        Ok(())
    });
}

/// As on a connection that many callers share.
#[test]
fn a_steady_stream_of_writes_is_served_as_soon_as_the_boxes_are_back() {
    play(async |scene, mut client| {
        let world = &scene.pool.world;
        let back_at = world.now() + ms(2300);
        scene.pool.network.boxes.iter().for_each(|model| model.process().pause_until(back_at));
        let mut were_fresh = Vec::new();
        while world.now() < back_at + ms(2500) {
            were_fresh.push(world.now() > back_at + ms(500));
            let write = format!("SET k new{}\r\n", " ".repeat(1000));
            client.0.write_all(write.as_bytes()).await.map_err(|error| error.to_string())?;
            world.sleep(ms(50)).await;
        }
        for is_fresh in were_fresh {
            let reply = client.reply().await.map_err(|error| error.to_string())?;
            if is_fresh && reply != "+OK" {
                return Err(format!("a write that was sent after the fault has been answered {reply}"));
            }
        }
        Ok(())
    });
}

/// redis-py gives up on a send after five seconds, and then sends its whole pipeline again.
async fn keep_sending(scene: Scene, mut client: Client, pieces: usize) -> Result<(), String> {
    scene.pool.network.set_weather(Weather { delay: ms(10), ..Weather::CALM });
    let piece = "INCRBY k 10\r\nINCRBY other 10\r\n".repeat(200);
    for _ in 0..pieces {
        let send = scene.pool.operator().timeout(ms(2000), client.0.write_all(piece.as_bytes())).await;
        send.ok_or("a send has timed out")?.map_err(|error| error.to_string())?;
    }
    Ok(())
}

#[test]
fn a_client_is_not_kept_from_sending_while_its_pipeline_runs() {
    play(async |scene, client| keep_sending(scene, client, 40).await);
}

#[test]
fn a_client_is_not_kept_from_sending_however_long_its_pipeline_is() {
    play(async |scene, client| keep_sending(scene, client, 1000).await);
}
