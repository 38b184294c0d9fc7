//! Under [`Order::Key`] a connection begins new commands while earlier ones on other tags still run.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use gateway::Order;

use super::backlogs::SOCKET_BYTES;
use super::calm::{self, ONE_WAY};
use super::{Client, Clocks, Scene, outage, run_seed};
use crate::recipe::{Recipe, ms};
use crate::scenarios::on_seeds;

const ROUND_TRIP: Duration = ONE_WAY.saturating_mul(2);

impl Scene {
    /// Restarts the first gateway with that order.
    async fn dial_by_key(&self) -> Result<Client, String> {
        self.restart_gateway_with(Order::Key, 0);
        self.pool.world.sleep(ms(1000)).await;
        let mut client = self.connect_with(0, SOCKET_BYTES);
        client.expect("SET k 0 => +OK").await?;
        Ok(client)
    }

    /// Sends `count` commands, one after each `gap`, and waits for no reply. Returns each reply, and how long it took.
    async fn stream(
        &self,
        client: &mut Client,
        (count, gap): (usize, Duration),
        command: impl Fn(usize) -> String,
    ) -> Result<Vec<(String, Duration)>, String> {
        let (world, mut answered) = (&self.pool.world, Vec::new());
        let began_at = world.now();
        let due_at = |number: usize| began_at + gap * number as u32;
        let mut sent = 0;
        while answered.len() < count {
            let time_left = if sent < count { due_at(sent).saturating_sub(world.now()) } else { ms(10_000) };
            if client.has_reply_within(self, time_left).await {
                let reply = client.whole_reply().await?;
                answered.push((reply, world.now() - due_at(answered.len())));
            } else if sent < count {
                client.send(&(command(sent) + "\r\n")).await?;
                sent += 1;
            } else {
                return Err(format!("the gateway fell silent after {} replies", answered.len()));
            }
        }
        Ok(answered)
    }
}

impl Client {
    /// The end of the connection counts too.
    async fn has_reply_within(&mut self, scene: &Scene, time: Duration) -> bool {
        use tokio::io::AsyncBufReadExt;
        scene.pool.operator().timeout(time, self.0.fill_buf()).await.is_some()
    }
}

fn median(answered: &[(String, Duration)]) -> Duration {
    let mut times = Vec::from_iter(answered.iter().map(|(_, took)| *took));
    times.sort();
    times[times.len() / 2]
}

#[test]
fn a_write_takes_no_longer_for_the_writes_of_other_tags_that_are_under_way() {
    calm::play(async |scene: Scene| {
        let mut client = scene.dial_by_key().await?;
        let write = |number| format!("SET seat{} held", number % 12);
        scene.stream(&mut client, (12, 20 * ROUND_TRIP), write).await?;
        let alone = median(&scene.stream(&mut client, (24, 20 * ROUND_TRIP), write).await?);
        // A write takes several round trips, so each comes while others are under way. None comes just as one ends.
        let answered = scene.stream(&mut client, (96, ROUND_TRIP * 7 / 10), write).await?;
        assert!(answered.iter().all(|(reply, _)| reply == "+OK"), "{answered:?}");
        let took = median(&answered);
        (took <= alone + ROUND_TRIP / 2)
            .then_some(())
            .ok_or(format!("it takes {took:?}, and alone {alone:?}"))
    });
}

#[test]
fn a_reply_leaves_though_a_later_command_hangs() {
    outage::play(async |scene, _| {
        let (mut client, far) = (scene.dial_by_key().await?, scene.far_key());
        client.expect("SET near 1 => +OK").await?;
        scene.cut_off_far_keys();
        client.send(&format!("GET near\r\nGET {far}\r\n")).await?;
        assert!(client.has_reply_within(&scene, ms(100)).await);
        assert_eq!(client.whole_reply().await?, "$1 1");
        assert!(!client.has_reply_within(&scene, ms(100)).await, "the other key was refused at once");
        Ok(())
    });
}

#[test]
fn writes_that_have_waited_long_behind_failures_are_refused() {
    calm::play(async |scene: Scene| {
        let (world, mut client) = (&scene.pool.world, scene.dial_by_key().await?);
        client.expect("CLIENT PATIENT ON => +OK").await?;
        let until = world.now() + ms(10_000);
        scene.pool.network.boxes.iter().for_each(|model| model.process().pause_until(until));
        client.send(&"PING\r\nGET other\r\nINCR k\r\n".repeat(40)).await?;
        let last = scene.replies(&mut client, 120).await?.remove(119);
        last.contains("held up").then_some(()).ok_or(format!("the last write is answered {last}"))
    });
}

/// Ruby's clients give each read of the socket a second, and then send all again.
#[test]
fn a_read_that_hangs_does_not_outlast_its_client_beside_a_write_that_is_applied() {
    for (first, second) in
        [("INCR near\r\nGET #\r\n", ""), ("GET #\r\nINCR near\r\n", ""), ("GET #\r\n", "INCR near\r\n")]
    {
        outage::play(async move |scene, _| {
            let (world, mut client, far) = (&scene.pool.world, scene.dial_by_key().await?, scene.far_key());
            let mut other = scene.connect_with(0, SOCKET_BYTES);
            client.expect("CLIENT SETINFO LIB-NAME redis-rb => +OK").await?;
            other.expect("SET near 0 => +OK").await?;
            world.sleep(ms(1000)).await;
            scene.cut_off_far_keys();
            client.send(&first.replace('#', &far)).await?;
            world.sleep(ms(20)).await;
            client.send(second).await?;
            world.sleep(ms(860)).await;
            let is_applied = other.call("GET near").await? == "$1 1";
            for _ in 0..2 {
                if !client.has_reply_within(&scene, ms(1)).await {
                    return (!is_applied)
                        .then_some(())
                        .ok_or(format!("{first:?} has written, and is still silent"));
                }
                client.whole_reply().await?;
            }
            Ok(())
        });
    }
}

/// The second write of the first key waits for its tag, and that of the other key would begin just before the first fails.
#[test]
fn a_client_that_gives_each_reply_a_second_is_not_left_waiting_through_two_turns() {
    for (delay_ms, gap_ms) in
        [70, 100, 140].into_iter().flat_map(|delay_ms| [(delay_ms, 150), (delay_ms, 280)])
    {
        calm::play(async move |scene: Scene| {
            let (world, mut client) = (&scene.pool.world, scene.dial_by_key().await?);
            client.expect("CLIENT SETINFO LIB-NAME redis-rb => +OK").await?;
            // With so many bytes, what follows may be the rest of a pipeline that has written.
            client.expect(&format!("SET k {} => +OK", "0".repeat(7000))).await?;
            scene.delay_frames(ms(delay_ms));
            let (began_at, command) =
                (world.now(), |number: usize| ["INCR a", "INCR a", "INCR b"][number].into());
            let answered = scene.stream(&mut client, (3, ms(gap_ms)), command).await?;
            let came_at = |number: usize| began_at + ms(gap_ms * number) + answered[number].1;
            let silence = (came_at(1) - came_at(0)).max(came_at(2) - came_at(1));
            (silence < ms(900)).then_some(()).ok_or(format!("it is silent for {silence:?}"))
        });
    }
}

/// It writes a thousandth of a box in less than a round trip.
#[test]
fn a_busy_gateway_does_not_wait_for_space_on_boxes_that_have_plenty() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.region_bytes, recipe.geometry.segment_bytes) = (48 << 20, 32 << 10);
        (recipe.meta, recipe.gateway_memory_bytes) = (meta::Config::default(), 256 << 20);
        recipe.client.calls_max = client::Config::default().calls_max;
    };
    calm::play_with(adjust, async |scene: Scene| {
        let (mut client, value) = (scene.dial_by_key().await?, "v".repeat(4000));
        client.expect("CLIENT PATIENT ON => +OK").await?;
        let write = |number| format!("SET seat{} {value}", number % 200);
        let answered = scene.stream(&mut client, (3000, ROUND_TRIP / 10), write).await?;
        assert!(answered.iter().all(|(reply, _)| reply == "+OK"));
        let trips = median(&answered[2000..]).div_duration_f64(ROUND_TRIP);
        (trips < 8.0).then_some(()).ok_or(format!("a write takes {trips:.1} round trips"))
    });
}

/// Each step of the key has commands of several connections, and most puts set a deadline.
#[test]
fn a_hot_seat_that_many_connections_hold_and_look_at_takes_no_guards() {
    calm::play(async |scene: Scene| {
        let (scene, world) = (&scene, &scene.pool.world);
        scene.dial_by_key().await?;
        let command = |_| match world.dice.below(16) {
            0..3 => "SET seat held EX 600".into(),
            3 => "SET seat sold IFEQ free EX 600".into(),
            _ => "GET seat".into(),
        };
        let buyer = async |_| {
            scene.stream(&mut scene.connect_with(0, SOCKET_BYTES), (200, ROUND_TRIP), command).await
        };
        let answered = futures::future::try_join_all((0..12).map(buyer)).await?.concat();
        assert!(answered.iter().all(|(reply, _)| !reply.starts_with('-')), "{answered:?}");
        let trips = median(&answered).div_duration_f64(ROUND_TRIP);
        (trips < 14.5).then_some(()).ok_or(format!("a command takes {trips:.1} round trips"))
    });
}

#[test]
fn a_fold_of_one_string_answers_and_stores_what_its_commands_would_one_by_one() {
    const COMMANDS: [&str; 12] = [
        "GET #",
        "GET #",
        "DEL #",
        "SET # a",
        "SET # b EX 1000",
        "SET # a EXAT 1",
        "SET # c NX",
        "SET # c NX EX 2000",
        "SET # a XX",
        "SET # d IFEQ a EX 3000",
        "SET # e IFEQ b",
        "SET # b KEEPTTL",
    ];
    calm::play(async |scene: Scene| {
        let (dice, mut client) = (&scene.pool.world.dice, scene.dial_by_key().await?);
        for _ in 0..300 {
            let commands = Vec::from_iter((0..dice.within(2..=6)).map(|_| dice.pick(&COMMANDS)));
            let on = |key: &'static str| commands.iter().map(move |command| command.replace('#', key));
            let mut folded = client.pipeline(&Vec::from_iter(on("folded"))).await;
            let mut single = Vec::new();
            for command in on("single") {
                single.extend(client.pipeline(&[command]).await);
            }
            for (key, replies) in [("folded", &mut folded), ("single", &mut single)] {
                replies.push(client.call(&format!("GET {key}")).await?);
                let left_s: i64 = client.call(&format!("TTL {key}")).await?[1..].parse().expect("a number");
                replies.push(format!("about {} thousand seconds", (left_s + 500) / 1000));
            }
            assert_eq!(folded, single, "{commands:?}");
        }
        Ok(())
    });
}

#[test]
fn a_connection_that_is_never_idle_loses_a_right_at_once() {
    calm::play(async |scene: Scene| {
        let (world, mut carts) = (&scene.pool.world, scene.dial_by_key().await?);
        let mut admin = scene.connect_to(1);
        admin.expect("ACL SETUSER carts on >secret ~* +@all => +OK").await?;
        carts.expect("AUTH carts secret => +OK").await?;
        let began_at = world.now();
        let take_away = async {
            world.sleep(ms(100)).await;
            admin.expect("ACL SETUSER carts resetkeys => +OK").await.map(|()| world.now())
        };
        let write = |number| format!("SET seat{} held", number % 12);
        let (answered, taken_at) =
            futures::join!(scene.stream(&mut carts, (1500, ROUND_TRIP), write), take_away);
        let (answered, sent_before) =
            (answered?, (taken_at? - began_at).div_duration_f64(ROUND_TRIP) as usize);
        assert!(answered[0].0 == "+OK" && sent_before + 100 < answered.len());
        let late =
            answered[sent_before + 1..].iter().filter(|(reply, _)| !reply.starts_with("-NOPERM")).count();
        (late == 0).then_some(()).ok_or(format!("{late} writes ran without the right"))
    });
}

#[test]
fn a_connection_that_is_never_idle_ends_at_a_stop_and_has_answered_all_that_it_has_applied() {
    calm::play(async |scene: Scene| {
        let (world, mut client) = (&scene.pool.world, scene.dial_by_key().await?);
        let (began_at, mut replies) = (world.now(), Vec::new());
        for counter in ["a", "b"].iter().cycle() {
            if world.now() >= began_at + ms(100) {
                scene.stop_gateway();
            }
            _ = client.send(&format!("INCR {counter}\r\n")).await;
            let mut has_ended = false;
            while !has_ended && client.has_reply_within(&scene, ROUND_TRIP).await {
                has_ended = client.whole_reply().await.map(|reply| replies.push(reply)).is_err();
            }
            if has_ended {
                break;
            }
            assert!(world.now() < began_at + ms(1000), "it goes on");
        }
        scene.require_counted(&replies).await
    });
}

enum Sent {
    Write { key: usize, number: usize },
    Read { keys: Vec<usize> },
}

/// What the one writer's keys may hold, by the replies that it has had so far.
struct Expected {
    acknowledged: Vec<usize>,
    /// These may land at any time.
    in_doubt: Vec<usize>,
}

impl Expected {
    fn follow(&mut self, sent: &Sent, reply: &str) -> Result<(), String> {
        match *sent {
            Sent::Write { number, .. } if reply.starts_with("-UNKNOWN") => self.in_doubt.push(number),
            _ if reply.starts_with('-') => {}
            Sent::Write { key, number } => self.acknowledged[key] = number,
            Sent::Read { ref keys } => {
                let words = reply.split(' ').filter(|word| *word == "$-1" || !word.starts_with(['$', '*']));
                let found = Vec::from_iter(words.map(|word| word.parse().unwrap_or(0)));
                assert_eq!(found.len(), keys.len(), "{reply}");
                for (&key, number) in keys.iter().zip(found) {
                    if number != self.acknowledged[key] && !self.in_doubt.contains(&number) {
                        return Err(format!("key {key} has write {number}, not {}", self.acknowledged[key]));
                    }
                }
            }
        }
        Ok(())
    }
}

/// Keeps some commands under way until the storm ends. A read must find the last write before it, and none behind it.
async fn keep_streaming(scene: &Scene) -> Result<(), String> {
    let (world, dice) = (&scene.pool.world, &scene.pool.world.dice);
    let mut expected = Expected { acknowledged: vec![0; scene.keys.len()], in_doubt: Vec::new() };
    let (mut client, mut unanswered, numbers) =
        (scene.connect_with(0, SOCKET_BYTES), VecDeque::new(), RefCell::new(1..));
    let draw = || {
        let [key, other] = [(); 2].map(|()| dice.below(scene.keys.len()));
        let (name, number) = (&scene.keys[key], numbers.borrow_mut().next().expect("there is no last"));
        match dice.below(16) {
            0 => (format!("MGET {name} {}", scene.keys[other]), Sent::Read { keys: vec![key, other] }),
            1..3 => (format!("SET {name} {number}"), Sent::Write { key, number }),
            3..5 => (format!("SET {name} {number} EX 1000"), Sent::Write { key, number }),
            5 => (format!("SET {name} {number} KEEPTTL"), Sent::Write { key, number }),
            _ => (format!("GET {name}"), Sent::Read { keys: vec![key] }),
        }
    };
    while scene.goes_on() || !unanswered.is_empty() {
        let sends = scene.goes_on() && unanswered.len() < 24;
        if client.has_reply_within(scene, if sends { dice.any_scale(ms(2)) } else { ms(100) }).await {
            if let Ok(reply) = client.whole_reply().await {
                world.note(format_args!("-> {reply}"));
                expected.follow(&unanswered.pop_front().ok_or("a reply has no command")?, &reply)?;
                continue;
            }
            unanswered.drain(..).try_for_each(|sent| expected.follow(&sent, "-UNKNOWN"))?;
            // The gateway has been restarted, and in strict order.
            scene.restart_gateway_with(Order::Key, 0);
            client = scene.connect_with(0, SOCKET_BYTES);
        } else if sends {
            let (command, sent) = draw();
            world.note(format_args!("{command}"));
            _ = client.send(&(command + "\r\n")).await;
            unanswered.push_back(sent);
        }
    }
    Ok(())
}

#[test]
fn a_stream_of_commands_keeps_the_order_of_each_key_whatever_the_faults() {
    let script = async |scene: Scene| {
        scene.restart_gateway_with(Order::Key, 0);
        scene.under_faults(keep_streaming(&scene)).await?
    };
    for threads in super::THREADS_PER_GATEWAY {
        on_seeds(40, &move |seed, traced| run_seed(seed, threads, traced, Clocks::True, script));
    }
}
