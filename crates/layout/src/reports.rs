//! What metas and the leading mender tell each other in a box's scratch space. None of it decides an answer.

use protocol::{BoxId, BoxSet, Term};

use crate::bits::words;

/// What a sweep has found: `crumbled 1 | the replica's bytes plus one 63`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// The live bytes of the mean active replica, if the box has one.
    pub replica_bytes: Option<u64>,
    /// Room is short, while many free bytes lie in holes that are too small or too many to be offered.
    pub is_crumbled: bool,
}

impl Findings {
    pub fn to_word(self) -> u64 {
        u64::from(self.is_crumbled) << 63 | self.replica_bytes.map_or(0, |bytes| bytes + 1)
    }

    pub fn from_word(word: u64) -> Findings {
        Findings { replica_bytes: (word << 1 >> 1).checked_sub(1), is_crumbled: word >> 63 == 1 }
    }
}

/// The boxes to which the leader cannot connect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Unreached {
    /// See [`Nameplate::heartbeat`](crate::Nameplate::heartbeat).
    pub heartbeat: (Term, u64),
    pub boxes: BoxSet,
}

impl Unreached {
    pub const BYTES: usize = 32;

    pub fn encode(self) -> Vec<u8> {
        let bits = self.boxes.iter().fold(0u128, |bits, box_id| bits | 1 << box_id.0);
        [self.heartbeat.0.0, self.heartbeat.1, bits as u64, (bits >> 64) as u64]
            .map(u64::to_le_bytes)
            .concat()
    }

    /// The latest of those that were read from some boxes.
    pub fn latest(read: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Unreached {
        let decode = |bytes: &[u8]| {
            let [term, count, low, high] = Vec::from_iter(words(bytes))[..] else { return None };
            let bits = u128::from(high) << 64 | u128::from(low);
            let boxes = BoxId::all().filter(|box_id| bits >> box_id.0 & 1 == 1).collect();
            Some(Unreached { heartbeat: (Term(term), count), boxes })
        };
        read.into_iter()
            .filter_map(|it| decode(it.as_ref()))
            .max_by_key(|it| it.heartbeat)
            .unwrap_or_default()
    }
}
