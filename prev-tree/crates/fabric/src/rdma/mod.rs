//! The fabric over RDMA: a server's card reads, writes and swaps a box's memory, and the box's processor takes no part.
//!
//! A link still begins as a TCP connection, with the same handshake. The box's process is then only an **agent**. Over
//! that connection it hands out a **queue pair**, which is RDMA's kind of connection, and later takes it away again.
//!
//! No card checks a key against a table, so the agent keeps the rule about passes in [`wire`](crate::wire):
//!
//! - It learns which pass each queue pair is used with, before the first verb under that pass is sent.
//! - Only the agent changes a key of the lease table. It first disables every queue pair that has the old key.
//!
//! `plan` turns a frame into verbs for a card, and `messages` has all that is said to an agent. `ibverbs` is the only part
//! that calls libibverbs, and the only one that the cargo feature `rdma` changes.

mod error;
#[cfg_attr(feature = "rdma", path = "ibverbs/mod.rs")]
#[cfg_attr(not(feature = "rdma"), path = "no_ibverbs.rs")]
mod ibverbs;
mod messages;
pub(crate) mod plan;
mod work;

pub use self::error::Error;
pub(crate) use self::ibverbs::Sender;
pub use self::ibverbs::{Card, Exposed, QueuePair};
pub use self::messages::{Answer, Endpoint, FlushBy, Offer, Request, Window};
pub(crate) use self::work::{BUFFER_BYTES, Operation, QUEUE_DEPTH, Work};

/// The environment variable that names this machine's card. Without it a server uses its card with the same name as
/// the box's, or else its first.
pub const CARD_VARIABLE: &str = "PPOOL_RDMA";
