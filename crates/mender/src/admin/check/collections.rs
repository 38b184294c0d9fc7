//! Checks the trees of the collections that a walk has come across.

use client::Error;
use client::internal::Janitor;
use futures::{StreamExt, stream};
use layout::Bucket;

use super::report::CheckReport;

const BUCKETS_IN_FLIGHT_MAX: usize = 128;

/// Adds to `report` what there is to say of the collections in its buckets.
pub async fn check_roots(janitor: &Janitor, report: &mut CheckReport) {
    let buckets = stream::iter(std::mem::take(&mut report.buckets_with_roots));
    let mut checks = buckets.map(|bucket| check_bucket(janitor, bucket)).buffered(BUCKETS_IN_FLIGHT_MAX);
    while let Some(found) = checks.next().await {
        report.add(found);
    }
}

async fn check_bucket(janitor: &Janitor, bucket: Bucket) -> CheckReport {
    let mut report = CheckReport::default();
    let verdicts = janitor.check_collections(bucket).await;
    // A bucket that is damaged has been reported as such.
    report.is_partial = verdicts.as_ref().is_err_and(|&error| error != Error::Corrupt);
    for (key, verdict) in verdicts.unwrap_or_default() {
        match verdict {
            Ok(nodes) => report.live_nodes += nodes,
            Err(Error::Corrupt) => {
                report.damaged += 1;
                let key = key.escape_ascii();
                report
                    .problems
                    .push(format!("the collection \"{key}\" is damaged; delete it, or import it again"));
            }
            Err(_) => report.is_partial = true,
        }
    }
    report
}
