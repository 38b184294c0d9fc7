//! The rules of agreement and of recovery. There is no I/O here, no clock and no optimisation. The client, the
//! mender and the model checker all run this code.
//!
//! A **bucket** is a small set of keys with three **replicas**. A replica holds one state of the bucket, and
//! changes only by a compare-and-swap (CAS). Whoever wants to read or write runs a **step**: it hears some
//! replicas, asks [`Heard`] what to do, and does it. A step runs under one map from start to end.
//!
//! Read the modules in this order:
//!
//! 1. [`rank`]: how states are ordered, and what a vote is.
//! 2. [`membership`]: what the map says of a partition's replicas, and how that may change.
//! 3. [`group`]: which sets of replicas are a quorum.
//! 4. [`agreement`]: reads and writes, and [`alarm`]: when they may be short.
//! 5. [`fate`]: what became of a write that others have finished.
//! 6. [`recovery`]: catching up, activation and repair.
//! 7. [`growth`]: how a bucket is split in two.
//! 8. [`transaction`]: how keys of several buckets change together.
//! 9. [`floor`]: why versions do not repeat after a restore.
//! 10. [`cut`]: how an export reads all buckets as they were at one instant.
//!
//! The map itself is agreed on by the rules of [`term`], [`voters`] and [`election`]. [`witness`] tells a disk that
//! has gone back to an image, and [`belief`] says when that stands in for catching up.
//!
//! # Why no acknowledged write is lost
//!
//! **One state is committed for each seq,** as [`agreement`] shows.
//!
//! **Every state descends from all that are committed below it,** for a state is made only from a committed one.
//!
//! **Every answer comes from a committed state that is no lower than any seq on a quorum.** A committed state is on
//! two replicas, and a quorum has one that remembers it.
//!
//! All this assumes that at most one replica of a bucket has forgotten something and not yet caught up. If it has done
//! so silently, while it ran, no step may do without a second. And an old disk holds an earlier content of the same
//! replica, never that of an earlier replica on the same box.

#![warn(missing_docs)]

pub mod agreement;
pub mod alarm;
pub mod belief;
pub mod clock;
pub mod cut;
pub mod election;
pub mod fate;
pub mod floor;
pub mod group;
pub mod growth;
pub mod membership;
pub mod rank;
pub mod recovery;
mod replica;
pub mod term;
pub mod transaction;
pub mod voters;
pub mod witness;

pub use agreement::{Answer, Heard, Next, Remains, Stuck};
pub use alarm::{Alarm, Calm, Calming};
pub use belief::Belief;
pub use election::{Deadlock, Disk, Found, Labelled, Roll, Welcome};
pub use fate::{Credit, Credits, Fate};
pub use floor::{Floor, Timeline};
pub use group::Group;
pub use growth::{Frozen, Growth, Taken};
pub use membership::{Membership, Move, Ruling, Status};
pub use rank::{Generation, Rank, Round, Vote};
pub use recovery::{CatchUp, CaughtUp, Covered, Fenced, Need, Outvoted, OwnDisk, Passed, Repair};
pub use replica::{PerReplica, Replica, ReplicaSet};
pub use term::{Ballot, Term};
pub use voters::{BOXES_MAX, BoxId, BoxSet, Census, Voters};
pub use witness::{Notch, Verdict, Witnesses};
