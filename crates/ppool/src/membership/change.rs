//! `add-box`, `drain-box` and `replace-box`.
//!
//! The mender does the work, so a command may be interrupted, and run again to watch the rest.

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use fabric::{BoxEntry, Host, PoolFile};
use indicatif::HumanBytes;
use mender::admin::{self, BoxState, BoxStatus, Request, Status};

use super::names::{parse_box, same_box};
use super::witness;
use crate::options::{PoolPath, parse_seconds, progress};
use crate::say::say;

const POLL: Duration = Duration::from_millis(200);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    pool: PoolPath,
    /// Stop with an error when no replica has moved for this long. The mender goes on trying
    // The default outlasts the minute for which the mender waits for a box that is away.
    #[arg(long, value_name = "SECONDS", default_value = "90", value_parser = parse_seconds)]
    wait: Duration,
}

#[derive(clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    common: Common,
    /// A box that was started with this pool's file
    #[arg(value_name = "HOST:PORT[@RACK]", value_parser = parse_box)]
    new: BoxEntry,
    /// It holds no replicas, and only tells whether another box's disk is old. 1 MiB is enough
    #[arg(long)]
    witness: bool,
}

#[derive(clap::Args)]
pub struct DrainArgs {
    #[command(flatten)]
    common: Common,
    /// The box, as `status` names it
    #[arg(value_name = "HOST:PORT")]
    old: String,
    /// The box is down, and its disk is gone for good. A damaged bucket that needed it is then lost
    // Gain, not measured: a move that waits for this box's copy of a damaged bucket ends. Off, because the box may come
    // back with the only sound copy: giving it up unasked lost a bucket in 17 of a million seeds under the first
    // recovery design (journal/first-recovery.md). Give it only if the disk is gone for good.
    #[arg(long)]
    lost: bool,
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    #[command(flatten)]
    drain: DrainArgs,
    /// A box that was started with this pool's file
    #[arg(value_name = "NEW_HOST:PORT[@RACK]", value_parser = parse_box)]
    new: BoxEntry,
}

pub fn add(args: AddArgs) -> Result<()> {
    if args.witness {
        return witness::change(&args.common.pool, Some(args.new), None, args.common.wait);
    }
    change(&args.common, Some(args.new), None, false)
}

pub fn drain(args: DrainArgs) -> Result<()> {
    change(&args.common, None, Some(args.old), args.lost)
}

pub fn replace(args: ReplaceArgs) -> Result<()> {
    ensure!(
        args.drain.old != args.new.address,
        "a box that keeps its address needs no command: start it on its new disk, and the mender refills it"
    );
    change(&args.drain.common, Some(args.new), Some(args.drain.old), args.drain.lost)
}

fn change(common: &Common, new: Option<BoxEntry>, old: Option<String>, lost: bool) -> Result<()> {
    let file = &common.pool;
    if let Some(old) = &old
        && witness::is_witness_only(file, old)?
    {
        return witness::change(file, new, Some(old), common.wait);
    }
    file.operate(async |host, addresses| {
        let before = admin::status(host.clone(), addresses).await?;
        if before.boxes.iter().any(|entry| entry.state != BoxState::Up)
            && let Some(deadlock) = admin::deadlock(host.clone(), addresses).await
        {
            bail!("{deadlock}");
        }
        let mut old_in_file = Vec::new();
        if let Some(old) = &old {
            check_old(&host, &before, addresses, old, lost).await?;
            old_in_file = same_box(&host, old, &Vec::from_iter(addresses.iter().map(String::as_str))).await;
        }
        if let Some(new) = &new {
            let is_witness = before.witness_boxes.iter().any(|it| it.address == new.address);
            ensure!(!is_witness, "{} is in the pool as a witness-only box; drain it first", new.address);
            if find(&before, &new.address).is_none() {
                refuse_other_name(&host, &before, &new.address).await?;
                let request = Request::Add { address: new.address.clone(), rack: new.rack.clone() };
                admin::request(host.clone(), addresses, request).await?;
            }
            if !addresses.contains(&new.address) {
                edit_boxes(file, |boxes| boxes.push(new.clone()))?;
            }
        }
        if let Some(old) = old.clone().filter(|old| find(&before, old).is_some()) {
            admin::request(host.clone(), addresses, Request::Drain { address: old.clone() }).await?;
            if lost {
                admin::request(host.clone(), addresses, Request::WriteOff { address: old }).await?;
            }
        }
        let goal = Goal { joining: new.as_ref().map(|new| new.address.as_str()), leaving: old.as_deref() };
        follow_moves(&host, &file.load()?.addresses(), goal, common.wait).await?;
        if let Some(new) = new {
            say!("{} has its share of the replicas", new.address)?;
        }
        if let Some(old) = old {
            edit_boxes(file, |boxes| boxes.retain(|entry| !old_in_file.contains(&entry.address.as_str())))?;
            say!("{old} has left the pool and can be switched off")?;
        }
        say!("updated {}; copy it to the other machines when convenient", file.path.display())?;
        Ok(())
    })
}

fn find<'a>(status: &'a Status, address: &str) -> Option<&'a BoxStatus> {
    status.boxes.iter().find(|entry| entry.address == address)
}

fn members(status: &Status) -> Vec<&str> {
    status.boxes.iter().map(|entry| entry.address.as_str()).collect()
}

/// A box that only the pool file names has left since an earlier run of the command, or else the map has it under
/// another name. To take the second for the first would tell the operator to switch off a box that holds replicas.
async fn check_old(
    host: &Rc<dyn Host>,
    status: &Status,
    listed: &[String],
    old: &str,
    lost: bool,
) -> Result<()> {
    if let Some(entry) = find(status, old) {
        ensure!(!lost || entry.state == BoxState::Unreachable, "{old} is running; leave out --lost");
        return Ok(());
    }
    refuse_other_name(host, status, old).await?;
    ensure!(
        listed.iter().any(|name| name == old),
        "{old} is not in this pool; `ppool status` lists its boxes"
    );
    let mut unlisted = members(status);
    unlisted.retain(|member| !listed.iter().any(|name| name == member));
    ensure!(
        unlisted.is_empty(),
        "the map does not name {old}, but has {}, which the pool file lacks; if that is the same box, use the \
         map's name, and otherwise add it to the pool file",
        unlisted.join(" and ")
    );
    Ok(())
}

async fn refuse_other_name(host: &Rc<dyn Host>, status: &Status, address: &str) -> Result<()> {
    match same_box(host, address, &members(status)).await.first() {
        Some(name) => bail!("{address} is in the pool under the name {name}; use that name"),
        None => Ok(()),
    }
}

fn edit_boxes(file: &PoolPath, edit: impl FnOnce(&mut Vec<BoxEntry>)) -> Result<()> {
    let mut pool = PoolFile::load_as_written(&file.path)?;
    edit(&mut pool.boxes);
    Ok(pool.save(&file.path)?)
}

#[derive(Clone, Copy)]
struct Goal<'a> {
    joining: Option<&'a str>,
    leaving: Option<&'a str>,
}

impl Goal<'_> {
    fn is_reached(self, status: &Status) -> bool {
        // The mender plans no move to a box that is out, or for a partition that lacks one. So `moves_left` can be
        // zero although the new box has nothing yet.
        let has_share =
            |new| status.healthy && find(status, new).is_some_and(|entry| entry.state == BoxState::Up);
        status.moves_left == 0
            && self.joining.is_none_or(has_share)
            && self.leaving.is_none_or(|old| find(status, old).is_none())
    }

    /// The likely reason why nothing moves. The boxes do not show the mender's own reasons.
    fn obstacle(self, status: &Status) -> String {
        if status.boxes.iter().any(|entry| entry.state != BoxState::Up) {
            return "moves wait for boxes that do not serve; bring those back, or replace them".into();
        }
        let held = self.leaving.and_then(|old| find(status, old));
        let held =
            held.map(|entry| format!("{} still holds {} replicas, and ", entry.address, entry.replicas));
        let staying = status.boxes.iter().filter(|entry| !entry.draining);
        let least_free = HumanBytes(staying.map(|entry| entry.free_bytes).min().unwrap_or(0));
        format!(
            "{}every box serves. Either no mender is running (start one), or no box can take a replica: it needs \
             room, and a rack that the partition's other two do not use (add a box; the fullest has {least_free} free)",
            held.unwrap_or_default()
        )
    }
}

/// Progress is a new low in the work that is left, so a move that is tried again and again does not count.
async fn follow_moves(
    host: &Rc<dyn Host>,
    addresses: &[String],
    goal: Goal<'_>,
    wait: Duration,
) -> Result<()> {
    let bar = progress(Some(0), "replicas moved");
    let mut most_left = 0;
    let mut least_work = u32::MAX;
    let mut last_progress = Instant::now();
    let mut last_complaint = Instant::now();
    loop {
        let obstacle = match admin::status(host.clone(), addresses).await {
            Ok(status) if goal.is_reached(&status) => break,
            Ok(status) => {
                let work = status.moves_left + status.partitions_at_risk + 2 * status.partitions_down;
                // New work, as when a box dies, starts the count again. Its amount is bounded, so this ends.
                if work < least_work || status.moves_left > most_left {
                    least_work = work;
                    last_progress = Instant::now();
                }
                most_left = most_left.max(status.moves_left);
                bar.set_length(most_left.into());
                bar.set_position((most_left - status.moves_left).into());
                goal.obstacle(&status)
            }
            Err(error) => error.to_string(),
        };
        let stalled = last_progress.elapsed();
        if stalled > wait {
            bar.finish_and_clear();
            bail!(
                "no replica has moved for {stalled:.0?}: {obstacle}. Switch no box off. The request stands, so \
                 run this command again to follow it, with a longer --wait if single replicas are very large"
            );
        }
        if stalled.min(last_complaint.elapsed()) > COMPLAINT_INTERVAL {
            bar.suspend(|| tracing::warn!("no replica has moved for {stalled:.0?}: {obstacle}"));
            last_complaint = Instant::now();
        }
        host.sleep(POLL).await;
    }
    bar.finish_and_clear();
    Ok(())
}
