//! A file to import, of either kind.

use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::path::Path;

use anyhow::{Context, Result};

use super::file::{self, Entry};
use super::redis_snapshot::{self, Left};

pub struct Source {
    file: File,
    pub is_from_redis: bool,
    /// What the last pass has left out.
    pub left: Left,
}

impl Source {
    pub fn open(path: &Path) -> Result<Source> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let mut start = Vec::new();
        let read = (&file).take(redis_snapshot::MAGIC.len() as u64).read_to_end(&mut start);
        read.and_then(|_| (&file).rewind()).with_context(|| format!("cannot read {}", path.display()))?;
        let is_from_redis = start == redis_snapshot::MAGIC;
        if is_from_redis {
            redis_snapshot::verify(&file)?;
        }
        Ok(Source { file, is_from_redis, left: Left::default() })
    }

    /// A pass from the start. Only one may run at a time.
    pub fn entries(&self) -> Result<Box<dyn Iterator<Item = Result<Entry>> + '_>> {
        (&self.file).rewind()?;
        self.left.take_counts();
        let input = BufReader::new(&self.file);
        Ok(match self.is_from_redis {
            true => Box::new(redis_snapshot::entries(input, &self.left)?),
            false => Box::new(file::entries(input)?),
        })
    }
}
