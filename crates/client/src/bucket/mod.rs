//! The bucket protocol: viewstamped replication whose primary is a passive box.
//!
//! Any server that comes by lends the bucket a processor. One replica, the **arbiter** of the current
//! view, orders the writes: a state exists once a CAS has put it there. It is **committed** once a
//! **follower** durably holds it, or a later state of the same view.
//!
//! Why a committed state is never lost: it is on two replicas, and a read or a view change hears two. A
//! view change first makes one of its two promise to take nothing from older views, and then swaps the
//! other, so nothing can commit behind its back. Why a state that was read stays read: only committed
//! states are returned, and every head is flushed by whoever reads it.
//!
//! - [`quorum`]: those rules, as pure functions.
//! - `step`: one attempt. `hear` reads its slots, `fetch` its records, and `swap` changes a replica.
//! - `quick`, `read`: a get. `write`: a batch of writes, which goes through `absorb`, `view`, `propose` and `commit`,
//!   and through `doubt` if its fate is not known.
//! - `lane`, `retry`, `crowd`: who takes the next step, and when.

mod absorb;
mod commit;
mod crowd;
mod doubt;
mod fetch;
mod hear;
mod lane;
mod propose;
mod quick;
pub mod quorum;
mod read;
mod retry;
mod step;
mod swap;
mod view;
mod write;

pub(crate) use absorb::Overtaking;
pub(crate) use crowd::HotBuckets;
pub use fetch::Record;
pub(crate) use lane::Lanes;
pub(crate) use read::get;
pub use retry::Retry;
pub use step::{Fault, Seat, Step};
pub use swap::{Swap, folds};
