//! A slow script is tried on its serving thread first. Those tries are part of its time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use fabric::wire::Verb;

use super::{Clocks, Scene, run_seed};
use crate::anatomy::Place;
use crate::machine::{Access, Observer, Weather};
use crate::pool::Pool;

const SEEDS: u64 = 4;
const STRUCK: &str = "slow scripts that met silent boxes";

fn pause_boxes(pool: &Pool, length: Duration) {
    pool.network.boxes.iter().for_each(|model| model.process().pause_until(pool.world.now() + length));
}

/// Stops all boxes as a gateway first swaps a head, which it does to close a slow script's key.
struct Trap {
    pool: Rc<Pool>,
    armed: Cell<bool>,
}

impl Observer for Trap {
    fn before(&self, access: &Access) -> bool {
        if let Verb::Cas { address, .. } = access.verb
            && access.sender.name.starts_with("gateway")
            && matches!(self.pool.anatomy(access.target).place(address), Place::Head { .. })
            && self.armed.take()
        {
            pause_boxes(&self.pool, self.pool.recipe.client.timeout * 2);
            self.pool.count(STRUCK, 1);
        }
        false
    }
}

async fn hold_up_twice(scene: Scene, commands: &[&str]) -> Result<(), String> {
    let (pool, timeout) = (&scene.pool, scene.pool.recipe.client.timeout);
    pool.network.set_weather(Weather::CALM);
    let mut client = scene.connect_to(0);
    pool.world.sleep(timeout * 3).await;
    client.pipeline(&["SET key 1".into()]).await;
    pool.world.sleep(timeout).await;

    pool.network.add_observer(Rc::new(Trap { pool: pool.clone(), armed: Cell::new(true) }));
    pause_boxes(pool, timeout / 2);
    let sent_at = pool.world.now();
    let replies = client.pipeline(&Vec::from_iter(commands.iter().map(|it| it.to_string()))).await;
    let took = pool.world.now() - sent_at;
    pool.world.sleep(timeout * 4).await;
    if took < timeout * 5 / 4 { Ok(()) } else { Err(format!("{replies:?} took {took:?} of {timeout:?}")) }
}

#[test]
fn a_slow_script_is_answered_within_one_timeout() {
    const SLOW: &str = "EVAL string.rep(1,2e6) 1 key";
    for commands in [&[SLOW][..], &[SLOW, "GET key"]] {
        let mut struck = 0;
        for seed in 0..SEEDS {
            let script = async move |scene| hold_up_twice(scene, commands).await;
            let verdict = run_seed(seed, 1, false, Clocks::True, script);
            assert_eq!(verdict.failure, None, "seed {seed}");
            struck += verdict.counts.get(STRUCK).unwrap_or(&0);
        }
        assert!(struck > 0, "the test has gone blunt");
    }
}
