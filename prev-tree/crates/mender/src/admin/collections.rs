//! Checks the trees of the collections that a walk has come across.

use client::Error;
use client::internal::Janitor;
use futures::{StreamExt, stream};
use layout::Bucket;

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
                Err(Error::Corrupt) => findings
                    .damaged
                    .push(format!("the collection \"{key}\" is damaged; delete it, or import it again")),
                Err(_) => findings.is_partial = true,
            }
        }
    }
    findings
}
