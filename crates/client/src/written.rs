//! A speed-up: a write leaves its value in the [cache](crate::cache), so that the next get of its key needs only the slots.

use bytes::Bytes;
use layout::{Entry, State, ValueKind};
use replica::Step;
use replica::register::Committed;

use crate::cache::{Cache, Lookup};

/// A longer value would push out too many that are known to be read.
const VALUE_BYTES_MAX: usize = 8 << 10;

/// What a get would find of the key that a state was made for.
pub struct Written<'a> {
    place: Lookup<'a>,
    entry: Entry,
    value: Bytes,
}

impl<'a> Written<'a> {
    /// It must be called before `state` is proposed.
    #[inline]
    pub fn of(cache: &'a Cache, step: &Step, state: &State) -> Option<Written<'a>> {
        let place = cache.expect_write(step.era(), step.bucket)?;
        let entry = *state.entries.first().filter(|_| !state.guarded && !state.has_transactions())?;
        let is_string = entry.is_key() && !entry.is_hidden() && entry.kind == ValueKind::STRING;
        if !is_string || state.parts(entry.fingerprint).count() > 1 || step.is_left_over(&entry) {
            return None;
        }
        let blobs = step.blobs.borrow();
        let value = &blobs.iter().find(|(held, _)| held.same_blob(&entry))?.1.value;
        // The value may be a slice of something much larger.
        (value.len() <= VALUE_BYTES_MAX).then(|| Written {
            place,
            entry,
            value: Bytes::copy_from_slice(value),
        })
    }

    #[inline]
    pub fn remember(self, state: Committed) {
        self.place.remember(state.rank(), self.entry, self.value);
    }
}
