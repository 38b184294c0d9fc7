//! `upgrade`: brings a stopped pool of a former format to the present one.

use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use client::{Condition, Server};
use futures::future::{ready, try_join_all};
use futures::{Stream, TryStreamExt, stream};

use crate::backup;
use crate::leases::{self, Leases};
use crate::options::{PoolPath, patiently};
use crate::say::say;
use crate::transfer::{Options, Transfer, former_header};
use crate::up;
use crate::upgrade_mark::Mark;

const PROCEDURE: &str = "name the old region file of each box. Before that, stop all nodes, move those files aside, start the \
    boxes on new files, run `ppool init`, and start a meta and a mender; docs/operations.md has the steps";
const IN_USE: &str = "the new pool has keys, so it has been upgraded or is in use, and nothing was changed; to begin again, \
    start its boxes on new files";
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
    let mark = args.pool.with_server(async |server| {
        let mark = Mark::lock(&server, transfer.old.id())?;
        leases::require_every_box(&server).await.context("nothing was changed")?;
        while !begin(&server, &mark, &transfer).await? {}
        Ok(mark)
    })?;
    let expired = transfer.copy_and_compare(&pool, Some(&mark)).context(STOPPED)?;
    args.pool.with_server(async |server| mark.remove(&server).await).context(STOPPED)?;
    Ok(transfer.summary(expired))
}

/// Takes the mark, and sees to it that the pool has no other key. Returns false if it must look again.
async fn begin(server: &Server, mark: &Mark, transfer: &Transfer) -> Result<bool> {
    let leases = Leases::of(server);
    if patiently(|| server.get(&mark.key)).await?.is_some() {
        let take_over = async {
            let is_own = mark.take(server, Condition::Present, leases).await.context(STOPPED)?;
            if is_own {
                empty(server, mark).await.context(STOPPED)?;
            }
            Ok(is_own)
        };
        return backup::keeping_room(server, transfer.old_level(server), take_over).await;
    }
    ensure!(is_empty(server, mark).await?, IN_USE);
    let is_own = mark.take(server, Condition::Absent, leases).await.context(STOPPED)?;
    // An application may have begun between those two.
    if is_own && !is_empty(server, mark).await? {
        mark.remove(server).await?;
        bail!(IN_USE);
    }
    Ok(is_own)
}

async fn is_empty(server: &Server, mark: &Mark) -> Result<bool> {
    pages(server).try_all(|keys| ready(keys.iter().all(|key| *key == mark.key))).await
}

/// Deletes all keys but the mark.
async fn empty(server: &Server, mark: &Mark) -> Result<()> {
    let mut pages = pin!(pages(server));
    while let Some(mut keys) = pages.try_next().await? {
        keys.retain(|key| *key != mark.key);
        for keys in keys.chunks(DELETES_IN_FLIGHT) {
            let items = try_join_all(keys.iter().map(|key| patiently(move || server.get(key)))).await?;
            mark.require_own(server).await?;
            let seen = keys.iter().zip(items).filter_map(|(key, item)| Some((key, item?.version)));
            let delete = |(key, at): (&Bytes, _)| {
                let key = key.clone();
                patiently(move || server.delete_if(key.clone(), Condition::At(at)))
            };
            try_join_all(seen.map(delete)).await?;
        }
    }
    Ok(())
}

fn pages(server: &Server) -> impl Stream<Item = Result<Vec<Bytes>>> {
    stream::try_unfold(Some(0), move |cursor| async move {
        let Some(cursor) = cursor else { return Ok(None) };
        let (next, keys) = patiently(|| server.scan(cursor, KEYS_PER_PAGE)).await?;
        Ok(Some((keys, (next != 0).then_some(next))))
    })
}
