//! `trust-disk`.

use anyhow::{Result, ensure};
use mender::admin::{self, Trusted};

use crate::options::PoolPath;
use crate::salvage::rescue_collections;
use crate::say::say;

const TRUST_COST: &str = "\
If the disk is old, the writes that only it and the missing box had are lost, and gets answer with what was before them. \
If it is from before a move, the keys that have moved to it are served from one other replica. \
The keys have at most two copies until the missing box is rebuilt. \
Start the missing box, or the witnesses that `status` names, instead if you can: that loses nothing.";

#[derive(clap::Args)]
#[command(after_long_help = TRUST_COST)]
pub struct TrustArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// The box that `status` names
    address: String,
    /// Go ahead. Without this, the command only says what it may cost
    // Gain, not measured: keys that wait for their third box serve again. Off, because an old disk loses writes. Give
    // it when `status` asks, and that box will not come back (journal/witnesses.md).
    #[arg(long)]
    accept_loss: bool,
}

pub fn trust_disk(args: TrustArgs) -> Result<()> {
    ensure!(args.accept_loss, "{TRUST_COST}\nTo go ahead, add --accept-loss.");
    args.pool.with_host(async |host, addresses| {
        let address = &args.address;
        match admin::trust_disk(host.clone(), addresses, address).await? {
            Trusted::LetIn => {
                say!("{address} is let in, and its keys serve in a moment")?;
                let are_sound = rescue_collections(host, addresses).await?;
                ensure!(are_sound, "the disk stays trusted, but not all collections are known to be sound");
            }
            Trusted::WaitsFor(others) => say!(
                "{address} is trusted until it restarts, but no mender can be elected without {}; see `ppool status`",
                others.join(" or ")
            )?,
        }
        Ok(())
    })
}
