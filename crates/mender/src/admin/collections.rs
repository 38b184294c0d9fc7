//! Checks the trees of the collections that a walk has come across, and rescues those that have lost nodes.

use std::cell::Cell;
use std::rc::Rc;

use client::Error;
use client::internal::{Janitor, Rescued};
use fabric::Host;
use futures::{StreamExt, stream};
use layout::Bucket;
use replica::Timing;

use super::common::{self, PATIENCE};

/// Buckets that do not serve are tried for so long, for a salvage has only just let them.
const OPENING_PATIENCES: u32 = 5;

const ADVICE: &str = "import it again, or keep what is left of it by `ppool salvage --all --accept-loss`";
/// Each has up to 64 reads in flight.
const BUCKETS_IN_FLIGHT_MAX: usize = 64;

/// What the collections in some buckets are like.
#[derive(Default)]
pub struct Findings {
    /// The hidden keys of the sound ones.
    pub live_nodes: u64,
    /// A sentence for each of the others.
    pub damaged: Vec<String>,
    /// Some could not be read.
    pub is_partial: bool,
}

pub async fn check(janitor: &Janitor, buckets: Vec<Bucket>) -> Findings {
    let checks = stream::iter(buckets).map(|bucket| janitor.check_collections(bucket));
    let (mut checks, mut findings) = (checks.buffered(BUCKETS_IN_FLIGHT_MAX), Findings::default());
    while let Some(verdicts) = checks.next().await {
        // A bucket that is damaged has been reported as such.
        findings.is_partial |= verdicts.as_ref().is_err_and(|&error| error != Error::Corrupt);
        for (key, verdict) in verdicts.unwrap_or_default() {
            let key = key.escape_ascii();
            match verdict {
                Ok(nodes) => findings.live_nodes += nodes,
                Err(Error::Corrupt) => {
                    findings.damaged.push(format!("the collection \"{key}\" is damaged; {ADVICE}"))
                }
                Err(_) => findings.is_partial = true,
            }
        }
    }
    findings
}

/// Builds each damaged collection anew from what is left of it, and tells `announce` its key and what came of that.
/// It fails if some keys do not serve, and may be run again.
pub async fn rescue_collections(
    host: Rc<dyn Host>,
    addresses: &[String],
    mut announce: impl FnMut(&[u8], Result<Rescued, Error>),
) -> Result<(), common::Error> {
    let node = replica::connect(host.clone(), addresses, Timing::default(), PATIENCE).await?;
    let (janitor, cursor) = (Janitor::new(node.clone()), Cell::new(0));
    let mut served_at = host.now();
    let outcome = loop {
        let damaged = match janitor.damaged_collections(&cursor).await {
            Ok(damaged) => damaged,
            Err(error) if host.now() > served_at + PATIENCE * OPENING_PATIENCES => break Err(error),
            Err(_) => {
                host.sleep(PATIENCE / 20).await;
                continue;
            }
        };
        for key in damaged {
            let outcome = janitor.rescue_collection(&key).await.transpose();
            outcome.into_iter().for_each(|outcome| announce(&key, outcome));
        }
        if cursor.get() == 0 {
            break Ok(());
        }
        served_at = host.now();
    };
    node.leave().await;
    outcome.map_err(|error| common::Error::Refused(format!("some keys do not serve ({error})")))
}
