//! Upgrades the pool in a directory of `up`.
//!
//! A new pool is made in a directory within, as `up` would make it, with the old one's id and ports. It has a secret of its own,
//! so no program can reach it while it is partly filled. Once all keys have been compared, its files are moved over the old ones.
//!
//! The move of the first region is the point of no return, for the former release's `up` does not start after that. A run that
//! finds it done moves the rest. Any other begins anew, since the old pool may have served meanwhile.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args as _, FromArgMatches};
use fabric::{PoolFile, tcp};
use former::Header;
use indicatif::HumanBytes;
use tokio::time::sleep;

use super::directory::{self, Directory, NODES, POOL, STATE, State};
use super::plan::{self, Plan};
use super::supervisor::Supervisor;
use super::{Args, start};
use crate::membership::BOXES_MIN;
use crate::transfer::{Options, Transfer, former_header};

/// Where the new pool is made.
const STAGE: &str = "upgrade-in-progress";
/// In the stage, once all keys have been compared.
const COMPARED: &str = "compared.json";
const FIRST_REGION: &str = "box0.region";
/// The keys of a pool that was full need not fit in a new one of the same size. Each further attempt has boxes a quarter larger.
const ATTEMPTS_MAX: u32 = 4;

pub fn has_made(path: &Path) -> bool {
    path.join(STATE).exists()
}

/// For `up`. It touches no directory that has nothing to upgrade.
pub fn upgrade_if_due(path: &Path) -> Result<()> {
    let is_former = |file: &PathBuf| former_header(file).is_ok_and(|header| header.is_some());
    if has_made(path) && (path.join(STAGE).exists() || regions_in(path)?.iter().any(is_former)) {
        upgrade(path, &[], &Options::default())?.inspect(|summary| tracing::info!("{summary}"));
    }
    Ok(())
}

/// Says what it has done, unless there was nothing to do. `elsewhere` are old regions that are not in the directory.
pub fn upgrade(path: &Path, elsewhere: &[PathBuf], options: &Options) -> Result<Option<String>> {
    ensure!(
        has_made(path),
        "`ppool up` has made no pool in {}; name its directory with --dir",
        path.display()
    );
    let directory = Directory::lock(path)?;
    let stage = directory.join(STAGE);
    if stage.join(COMPARED).exists() && !stage.join(FIRST_REGION).exists() {
        switch(&directory)?;
        return Ok(Some("finished an upgrade that had compared all keys".into()));
    }
    remove(&stage)?;
    let Some(state) = directory.state()? else {
        return Ok(Some("`ppool up` had not finished this pool, so there is nothing to upgrade".into()));
    };
    let Some(format) = former_format(&directory, &state)? else { return Ok(None) };
    tracing::info!(
        "upgrading the pool in {} from region format {format} to {}",
        path.display(),
        layout::FORMAT_VERSION
    );

    let unchanged = || format!("the pool in {} is not upgraded, and is as it was", path.display());
    let pool = directory.pool_file().load()?;
    let files = [regions_in(path)?, elsewhere.to_vec()].concat();
    let transfer = Transfer::survey(&files, &pool, options).with_context(unchanged)?;
    let expired = fill_stage(&directory, &state, &pool, &transfer).inspect_err(|_| drop(remove(&stage)));
    let expired = expired.with_context(unchanged)?;
    switch(&directory).context("the upgrade has stopped while it moved its files; run it again")?;
    Ok(Some(transfer.summary(expired)))
}

fn regions_in(path: &Path) -> Result<Vec<PathBuf>> {
    let files = files_in(path).with_context(|| format!("cannot list {}", path.display()))?;
    Ok(files.into_iter().filter(|file| file.extension() == Some("region".as_ref())).collect())
}

fn files_in(path: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let entries = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    Ok(entries.into_iter().filter(|path| path.is_file()).collect())
}

/// The mark goes first, so that what is left of a stage never passes for one whose move has begun.
fn remove(stage: &Path) -> Result<()> {
    let remove = || {
        if stage.join(COMPARED).exists() {
            fs::remove_file(stage.join(COMPARED))?;
            File::open(stage)?.sync_all()?;
        }
        if stage.exists() { fs::remove_dir_all(stage) } else { Ok(()) }
    };
    remove().with_context(|| format!("cannot remove {}", stage.display()))
}

/// `None` if the boxes of `up` have the present format.
fn former_format(directory: &Directory, state: &State) -> Result<Option<u64>> {
    let (mut former, mut present) = (None, None);
    for file in (0..state.boxes).map(|index| directory.region(index)) {
        match Header::of(&file)?.map(|header| header.format) {
            Some(format) if former::FORMATS.contains(&format) => former = Some((file, format)),
            // A box that is started without its file makes an empty one.
            Some(format) if format == u64::from(layout::FORMAT_VERSION) => {
                present = present.or(directory::has_label(&File::open(&file)?)?.then_some(file));
            }
            Some(format) => return Err(membox::Error::OtherFormat(file, format).into()),
            None => {}
        }
    }
    match (former, present) {
        (Some((former, format)), Some(present)) => Err(anyhow!(
            "{} has format {format}, but {} has been upgraded; take away the regions of the pool that you do not want",
            former.display(),
            present.display()
        )),
        (former, _) => Ok(former.map(|(_, format)| format)),
    }
}

/// Returns how many keys had expired.
fn fill_stage(directory: &Directory, state: &State, pool: &PoolFile, transfer: &Transfer) -> Result<u64> {
    let boxes = pool.boxes.len().max(BOXES_MIN);
    let racks = BTreeSet::from_iter(pool.boxes.iter().map(|entry| &entry.rack)).len().max(3);
    let mut box_bytes = state.box_size_bytes;
    let mut attempts = 1;
    loop {
        let (needed, free) = (box_bytes * boxes as u64 + plan::SPARE_DISK_BYTES, directory.free_bytes()?);
        ensure!(
            needed <= free,
            "too little disk: the new regions need {} beside the old ones, and {} is free; make room, or move the \
             directory to a larger disk",
            HumanBytes(needed),
            HumanBytes(free)
        );
        // A new index has two buckets for each key, so this gives it the size of the old one.
        let keys = transfer.old.buckets() / 2;
        let flags =
            format!("up --boxes {boxes} --racks {racks} --box-size {box_bytes} --keys {keys} --gateways 0");
        let command = Args::augment_args(clap::Command::new("up"));
        let args = Args::from_arg_matches(&command.try_get_matches_from(flags.split(' '))?)?;
        match fill(&Directory::lock(&directory.join(STAGE))?, &args, state, pool, transfer) {
            Err(error) if attempts < ATTEMPTS_MAX && is_for_lack_of_room(&error) => {
                (box_bytes, attempts) = ((box_bytes / 4 * 5).next_multiple_of(1 << 20), attempts + 1);
                tracing::warn!(
                    "the keys do not fit, so the new pool gets boxes of {}",
                    HumanBytes(box_bytes)
                );
                remove(&directory.join(STAGE))?;
            }
            outcome => return outcome,
        }
    }
}

fn is_for_lack_of_room(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(client::Error::Full | client::Error::Reclaiming))
}

fn fill(stage: &Directory, args: &Args, old: &State, pool: &PoolFile, transfer: &Transfer) -> Result<u64> {
    stage.save_state(&State { ports: old.ports.clone(), ..plan::fresh(args, stage)? })?;
    let supervisor = Supervisor::new(stage);
    let started = tcp::block_on(async {
        let mut plan = Plan::prepare(args, stage).await?;
        plan.pool.id.clone_from(&pool.id);
        plan.pool.save(&stage.pool_file().path)?;
        tokio::select! {
            started = start(args, stage, &plan, &supervisor) => started,
            death = supervisor.first_death() => Err(death),
            () = sleep(args.wait) => Err(anyhow!("the new pool did not serve within {:?}", args.wait)),
        }?;
        Ok(plan)
    });
    let expired = started.and_then(|plan| transfer.copy_and_compare(&plan.pool));
    supervisor.stop_all();
    let expired = expired?;
    stage.write_json(COMPARED, &transfer.keys)?;
    Ok(expired)
}

/// It may be run again from any point. Each step is durable before the next, so that also holds after a power loss.
fn switch(directory: &Directory) -> Result<()> {
    let stage = directory.join(STAGE);
    let move_out = |file: &Path| {
        fs::rename(file, directory.join("").join(file.file_name().unwrap_or_default()))?;
        File::open(directory.join(""))?.sync_all()?;
        File::open(&stage)?.sync_all()
    };
    let stays = |file: &PathBuf| [POOL, STATE, NODES, COMPARED].iter().any(|name| file.ends_with(name));
    let mut files = Vec::from_iter(files_in(&stage)?.into_iter().filter(|file| !stays(file)));
    files.sort_by_key(|file| !file.ends_with(FIRST_REGION));
    // The stage itself must outlast a power loss that the first move does.
    File::open(directory.join(""))?.sync_all()?;
    files.iter().try_for_each(|file| move_out(file))?;

    if stage.join(STATE).exists() {
        let path = directory.pool_file().path;
        let old = PoolFile::load_as_written(&path)?;
        let PoolFile { secret, former_secret, tls, volatile, .. } = old.clone();
        let new = PoolFile { secret, former_secret, tls, volatile, ..PoolFile::load(&stage.join(POOL))? };
        if new != old {
            new.save(&path)?;
        }
        // No new region has replaced those of boxes that had been drained.
        for file in (0..directory.state()?.map_or(0, |old| old.boxes)).map(|index| directory.region(index)) {
            if former_header(&file)?.is_some() {
                fs::remove_file(file)?;
            }
        }
        move_out(&stage.join(STATE))?;
    }
    remove(&stage)
}
