//! The leader's duties while boxes serve: moving replicas, following the workers, ticking, and an operator's requests.

pub(crate) mod cuts;
pub(crate) mod handover;
pub(crate) mod relocate;
pub(crate) mod requests;
pub(crate) mod retire;
pub(crate) mod tally;
pub(crate) mod tick;
pub(crate) mod vet;
