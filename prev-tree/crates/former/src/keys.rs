//! From the states of buckets to keys and values.
//!
//! **A doubling** moved half of each parent's keys to its child, in rounds. Until the child was born, its keys are those that it had
//! taken and those that the parent still had for it. A parent may also have keys that it had yet to drop.
//!
//! **A transaction** took effect when the decision in its anchor's bucket became "committed", and that stayed until all
//! its intents were gone. So an intent is carried out if that decision is there. Otherwise the transaction never happened.
//!
//! ```text
//! note   began 8 | patience 4 | length of the anchor 2 | anchor        the value of an intent
//! ```

use std::collections::HashMap;

use crate::bits::number;
use crate::bucket::Contents;
use crate::disks::Pool;
use crate::error::Error;
use crate::places::Bucket;
use crate::record::{Entry, Rank, Role};

const SLOTS_PER_READ: u32 = 1024;
/// The bit of an intent's kind which says that its key gets the staged value, or is deleted if there is none.
const REPLACES: u8 = 1;
/// The kind of a decision that is not yet made.
const PENDING: u8 = 0;

/// A key that is present, though perhaps past its deadline.
#[derive(Debug, PartialEq, Eq)]
pub struct Key {
    pub name: Vec<u8>,
    pub value: Vec<u8>,
    /// 0 for a string, and 1 for a hash, whose value is as in an export.
    pub kind: u8,
    pub expires_at_ms: Option<u64>,
}

type Entries = Vec<(Entry, Vec<u8>)>;

/// The parts of a value are together and in order.
fn assemble(parts: &[(Entry, Vec<u8>)]) -> Key {
    let (first, blob) = &parts[0];
    let value = Vec::from_iter(parts.iter().map(|(entry, blob)| &blob[entry.key_bytes..])).concat();
    Key {
        name: blob[..first.key_bytes].to_vec(),
        value,
        kind: first.kind,
        expires_at_ms: first.expires_at_ms,
    }
}

impl Pool {
    /// Hands each key of a partition to `take`, until that returns false. It holds a few buckets in memory at a time.
    pub fn walk(&self, partition: u32, mut take: impl FnMut(Key) -> bool) -> Result<(), Error> {
        for level in 0..=self.map.partitions[partition as usize].level {
            let added = self.map.geometry.added_at(level);
            for first in added.clone().step_by(SLOTS_PER_READ as usize) {
                let count = SLOTS_PER_READ.min(added.end - first);
                let slots = self.slots(Bucket { partition, index: first }, count);
                for bucket in (first..first + count).map(|index| Bucket { partition, index }) {
                    let entries = self.entries_of(bucket, self.contents(bucket, &slots)?)?;
                    if !self.keys_in(bucket, &entries)?.into_iter().all(&mut take) {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }

    /// The entries that belong in a bucket, wherever a doubling has left them.
    fn entries_of(&self, bucket: Bucket, contents: Contents) -> Result<Entries, Error> {
        let (geometry, partition) = (&self.map.geometry, &self.map.partitions[bucket.partition as usize]);
        let Contents { rank, is_unborn, mut entries } = contents;
        let parent = bucket.index.checked_sub(geometry.added_at(partition.level).start);
        if let Some((since, index)) = partition.splitting_since.zip(parent) {
            // It has never been written, or only by a doubling whose map was lost.
            let is_void = rank == Rank::default() || rank.generation < since;
            if is_void {
                entries.clear();
            }
            if is_void || is_unborn {
                let name =
                    |it: &Entry| (it.fingerprint, it.role, (it.role == Role::Decision).then_some(it.write));
                let mut left = self.look_up(Bucket { index, ..bucket })?.entries;
                left.retain(|(entry, _)| entries.iter().all(|(taken, _)| name(taken) != name(entry)));
                entries.extend(left);
            }
        }
        entries.retain(|(entry, _)| geometry.index_at(partition.level, entry.tag_hash) == bucket.index);
        Ok(entries)
    }

    fn keys_in(&self, bucket: Bucket, entries: &Entries) -> Result<Vec<Key>, Error> {
        let wholes = || entries.chunk_by(|_, (next, _)| next.part != 0);
        let (mut replaced, mut verdicts) = (Vec::new(), HashMap::new());
        for intent in wholes().filter(|it| it[0].0.role == Role::Intent && it[0].0.kind & REPLACES != 0) {
            let Entry { write: transaction, fingerprint, .. } = intent[0].0;
            let has_committed = match verdicts.get(&transaction) {
                Some(&known) => known,
                None => self.has_committed(bucket, transaction, &assemble(intent).value)?,
            };
            verdicts.insert(transaction, has_committed);
            replaced.extend(has_committed.then_some(fingerprint));
        }
        let counts = |entry: &Entry| {
            entry.role == if replaced.contains(&entry.fingerprint) { Role::Staged } else { Role::Value }
        };
        Ok(wholes().filter(|parts| counts(&parts[0].0)).map(assemble).collect())
    }

    /// `note` is that of one of its intents, in `bucket`.
    fn has_committed(&self, bucket: Bucket, transaction: u64, note: &[u8]) -> Result<bool, Error> {
        let anchor = note.get(12..14).and_then(|length| note[14..].get(..number(length) as usize));
        let unnamed = || Error::Contradiction { place: bucket.to_string(), how: "an intent names no anchor" };
        let (partition, tag_hash) = self.map.geometry.place(anchor.ok_or_else(unnamed)?);
        let index = self.map.geometry.index_at(self.map.partitions[partition as usize].level, tag_hash);
        let home = Bucket { partition, index };
        let entries = self.entries_of(home, self.look_up(home)?)?;
        Ok(entries
            .iter()
            .any(|(it, _)| it.role == Role::Decision && it.write == transaction && it.kind != PENDING))
    }
}
