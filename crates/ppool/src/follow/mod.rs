//! `follow`: the pool as a replica of Redis. journal/following-redis.md has the options that were weighed.
//!
//! The source sends a snapshot, and then each write that it has made. Those are run as a gateway would run them. At each
//! offset, **every key is as it was at the source, or has expired, or is known to be stale.** A key becomes stale if:
//!
//! - a write needs its value, and the pool, which is a little behind, has already let it expire;
//! - a write is unknown to the pool, or may have another result there;
//! - the pool refuses a write, as for its size, or leaves its outcome unknown;
//! - a unit writes it, and names a stale key too.
//!
//! Stale keys are dumped at the primary, in one transaction that also tells its offset. They are stored when the pool has
//! come to just that offset. A new process trusts nothing of one that has failed, and begins with a snapshot.
//!
//! **It ends well only on the primary's word** that the pool has all its writes, and that those have stopped. **It writes
//! only under its mark,** which a client's write to the pool voids.
//!
//! | module | job |
//! |---|---|
//! | `course`, `follower`, `ending` | Decide what comes next, say how far the pool is, and check that the move is over. |
//! | `mirror`, `standings`, `crew` | Keep the standing of each key, and share the work out. |
//! | `snapshot`, `repair`, `steps`, `group` | Write to the pool. |
//! | `mark`, `tenure`, `warden` | Say who may write to it, and stop all others. |
//! | `feed`, `units`, `acknowledge` | Act as the source's replica. |
//! | `scanner`, `events` | Take the place of those, and of `follower`, where the source forbids that. |
//! | `primary`, `source`, `cluster`, `login`, `tls`, `wire` | Ask it questions. |
//! | `names` | Says what the source calls a key. |

mod acknowledge;
mod args;
mod cluster;
mod course;
mod crew;
mod ending;
mod events;
mod feed;
mod follower;
mod group;
mod login;
mod mark;
mod mirror;
mod names;
mod primary;
mod repair;
mod scanner;
mod snapshot;
mod source;
mod standings;
mod steps;
mod tenure;
mod tls;
mod units;
mod warden;
pub mod wire;

pub use self::args::FollowArgs;
pub use self::course::run;
pub use self::login::Login;
pub use self::source::{Connection, Source, is_lasting, refusal};
