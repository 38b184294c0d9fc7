//! A file to import, of either kind.

use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::file::{self, Entry};
use super::redis_snapshot::{self, Leave};

pub struct Source {
    file: File,
    pub is_from_redis: bool,
    /// Some key is known to have several records.
    pub has_large_collections: bool,
    /// A key that has expired deletes the pool's key of that name.
    pub replaces_with_expired: bool,
}

impl Source {
    /// Unless it `trusts` the file, a snapshot must have a checksum.
    pub fn open(path: &Path, trusts: bool) -> Result<Source> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Source::of(file, trusts).with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn of(mut file: File, trusts: bool) -> Result<Source> {
        let mut start = Vec::new();
        file.rewind()?;
        (&file).take(8).read_to_end(&mut start)?;
        let is_from_redis = rdb::is_snapshot(&start);
        match if is_from_redis { rdb::verify(&file) } else { Ok(()) } {
            Err(error @ rdb::Error::NoChecksum) => {
                ensure!(
                    trusts,
                    "{error}; save it under `rdbchecksum yes`, or take it as it is with --without-checksum"
                )
            }
            verified => verified?,
        }
        Ok(Source { file, is_from_redis, has_large_collections: false, replaces_with_expired: false })
    }

    /// A file of either kind ends with one of all its bytes.
    pub fn checksum(&self) -> Result<u64> {
        let mut last = [0; 8];
        self.file.read_exact_at(&mut last, self.file.metadata()?.len().saturating_sub(8))?;
        Ok(u64::from_le_bytes(last))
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
        (&self.file).rewind()?;
        let input = BufReader::with_capacity(256 << 10, &self.file);
        let entries: Box<dyn Iterator<Item = Result<Entry>>> = match self.is_from_redis {
            true => Box::new(redis_snapshot::entries(input, leave)?),
            false => Box::new(file::entries(input)?),
        };
        Ok(entries)
    }
}
