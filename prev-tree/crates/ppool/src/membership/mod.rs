//! `init`, `add-box`, `drain-box`, `replace-box` and `change-secret`: who belongs to the pool.
//!
//! The map on the boxes is the truth. The pool file only tells a new process where to find it.

mod change;
mod disks;
mod init;
mod names;
mod recover;
mod restore;
mod secret;

pub use self::change::{AddArgs, DrainArgs, ReplaceArgs, add, drain, replace};
pub use self::disks::{TrustArgs, trust_disk};
pub use self::init::{
    BOXES_MAX, BOXES_MIN, CERTIFICATES, InitArgs, WITNESS_ADVICE, init, wait_for_boxes, write_pool_file,
};
pub use self::recover::{RecoverArgs, recover_map};
pub use self::restore::{RestoreArgs, restore};
pub use self::secret::{SecretArgs, change_secret};
