//! The types and calls that an application uses.

pub(crate) mod collection_calls;
pub(crate) mod handle;
pub(crate) mod outlying_get;
mod room;
pub(crate) mod roster;
pub(crate) mod server;
pub(crate) mod server_thread;
pub mod typed;
