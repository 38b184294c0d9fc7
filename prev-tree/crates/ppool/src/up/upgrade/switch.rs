//! Puts the files of the new pool in the place of the old pool's. It may be killed at any step, and either release run next.
//!
//! First the pool file and each old region are **retired** under another name, so that no node starts. A region's own name
//! becomes a link that leads nowhere, for a box would make an empty region under a vacant one.
//!
//! The move of the first new region is the point of no return. Until then the old pool may have served again, so the next run
//! puts its files back, and copies anew. From then on it cannot have, so the next run moves the rest.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fabric::PoolFile;

use crate::up::directory::{NODES, POOL, STATE};

/// Where the new pool is made.
pub const STAGE: &str = "upgrade-in-progress";
/// In the stage, once all keys have been compared.
pub const COMPARED: &str = "compared.json";
const FIRST_REGION: &str = "box0.region";
/// Ends the second name of a retired file.
const RETIRED: &str = "before-upgrade";
/// Where its own name leads meanwhile.
const NOWHERE: &str = "an-upgrade-has-stopped/run-it-again";

pub struct Switch<'a> {
    directory: &'a Path,
    /// Follows each step, so that a power loss keeps their order.
    sync: &'a dyn Fn(&Path) -> io::Result<()>,
}

impl<'a> Switch<'a> {
    pub fn of(directory: &'a Path) -> Switch<'a> {
        Switch { directory, sync: &|path| File::open(path)?.sync_all() }
    }

    fn stage(&self) -> PathBuf {
        self.directory.join(STAGE)
    }

    pub fn has_left_files(&self) -> Result<bool> {
        Ok(self.stage().exists() || !ending_in(self.directory, RETIRED)?.is_empty())
    }

    pub fn is_past_return(&self) -> bool {
        self.stage().join(COMPARED).exists() && !self.stage().join(FIRST_REGION).exists()
    }

    /// Whether somebody has put this old region back by hand after the point of no return, so that it may have served.
    pub fn is_put_back(&self, old_region: &Path) -> bool {
        self.stage().join(STATE).exists()
            && (self.directory.join(POOL).exists()
                || retired(old_region).exists()
                || old_region.ends_with(FIRST_REGION))
    }

    /// `old_regions` are those in the directory that are not yet retired. They are gone afterwards.
    pub fn finish(&self, old_regions: &[PathBuf]) -> Result<()> {
        let (stage, pool_file) = (self.stage(), self.directory.join(POOL));
        if stage.join(STATE).exists() {
            if pool_file.exists() {
                fs::rename(&pool_file, retired(&pool_file))?;
                (self.sync)(self.directory)?;
            }
            for file in old_regions.iter().filter(|file| file.is_file()) {
                self.retire(file).with_context(|| format!("cannot move {} aside", file.display()))?;
            }
            let stays = |file: &Path| [POOL, STATE, NODES, COMPARED].iter().any(|name| file.ends_with(name));
            let mut files = Vec::from_iter(list(&stage)?.into_iter().filter(|it| it.is_file() && !stays(it)));
            files.sort_by_key(|file| !file.ends_with(FIRST_REGION));
            files.iter().try_for_each(|file| self.move_in(file))?;

            for file in ending_in(self.directory, RETIRED)? {
                if file != retired(&pool_file) {
                    self.discard(&file)?;
                }
            }
            list_new_boxes(&retired(&pool_file), &stage.join(POOL))?;
            self.move_in(&stage.join(STATE))?;
        }
        self.clear()
    }

    /// Puts back what is retired, and removes the stage.
    pub fn clear(&self) -> Result<()> {
        let mut files = ending_in(self.directory, RETIRED)?;
        files.sort_by_key(|file| file.with_extension("").ends_with(POOL));
        files.iter().try_for_each(|file| self.put_back(file))?;
        self.remove_stage().with_context(|| format!("cannot remove {}", self.stage().display()))
    }

    fn retire(&self, file: &Path) -> io::Result<()> {
        let link = self.stage().join("link");
        if !retired(file).exists() {
            fs::hard_link(file, retired(file))?;
        }
        if !link.is_symlink() {
            symlink(NOWHERE, &link)?;
        }
        (self.sync)(self.directory)?;
        fs::rename(link, file)?;
        (self.sync)(self.directory)
    }

    fn put_back(&self, retired: &Path) -> Result<()> {
        let file = retired.with_extension("");
        if file.exists() {
            ensure!(
                file.metadata()?.ino() == retired.metadata()?.ino(),
                "an upgrade that stopped has left {}, but there is another {} now; take away the one that you do not want",
                retired.display(),
                file.display()
            );
            fs::remove_file(retired)?;
        } else {
            fs::rename(retired, file)?;
        }
        Ok((self.sync)(self.directory)?)
    }

    fn discard(&self, retired: &Path) -> io::Result<()> {
        let file = retired.with_extension("");
        if file.is_symlink() {
            fs::remove_file(file)?;
            (self.sync)(self.directory)?;
        }
        fs::remove_file(retired)?;
        (self.sync)(self.directory)
    }

    fn move_in(&self, file: &Path) -> io::Result<()> {
        fs::rename(file, self.directory.join(file.file_name().unwrap_or_default()))?;
        (self.sync)(self.directory)?;
        (self.sync)(&self.stage())
    }

    /// The mark goes first, so that what is left of a stage never passes for one whose move has begun.
    fn remove_stage(&self) -> io::Result<()> {
        let stage = self.stage();
        if stage.join(COMPARED).exists() {
            fs::remove_file(stage.join(COMPARED))?;
            (self.sync)(&stage)?;
        }
        if stage.exists() { fs::remove_dir_all(stage) } else { Ok(()) }
    }
}

fn retired(file: &Path) -> PathBuf {
    file.with_added_extension(RETIRED)
}

fn list_new_boxes(pool_file: &Path, staged: &Path) -> Result<()> {
    let old = PoolFile::load_as_written(pool_file)?;
    let PoolFile { boxes, witnesses, .. } = PoolFile::load(staged)?;
    let new = PoolFile { boxes, witnesses, ..old.clone() };
    if new != old {
        new.save(pool_file)?;
    }
    Ok(())
}

pub fn list(directory: &Path) -> Result<BTreeSet<PathBuf>> {
    let files = fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    files.with_context(|| format!("cannot list {}", directory.display()))
}

pub fn ending_in(directory: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    Ok(list(directory)?.into_iter().filter(|file| file.extension() == Some(extension.as_ref())).collect())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeMap;

    use fabric::BoxEntry;

    use super::*;

    /// The first has been drained, and the last was added by hand.
    const OLD: [&str; 4] = ["box0.region", "box1.region", "box2.region", "added.region"];
    const NEW: [&str; 6] =
        ["box0.region", "box1.region", "box2.region", "witness0.region", "catalog.redb", STATE];

    fn lay_out(directory: &Path, names: &[&str], text: &str) {
        fs::create_dir_all(directory).unwrap();
        names.iter().for_each(|name| fs::write(directory.join(name), text).unwrap());
        let boxes = vec![BoxEntry { address: format!("{text}:1"), rack: String::new() }];
        PoolFile::generate(boxes).save(&directory.join(POOL)).unwrap();
    }

    fn contents(directory: &Path) -> BTreeMap<PathBuf, Option<String>> {
        list(directory)
            .unwrap()
            .into_iter()
            .map(|file| (file.clone(), fs::read_to_string(file).ok()))
            .collect()
    }

    /// Returns whether `work` has ended within so many steps.
    fn ends_within(steps: u32, directory: &Path, work: impl Fn(&Switch) -> Result<()>) -> bool {
        let taken = Cell::new(0);
        let sync = |_: &Path| match taken.replace(taken.get() + 1) < steps {
            true => Ok(()),
            false => Err(io::Error::other("killed")),
        };
        let outcome = work(&Switch { directory, sync: &sync });
        outcome.inspect_err(|error| assert!(format!("{error:#}").ends_with("killed"), "{error:#}")).is_ok()
    }

    #[test]
    fn a_switch_that_is_killed_at_any_step_loses_nothing_that_the_old_release_writes_then() {
        let (mut undone, mut finished) = (0, 0);
        for (first, second) in (0..40).flat_map(|first| (0..24).map(move |second| (first, second))) {
            let scratch = testkit::scratch();
            let directory = scratch.path();
            lay_out(directory, &[&OLD[..], &["catalog.redb", STATE]].concat(), "old");
            let secret = PoolFile::load(&directory.join(POOL)).unwrap().secret;
            let mut expected = contents(directory);
            lay_out(&directory.join(STAGE), &[&NEW[..], &[COMPARED, NODES]].concat(), "new");
            let old = OLD.map(|name| directory.join(name));
            let has_ended = ends_within(first, directory, |switch| switch.finish(&old));
            assert!(has_ended || first < 39, "some steps are not tried");

            let is_past_return = contents(directory).values().any(|text| text.as_deref() == Some("new"));
            for file in &old {
                if fs::read_to_string(file).is_ok_and(|text| text == "old") {
                    assert!(!is_past_return, "{file:?} can serve after {first} steps");
                    fs::write(file, "served").unwrap();
                    expected.insert(file.clone(), Some("served".into()));
                } else if !is_past_return {
                    assert!(fs::write(file, "").is_err(), "a box can make {file:?} after {first} steps");
                }
            }
            let resume = |switch: &Switch| match switch.is_past_return() {
                true => switch.finish(&[]),
                false => switch.clear(),
            };
            assert!(ends_within(second, directory, resume) || ends_within(u32::MAX, directory, resume));
            if is_past_return {
                let pool = PoolFile::load(&directory.join(POOL)).unwrap();
                assert_eq!((pool.addresses(), pool.secret), (vec!["new:1".into()], secret));
                fs::remove_file(directory.join(POOL)).unwrap();
                expected = NEW.map(|name| (directory.join(name), Some("new".into()))).into();
            }
            *(if is_past_return { &mut finished } else { &mut undone }) += 1;
            assert_eq!(contents(directory), expected, "killed after {first} steps, and after {second}");
        }
        assert!(undone > 0 && finished > 0, "{undone} were undone, and {finished} finished");
    }
}
