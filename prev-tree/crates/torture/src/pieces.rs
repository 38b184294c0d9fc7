//! Values that change size in a nearly full pool. Many fit no hole, and lie in pieces.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use rustix::process::Signal;

use crate::Settings;
use crate::load::COLD_KEYS;
use crate::pool::until;
use crate::record::{Rule, now_ns};
use crate::run::Run;
use crate::verdict::Verdict;

#[derive(Clone, Copy, Debug)]
enum Blow {
    Kill,
    Wipe,
    Flip,
    Freeze,
    RollBack,
}

pub fn pieces(run: &mut Run, settings: &Settings) -> Result<()> {
    let filler = format!("--load resize --depth 8 --calls {}", 10 * COLD_KEYS);
    run.complete(&filler, "the pool is nearly full")?;
    let load = format!("--load resize --pause-us {}", 4 * settings.pause_us);
    let mut workers = run.start_many(2, &load, 100)?;
    workers.extend(run.start_many(
        1,
        &format!("{load} --gateways {}", run.pool.addresses("gateway")),
        100,
    )?);
    let (watch, began_ns) = (run.pool.watch_free_lists(run.pool.map()?.geometry), now_ns());
    sleep(Duration::from_secs(3));
    run.window("nearly full", began_ns, Rule::Calm)?;

    let blows = [Blow::Wipe, Blow::Flip, Blow::Kill, Blow::RollBack, Blow::Freeze];
    for blow in blows.into_iter().cycle().take(settings.rounds.unwrap_or(10) as usize) {
        let (name, from_ns) = (format!("box{}", run.random.random_range(0..3)), now_ns());
        let label = format!("{blow:?} {name}");
        run.say(&label);
        strike(run, blow, &name)?;
        sleep(Duration::from_millis(run.random.random_range(300..1500)));
        run.pool.heal()?;
        run.pool.wait_until_healthy()?;
        workers.iter().try_for_each(|&id| run.wait_for_calls(id, 100))?;
        run.window(&label, from_ns, Rule::ThirdOut)?;
    }
    run.window("pieces", began_ns, Rule::Steady)?;
    run.note_free_lists(watch)?;
    run.stop(&workers)?;

    let (live, capacity) = (run.pool.check()?["live_bytes"].as_u64(), run.pool.status()?.capacity_bytes);
    let (percent, scattered) =
        (100 * live.unwrap_or(0) / capacity, run.record()?.counter("scattered", Some(&workers)));
    let figures = format!("the pool was {percent}% full, and {scattered} copies were written in pieces");
    run.verdicts.push(Verdict::new("3 values in pieces", scattered > 0, figures));
    Ok(())
}

fn strike(run: &mut Run, blow: Blow, name: &str) -> Result<()> {
    let pool = &mut run.pool;
    match blow {
        Blow::Kill => pool.kill(&[name]),
        Blow::Freeze => pool.signal(name, Signal::STOP),
        Blow::Wipe => pool.kill(&[name]).and_then(|()| pool.wipe(name)),
        Blow::RollBack => {
            pool.take_image(name)?;
            sleep(Duration::from_millis(run.random.random_range(0..1500)));
            pool.kill(&[name]).and_then(|()| pool.roll_back(name))
        }
        Blow::Flip => {
            pool.flip_bytes(name, 1000, run.random.random())?;
            until("the damage has been repaired", || Ok((pool.damaged()? == Some(0)).then_some(())))
        }
    }
}
