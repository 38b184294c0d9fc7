//! `init`, `add-box`, `drain-box` and `replace-box`: which boxes make up the pool.
//!
//! The map on the boxes is the truth. The pool file only tells a new process where to find it.

mod change;
mod init;
mod names;

pub use self::change::{AddArgs, DrainArgs, ReplaceArgs, add, drain, replace};
pub use self::init::{BOXES_MAX, BOXES_MIN, CERTIFICATES, InitArgs, init, wait_for_boxes, write_pool_file};
