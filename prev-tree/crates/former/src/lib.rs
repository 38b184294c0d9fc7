//! Reads the keys of a stopped pool from region files of a former format, for `ppool upgrade`. It never writes.
//!
//! It uses no other crate of the project. Those change with the format, and what is described here is on users' disks.
//!
//! | module | answers |
//! |---|---|
//! | `region` | Which format a file has, and whose it is. |
//! | `map` | Where the replicas are. |
//! | `places` | Which bucket a key is in, and where its slots are. |
//! | `disk`, `disks` | Which disks are read, and whether they are enough. |
//! | `stamps` | Which disks formats 4 and 5 believed. |
//! | `witnesses`, `lineage` | Which disks format 6 believed. |
//! | `record` | What one replica holds for one bucket. |
//! | `bucket` | Which of those states counts. |
//! | `rivals`, `commit_note` | Whether a box of format 6 has forgotten a write to that bucket. |
//! | `keys` | What that state's keys hold, amid a doubling of the index and amid transactions. |
//!
//! The result is what the former release would have answered, had it been started and asked for each key. It depends only on
//! the files, so two passes give the same keys. Where that release would have refused, there is an [`Error`].

mod bits;
mod bucket;
mod commit_note;
mod disk;
mod disks;
mod error;
mod keys;
mod lineage;
mod map;
mod places;
mod record;
mod region;
mod rivals;
mod stamps;
mod witnesses;

use std::ops::RangeInclusive;

pub use disks::{Pool, Trust};
pub use error::Error;
pub use keys::Key;
pub use map::Member;
pub use region::{Header, Region};

/// The formats that this crate reads.
pub const FORMATS: RangeInclusive<u64> = 4..=6;
