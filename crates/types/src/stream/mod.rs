//! Streams: entries in the order of their ids, and groups of consumers that share them out.
//!
//! | key in the tree | value |
//! |---|---|
//! | 0 | none. This key lets a stream without entries exist. |
//! | 1, a group's name | its number, its progress, the highest id that was ever pending |
//! | 2, a group's number, a consumer's name | its number, when it was last seen and last active |
//! | 3, a group's number, a pending id | the time and count of deliveries, the consumer's number and name |
//! | 4, a group's number, a consumer's number, a pending id | none |
//! | an id | the entry's fields |
//!
//! The entries come last, so to add one moves nothing in the root, and reads no node.
//!
//! ```
//! use ppool_types::Collection;
//! use ppool_types::stream::{NewId, Progress, Stream};
//!
//! let mut root = tree::Root::new(tree::CollectionId(1));
//! let mut orders = Stream::open(Collection::in_memory(&mut root), &|| 1_800_000_000_000)?;
//! orders.create_group("printers", Progress::default())?;
//! let id = orders.add(NewId::Auto, &[["seat", "17"]])?;
//! assert_eq!(orders.deliver("printers", "first", 10)?[0].id, id);
//! assert_eq!(orders.acknowledge("printers", &[id])?, 1);
//! # Ok::<(), ppool_types::Error>(())
//! ```

mod codec;
mod entries;
mod groups;
mod id;
mod pending;
mod references;
mod rescue;

pub use entries::{Clock, Entry, History, Keep, Stream};
pub use groups::{Consumer, Group, Progress};
pub use id::{Id, NewId};
pub use pending::{Claim, Pending, Sweep};
pub use references::{References, Removal};
pub(crate) use rescue::rescue;
