//! Functions of the map: where replicas and witnesses belong, and which work is due.

pub(crate) mod lists;
pub(crate) mod placement;
pub(crate) mod refound;
pub(crate) mod tasks;
