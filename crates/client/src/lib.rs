//! A compute server: the whole data path of a pool, as a library.
//!
//! [`Server`] is the API, and [`Client`] a handle to one for programs with several threads.
//!
//! Below them, [`bucket`] is the protocol that keeps three replicas of one bucket in
//! agreement, and [`lease`] is what a server holds on each box. Those two are public for meta and the
//! mender; applications need neither.

pub mod bucket;
mod cache;
mod call;
mod config;
mod error;
mod handle;
mod horizon;
pub mod lease;
mod node;
mod pulse;
mod relay;
mod scan;
mod server;
mod signal;
mod submit;
mod update;

pub use config::{Config, Stats};
pub use error::Error;
pub use fabric::{ConnectError, PoolFile};
pub use handle::{Client, StartError};
pub use horizon::{Glance, Horizon};
pub use layout::{Version, tag};
#[doc(hidden)]
pub use node::window;
pub use server::{Condition, Found, Increment, Item, KEY_BYTES_MAX, Server, TAG_KEYS_MAX, VALUE_BYTES_MAX};
pub use update::Update;
