//! The leader's last resorts: salvaging a bucket that is lost, and sweeping for a meta that is silent.

pub(crate) mod outliers;
pub(crate) mod salvage;
pub(crate) mod stand_in;
pub(crate) mod wreck;
