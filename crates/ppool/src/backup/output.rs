//! The file of an export, of either kind. All threads share it.

use std::fs::File;
use std::io::BufWriter;
use std::sync::Mutex;

use anyhow::{Context, Result};
use bytes::Bytes;
use client::ValueKind;
use client::internal::{Assembler, root_of};
use rdb::{Dialect, Value};
use types::Collection;

use super::file::{self, Block, Entry};

pub enum Output<'a> {
    Own(Mutex<file::Writer<BufWriter<&'a File>>>),
    Redis(Mutex<rdb::Writer<BufWriter<&'a File>>>),
}

/// What one thread has gathered for the file.
pub struct Share<'a, 'b> {
    output: &'a Output<'b>,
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
        Share { output: self, block: Block::default(), keys: Vec::new(), pieces: Vec::new() }
    }

    pub fn finish(self) -> Result<()> {
        match self {
            Output::Own(writer) => writer.into_inner().expect("a panic aborts").finish().map(drop),
            Output::Redis(writer) => Ok(writer.into_inner().expect("a panic aborts").finish()?),
        }
    }
}

impl Share<'_, '_> {
    pub fn add(&mut self, mut record: Entry) -> Result<()> {
        if let Output::Own(_) = self.output {
            self.block.add(&record);
            return Ok(());
        }
        let value = match record.kind {
            ValueKind::STRING => Value::String(record.value.to_vec()),
            ValueKind::HASH => Value::of_flat_hash(&record.value),
            _ => {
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
        match self.output {
            Output::Own(writer) => writer.lock().expect("a panic aborts").append(&mut self.block),
            Output::Redis(writer) => {
                let mut writer = writer.lock().expect("a panic aborts");
                Ok(self
                    .keys
                    .drain(..)
                    .try_for_each(|(it, value)| writer.add(&it.key, it.expires_at_ms, &value))?)
            }
        }
    }
}
