//! The flags of `follow`.

use super::login::Login;
use crate::backup;

#[derive(clap::Args)]
pub struct FollowArgs {
    #[command(flatten)]
    pub(super) common: backup::Args,
    /// The Redis or Valkey to copy, or any node of a cluster
    #[arg(value_name = "HOST:PORT")]
    pub(super) source: String,
    #[command(flatten)]
    pub(super) login: Login,
    /// Go by SCAN, DUMP and keyspace events, and compare all keys at the end [default: if the source lacks PSYNC]
    // It gains a source whose user may not PSYNC, or that cannot afford a fork. Off, as the writers then pause for a whole
    // comparison. See journal/moving-in-from-anywhere.md.
    #[arg(long)]
    pub(super) without_psync: bool,
    /// Go on without the keys that a pool cannot hold, such as strings larger than 1 MiB
    #[arg(long)]
    pub(super) leave_out_unfit: bool,
    /// Take over a pool that has keys of its own, or whose move has ended. Those that the source lacks are deleted
    #[arg(long)]
    pub(super) replace: bool,
    /// Keep the order between all writes also when far behind, and not only between those that share a key
    // It gains that readers never see a write before an earlier one. Off, as it is several times slower. Turn it on if
    // applications read the pool before the move. See journal/following-redis.md.
    #[arg(long)]
    pub(super) never_hurry: bool,
}
