//! An update's collections, and the review of what a run has done to them.
//!
//! A run may treat a collection's value as any other: delete it, replace it, or move it to another key. The review finds
//! that out afterwards, by comparing the keys with what they were, so no command has to know of nodes.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use bytes::Bytes;
use layout::{Entry, Role, ValueKind, Version};
use tree::{Root, Source};

use super::{PANICKED, Update, assemble};
use crate::error::Error;
use crate::update::collection::{Collection, Sizes, Stamp};
use crate::update::desk::{Desk, Setback, Start, Stock, Stop};

/// What a call on a collection ends with if its key holds something else.
pub const WRONG_KIND: Error = Error::Invalid("the key holds another kind of value");
const TOO_MUCH_CHANGE: Error = Error::Invalid(
    "one atomic step may change at most 1 MiB of a collection; nothing was changed, use several",
);
const SHARED_NODES: Error = Error::Invalid("a large collection cannot be stored under a second key");

/// How an error of a typed call ends the work on its collection.
pub fn stop(error: types::Error) -> Stop<Error> {
    Stop::Own(match error {
        types::Error::Tree(error) => return Stop::Tree(error),
        types::Error::WrongType => WRONG_KIND,
        types::Error::NotANumber => Error::Invalid("a score must be a number"),
        types::Error::Spent => {
            Error::Invalid("one call may read 64 MiB of a collection; ask for less at a time")
        }
        types::Error::NoGroup => Error::Invalid("the stream has no such group"),
        types::Error::Limit(text) | types::Error::Refused(text) => Error::Invalid(text),
    })
}

/// What a run leaves for its call to do.
pub enum Sequel {
    /// The run has changed nothing, and counts for nothing. The update is a copy of what it began with.
    Void(Vec<Setback>, Box<Update>),
    /// Once it has committed, the collections at `due` want a job, and the nodes of those that are `dropped` are dead.
    Chores { due: Vec<Bytes>, dropped: Vec<Rc<Collection>> },
}

impl Update {
    /// Reads the tree of the collection at `key`. An absent key has an empty one.
    ///
    /// If `read` lacks a node, this run of the update is thrown away, and it runs again once the node is at hand.
    pub fn read_collection<T>(
        &self,
        key: impl AsRef<[u8]>,
        read: impl FnOnce(&Root, &dyn Source) -> Result<T, Stop<Error>>,
    ) -> Result<T, Error> {
        let (key, desk) = (key.as_ref(), self.desk());
        desk.read(key, &self.collection(key)?.unwrap_or_else(|| desk.new_collection()), read)
    }

    /// Like [`Update::read_collection`], but it may write. If `change` fails, its writes are undone. A collection that it
    /// leaves empty is deleted.
    pub fn change_collection<T>(
        &mut self,
        key: impl AsRef<[u8]>,
        start: Start,
        change: impl FnOnce(&mut Root, &dyn Source) -> Result<T, Stop<Error>>,
    ) -> Result<T, Error> {
        let (key, desk) = (key.as_ref(), self.desk().clone());
        let held = if start == Start::Held { self.collection(key)? } else { None };
        let mut collection = held.unwrap_or_else(|| desk.new_collection());
        let (output, has_changed) = desk.change(key, &mut collection, change)?;
        if collection.root.is_empty() && (has_changed || start == Start::Replacing) {
            self.delete(key);
        } else if has_changed {
            let expires_at_ms = self.expires_at_ms(key).filter(|_| start != Start::Replacing);
            self.put_collection(key, collection, expires_at_ms);
        }
        Ok(output)
    }

    /// Lends `work` a clock that tells [`Update::start_ms`], and costs nothing unless it is asked.
    pub(crate) fn with_clock<T>(&mut self, work: impl FnOnce(&mut Update, &dyn Fn() -> u64) -> T) -> T {
        let (now, is_asked) = (self.now, Cell::new(false));
        let output = work(self, &|| {
            is_asked.set(true);
            now.start_ms().unwrap_or_default()
        });
        is_asked.get().then(|| self.start_ms());
        output
    }

    /// A random number. Each run of one update draws the same ones.
    pub fn random(&self) -> u64 {
        self.desk().random()
    }

    #[doc(hidden)]
    pub fn desk(&self) -> &Rc<Desk> {
        self.desk.as_ref().expect("a caller's change runs at a desk")
    }

    #[doc(hidden)]
    pub fn expires_at_ms(&self, key: &[u8]) -> Option<u64> {
        self.entry(key)?.expires_at_ms
    }

    /// `None` if the key is absent.
    #[doc(hidden)]
    pub fn collection(&self, key: &[u8]) -> Result<Option<Rc<Collection>>, Error> {
        let (Some(entry), desk) = (self.entry(key), self.desk()) else { return Ok(None) };
        let written = desk.written.borrow();
        match written.iter().find(|it| (it.0, it.1) == (entry.fingerprint, entry.write)) {
            Some((.., collection)) => Ok(Some(collection.clone())),
            None => self.stored_collection(desk.stock(), key),
        }
    }

    pub(crate) fn stored_collection(
        &self,
        stock: &Stock,
        key: &[u8],
    ) -> Result<Option<Rc<Collection>>, Error> {
        let (Some(first), home) = (self.entry(key), self.of(key)) else { return Ok(None) };
        // A copy of an update gives its writes the same ids as the update itself does.
        let has_own_id = first.version != home.version;
        if first.kind != ValueKind::COLLECTION {
            return Err(WRONG_KIND);
        } else if let Some(known) = stock.root(first.fingerprint, first.write).filter(|_| has_own_id) {
            return Ok(Some(known));
        }
        let parts = home.entries.iter().filter(|entry| entry.fingerprint == first.fingerprint);
        let collection = Rc::new(Collection::decode(&assemble(&home.blobs, parts))?);
        if has_own_id {
            stock.keep_root(first.fingerprint, first.write, collection.clone());
        }
        Ok(Some(collection))
    }

    #[doc(hidden)]
    pub fn put_collection(&mut self, key: &[u8], collection: Rc<Collection>, expires_at_ms: Option<u64>) {
        let (value, desk) = (collection.encode(), self.desk().clone());
        if let Some(excess_bytes) = value.len().checked_sub(Sizes::of(&self.geometry).value_bytes) {
            let old = self.readable_collection(key).filter(|old| old.root.id() == collection.root.id());
            if old.is_some_and(|old| old.root.backlog() > excess_bytes) {
                desk.note(Setback::Backlog(Bytes::copy_from_slice(key)));
            } else {
                self.run = Err(TOO_MUCH_CHANGE);
            }
            return;
        }
        // A removal is noted in the root, and frees room only with a later job.
        let is_removal = |old: Rc<Collection>| {
            old.root.id() == collection.root.id() && collection.root.len() < old.root.len()
        };
        let put = |update: &mut Update| update.put_kind(key, value, ValueKind::COLLECTION, expires_at_ms);
        if self.readable_collection(key).is_some_and(is_removal) {
            self.borrow_room(put);
        } else {
            put(self);
        }
        let (entry, mut written) = (self.entry(key).expect("it was just put"), desk.written.borrow_mut());
        written.retain(|(fingerprint, ..)| *fingerprint != entry.fingerprint);
        written.push((entry.fingerprint, entry.write, collection));
    }

    /// Stores what a job has made of the collection at `key`, whose contents are the same. For a call on one tag.
    pub(crate) fn amend_collection(&mut self, stock: &Stock, key: &[u8], mut collection: Collection) {
        let &Entry { version, expires_at_ms, .. } = self.entry(key).expect("the collection is there");
        collection.stamp =
            Some(Stamp { contents: collection.version_of_contents(version), own: self.version });
        self.borrow_room(|it| it.put_kind(key, collection.encode(), ValueKind::COLLECTION, expires_at_ms));
        if let (Some(entry), Ok(_)) = (self.entry(key), self.run) {
            stock.keep_root(entry.fingerprint, entry.write, Rc::new(collection));
        }
    }

    /// Like [`Update::witness`], but a collection's jobs leave it as it is, if the update reads values.
    #[doc(hidden)]
    pub fn witness_of_contents(&self, key: &[u8]) -> Version {
        match self.readable_collection(key).zip(self.entry(key)) {
            Some((collection, root)) => self.shown(key, collection.version_of_contents(root.version)),
            None => self.witness(key),
        }
    }

    /// `None` also if the value is damaged, or has not been fetched.
    pub(super) fn readable_collection(&self, key: &[u8]) -> Option<Rc<Collection>> {
        let first = self.entry(key).filter(|entry| entry.kind == ValueKind::COLLECTION)?;
        self.of(key).blobs.iter().find(|(held, _)| held.same_blob(first))?;
        self.collection(key).ok()?
    }

    fn holds_collection(&self) -> bool {
        self.parts().iter().any(|part| {
            let mut roots =
                part.entries.iter().filter(|it| it.kind == ValueKind::COLLECTION && it.role == Role::Value);
            roots.any(|root| part.keys.iter().any(|(_, fingerprint)| *fingerprint == root.fingerprint))
        })
    }

    pub(crate) fn all_keys(&self) -> Vec<Bytes> {
        let names = self.parts().iter().flat_map(|part| &part.keys);
        names.map(|(name, _)| self.geometry.key_of(name.clone())).collect()
    }

    /// Runs a caller's change.
    pub(crate) fn run_at<T>(
        &mut self,
        desk: &Rc<Desk>,
        change: impl FnOnce(&mut Update) -> T,
    ) -> (T, Option<Box<Sequel>>) {
        // The run before may have ended in a panic.
        desk.end_run();
        self.desk = Some(desk.clone());
        let before = self.holds_collection().then(|| Box::new(self.clone()));
        let output = change(self);
        if before.is_none() && !self.holds_collection() {
            self.desk = None;
            return (output, None);
        }
        let chores = (!desk.is_void()).then(|| self.review(before.as_deref()));
        let written = desk.written.take();
        let mut setbacks = desk.end_run();
        // The run may have made the backlog itself, and then no job will shorten it.
        let had_backlog = |key| {
            before.as_ref().and_then(|it| it.readable_collection(key)).is_some_and(|it| it.root.backlog() > 0)
        };
        if setbacks.iter().any(|setback| matches!(setback, Setback::Backlog(key) if !had_backlog(key))) {
            (self.run, setbacks) = (Err(TOO_MUCH_CHANGE), Vec::new());
        }
        let sequel = match before.filter(|_| !setbacks.is_empty()) {
            Some(before) => {
                *self = Update { next_write: self.next_write, ..(*before).clone() };
                Some(Sequel::Void(setbacks, before))
            }
            None => {
                for (key, write, collection) in written.into_iter().filter(|_| self.span.is_none()) {
                    desk.stock().keep_root(key, write, collection);
                }
                chores
            }
        };
        self.desk = None;
        (output, sequel.map(Box::new))
    }

    /// Runs a change on the copy that a [void run](Sequel::Void) has left. That state has been committed, so a change that
    /// only reads it has its answer, and any other at least finds out which nodes it lacks.
    pub(crate) fn rehearse<T>(
        &self,
        change: impl FnOnce(&mut Update) -> T,
    ) -> Result<(Option<T>, Vec<Setback>), Error> {
        let mut copy = self.clone();
        (copy.told_time, copy.began_lifetime) = Default::default();
        let output = catch_unwind(AssertUnwindSafe(|| change(&mut copy))).map_err(|_| PANICKED)?;
        let setbacks = self.desk().end_run();
        let is_plain_read = |it: &Update| {
            it.run == Ok(false) && !it.supersedes && it.time_used().is_none() && !it.is_disputed.get()
        };
        let is_answer = setbacks.is_empty() && is_plain_read(&copy) && copy.parts().iter().all(is_plain_read);
        Ok((is_answer.then_some(output), setbacks))
    }

    fn review(&mut self, before: Option<&Update>) -> Sequel {
        let (desk, sizes) = (self.desk().clone(), Sizes::of(&self.geometry));
        let backlog_bytes = sizes.backlog_bytes * if desk.is_pressed.get() { 3 } else { 1 };
        let write_of = |update: &Update, key: &Bytes| Some(update.entry(key)?.write);
        let mut changed = self.all_keys();
        changed.sort_unstable();
        changed.dedup();
        changed.retain(|key| before.is_none_or(|before| write_of(before, key) != write_of(self, key)));
        let old_at = |key: &Bytes| Some((key.clone(), before?.readable_collection(key)?));
        let mut olds = Vec::from_iter(changed.iter().filter_map(old_at));
        let mut due = Vec::new();
        for key in changed {
            let Some(mut new) = self.readable_collection(&key) else { continue };
            let origin =
                olds.iter().position(|(_, old)| (old.root.id(), &old.sites) == (new.root.id(), &new.sites));
            let mut has_moved = false;
            match origin.map(|at| olds.swap_remove(at)) {
                None if !new.sites.is_empty() => self.run = Err(SHARED_NODES),
                Some((from, old))
                    if (backlog_bytes + 1..new.root.backlog()).contains(&old.root.backlog()) =>
                {
                    desk.note(Setback::Backlog(from));
                }
                Some((from, old)) if from != key && !old.sites.is_empty() => {
                    has_moved = desk.stock().has_leads(&old, &key, self.timeline);
                    if !has_moved {
                        desk.note(Setback::Move { collection: old, from, to: key.clone() });
                    }
                }
                _ => {}
            }
            if has_moved || (new.stamp.is_some() && !desk.keeps_contents.get()) {
                let Collection { root, moves, stamp, .. } = Rc::make_mut(&mut new);
                (*moves, *stamp) = (*moves + u64::from(has_moved), None);
                // Its server would look for it at the old key.
                root.listing().filter(|_| has_moved).map(|listing| root.strike_out(listing.job));
                self.put_kind(&key, new.encode(), ValueKind::COLLECTION, self.expires_at_ms(&key));
            }
            if new.has_work(&sizes) || new.is_scattered(&key) {
                due.push(key);
            }
        }
        let dropped = olds.into_iter().map(|(_, old)| old).filter(|old| !old.sites.is_empty()).collect();
        Sequel::Chores { due, dropped }
    }
}
