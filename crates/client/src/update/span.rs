//! An update whose keys have several tags. It is made of an **excerpt** of each tag's bucket, and changes only those
//! copies. The coordinator then stages what has changed.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use layout::{Blob, Entry, Geometry, ValueKind, Version, WriteId};
use protocol::{Generation, Rank, Timeline};
use replica::{Blobs, PoolTime, Stamp};
use smallvec::SmallVec;

use super::{Keys, PANICKED, Update};
use crate::error::Error;

/// The number of the excerpt that has each key.
pub type Directory = HashMap<Bytes, usize, FixedState>;

#[derive(Clone)]
pub(super) struct Span {
    excerpts: Vec<Update>,
    directory: Rc<Directory>,
}

/// What a transaction does to one key.
#[derive(Clone, PartialEq)]
pub enum KeyChange {
    Keep,
    Delete,
    Put { value: Bytes, kind: ValueKind, expires_at_ms: Option<u64> },
}

/// What a run has done to the keys of each excerpt, in their order.
pub type Changes = Vec<Arc<[KeyChange]>>;

/// What a run across tags has done.
#[derive(Default)]
pub struct Effects {
    /// `None` if it has only read.
    pub changes: Option<Changes>,
    /// The last microsecond that it was told, if any.
    pub stamp: Option<Stamp>,
    /// See [`Update::supersede`].
    pub supersedes: bool,
}

/// The keys of a call as they were in its bucket.
pub struct Excerpt(pub(super) Update);

/// What an [`Update`] begins from. Unlike that, it can go to another thread.
pub struct Parcel {
    pub(super) entries: SmallVec<[Entry; 2]>,
    pub(super) blobs: Blobs,
    pub(super) keys: Keys,
    pub(super) geometry: Geometry,
    pub(super) now: PoolTime,
    pub(super) next_write: WriteId,
    pub(super) first_version: Version,
    pub(super) version: Version,
    pub(super) last_change: Version,
    pub(super) rank: Rank,
    pub(super) generation: Generation,
    pub(super) timeline: Timeline,
    pub(super) is_guarded: bool,
    pub(super) tag_keys_max: usize,
}

impl From<Parcel> for Excerpt {
    fn from(parcel: Parcel) -> Excerpt {
        Excerpt(Update::from_parcel(parcel))
    }
}

impl Update {
    /// Where `key` is: here, or in one of the excerpts.
    #[inline]
    pub(super) fn of(&self, key: &[u8]) -> &Update {
        self.span.as_ref().map_or(self, |span| &span.excerpts[span.number_of(key)])
    }

    /// The updates that have the keys: the excerpts, or else this one.
    pub(crate) fn parts(&self) -> &[Update] {
        self.span.as_ref().map_or(std::slice::from_ref(self), |span| &span.excerpts)
    }

    #[inline]
    pub(super) fn excerpt_of(&mut self, key: &[u8]) -> Option<&mut Update> {
        let span = self.span.as_mut()?;
        let number = span.number_of(key);
        Some(&mut span.excerpts[number])
    }

    fn values_of_keys(&self) -> impl Iterator<Item = (&Bytes, &Entry)> {
        self.keys.iter().flat_map(|(key, fingerprint)| {
            self.entries
                .iter()
                .filter(|entry| entry.fingerprint == *fingerprint)
                .map(move |entry| (key, entry))
        })
    }

    /// The length of the values of all the call's keys.
    pub(crate) fn bytes_of_keys(&self) -> usize {
        self.values_of_keys().map(|(_, entry)| usize::from(entry.value_bytes)).sum()
    }

    pub(crate) fn versions(&self) -> Vec<Option<Version>> {
        self.keys.iter().map(|(key, _)| self.version(key)).collect()
    }

    pub(crate) fn excerpt(&self, with_values: bool) -> Excerpt {
        self.parcel(with_values).into()
    }

    /// Values are copied, for they may be slices of a large reply.
    pub(crate) fn parcel(&self, with_values: bool) -> Parcel {
        let copy = |(key, entry): (&Bytes, &Entry)| {
            let (_, blob) =
                self.blobs.iter().find(|(held, _)| held.same_blob(entry)).expect("it was fetched");
            (*entry, Blob { key: key.clone(), value: Bytes::copy_from_slice(&blob.value) })
        };
        Parcel {
            entries: self.values_of_keys().map(|(_, entry)| *entry).collect(),
            blobs: self.values_of_keys().filter(|_| with_values).map(copy).collect(),
            keys: self.keys.clone(),
            geometry: self.geometry,
            now: self.now,
            next_write: self.next_write,
            first_version: self.first_version,
            version: self.version,
            last_change: self.last_change,
            rank: self.rank,
            generation: self.generation,
            timeline: self.timeline,
            is_guarded: self.is_guarded,
            tag_keys_max: self.tag_keys_max,
        }
    }

    /// Runs `change` on copies of `excerpts`.
    pub(crate) fn run_across<'a, T>(
        excerpts: impl Iterator<Item = &'a Excerpt> + Clone,
        directory: &Rc<Directory>,
        now: PoolTime,
        change: impl FnOnce(&mut Update) -> T,
    ) -> Result<(T, Effects), Error> {
        let mut copies: Vec<Update> = excerpts.clone().map(|it| Update { now, ..it.0.clone() }).collect();
        for copy in &mut copies {
            copy.expire_keys(&copy.keys.clone());
        }
        let mut whole = Update {
            entries: SmallVec::new(),
            blobs: SmallVec::new(),
            keys: Keys::new(),
            stamp: None.into(),
            told_time: false.into(),
            began_lifetime: false.into(),
            new_deadlines: Vec::new(),
            is_tied_to_time: false.into(),
            ahead_ms: None.into(),
            has_read_clock: false.into(),
            is_disputed: copies.iter().any(Update::has_disputed_key).into(),
            run: Ok(false),
            span: None,
            desk: None,
            naming: None,
            ..copies[0]
        };
        whole.span = Some(Box::new(Span { excerpts: copies, directory: directory.clone() }));
        let run = || {
            let output = change(&mut whole);
            whole.refuse_if_disputed();
            let copies = &whole.span.as_ref().expect("it was just set").excerpts;
            let has_changed =
                copies.iter().try_fold(whole.run?, |any, copy| Ok::<_, Error>(any | copy.run?))?;
            let changes =
                || excerpts.zip(copies).map(|(before, after)| after.changes_since(before)).collect();
            Ok((
                output,
                Effects {
                    changes: has_changed.then(changes),
                    stamp: whole.stamp(),
                    supersedes: whole.supersedes,
                },
            ))
        };
        catch_unwind(AssertUnwindSafe(run)).unwrap_or(Err(PANICKED))
    }

    pub(super) fn changes_since<C: FromIterator<KeyChange>>(&self, Excerpt(before): &Excerpt) -> C {
        let change = |(key, fingerprint): &(Bytes, _)| {
            // A key that was put and deleted again has left its blob. A WATCH must notice that as the commit comes.
            let is_new = |held: &Entry| held.fingerprint == *fingerprint && held.version == self.version;
            let was_put = self.blobs.iter().any(|(held, _)| is_new(held));
            if self.version(key) == before.version(key) && !was_put {
                return KeyChange::Keep;
            }
            self.get(key).map_or(KeyChange::Delete, |item| KeyChange::Put {
                expires_at_ms: item.expires_at_ms(),
                value: item.value,
                kind: item.kind,
            })
        };
        self.keys.iter().map(change).collect()
    }
}

impl Span {
    fn number_of(&self, key: &[u8]) -> usize {
        let outlying = || self.directory.get(&self.excerpts[0].geometry.outlying_name(key));
        *self.directory.get(key).or_else(outlying).expect("an update touches only the keys that it names")
    }
}

impl Excerpt {
    pub fn witnesses(&self) -> Vec<Version> {
        self.0.witnesses()
    }

    pub fn bytes_of_keys(&self) -> usize {
        self.0.bytes_of_keys()
    }

    pub fn has_deadline(&self) -> bool {
        self.0.entries.iter().any(|entry| entry.expires_at_ms.is_some())
    }
}
