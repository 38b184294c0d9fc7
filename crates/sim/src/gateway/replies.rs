//! Stock clients send again whatever gets no reply. So a gateway neither falls silent nor closes amid a pipeline.

use std::rc::Rc;
use std::time::Duration;

use gateway::{Order, Service};
use testkit::redis::encode;
use tokio::io::AsyncWriteExt;

use super::backlogs::{SOCKET_BYTES, on_a_pool, play, play_with};
use super::{Client, Scene};
use crate::machine::{Clock, Process, Weather};
use crate::recipe::{Recipe, ms};
use crate::scenarios::{KnownIssue, with_known_issue};

/// How long redis-py waits for a reply, and `redis.asyncio` for a whole send.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);

impl Client {
    pub(super) async fn send(&mut self, text: &str) -> Result<(), String> {
        self.0.write_all(text.as_bytes()).await.map_err(|error| format!("a send has failed: {error}"))
    }
}

impl Scene {
    pub(super) fn delay_frames(&self, delay: Duration) {
        self.pool.network.set_weather(Weather { delay, ..Weather::CALM });
    }

    pub(super) fn stop_gateway(&self) {
        self.threads.borrow()[0].service.stop();
    }

    /// Reads as a stock client does.
    pub(super) async fn replies(&self, client: &mut Client, count: usize) -> Result<Vec<String>, String> {
        let mut replies = Vec::new();
        for index in 0..count {
            let reply = self.pool.operator().timeout(CLIENT_TIMEOUT, client.reply()).await;
            let reply = reply.ok_or_else(|| format!("the gateway fell silent after {index} replies"))?;
            replies.push(reply.map_err(|_| format!("the gateway closed after {index} replies"))?);
        }
        Ok(replies)
    }

    /// Requires that the counters `a` and `b` have counted just those `replies` that were not refusals.
    pub(super) async fn require_counted(&self, replies: &[String]) -> Result<(), String> {
        let (done, refused): (Vec<_>, Vec<_>) = replies.iter().partition(|reply| reply.starts_with(':'));
        assert!(refused.iter().all(|reply| reply.starts_with("-UNAVAILABLE")), "{refused:?}");
        let counts = self.connect_to(1).pipeline(&["INCRBY a 0".into(), "INCRBY b 0".into()]).await;
        let applied: usize = counts.iter().map(|count| count[1..].parse::<usize>().expect(count)).sum();
        require(
            applied == done.len() && applied > 0,
            format!("{applied} were applied, and {} answered", done.len()),
        )
    }
}

fn require(holds: bool, complaint: String) -> Result<(), String> {
    holds.then_some(()).ok_or(complaint)
}

#[test]
fn a_reply_does_not_wait_for_the_command_behind_it() {
    play(async |scene, mut client| {
        let (world, sent_at) = (&scene.pool.world, scene.pool.world.now());
        scene.pool.network.boxes.iter().for_each(|model| model.process().pause_until(sent_at + ms(1500)));
        client.send("PING\r\nINCR k\r\n").await?;
        scene.replies(&mut client, 1).await?;
        require(world.now() < sent_at + ms(500), format!("the PING took {:?}", world.now() - sent_at))
    });
}

pub(super) fn with_room_for_large_values(recipe: &mut Recipe) {
    (recipe.region_bytes, recipe.geometry.segment_bytes) = (64 << 20, 256 << 10);
    allow_for_slow_frames(recipe);
}

/// A drawn meta would revoke every lease, for it waits for less than a round trip.
fn allow_for_slow_frames(recipe: &mut Recipe) {
    recipe.meta.grace_patience = meta::Config::default().grace_patience;
}

/// The value is so large that each command gets an update of its own.
async fn send_a_long_fold(scene: Scene, mut client: Client) -> Result<(), String> {
    const CALLS: usize = 64;
    const BYTES: usize = 530_000;
    client.pipeline(&["CLIENT SETINFO LIB-NAME redis-py".into()]).await;
    assert_eq!(client.pipeline(&[format!("SETRANGE k {} v", BYTES - 1)]).await, [format!(":{BYTES}")]);
    // These widen the pipeline's window.
    client.pipeline(&Vec::from_iter((0..300).map(|index| format!("GET absent{index}")))).await;
    scene.delay_frames(ms(25));
    let sent_at = scene.pool.world.now();
    let reads = "GETRANGE k -1 -1\r\n".repeat(CALLS);
    client.send(&format!("{reads}INCR other\r\nDEL k\r\nINCR other\r\nEXISTS k\r\n")).await?;
    let replies = scene.replies(&mut client, CALLS + 4).await?;
    assert_eq!(replies, [&["v"; CALLS][..], &[":1", ":1", ":2", ":0"]].concat());
    let took = scene.pool.world.now() - sent_at;
    require(took > CLIENT_TIMEOUT, format!("all of it took only {took:?}"))
}

#[test]
fn a_long_fold_answers_as_it_goes() {
    play_with(with_room_for_large_values, send_a_long_fold);
}

#[test]
fn a_long_fold_answers_as_it_goes_when_only_keys_keep_their_order() {
    play_with(with_room_for_large_values, async |scene, _| {
        let hosts = [scene.pool.network.host(&Process::new("by-key", Clock::TRUE))];
        let service =
            Rc::new(Service::standalone(&hosts, &scene.pool.recipe.client, Order::Key, 0, None).remove(0));
        let (running, addresses) = (service.clone(), scene.pool.addresses());
        hosts[0].spawn(Box::pin(async move { panic!("{}", running.run(&addresses).await) }));
        let client = Client::connect(&scene.pool.world, &service, 1, SOCKET_BYTES);
        send_a_long_fold(scene, client).await
    });
}

#[test]
fn a_read_behind_a_write_in_doubt_is_not_unknown() {
    play(async |scene, mut client| {
        scene.delay_frames(ms(10));
        let world = &scene.pool.world;
        for after_ms in (0..100).step_by(5) {
            let pause_boxes = async {
                world.sleep(ms(after_ms)).await;
                let until = world.now() + ms(2100);
                scene.pool.network.boxes.iter().for_each(|model| model.process().pause_until(until));
                world.sleep(ms(4000)).await;
            };
            let commands = ["SET k 1".into(), "GET k".into()];
            let (replies, ()) = futures::join!(client.pipeline(&commands), pause_boxes);
            if replies[0].starts_with("-UNKNOWN") {
                return require(replies[1].starts_with("-UNAVAILABLE"), format!("{replies:?}"));
            }
        }
        Err("no write was left in doubt".into())
    });
}

/// As redis-py's cluster client does, while it reads another gateway's replies.
#[test]
fn a_client_may_leave_its_replies_for_minutes_while_there_is_memory() {
    play(async |scene, mut client| {
        client.send(&format!("INCR k\r\nECHO {}\r\n", "e".repeat(5000)).repeat(100)).await?;
        scene.pool.world.sleep(ms(70_000)).await;
        let replies = scene.replies(&mut client, 200).await?;
        require(replies[198] == ":100", format!("the last count is {}", replies[198]))
    });
}

#[test]
fn a_client_that_has_written_is_not_closed_however_long_it_leaves_its_replies_while_memory_runs_out() {
    play(async |scene, mut deaf| {
        let echo = encode(&["ECHO", &"e".repeat(1_000_000)]);
        deaf.send(&format!("MULTI\r\nINCR k\r\n{}EXEC\r\nINCR k\r\n", echo.repeat(4))).await?;
        scene.pool.world.sleep(ms(61_000)).await;
        // This fits only once the first has given way.
        let mut other = scene.dial();
        other.send(&format!("MULTI\r\n{}DISCARD\r\n", echo.repeat(7))).await?;
        assert_eq!(scene.replies(&mut other, 9).await?[1..8], ["+QUEUED"; 7]);
        let replies = scene.replies(&mut deaf, 13).await?;
        assert_eq!([&replies[7], &replies[12]], [":1", ":2"]);
        require(replies[11].starts_with("-UNKNOWN"), "it has given nothing back".into())
    });
}

#[test]
fn a_client_that_times_its_whole_send_is_refused_what_does_not_fit() {
    play(async |scene, mut client| {
        const ROUNDS: usize = 5000;
        client.pipeline(&["CLIENT SETINFO LIB-NAME redis-py".into()]).await;
        scene.delay_frames(ms(2));
        let padding = format!("CLIENT SETINFO LIB-VER {}", "1".repeat(4000));
        let pipeline = format!("INCR a\r\nINCR b\r\n{padding}\r\n").repeat(ROUNDS);
        scene
            .pool
            .operator()
            .timeout(CLIENT_TIMEOUT, client.send(&pipeline))
            .await
            .ok_or("the send has timed out")??;
        let replies = scene.replies(&mut client, 3 * ROUNDS).await?;
        scene.require_counted(&Vec::from_iter(replies.chunks(3).flat_map(|round| round[..2].to_vec()))).await
    });
}

#[test]
fn go_redis_gets_all_replies_of_a_pipeline_that_has_written_within_its_one_timeout() {
    play(async |scene, mut client| {
        const ROUNDS: usize = 2000;
        client.pipeline(&["CLIENT SETINFO LIB-NAME go-redis(,go1.24)".into()]).await;
        scene.delay_frames(ms(1));
        client.send(&"INCR a\r\nINCR b\r\n".repeat(ROUNDS)).await?;
        let replies = scene.pool.operator().timeout(ms(3000), scene.replies(&mut client, 2 * ROUNDS)).await;
        scene.require_counted(&replies.ok_or("it would have sent all again")??).await?;
        assert_eq!(client.pipeline(&["INCR k".into()]).await, [":1"]);
        Ok(())
    });
}

#[test]
fn a_stop_answers_all_of_a_pipeline_that_would_outlast_it() {
    play(async |scene, mut client| {
        const ROUNDS: usize = 2000;
        scene.delay_frames(ms(10));
        client.send(&"INCR a\r\nINCR b\r\n".repeat(ROUNDS)).await?;
        scene.pool.world.sleep(ms(100)).await;
        scene.stop_gateway();
        let replies = scene.pool.operator().timeout(ms(8000), scene.replies(&mut client, 2 * ROUNDS)).await;
        scene.require_counted(&replies.ok_or("the gateway would have ended first")??).await
    });
}

#[test]
fn a_stop_refuses_the_rest_of_a_pipeline_that_is_still_being_sent() {
    play(async |scene, mut client| {
        const PIECES: usize = 20;
        for piece in 0..PIECES {
            client.send(&format!("INCR a{0}\r\nINCR b{0}\r\n", " ".repeat(3000))).await?;
            scene.pool.world.sleep(ms(100)).await;
            if piece == 2 {
                scene.stop_gateway();
            }
        }
        let replies = scene.replies(&mut client, 2 * PIECES).await?;
        assert!(replies[PIECES..].iter().all(|reply| reply.starts_with("-UNAVAILABLE")), "{replies:?}");
        assert!(client.reply().await.is_err());
        scene.require_counted(&replies).await
    });
}

/// docs/known-issues.md. Its client then sends all of it again.
#[test]
#[should_panic(expected = "a pipeline that has written is cut off")]
fn a_stop_answers_a_pipeline_whose_second_packet_is_late() {
    play(async |scene, mut client| {
        client.send("INCR a\r\n").await?;
        assert_eq!(scene.replies(&mut client, 1).await?, [":1"]);
        scene.stop_gateway();
        scene.pool.world.sleep(ms(1500)).await;
        let rest = client.pipeline(&["INCR b".into()]).await;
        require(!rest.is_empty(), "a pipeline that has written is cut off".to_string())
    });
}

/// Its client then sends it to another gateway, and the program sees no error.
#[test]
fn a_stop_leaves_a_new_request_unanswered_and_unapplied() {
    play(async |scene, mut client| {
        let mut replies = Vec::new();
        for count in 0.. {
            if count == 10 {
                scene.stop_gateway();
            }
            let Some(reply) = client.pipeline(&["INCR a".into()]).await.pop() else { break };
            require(reply.starts_with(':') && count <= 10, format!("call {count} was answered {reply}"))?;
            replies.push(reply);
        }
        scene.require_counted(&replies).await
    });
}

#[test]
fn a_long_pipeline_stops_when_its_client_gives_up_and_at_the_latest_a_timeout_after_it_came() {
    for (wait_ms, end_ms) in [(600, 900), (70, 200), (120, 250), (0, 2200)] {
        play(async move |scene, _| {
            // Any close would stop one that has waited before.
            let mut client = scene.dial();
            scene.delay_frames(ms(5));
            client.send(&"INCR a\r\nINCR b\r\n".repeat(1500)).await?;
            scene.pool.world.sleep(ms(wait_ms)).await;
            drop(client);
            scene.pool.world.sleep(ms(end_ms - wait_ms)).await;
            let mut other = scene.connect_to(1);
            assert_eq!(other.pipeline(&["SET a 0".into()]).await, ["+OK"]);
            scene.pool.world.sleep(ms(1000)).await;
            assert_eq!(other.pipeline(&["GET a".into()]).await, ["0"]);
            Ok(())
        });
    }
}

#[test]
fn a_pipeline_whose_client_has_gone_during_a_pause_does_not_run_on() {
    play(async |scene, mut client| {
        scene.threads.borrow()[0].process.pause_until(scene.pool.world.now() + ms(3000));
        client.send("PING\r\nSET k late\r\n").await?;
        drop(client);
        scene.pool.world.sleep(ms(5000)).await;
        assert_eq!(scene.connect_to(1).pipeline(&["GET k".into()]).await, ["0"]);
        Ok(())
    });
}

#[test]
fn a_short_pipeline_runs_to_its_end_though_its_client_has_left_without_ever_waiting() {
    play(async |scene, _| {
        let mut client = scene.dial();
        scene.delay_frames(ms(1));
        client.send(&"INCR a\r\nINCR b\r\n".repeat(150)).await?;
        drop(client);
        scene.pool.world.sleep(ms(5000)).await;
        scene.require_counted(&vec![":1".into(); 300]).await
    });
}

/// The client that holds most cannot give it back, for its write waits for the boxes.
#[test]
fn nobody_waits_long_for_memory() {
    play(async |scene, mut hoarder| {
        let (world, value) = (&scene.pool.world, "v".repeat(1_000_000));
        let set_many = |count| encode(&[&["MSET"][..], &["k", &value].repeat(count)].concat());
        let [mut large, mut small] =
            [1, 2].map(|id| Client::connect(world, &scene.threads.borrow()[0].service, id, SOCKET_BYTES));
        let began_at = world.now();
        scene.pool.network.boxes.iter().for_each(|model| model.process().pause_until(began_at + ms(5000)));
        hoarder.send(&set_many(8)).await?;
        world.sleep(ms(50)).await;
        let send_large = async {
            large.send(&set_many(4)).await.unwrap();
            (large.reply().await.unwrap(), world.now() - began_at)
        };
        let send_small = async {
            world.sleep(ms(100)).await;
            small.pipeline(&["PING".into()]).await;
            world.now() - began_at
        };
        let ((reply, large_took), small_took) = futures::join!(send_large, send_small);
        let is_prompt = reply.starts_with("-UNAVAILABLE") && large_took < ms(1500) && small_took < ms(500);
        require(is_prompt, format!("{reply} came after {large_took:?}, and PONG after {small_took:?}"))
    });
}

fn with_large_index(recipe: &mut Recipe) {
    recipe.region_bytes = 256 << 20;
    (recipe.geometry.partitions, recipe.geometry.arrays, recipe.geometry.buckets_per_partition) =
        (4, 4, 65_536);
    recipe.geometry.segment_bytes = 256 << 10;
}

#[test]
fn a_long_walk_behind_a_write_ends_before_redis_py_gives_up() {
    play_with(with_large_index, async |scene, mut client| {
        client.pipeline(&["CLIENT SETINFO LIB-NAME redis-py".into()]).await;
        client.send("SET k 1\r\nDBSIZE\r\n").await?;
        // Only the walk is to be slow. At that pace the write could run out of time, or lose its lease.
        let mut other = scene.connect_to(1);
        while other.pipeline(&["GET k".into()]).await == ["0"] {}
        drop(other);
        scene.delay_frames(ms(100));
        let replies = scene.replies(&mut client, 2).await?;
        require(
            replies[0] == "+OK" && replies[1].starts_with("-UNAVAILABLE walking"),
            format!("{replies:?}"),
        )?;
        let alone = client.pipeline(&["DBSIZE".into()]).await;
        require(alone == [":1"], format!("{alone:?}"))
    });
}

#[test]
fn a_long_walk_behind_a_write_ends_before_a_client_that_is_not_known_gives_up() {
    play_with(with_large_index, async |scene, mut client| {
        client.send("SET k 1\r\nDBSIZE\r\n").await?;
        let mut other = scene.connect_to(1);
        while other.pipeline(&["GET k".into()]).await == ["0"] {}
        scene.delay_frames(ms(100));
        let replies = scene.pool.operator().timeout(ms(3000), scene.replies(&mut client, 2)).await;
        let replies = replies.ok_or("it would have sent all again")??;
        require(replies[1].starts_with("-UNAVAILABLE walking"), format!("{replies:?}"))
    });
}

#[test]
fn a_long_walk_behind_a_write_ends_in_time_though_the_pipeline_comes_in_two_pieces() {
    play_with(with_large_index, async |scene, mut client| {
        let write = format!("SET k 1{}", " ".repeat(6000));
        assert_eq!(client.pipeline(&["CLIENT SETINFO LIB-NAME redis-py".into(), write]).await, ["+OK"; 2]);
        scene.delay_frames(ms(100));
        scene.pool.world.sleep(ms(20)).await;
        client.send("DBSIZE\r\n").await?;
        let replies =
            [scene.replies(&mut client, 1).await?, client.pipeline(&["DBSIZE".into()]).await].concat();
        require(replies[0].starts_with("-UNAVAILABLE walking") && replies[1] == ":1", format!("{replies:?}"))
    });
}

#[test]
fn a_walk_ends_when_its_client_gives_up_but_not_if_that_has_closed_its_side_at_once() {
    for (wait_ms, is_given_up) in [(1000, true), (0, false)] {
        play_with(with_large_index, async move |scene, mut client| {
            if !is_given_up {
                // This one has never waited.
                client = scene.dial();
            }
            scene.delay_frames(ms(100));
            client.send("DBSIZE\r\nDBSIZE\r\n").await?;
            scene.pool.world.sleep(ms(wait_ms)).await;
            client.0.shutdown().await.unwrap();
            let replies = [client.reply().await.unwrap(), client.reply().await.unwrap()];
            assert!(is_given_up || replies[0] == ":1", "{replies:?}");
            require(
                replies.iter().all(|reply| reply.contains("held up") == is_given_up),
                format!("{replies:?}"),
            )
        });
    }
}

/// A known issue: on two seeds in five the write ends unknown, and now and then it is refused.
#[test]
fn most_writes_are_done_though_the_network_has_just_become_slow() {
    let adjust = |recipe: &mut Recipe| {
        with_large_index(recipe);
        allow_for_slow_frames(recipe);
    };
    let run = on_a_pool(adjust, async |scene, mut client| {
        client.pipeline(&["CLIENT SETINFO LIB-NAME redis-py".into()]).await;
        scene.delay_frames(ms(100));
        client.send("SET k 1\r\nDBSIZE\r\n").await?;
        let replies = scene.replies(&mut client, 2).await?;
        require(replies[0] == "+OK", replies[0].clone())
    });
    with_known_issue(KnownIssue { complaints: &["-UNKNOWN", "-UNAVAILABLE"], percent_max: 65 }, 40, &run);
}
