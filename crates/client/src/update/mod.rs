//! The next state of a bucket, while a step's calls are applied to it one after another.

pub(crate) mod collection;
mod collections;
pub(crate) mod desk;
mod fields;
mod intents;
pub(crate) mod large_tags;
mod layers;
pub(crate) mod limits;
pub(crate) mod node_cache;
mod overflow;
mod span;

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::SystemTime;

use bytes::{Buf, Bytes};
use layout::{
    Blob, Bucket, Entry, Fingerprint, Geometry, Role, State, Tier, TransactionId, ValueKind, Version,
    WriteId, intent_on, outlying_rank,
};
use protocol::{Generation, Rank, Timeline, View};
use replica::{Blobs, Era, Node, PoolTime, Stamp};
use smallvec::SmallVec;

pub use self::collections::WRONG_KIND;
pub(crate) use self::collections::{Sequel, stop};
use self::desk::Desk;
pub use self::intents::Noted;
pub(crate) use self::intents::{ShortValues, Staged, Wording, short_values};
use self::large_tags::Naming;
pub(crate) use self::layers::Layers;
pub(crate) use self::limits::BUCKET_FULL;
pub(crate) use self::span::{Changes, Directory, Effects, Excerpt, KeyChange};
use self::span::{Parcel, Span};
use crate::error::Error;
use crate::expiry::{Expiry, from_stamp};
use crate::into_bytes::IntoBytes;
use crate::types::Sight;
use crate::types::{Item, VALUE_BYTES_MAX};

pub(crate) const CALLS_PER_STEP_MAX: usize = Version::POSITIONS as usize - 1;

pub(crate) const VALUE_TOO_LARGE: Error =
    Error::Invalid("the value is larger than 1 MiB; split it over several keys");

/// An intent is in the call's way. No caller sees this: the call waits for the intent to go, and runs again.
pub(crate) const BLOCKED: Error = Error::Invalid("a transaction has an intent on the key");

/// Like [`BLOCKED`], but the intents are on other keys. Whether the call passes a limit depends on how they end.
pub(crate) const CROWDED: Error = Error::Invalid("transactions take the room that is left");

/// The index has doubled, and the call's tags are no longer in one bucket. No caller sees this either.
pub(crate) const PARTED: Error = Error::Invalid("the keys of one call are in several buckets");

/// The pool may have been restored since the calls that this one rests on. No caller sees this either.
pub(crate) const LAPSED: Error = Error::Invalid("the pool has begun another timeline");

/// One of the call's keys has another name by now, for it is [outlying](crate::intents::outlying). No caller sees this either.
pub(crate) const MOVED: Error = Error::Invalid("a key has left the bucket of its tag");

/// Sets the witness of an absent key apart from every version.
const ABSENT: u64 = 1 << 63;

const PANICKED: Error = Error::Invalid("the update panicked; nothing was changed");

/// What a call must know of its keys before it can run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Needs {
    /// A plain put of one key. Only these are absorbed.
    Nothing,
    /// The call replaces or deletes its key, or leaves it alone.
    Versions,
    Entries,
    Values,
    /// The call deals with intents itself, so none blocks it. It may also read its keys' values, and the notes of their
    /// intents and decisions.
    Intents {
        values: bool,
        notes: bool,
    },
    /// The same, but it reads the notes of all intents and decisions in the bucket.
    AllNotes,
}

impl Needs {
    pub const HEADER_ONLY: Needs = Needs::Intents { values: false, notes: false };

    /// Whether the call must know if its key has expired. A plain put need not, nor a transaction that only ends.
    #[inline]
    pub fn minds_deadlines(self) -> bool {
        !matches!(self, Needs::Nothing | Needs::Intents { values: false, .. })
    }

    /// Whether the call reads the blobs that its keys have in this role.
    #[inline]
    pub fn reads(self, role: Role) -> bool {
        match (self, role) {
            // A call before it in the batch may apply an intent.
            (Needs::Values, Role::Value | Role::Staged) => true,
            (Needs::Intents { values, .. }, Role::Value | Role::Staged) => values,
            (Needs::Intents { notes, .. }, Role::Intent | Role::Decision) => notes,
            (Needs::AllNotes, Role::Intent | Role::Decision) => true,
            _ => false,
        }
    }
}

pub type Keys = SmallVec<[(Bytes, Fingerprint); 1]>;
pub type Change = Box<dyn FnMut(&mut Update)>;

/// The keys of one [`Server::update`](crate::Server::update). Its changes take effect together or not at all.
///
/// Every method panics on a key that the call did not name. A panic undoes the changes, and the call fails with
/// [`Error::Invalid`].
#[derive(Clone)]
pub struct Update {
    geometry: Geometry,
    /// Read after the state was, so a key that is alive now was alive in that state too.
    now: PoolTime,
    /// That of the base, or of the last call that has asked for the microsecond.
    stamp: Cell<Option<Stamp>>,
    told_time: Cell<bool>,
    /// Some call has counted a time to live from `now`, or its transaction is about to.
    began_lifetime: Cell<bool>,
    /// Some call has made a change that depends on the time, and so needs a [guard](crate::guard).
    rests_on_time: bool,
    /// The last call changed nothing itself, though it may have found a key expired.
    pub(crate) has_only_read: bool,
    /// The last call [supersedes](Update::supersede).
    pub(crate) supersedes: bool,
    /// The last call was an increment.
    pub(crate) has_only_added: bool,
    /// [Fields have lapsed](Update::lapse_fields) in the running call.
    has_lapsed_fields: bool,
    /// The keys that calls have given new deadlines, of which no reader knows yet. Each says whether its call was such that
    /// to miss it is the same as to find the key expired.
    new_deadlines: Vec<(Fingerprint, bool)>,
    /// The running call has been told the time, or rests on a key being alive.
    is_tied_to_time: Cell<bool>,
    /// The first deadline that the running call has [found ahead](Update::has_passed).
    ahead_ms: Cell<Option<u64>>,
    /// The running call has read the clock, be it only to count a time to live.
    has_read_clock: Cell<bool>,
    /// The running call depends on the time, and the clocks disagree about it.
    is_disputed: Cell<bool>,
    entries: SmallVec<[Entry; 2]>,
    blobs: Blobs,
    /// The id of the next value. It starts at random in each step.
    next_write: WriteId,
    first_version: Version,
    /// The version that the running call's writes get.
    version: Version,
    last_change: Version,
    /// That of the base.
    rank: Rank,
    /// That of the step, and so of the state that it makes.
    generation: Generation,
    timeline: Timeline,
    /// The base has a [guard](crate::guard).
    is_guarded: bool,
    /// With more keys, a tag overflows.
    tag_keys_max: usize,
    /// Present while a caller's change runs that has outlying keys.
    naming: Option<Rc<Naming>>,
    pub(crate) keys: Keys,
    full: bool,
    run: Result<bool, Error>,
    /// The space that the running call's changes may use.
    tier: Tier,
    /// Some call has [borrowed room](Update::borrow_room).
    has_borrowed: bool,
    /// The transaction whose intents the running call has written.
    staging: Option<TransactionId>,
    /// Present if the keys have several tags. They are then all in there.
    span: Option<Box<Span>>,
    /// Present while a caller's own change runs.
    desk: Option<Rc<Desk>>,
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

/// What the keys and values of a bucket take, once each staged value has replaced the old one.
fn lasting_bytes(entries: &[Entry]) -> usize {
    let staged =
        Vec::from_iter(entries.iter().filter(|it| it.role == Role::Staged).map(Entry::key_fingerprint));
    let lasts = |it: &&Entry| {
        it.role == Role::Staged || (it.role == Role::Value && !staged.contains(&it.fingerprint))
    };
    entries.iter().filter(lasts).map(Entry::total_bytes).sum()
}

impl Update {
    /// Begins from `base`. The step lends its blobs until [`Update::finish`]. If `full`, it takes only what shrinks the bucket.
    pub(crate) fn new(
        node: &Node,
        era: &Era,
        bucket: Bucket,
        base: &State,
        blobs: Blobs,
        full: bool,
        tag_keys_max: usize,
    ) -> Update {
        let host = &node.context.host;
        let version = Version::first_of(era.map.partition(bucket.partition).floor, base.rank.seq + 1);
        let now = node.context.clock.now();
        let parcel = Parcel {
            entries: base.entries.iter().filter(|entry| entry.role != Role::Kept).copied().collect(),
            blobs,
            keys: Keys::new(),
            geometry: node.geometry,
            now,
            next_write: WriteId(host.random()),
            first_version: version,
            version,
            last_change: Version(
                (version.0 - 1).saturating_sub(u64::from(base.unchanged) * Version::POSITIONS),
            ),
            rank: base.rank,
            generation: era.group(bucket).generation(),
            timeline: era.map.timeline,
            is_guarded: base.guarded,
            tag_keys_max,
        };
        Update { stamp: Cell::new(now.heed(base.stamp)), full, ..Update::from_parcel(parcel) }
    }

    #[inline]
    fn from_parcel(parcel: Parcel) -> Update {
        Update {
            geometry: parcel.geometry,
            now: parcel.now,
            stamp: Cell::new(None),
            told_time: Cell::new(false),
            began_lifetime: Cell::new(false),
            rests_on_time: false,
            has_only_read: false,
            supersedes: false,
            has_only_added: false,
            has_lapsed_fields: false,
            new_deadlines: Vec::new(),
            is_tied_to_time: Cell::new(false),
            ahead_ms: Cell::new(None),
            has_read_clock: Cell::new(false),
            is_disputed: Cell::new(false),
            entries: parcel.entries,
            blobs: parcel.blobs,
            next_write: parcel.next_write,
            first_version: parcel.first_version,
            version: parcel.version,
            last_change: parcel.last_change,
            rank: parcel.rank,
            generation: parcel.generation,
            timeline: parcel.timeline,
            is_guarded: parcel.is_guarded,
            tag_keys_max: parcel.tag_keys_max,
            naming: None,
            keys: parcel.keys,
            full: false,
            run: Ok(false),
            tier: Tier::Delete,
            has_borrowed: false,
            staging: None,
            span: None,
            desk: None,
        }
    }

    /// The base only added a [guard](crate::guard) to the state before it, so absent keys keep their witness. That state
    /// had this count of [unchanged](State::unchanged) ones.
    pub(crate) fn overlook_guard(&mut self, unchanged: u32) {
        self.last_change.0 =
            self.last_change.0.saturating_sub((1 + u64::from(unchanged)) * Version::POSITIONS);
    }

    /// The caller counts on its keys being as this run leaves them, even if it changes nothing. So no write that was given up
    /// before the call may land after it. That [usually takes a write](protocol::give_up).
    #[doc(hidden)]
    pub fn supersede(&mut self) {
        self.supersedes = true;
    }

    /// Whether no increment that was given up before the last call may follow it.
    pub(crate) fn has_overwritten(&self) -> bool {
        self.supersedes || (self.run.is_ok() && !self.has_only_read && !self.has_only_added)
    }

    /// Runs one call, and undoes it if it fails. Returns whether it changed anything.
    pub(crate) fn apply(&mut self, keys: &Keys, needs: Needs, change: &mut Change) -> Result<bool, Error> {
        self.naming = None;
        self.keys = keys.clone();
        self.run = Ok(false);
        self.tier = Tier::Delete;
        self.staging = None;
        (self.supersedes, self.has_only_added) = (false, false);
        self.move_time_on();
        let must_expire = needs != Needs::Nothing && !self.expire_keys(keys);
        // A transaction is judged when its change runs. Its other calls must go through, whatever the time.
        self.is_disputed
            .set(!matches!(needs, Needs::Nothing | Needs::Intents { .. }) && self.has_disputed_key());
        // An expiry stands even if the call fails, for the call may have failed because of it.
        let before = (self.entries.clone(), self.last_change, self.stamp.get());
        let intent =
            self.effect_on_keys().filter(|_| !matches!(needs, Needs::Intents { .. } | Needs::AllNotes));
        let is_blocked = |changes| intent.is_some_and(|effect| effect.blocks(changes));
        // Whoever finds a key past its deadline writes. So only another key could show that a change came too late for it.
        self.is_tied_to_time.set(keys.len() > 1 && self.has_key_with_deadline());
        self.has_read_clock.set(false);
        let has_expired = std::mem::replace(&mut self.run, Ok(false)) == Ok(true);
        if !matches!(needs, Needs::Intents { .. } | Needs::AllNotes) && self.lacks_key() {
            self.run = Err(MOVED);
        } else if !is_blocked(must_expire) && catch_unwind(AssertUnwindSafe(|| change(self))).is_err() {
            // The task that runs the change has the bucket's turn, and other callers wait for it.
            self.run = Err(PANICKED);
        }
        self.has_only_read = self.run != Ok(true);
        let has_expired = std::mem::take(&mut self.has_lapsed_fields) || has_expired;
        self.run = self.run.map(|has_changed| has_changed || has_expired);
        self.refuse_if_disputed();
        if is_blocked(must_expire || self.run == Ok(true)) {
            self.run = Err(BLOCKED);
        }
        let mut overflowing = None;
        if self.run == Ok(true) {
            self.drop_expired();
            self.run = self.check_limits(&mut overflowing).map(|()| true);
        }
        if self.run.is_ok() && self.tier < Tier::Delete {
            self.judge_room(&before.0);
        }
        self.rests_on_time |= needs.minds_deadlines() && self.rests_on_new_deadline();
        if self.run == Ok(true) {
            self.note_new_deadlines(needs, &before.0);
        }
        if self.run.is_err() {
            (self.entries, self.last_change, *self.stamp.get_mut()) = before;
            self.supersedes = false;
            overflowing.inspect(|key| self.overflow(key));
        }
        // A transaction closes its keys instead.
        let takes_guard = !matches!(needs, Needs::Intents { .. } | Needs::AllNotes);
        // A call that only reads counts too, if it has seen the change of a call before it.
        self.rests_on_time |= takes_guard && self.has_changed_bucket() && self.is_tied_to_time.get();
        self.blobs.retain(|(held, _)| self.entries.iter().any(|entry| entry.same_blob(held)));
        self.version.0 += 1;
        self.run
    }

    /// Deletes those of `keys` that are past their deadlines. Returns false if an intent keeps one of them.
    fn expire_keys(&mut self, keys: &Keys) -> bool {
        let mut are_all_gone = true;
        for &(_, fingerprint) in keys {
            if self.first_part(fingerprint).is_some_and(|entry| self.has_expired(entry)) {
                match intent_on(&self.entries, fingerprint) {
                    Some(_) => are_all_gone = false,
                    None => self.remove(fingerprint),
                }
            }
        }
        are_all_gone
    }

    fn has_key_with_deadline(&self) -> bool {
        let mut entries = self.keys.iter().filter_map(|&(_, fingerprint)| self.first_part(fingerprint));
        entries.any(|entry| entry.expires_at_ms.is_some())
    }

    fn note_new_deadlines(&mut self, needs: Needs, before: &[Entry]) {
        for &(_, key) in &self.keys {
            let Some(deadline_ms) = self.first_part(key).and_then(|entry| entry.expires_at_ms) else {
                continue;
            };
            let old = before.iter().find(|entry| entry.fingerprint == key);
            if old.is_none_or(|old| old.expires_at_ms != Some(deadline_ms)) {
                // A plain put may stand in for others, which began after the deadline.
                let only_creates = old.is_none() && self.keys.len() == 1 && needs != Needs::Nothing;
                self.new_deadlines.push((key, only_creates));
            }
        }
    }

    /// Whether the call that has just run found a key alive whose deadline comes with this very swap, and a reader could tell
    /// if that is late.
    fn rests_on_new_deadline(&self) -> bool {
        let mut seen =
            self.new_deadlines.iter().filter(|(key, _)| self.keys.iter().any(|named| named.1 == *key));
        seen.any(|&(_, only_creates)| !only_creates || self.run == Ok(true))
    }

    /// Whether a call has given `key` a deadline of which no reader knows yet.
    pub(crate) fn has_new_deadline(&self, key: Fingerprint) -> bool {
        self.new_deadlines.iter().any(|&(named, _)| named == key)
    }

    fn has_disputed_key(&self) -> bool {
        let mut entries = self.keys.iter().filter_map(|&(_, fingerprint)| self.first_part(fingerprint));
        self.now.is_vague() && entries.any(|entry| self.now.is_disputed(entry.expires_at_ms))
    }

    fn refuse_if_disputed(&mut self) {
        if self.is_disputed.get() {
            self.run = Err(Error::ClocksDisagree);
        }
    }

    pub(crate) fn deadline_ms(&self, expiry: Expiry) -> Option<u64> {
        expiry.deadline_ms(|| self.start_ms())
    }

    /// Notes that this run has seen a time. It is refused if there is none, and what it goes on with is thrown away.
    fn read_time(&self, unix_ms: Option<u64>) -> u64 {
        self.has_read_clock.set(true);
        self.is_disputed.update(|is_disputed| is_disputed || unix_ms.is_none());
        unix_ms.unwrap_or(self.now.unix_ms())
    }

    /// The time on which some call's outcome rests, if any does.
    pub(crate) fn time_used(&self) -> Option<PoolTime> {
        (self.began_lifetime.get() || self.has_told_time()).then_some(self.now)
    }

    /// Whether the call that has just run has read the time.
    pub(crate) fn has_seen_time(&self) -> bool {
        self.has_read_clock.get() || self.is_tied_to_time.get()
    }

    /// Runs one call by itself, and undoes it. Returns whether it has its answer from the base alone: it changed
    /// nothing, and did not read the clock.
    pub(crate) fn only_reads(&mut self, keys: &Keys, needs: Needs, change: &mut Change) -> bool {
        let before = (self.entries.clone(), self.blobs.clone(), self.last_change, self.version);
        let time_before = (self.now, self.stamp.get());
        let only_reads = self.apply(keys, needs, change) == Ok(false) && self.time_used().is_none();
        (self.entries, self.blobs, self.last_change, self.version) = before;
        (self.now, *self.stamp.get_mut()) = time_before;
        self.told_time.set(false);
        self.began_lifetime.set(false);
        self.rests_on_time = false;
        self.new_deadlines.clear();
        only_reads
    }

    pub(crate) fn rests_on_time(&self) -> bool {
        self.rests_on_time
    }

    /// Whether the last call made a change that may not use the reserves.
    pub(crate) fn has_grown(&self) -> bool {
        matches!(self.run, Ok(_) | Err(MOVED)) && self.tier == Tier::Put
    }

    /// The last reserve that the last call may use, whatever the others in its step do.
    pub(crate) fn reserve_of_call(&self) -> Tier {
        if self.run.is_ok() && !self.has_only_read { self.tier } else { Tier::Settle }
    }

    /// Whether some call has learnt of the time more than that a deadline is still ahead. Its answer may then be
    /// wrong for any earlier instant, such as the one at which the state was read.
    pub(crate) fn has_told_time(&self) -> bool {
        self.told_time.get()
    }

    /// The entries of the next state.
    pub(crate) fn finish(mut self) -> (SmallVec<[Entry; 2]>, Blobs) {
        // The replicas have the values that were only read. If the step kept them, it would write them again.
        self.blobs.retain(|(held, _)| held.version >= self.first_version);
        // Only now, because most values in a large batch are replaced at once.
        for (held, blob) in &mut self.blobs {
            held.checksum = held.checksum_of(&self.geometry, &blob.value);
            let entries = self.entries.iter_mut().filter(|entry| entry.same_blob(held));
            entries.for_each(|entry| entry.checksum = held.checksum);
        }
        (self.entries, self.blobs)
    }

    fn named(&self, key: &[u8]) -> &(Bytes, Fingerprint) {
        self.keys
            .iter()
            .find(|(named, _)| named == key || self.geometry.outlying_key(named) == Some(key))
            .expect("an update touches only the keys that it names")
    }

    fn first_part(&self, fingerprint: Fingerprint) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.fingerprint == fingerprint)
    }

    /// The first part of a key's value, in whichever excerpt has the key.
    fn entry(&self, key: &[u8]) -> Option<&Entry> {
        let home = self.of(key);
        home.first_part(home.named(key).1)
    }

    fn has_expired(&self, entry: &Entry) -> bool {
        self.now.has_passed(entry.expires_at_ms)
    }

    fn note_change(&mut self) {
        self.run = self.run.and(Ok(true));
        self.last_change = self.version;
    }

    /// For a change that may never give back what it takes.
    fn forgo_reserves(&mut self) {
        self.tier = Tier::Put;
    }

    /// For a `put` that takes a little room now, on the way to giving more back. A full pool lends it the mender's reserve.
    /// That for deletes must not be used up by anything that may last.
    pub(crate) fn borrow_room(&mut self, put: impl FnOnce(&mut Update)) {
        let before = self.tier;
        put(self);
        self.tier = before.min(Tier::Repair);
    }

    /// The last reserve that the calls may use, if none of them has [grown](Update::has_grown).
    pub(crate) fn reserve(&self) -> Tier {
        if self.has_borrowed { Tier::Repair } else { Tier::Delete }
    }

    /// A call that has shrunk the bucket on the whole gives back what it takes after all.
    fn judge_room(&mut self, before: &[Entry]) {
        if lasting_bytes(&self.entries) < lasting_bytes(before) {
            self.tier = Tier::Delete;
        } else if self.tier == Tier::Repair {
            self.has_borrowed = true;
        } else if self.full {
            self.run = Err(Error::Full);
        }
    }

    /// Drops the keys that had expired before this call, unless an intent keeps them. The record is rewritten anyway.
    fn drop_expired(&mut self) {
        let is_due = |entry: &&Entry| {
            entry.is_key()
                && entry.version != self.version
                && self.has_expired(entry)
                && intent_on(&self.entries, entry.fingerprint).is_none()
        };
        let due = Vec::from_iter(self.entries.iter().filter(is_due).map(|entry| entry.fingerprint));
        if !due.is_empty() {
            self.entries.retain(|entry| !due.contains(&entry.fingerprint));
        }
    }

    fn remove(&mut self, fingerprint: Fingerprint) {
        self.entries.retain(|entry| entry.fingerprint != fingerprint);
        self.note_change();
    }

    /// The key's version, or `None` if it is absent. In an update across tags, or in one that has
    /// [overflowed](crate::TAG_KEYS_MAX), a key that this update has written gets its version only afterwards.
    pub fn version(&self, key: impl AsRef<[u8]>) -> Option<Version> {
        Some(self.shown(key.as_ref(), self.entry(key.as_ref())?.version))
    }

    /// The length of a key's value, without the copy that [`Update::get`] makes. 0 if it is absent.
    pub fn value_bytes(&self, key: impl AsRef<[u8]>) -> usize {
        let home = self.of(key.as_ref());
        let fingerprint = home.named(key.as_ref()).1;
        let parts = home.entries.iter().filter(|entry| entry.fingerprint == fingerprint);
        parts.map(|part| part.value_bytes as usize).sum()
    }

    /// The kind of a key's value, without the copy that [`Update::get`] makes. `None` if it is absent.
    #[doc(hidden)]
    pub fn kind(&self, key: &[u8]) -> Option<ValueKind> {
        Some(self.entry(key)?.kind)
    }

    /// Like [`Update::put_expiring`], for a value of any kind.
    #[doc(hidden)]
    pub fn put_kind(&mut self, key: &[u8], value: Bytes, kind: ValueKind, expires_at_ms: Option<u64>) {
        if let Some(excerpt) = self.excerpt_of(key) {
            return excerpt.put_kind(key, value, kind, expires_at_ms);
        }
        self.put_until(key, value, expires_at_ms);
        let fingerprint = self.named(key).1;
        self.entries
            .iter_mut()
            .filter(|entry| entry.fingerprint == fingerprint)
            .for_each(|entry| entry.kind = kind);
    }

    /// What the key holds, with this update's changes so far. It copies the value.
    pub fn get(&self, key: impl AsRef<[u8]>) -> Option<Item> {
        let home = self.of(key.as_ref());
        let first = home.entry(key.as_ref())?;
        let parts = home.entries.iter().filter(|entry| entry.fingerprint == first.fingerprint);
        let version = self.shown(key.as_ref(), first.version);
        Some(Item { version, ..Item::new(first, assemble(&home.blobs, parts)) })
    }

    /// The entry and the first part of the value of the call's first key, without a copy.
    pub(crate) fn peek(&self) -> Option<(&Entry, &[u8])> {
        let first = self.first_part(self.keys[0].1)?;
        let (_, blob) =
            self.blobs.iter().find(|(held, _)| held.same_blob(first)).expect("the value was fetched");
        Some((first, &blob.value))
    }

    /// Stores a value that does not expire. If it is too large, or there is no room for it, the whole call fails.
    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl IntoBytes) {
        self.put_expiring(key, value, Expiry::Never);
    }

    /// Like [`Update::put`], with an expiry. A time to live runs from [`Update::now`], rounded down to a millisecond.
    pub fn put_expiring(&mut self, key: impl AsRef<[u8]>, value: impl IntoBytes, expiry: Expiry) {
        let deadline_ms = self.deadline_ms(expiry);
        self.put_until(key.as_ref(), value.into_bytes(), deadline_ms);
        self.delete_if_passed(key.as_ref(), deadline_ms);
    }

    /// For a key that has just been given this deadline. The rest of the run must see what any later call would.
    fn delete_if_passed(&mut self, key: &[u8], deadline_ms: Option<u64>) {
        if self.now.has_passed(deadline_ms) {
            self.delete(key);
        }
    }

    pub(crate) fn put_until(&mut self, key: &[u8], value: Bytes, expires_at_ms: Option<u64>) {
        if let Some(excerpt) = self.excerpt_of(key) {
            return excerpt.put_until(key, value, expires_at_ms);
        }
        let (key, fingerprint) = self.named(key).clone();
        if value.len() > VALUE_BYTES_MAX.min(self.geometry.value_bytes_max()) {
            self.run = Err(VALUE_TOO_LARGE);
            return;
        }
        let is_from_this_step = |entry: &&Entry| entry.version >= self.first_version;
        let known_tag = self.first_part(fingerprint).filter(is_from_this_step).map(|entry| entry.tag);
        self.remove(fingerprint);
        // An earlier value from this same call is needed no more, not even to undo the call.
        self.blobs.retain(|(held, _)| held.fingerprint != fingerprint || held.version != self.version);
        let tag = known_tag.unwrap_or_else(|| self.geometry.tag_hash(&key));
        let expires_at_ms = expires_at_ms.map(Entry::clamp_deadline);
        let entry = Entry { fingerprint, tag, write: self.new_write(), expires_at_ms, ..Entry::default() };
        self.insert(entry, Blob { key, value });
        self.forgo_reserves();
    }

    /// Puts a new blob first, with an entry like `entry` for each of its parts.
    fn insert(&mut self, entry: Entry, blob: Blob) {
        let part_bytes = self.geometry.part_bytes();
        let parts = self.geometry.parts(blob.value.len());
        for (part, Blob { key, mut value }) in std::iter::repeat_n(blob, parts).enumerate() {
            value.advance(part * part_bytes);
            value.truncate(part_bytes);
            let entry = Entry {
                version: self.version,
                part: part as u8,
                key_bytes: key.len() as u16,
                value_bytes: value.len() as u16,
                ..entry
            };
            self.entries.insert(part, entry);
            self.blobs.push((entry, Blob { key, value }));
        }
    }

    /// Removes the key. Returns whether it was present.
    pub fn delete(&mut self, key: impl AsRef<[u8]>) -> bool {
        let key = key.as_ref();
        self.supersede();
        if let Some(excerpt) = self.excerpt_of(key) {
            return excerpt.delete(key);
        }
        let present = self.version(key).is_some();
        if present {
            self.remove(self.named(key).1);
        }
        present
    }

    /// Sets or clears a key's deadline without rewriting its value. Returns whether the key was present.
    pub fn expire(&mut self, key: impl AsRef<[u8]>, expiry: Expiry) -> bool {
        self.supersede();
        let expiry = self.expiry_to_store(key.as_ref(), expiry);
        self.store_expiry(key, expiry)
    }

    /// The same for a caller who has seen to it that a hash still ends with its last field.
    #[doc(hidden)]
    pub fn store_expiry(&mut self, key: impl AsRef<[u8]>, expiry: Expiry) -> bool {
        let deadline_ms = self.deadline_ms(expiry);
        let was_present = self.expire_at(key.as_ref(), deadline_ms);
        self.delete_if_passed(key.as_ref(), deadline_ms);
        was_present
    }

    pub(crate) fn expire_at(&mut self, key: &[u8], expires_at_ms: Option<u64>) -> bool {
        if let Some(excerpt) = self.excerpt_of(key) {
            return excerpt.expire_at(key, expires_at_ms);
        }
        let fingerprint = self.named(key).1;
        let present = self.version(key).is_some();
        for entry in self.entries.iter_mut().filter(|entry| entry.fingerprint == fingerprint) {
            entry.version = self.version;
            entry.expires_at_ms = expires_at_ms.map(Entry::clamp_deadline);
        }
        if present {
            self.note_change();
            self.forgo_reserves();
        }
        present
    }

    /// Makes the whole call fail with [`Error::Invalid`], and change nothing.
    pub fn refuse(&mut self, reason: &'static str) {
        self.fail(Error::Invalid(reason));
    }

    pub(crate) fn fail(&mut self, error: Error) {
        self.run = Err(error);
    }

    /// Differs between two calls if the key was written, deleted or expired in between. For a present key it
    /// is the version. For an absent key it may also differ because something else in its bucket changed, or its floor rose.
    #[doc(hidden)]
    pub fn witness(&self, key: &[u8]) -> Version {
        self.version(key).unwrap_or_else(|| Version(ABSENT | self.shown(key, self.of(key).last_change).0))
    }

    pub(crate) fn witnesses(&self) -> Vec<Version> {
        self.keys.iter().map(|(key, _)| self.witness(key)).collect()
    }

    /// For a call on one tag.
    #[doc(hidden)]
    pub fn sight(&self, key: &[u8]) -> Sight {
        let view = self.rank.view.max(View { generation: self.generation, number: 0 });
        let rank = if self.has_changed_bucket() { Rank { view, seq: self.rank.seq + 1 } } else { self.rank };
        let rank = if self.lift_of(key).is_some() { outlying_rank(rank) } else { rank };
        Sight { rank, version: self.version(key), timeline: self.timeline }
    }

    /// Whether the running call's step is in this timeline. If not, the call fails as [`LAPSED`].
    pub(crate) fn require(&mut self, timeline: Timeline) -> bool {
        if self.timeline != timeline {
            self.run = Err(LAPSED);
        }
        self.timeline == timeline
    }

    /// Whether this call, or one before it in the same step, has changed the bucket. The witness of an absent key is
    /// then one that no later call will see.
    #[doc(hidden)]
    pub fn has_changed_bucket(&self) -> bool {
        self.last_change >= self.first_version
    }

    /// The pool's time, in whole microseconds. It stands still in a run, which counts a time to live from its millisecond.
    ///
    /// It is later than the time that any earlier update of these keys was told, by whichever server. For that, an update
    /// that asks for it costs a write even if it changes nothing. While the time is in doubt, it ends with
    /// [`Error::ClocksDisagree`].
    pub fn now(&self) -> SystemTime {
        from_stamp(self.tell_time())
    }

    /// [`Update::now`] as a stamp.
    #[doc(hidden)]
    pub fn tell_time(&self) -> Stamp {
        let unix_ms = self.unix_ms();
        self.leave_stamp(self.now.stamp());
        self.now.stamp().unwrap_or(Stamp(unix_ms * 1000))
    }

    /// From here on the run is told a later time than before, as if it were another update.
    #[doc(hidden)]
    pub fn move_time_on(&mut self) {
        self.now = self.now.after(self.stamp.get());
    }

    /// For a change that was told this time elsewhere.
    #[doc(hidden)]
    pub fn leave_stamp(&self, stamp: Option<Stamp>) {
        self.stamp.update(|last| last.max(stamp));
    }

    /// That of the next state.
    pub(crate) fn stamp(&self) -> Option<Stamp> {
        self.stamp.get()
    }

    /// The millisecond of [`Update::now`]. That may repeat, so it takes only one more round trip, which shows that the keys
    /// were still the same at that time.
    #[doc(hidden)]
    pub fn unix_ms(&self) -> u64 {
        self.tie_to_time();
        self.read_time(self.now.told_ms())
    }

    /// Makes this run take effect at its time, however late its write is. That takes a [guard](crate::guard).
    fn tie_to_time(&self) {
        self.told_time.set(true);
        self.is_tied_to_time.set(true);
    }

    /// Where a time to live begins. Unlike [`Update::unix_ms`] it is there while clocks disagree, so tell it to nobody.
    ///
    /// It is only a reading during the call, and the write may take effect later. So a time to live is as good as a fixed
    /// deadline, and takes no guard. If the key has expired meanwhile, whoever has called it absent has deleted it,
    /// and the late write loses.
    #[doc(hidden)]
    pub fn start_ms(&self) -> u64 {
        self.began_lifetime.set(true);
        // A transaction has its clock checked as it closes its keys.
        self.told_time.update(|told| told || self.span.is_some());
        self.read_time(self.now.start_ms())
    }

    /// For a change that runs elsewhere, and may depend on the time in any way.
    #[doc(hidden)]
    pub fn pool_time(&self) -> PoolTime {
        self.tie_to_time();
        self.start_ms();
        self.now
    }

    /// Whether a key with this deadline would have expired.
    #[doc(hidden)]
    pub fn has_passed(&self, deadline_ms: Option<u64>) -> bool {
        let has_passed = self.now.has_passed(deadline_ms);
        // A transaction commits much later, when the deadline may have passed after all.
        self.ahead_ms.update(|first| first.into_iter().chain(deadline_ms.filter(|_| !has_passed)).min());
        let may_pass_yet = self.span.is_some() && deadline_ms.is_some();
        self.told_time.update(|told| told || has_passed || may_pass_yet);
        self.is_disputed.update(|is_disputed| is_disputed || self.now.is_disputed(deadline_ms));
        has_passed
    }
}
