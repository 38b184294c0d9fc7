//! `pace`.

use anyhow::Result;
use mender::admin::{self, Request};

use crate::options::{PoolPath, parse_size};

/// Under a lower cap a single value could take minutes.
const BYTES_PER_S_MIN: u64 = 64 << 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolPath,
    /// Bytes a second for all menders together, like 50M, or `off`. The pool remembers it
    // Gain, not measured: mending leaves more of the boxes to their users. A pool starts with no cap, and a cap slows
    // an urgent rebuild too: under 50M, a rejoin that reads 192 MB took 4.2 s before format 5 (journal/many-hands.md).
    // Set one if mending slows your calls.
    #[arg(value_name = "SIZE", value_parser = parse_cap)]
    cap: Cap,
}

#[derive(Clone)]
struct Cap(Option<u64>);

fn parse_cap(text: &str) -> Result<Cap, String> {
    match parse_size(text) {
        _ if text == "off" => Ok(Cap(None)),
        Ok(bytes_per_s) if bytes_per_s >= BYTES_PER_S_MIN => Ok(Cap(Some(bytes_per_s))),
        _ => Err("give a size of at least 64K, or `off`".into()),
    }
}

pub fn run(args: Args) -> Result<()> {
    let request = Request::Pace { bytes_per_s: args.cap.0 };
    args.pool.operate(async |host, addresses| Ok(admin::request(host, addresses, request).await?))
}
