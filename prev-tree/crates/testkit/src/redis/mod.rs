//! The Redis client of all tests. It shares no code with the gateway.
//!
//! [`Frame`] reads the protocol, and [`write_command`] writes it. Three kinds of connection are built on those:
//! [`Redis`] gives [`Reply`] values, [`Wire`] gives the exact text, and [`Connection`] is asynchronous.

mod connection;
mod frame;
mod link;
mod typed;
mod wire;

pub use self::connection::Connection;
pub use self::frame::{Frame, Limits, Reply, encode, write_command};
pub use self::link::Link;
pub use self::typed::{Redis, key, value};
pub use self::wire::Wire;
