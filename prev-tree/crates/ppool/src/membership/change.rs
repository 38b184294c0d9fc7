//! `add-box`, `drain-box` and `replace-box`.
//!
//! The mender does the work, so a command may be interrupted, and run again to watch the rest.

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use fabric::{BoxEntry, Host, PoolFile};
use indicatif::HumanBytes;
use mender::admin::{self, BoxState, BoxStatus, Request, Status, WitnessStatus};

use super::names::{parse_box, same_box};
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
    change(&args.common, Change { new: Some(args.new), is_witness: args.witness, ..Change::default() })
}

pub fn drain(args: DrainArgs) -> Result<()> {
    change(&args.common, Change { old: Some(args.old), is_lost: args.lost, ..Change::default() })
}

pub fn replace(args: ReplaceArgs) -> Result<()> {
    ensure!(
        args.drain.old != args.new.address,
        "a box that keeps its address needs no command: start it on its new disk, and the mender refills it"
    );
    let DrainArgs { common, old, lost } = args.drain;
    change(&common, Change { new: Some(args.new), old: Some(old), is_lost: lost, is_witness: false })
}

#[derive(Default)]
struct Change {
    new: Option<BoxEntry>,
    /// Otherwise `new` takes the role of `old`, or holds replicas.
    is_witness: bool,
    old: Option<String>,
    is_lost: bool,
}

/// Adds the new box before the old one leaves.
fn change(common: &Common, Change { new, mut is_witness, old, is_lost }: Change) -> Result<()> {
    let file = &common.pool;
    let listed = file.load()?;
    file.operate(async |host, addresses| {
        let before = admin::status(host.clone(), addresses).await?;
        if before.boxes.iter().any(|entry| entry.state != BoxState::Up)
            && let Some(deadlock) = admin::deadlock(host.clone(), addresses).await
        {
            bail!("{deadlock}");
        }
        if let Some(old) = &old {
            check_old(&host, &before, &listed, old, is_lost).await?;
            // If it has left at an earlier run of this command, the new one has its role.
            let mut both = [old].into_iter().chain(new.as_ref().map(|new| &new.address));
            is_witness = match both.find(|it| members(&before).contains(&it.as_str())) {
                Some(address) => find_witness(&before, address).is_some(),
                None => listed.witnesses.iter().any(|entry| entry.address == *old),
            };
        }
        if let Some(BoxEntry { address, rack }) = new.clone() {
            if !members(&before).contains(&address.as_str()) {
                refuse_other_name(&host, &before, &address).await?;
            }
            let request = match is_witness {
                true => Request::AddWitness { address, rack },
                false => Request::Add { address, rack },
            };
            admin::request(host.clone(), addresses, request).await?;
            list_boxes(file, &admin::status(host.clone(), addresses).await?)?;
        }
        if let Some(old) = &old {
            admin::request(host.clone(), addresses, Request::Drain { address: old.clone() }).await?;
            if is_lost {
                admin::request(host.clone(), addresses, Request::WriteOff { address: old.clone() }).await?;
            }
        }
        let joining = new.as_ref().map(|new| new.address.as_str());
        let goal = Goal { joining, leaving: old.as_deref(), is_witness };
        // The pool file may name no box but the one that leaves.
        let in_map = before.boxes.iter().map(|entry| entry.address.as_str());
        let in_map = Vec::from_iter(in_map.chain(joining.filter(|_| !is_witness)).map(String::from));
        let after = follow_moves(&host, &in_map, goal, common.wait).await?;
        list_boxes(file, &after)?;
        if let Some(new) = joining {
            match find_witness(&after, new) {
                Some(witness) => say!("{new} is a witness of {} boxes", witness.witness_of)?,
                None => say!("{new} has its share of the replicas")?,
            }
        }
        if let Some(old) = old {
            say!("{old} has left the pool and can be switched off")?;
        }
        say!("updated {}; copy it to the other machines when convenient", file.path.display())?;
        Ok(())
    })
}

fn find<'a>(status: &'a Status, address: &str) -> Option<&'a BoxStatus> {
    status.boxes.iter().find(|entry| entry.address == address)
}

fn find_witness<'a>(status: &'a Status, address: &str) -> Option<&'a WitnessStatus> {
    status.witness_boxes.iter().find(|entry| entry.address == address)
}

/// Of either role.
fn members(status: &Status) -> Vec<&str> {
    let witnesses = status.witness_boxes.iter().map(|entry| entry.address.as_str());
    status.boxes.iter().map(|entry| entry.address.as_str()).chain(witnesses).collect()
}

/// A box that only the pool file names has left since an earlier run of the command, or else the map has it under
/// another name. To take the second for the first would tell the operator to switch off a box that holds replicas.
async fn check_old(
    host: &Rc<dyn Host>,
    status: &Status,
    listed: &PoolFile,
    old: &str,
    lost: bool,
) -> Result<()> {
    if members(status).contains(&old) {
        let is_down = find(status, old).is_none_or(|entry| entry.state == BoxState::Unreachable);
        ensure!(!lost || is_down, "{old} is running; leave out --lost");
        return Ok(());
    }
    refuse_other_name(host, status, old).await?;
    let is_listed = |name: &str| listed.boxes.iter().chain(&listed.witnesses).any(|it| it.address == name);
    ensure!(is_listed(old), "{old} is not in this pool; `ppool status` lists its boxes");
    let mut unlisted = members(status);
    unlisted.retain(|member| !is_listed(member));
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

/// Writes both lists of the pool file from the map.
fn list_boxes(file: &PoolPath, status: &Status) -> Result<()> {
    let entry = |address: &str, rack: &str| BoxEntry { address: address.into(), rack: rack.into() };
    let mut pool = PoolFile::load_as_written(&file.path)?;
    pool.boxes = status.boxes.iter().map(|it| entry(&it.address, &it.rack)).collect();
    pool.witnesses = status.witness_boxes.iter().map(|it| entry(&it.address, &it.rack)).collect();
    Ok(pool.save(&file.path)?)
}

#[derive(Clone, Copy)]
struct Goal<'a> {
    joining: Option<&'a str>,
    leaving: Option<&'a str>,
    /// No replica moves then: only the boxes' lists of witnesses change.
    is_witness: bool,
}

impl Goal<'_> {
    fn is_reached(self, status: &Status) -> bool {
        if self.leaving.is_some_and(|old| members(status).contains(&old)) {
            return false;
        }
        if self.is_witness {
            return status.lists_to_change == 0
                && self.joining.is_none_or(|new| {
                    find_witness(status, new).is_some_and(|it| it.state == BoxState::Up && !it.draining)
                });
        }
        // The mender plans no move to a box that is out, or for a partition that lacks one. So `moves_left` can be
        // zero although the new box has nothing yet.
        let has_share = |new| {
            status.is_whole
                && find(status, new).is_some_and(|entry| entry.state == BoxState::Up && !entry.draining)
        };
        status.moves_left == 0 && self.joining.is_none_or(has_share)
    }

    /// The likely reason why nothing moves.
    fn obstacle(self, status: &Status) -> String {
        let is_emptied = |old| find(status, old).is_none_or(|entry| entry.replicas == 0);
        let is_awaited = |it: &&WitnessStatus| it.state != BoxState::Up && !it.draining;
        if self.leaving.is_some_and(|old| members(status).contains(&old) && is_emptied(old))
            && let Some(WitnessStatus { address, state, .. }) = status.witness_boxes.iter().find(is_awaited)
        {
            return format!(
                "the old box holds only notes, and the witness {address}, which would take them over, is {state}; start \
                 or drain that one, or see that a mender runs, which gives it up after --rebuild-after"
            );
        }
        if self.is_witness {
            return format!(
                "{} boxes have yet to change their witnesses, which takes a mender, most of the old ones, and the new ones",
                status.lists_to_change
            );
        }
        let reported =
            status.jobs.iter().filter(|job| job.replicas_at_damage > 0).find_map(|job| job.obstacle.as_ref());
        if let Some(obstacle) = reported {
            let is_down = self
                .leaving
                .and_then(|old| find(status, old))
                .is_some_and(|it| it.state == BoxState::Unreachable);
            let advice =
                if is_down { ". If the old box's disk is gone for good, say so with --lost" } else { "" };
            return format!("{obstacle}{advice}");
        }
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
) -> Result<Status> {
    let bar = progress(Some(0), "replicas moved");
    let mut most_left = 0;
    let mut least_work = u32::MAX;
    let mut last_progress = Instant::now();
    let mut last_complaint = Instant::now();
    let status = loop {
        let obstacle = match admin::status(host.clone(), addresses).await {
            Ok(status) if goal.is_reached(&status) => break status,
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
    };
    bar.finish_and_clear();
    Ok(status)
}
