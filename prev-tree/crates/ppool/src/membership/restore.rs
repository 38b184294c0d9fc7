//! `restore`.

use anyhow::{Result, ensure};
use mender::admin;

use crate::options::PoolPath;
use crate::say::say;

const COST: &str = "\
Run this once the boxes are up on their copies. The pool goes on from those disks, and every write since the copy is lost. \
Any other disk counts as empty from then on, and is formatted if a box starts on it.
Each box must answer, or be given up with --lost. One that does not answer must be down, and not merely cut off. It is filled again from the others when it returns. \
If the command is cut short, run it again.";

#[derive(clap::Args)]
#[command(after_long_help = COST)]
pub struct RestoreArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// Go ahead. Without this, the command only says what it costs
    // Gain, not measured: a pool that was put back serves again. Off, because the disks that it had are given up for
    // good. Give it once the copies are in place (journal/histories.md).
    #[arg(long)]
    accept_loss: bool,
    /// This box is down, or was not put back: count its disk as empty. May be repeated
    // Gain, not measured: the command goes on without that box. Off, because its keys have two copies until it is
    // rebuilt. Name one only if it cannot be started on its copy (journal/histories.md).
    #[arg(long, value_name = "ADDRESS")]
    lost: Vec<String>,
}

pub fn restore(args: RestoreArgs) -> Result<()> {
    ensure!(args.accept_loss, "{COST}\nTo go ahead, add --accept-loss.");
    args.pool.with_host(async |host, addresses| {
        let restored = admin::restore(host, addresses, &args.lost).await?;
        say!("the pool goes on from the disks of {}", restored.kept.join(", "))?;
        if !restored.emptied.is_empty() {
            say!("those of {} count as empty", restored.emptied.join(", "))?;
        }
        say!("it serves once a mender runs; look at `ppool status` then")?;
        Ok(())
    })
}
