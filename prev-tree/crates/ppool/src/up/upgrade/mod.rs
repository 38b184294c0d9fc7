//! Upgrades the pool in a directory of `up`.
//!
//! A new pool is made in a directory within, as `up` would make it, with the old one's id and [boxes](shape). It has a secret of its own,
//! so no program can reach it while it is partly filled. Once all keys have been compared, its files [take the old ones' place](switch).

mod shape;
mod switch;

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Args as _, FromArgMatches};
use fabric::{PoolFile, tcp};
use former::Header;
use indicatif::HumanBytes;
use tokio::time::sleep;

use self::shape::Shape;
use self::switch::{COMPARED, STAGE, Switch};
use super::directory::{self, Directory, STATE, State};
use super::plan::{self, Plan};
use super::supervisor::Supervisor;
use super::{Args, start};
use crate::transfer::{Options, Target, Transfer, former_header};

/// The keys of a pool that was full need not fit in a new one of the same size. Each further attempt has boxes a quarter larger.
const ATTEMPTS_MAX: u32 = 4;

pub fn has_made(path: &Path) -> bool {
    path.join(STATE).exists()
}

/// For `up`. It touches no directory that has nothing to upgrade.
pub fn upgrade_if_due(path: &Path) -> Result<()> {
    if has_made(path)
        && (Switch::of(path).has_left_files()? || regions_in(path)?.iter().any(|it| is_former(it)))
    {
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
    let switch = Switch::of(path);
    let Some(state) = directory.state()? else {
        return Ok(Some("`ppool up` had not finished this pool, so there is nothing to upgrade".into()));
    };
    // With those of boxes that have been drained.
    let own =
        Vec::from_iter((0..state.boxes).map(|index| directory.region(index)).filter(|it| is_former(it)));
    if switch.is_past_return() {
        if let Some(file) = regions_in(path)?.iter().find(|it| is_former(it) && switch.is_put_back(it)) {
            bail!(
                "an upgrade stopped while it moved its files, and the old pool may have served from {} since. To keep that \
                 pool, see that all its regions and its pool file are back in place, from your copy or from the files that \
                 end in .before-upgrade. Only then delete those and {STAGE}. To finish the upgrade with the keys that it \
                 copied, take the old regions away",
                file.display()
            );
        }
        switch.finish(&own)?;
        return Ok(Some("finished an upgrade that had compared all keys".into()));
    }
    switch.clear()?;
    let files = [regions_in(path)?, elsewhere.to_vec()].concat();
    let Some(format) = former_format(&files, &own)? else { return Ok(None) };
    tracing::info!(
        "upgrading the pool in {} from region format {format} to {}",
        path.display(),
        layout::FORMAT_VERSION
    );

    let unchanged = || format!("the pool in {} is not upgraded, and is as it was", path.display());
    let pool = directory.pool_file().load()?;
    let transfer = Transfer::survey(&files, &pool, options).with_context(unchanged)?;
    let mut members = regions_in(path)?;
    members.retain(|file| transfer.old.files().any(|it| it == file));
    let expired = fill_stage(&directory, &state, &pool, &transfer).inspect_err(|_| drop(switch.clear()));
    let expired = expired.with_context(unchanged)?;
    let stopped = "the upgrade has stopped while it moved its files; run it again";
    switch.finish(&[own, members].concat()).context(stopped)?;
    Ok(Some(transfer.summary(expired)))
}

fn is_former(file: &Path) -> bool {
    former_header(file).is_ok_and(|header| header.is_some())
}

fn regions_in(path: &Path) -> Result<Vec<PathBuf>> {
    Ok(switch::ending_in(path, "region")?.into_iter().filter(|file| file.is_file()).collect())
}

/// `None` if the pool has the present format. The old files of boxes that were added by hand may outlast an upgrade, but not
/// `up`'s `own`.
fn former_format(files: &[PathBuf], own: &[PathBuf]) -> Result<Option<u64>> {
    let (mut former, mut present) = (None, None);
    for file in files {
        match Header::of(file)?.map(|header| header.format) {
            Some(format) if former::FORMATS.contains(&format) => former = Some(format),
            // A box that is started without its file makes an empty one.
            Some(format) if format == u64::from(layout::FORMAT_VERSION) => {
                present = present.or(directory::has_label(&File::open(file)?)?.then_some(file));
            }
            Some(format) => return Err(membox::Error::OtherFormat(file.clone(), format).into()),
            None => {}
        }
    }
    match (former, present, own.first()) {
        (Some(format), Some(present), Some(own)) => bail!(
            "{} has format {format}, but {} has been upgraded; take away the regions of the pool that you do not want",
            own.display(),
            present.display()
        ),
        (_, Some(_), _) => Ok(None),
        (Some(format), None, _) => Ok(Some(format)),
        (None, None, _) => bail!(
            "no region in the directory holds data; run `ppool upgrade` with the old files of the boxes that were added by hand"
        ),
    }
}

/// Returns how many keys had expired.
fn fill_stage(directory: &Directory, state: &State, pool: &PoolFile, transfer: &Transfer) -> Result<u64> {
    let mut shape = Shape::of(&transfer.old, state, pool);
    let made_by = fs::metadata(directory.join(STATE))?;
    let mut attempts = 1;
    loop {
        let (needed, free) = (shape.bytes() + plan::SPARE_DISK_BYTES, directory.free_bytes()?);
        ensure!(
            needed <= free,
            "too little disk: the new regions need {} beside the old ones, and {} is free; make room, or move the \
             directory to a larger disk",
            HumanBytes(needed),
            HumanBytes(free)
        );
        let stage = Directory::lock(&directory.join(STAGE))?;
        // Also now, so that its user can remove it if this is killed.
        fs::create_dir(stage.join(directory::LOGS))?;
        hand_over(&stage, &made_by)?;
        match fill(&stage, &shape, pool, transfer) {
            Err(error) if attempts < ATTEMPTS_MAX && is_for_lack_of_room(&error) => {
                attempts += 1;
                shape.enlarge_by_a_quarter();
                tracing::warn!(
                    "the keys do not fit, so the new boxes get {} in all",
                    HumanBytes(shape.bytes())
                );
                Switch::of(&directory.join("")).clear()?;
            }
            outcome => {
                let expired = outcome?;
                hand_over(&stage, &made_by)?;
                stage.write_json(COMPARED, &transfer.keys)?;
                return Ok(expired);
            }
        }
    }
}

/// What root has made goes to the user who runs the pool.
fn hand_over(stage: &Directory, owned: &fs::Metadata) -> Result<()> {
    if rustix::process::geteuid().is_root() {
        for path in switch::list(&stage.join(""))?.into_iter().chain([stage.join("")]) {
            let given = lchown(&path, Some(owned.uid()), Some(owned.gid()));
            given.with_context(|| format!("cannot give {} to the pool's user", path.display()))?;
        }
    }
    Ok(())
}

fn is_for_lack_of_room(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(client::Error::Full | client::Error::Reclaiming))
}

fn fill(stage: &Directory, shape: &Shape, pool: &PoolFile, transfer: &Transfer) -> Result<u64> {
    // A new index has two buckets for each key, so this gives it the size of the old one.
    let flags = format!("up --keys {} --gateways 0", transfer.old.buckets() / 2);
    let command = Args::augment_args(clap::Command::new("up"));
    let args = &Args::from_arg_matches(&command.try_get_matches_from(flags.split(' '))?)?;
    stage.save_state(&shape.state)?;
    let supervisor = Supervisor::new(stage);
    let started = tcp::block_on(async {
        let mut plan = Plan::prepare(args, stage).await?;
        plan.pool.id.clone_from(&pool.id);
        for (entry, rack) in plan.pool.boxes.iter_mut().zip(&shape.racks) {
            entry.rack.clone_from(rack);
        }
        plan.pool.save(&stage.pool_file().path)?;
        tokio::select! {
            started = start(args, stage, &plan, &supervisor) => started,
            death = supervisor.failed_start(&plan) => Err(death),
            () = sleep(args.wait) => Err(anyhow!("the new pool did not serve within {:?}", args.wait)),
        }?;
        Ok(plan)
    });
    let expired = started.and_then(|plan| transfer.copy_and_compare(Target { file: &plan.pool, id: None }));
    supervisor.stop_all();
    expired
}
