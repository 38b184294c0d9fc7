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
//! - **The code that drives the rules.** The model assumes that a swap expects the head that was heard, that a
//!   step keeps one map, and that a write is acknowledged only on `is_committed`. The simulator tests that.
//! - **Bytes.** There are no keys, values, checksums, hints, leases or space. A state is a rank and a parent.
//!   Damage is always noticed. A damaged value under a sound head does not occur. [`summary`] has a model of a slot's words.
//! - **Flushes.** Whoever hears a replica flushes it, so a swap that a power loss undoes has been heard by nobody.
//!   It counts as a swap that never landed. A box that loses what it has flushed is an old disk.
//!   [`twins`] has a model of a slot that goes back while steps run, and [`evidence`] of one that does so beside late boxes.
//! - **Heads that come again.** Every swap and every quarantine makes a new head. An empty bucket's head depends
//!   on its rank alone, but it cannot come again either, because no replica goes back, which is checked.
//! - **Agreement on the map, and grace.** The map is one linearizable register, and a fence always holds.
//!   [`council`] is a model of its own, which shows the first.
//! - **Witnesses.** They expose an image that lacks what was secured. [`notch`] is a model of its own, which shows that.
//! - **Restores.** `lineage.rs` has a model of the disk that one has replaced.
//! - **Other buckets.** A catch-up has one bucket to pass. [`growth`] and [`transaction`] have models of their own, with two.
//! - **Posts.** `post.rs` has a model of the writes that one server makes for another.
//! - **Giving up.** `give_up.rs` has a model of a write that is on its way when its caller makes the next call.
//! - **Time.** [`guard`] has a model of its own.
//! - **Faults beyond the promise.** No second replica forgets before the first is active again. An old disk holds
//!   what this same replica once held, and never what an earlier replica held on that box. Unless a
//!   configuration has witnesses, an old disk is never activated without the third, and where it is believed beside
//!   damage, that shows its true rank. There no disk goes back while a replica is lost or quarantined. Salvage is not here.
//! - **Progress.** The model shows that two sound replicas can serve, and that each kind of recovery can end. It
//!   does not show that rival writers stop outbidding each other, or that every recovery ends.
//! - **Two kinds of late decision.** A step never acts on a quarantine that has since been repaired. And once the
//!   map shows a fence, no new decision is made under the same map without it.
//! - **Anything beyond the bounds.** Two worlds are also taken for one if their 64-bit hashes are equal.

mod action;
mod config;
pub mod council;
mod coverage;
pub mod evidence;
#[cfg(test)]
mod fold;
#[cfg(test)]
mod give_up;
pub mod growth;
pub mod guard;
mod hearing;
#[cfg(test)]
mod history;
mod leader;
mod ledger;
#[cfg(test)]
mod lineage;
mod map;
pub mod notch;
mod observe;
mod old_rules;
pub mod planted;
#[cfg(test)]
mod post;
mod search;
mod step;
pub mod suites;
pub mod summary;
mod swaps;
mod trace;
pub mod transaction;
pub mod twins;
mod verdict;
mod world;
mod writer;

pub use config::Config;
pub use coverage::Branch;
pub use ledger::Violation;
pub use search::{Outcome, exhaust, walk};

/// With the system's allocator the tests spend a quarter of their time in the kernel.
#[cfg(test)]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
