//! `change-secret`. It only edits the pool file, in two steps, so that nodes can be restarted one at a time.

use anyhow::{Result, ensure};
use fabric::{PoolFile, Secret};

use crate::options::PoolPath;
use crate::say::say;

const ROLL_OUT: &str = "Copy the pool file to every machine. Then restart every node and every program that uses the \
                        library, one at a time,\nand after each box wait until `ppool status` says healthy.";

#[derive(clap::Args)]
pub struct SecretArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// The second step: stop accepting the former secret
    // Gain, not measured: the former secret stops working, once the boxes have restarted. Off, because that shuts out
    // nodes which know only that one. Give it once all have the new secret. No journal entry; see docs/operations.md.
    #[arg(long)]
    finish: bool,
}

pub fn change_secret(SecretArgs { pool: file, finish }: SecretArgs) -> Result<()> {
    file.load()?;
    let mut pool = PoolFile::load_as_written(&file.path)?;
    let next = if finish {
        ensure!(pool.former_secret.take().is_some(), "no change has begun; run this without --finish first");
        "From then on the former secret opens nothing."
    } else {
        ensure!(pool.former_secret.is_none(), "a change has begun already; end it with --finish");
        pool.former_secret = Some(std::mem::replace(&mut pool.secret, Secret::generate()));
        "Both secrets work meanwhile. Afterwards run `ppool change-secret --finish`."
    };
    pool.save(&file.path)?;
    say!("{ROLL_OUT}\n{next}")?;
    Ok(())
}
