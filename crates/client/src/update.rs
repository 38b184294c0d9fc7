//! The next state of a bucket, while a step's calls are applied to it one after another.

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use layout::{Blob, Entry, Fingerprint, Geometry, Tier, Version};
use smallvec::SmallVec;

use crate::call::{Call, Keys, Needs};
use crate::{Error, Item, TAG_KEYS_MAX, VALUE_BYTES_MAX};

pub(crate) const CALLS_PER_STEP_MAX: usize = Version::POSITIONS as usize - 1;

pub(crate) const VALUE_TOO_LARGE: Error =
    Error::Invalid("the value is larger than 1 MiB; split it over several keys");

pub(crate) type Blobs = SmallVec<[(Entry, Blob); 1]>;

/// The keys of one [`Server::update`](crate::Server::update). Its changes take effect together or not at all.
///
/// Every method panics on a key that the call did not name.
pub struct Update {
    geometry: Geometry,
    unix_ms: u64,
    pub(crate) entries: SmallVec<[Entry; 2]>,
    pub(crate) blobs: Blobs,
    /// The version that the running call's writes get.
    version: Version,
    last_change: Version,
    keys: Keys,
    full: bool,
    run: Result<bool, Error>,
    /// The space that the changes so far may use.
    pub(crate) tier: Tier,
}

/// A value from its parts, in memory of its own.
pub(crate) fn assemble<'a>(blobs: &[(Entry, Blob)], parts: impl Iterator<Item = &'a Entry> + Clone) -> Bytes {
    let mut value = Vec::with_capacity(parts.clone().map(|part| part.value_bytes as usize).sum());
    for part in parts {
        let (_, blob) = blobs.iter().find(|(held, _)| held.same_blob(part)).expect("the value was fetched");
        value.extend_from_slice(&blob.value);
    }
    value.into()
}

impl Update {
    pub(crate) fn new(geometry: Geometry, unix_ms: u64, base_seq: u64, full: bool) -> Update {
        let version = Version::first_of(base_seq + 1);
        Update {
            geometry,
            unix_ms,
            entries: SmallVec::new(),
            blobs: SmallVec::new(),
            version,
            last_change: Version(version.0 - 1),
            keys: Keys::new(),
            full,
            run: Ok(false),
            tier: Tier::Settle,
        }
    }

    /// Runs a call, and undoes it if it fails.
    pub(crate) fn apply(&mut self, call: &Call) {
        let before = (self.entries.clone(), self.tier, self.last_change);
        (self.keys, self.run) = (call.keys.clone(), Ok(false));
        for (_, fingerprint) in call.keys.iter().filter(|_| call.needs != Needs::Nothing) {
            if self.first_part(*fingerprint).is_some_and(|entry| entry.is_expired(self.unix_ms)) {
                self.remove(*fingerprint);
            }
        }
        // The task that runs the change has the bucket's turn, and other callers wait for it.
        if catch_unwind(AssertUnwindSafe(|| (call.change.borrow_mut())(self))).is_err() {
            self.run = Err(Error::Invalid("the update panicked; nothing was changed"));
        }
        if self.run.is_err() {
            (self.entries, self.tier, self.last_change) = before;
        }
        call.run.set(self.run);
        self.version.0 += 1;
    }

    fn named(&self, key: &[u8]) -> &(Bytes, Fingerprint) {
        self.keys
            .iter()
            .find(|(named, _)| named == key)
            .expect("an update touches only the keys that it names")
    }

    fn first_part(&self, fingerprint: Fingerprint) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.fingerprint == fingerprint)
    }

    fn note_change(&mut self) {
        (self.run, self.last_change) = (self.run.and(Ok(true)), self.version);
    }

    fn remove(&mut self, fingerprint: Fingerprint) {
        self.entries.retain(|entry| entry.fingerprint != fingerprint);
        self.note_change();
    }

    pub fn version(&self, key: &[u8]) -> Option<Version> {
        Some(self.first_part(self.named(key).1)?.version)
    }

    /// The length of a key's value, without the copy that [`Update::get`] makes. 0 if it is absent.
    pub fn value_bytes(&self, key: &[u8]) -> usize {
        let fingerprint = self.named(key).1;
        let parts = self.entries.iter().filter(|entry| entry.fingerprint == fingerprint);
        parts.map(|part| part.value_bytes as usize).sum()
    }

    pub fn get(&self, key: &[u8]) -> Option<Item> {
        let &Entry { fingerprint, version, expires_at_ms, .. } = self.first_part(self.named(key).1)?;
        let value =
            assemble(&self.blobs, self.entries.iter().filter(|entry| entry.fingerprint == fingerprint));
        Some(Item { value, version, expires_at_ms })
    }

    /// If the value is too large, or there is no room for it, the whole call fails.
    pub fn put(&mut self, key: &[u8], value: Bytes, expires_at_ms: Option<u64>) {
        let (key, fingerprint) = self.named(key).clone();
        if value.len() > VALUE_BYTES_MAX.min(self.geometry.value_bytes_max()) {
            self.run = Err(VALUE_TOO_LARGE);
            return;
        }
        self.remove(fingerprint);
        let part_bytes = self.geometry.part_bytes();
        for part in 0..value.len().div_ceil(part_bytes).max(1) {
            let blob = Blob {
                key: key.clone(),
                value: value.slice(part * part_bytes..value.len().min((part + 1) * part_bytes)),
            };
            let entry = Entry {
                fingerprint,
                version: self.version,
                checksum: Entry::checksum_of(&self.geometry, fingerprint, part as u8, &blob.value),
                expires_at_ms: expires_at_ms.map(Entry::clamp_deadline),
                part: part as u8,
                key_bytes: key.len() as u16,
                value_bytes: blob.value.len() as u32,
                address: 0,
            };
            self.entries.insert(part, entry);
            self.blobs.push((entry, blob));
        }
        self.tier = Tier::Put;
        // Twice a tag's share, because other tags and plain keys may have the same bucket.
        let keys = self.entries.iter().filter(|entry| entry.part == 0).count();
        if keys > 2 * TAG_KEYS_MAX || self.entries.len() > self.geometry.entries_max() {
            self.run = Err(Error::Invalid("too many keys, or too much data, under one {tag}; use more tags"));
        } else if self.full {
            self.run = Err(Error::Full);
        }
    }

    /// Returns whether the key was present.
    pub fn delete(&mut self, key: &[u8]) -> bool {
        let present = self.version(key).is_some();
        if present {
            self.remove(self.named(key).1);
            self.tier = self.tier.min(Tier::Delete);
        }
        present
    }

    /// Sets or clears a key's deadline without rewriting its value. Returns whether the key was present.
    pub fn expire(&mut self, key: &[u8], expires_at_ms: Option<u64>) -> bool {
        let (fingerprint, present) = (self.named(key).1, self.version(key).is_some());
        for entry in self.entries.iter_mut().filter(|entry| entry.fingerprint == fingerprint) {
            (entry.version, entry.expires_at_ms) = (self.version, expires_at_ms.map(Entry::clamp_deadline));
        }
        if present {
            self.note_change();
            self.tier = self.tier.min(Tier::Delete);
        }
        present
    }

    /// Makes the whole call fail with [`Error::Invalid`], and change nothing.
    pub fn refuse(&mut self, reason: &'static str) {
        self.run = Err(Error::Invalid(reason));
    }

    /// Differs between two calls if the key was written, deleted or expired in between. For a present key it
    /// is the version. For an absent key it may also differ because something else in its bucket changed.
    pub fn witness(&self, key: &[u8]) -> Version {
        self.version(key).unwrap_or(crate::horizon::absent_after(self.last_change))
    }

    /// The wall clock by which this run judges deadlines.
    pub fn unix_ms(&self) -> u64 {
        self.unix_ms
    }
}
