//! What an operator does. All of it works through the boxes alone: no node has a port for commands.

mod catalog;
mod check;
mod check_buckets;
mod check_report;
mod clocks;
mod collections;
mod common;
mod compare;
mod deadlock;
mod dialler;
mod disks;
mod evidence;
mod finish_init;
mod init;
mod jobs;
mod recruit;
mod remnants;
mod renew;
mod request;
mod restore;
mod salvage;
mod service;
mod status;

pub use catalog::catalog_failure;
pub(crate) use catalog::report_failures;
pub use check::check;
pub use check_report::CheckReport;
pub(crate) use common::visit;
pub use common::{Error, greeting_if_empty, require_empty};
pub(crate) use compare::compare_on;
pub use compare::{Comparison, compare};
pub use deadlock::{deadlock, recover_map};
pub use disks::{Trusted, doubted_disks, trust_disk};
pub use finish_init::finish_init;
pub use init::{init, init_with};
pub use jobs::{JobKind, JobStatus};
pub use remnants::give_up;
pub use renew::{finish_renewal, renew};
pub use request::request;
pub use restore::{Restored, restore};
pub use salvage::salvage;
pub use status::{BoxState, BoxStatus, Status, WitnessStatus, status};

pub use crate::membership::requests::Request;
pub use crate::repair::salvage::{LostBucket, Survivor};
