//! A directory of backups. Each file is one **point**: the pool at one instant. A *full* one has every bucket, and a *difference*
//! has the buckets that have changed since the point before it.
//!
//! | module | job |
//! |---|---|
//! | `keep` | `backup`, which adds points. |
//! | `prune` | Makes one point full from the files alone, and deletes those before it. |
//! | `list` | `backups`. |
//! | `restore` | Gives the keys of a point as an export has them. |
//! | `chain` | Puts a point together from its files. |
//! | `inventory` | Says which of its collections lack a part. |
//! | `directory`, `format` | The files' names and locks, and their bytes. |
//!
//! A file gets its name only once it is whole and synced, and never changes. So no crash spoils a point.

mod chain;
mod directory;
mod format;
mod inventory;
mod keep;
mod list;
mod prune;
mod restore;

pub use self::keep::{BackupArgs, backup};
pub use self::list::{ListArgs, list};
pub use self::prune::{PruneArgs, prune};
pub use self::restore::Restore;
