//! What an import reads: an export, a Redis snapshot, or a point of a directory of backups.

use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;

use super::choice::Choice;
use super::file::{self, Entry};
use super::redis_snapshot::{self, Leave};
use super::series::Restore;
use super::time::Moment;

enum Input {
    File(File),
    Backup(Restore),
}

pub struct Source {
    input: Input,
    pub choice: Choice,
    has_checksum: bool,
    pub is_from_redis: bool,
    /// Some collection has several [pieces](super::collections).
    pub has_large_collections: bool,
    /// The records of the pool's settings, which are stored after all others.
    pub settings: Vec<Entry>,
    /// A key that has expired deletes the pool's key of that name.
    pub replaces_with_expired: bool,
}

impl Source {
    pub fn open(path: &Path, at: Option<Moment>) -> Result<Source> {
        if path.is_dir() {
            return Ok(Source::new(Input::Backup(Restore::of(path, at)?)));
        }
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        ensure!(at.is_none(), "--at needs a directory that `ppool backup` has written to, and not a file");
        let source = Source::of(file).with_context(|| format!("cannot read {}", path.display()))?;
        if !source.has_checksum {
            tracing::warn!(
                "the snapshot has no checksum, so damage within a key or a value goes unnoticed, as in Redis"
            );
        }
        Ok(source)
    }

    pub fn of(mut file: File) -> Result<Source> {
        let mut start = Vec::new();
        file.rewind()?;
        (&file).take(8).read_to_end(&mut start)?;
        file.rewind()?;
        let is_from_redis = rdb::is_snapshot(&start);
        let has_checksum = !is_from_redis || rdb::verify(BufReader::new(&file))?;
        Ok(Source { has_checksum, is_from_redis, ..Source::new(Input::File(file)) })
    }

    fn new(input: Input) -> Source {
        Source {
            input,
            choice: Choice::default(),
            has_checksum: true,
            is_from_redis: false,
            has_large_collections: false,
            settings: Vec::new(),
            replaces_with_expired: false,
        }
    }

    /// The instant of a backup.
    pub fn moment(&self) -> Option<Moment> {
        if let Input::Backup(restore) = &self.input { Some(restore.moment()) } else { None }
    }

    /// The chosen collections that a backup lacks parts of. It knows them after one pass.
    pub fn damaged(&self) -> Vec<Bytes> {
        if let Input::Backup(restore) = &self.input { restore.damaged() } else { Vec::new() }
    }

    /// Tells one file from another. Nearly all end with a checksum, and for the others it goes by when they were written.
    pub fn fingerprint(&self) -> Result<u64> {
        let file = match &self.input {
            Input::File(file) => file,
            Input::Backup(restore) => return Ok(restore.fingerprint() ^ self.choice.fingerprint),
        };
        let (metadata, mut last) = (file.metadata()?, [0; 8]);
        file.read_exact_at(&mut last, metadata.len().saturating_sub(8))?;
        let written_at_ns = (metadata.mtime() * 1_000_000_000 + metadata.mtime_nsec()) as u64;
        Ok(if self.has_checksum { u64::from_le_bytes(last) } else { written_at_ns } ^ self.choice.fingerprint)
    }

    /// A pass from the start, over the keys that a pool can hold. Only one may run at a time.
    pub fn entries(&self) -> Result<impl Iterator<Item = Result<Entry>> + '_> {
        Ok(self.records()?.filter(|record| record.as_ref().map_or(true, Entry::begins_key)))
    }

    /// The same, with all [pieces](super::collections) of a collection, and not only the first.
    pub fn records(&self) -> Result<impl Iterator<Item = Result<Entry>> + '_> {
        self.sift(&|_, _| ())
    }

    /// The same pass, which tells `leave` of all other keys.
    pub fn sift<'a>(&'a self, leave: Leave<'a>) -> Result<impl Iterator<Item = Result<Entry>> + 'a> {
        let mut file = match &self.input {
            Input::File(file) => file,
            Input::Backup(restore) => return Ok(restore.records(&self.choice)),
        };
        file.rewind()?;
        let input = BufReader::with_capacity(256 << 10, file);
        let is_chosen = |entry: &Result<Entry>| entry.as_ref().map_or(true, |it| self.choice.has(&it.key));
        let entries: Box<dyn Iterator<Item = Result<Entry>>> = match self.is_from_redis {
            true => Box::new(redis_snapshot::entries(input, leave)?.filter(is_chosen)),
            false => Box::new(file::entries(input)?.filter(is_chosen)),
        };
        Ok(entries)
    }
}
