//! The commands of one round: in memory while they are few, and then in `TMPDIR`. Each is in Redis's protocol, with the number of
//! its database for a first word.

use std::io::{BufRead, BufReader, Seek, Write};
use std::sync::Mutex;

use anyhow::{Context, Result};
use bytes::Bytes;
use tempfile::SpooledTempFile;

use crate::follow::wire::{Wire, number, put_command};

const MEMORY_BYTES: usize = 64 << 20;

pub struct Command {
    pub database: u64,
    pub words: Vec<Bytes>,
}

/// Commands that stay together and in order.
#[derive(Default)]
pub struct Batch {
    pub bytes: Vec<u8>,
    pub count: usize,
    /// If a target lacks the memory for all at once, they go in parts, and do not wait for room.
    pub can_be_split: bool,
}

impl Batch {
    pub fn push(&mut self, database: u64, words: &[&[u8]]) {
        put_command(&mut self.bytes, &[&[database.to_string().as_bytes()], words].concat());
        self.count += 1;
    }

    pub fn push_command(&mut self, Command { database, words }: &Command) {
        self.push(*database, &Vec::from_iter(words.iter().map(|word| &word[..])));
    }
}

/// Many threads can add to it.
pub struct Spool(Mutex<(SpooledTempFile, u64, usize)>);

impl Default for Spool {
    fn default() -> Spool {
        Spool((SpooledTempFile::new(MEMORY_BYTES), 0, 0).into())
    }
}

impl Spool {
    pub fn add(&self, batch: Batch) -> Result<()> {
        let (file, bytes, count) = &mut *self.0.lock().expect("a panic aborts");
        (*bytes, *count) = (*bytes + batch.bytes.len() as u64, *count + batch.count);
        file.write_all(&batch.bytes)
            .context("cannot keep a difference until it is whole; make room in TMPDIR")
    }

    /// Its bytes, and the number of its commands.
    pub fn size(&self) -> (u64, usize) {
        let (_, bytes, count) = *self.0.lock().expect("a panic aborts");
        (bytes, count)
    }

    pub fn commands(&mut self) -> Result<impl Iterator<Item = Result<Command>>> {
        let (file, ..) = self.0.get_mut().expect("a panic aborts");
        file.rewind()?;
        Ok(commands_in(BufReader::with_capacity(256 << 10, file)))
    }
}

pub fn commands_in(input: impl BufRead) -> impl Iterator<Item = Result<Command>> {
    let mut wire = Wire::new(input);
    let mut next = move || {
        if wire.input.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut words = wire.command()?;
        Ok(Some(Command { database: number(words.remove(0))?, words }))
    };
    std::iter::from_fn(move || next().transpose())
}
