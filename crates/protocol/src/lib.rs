//! The rules of agreement and of recovery. There is no I/O here, no clock and no optimisation. The client, the
//! mender and the model checker all run this code.
//!
//! A **bucket** is a small set of keys with three **replicas**. A replica holds one state of the bucket, and
//! changes only by a compare-and-swap (CAS). Whoever wants to read or write runs a **step**: it hears some
//! replicas, asks [`Heard`] what to do, and does it. A step runs under one map from start to end.
//!
//! Read the modules in this order:
//!
//! 1. [`rank`]: how states are ordered.
//! 2. [`membership`]: what the map says of a partition's replicas, and how that may change.
//! 3. [`group`]: which sets of replicas are a quorum, and who is the primary.
//! 4. [`agreement`]: reads, writes and view changes.
//! 5. [`doubt`]: what became of a write whose answer was lost.
//! 6. [`recovery`]: catching up, activation and repair. [`retirement`]: dropping a replica that serves.
//! 7. [`growth`]: how a bucket is split in two.
//! 8. [`transaction`]: how keys of several buckets change together.
//! 9. [`floor`]: why versions do not repeat after a restore.
//! 10. [`cut`]: how an export reads all buckets as they were at one instant.
//! 11. [`evidence`] and [`note`]: what a step owes for doing without a replica. [`attestation`]: when it owes less.
//! 12. [`give_up`]: why a write that its caller has given up lands over no later call.
//!
//! The map itself is agreed on by the rules of [`term`], [`voters`] and [`election`]. [`witness`] tells a disk that
//! has gone back to an image, and [`belief`] says when that stands in for catching up. [`history`] tells a disk that a
//! restore has given up, and [`lineage`] does what can be done where nobody has told the pool.
//!
//! # Why no acknowledged write is lost
//!
//! **A rank is given once, by boxes that keep what they have flushed.** Only the primary of a view makes its states, each by one CAS. A replica that may
//! have forgotten what it did is never again the primary of a view that it may have known. After a restart or a
//! move, a new generation ends all old views. After damage to one bucket, the repair ends that bucket's view.
//! A primary that forgets a swap while it runs can give a rank twice. The rules that make that harmless are in [`note`],
//! and in `twin.rs` of the `replica` crate.
//!
//! **Every state descends from every committed state of a lower rank.** Within a view, each state is made from
//! the one before. The first state of a view is made from the highest state on a quorum, and that quorum has
//! promised to take nothing older. A committed state is on two replicas, and a quorum has one that remembers it.
//!
//! **Every answer comes from the highest state on a quorum, once that state is committed.**
//!
//! All this assumes that at most one replica of a bucket has forgotten something and not yet caught up. And an
//! old disk holds an earlier content of the same replica, never that of an earlier replica on the same box.

#![warn(missing_docs)]

pub mod agreement;
pub mod attestation;
pub mod belief;
pub mod clock;
pub mod cut;
pub mod doubt;
pub mod election;
pub mod evidence;
pub mod floor;
pub mod fold;
pub mod give_up;
pub mod group;
pub mod growth;
pub mod guard;
pub mod history;
pub mod lineage;
pub mod membership;
pub mod note;
pub mod post;
pub mod rank;
pub mod recovery;
mod replica;
pub mod retirement;
pub mod service;
pub mod term;
pub mod transaction;
pub mod voters;
pub mod witness;

pub use agreement::{Answer, Copying, Heard, Read, Remains, Stuck, Vote, Write};
pub use attestation::Attestation;
pub use belief::{Belief, Fork, Reunion};
pub use doubt::Fate;
pub use election::{Deadlock, Disk, Found, Labelled, Roll, Welcome};
pub use evidence::{Evidence, Lack, Notes};
pub use floor::{Floor, Timeline};
pub use group::Group;
pub use growth::{Frozen, Growth, Taken};
pub use history::{History, Kin, Restore, Stamps};
pub use lineage::Lineage;
pub use membership::{Membership, Move, Ruling, Status};
pub use note::{Choice, Copies, Height, Name, Note, Objection, StateId};
pub use rank::{Generation, Mark, Rank, View};
pub use recovery::{CatchUp, CaughtUp, Covered, Fenced, Need, Outvoted, OwnDisk, Passed, Repair};
pub use replica::{PerReplica, Replica, ReplicaSet};
pub use retirement::Retiring;
pub use term::{Ballot, Term};
pub use voters::{BOXES_MAX, BoxId, BoxSet, Census, Voters};
pub use witness::{List, Notch, Verdict, Witnesses};
