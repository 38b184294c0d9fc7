//! What gateways tell each other: messages, keyspace events, and news for clients that are blocked.

pub(crate) mod events;
pub(crate) mod key_filter;
pub(crate) mod mesh;
pub(crate) mod message;
pub(crate) mod waiters;
