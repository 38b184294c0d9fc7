//! `trust-disk` and `drop-copy`.

use anyhow::{Result, ensure};
use mender::admin::{self, Request};

use crate::options::PoolPath;
use crate::say::say;

const TRUST_COST: &str = "\
If the disk is old, the writes that only it and the missing box had are lost, and gets answer with what was before them. \
Start the missing box instead if you can: that loses nothing.";

const DROP_COST: &str = "\
The box is formatted, and with it goes the last copy of the writes that the pool has lost. Save the output of \
`ppool check --json` first: it has those keys and values. Put back the ones that you want.";

#[derive(clap::Args)]
#[command(after_long_help = TRUST_COST)]
pub struct TrustArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// The box that `status` names
    address: String,
    /// Go ahead. Without this, the command only says what it may cost
    // Gain, not measured: keys that wait for their third box serve again. Off, because an old disk loses writes. Give
    // it when `status` asks, and that box will not come back (journal/bug-old-disk-is-believed.md).
    #[arg(long)]
    accept_loss: bool,
}

pub fn trust_disk(args: TrustArgs) -> Result<()> {
    ensure!(args.accept_loss, "{TRUST_COST}\nTo go ahead, add --accept-loss.");
    args.pool.with_host(async |host, addresses| {
        admin::trust_disk(host, addresses, &args.address).await?;
        say!("{} is let in; its keys serve once the mender has waited for the third box", args.address)?;
        Ok(())
    })
}

#[derive(clap::Args)]
#[command(after_long_help = DROP_COST)]
pub struct DropArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// The box that `status` names
    address: String,
    /// Go ahead. Without this, the command only says what it costs
    // Gain, not measured: the kept box is filled and serves again. Off, because it has the last copy of the lost
    // writes. Give it once you have saved them with `check --json` (journal/bug-old-disk-is-believed.md).
    #[arg(long)]
    accept_loss: bool,
}

pub fn drop_copy(args: DropArgs) -> Result<()> {
    ensure!(args.accept_loss, "{DROP_COST}\nTo go ahead, add --accept-loss.");
    args.pool.operate(async |host, addresses| {
        let is_kept = admin::status(host.clone(), addresses).await?.kept_boxes.contains(&args.address);
        ensure!(is_kept, "no box at {} is kept for lost writes; see `ppool status`", args.address);
        admin::request(host, addresses, Request::DropCopy { address: args.address.clone() }).await?;
        say!("{} is formatted and filled again once the other boxes have been read", args.address)?;
        Ok(())
    })
}
