//! Doubling the index.

pub(crate) mod grow;
pub(crate) mod spare_slots;
pub(crate) mod widen;
