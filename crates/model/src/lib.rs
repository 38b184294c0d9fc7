//! A model checker for the rules of the protocol crate. It runs those very rules on one bucket, in every order
//! and under every fault within small bounds. The model supplies only I/O, choice and faults.
//!
//! ```text
//! cargo test -p ppool-model                        the small bounds, and the faults that it must find
//! cargo run --release -p ppool-model -- deep       larger bounds, and random walks far beyond them
//! cargo run --release -p ppool-model -- planted    removes one rule at a time, and expects a failure
//! ```
//!
//! [`Violation`] lists what is checked, and [`suites`] the bounds.
//!
//! # What the model leaves out
//!
//! - **The code that drives the rules.** The model assumes that a swap expects the head that was heard, that a step keeps
//!   one map and one set of connections, and that it makes no mistake that [`Flaw`] lists. The simulator tests that.
//! - **Bytes.** There are no keys, values, checksums, leases or space. A state is a rank and a parent.
//!   Damage is always noticed. A damaged value under a sound head does not occur.
//! - **Flushes.** Whoever hears a replica flushes it, so a swap that a power loss undoes has been heard by nobody.
//!   It counts as a swap that never landed.
//! - **Stored marks, and heads that come again.** A vote that took part in a commit may be heard as decided, or not, at
//!   any time. [`mark`] shows that no other is.
//! - **Agreement on the map, and grace.** The map is one linearizable register, and a fence always holds, even on a box
//!   that goes back with its memory. [`council`] is a model of its own, which shows the first.
//! - **Witnesses.** They expose an image from before a seal. [`notch`] is a model of its own, which shows that.
//!   A seal takes effect on its two boxes at one instant.
//! - **Other buckets.** A catch-up and a zone have one bucket. [`growth`] and [`transaction`] have models of their own, with two.
//! - **Time.** [`guard`] has a model of its own.
//! - **Faults beyond the promise.** No second replica forgets before the first is active again. Where disks are believed
//!   beside damage, none goes back while a replica is lost or quarantined. Salvage is not here.
//! - **Progress.** The model shows that a step which is left alone with a quorum ends, and that each kind of recovery can
//!   end. It does not show that rivals stop outbidding each other, or that every recovery ends.
//! - **Some late decisions.** A step never acts on a quarantine that has since been repaired. Once the map shows a fence,
//!   no new decision is made under the same map without it. A catch-up keeps no goal, and one calming runs at a time.
//! - **Anything beyond the bounds.** Two worlds are also taken for one if their 64-bit hashes are equal.

mod action;
mod calming;
mod config;
pub mod council;
mod coverage;
pub mod growth;
pub mod guard;
mod hearing;
mod leader;
mod ledger;
mod map;
pub mod mark;
mod mending;
pub mod notch;
mod observe;
pub mod planted;
mod progress;
mod search;
mod slot;
mod step;
pub mod suites;
mod trace;
pub mod transaction;
mod verdict;
mod walk;
mod world;

pub use config::{Config, Flaw};
pub use coverage::Branch;
pub use ledger::Violation;
pub use search::{Outcome, exhaust, walk};

/// With the system's allocator the tests spend a quarter of their time in the kernel.
#[cfg(test)]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
