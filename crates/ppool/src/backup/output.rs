//! The file of an export, of either kind. All threads share it.

use std::fs::File;
use std::io::BufWriter;
use std::sync::Mutex;

use anyhow::{Context, Result};
use bytes::Bytes;
use client::internal::{Assembler, root_of};
use client::{Database, ValueKind};
use rdb::{Dialect, Value};
use types::Collection;

use super::file::{self, Block, Entry};
use crate::role::Role;

/// A thread takes its turn at the file once it has so much.
const SHARE_BYTES: usize = 256 << 10;

pub enum Output<'a> {
    Own(Mutex<file::Writer<BufWriter<&'a File>>>),
    Redis(Mutex<rdb::Writer<BufWriter<&'a File>>>),
}

/// What one thread has gathered for the file.
pub struct Share<'a, 'b> {
    output: &'a Output<'b>,
    bytes: usize,
    block: Block,
    keys: Vec<(Entry, Value)>,
    /// A snapshot has each value in one place, so a collection waits here until it is whole.
    pieces: Vec<Bytes>,
}

impl<'a> Output<'a> {
    pub fn new(file: &'a File, dialect: Option<Dialect>) -> Result<Output<'a>> {
        let file = BufWriter::with_capacity(1 << 20, file);
        Ok(match dialect {
            Some(dialect) => Output::Redis(rdb::Writer::new(file, dialect)?.into()),
            None => Output::Own(file::Writer::new(file)?.into()),
        })
    }

    pub fn share(&self) -> Share<'_, 'a> {
        Share { output: self, bytes: 0, block: Block::default(), keys: Vec::new(), pieces: Vec::new() }
    }

    /// A snapshot has no place for the pool's settings.
    pub fn takes(&self, key: &[u8]) -> bool {
        match Role::of(key) {
            Role::Data(..) => true,
            Role::Setting => matches!(self, Output::Own(_)),
            Role::Mark | Role::Parcel => false,
        }
    }

    /// Returns who can load the file, unless that is whoever it is meant for.
    pub fn finish(self) -> Result<Option<&'static str>> {
        match self {
            Output::Own(writer) => writer.into_inner().expect("a panic aborts").finish().map(|_| None),
            Output::Redis(writer) => Ok(writer.into_inner().expect("a panic aborts").finish()?.map(|only| match only {
                Dialect::Redis | Dialect::OlderRedis => "some fields of hashes expire, so only Redis 7.4 and later load it; for Valkey, give --valkey",
                Dialect::Valkey => "some fields of hashes expire, so only Valkey 9 and later load it",
            })),
        }
    }
}

impl Share<'_, '_> {
    pub fn add(&mut self, record: Entry) -> Result<()> {
        if !self.output.takes(&record.key) {
            return Ok(());
        }
        self.bytes += record.bytes();
        self.gather(record)?;
        if self.bytes < SHARE_BYTES { Ok(()) } else { self.write() }
    }

    fn gather(&mut self, mut record: Entry) -> Result<()> {
        if let Output::Own(_) = self.output {
            self.block.add(&record);
            return Ok(());
        }
        let value = match record.kind {
            ValueKind::STRING => Value::String(record.value.to_vec()),
            ValueKind::HASH => Value::of_flat_hash(&record.value),
            _ => {
                if record.begins_key() {
                    // Those of a damaged one have no end.
                    self.pieces.clear();
                }
                self.pieces.push(record.value.clone());
                if !Assembler::is_last(&record.value) {
                    return Ok(());
                }
                let name = || format!("cannot export \"{}\"", record.key.escape_ascii());
                let mut root = root_of(&std::mem::take(&mut self.pieces)).with_context(name)?;
                Value::of(Collection::in_memory(&mut root), &mut record.expires_at_ms).with_context(name)?
            }
        };
        self.keys.push((record, value));
        Ok(())
    }

    pub fn write(&mut self) -> Result<()> {
        self.bytes = 0;
        match self.output {
            Output::Own(writer) => writer.lock().expect("a panic aborts").append(&mut self.block),
            Output::Redis(writer) => {
                let mut writer = writer.lock().expect("a panic aborts");
                for (entry, value) in self.keys.drain(..) {
                    let Some((database, name)) = Database::of(&entry.key) else { continue };
                    writer.select(database.number().into());
                    writer.add(name, entry.expires_at_ms, &value)?;
                }
                Ok(())
            }
        }
    }
}
