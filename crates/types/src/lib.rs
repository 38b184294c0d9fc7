//! The types of collections: [`List`], [`Set`], [`SortedSet`], [`Hash`](struct@Hash) and [`Stream`]. Each is a way to lay
//! elements out in a [tree], and has no I/O. The gateway's commands and the library's calls both run this code.
//!
//! | type | keys in the tree | the root's header |
//! |---|---|---|
//! | list | position → element | type, and the bounds of the positions |
//! | set | 1, the member's hash, member | type |
//! | hash | 1, the field's hash, field → value | type |
//! | sorted set | 0, score, member; and 1, the member's hash, member → score. A long member is a value. | type |
//! | stream | id → fields; and [its groups](stream) | type, length, last id |
//!
//! A call reads all that it needs before it writes. So one that fails has changed nothing, and one that misses nodes
//! names those of all its members at once.
//!
//! ```
//! use ppool_types::{Collection, Order, SortedSet};
//!
//! let mut root = tree::Root::new(tree::CollectionId(1));
//! let mut room = SortedSet::open(Collection::in_memory(&mut root))?;
//! room.add(&[("ada", 3.0), ("bob", 1.0), ("cy", 2.0)])?;
//! assert_eq!(room.rank("ada")?, Some((2, 3.0)));
//! assert_eq!(room.pop(1, Order::Ascending)?, [(b"bob".to_vec(), 1.0)]);
//! # Ok::<(), ppool_types::Error>(())
//! ```

#![warn(missing_docs)]

mod collection;
mod error;
pub mod flat;
mod hash;
mod list;
mod members;
mod position;
mod rescue;
mod set;
mod sorted_set;
pub mod stream;

pub use collection::{Collection, Contents, Excerpt, Meter, Order, Type};
pub use error::{CHANGE_BYTES_MAX, ELEMENT_BYTES_MAX, Error, MEMBER_BYTES_MAX, Result};
pub use hash::Hash;
pub use list::{End, List};
pub use members::{Draw, Page};
pub use rescue::{elements_of, rescue};
pub use set::Set;
pub use sorted_set::{Added, Scored, SortedSet};
pub use stream::Stream;
