//! What the pool's copy of each key is worth.

use std::collections::BTreeSet;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};

use super::units::Unit;

/// The source does nothing else while it dumps keys.
const FETCHED_KEYS_MAX: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    /// It is as at the source, and has no deadline.
    Sure,
    /// The source has the key. But the pool is behind the source and shares its time, so it may have let the key expire, or
    /// some of its fields, though the source has put that off. If the pool has it with so many
    /// [fields](gateway::replay::Replay::fields), it is right.
    Fleeting { fields: u64 },
    /// It may be wrong. No write is applied to it until it has been fetched from the source.
    Stale,
}

impl Standing {
    /// Also for a key that is left out, which is like one that has expired.
    pub const FLEETING: Standing = Standing::Fleeting { fields: 0 };

    /// That of a key as it comes from the source.
    pub fn of(value: &rdb::Value, expires_at_ms: Option<u64>) -> Standing {
        match value {
            rdb::Value::ExpiringHash(fields) => Standing::Fleeting { fields: fields.len() as u64 },
            _ if expires_at_ms.is_some() => Standing::FLEETING,
            _ => Standing::Sure,
        }
    }
}

#[derive(Default)]
pub struct Standings {
    fleeting: HashMap<Bytes, Standing>,
    /// No snapshot has told which keys have deadlines, so any may.
    are_all_fleeting: bool,
    /// Each with the offset up to which it was right.
    stale: HashMap<Bytes, u64>,
    stale_by_age: BTreeSet<(u64, Bytes)>,
    /// Keys that a unit has tied to a stale one. They are fetched together, or they could make each other stale for ever.
    entangled: HashSet<Bytes>,
}

impl Standings {
    /// For a pool in which no field of a hash has a deadline.
    pub fn without_a_snapshot() -> Standings {
        Standings { are_all_fleeting: true, ..Standings::default() }
    }

    /// After a snapshot with these fleeting keys. Stale ones stay so, for a write whose outcome is unknown may yet land.
    pub fn begin_anew(&mut self, fleeting: HashMap<Bytes, Standing>) {
        let stale = Vec::from_iter(self.stale.drain().map(|(key, _)| (key, Standing::Stale)));
        *self = Standings { fleeting, ..Standings::default() };
        self.note(stale, 0);
    }

    pub fn note_flush(&mut self) {
        self.fleeting.clear();
    }

    pub fn of(&self, key: &Bytes) -> Standing {
        match self.fleeting.get(key) {
            _ if self.is_stale(key) => Standing::Stale,
            Some(&standing) => standing,
            None if self.are_all_fleeting => Standing::FLEETING,
            None => Standing::Sure,
        }
    }

    pub fn is_stale(&self, key: &Bytes) -> bool {
        self.stale.contains_key(key)
    }

    pub fn stale_keys(&self) -> usize {
        self.stale.len()
    }

    /// The offset up to which all keys are right, if some are stale.
    pub fn stale_since(&self) -> Option<u64> {
        self.stale_by_age.first().map(|&(offset, _)| offset)
    }

    pub fn have_expiring_fields(&self) -> bool {
        self.fleeting.values().any(|&standing| standing != Standing::FLEETING)
    }

    pub fn keys_to_fetch(&self) -> Vec<Bytes> {
        let oldest = self.stale_by_age.iter().map(|(_, key)| key).take(FETCHED_KEYS_MAX);
        oldest.filter(|key| !self.entangled.contains(*key)).chain(&self.entangled).cloned().collect()
    }

    pub fn note_ties(&mut self, units: &[Unit]) {
        for unit in units.iter().filter(|_| !self.stale.is_empty()) {
            if unit.keys().any(|key| self.is_stale(key)) && unit.keys().min() != unit.keys().max() {
                self.entangled.extend(unit.written_keys().cloned());
            }
        }
    }

    /// After the units that began at `offset`.
    pub fn note(&mut self, standings: Vec<(Bytes, Standing)>, offset: u64) {
        for (key, standing) in standings {
            match standing {
                Standing::Sure => _ = self.fleeting.remove(&key),
                Standing::Fleeting { .. } => _ = self.fleeting.insert(key, standing),
                Standing::Stale if self.is_stale(&key) => {}
                Standing::Stale => {
                    self.stale.insert(key.clone(), offset);
                    self.stale_by_age.insert((offset, key));
                }
            }
        }
    }

    /// None of these is stale any more.
    pub fn note_repairs(&mut self, standings: Vec<(Bytes, Standing)>) {
        for (key, _) in &standings {
            self.stale.remove(key).map(|offset| self.stale_by_age.remove(&(offset, key.clone())));
        }
        self.note(standings, 0);
        if !self.entangled.iter().any(|key| self.is_stale(key)) {
            self.entangled.clear();
        }
    }
}
