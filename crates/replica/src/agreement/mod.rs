//! The protocol's sequences, made of a step's reads and swaps: hearing a quorum, making a state, committing it, and securing it.

pub(crate) mod attest;
pub(crate) mod commit;
pub(crate) mod commit_note;
pub(crate) mod evidence;
pub(crate) mod fold;
pub(crate) mod hear;
pub(crate) mod secure;
pub(crate) mod secured;
pub(crate) mod twin;
pub(crate) mod write;
