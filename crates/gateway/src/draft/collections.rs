//! A draft's way to the collections at its keys. A root stays decoded from the first command on it to the end of the run.

use std::collections::HashMap;
use std::rc::Rc;

use client::internal::{Collection, Desk, Stock};
use client::{Start, Stop, ValueKind};
use tree::{Root, Source as Nodes};

use super::{Change, Contents, Draft, KeyState, Source};
use crate::resp::reply::Reply;

impl From<Reply> for Stop<Reply> {
    fn from(reply: Reply) -> Stop<Reply> {
        Stop::Own(reply)
    }
}

impl Draft<'_> {
    /// Reads the tree of the collection at `key`. An absent key has an empty one. If `read` lacks a node, the run is void.
    pub fn read_collection<T>(
        &mut self,
        key: &[u8],
        read: impl FnOnce(&mut Draft, &Root, &dyn Nodes) -> Result<T, Stop<Reply>>,
    ) -> Result<T, Reply> {
        let desk = self.desk().clone();
        let collection = self.open(self.index(key))?.cloned().unwrap_or_else(|| desk.new_collection());
        desk.read(key, &collection, |root, nodes| read(self, root, nodes))
    }

    /// Like [`Draft::read_collection`], but it may write. If `change` fails, its writes to the root are undone. A collection
    /// that it leaves empty is deleted. Meanwhile the draft is good only for other keys.
    pub fn change_collection<T>(
        &mut self,
        key: &[u8],
        start: Start,
        change: impl FnOnce(&mut Draft, &mut Root, &dyn Nodes) -> Result<T, Stop<Reply>>,
    ) -> Result<T, Reply> {
        let (desk, index) = (self.desk().clone(), self.index(key));
        let held = if start == Start::Held { self.open(index)?.cloned() } else { None };
        let expires_at_ms = self.expires_at_ms(index).filter(|_| start != Start::Replacing);
        let was_held = held.is_some();
        if was_held {
            // With a second reference, each command would copy the root.
            self.states[index].contents = Contents::Absent;
        }
        let mut collection = held.unwrap_or_else(|| desk.new_collection());
        let backlog = collection.root().backlog();
        let outcome = desk.change(key, &mut collection, |root, nodes| change(self, root, nodes));
        self.spend(collection.root().backlog().saturating_sub(backlog));
        match outcome {
            Ok((_, has_changed)) if has_changed || (start == Start::Replacing && self.contains(key)) => {
                let is_empty = collection.root().is_empty();
                let contents =
                    if is_empty { Contents::Absent } else { Contents::Open(collection, expires_at_ms) };
                self.states[index] = KeyState { contents, change: Change::Contents };
                self.write_count += 1;
            }
            _ if was_held => self.states[index].contents = Contents::Open(collection, expires_at_ms),
            _ => {}
        }
        outcome.map(|(output, _)| output)
    }

    /// The deadline that a key is stored with.
    pub fn deadline_ms(&self, key: &[u8]) -> Option<u64> {
        self.expires_at_ms(self.index(key))
    }

    /// The time up to which all deadlines have passed. The run takes effect at that time, as if it had been told it.
    pub fn passed_ms(&self) -> u64 {
        match &self.source {
            _ if self.keeps_expired => 0,
            Source::Update(update) => update.pool_time().earliest_ms(),
            Source::Snapshot { time, .. } => time.earliest_ms(),
        }
    }

    /// A random number. Each run of one call draws the same ones.
    pub fn random(&self) -> u64 {
        self.desk().random()
    }

    /// Gives a draft of a snapshot its nodes and its random numbers.
    pub fn sit_at(&mut self, desk: Rc<Desk>) {
        self.desk = desk.into();
    }

    /// Whether the run will be thrown away, for lack of memory or of a node.
    pub fn is_void(&self) -> bool {
        self.void || self.desk.get().is_some_and(|desk| desk.is_void())
    }

    fn desk(&self) -> &Rc<Desk> {
        self.desk.get_or_init(|| match &self.source {
            Source::Update(update) => update.desk().clone(),
            Source::Snapshot { .. } => Desk::new(&Stock::new(HashMap::new(), rand::random)),
        })
    }

    pub(super) fn expires_at_ms(&self, index: usize) -> Option<u64> {
        match &self.states[index].contents {
            Contents::Absent => None,
            Contents::Stored(..) => self.update().expires_at_ms(&self.keys[index]),
            Contents::Loaded(value) => value.expires_at_ms,
            Contents::Open(_, expires_at_ms) => *expires_at_ms,
        }
    }

    /// Comes before anything takes a collection from the update, or looks at its version. So no command, and no snapshot, has
    /// a field whose time has come. A command that only replaces or deletes the key needs none of its nodes.
    pub(super) fn lapse_fields(&mut self, index: usize) -> Result<(), Reply> {
        let contents = &mut self.states[index].contents;
        if let (Contents::Stored(_, ValueKind::COLLECTION), Source::Update(update)) =
            (&contents, &mut self.source)
            && !self.keeps_expired
        {
            let key = &self.keys[index];
            self.has_lapsed_fields |= update.lapse_fields(key)?;
            *contents = update
                .kind(key)
                .map_or(Contents::Absent, |kind| Contents::Stored(update.value_bytes(key), kind));
        }
        Ok(())
    }

    /// Decodes the collection at a key. `None` if that is absent.
    pub(super) fn open(&mut self, index: usize) -> Result<Option<&Rc<Collection>>, Reply> {
        if self.kind_at(index).is_some_and(|kind| kind != ValueKind::COLLECTION) {
            return Err(Reply::WRONG_TYPE);
        }
        self.lapse_fields(index)?;
        let decoded = match &self.states[index].contents {
            Contents::Absent | Contents::Open(..) => None,
            Contents::Stored(..) => self.update().collection(&self.keys[index])?,
            Contents::Loaded(value) => Some(Rc::new(Collection::decode(&value.bytes)?)),
        };
        if let Some(collection) = decoded {
            self.states[index].contents = Contents::Open(collection, self.expires_at_ms(index));
        }
        Ok(if let Contents::Open(collection, _) = &self.states[index].contents {
            Some(collection)
        } else {
            None
        })
    }
}
