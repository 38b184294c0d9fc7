//! Safe handles for the few parts of libibverbs that the fabric needs. All of the fabric's `unsafe` is in here.
//!
//! The library is loaded when the program starts, if it is installed. So one binary runs with and without it.

#![allow(unsafe_code)]

mod device;
mod handle;
mod memory;
mod queue_pair;
mod sender;

pub use self::device::Card;
pub use self::memory::Exposed;
pub use self::queue_pair::QueuePair;
pub use self::sender::Sender;
