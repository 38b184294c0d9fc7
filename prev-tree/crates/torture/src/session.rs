//! One scenario, from the start of its pool to the verdicts.

use std::fs::{self, File};

use anyhow::{Context, Result};

use crate::pool::{Pool, Shape};
use crate::run::Run;
use crate::verdict::{self, Verdict};
use crate::{Scenario, Settings, bank, card, chaos, collections, pieces, scenarios, word};

/// Runs a scenario, prints its verdicts, and says whether every promise was kept.
pub fn scenario(scenario: Scenario, seed: u64, settings: &Settings) -> Result<bool> {
    fs::create_dir_all(&settings.out).with_context(|| format!("cannot create {}", settings.out.display()))?;
    let prefix = format!("{}-{seed}-", word(scenario));
    let directory = tempfile::Builder::new().prefix(&prefix).tempdir_in(&settings.out)?.keep();
    println!("{}, seed {seed}, recorded in {}", word(scenario), directory.display());

    let plain = Shape {
        boxes: 3,
        box_mib: 32,
        gateways: 0,
        cluster: 0,
        menders: 1,
        proxies: false,
        is_lean: false,
        rebuild_after_s: 3600,
        etcd: None,
    };
    let (shape, script): (_, fn(&mut Run, &Settings) -> Result<()>) = match scenario {
        Scenario::Chaos => (chaos::shape(settings), chaos::chaos),
        Scenario::Sleepers => (Shape { proxies: true, ..plain }, scenarios::sleepers),
        Scenario::Massacre => (Shape { box_mib: 128, ..plain }, scenarios::massacre),
        Scenario::MetaDown => (plain, scenarios::meta_down),
        Scenario::TwoOut => (Shape { boxes: 5, proxies: true, ..plain }, scenarios::two_out),
        Scenario::Slow => (Shape { proxies: true, ..plain }, crate::slow::slow),
        Scenario::Race => (Shape { box_mib: 256, ..plain }, scenarios::race),
        Scenario::Relay => (Shape { box_mib: 256, ..plain }, scenarios::relay),
        Scenario::Deadlines => (Shape { gateways: 2, ..plain }, scenarios::deadlines),
        Scenario::Card => (Shape { gateways: 1, is_lean: true, ..plain }, card::card),
        Scenario::Bank => (Shape { boxes: 6, gateways: 2, ..plain }, bank::bank),
        Scenario::Collections => {
            (Shape { boxes: 4, box_mib: 256, gateways: 3, ..plain }, collections::collections)
        }
        Scenario::Pieces => (Shape { gateways: 1, menders: 2, ..plain }, pieces::pieces),
    };
    let regions = settings.regions.as_deref().or(testkit::roomy_tmpfs()).unwrap_or(&settings.out);
    let mut run =
        Run::new(Pool::start(&shape, settings.slowness, regions, &directory)?, seed, directory.clone())?;
    // A run that breaks off is still judged: its record may show why.
    let ending = script(&mut run, settings).and_then(|()| run.conclude());
    run.kill_workers();
    let mut verdicts = verdict::judge(&run.record()?, &settings.allowance);
    verdicts.append(&mut run.verdicts);
    verdicts.push(Verdict::new(
        "healed",
        ending.is_ok(),
        ending.unwrap_or_else(|error| format!("{error:#}")),
    ));
    verdict::print(&verdicts, &mut File::create(directory.join("verdicts.txt"))?)?;
    Ok(verdict::print(&verdicts, &mut std::io::stdout())?)
}
