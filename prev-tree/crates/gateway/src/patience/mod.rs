//! Whether a client still waits for its replies, and so whether its writes may still be made.

pub(crate) mod arrivals;
pub(crate) mod caller;
pub(crate) mod library;
pub(crate) mod parting;
