//! A gateway's machine is paused with all its clocks, as a virtual one may be. So it wakes, and no time seems to have passed.

use std::cell::Cell;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use fabric::{ConnectError, Host, Link, LocalFuture, Time};
use futures::future::{try_join, try_join_all};
use gateway::{Order, Service};

use super::Client;
use crate::machine::{Clock, Process, Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::run;

const PAUSE: Duration = Duration::from_secs(8);

struct Machine {
    process: Rc<Process>,
    host: Rc<dyn Host>,
    /// For so long its clocks have stood still.
    stood: Rc<Cell<Duration>>,
}

impl Host for Machine {
    fn now(&self) -> Time {
        self.host.now().saturating_sub(self.stood.get())
    }

    fn wake_at(&self, time: Time, waker: Waker) {
        // A pause puts off the timers that have been set before it, too.
        let (host, stood) = (self.host.clone(), self.stood.clone());
        self.spawn(Box::pin(async move {
            while let Some(rest) =
                time.saturating_add(stood.get()).checked_sub(host.now()).filter(|it| !it.is_zero())
            {
                host.sleep(rest).await;
            }
            waker.wake();
        }));
    }

    fn random(&self) -> u64 {
        self.host.random()
    }

    #[allow(clippy::disallowed_methods, reason = "it only passes the reading on")]
    fn unix_us(&self) -> u64 {
        self.host.unix_us() - self.stood.get().as_micros() as u64
    }

    fn spawn(&self, task: LocalFuture<()>) {
        self.host.spawn(task);
    }

    fn connect(&self, address: &str) -> LocalFuture<Result<Link, ConnectError>> {
        self.host.connect(address)
    }
}

struct Gateway {
    pool: Rc<Pool>,
    machine: Rc<Machine>,
    service: Rc<Service>,
}

impl Gateway {
    async fn start(pool: &Rc<Pool>, index: u16) -> Gateway {
        let process = Process::new(format!("gateway{index}"), Clock::TRUE);
        let machine = Rc::new(Machine { host: pool.network.host(&process), process, stood: Rc::default() });
        let Recipe { client, gateway_memory_bytes, .. } = &pool.recipe;
        let hosts = [machine.clone() as Rc<dyn Host>];
        let mut threads =
            Service::standalone(&hosts, client, Order::Strict, *gateway_memory_bytes, Some(index));
        let (service, addresses) = (Rc::new(threads.remove(0)), pool.addresses());
        let running = service.clone();
        machine.spawn(Box::pin(async move { panic!("{}", running.run(&addresses).await) }));
        pool.world.sleep(ms(2000)).await;
        Gateway { pool: pool.clone(), machine, service }
    }

    /// The client has been served once, so its next command is the first thing that the gateway finds.
    async fn connect(&self, first: &str) -> Result<Client, String> {
        let mut client =
            Client::connect(&self.pool.world, &self.service, self.pool.operator().random(), 1000);
        client.expect(first).await.map(|()| client)
    }

    async fn subscribe(&self) -> Result<Client, String> {
        self.connect("SUBSCRIBE __keyevent@0__:set => *3 ...").await
    }

    fn pause(&self) {
        self.machine.process.pause_until(self.pool.world.now() + PAUSE);
        self.machine.stood.update(|stood| stood + PAUSE);
    }
}

fn play(story: impl AsyncFnOnce(Rc<Pool>, Gateway) -> Result<(), String> + Copy + 'static) {
    let seeds = std::env::var("SEEDS").map_or(4, |seeds| seeds.parse().expect("SEEDS is a number"));
    for seed in 0..seeds {
        let world = World::new(seed, false);
        let mut recipe = Recipe { spares: 0, drift: false, wall_skew_ms: 0, ..Recipe::draw(&world.dice) };
        crate::scenarios::make_roomy(&mut recipe, 3, 8);
        recipe.scratch_bytes *= 4;
        recipe.client.timeout = ms(6000);
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            pool.init().await?;
            pool.network.set_weather(Weather::CALM);
            let sleeper = Gateway::start(&pool, 0).await;
            pool.world.sleep(ms(seed as usize * 37 % 150)).await;
            story(pool, sleeper).await
        });
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}

const FIRST: &str = "PUBLISH __keyevent@0__:set first";
const SECOND: &str = "PUBLISH __keyevent@0__:set second";
const PING: &str = "PING => +PONG";

/// Simulated gateways have no links, so a subscriber misses all that another gateway publishes.
async fn is_closed_with_no_message(pool: &Pool, mut subscriber: Client) -> Result<(), String> {
    let message = pool.operator().timeout(ms(10_000), subscriber.whole_reply()).await;
    match message.ok_or("the subscriber is open, and has missed a message")? {
        Ok(message) => Err(format!("the subscriber has missed a message, and then got {message}")),
        Err(_) => Ok(()),
    }
}

#[test]
fn a_subscriber_gets_no_message_after_one_that_its_paused_gateway_has_missed() {
    for is_newcomer in [false, true] {
        play(async move |pool, sleeper| {
            let early = if is_newcomer { None } else { Some(Gateway::start(&pool, 1).await) };
            let subscriber = sleeper.subscribe().await?;
            let mut publisher = sleeper.connect("PUBLISH other x => :0").await?;
            sleeper.pause();
            let other = match early {
                Some(early) => early,
                None => Gateway::start(&pool, 1).await,
            };
            other.connect(&format!("{FIRST} => :0")).await?;
            publisher.call(SECOND).await?;
            is_closed_with_no_message(&pool, subscriber).await
        });
    }
}

#[test]
fn a_paused_gateway_does_not_publish_past_a_subscriber_that_has_come_meanwhile() {
    play(async |pool, sleeper| {
        let mut publisher = sleeper.connect("PUBLISH other x => :0").await?;
        sleeper.pause();
        let other = Gateway::start(&pool, 1).await;
        let (subscriber, mut next) =
            (other.subscribe().await?, other.connect("PUBLISH other x => :0").await?);
        publisher.expect(&format!("{FIRST} => :0")).await?;
        next.call(SECOND).await?;
        is_closed_with_no_message(&pool, subscriber).await
    });
}

#[test]
fn a_write_that_lacks_the_events_which_were_turned_on_in_its_gateways_pause_closes_the_subscribers() {
    play(async |pool, sleeper| {
        let (mut subscriber, mut writer) = (sleeper.subscribe().await?, sleeper.connect(PING).await?);
        sleeper.pause();
        Gateway::start(&pool, 1).await.connect("CONFIG SET notify-keyspace-events E$ => +OK").await?;
        writer.expect("MSET a 1 b 1 => +OK").await?;
        let event = pool.operator().timeout(ms(10_000), subscriber.whole_reply()).await;
        event.map(drop).ok_or("the subscriber is open, and has missed the event".into())
    });
}

#[test]
fn the_messages_that_wait_for_a_glance_come_before_the_reply_to_unsubscribe() {
    play(async |pool, gateway| {
        let mut subscriber = gateway.subscribe().await?;
        gateway.connect("PUBLISH other x => :0").await?;
        let publish = async |index| {
            pool.world.sleep(Duration::from_micros(300) * index).await;
            let (mut publisher, mut counted) = (gateway.connect(PING).await?, 0);
            while publisher.call(FIRST).await? == ":1" {
                counted += 1;
            }
            Ok::<u32, String>(counted)
        };
        let hear = async {
            pool.world.sleep(ms(50)).await;
            let (mut reply, mut heard) = (subscriber.call("UNSUBSCRIBE").await?, 0);
            while !reply.contains("unsubscribe") {
                heard += 1;
                reply = subscriber.whole_reply().await?;
            }
            subscriber.expect(PING).await.map(|()| heard)
        };
        let (counts, heard) = try_join(try_join_all((0..8).map(publish)), hear).await?;
        assert!(heard > 0);
        assert_eq!(heard, counts.iter().sum::<u32>());
        Ok(())
    });
}
