//! The two catalogs of a real pool: a file for one mender, and etcd for several.
//!
//! Unlike the rest of the mender these use threads and the machine's clock; the simulator has its own.

mod embedded;
mod etcd;
mod interface;
mod worker;

pub use embedded::embedded;
pub use etcd::{EtcdConfig, EtcdLogin, etcd};
pub use interface::{Catalog, Cause};
pub use worker::OpenError;
