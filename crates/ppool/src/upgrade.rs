//! `upgrade`: brings a stopped pool of a former format to the present one.

use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use client::{Condition, Server};
use futures::{Stream, TryStreamExt, stream};

use crate::options::{PoolPath, patiently};
use crate::say::say;
use crate::transfer::{Options, Transfer, former_header};
use crate::up;

const PROCEDURE: &str = "name the old region file of each box. Before that, stop all nodes, move those files aside, start the \
    boxes on new files, run `ppool init`, and start a meta and a mender; docs/operations.md has the steps";
const STOPPED: &str = "the upgrade has stopped, and can be run again; the old regions are as they were";
const KEYS_PER_PAGE: usize = 1000;
const DELETES_IN_FLIGHT: usize = 64;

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

/// The new pool has one more key for as long as this has not ended. So a second run can tell a pool that is in use from the work
/// of the first. It deletes that work, for the old pool may have served since.
fn into_running_pool(args: &Args) -> Result<String> {
    let pool = args.pool.load()?;
    ensure!(!args.regions.is_empty(), PROCEDURE);
    let transfer = Transfer::survey(&args.regions, &pool, &args.options).context("nothing was changed")?;
    let mark = format!("ppool-upgrade-{:016x}", transfer.old.id());
    let run = Bytes::from(format!("unfinished run {:016x}", rand::random::<u64>()));
    args.pool.with_server(async |server| {
        if patiently(|| server.get(&mark)).await?.is_none() {
            ensure!(
                pin!(keys(&server)).try_next().await?.is_none(),
                "the new pool has keys, so it has been upgraded or is in use, and nothing was changed; to begin again, \
                 start its boxes on new files"
            );
        }
        patiently(|| server.put(mark.clone(), run.clone())).await?;
        let delete = async |key: Bytes| match key == mark {
            true => Ok(()),
            false => patiently(|| server.delete(key.clone())).await.map(drop),
        };
        keys(&server).try_for_each_concurrent(DELETES_IN_FLIGHT, &delete).await.context(STOPPED)
    })?;
    let expired = transfer.copy_and_compare(&pool).context(STOPPED)?;
    let remove_mark = async |server: Server| {
        let overtaken = "another upgrade has begun meanwhile; let it end, and run only one at a time";
        let own = patiently(|| server.get(&mark)).await?.filter(|it| it.value == run).context(overtaken)?;
        patiently(|| server.delete_if(mark.clone(), Condition::At(own.version))).await?;
        ensure!(patiently(|| server.get(&mark)).await?.is_none(), overtaken);
        Ok(())
    };
    args.pool.with_server(remove_mark).context(STOPPED)?;
    Ok(transfer.summary(expired))
}

fn keys(server: &Server) -> impl Stream<Item = Result<Bytes, client::Error>> {
    let pages = stream::try_unfold(Some(0), move |cursor| async move {
        let Some(cursor) = cursor else { return Ok::<_, client::Error>(None) };
        let (next, keys) = patiently(|| server.scan(cursor, KEYS_PER_PAGE)).await?;
        Ok(Some((stream::iter(keys.into_iter().map(Ok)), (next != 0).then_some(next))))
    });
    pages.try_flatten()
}
