//! `ppool-torture`: a real pool under load and faults, and its record held against each promise.
//!
//! Workers are processes that write down every call before they send it ([`worker`], [`record`]). A scenario
//! hurts the pool and writes down what the promises demand meanwhile ([`chaos`], [`scenarios`]). The verdicts
//! are then drawn from those files ([`verdict`]). TESTING.md is the guide.

mod bank;
mod card;
mod chaos;
mod cluster;
mod collections;
mod flawless;
mod free_list;
mod load;
mod members;
mod order;
mod pieces;
mod pool;
mod proxy;
mod record;
mod run;
mod scenarios;
mod session;
mod slow;
mod verdict;
mod worker;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use tracing_subscriber::EnvFilter;

use crate::record::Record;

/// The workers are compute servers, and run on the same allocator as a gateway.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Run a pool under load and faults, and check what its clients saw against each promise.
///
/// The pool is made of the `ppool` binary beside this one, or of the one that PPOOL_BINARY names.
#[derive(Parser)]
#[command(name = "ppool-torture", version, args_conflicts_with_subcommands = true)]
struct Args {
    #[command(subcommand)]
    half: Option<Half>,
    #[command(flatten)]
    settings: Settings,
}

/// For pools on other machines, where something else makes the faults.
#[derive(clap::Subcommand)]
enum Half {
    /// Put load on a running pool, and record every call
    Work(worker::Args),
    /// Read back every key that some records name, into one more record
    Audit(worker::AuditArgs),
    /// Check records together; exit with 1 if a promise was broken
    Judge {
        #[arg(required = true)]
        records: Vec<PathBuf>,
        #[command(flatten)]
        allowance: verdict::Allowance,
    },
}

#[derive(clap::Args)]
struct Settings {
    /// What to run [default: all]
    scenarios: Vec<Scenario>,
    /// Chooses the faults and the calls, but not their timing [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Rounds of faults in `chaos` and `relay`, of killing in `massacre`, and of seats in `race` [default: 24, 10, 20]
    #[arg(long)]
    rounds: Option<u32>,
    /// Limit `chaos` to these faults
    #[arg(long, value_delimiter = ',')]
    faults: Vec<chaos::Fault>,
    /// In `chaos`, run two menders on this etcd, in place of one with its own catalog
    // Gain, not measured: the run covers a standby's take-over. Off, as it needs a running etcd. Use it after a change
    // to who leads. journal/earlier-test-runs.md has such runs.
    #[arg(long, value_name = "URL", required_if_eq("faults", "take-over"))]
    etcd: Option<String>,
    /// In `chaos`, add a second mender, three gateways with --cluster, their clients, and crowds on a few hot keys
    // Gain, not measured: the run covers cluster mode, hot keys and shared mending. No reason for the default is
    // recorded. Use it after a change to those. journal/earlier-test-runs.md has such runs.
    #[arg(long)]
    homes: bool,
    /// Boxes in `chaos`
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..=24))]
    boxes: u16,
    /// In `chaos`, each caller's mean pause between calls
    #[arg(long, default_value_t = 2000)]
    pause_us: u64,
    #[command(flatten)]
    slowness: proxy::Slowness,
    /// Each scenario leaves a directory here, with its records and the nodes' logs
    #[arg(long, default_value = "torture")]
    out: PathBuf,
    /// Where the regions go for the length of a run [default: /dev/shm if it has room, else --out]
    #[arg(long)]
    regions: Option<PathBuf>,
    #[command(flatten)]
    allowance: verdict::Allowance,
}

#[derive(Clone, Copy, ValueEnum)]
enum Scenario {
    /// Every kind of call, while nodes are killed, frozen, cut off, wiped, rolled back and damaged
    Chaos,
    /// A reader and a writer are frozen while the whole pool is reused, then woken
    Sleepers,
    /// 100 servers are killed at once in mid-write, again and again
    Massacre,
    /// Meta is down under load until the free list runs out, and comes back
    MetaDown,
    /// Two boxes of five are out
    TwoOut,
    /// 300 servers race for one seat, one value and one counter
    Race,
    /// 150 servers combine their increments of one counter, while they and the boxes are killed and frozen
    Relay,
    /// Seats are held until deadlines that pass during the call, while gateways are frozen again and again
    Deadlines,
    /// Money moves between accounts of different tags, while servers, gateways and boxes are killed and frozen
    Bank,
    /// Elements pass through a long queue and a waiting room, while gateways, boxes and the mender are killed
    Collections,
    /// Values change size in a nearly full pool, and so lie in pieces, while boxes are lost and damaged
    Pieces,
    /// A box restarts beside one that is slow, and a mender is elected from far away
    Slow,
    /// Over the RDMA card that PPOOL_RDMA names: boxes are stopped, killed and wiped, and a worker is revoked
    Card,
}

fn main() -> ExitCode {
    // A worker that limped on without one of its tasks would hide the panic.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    let filter = EnvFilter::try_from_env("PPOOL_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).with_ansi(false).init();
    pool::end_with_supervisor();

    run(Args::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn run(args: Args) -> Result<ExitCode> {
    let mut kept = true;
    match args.half {
        Some(Half::Work(args)) => worker::work(&args)?,
        Some(Half::Audit(args)) => worker::audit(&args)?,
        Some(Half::Judge { records, allowance }) => {
            kept = verdict::print(
                &verdict::judge(&Record::load(&records)?, &allowance),
                &mut std::io::stdout(),
            )?;
        }
        None => {
            let ppool = testkit::ppool_path();
            ensure!(
                ppool.is_file(),
                "there is no {}; build it with `cargo build --release`, or name another in PPOOL_BINARY",
                ppool.display()
            );
            pool::catch_interrupts();
            let settings = &args.settings;
            let seed = settings.seed.unwrap_or_else(|| rand::random::<u32>().into());
            let all = settings.scenarios.is_empty();
            for &scenario in if all { Scenario::value_variants() } else { &settings.scenarios } {
                if all && matches!(scenario, Scenario::Card) && !card::is_named() {
                    continue;
                }
                kept &= session::scenario(scenario, seed, settings)?;
            }
        }
    }
    Ok(if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The word for `value` on the command line.
fn word(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no variant is hidden").get_name().into()
}
