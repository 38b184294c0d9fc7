//! Accepting clients, and starting the threads that serve them.

pub(crate) mod listener;
pub(crate) mod lobby;
pub(crate) mod service;
pub(crate) mod socket;
pub(crate) mod tls;
