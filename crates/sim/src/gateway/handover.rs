//! A write whose home thread stops just after its swap. The thread that handed it over must not call it refused.

use std::cell::Cell;
use std::rc::Rc;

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
