//! Bringing a box back: letting it in, and making its replicas active.

pub(crate) mod activate;
pub(crate) mod admit;
pub(crate) mod refill;
pub(crate) mod slow;
pub(crate) mod third_notes;
pub(crate) mod write_off;
