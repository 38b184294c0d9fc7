//! The value of an [overflow flag](crate::overflow): by when each key had left the tag's bucket.
//!
//! ```text
//! departures   the lift of all others 8 | for each key that was still there: fingerprint 8 | its lift, or 0 while it stays 8
//! ```
//!
//! Versions count by bucket, and an outlying key's own may be far behind that of its tag. So callers see its versions with a
//! **lift** on top. That is recorded before anybody uses the outlying name, so every server adds the same.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};

use crate::geometry::Fingerprint;
use crate::record::Version;

/// A seq of a tag's bucket, above those of all versions that some key has had there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lift(pub u64);

impl Lift {
    /// What callers see of a version that is stored under an outlying name.
    #[inline]
    pub fn raise(self, stored: Version) -> Version {
        Version(stored.0.wrapping_add(self.0.wrapping_mul(Version::POSITIONS)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Departures {
    of_others: Lift,
    listed: BTreeMap<u64, Option<Lift>>,
}

impl Departures {
    /// What follows the `recorded` ones, once only the `staying` keys are left. No key has had a version of the seq `now` yet.
    /// A flag that is new, or that a salvage has made, has recorded none.
    pub fn after(recorded: Option<Departures>, staying: &[Fingerprint], now: Lift) -> Departures {
        let mut next = recorded.unwrap_or(Departures { of_others: now, listed: BTreeMap::new() });
        next.listed.values_mut().for_each(|lift| *lift = lift.or(Some(now)));
        next.listed.extend(staying.iter().map(|key| (key.0, None)));
        next
    }

    /// `None` if the key was still in the tag's bucket.
    #[inline]
    pub fn lift_of(&self, key: Fingerprint) -> Option<Lift> {
        self.listed.get(&key.0).copied().unwrap_or(Some(self.of_others))
    }

    pub fn encode(&self) -> Bytes {
        let mut out = self.of_others.0.to_le_bytes().to_vec();
        for (&key, lift) in &self.listed {
            out.put_u64_le(key);
            out.put_u64_le(lift.map_or(0, |lift| lift.0));
        }
        out.into()
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Departures> {
        let (of_others, mut listed) = (Lift(bytes.try_get_u64_le().ok()?), BTreeMap::new());
        while !bytes.is_empty() {
            let (key, lift) = (bytes.try_get_u64_le().ok()?, bytes.try_get_u64_le().ok()?);
            listed.insert(key, (lift != 0).then_some(Lift(lift)));
        }
        Some(Departures { of_others, listed })
    }
}

#[test]
fn a_key_keeps_the_lift_of_the_first_look_that_has_missed_it() {
    let keys = [1, 2, 3].map(Fingerprint);
    let mut flag = Bytes::new();
    for (staying, seq) in [(2, 10), (1, 20), (1, 30)] {
        flag = Departures::after(Departures::decode(&flag), &keys[..staying], Lift(seq)).encode();
    }
    let departures = Departures::decode(&flag).unwrap();
    assert_eq!(keys.map(|key| departures.lift_of(key)), [None, Some(Lift(20)), Some(Lift(10))]);
    assert_eq!(Departures::decode(&flag[..flag.len() - 1]), None);
}
