//! Which thread makes a key's calls, and how a call gets there.

pub(crate) mod demand;
pub(crate) mod homes;
pub(crate) mod hot_keys;
pub(crate) mod post;
