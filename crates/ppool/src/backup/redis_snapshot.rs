//! Reads the strings and hashes of a Redis snapshot (an RDB file), and keeps count of what it has to leave.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek};

use anyhow::{Context, Result, ensure};
use client::{KEY_BYTES_MAX, VALUE_BYTES_MAX, ValueKind};
use crc_fast::{CrcAlgorithm, Digest};
use rdb::constants::encoding_type;
use rdb::types::{RdbValue, Type};
use rdb::{Filter, RdbDecoder};

use super::file::Entry;

pub const MAGIC: &[u8] = b"REDIS";
const CHECKSUM_BYTES: u64 = 8;
const DAMAGED: &str = "the snapshot is damaged or cut short; have Redis write another, with SAVE";
/// Under `rdbchecksum no`, Redis writes zeros. So does a crash that loses the end of a file.
const NO_CHECKSUM: &str = "the snapshot has no checksum, so damage would go unnoticed; load it into a Redis that has `rdbchecksum yes`, and SAVE";

/// How many keys were left, by the reason.
#[derive(Default)]
pub struct Left(RefCell<BTreeMap<&'static str, u64>>);

impl Left {
    fn count(&self, reason: &'static str) {
        *self.0.borrow_mut().entry(reason).or_default() += 1;
    }

    pub fn counts(self) -> BTreeMap<&'static str, u64> {
        self.0.into_inner()
    }
}

/// The parser asks before it reads a key's value.
impl Filter for &Left {
    fn matches_db(&self, database: u32) -> bool {
        if database != 0 {
            self.count("keys of databases other than 0");
        }
        database == 0
    }

    fn matches_type(&self, encoding: u8) -> bool {
        let has_expiring_fields =
            (encoding_type::HASH_METADATA_PRE_GA..=encoding_type::HASH_LIST_PACK_EX).contains(&encoding);
        self.count(match Type::from_encoding(encoding) {
            Ok(Type::Hash) if has_expiring_fields => "hashes with fields that expire",
            // The parser reports an unknown type as an error.
            Ok(Type::String | Type::Hash) | Err(_) => return true,
            Ok(Type::List) => "lists",
            Ok(Type::Set) => "sets",
            Ok(Type::SortedSet) => "sorted sets",
            Ok(Type::Stream) => "streams",
            Ok(Type::Module) => "values of modules",
        });
        false
    }
}

/// The parser does not look at the checksum, and should not be handed damaged lengths.
pub fn verify(mut file: &File) -> Result<()> {
    file.rewind()?;
    let covered_bytes = file.metadata()?.len().checked_sub(CHECKSUM_BYTES).context(DAMAGED)?;
    let mut digest = Digest::new(CrcAlgorithm::Crc64Redis);
    io::copy(&mut BufReader::new(file.take(covered_bytes)), &mut digest)?;
    let mut checksum = [0; CHECKSUM_BYTES as usize];
    file.read_exact(&mut checksum)?;
    let checksum = u64::from_le_bytes(checksum);
    ensure!(checksum != 0, NO_CHECKSUM);
    ensure!(checksum == digest.finalize(), DAMAGED);
    Ok(())
}

pub fn entries(input: impl Read, left: &Left) -> Result<impl Iterator<Item = Result<Entry>>> {
    let items = RdbDecoder::new(input, left).context("cannot read this kind of Redis snapshot")?;
    Ok(items.filter_map(|item| item.map(|item| entry(item, left)).context(DAMAGED).transpose()))
}

fn entry(item: RdbValue, left: &Left) -> Option<Entry> {
    let (key, value, kind, expires_at_ms) = match item {
        RdbValue::String { key, value, expiry } => (key, value.into(), ValueKind::STRING, expiry),
        RdbValue::Hash { key, values, expiry } => {
            (key, gateway::encode_hash(values), ValueKind::HASH, expiry)
        }
        _ => return None,
    };
    if key.len() > KEY_BYTES_MAX || value.len() > VALUE_BYTES_MAX {
        left.count("keys longer than 1 KiB, or with values larger than 1 MiB");
        return None;
    }
    Some(Entry { key: key.into(), value, kind, expires_at_ms })
}
