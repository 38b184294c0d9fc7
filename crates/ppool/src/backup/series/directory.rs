//! The names of the points, like `000000042-20270110T083842.123Z.diff`, and the two locks. Other files are left alone.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::format::Reader;
use crate::backup::time::Moment;

/// `backup` holds it for as long as it runs.
const WRITER_LOCK: &str = "backup.lock";
/// Whoever reads points shares it, and whoever deletes some has it alone.
const POINTS_LOCK: &str = "points.lock";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Point {
    /// One more than that of the point before.
    pub number: u64,
    pub is_difference: bool,
    pub moment: Moment,
}

impl Point {
    fn name(self) -> String {
        format!(
            "{:09}-{}.{}",
            self.number,
            self.moment.in_name(),
            if self.is_difference { "diff" } else { "full" }
        )
    }

    fn of_name(name: &str) -> Option<Point> {
        let (number, rest) = name.split_once('-')?;
        let (moment, kind) = rest.rsplit_once('.')?;
        let point = Point {
            number: number.parse().ok()?,
            is_difference: kind == "diff",
            moment: moment.parse().ok()?,
        };
        (point.name() == name).then_some(point)
    }
}

#[derive(Clone)]
pub struct Directory(PathBuf);

/// No point is deleted while this lives.
pub struct Hold {
    _lock: Option<File>,
}

/// The points in their order. Where a prune has left two files of one, the full one comes first.
pub struct Points(pub Vec<Point>);

impl Directory {
    pub fn at(path: &Path) -> Result<Directory> {
        Ok(Directory(std::path::absolute(path)?))
    }

    /// Makes it if need be. No other process adds points while the file that this returns is open.
    pub fn claim(&self) -> Result<File> {
        let make = || {
            let new = self.0.ancestors().skip(1).take_while(|it| !it.exists()).count();
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
            // A directory lasts only once the one that names it has been synced.
            self.0.ancestors().skip(1).take(new + 1).try_for_each(|it| File::open(it)?.sync_all())?;
            self.lock_file(POINTS_LOCK).and_then(|_| self.lock_file(WRITER_LOCK))
        };
        let lock = make().with_context(|| format!("cannot keep backups in {self}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another `ppool backup` writes to {self}; stop it, or name another directory")
            }
            locked => Ok(locked.map(|()| lock)?),
        }
    }

    pub fn sync(&self) -> Result<()> {
        File::open(&self.0).and_then(|it| it.sync_all()).with_context(|| format!("cannot sync {self}"))
    }

    fn lock_file(&self, name: &str) -> std::io::Result<File> {
        File::options().create(true).append(true).open(self.0.join(name))
    }

    /// A copy of the directory may lack the lock, and may not be writable.
    pub fn hold(&self) -> Result<Hold> {
        let lock = File::open(self.0.join(POINTS_LOCK)).ok();
        lock.iter().try_for_each(File::lock_shared).with_context(|| format!("cannot lock {self}"))?;
        Ok(Hold { _lock: lock })
    }

    /// Waits until nobody has a hold.
    pub fn hold_alone(&self) -> Result<Hold> {
        let lock = self.lock_file(POINTS_LOCK).with_context(|| format!("cannot write to {self}"))?;
        if lock.try_lock().is_err() {
            tracing::info!("waiting until nobody reads {self}");
            lock.lock()?;
        }
        Ok(Hold { _lock: Some(lock) })
    }

    pub fn points(&self, _: &Hold) -> Result<Points> {
        let list =
            || fs::read_dir(&self.0)?.map(|it| Ok(it?.file_name())).collect::<std::io::Result<Vec<_>>>();
        let names = list().with_context(|| format!("cannot list {self}"))?;
        let mut points = Vec::from_iter(names.iter().filter_map(|name| Point::of_name(name.to_str()?)));
        points.sort_unstable();
        Ok(Points(points))
    }

    /// The same, where there must be some.
    pub fn some_points(&self, hold: &Hold) -> Result<Points> {
        let points = self.points(hold)?;
        ensure!(
            !points.0.is_empty(),
            "{self} has no backup; name a directory that `ppool backup` has written to"
        );
        Ok(points)
    }

    pub fn path(&self, point: Point) -> PathBuf {
        self.0.join(point.name())
    }

    /// For a file that is yet to get its name.
    pub fn any_path(&self) -> PathBuf {
        self.0.join(WRITER_LOCK)
    }

    pub fn cannot_use(&self, point: Point) -> String {
        format!("cannot use {}", self.path(point).display())
    }

    pub fn open(&self, point: Point) -> Result<Reader> {
        let open = || {
            let reader = Reader::new(File::open(self.path(point))?)?;
            let named = (reader.footer.moment, reader.footer.parent.is_some());
            ensure!(named == (point.moment, point.is_difference), "it has been given another point's name");
            Ok(reader)
        };
        open().with_context(|| self.cannot_use(point))
    }
}

impl std::fmt::Display for Directory {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.display().fmt(out)
    }
}

impl Points {
    fn numbered(&self, number: u64) -> Option<Point> {
        self.0.get(self.0.partition_point(|it| it.number < number)).copied().filter(|it| it.number == number)
    }

    /// One file of each.
    pub fn each(&self) -> impl Iterator<Item = Point> {
        self.0.chunk_by(|one, next| one.number == next.number).map(|files| files[0])
    }

    /// The last that is no later than `moment`, or the last of all.
    pub fn last_by(&self, moment: Option<Moment>) -> Option<Point> {
        self.numbered(self.0.iter().rfind(|it| moment.is_none_or(|moment| it.moment <= moment))?.number)
    }

    /// The last full one that is no later than `point`.
    pub fn full_by(&self, point: Point) -> Option<Point> {
        self.0.iter().copied().rfind(|it| it.number <= point.number && !it.is_difference)
    }

    /// The files that a point is made of, from its own back to a full one. The error is the number of one that is missing.
    pub fn lineage(&self, point: Point) -> Result<Vec<Point>, u64> {
        let mut lineage = vec![point];
        while let Some(&Point { number, is_difference: true, .. }) = lineage.last() {
            let before = number.checked_sub(1).ok_or(number)?;
            lineage.push(self.numbered(before).ok_or(before)?);
        }
        Ok(lineage)
    }
}
