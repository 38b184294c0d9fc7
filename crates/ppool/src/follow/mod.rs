//! `follow`: the pool as a replica of Redis. journal/following-redis.md has the options that were weighed.
//!
//! The source sends a snapshot, and then each write that it has made. Those are run as a gateway would run them. At each
//! offset, **every key is as it was at the source, or has expired, or is known to be stale.** A key becomes stale if:
//!
//! - a write needs its value, and the pool, which is a little behind, has already let it expire;
//! - the pool refuses a write, as for its size, or leaves its outcome unknown;
//! - a unit names it together with a stale key.
//!
//! Stale keys are dumped at the source, in one transaction that also tells its offset. They are stored when the pool has
//! come to just that offset. A new process trusts nothing of the last, and begins with a snapshot.
//!
//! | module | job |
//! |---|---|
//! | `follower` | Decides what comes next, and says how far the pool is. |
//! | `mirror`, `crew` | Keep the standing of each key, and share the work out. |
//! | `snapshot`, `repair`, `steps`, `group`, `mark` | Write to the pool. |
//! | `warden` | Stops the writes that no mark fences once another follower has taken over. |
//! | `feed`, `units`, `source`, `wire` | Read from the source. |

mod args;
mod crew;
mod feed;
mod follower;
mod group;
mod mark;
mod mirror;
mod repair;
mod snapshot;
mod source;
mod steps;
mod units;
mod warden;
mod wire;

pub use self::args::FollowArgs;
pub use self::follower::run;
