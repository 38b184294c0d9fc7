//! The tasks that keep a node's leases, its map and its notices up to date.

pub(crate) mod keeper;
pub(crate) mod notice_watch;
pub(crate) mod outlive;
pub(crate) mod tick;
