//! `export`, `backup` and `import`.

mod args;
pub mod calls;
mod checkpoint;
mod choice;
mod collections;
mod export;
mod file;
mod import;
mod output;
mod partial;
mod pass;
mod redis_snapshot;
mod rounds;
mod series;
mod settings;
mod source;
mod store;
mod survey;
mod time;

pub use self::args::Args;
pub use self::collections::import_large;
pub use self::export::{ExportArgs, export};
pub use self::file::Entry;
pub use self::import::{ImportArgs, import, load};
pub use self::pass::{Cutter, Hand};
pub use self::redis_snapshot::{reader, records};
pub use self::rounds::{Earlier, Incomplete, Lasting, Rounds, parse_interval};
pub use self::series::{BackupArgs, ListArgs, PruneArgs, backup, list, prune};
pub use self::source::Source;
pub use self::store::{Manner, store};
pub use self::survey::{await_level, keeping_room, lift_limit, name_unfit_keys};
pub use self::time::Moment;
