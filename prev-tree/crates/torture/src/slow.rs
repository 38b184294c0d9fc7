//! A box that is slow, and nodes that are far away. Calls may be refused meanwhile, but the pool must come to serve
//! while the slowness lasts.

use anyhow::Result;
use layout::{BoxId, Map};

use crate::Settings;
use crate::pool::until;
use crate::proxy::{Cut, Direction};
use crate::record::{Rule, now_ns};
use crate::run::Run;

/// Longer than a step, and shorter than the silence after which a box counts as out.
const SLOW_BOX_MS: u64 = 600;
const DISTANCE_MS: u64 = 30;

type Round = fn(&mut Run) -> Result<()>;

pub fn slow(run: &mut Run, settings: &Settings) -> Result<()> {
    let workers =
        run.start_many(2, &format!("--servers 2 --depth 4 --pause-us {}", settings.pause_us), 100)?;
    let rounds: [(_, Round); 2] =
        [("a slow box", restart_beside_slow_box), ("distant nodes", elect_from_afar)];
    for (label, round) in rounds {
        run.say(label);
        let (from_ns, distant) = (now_ns(), run.worker(workers[0])?.pid());
        slow_down(run, None, Some(distant), DISTANCE_MS);
        round(run)?;
        run.probe()?;
        let figures = format!("  a new server was served after {:.1} s", (now_ns() - from_ns) as f64 / 1e9);
        run.say(&figures);
        run.pool.heal()?;
        run.pool.wait_until_healthy()?;
        workers.iter().try_for_each(|&id| run.wait_for_calls(id, 100))?;
        run.window(label, from_ns, Rule::Excuse { worker: None })?;
    }
    Ok(())
}

fn slow_down(run: &Run, box_index: Option<usize>, pid: Option<u32>, lag_ms: u64) {
    let links = Cut { box_index, pid, direction: Direction::ToBox };
    run.pool.network.slow_down(links, std::time::Duration::from_millis(lag_ms));
}

fn await_map(run: &Run, what: &str, holds: impl Fn(&Map) -> bool) -> Result<Map> {
    until(what, || Ok(run.pool.map().ok().filter(&holds)))
}

fn restart_beside_slow_box(run: &mut Run) -> Result<()> {
    let boot = |map: &Map| map.member(BoxId(0)).map(|member| member.boot);
    let before = boot(&await_map(run, "the map is read", |_| true)?);
    slow_down(run, Some(2), None, SLOW_BOX_MS);
    run.pool.kill(&["box0"])?;
    run.pool.revive("box0")?;
    let is_back = |map: &Map| {
        let is_active = |(id, replica, _)| map.partition(id).membership.active().contains(replica);
        boot(map) != before && map.replicas_on(BoxId(0)).all(is_active)
    };
    await_map(run, "the restarted box is active", is_back).map(drop)
}

/// With a box out, each write raises the notches whose pages an election must turn.
fn elect_from_afar(run: &mut Run) -> Result<()> {
    run.pool.kill(&["box2", "mender0"])?;
    let before = await_map(run, "the map is read", |_| true)?.term;
    run.pool.revive("mender0")?;
    slow_down(run, None, Some(run.pool.pid("mender0")), DISTANCE_MS);
    await_map(run, "the distant mender is elected", |map| map.term > before).map(drop)
}
