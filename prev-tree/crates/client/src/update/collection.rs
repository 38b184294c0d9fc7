//! What the key of a collection holds: the root of its tree, and where the nodes are.
//!
//! ```text
//! value   flags | number of sites | moves 8, if there are sites | sites | stamp, with flag 1 | root
//! site    id 16 | hash slot 2
//! stamp   the version of the last command's write 8 | the version of this write 8
//! ```
//!
//! No value looks like a number to an increment, for its first byte is 0 or 1.

use bytes::{Buf, BufMut, Bytes};
use layout::{Geometry, HashSlot, Version};
use smallvec::SmallVec;
use tree::{CollectionId, Root, Shape};

use crate::error::Error;
use crate::types::VALUE_BYTES_MAX;

/// A collection that is renamed faster than its nodes can follow gets no more sites than this.
pub const SITES_MAX: usize = 8;
/// What a value leaves free, so that a job can always add a site, a listing, a top and a stamp.
const JOB_ROOM_BYTES: usize = 256;

/// A set of hidden keys in one hash slot: one tether, and any number of nodes. It belongs to one collection, and once that
/// has ceased to list it, nothing ever does again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site {
    pub id: u128,
    pub slot: HashSlot,
}

impl Site {
    pub fn encode(self, out: &mut Vec<u8>) {
        out.put_u128(self.id);
        out.put_u16(self.slot.0);
    }

    pub fn decode(bytes: &mut &[u8]) -> Option<Site> {
        let site = Site { id: bytes.try_get_u128().ok()?, slot: HashSlot(bytes.try_get_u16().ok()?) };
        (site.slot.index() < HashSlot::COUNT).then_some(site)
    }
}

/// The oldest comes first, and jobs write to the last.
pub type Sites = SmallVec<[Site; 1]>;

/// Marks a write that has left the contents as they were. It counts only while the key is at the version `own`.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub contents: Version,
    pub own: Version,
}

/// A value of [`ValueKind::COLLECTION`](layout::ValueKind::COLLECTION).
#[derive(Clone, Debug)]
pub struct Collection {
    pub(crate) root: Root,
    /// None before the first job. Several after a rename to another hash slot, until the nodes have been copied.
    pub(crate) sites: Sites,
    /// How often it has changed keys since it got a site.
    pub(crate) moves: u64,
    pub(crate) stamp: Option<Stamp>,
}

impl Collection {
    pub(crate) fn new(id: u128) -> Collection {
        Collection { root: Root::new(CollectionId(id)), sites: Sites::new(), moves: 0, stamp: None }
    }

    /// The root of its tree.
    pub fn root(&self) -> &Root {
        &self.root
    }

    /// Takes any bytes.
    pub fn decode(mut bytes: &[u8]) -> Result<Collection, Error> {
        let mut parse = || {
            let (flags, sites) = (bytes.try_get_u8().ok().filter(|&it| it <= 1)?, bytes.try_get_u8().ok()?);
            let moves = if sites > 0 { bytes.try_get_u64().ok()? } else { 0 };
            let sites = (0..sites).map(|_| Site::decode(&mut bytes)).collect::<Option<Sites>>()?;
            let mut version = || bytes.try_get_u64().ok().map(Version);
            let stamp = if flags == 1 { Some(Stamp { contents: version()?, own: version()? }) } else { None };
            let root = Root::decode(bytes).ok()?;
            (root.top().is_none() || !sites.is_empty()).then_some(Collection { root, sites, moves, stamp })
        };
        parse().ok_or(Error::Corrupt)
    }

    /// The bytes to store.
    pub fn encode(&self) -> Bytes {
        let mut out = vec![u8::from(self.stamp.is_some()), self.sites.len() as u8];
        if !self.sites.is_empty() {
            out.put_u64(self.moves);
        }
        self.sites.iter().for_each(|site| site.encode(&mut out));
        if let Some(Stamp { contents, own }) = self.stamp {
            out.put_u64(contents.0);
            out.put_u64(own.0);
        }
        let mut root = self.root.encode();
        root.splice(..0, out);
        root.into()
    }

    /// The version of the last write that was not a job's, given the key's own.
    pub(crate) fn version_of_contents(&self, of_key: Version) -> Version {
        self.stamp.filter(|stamp| stamp.own == of_key).map_or(of_key, |stamp| stamp.contents)
    }

    /// Whether its backlog is worth a job, or will be once the listed one has ended.
    pub(crate) fn has_work(&self, sizes: &Sizes) -> bool {
        if self.sites.is_empty() {
            self.root.backlog() > sizes.small_bytes
        } else {
            self.root.listing().is_some() || self.root.wants_job(&sizes.shape)
        }
    }

    /// Whether some nodes may be outside the hash slot of `key`.
    pub(crate) fn is_scattered(&self, key: &[u8]) -> bool {
        self.sites.len() > 1 || self.sites.iter().any(|site| site.slot != HashSlot::of(key))
    }
}

/// The sizes of a pool's collections.
#[derive(Clone, Copy)]
pub struct Sizes {
    /// Each node but a large value fits in one part.
    pub shape: Shape,
    /// Up to this size a collection is only a root.
    pub small_bytes: usize,
    /// While the backlog is larger, writes wait.
    pub backlog_bytes: usize,
    /// The longest value that a command may leave.
    pub value_bytes: usize,
}

impl Sizes {
    pub fn of(geometry: &Geometry) -> Sizes {
        let value_bytes = VALUE_BYTES_MAX.min(geometry.value_bytes_max());
        let (usual, smaller) = (Shape::default(), VALUE_BYTES_MAX / value_bytes);
        let [tail, leaf, buffer, inline] =
            [usual.tail, usual.leaf, usual.buffer, usual.inline].map(|it| it / smaller);
        Sizes {
            shape: Shape { tail, leaf, buffer, inline, fanout: usual.fanout / smaller },
            small_bytes: leaf / 2,
            backlog_bytes: value_bytes / 8,
            value_bytes: value_bytes - JOB_ROOM_BYTES,
        }
    }
}
