//! `init`, and the parts of it that `up` shares.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use fabric::{BoxEntry, ConnectError, Host, PoolFile, TlsFiles};
use futures::future::try_join_all;
use mender::admin;

use super::names::parse_box;
use crate::options::{PoolPath, parse_seconds, progress};
use crate::say::say;

pub const BOXES_MIN: usize = 3;
/// The largest pool that has been tried. A map has room for a few more, so that a box can still be replaced.
pub const BOXES_MAX: usize = 96;
pub const CERTIFICATES: &str = "tls";
pub const WITNESS_ADVICE: &str = "this pool has too few boxes to witness each other, so a box that restarts while another is \
    out may wait for that one. On another machine, start `ppool box --size 1M`, and run `ppool add-box --witness HOST:PORT`";
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct InitArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// The boxes. One without a rack is a rack of its own. Leave them out if the pool file exists
    #[arg(value_name = "HOST:PORT[@RACK]", value_parser = parse_box)]
    boxes: Vec<BoxEntry>,
    /// A box of 1 MiB that holds no replicas, and tells whether another's disk is old. Pools of three or five boxes need one, and
    /// pools of four need two, each in a rack of its own
    #[arg(long = "witness", value_name = "HOST:PORT[@RACK]", value_parser = parse_box)]
    witnesses: Vec<BoxEntry>,
    /// Only write the pool file. Copy it out, start the boxes, then run `init` again
    // Gain, not measured: the command ends without waiting for the boxes, which need the file to start. Off, as the
    // pool is then not formatted. Use it for the first step on several machines. No journal entry; see
    // docs/operations.md.
    #[arg(long)]
    write_only: bool,
    /// Succeed, and format nothing, if a box already holds this pool's data. For scripts that run at every start
    #[arg(long, conflicts_with = "write_only")]
    unless_formatted: bool,
    /// Encrypt the links to the boxes, with certificates written to tls/ beside the pool file
    // Gain: nobody on the path can read keys and values. Off, because frames are signed without it, it needs
    // certificates, and it cost about 30% of the bare verbs' throughput before format 5
    // (journal/link-authentication.md). Turn it on unless you trust the network.
    #[arg(long)]
    tls: bool,
    /// Write in the pool file that its boxes may start as stand-ins, where a flush may not make bytes durable
    // Gain, not measured: no box needs its own --volatile. Off, because a power loss may wipe such boxes. Turn it on
    // for tests and benchmarks. No journal entry; see docs/rdma.md.
    #[arg(long)]
    volatile: bool,
    /// How many keys to size the index for at first; it grows by itself [default: one per 2 KiB of usable space]
    #[arg(long)]
    keys: Option<u64>,
    /// How long to wait for the boxes to start, and then again for them to be formatted
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse_seconds)]
    wait: Duration,
}

/// Writes the file of a new pool, and its certificates beside it.
pub fn write_pool_file(
    file: &PoolPath,
    boxes: Vec<BoxEntry>,
    witnesses: Vec<BoxEntry>,
    tls: bool,
    volatile: bool,
) -> Result<PoolFile> {
    let path = std::path::absolute(&file.path)?;
    let directory = path.parent().context("--pool must name a file")?;
    fabric::create_directory(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let mut pool = PoolFile { volatile, witnesses, ..PoolFile::generate(boxes) };
    if tls {
        let certificates = directory.join(CERTIFICATES);
        ensure!(
            std::fs::read_dir(&certificates).map_or(true, |mut files| files.next().is_none()),
            "{} may have the certificates of another pool; put the new pool's file in another directory, or move \
             them away if no pool uses them",
            certificates.display()
        );
        let hosts =
            pool.boxes.iter().chain(&pool.witnesses).filter_map(|entry| entry.address.rsplit_once(':'));
        let hosts: Vec<_> = hosts.map(|(host, _)| host.trim_matches(['[', ']']).to_owned()).collect();
        let TlsFiles { authority, certificate, key } = TlsFiles::generate(&certificates, &hosts)?;
        // Relative to the pool file, so that the two can be copied anywhere together.
        let near = |file: PathBuf| file.strip_prefix(directory).unwrap_or(&file).to_owned();
        pool.tls =
            Some(TlsFiles { authority: near(authority), certificate: near(certificate), key: near(key) });
    }
    pool.save(&path)?;
    file.load()
}

pub fn init(args: InitArgs) -> Result<()> {
    let path = args.pool.path.display();
    let pool = if args.pool.path.exists() {
        let pool = args.pool.load()?;
        ensure!(
            (args.boxes.is_empty() || args.boxes == pool.boxes)
                && (args.witnesses.is_empty() || args.witnesses == pool.witnesses)
                && (!args.tls || pool.tls.is_some()),
            "{path} describes another pool; name a new file with --pool, or grow that pool with add-box"
        );
        ensure!(
            !args.volatile || pool.volatile,
            "{path} exists, and --volatile is written only to a new pool file; put `volatile = true` at its top, or \
             give each box --volatile"
        );
        pool
    } else {
        let distinct: BTreeSet<_> = args.boxes.iter().map(|entry| &entry.address).collect();
        ensure!(
            distinct.len() == args.boxes.len() && (BOXES_MIN..=BOXES_MAX).contains(&distinct.len()),
            "name {BOXES_MIN} to {BOXES_MAX} different boxes: ppool init box1:7100 box2:7100 box3:7100"
        );
        let all: BTreeSet<_> = args.boxes.iter().chain(&args.witnesses).map(|entry| &entry.address).collect();
        ensure!(
            all.len() == args.boxes.len() + args.witnesses.len(),
            "each --witness must be a box of its own"
        );
        let pool = write_pool_file(&args.pool, args.boxes, args.witnesses, args.tls, args.volatile)?;
        say!("wrote {path}; copy it to each machine and start `ppool box` there")?;
        pool
    };
    if args.write_only {
        return Ok(());
    }
    let lacks_witnesses = args.pool.with_host(async |host, addresses| {
        let witnesses = pool.witnesses.iter().map(|entry| entry.address.clone());
        wait_for_boxes(&host, &Vec::from_iter(addresses.iter().cloned().chain(witnesses)), args.wait).await?;
        let format = async {
            if !admin::finish_init(&*host, addresses).await? {
                if args.unless_formatted && is_formatted(&host, addresses).await? {
                    return Ok(false);
                }
                admin::init(host.clone(), &pool.boxes, &pool.witnesses, args.keys).await?;
            }
            anyhow::Ok(true)
        };
        let late = "formatting did not end in time; see whether a box is frozen or its disk hangs, and run \
            `init` again, with a longer --wait if the boxes are only slow";
        if !host.timeout(args.wait, format).await.context(late)?? {
            return Ok(None);
        }
        Ok(Some(admin::status(host, addresses).await.is_ok_and(|status| status.lacks_witnesses)))
    })?;
    let Some(lacks_witnesses) = lacks_witnesses else { return Ok(say!("the pool is formatted already")?) };
    say!("formatted {} boxes; now start `ppool meta` and `ppool mender`", pool.boxes.len())?;
    if lacks_witnesses {
        say!("{WITNESS_ADVICE}")?;
    }
    Ok(())
}

/// A box serves no region of another pool, so whatever it holds is this one's.
async fn is_formatted(host: &Rc<dyn Host>, addresses: &[String]) -> Result<bool> {
    let greetings = try_join_all(addresses.iter().map(|address| admin::greeting_if_empty(&**host, address)));
    Ok(greetings.await?.iter().any(Option::is_none))
}

pub async fn wait_for_boxes(host: &Rc<dyn Host>, addresses: &[String], limit: Duration) -> Result<()> {
    let deadline = host.now() + limit;
    let mut next_complaint = host.now() + COMPLAINT_INTERVAL;
    let bar = progress(Some(addresses.len() as u64), "boxes running");
    for address in addresses {
        bar.tick();
        while let Err(error) = host.connect(address).await {
            if matches!(error, ConnectError::Rejected { .. }) || host.now() >= deadline {
                bail!("{error}; start it with this pool's file, and run the command again");
            }
            if host.now() >= next_complaint {
                bar.suspend(|| tracing::warn!("still waiting for a box to start: {error}"));
                next_complaint = host.now() + COMPLAINT_INTERVAL;
            }
            host.sleep(Duration::from_millis(20)).await;
        }
        bar.inc(1);
    }
    bar.finish_and_clear();
    Ok(())
}
