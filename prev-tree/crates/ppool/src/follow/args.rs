//! The flags of `follow`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use super::source::Source;
use crate::backup;

#[derive(clap::Args)]
pub struct FollowArgs {
    #[command(flatten)]
    pub(super) common: backup::Args,
    /// The Redis or Valkey to copy
    #[arg(value_name = "HOST:PORT")]
    pub(super) source: String,
    /// A file with the source's password. It can also come from PPOOL_SOURCE_PASSWORD
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// The user whose password that is, if not `default`
    #[arg(long)]
    user: Option<String>,
    /// Go on without the keys that a pool cannot hold, such as those of other databases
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

impl FollowArgs {
    pub(super) fn source(&self) -> Result<Source> {
        let read = |path: &PathBuf| {
            let text =
                std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
            text.map(|text| fabric::password_in(&text).to_string())
        };
        let password = self.password_file.as_ref().map(read).transpose()?;
        let password = password.or_else(|| std::env::var("PPOOL_SOURCE_PASSWORD").ok());
        ensure!(self.user.is_none() || password.is_some(), "--user needs a password; use --password-file");
        Ok(Source { address: self.source.clone(), user: self.user.clone(), password })
    }
}
