//! Faults for a pool on RDMA, under a load that is light enough for an emulated card.

use anyhow::{Result, ensure};
use fabric::rdma::CARD_VARIABLE;
use rustix::process::Signal;

use crate::Settings;
use crate::record::{Rule, now_ns};
use crate::run::Run;
use crate::verdict::Verdict;

/// What each worker must get done in each spell.
const CALLS: usize = 20;

pub fn is_named() -> bool {
    std::env::var_os(CARD_VARIABLE).is_some()
}

pub fn card(run: &mut Run, settings: &Settings) -> Result<()> {
    ensure!(is_named(), "name an RDMA card in {CARD_VARIABLE}, as `ibv_devices` lists it");
    let flags = format!("--depth 2 --timeout-ms 10000 --pause-us {}", settings.pause_us);
    let mut workers = run.start_many(2, &flags, CALLS)?;
    workers.extend(run.start_many(
        1,
        &format!("{flags} --gateways {}", run.pool.addresses("gateway")),
        CALLS,
    )?);
    let demand_service = |run: &mut Run, workers: &[u32], label: &str| {
        run.say(label);
        let from_ns = now_ns();
        workers.iter().try_for_each(|&id| run.wait_for_calls(id, CALLS))?;
        run.window(label, from_ns, Rule::Serve)?;
        run.pool.heal()?;
        run.pool.wait_until_healthy().map(drop)
    };

    let boxes = run.pool.names("box");
    let all = [boxes.clone(), run.pool.names("witness")].concat();
    let rounds = settings.rounds.unwrap_or(3) as usize;
    for round in 0..rounds {
        let (first, second) = (&boxes[round % 3], &boxes[(round + 1) % 3]);
        all.iter().try_for_each(|name| run.pool.signal(name, Signal::STOP))?;
        demand_service(run, &workers, "every box's process is stopped")?;

        let sleeper = run.start_many(1, &flags, CALLS)?[0];
        run.signal(&[sleeper], Signal::STOP)?;
        // This waits for sweeps, and those cannot end while the sleeper has a lease.
        run.pool.check()?;
        demand_service(run, &workers, "a worker is frozen, and revoked")?;
        run.signal(&[sleeper], Signal::CONT)?;
        run.wait_for_calls(sleeper, CALLS)?;
        run.stop(&[sleeper])?;
        let lost = run.record()?.counter("leases_lost", Some(&[sleeper]));
        run.verdicts.push(Verdict::new(
            "revocation",
            lost > 0,
            format!("the frozen worker lost {lost} leases"),
        ));

        run.pool.kill(&[first])?;
        demand_service(run, &workers, &format!("{first} is killed"))?;

        run.pool.kill(&[second])?;
        run.pool.wipe(second)?;
        run.kill(&workers[..1])?;
        workers[0] = run.start(&flags)?;
        demand_service(run, &workers, &format!("{second} loses its memory, and a worker is killed"))?;

        run.pool.kill(&all)?;
        run.pool.heal()?;
        run.say("all boxes have restarted");
        workers.iter().try_for_each(|&id| run.wait_for_calls(id, CALLS))?;
        run.pool.wait_until_healthy()?;
    }
    Ok(())
}
