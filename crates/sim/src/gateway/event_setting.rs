//! The setting of keyspace events is changed through one gateway, and another must go by it. Simulated gateways have no links,
//! so the subscriber is the writer's own.

use std::rc::Rc;
use std::time::Duration;

use super::{Client, Thread, start_gateway};
use crate::machine::{Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::run;

const TURN_ON: &str = "CONFIG SET notify-keyspace-events E$ => +OK";
const IS_ON: &str = "CONFIG GET notify-keyspace-events => *2 $22 notify-keyspace-events $2 $E";
/// Any gateway serves a command that spans hash slots.
const WRITE: &str = "MSET a 1 b 1 => +OK";
const EVENT: &str = "*3 $7 message $18 __keyevent@0__:set $1 a";

struct Pair {
    pool: Rc<Pool>,
    operator: Client,
    other: Thread,
}

fn start(pool: &Pool, index: u16) -> Thread {
    start_gateway(pool, index.into(), 1, Some(index)).remove(0)
}

fn connect(pool: &Pool, gateway: &Thread) -> Client {
    Client::connect(&pool.world, &gateway.service, pool.operator().random(), 1000)
}

impl Pair {
    async fn subscribe(&self) -> Result<Client, String> {
        let mut subscriber = connect(&self.pool, &self.other);
        subscriber.expect("SUBSCRIBE __keyevent@0__:set => *3 ...").await?;
        Ok(subscriber)
    }

    /// `None` if the subscriber is closed.
    async fn next_message(&self, mut subscriber: Client) -> Result<Option<String>, String> {
        let message = self.pool.operator().timeout(ms(10_000), subscriber.whole_reply()).await;
        Ok(message.ok_or("the subscriber is open, and has missed the event")?.ok())
    }
}

fn play(timeout: Duration, story: impl AsyncFnOnce(Pair) -> Result<(), String> + Copy + 'static) {
    let seeds = std::env::var("SEEDS").map_or(3, |seeds| seeds.parse().expect("SEEDS is a number"));
    for seed in 0..seeds {
        let world = World::new(seed, false);
        let mut recipe = Recipe { spares: 0, drift: false, wall_skew_ms: 0, ..Recipe::draw(&world.dice) };
        crate::scenarios::make_roomy(&mut recipe, 3, 8);
        recipe.scratch_bytes *= 4;
        recipe.client.timeout = timeout;
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            pool.init().await?;
            pool.network.set_weather(Weather::CALM);
            let first = start(&pool, 0);
            pool.world.sleep(ms(seed as usize * 37 % 150)).await;
            let other = start(&pool, 1);
            pool.world.sleep(ms(2000)).await;
            story(Pair { operator: connect(&pool, &first), other, pool }).await
        });
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}

#[test]
fn the_first_write_after_a_pause_has_the_events_that_were_turned_on_meanwhile() {
    play(ms(4000), async |mut pair| {
        let (subscriber, mut writer) = (pair.subscribe().await?, connect(&pair.pool, &pair.other));
        writer.expect("PING => +PONG").await?;
        pair.other.process.pause_until(pair.pool.world.now() + ms(2000));
        pair.operator.expect(TURN_ON).await?;
        writer.expect(WRITE).await?;
        let message = pair.next_message(subscriber).await?;
        (message.as_deref() == Some(EVENT)).then_some(()).ok_or(format!("the subscriber got {message:?}"))
    });
}

/// The write stops waiting for the cards before the cut ends.
#[test]
fn a_write_that_has_gone_on_without_the_setting_closes_the_subscribers() {
    play(ms(12_000), async |mut pair| {
        let subscriber = pair.subscribe().await?;
        let Pool { world, network, .. } = &*pair.pool;
        network.cut(Some(pair.other.process.clone()), None, world.now() + ms(4800));
        pair.operator.expect(TURN_ON).await?;
        while connect(&pair.pool, &pair.other).expect(WRITE).await.is_err() {
            world.sleep(ms(5)).await;
        }
        pair.next_message(subscriber).await?.map_or(Ok(()), |it| Err(format!("the subscriber got {it}")))
    });
}

/// docs/known-issues.md. The same, but the subscriber is on the other gateway, and the writer's dies before its next beat.
#[test]
#[should_panic(expected = "the subscriber is open, and has missed the event")]
fn a_write_that_has_gone_on_without_the_setting_closes_the_subscribers_though_its_gateway_dies() {
    play(ms(12_000), async |mut pair| {
        let Pool { world, network, .. } = &*pair.pool;
        network.cut(Some(pair.other.process.clone()), None, world.now() + ms(4800));
        pair.operator.expect(TURN_ON).await?;
        pair.operator.expect("SUBSCRIBE __keyevent@0__:set => *3 ...").await?;
        while connect(&pair.pool, &pair.other).expect(WRITE).await.is_err() {
            world.sleep(ms(5)).await;
        }
        pair.other.process.pause_until(world.now() + ms(60_000));
        let message = pair.pool.operator().timeout(ms(10_000), pair.operator.whole_reply()).await;
        message.map(drop).ok_or("the subscriber is open, and has missed the event".into())
    });
}

/// The replies of the boxes are lost, so it may stand.
#[test]
fn a_write_that_ends_unknown_closes_those_who_want_its_events() {
    play(ms(200), async |mut pair| {
        pair.operator.expect(TURN_ON).await?;
        let Pool { world, network, .. } = &*pair.pool;
        // A gateway's first subscription takes longer than this timeout, for it waits for links.
        _ = pair.subscribe().await;
        world.sleep(ms(2000)).await;
        let (mut subscriber, mut writer) = (pair.subscribe().await?, connect(&pair.pool, &pair.other));
        // Each round cuts a little later, until the cut comes as the write commits. It is too short for a gap in the beats.
        for round in 0..400 {
            let cut = async {
                world.sleep(Duration::from_micros(round * round)).await;
                network.cut(None, Some(pair.other.process.clone()), world.now() + ms(250));
            };
            let (reply, ()) =
                futures::future::join(writer.call(&format!("MSET a {round} b {round}")), cut).await;
            world.sleep(ms(600)).await;
            let reply = reply?;
            if reply.starts_with("-UNKNOWN") {
                return pair.next_message(subscriber).await?.map_or(Ok(()), |it| Err(format!("it got {it}")));
            } else if reply == "+OK" {
                for _ in ["a", "b"] {
                    subscriber.whole_reply().await?;
                }
            }
        }
        Err("no write has ended unknown".into())
    });
}

#[test]
fn a_gateway_that_starts_has_the_setting_at_once() {
    play(ms(4000), async |mut pair| {
        pair.operator.expect(TURN_ON).await?;
        connect(&pair.pool, &start(&pair.pool, 2)).expect(IS_ON).await
    });
}

#[test]
fn a_transaction_that_sets_events_is_answered_once_all_gateways_have_them() {
    play(ms(4000), async |mut pair| {
        let turn_on = TURN_ON.replace("+OK", "+QUEUED");
        let script = format!(
            "MULTI => +OK
            {turn_on}
            MSET a 1 b 1 => -ERR a write would not go by ...
            EXEC => -EXECABORT ...
            MULTI => +OK
            MSET a 1 b 1 => +QUEUED
            {turn_on}
            EXEC => *2 +OK +OK"
        );
        pair.operator.expect(&script).await?;
        connect(&pair.pool, &pair.other).expect(IS_ON).await
    });
}
