//! The one notion of time that links and hosts share.

/// A reading of the host's monotonic clock.
pub type Time = std::time::Duration;
