//! RDB, the format of the snapshots of Redis and Valkey, and of what their `DUMP` returns.
//!
//! It reads every encoding that either has written, and writes the plainest, which old servers load too.
//!
//! | module | job |
//! |---|---|
//! | `snapshot`, `payload` | Many values, and one. |
//! | `frame` | A snapshot's checksum, its compression, and the end of its file. |
//! | `decode`, `encode`, `stream` | The encodings of each type. |
//! | `packed` | Small collections, which are packed into one string. |
//! | `input` | Lengths and strings. |
//! | `value` | What all encodings of a type come to, and the way from there to the pool's [`types`] and back. |

mod decode;
mod encode;
mod error;
mod frame;
mod input;
mod packed;
mod payload;
mod snapshot;
mod stream;
mod value;

pub use encode::Dialect;
pub use error::{Error, Result};
pub use input::Room;
pub use payload::{dump, restore};
pub use snapshot::{Key, Reader, Writer, is_snapshot, verify};
pub use value::Value;
