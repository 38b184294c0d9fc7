//! Transactions across tags: transfers between accounts, while those who coordinate them are killed and frozen.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::prelude::*;
use rustix::process::Signal;

use crate::Settings;
use crate::pool::until;
use crate::record::{Rule, Tally, now_ns};
use crate::run::Run;
use crate::verdict::Verdict;

const TELLERS: &str = "--load bank --servers 4 --depth 2 --pause-us 2000 --timeout-ms 10000";

fn entries_left(run: &Run) -> Result<u64> {
    until("`ppool check` counts what transactions have left", || {
        Ok(run.pool.check()?["transaction_entries"].as_u64())
    })
}

pub fn bank(run: &mut Run, settings: &Settings) -> Result<()> {
    let gateways = run.pool.names("gateway");
    let through_gateways = format!("{TELLERS} --gateways {}", run.pool.addresses("gateway"));
    let mut tellers = run.start_many(3, TELLERS, 200)?;
    let clients = run.start_many(1, &through_gateways, 200)?;
    let began_ns = now_ns();
    tellers.iter().try_for_each(|&id| run.wait_for_calls(id, 500))?;
    run.window("calm", began_ns, Rule::Calm)?;
    // A killed worker's last calls count as ended at its last sign of life, which must be after the calm.
    tellers.iter().try_for_each(|&id| run.wait_for_calls(id, 100))?;

    let rounds = settings.rounds.unwrap_or(40);
    for round in 0..rounds {
        let place = run.random.random_range(0..tellers.len());
        let gateway = gateways.choose(&mut run.random).context("the pool has no gateway")?.clone();
        match round % 5 {
            0 | 1 => {
                run.say("servers are killed");
                run.kill(&[tellers[place]])?;
                tellers[place] = run.start(TELLERS)?;
            }
            2 => {
                run.say(&format!("servers and {gateway} are frozen"));
                run.signal(&[tellers[place]], Signal::STOP)?;
                run.pool.signal(&gateway, Signal::STOP)?;
            }
            3 => {
                run.say(&format!("{gateway} is killed"));
                run.pool.kill(&[gateway])?;
            }
            _ => {
                let name = format!("box{}", run.random.random_range(0..run.pool.names("box").len()));
                run.say(&format!("{name} is killed"));
                run.pool.kill(&[name])?;
            }
        }
        sleep(Duration::from_millis(run.random.random_range(50..300)));
        run.signal(&tellers, Signal::CONT)?;
        run.pool.heal()?;
        run.pool.wait_until_healthy()?;
        tellers.iter().try_for_each(|&id| run.wait_for_calls(id, 100))?;
    }
    run.stop(&clients)?;
    run.window("bank", began_ns, Rule::Steady)?;

    // Nobody is left to meet what these leave, and the mender leaves it alone for some seconds.
    tellers.extend(run.start_many(2, "--load bank --servers 8 --depth 8 --timeout-ms 10000", 100)?);
    run.kill(&tellers)?;
    run.say("all servers are killed");
    let (left, killed) = (entries_left(run)?, Instant::now());
    until("the mender has tidied up", || Ok((entries_left(run)? == 0).then_some(())))?;
    let in_flight = Tally::of(run.record()?.history.calls.iter()).unknown;
    let figures = format!(
        "{rounds} faults cut {in_flight} calls short; the last left {left} entries that nobody met, and none after {:.1?}",
        killed.elapsed()
    );
    run.verdicts.push(Verdict::new("half-finished transactions", left > 0, figures));
    Ok(())
}
