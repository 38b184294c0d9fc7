//! `export` and `import`.

mod args;
pub mod calls;
mod checkpoint;
mod collections;
mod export;
mod file;
mod import;
mod output;
mod partial;
mod redis_snapshot;
mod source;
mod store;
mod survey;

pub use self::args::Args;
pub use self::collections::import_large;
pub use self::export::{ExportArgs, export};
pub use self::file::Entry;
pub use self::import::{ImportArgs, import, load};
pub use self::redis_snapshot::{reader, records};
pub use self::source::Source;
pub use self::store::{Manner, store};
pub use self::survey::{await_level, keeping_room, lift_limit, name_unfit_keys};
