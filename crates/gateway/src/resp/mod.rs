//! Redis's protocol: requests, replies and patterns. There is no I/O here.

pub(crate) mod glob;
pub(crate) mod reply;
pub(crate) mod request;
pub(crate) mod switches;
pub(crate) mod words;
