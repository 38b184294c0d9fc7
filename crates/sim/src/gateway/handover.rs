//! A write whose home thread is late. The thread that handed it over must call it refused if, and only if, it is not applied.

use std::cell::Cell;
use std::rc::Rc;

use client::HashSlot;
use fabric::wire::Verb;

use super::{Client, Clocks, Scene, run_seed};
use crate::anatomy::Place;
use crate::machine::{Access, Observer, Process, Weather};
use crate::pool::Pool;

const THREADS: usize = 3;
const SEEDS: u64 = 8;
/// Enough that some have their home on another thread than the connection's.
const KEYS: usize = 6;
const IN_DOUBT: &str = "unknown writes that took effect";
const REFUSED: &str = "refused writes";

/// Once armed, stops the first of `homes` that swaps a head, for twice the timeout.
struct Trap {
    pool: Rc<Pool>,
    homes: Vec<Rc<Process>>,
    armed: Cell<bool>,
}

impl Observer for Trap {
    fn before(&self, access: &Access) -> bool {
        if let Verb::Cas { address, .. } = access.verb
            && self.homes.iter().any(|home| Rc::ptr_eq(home, access.sender))
            && matches!(self.pool.anatomy(access.target).place(address), Place::Head { .. })
            && self.armed.take()
        {
            access.sender.pause_until(self.pool.world.now() + self.pool.recipe.client.timeout * 2);
        }
        false
    }
}

async fn ask(client: &mut Client, command: String) -> Result<String, String> {
    client.pipeline(&[command]).await.pop().ok_or_else(|| "the connection broke".into())
}

async fn pause_homes(scene: Scene) -> Result<(), String> {
    let pool = &scene.pool;
    let rest = pool.recipe.client.timeout * 3;
    pool.network.set_weather(Weather::CALM);
    let homes = scene.threads.borrow()[1..THREADS].iter().map(|thread| thread.process.clone()).collect();
    let trap = Rc::new(Trap { pool: pool.clone(), homes, armed: Cell::new(false) });
    pool.network.add_observer(trap.clone());
    let mut client = scene.connect_to(0);
    pool.world.sleep(rest).await;
    for key in 0..KEYS {
        trap.armed.set(true);
        let reply = ask(&mut client, format!("SET key{key} new")).await?;
        trap.armed.set(false);
        pool.world.sleep(rest).await;
        let took_effect = ask(&mut client, format!("GET key{key}")).await? == "new";
        if took_effect && reply.starts_with("-UNKNOWN") {
            pool.count(IN_DOUBT, 1);
        } else if took_effect && reply != "+OK" {
            return Err(format!("the write of key{key} took effect, but its reply was {reply}"));
        }
    }
    Ok(())
}

/// That it ends unknown is a known issue. Only the home can learn what has become of its swap, and the answer is due
/// before it has time for that.
#[test]
fn a_write_whose_home_pauses_after_its_swap_is_not_refused() {
    let mut in_doubt = 0;
    for seed in 0..SEEDS {
        let verdict = run_seed(seed, THREADS, false, Clocks::True, pause_homes);
        assert_eq!(verdict.failure, None, "seed {seed}");
        in_doubt += verdict.counts.get(IN_DOUBT).unwrap_or(&0);
    }
    assert!(in_doubt > 0, "the test has gone blunt");
}

/// Holds up all `homes` for longer than the timeout, as other work would, once they have sent so many verbs.
struct Countdown {
    pool: Rc<Pool>,
    homes: Vec<Rc<Process>>,
    verbs_left: Cell<Option<usize>>,
}

impl Observer for Countdown {
    fn before(&self, access: &Access) -> bool {
        if self.homes.iter().any(|home| Rc::ptr_eq(home, access.sender))
            && let Some(verbs_left) = self.verbs_left.take()
        {
            self.verbs_left.set(verbs_left.checked_sub(1));
            let until = self.pool.world.now() + self.pool.recipe.client.timeout * 9 / 8;
            self.homes.iter().filter(|_| verbs_left == 0).for_each(|home| home.pause_until(until));
        }
        false
    }
}

/// A short timeout may end before a transaction that was cut short is out of the way.
async fn insist(client: &mut Client, command: String) -> Result<String, String> {
    for _ in 0..10 {
        let reply = ask(client, command.clone()).await?;
        if !reply.starts_with("-UNAVAILABLE") {
            return Ok(reply);
        }
    }
    Err(format!("`{command}` is refused again and again"))
}

/// One more than the length of the key's value. Unlike a read, an append builds on a swap that has reached the primary alone.
async fn probe(client: &mut Client, key: &str) -> Result<String, String> {
    let length = insist(client, format!("APPEND {key} +")).await?;
    if !length.starts_with("-UNKNOWN") {
        return Ok(length);
    }
    // That is a known issue with the shortest timeout. Another append settles it, and only the digits are counted.
    for _ in 0..10 {
        if insist(client, format!("APPEND {key} +")).await?.starts_with(':') {
            let value = insist(client, format!("GET {key}")).await?;
            return Ok(format!(":{}", value.trim_end_matches('+').len() + 1));
        }
    }
    Err("every append ends unknown".into())
}

/// Each kind of write is held up at one point after another. Nobody races for its keys, so a swap that is sent wins.
async fn hold_up_homes(scene: Scene) -> Result<(), String> {
    let pool = &scene.pool;
    let rest = pool.recipe.client.timeout * 2;
    pool.network.set_weather(Weather::CALM);
    let homes = scene.threads.borrow()[1..THREADS].iter().map(|thread| thread.process.clone()).collect();
    let countdown = Rc::new(Countdown { pool: pool.clone(), homes, verbs_left: Cell::new(None) });
    pool.network.add_observer(countdown.clone());
    let is_far = |key: &String| HashSlot::of(key.as_bytes()).index() > HashSlot::COUNT * 2 / 3;
    let keys = Vec::from_iter((0..).map(|number| format!("key{number}")).filter(is_far).take(2));
    let (key, other) = (&keys[0], &keys[1]);
    let mut client = scene.connect_to(0);
    pool.world.sleep(rest * 2).await;
    let set = format!("SET {key} 10");
    for command in
        [set, format!("INCR {key}"), format!("APPEND {key} 0"), format!("MSET {key} 10 {other} 10")]
    {
        for verbs in (0..).step_by(3) {
            insist(&mut client, format!("SET {key} 9")).await?;
            countdown.verbs_left.set(Some(verbs));
            let reply = ask(&mut client, command.clone()).await?;
            let was_held_up = countdown.verbs_left.take().is_none();
            pool.world.sleep(rest).await;
            let length = probe(&mut client, key).await?;
            let is_refused = reply.starts_with("-UNAVAILABLE");
            if length != if is_refused { ":2" } else { ":3" } {
                return Err(format!(
                    "after {verbs} verbs, `{command}` got {reply} and left the length {length}"
                ));
            }
            pool.count(REFUSED, is_refused.into());
            pool.count(IN_DOUBT, reply.starts_with("-UNKNOWN").into());
            if !was_held_up {
                break;
            }
        }
    }
    Ok(())
}

#[test]
fn a_write_whose_home_is_late_is_refused_unless_it_has_been_sent() {
    crate::scenarios::on_seeds(3, &|seed, traced| {
        let verdict = run_seed(seed, THREADS, traced, Clocks::True, hold_up_homes);
        let is_met = |count| verdict.counts.get(count).is_some_and(|&times| times > 0);
        assert!(
            verdict.failure.is_some() || (is_met(REFUSED) && is_met(IN_DOUBT)),
            "the test has gone blunt"
        );
        verdict
    });
}
