//! `recover-map`.

use anyhow::{Result, bail};
use mender::admin;

use crate::options::PoolPath;
use crate::say::say;

const COST: &str = "\
The new map is made from the newest one that the boxes which answer still have. A later map may have moved replicas to a box \
that does not answer, so the command refuses until each such box is started, or given up with --lost. That may lose writes, and gets \
then answer with what was before them.
Afterwards each key waits for all three of its boxes until they have caught up, unless one of those is given up.
The boxes that do not answer must be down, and not merely cut off: with a mender of their own they would be a second pool. \
Later, start them only while the others are up, or on empty disks. A disk that no witness in reach knows to be old is taken to be up to date.";

#[derive(clap::Args)]
#[command(after_long_help = COST)]
pub struct RecoverArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// Go ahead. Without this, the command only says what is wrong and what it may cost
    // Gain, not measured: a pool that can elect no mender serves again. Off, because the other voters may only be cut
    // off, and writes may be lost. Give it when `status` asks, and the silent boxes are down (journal/voters.md).
    #[arg(long)]
    accept_loss: bool,
    /// Do not wait for this box, and give up the writes that later maps may have moved to it. May be repeated
    // Gain, not measured: the command goes on without that box. Off, because the box may have the latest writes. Name
    // one only if it cannot be started (journal/bug-recover-map-forgets-a-doubling.md).
    #[arg(long, value_name = "ADDRESS")]
    lost: Vec<String>,
}

pub fn recover_map(args: RecoverArgs) -> Result<()> {
    args.pool.with_host(async |host, addresses| {
        if !args.accept_loss
            && let Some(deadlock) = admin::deadlock(host.clone(), addresses).await
        {
            bail!("{deadlock}\n\n{COST}\nTo go ahead, add --accept-loss.");
        }
        anyhow::ensure!(
            args.accept_loss,
            "a mender can be elected as it is, or no box answers; see `ppool status`"
        );
        let version = admin::recover_map(host, addresses, &args.lost).await?;
        say!("made a new map from map {version}; a mender can now be elected")?;
        if !args.lost.is_empty() {
            say!("warning: writes that reached {} may be lost, and gets then answer with older values", args.lost.join(" or "))?;
        }
        say!("keys wait for each of their boxes that is not given up, until all have caught up; if one stays down, see `ppool status`")?;
        say!("run `ppool check` once the pool serves")?;
        Ok(())
    })
}
