//! The file of an export that is still running. Only a finished one gets the name, and only its owner can read it.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, Mode, OFlags};
use tempfile::TempPath;

pub struct Partial {
    pub file: File,
    /// A file without a name goes when its process does, however that ends. NFS has no such files, so there it has a
    /// name that says what it is.
    name: Option<TempPath>,
}

fn directory(path: &Path) -> Result<&Path> {
    path.parent().context("name a file to export to")
}

impl Partial {
    pub fn create(path: &Path) -> Result<Partial> {
        let directory = directory(path)?;
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        if let Ok(file) = rustix::fs::open(directory, flags, Mode::RUSR | Mode::WUSR) {
            return Ok(Partial { file: file.into(), name: None });
        }
        let (file, name) =
            tempfile::Builder::new().prefix("unfinished-export-").tempfile_in(directory)?.into_parts();
        Ok(Partial { file, name: Some(name) })
    }

    /// It replaces no file.
    pub fn finish(self, path: &Path) -> Result<()> {
        self.file.sync_all()?;
        let named = match self.name {
            Some(name) => name.persist_noclobber(path).map_err(std::io::Error::from),
            None => {
                let own = format!("/proc/self/fd/{}", self.file.as_raw_fd());
                rustix::fs::linkat(CWD, own, CWD, path, AtFlags::SYMLINK_FOLLOW).map_err(Into::into)
            }
        };
        named.with_context(|| format!("cannot create {}", path.display()))?;
        Ok(File::open(directory(path)?)?.sync_all()?)
    }
}
