//! Electing a leader, agreeing on the map, and what a term's duties share.

pub(crate) mod absence;
pub(crate) mod council;
pub(crate) mod leader;
pub(crate) mod memory;
pub(crate) mod missed;
pub(crate) mod surpass;
