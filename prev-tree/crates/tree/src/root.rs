//! The root, which is the only part of a collection that changes, and its bytes.
//!
//! ```text
//! root     flags | collection's id | changes | header | tail | top's link (flag 1) | sealed layer (2) | job's id, time (4)
//! ```

use std::sync::Arc;

use crate::codec::{Reader, put_number, put_string};
use crate::error::{Result, ensure};
use crate::id::{CollectionId, JobId, NodeId};
use crate::layer::{Cut, Layer};
use crate::node::Link;
use crate::run::Splice;

const HAS_TOP: u8 = 1;
const HAS_SEALED: u8 = 2;
const HAS_JOB: u8 = 4;

/// Names a collection's contents, for `WATCH`. Each write changes it, and jobs do not.
///
/// A root that is restored from a backup counts on from its old number. To tell those versions apart, add the
/// pool's own sign of a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Version {
    /// The collection.
    pub collection: CollectionId,
    /// It rises with each write.
    pub changes: u64,
}

/// The one job that may install its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listing {
    /// The job.
    pub job: JobId,
    /// The time that the caller gave when the job began or was last renewed, in the caller's own unit. It only
    /// helps others to guess that the job is dead.
    pub time: u64,
}

#[derive(Clone, Debug)]
pub(crate) enum Undo {
    Entries(Splice),
    Cuts(Vec<Cut>),
    Header(Vec<u8>),
}

#[derive(Clone, Debug)]
struct Savepoint {
    changes: u64,
    log: Vec<Undo>,
}

/// A collection: an ordered map from bytes to bytes. Its encoding is the value of the user's key.
///
/// A clone is a snapshot, and costs a copy of the tail.
#[derive(Clone, Debug)]
pub struct Root {
    version: Version,
    header: Vec<u8>,
    /// Takes all writes.
    pub(crate) tail: Layer,
    /// An earlier tail, which a job is to move into nodes. It stays as it is until one has.
    pub(crate) sealed: Arc<Layer>,
    pub(crate) top: Option<Link>,
    pub(crate) listing: Option<Listing>,
    savepoint: Option<Savepoint>,
}

impl Root {
    /// An empty collection.
    pub fn new(collection: CollectionId) -> Root {
        Root {
            version: Version { collection, changes: 0 },
            header: Vec::new(),
            tail: Layer::default(),
            sealed: Arc::default(),
            top: None,
            listing: None,
            savepoint: None,
        }
    }

    /// Takes any bytes, and allocates only in proportion to their length.
    pub fn decode(bytes: &[u8]) -> Result<Root> {
        let mut reader = Reader(bytes);
        let flags = reader.byte()?;
        ensure(flags <= HAS_TOP | HAS_SEALED | HAS_JOB, "a root has unknown flags")?;
        let mut root = Root::new(CollectionId(u128::from_be_bytes(reader.array()?)));
        root.version.changes = reader.number()?;
        root.header = reader.string()?.to_vec();
        root.tail = Layer::decode(&mut reader)?;
        if flags & HAS_TOP != 0 {
            root.top = Some(Link::decode(&mut reader)?);
        }
        if flags & HAS_SEALED != 0 {
            root.sealed = Layer::decode(&mut reader)?.into();
        }
        if flags & HAS_JOB != 0 {
            let job = JobId(u128::from_be_bytes(reader.array()?));
            root.listing = Some(Listing { job, time: reader.number()? });
        }
        reader.end()?;
        ensure(root.count() >= 0, "a root has a negative count")?;
        Ok(root)
    }

    /// The bytes to store: the header, the [backlog](Self::backlog), and at most 128 more.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.header.len() + self.backlog() + 128);
        let flag = |flag, set| if set { flag } else { 0 };
        out.push(
            flag(HAS_TOP, self.top.is_some())
                | flag(HAS_SEALED, !self.sealed.is_empty())
                | flag(HAS_JOB, self.listing.is_some()),
        );
        out.extend_from_slice(&self.version.collection.0.to_be_bytes());
        put_number(&mut out, self.version.changes);
        put_string(&mut out, &self.header);
        self.tail.encode(&mut out);
        if let Some(top) = &self.top {
            top.encode(&mut out);
        }
        if !self.sealed.is_empty() {
            self.sealed.encode(&mut out);
        }
        if let Some(listing) = self.listing {
            out.extend_from_slice(&listing.job.0.to_be_bytes());
            put_number(&mut out, listing.time);
        }
        out
    }

    /// The id that the collection was made with.
    pub fn id(&self) -> CollectionId {
        self.version.collection
    }

    /// The version of the keys, the values and the header.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The number of keys. It needs no node.
    pub fn len(&self) -> u64 {
        self.count().max(0) as u64
    }

    /// Whether there is no key. There may still be nodes.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(crate) fn count(&self) -> i64 {
        self.stored() + self.sealed.gain() + self.tail.gain()
    }

    /// The number of keys in the nodes alone.
    pub(crate) fn stored(&self) -> i64 {
        self.top.map_or(0, |top| top.count)
    }

    /// The node from which all others are reached, if there are any. Nodes leave the tree only when it changes.
    pub fn top(&self) -> Option<NodeId> {
        self.top.map(|top| top.id)
    }

    /// The bytes of the changes that no node has yet. The caller must hold writes back while this is too much for
    /// one value: the root itself refuses none.
    pub fn backlog(&self) -> usize {
        self.tail.size() + self.sealed.size()
    }

    /// The caller's own few bytes, such as the type, its counts, or a stream's last id. At first there are none.
    pub fn header(&self) -> &[u8] {
        &self.header
    }

    /// Replaces the header, which is a write like any other.
    pub fn set_header(&mut self, header: &[u8]) {
        let old = std::mem::replace(&mut self.header, header.to_vec());
        self.changed(Undo::Header(old));
    }

    /// Keeps all writes so far, and lets [`rollback`](Self::rollback) undo those that follow. It is cheap, so set
    /// one before each command that may miss after its first write.
    pub fn savepoint(&mut self) {
        let mut log = self.savepoint.take().map(|old| old.log).unwrap_or_default();
        log.clear();
        self.savepoint = Some(Savepoint { changes: self.version.changes, log });
    }

    /// Puts the keys, values, header and version back as they were at the savepoint, which stays.
    ///
    /// # Panics
    /// If there is no savepoint. To begin or install a job ends it.
    pub fn rollback(&mut self) {
        let savepoint = self.savepoint.as_mut().expect("a rollback needs a savepoint");
        self.version.changes = savepoint.changes;
        while let Some(undo) = savepoint.log.pop() {
            match undo {
                Undo::Entries(splice) => self.tail.run.undo(splice),
                Undo::Cuts(cuts) => self.tail.cuts = cuts,
                Undo::Header(header) => self.header = header,
            }
        }
    }

    pub(crate) fn end_savepoint(&mut self) {
        self.savepoint = None;
    }

    pub(crate) fn advance_version(&mut self) {
        self.version.changes = self.version.changes.wrapping_add(1);
    }

    pub(crate) fn changed(&mut self, undo: Undo) {
        self.advance_version();
        if let Some(savepoint) = &mut self.savepoint {
            savepoint.log.push(undo);
        }
    }
}
