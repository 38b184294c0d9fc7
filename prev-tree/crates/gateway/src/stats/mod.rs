//! What a gateway counts, and how it shows that.

pub(crate) mod activity;
pub(crate) mod meters;
pub mod metrics;
