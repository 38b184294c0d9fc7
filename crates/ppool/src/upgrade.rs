//! `upgrade`: brings a stopped pool of a former format to the present one.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use client::Server;

use crate::backup;
use crate::options::{PoolPath, patiently};
use crate::say::say;
use crate::transfer::{Options, Transfer, former_header};
use crate::up;

const PROCEDURE: &str = "name the old region file of each box. Before that, stop all nodes, move those files aside, start the \
    boxes on new files, run `ppool init`, and start a meta and a mender; docs/operations.md has the steps";
const KEYS_PER_PAGE: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// The directory of a pool that `up` made [default: that of the pool file, if `up` made it]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    pool: PoolPath,
    /// The old region files. In a directory of `up`, only those of boxes that were added by hand and lie elsewhere
    #[arg(value_name = "REGION")]
    regions: Vec<PathBuf>,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<()> {
    for file in &args.regions {
        ensure!(
            former_header(file)?.is_some(),
            "{} is not a region file of format {} to {}; leave it out if its box has lost its disk",
            file.display(),
            former::FORMATS.start(),
            former::FORMATS.end()
        );
    }
    let beside = std::path::absolute(&args.pool.path)?.parent().map(Path::to_owned);
    let outcome = match args.dir.clone().or(beside.filter(|it| up::has_made(it))) {
        Some(directory) => up::upgrade(&directory, &args.regions, &args.options)?,
        None => Some(into_running_pool(&args)?),
    };
    say!("{}", outcome.unwrap_or(format!("the pool has region format {} already", layout::FORMAT_VERSION)))?;
    Ok(())
}

/// The new pool has one more key for as long as this has not ended. So a second run can tell its own work from a pool that is in
/// use, over which it must not write old values.
fn into_running_pool(args: &Args) -> Result<String> {
    let pool = args.pool.load()?;
    ensure!(!args.regions.is_empty(), PROCEDURE);
    let transfer = Transfer::survey(&args.regions, &pool, &args.options).context("nothing was changed")?;
    let mark = format!("ppool-upgrade-{:016x}", transfer.old.id());
    args.pool.with_server(async |server| {
        if patiently(|| server.get(&mark)).await?.is_none() {
            ensure!(
                is_empty(&server).await?,
                "the new pool has keys, so it has been upgraded or is in use, and nothing was changed; to begin again, \
                 start its boxes on new files"
            );
            patiently(|| server.put(mark.clone(), "unfinished")).await?;
        }
        // A partition fills before the next is begun, so the mender would see the need late.
        let (geometry, buckets) = (server.node().geometry, transfer.old.buckets().min(transfer.keys));
        let first_buckets = u64::from(geometry.partitions) * u64::from(geometry.buckets_per_partition);
        backup::await_level(&server, (buckets / first_buckets).checked_ilog2().unwrap_or(0) as u8).await;
        Ok(())
    })?;
    let stopped = "the upgrade has stopped, and can be run again; the old regions are as they were";
    let expired = transfer.copy_and_compare(&pool).context(stopped)?;
    args.pool
        .with_server(async |server| Ok(patiently(|| server.delete(mark.clone())).await?))
        .context(stopped)?;
    Ok(transfer.summary(expired))
}

async fn is_empty(server: &Server) -> Result<bool> {
    let mut cursor = 0;
    loop {
        let (next, keys) = patiently(|| server.scan(cursor, KEYS_PER_PAGE)).await?;
        if next == 0 || !keys.is_empty() {
            return Ok(keys.is_empty());
        }
        cursor = next;
    }
}
