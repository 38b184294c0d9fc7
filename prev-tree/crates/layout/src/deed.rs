//! What a box says of a replica that has moved there. Only a map that has been recovered goes by it.
//!
//! ```text
//! deed      generation 32 | position 2 | checksum 30
//! ```

use protocol::{Generation, Replica};
use serde::{Deserialize, Serialize};

use crate::bits::{bits, checksum_words};
use crate::geometry::{Array, Geometry, Owner, array_word};

/// Says that an array's move had ended, and that it held `position` under a map of `generation`. Of two deeds for one
/// position, the later replica's has the higher generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deed {
    pub position: Replica,
    pub generation: Generation,
}

impl Deed {
    pub fn to_word(self, geometry: &Geometry, array: Array, owner: Owner) -> u64 {
        let fields = self.generation.0.min(u32::MAX.into()) << 2 | self.position as u64;
        let check = checksum_words(geometry.seed, [fields, array.0.into(), array_word(Some(owner))]);
        fields << 30 | bits(check, 0, 30)
    }

    /// `None` if there is none, or it is damaged, or it was another replica's.
    pub fn from_word(word: u64, geometry: &Geometry, array: Array, owner: Owner) -> Option<Deed> {
        let position = *Replica::POSITIONS.get(bits(word, 30, 2) as usize)?;
        let deed = Deed { position, generation: Generation(word >> 32) };
        (word != 0 && deed.to_word(geometry, array, owner) == word).then_some(deed)
    }
}
