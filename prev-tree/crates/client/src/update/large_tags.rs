//! What a server knows of the tags that have overflowed. A key never comes back to its tag's bucket, so all that can put
//! this in the wrong is a restore or a salvage. Each of those begins a timeline.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use layout::{Departures, Geometry, Lift, Map, TagHash};
use protocol::Timeline;
use replica::Stamp;
use smallvec::SmallVec;

/// Each takes about 10 KiB. One that has been forgotten costs a call in vain, and a look.
const TAGS_MAX: usize = 1024;

/// What a look at the bucket of a tag has found.
pub struct Overflowed {
    pub tag: TagHash,
    pub timeline: Timeline,
    pub departures: Departures,
    /// No key that had left by then has been told a later time in the tag's bucket.
    pub stamp: Option<Stamp>,
}

/// Those keys of one call that go by their outlying names.
pub struct Naming {
    /// The names hold in no other.
    pub timeline: Timeline,
    /// The latest of their tags.
    pub stamp: Option<Stamp>,
    /// Sorted by key.
    lifts: SmallVec<[(Bytes, Lift); 1]>,
}

impl Naming {
    pub fn lift_of(&self, key: &[u8]) -> Option<Lift> {
        self.lifts.binary_search_by(|(other, _)| other[..].cmp(key)).ok().map(|at| self.lifts[at].1)
    }
}

#[derive(Default)]
pub struct LargeTags(RefCell<HashMap<u64, Overflowed, FixedState>>);

impl LargeTags {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    /// The lift of `key` if the last look at its tag has missed it, and the timeline of that look.
    #[inline]
    pub fn last_lift_of(&self, geometry: &Geometry, key: &[u8]) -> Option<(Lift, Timeline)> {
        let tags = self.0.borrow();
        if tags.is_empty() || !geometry.may_leave(key) {
            return None;
        }
        let known = tags.get(&geometry.tag_hash(key).0)?;
        Some((known.departures.lift_of(geometry.fingerprint(key))?, known.timeline))
    }

    /// The outlying name and the lift of `key`, if it is known to have left in the timeline of `map`.
    #[inline]
    pub fn place_of(&self, map: &Map, key: &[u8]) -> Option<(Bytes, Lift)> {
        let (lift, timeline) = self.last_lift_of(&map.geometry, key)?;
        (timeline == map.timeline).then(|| (map.geometry.outlying_name(key), lift))
    }

    /// Gives each of `keys` that is known to have left its outlying name. `None` if there is no such key.
    pub fn rename(&self, map: &Map, keys: &mut [Bytes]) -> Option<Rc<Naming>> {
        let mut stamp = None;
        let rename = |key: &mut Bytes| {
            let (name, lift) = self.place_of(map, key)?;
            stamp = stamp.max(self.0.borrow()[&map.geometry.tag_hash(key).0].stamp);
            Some((std::mem::replace(key, name), lift))
        };
        let mut lifts = SmallVec::from_iter(keys.iter_mut().filter_map(rename));
        lifts.sort_unstable_by(|one: &(Bytes, _), other| one.0.cmp(&other.0));
        (!lifts.is_empty()).then(|| Rc::new(Naming { timeline: map.timeline, stamp, lifts }))
    }

    /// It keeps all of `found`, for one call may need them together.
    pub fn note(&self, found: impl IntoIterator<Item = Overflowed>) {
        let mut tags = self.0.borrow_mut();
        if tags.len() > TAGS_MAX {
            tags.clear();
        }
        tags.extend(found.into_iter().map(|it| (it.tag.0, it)));
    }
}
