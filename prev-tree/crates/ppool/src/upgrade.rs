//! `upgrade`: brings a stopped pool of a former format to the present one.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use client::Server;
use fabric::PoolFile;
use layout::{Map, PoolId};
use mender::admin;
use replica::board;

use crate::options::{PoolPath, patiently};
use crate::say::say;
use crate::transfer::{Options, Target, Transfer, former_header};
use crate::up;
use crate::upgrade_mark::Mark;

const PROCEDURE: &str = "name the old region file of each box. Before that, stop all nodes, move those files aside, start the \
    boxes on new files, run `ppool init`, and start a meta and a mender; docs/operations.md has the steps";
const IN_USE: &str = "the new pool has keys, so it has been upgraded or is in use, and nothing was changed; to begin again, \
    start its boxes on new files";
const STOPPED: &str = "the upgrade has stopped, and can be run again; the old regions are as they were";
const KEYS_PER_PAGE: usize = 1000;
/// A mender that has lost its boxes stands by for some seconds, and one with a catalog in etcd may first have to win that.
const OPENING_PATIENCE: Duration = Duration::from_secs(60);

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
/// of the first. It erases that work, for the old pool may have served since.
fn into_running_pool(args: &Args) -> Result<String> {
    let pool = args.pool.load()?;
    ensure!(!args.regions.is_empty(), PROCEDURE);
    let transfer = Transfer::survey(&args.regions, &pool, &args.options).context("nothing was changed")?;
    let finish =
        async |host, _: &[String]| Ok(admin::finish_renewal(host, &pool.boxes, &pool.witnesses).await?);
    args.pool.with_host(finish).context(STOPPED)?;
    let (mark, id) = loop {
        await_opening(&args.pool)?;
        let abandoned = match args.pool.with_server(async |server| begin(&server, &pool, &transfer).await)? {
            Begun::Marked(mark, id) => break (mark, id),
            Begun::Abandoned(map) => map,
        };
        tracing::info!("an earlier upgrade has not ended; formatting the new boxes again");
        let renew = async |host, _: &[String]| {
            Ok(admin::renew(host, &pool.boxes, &pool.witnesses, &abandoned).await?)
        };
        args.pool.with_host(renew).context(STOPPED)?;
    };
    let target = Target { file: &pool, id: Some(id) };
    let expired = transfer.copy_and_compare(target).context(STOPPED)?;
    target.serve(async |server| mark.remove(&server).await).context(STOPPED)?;
    Ok(transfer.summary(expired))
}

enum Begun {
    /// The pool has this run's mark, and no other key.
    Marked(Mark, PoolId),
    /// It had another run's, and will never be used.
    Abandoned(Box<Map>),
}

async fn begin(server: &Server, pool: &PoolFile, transfer: &Transfer) -> Result<Begun> {
    let mark = Mark::lock(server, transfer.old.id())?;
    loop {
        let Some(absence) = mark.absence(server).await? else {
            let map = Map::clone(&server.node().map());
            require_every_box(server, pool, &map).await.context("nothing was changed")?;
            if mark.abandon(server).await? {
                return Ok(Begun::Abandoned(map.into()));
            }
            continue;
        };
        if !is_empty(server, &mark).await? {
            // Those may be the keys of a run that has begun since.
            ensure!(mark.absence(server).await?.is_none(), IN_USE);
        } else if mark.put(server, absence).await.context(STOPPED)? {
            // An application may have begun between those two.
            if !is_empty(server, &mark).await? {
                mark.remove(server).await?;
                bail!(IN_USE);
            }
            return Ok(Begun::Marked(mark, server.node().geometry.pool()));
        }
    }
}

/// A box that is not formatted with the others would keep a label of the abandoned pool.
async fn require_every_box(server: &Server, pool: &PoolFile, map: &Map) -> Result<()> {
    let listed = || pool.boxes.iter().chain(&pool.witnesses).map(|entry| &entry.address);
    for (_, address) in map.addresses() {
        ensure!(listed().any(|it| it == address), "the pool file lacks the box at {address}; add it there");
    }
    for address in listed() {
        let answer = admin::greeting_if_empty(&*server.node().context.host, address).await;
        answer.with_context(|| format!("the box at {address} is out; start it"))?;
    }
    Ok(())
}

/// Boxes that this run or an earlier one has formatted are closed until a mender opens them. The caller says why if none does.
fn await_opening(pool: &PoolPath) -> Result<()> {
    pool.with_host(async |host, addresses| {
        let give_up_at = host.now() + OPENING_PATIENCE;
        while board::discover(&*host, addresses, Duration::from_secs(1)).await.is_err()
            && matches!(admin::greeting_if_empty(&*host, &addresses[0]).await, Ok(None))
            && host.now() < give_up_at
        {}
        Ok(())
    })
}

/// Whether it has no key but the mark.
async fn is_empty(server: &Server, mark: &Mark) -> Result<bool> {
    let mut cursor = 0;
    loop {
        let (next, keys) = patiently(|| server.scan(cursor, KEYS_PER_PAGE)).await?;
        if keys.iter().any(|key| *key != mark.key) {
            return Ok(false);
        } else if next == 0 {
            return Ok(true);
        }
        cursor = next;
    }
}
