//! The tree that holds a collection: an ordered map from bytes to bytes, which also counts. It has no I/O, clock or
//! source of chance. The caller stores its bytes, and draws its ids.
//!
//! # The parts
//!
//! - The [`Root`] is the value of the user's key, and the only part that changes. Writes go to its **tail**, so a
//!   commit is one swap of that value. A small collection is only a tail.
//! - A [`Node`] is an immutable hidden value: a leaf, an inner node with a buffer of changes on their way down, or one
//!   large value. Each change has a weight of +1, −1 or 0, so a rank is a sum along one path.
//! - A [`Job`] moves the tail into new nodes, while writes go on. A [`Builder`] fills an empty collection.
//!
//! # Commands
//!
//! | | |
//! |---|---|
//! | by key | [`get`](Root::get), [`contains`](Root::contains), [`insert`](Root::insert), [`remove`](Root::remove), [`apply`](Root::apply), [`trim`](Root::trim) |
//! | from keys to ranks | [`rank`](Root::rank), [`ranks`](Root::ranks), [`len`](Root::len) |
//! | by rank, in either direction | [`select`](Root::select), [`range`](Root::range), [`keys`](Root::keys) |
//! | the type's own fields | [`header`](Root::header), [`set_header`](Root::set_header) |
//!
//! Keys are ordered as bytes. Put several indexes in one tree under different first bytes, and bound each with
//! [`prefixed`]. Search is fastest when keys differ within their first eight bytes.
//!
//! All calls are synchronous, and read nodes from a [`Source`]. One that it lacks gives [`Error::Miss`]. Then
//! [`rollback`](Root::rollback) the command's earlier writes, fetch what [`wanted`](Root::wanted) names, and run the
//! command again. If the store lacks a node, read the root again. With another [`top`](Root::top) or
//! [`id`](Root::id), the node was freed under an old snapshot, so start again from the new one. With the same, the
//! collection is damaged.
//!
//! # Jobs
//!
//! 1. If the root [`wants_job`](Root::wants_job), call [`begin_job`](Root::begin_job) and **commit that root**. If
//!    that swap loses, drop the job and its id.
//! 2. [`plan`](Job::plan) the job on any thread, and store its nodes durably.
//! 3. [`install`](Root::install) the outcome in the latest root, and commit that. It takes effect only if the job is
//!    still listed: anybody may [`strike_out`](Root::strike_out) a job that seems dead.
//! 4. Delete the [`replaced`](Plan::replaced) nodes.
//!
//! The caller may die between any two steps. [`Root::fate`] finds the nodes that are left over, and a [`Checker`]
//! verifies a tree. The nodes of a collection whose root is gone are the caller's to find. Never keep one root under
//! two keys, as each would free nodes of the other: copy with a builder.
//!
//! # Example
//!
//! ```
//! use std::collections::HashMap;
//! use std::sync::Arc;
//! use ppool_tree::{CollectionId, Error, JobId, Node, Root, Shape, prefixed};
//!
//! let (mut store, mut cache, shape) = (HashMap::new(), HashMap::new(), Shape::default());
//! let mut root = Root::new(CollectionId(rand::random()));
//! for seat in 0..5000 {
//!     root.insert(&cache, format!("seat {seat:04}").as_bytes(), b"free")?;
//! }
//!
//! assert!(root.wants_job(&shape));
//! let job = root.begin_job(JobId(rand::random()), 0).unwrap();
//! let plan = job.plan(&cache, &shape)?;
//! store.extend(plan.nodes.iter().map(|(id, node)| (*id, node.encode())));
//! assert!(root.install(&plan.outcome));
//!
//! // Another server, whose cache is empty, takes the last seat of the 1200s.
//! let mut root = Root::decode(&root.encode())?;
//! let seat = loop {
//!     root.savepoint();
//!     let mut command = || {
//!         let ranks = root.ranks(&cache, prefixed(b"seat 12"))?;
//!         let (seat, _) = root.select(&cache, ranks.end - 1)?.unwrap();
//!         root.remove(&cache, &seat)?;
//!         Ok(seat)
//!     };
//!     let miss = match command() {
//!         Err(Error::Miss(miss)) => miss,
//!         answer => break answer?,
//!     };
//!     root.rollback();
//!     while let wanted @ [_, ..] = &root.wanted(&cache, &miss)[..] {
//!         for id in wanted {
//!             cache.insert(*id, Arc::new(Node::decode(&store[id])?));
//!         }
//!     }
//! };
//! assert_eq!((&seat[..], root.len()), (&b"seat 1299"[..], 4999));
//! # Ok::<(), Error>(())
//! ```

#![warn(missing_docs)]

mod build;
mod check;
mod codec;
mod cursor;
mod entry;
mod error;
mod id;
mod job;
mod keyed;
mod layer;
mod node;
mod ranked;
mod rescue;
mod rewrite;
mod root;
mod run;
mod wanted;
mod writer;

pub use build::Builder;
pub use check::Checker;
pub use error::{Error, MAX_KEY, MAX_VALUE, Miss, Result, gather};
pub use id::{CollectionId, JobId, NodeId};
pub use job::{Fate, Job, Outcome, Plan};
pub use keyed::{Change, prefixed};
pub use node::{Node, Source};
pub use ranked::Pair;
pub use rescue::Pairs;
pub use root::{Listing, Root, Version};
pub use writer::{NewNodes, Shape};
