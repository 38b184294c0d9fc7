//! `salvage`: the operator accepts that some buckets or boxes are lost, and has their keys served again.

use std::process::ExitCode;
use std::rc::Rc;

use anyhow::{Result, ensure};
use client::internal::Rescued;
use fabric::Host;
use layout::Bucket;
use mender::admin;

use crate::options::PoolPath;
use crate::say::say;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolPath,
    /// As `ppool check` names them
    #[arg(value_name = "PARTITION:INDEX", value_parser = parse_bucket, required_unless_present_any = ["all", "lost"])]
    buckets: Vec<Bucket>,
    /// Walk the pool as `check` does, and take every bucket that is lost, and every collection that has lost parts
    // Gain, not measured: no bucket has to be named. No reason for the default is recorded. Use it when you accept the
    // loss of all that `check` lists. No journal entry covers the flag; docs/recovery.md does.
    #[arg(long, conflicts_with = "buckets")]
    all: bool,
    /// Give up this box, and serve the keys that then have one replica from that one. Those that have none are lost. May be repeated
    // Gain, not measured: keys that have lost two boxes serve again. Off, because the box may have their latest writes.
    // Name one only if its disk is gone for good (journal/bugs/keys-with-one-replica-stay-closed.md).
    #[arg(long, value_name = "ADDRESS", conflicts_with_all = ["buckets", "all"])]
    lost: Vec<String>,
    /// Their keys may go back to older values, vanish, or return after a delete
    // Gain, not measured: keys that answer CORRUPT serve again. Off, because that may break promises 1 and 2 for them.
    // Give it when `check` calls a bucket lost, and no box can bring it back (journal/salvage.md).
    #[arg(long)]
    accept_loss: bool,
}

fn parse_bucket(text: &str) -> Result<Bucket, &'static str> {
    let parse = |(partition, index): (&str, &str)| {
        Some(Bucket { partition: layout::PartitionId(partition.parse().ok()?), index: index.parse().ok()? })
    };
    text.split_once(':').and_then(parse).ok_or("name a bucket as `ppool check` does, such as 5:120")
}

const LOST_COST: &str = "\
The writes that only those boxes have are lost, also if they come back, and gets answer with what was before them. \
A transaction may be left in part. Keys that have no replica on any other box vanish. \
Start the boxes on their disks instead if you can: that loses nothing.";

/// Rescues the large collections that have lost parts, and names each. Returns whether it has looked at all, and none is left damaged.
pub async fn rescue_collections(host: Rc<dyn Host>, addresses: &[String]) -> Result<bool> {
    let (mut unsaid, mut are_all_rescued) = (None, true);
    let announce = |key: &[u8], outcome: Result<Rescued, client::Error>| {
        are_all_rescued &= outcome.is_ok();
        let fate = match outcome {
            Ok(Rescued { before, after }) => {
                format!("it had {before} elements and has {after}, of which some may be as they were earlier")
            }
            Err(error) => format!(
                "it stays damaged ({error}); salvage all lost buckets, stop its writers, and run this again"
            ),
        };
        unsaid =
            unsaid.take().or(say!("the collection \"{}\" has lost parts: {fate}", key.escape_ascii()).err());
    };
    if let Err(error) = admin::rescue_collections(host, addresses, announce).await {
        say!(
            "not all collections were looked at, for {error}. Do what `ppool status` advises. \
             Once all keys serve, run `ppool salvage --all --accept-loss`"
        )?;
        are_all_rescued = false;
    }
    unsaid.map_or(Ok(are_all_rescued), Err)
}

fn give_up(args: Args) -> Result<ExitCode> {
    ensure!(args.accept_loss, "{LOST_COST}\nTo go ahead, add --accept-loss.");
    args.pool.with_host(async |host, addresses| {
        let emptied = admin::give_up(host.clone(), addresses, &args.lost).await?;
        say!(
            "given up: {}. The keys serve in a moment, unless `ppool status` names a disk",
            args.lost.join(", ")
        )?;
        emptied.to_string().lines().try_for_each(|line| say!("{line}"))?;
        Ok(if rescue_collections(host, addresses).await? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    })
}

pub fn run(args: Args) -> Result<ExitCode> {
    if !args.lost.is_empty() {
        return give_up(args);
    }
    ensure!(
        args.accept_loss,
        "a salvage may lose acknowledged writes; see what `ppool check` says of each bucket, and add --accept-loss"
    );
    args.pool.operate(async |host, addresses| {
        let mut buckets = args.buckets.clone();
        let mut unlisted = 0;
        let mut salvaged = 0;
        let mut is_all_judged = true;
        if args.all {
            let report = admin::check(host.clone(), addresses).await?;
            buckets = report.lost_buckets.iter().map(admin::LostBucket::bucket).collect();
            unlisted = report.lost.unwrap_or(0) - buckets.len() as u64;
            is_all_judged = admin::status(host.clone(), addresses).await?.is_whole && report.has_read_all();
        }
        let mut unsaid = None;
        let announce = |lost: admin::LostBucket| {
            salvaged += 1;
            unsaid = unsaid.take().or(say!("salvaging {lost}").err());
        };
        admin::salvage(host.clone(), addresses, &buckets, announce).await?;
        unsaid.map_or(Ok(()), Err)?;
        say!("{salvaged} salvaged, {} not lost and left alone", buckets.len() - salvaged)?;
        if unlisted > 0 {
            say!("{unlisted} more are lost; run this again")?;
        }
        let are_all_rescued = rescue_collections(host, addresses).await?;
        ensure!(
            is_all_judged,
            "buckets that lack a box were not judged, and may be lost too; run this again once `ppool status` says healthy. \
             Keys that have lost two boxes for good need `ppool salvage --lost ADDRESS` first, and `ppool status` names those"
        );
        Ok(if unlisted > 0 || !are_all_rescued { ExitCode::FAILURE } else { ExitCode::SUCCESS })
    })
}
