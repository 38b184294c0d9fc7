//! The fabric over TCP: a [`Host`](crate::Host) for real machines, and the parts of a connection that a
//! box shares.
//!
//! `connection` opens a socket, on which `handshake` proves who is at each end. After that `mac` signs and
//! verifies every frame, `inbox` cuts the stream into frames, and `driver` moves them to and from a link.
//! `strangers` limits the connections that have proved nothing yet. `runtime`, `tasks`, `timer` and `cores`
//! are what a thread needs to run all this.
//!
//! A box that is reached by [RDMA](crate::rdma) gets a `card_driver` instead, and the socket carries only a
//! `conversation` with its agent. So does one between two gateways, which `peering` opens.

mod card_driver;
mod connection;
mod conversation;
mod cores;
mod driver;
mod handshake;
mod host;
mod inbox;
mod mac;
mod names;
mod peering;
mod poll_report;
mod quota;
mod runtime;
mod strangers;
mod stream;
#[cfg(any(test, fuzzing))]
pub mod tampering;
mod tasks;
mod timer;

pub use self::connection::{Accepted, AcceptedSocket, Acceptor, Connection, tune_for_latency};
pub use self::conversation::{Conversation, Hearer, Speaker};
pub use self::cores::{expect_more, pin_thread, runnable_threads, share_core, spin_under_load};
pub use self::handshake::Welcome;
pub use self::host::host;
pub use self::inbox::{Frames, Inbox};
pub use self::mac::{Signer, TAG_BYTES, Verifier};
pub use self::peering::Peering;
pub use self::poll_report::{POLL_REPORT_VARIABLE, report_polls_in};
pub use self::runtime::block_on;
pub use self::strangers::{StrangerBudget, accept_strangers};
pub use self::stream::Stream;
pub use self::tasks::spawn;
pub use self::timer::{is_polling, sleep_until, stay_awake};
