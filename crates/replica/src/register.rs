//! A bucket as a register: what the client and the mender see of the agreement on it. They name no round or alarm,
//! and cannot leave out one of its rules, for the modules that carry those out are private.
//!
//! | to | call | and get |
//! |---|---|---|
//! | read | [`read()`], which is [`look`] and [`reach`]; or [`read_state`] | [`Committed`] |
//! | read by the slots alone | [`known_committed`] | [`Committed`] |
//! | write | [`read()`], [`plan`], [`prepare`], [`propose()`] | [`Outcome`] |
//! | write what may be written twice | [`read()`] and [`advance`] | [`Committed`] |
//! | learn what became of a write | [`resolve()`] | [`Fate`] |
//! | mend | [`raise`], [`tend`], [`overwrite`] | |

mod mend;
mod propose;
mod read;
mod resolve;

pub use protocol::Fate;

pub(crate) use self::mend::{fold, raise_one};
pub use self::mend::{is_ready_to_fold, overwrite, raise, rewrite, tend};
pub use self::propose::{InDoubt, Manner, Outcome, Plan, Prepared, advance, plan, prepare, propose};
pub use self::read::{Committed, known_committed, look, reach, read, read_state};
pub use self::resolve::resolve;
pub use crate::seal::secure_boxes;
