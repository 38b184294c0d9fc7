//! Large collections, as a layer above buckets. docs/design/collections.md has the whole argument.
//!
//! A command changes only the [root](crate::update::collection), so it commits as a string's write does. Everything here is what
//! that leaves to be done outside its step.
//!
//! | module | job |
//! |---|---|
//! | [`call`] | Runs an update until it has no [setback](crate::update::desk::Setback). |
//! | [`steward`] | Lists and installs the jobs of one key. |
//! | [`chores`] | Plans jobs, and stores, frees and copies nodes. |
//! | [`sweep`] | Removes a hash's lapsed fields. |
//! | [`tether`] | Leads from a site to its collection's key. |
//! | [`prune`] | Finds the dead nodes that nobody has freed. |
//! | [`build`], [`pieces`] | Make a collection in bulk, and take one apart for an export. |
//! | [`check`] | Verifies a tree. |
//! | [`rescue`] | Makes good what a salvage has done to tethers and trees. |
//! | [`hidden`] | Names, reads and writes hidden keys. |

pub mod build;
pub mod call;
pub mod check;
pub mod chores;
pub mod hidden;
pub mod pieces;
pub mod prune;
pub mod rescue;
pub mod steward;
pub(crate) mod stewards;
pub mod sweep;
pub mod tether;
