//! Doubling the index.

pub(crate) mod crumbs;
pub(crate) mod grow;
pub(crate) mod spare_slots;
pub(crate) mod widen;
