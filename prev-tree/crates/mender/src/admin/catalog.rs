//! What `status` says of a catalog that fails. No mender can lead then, so each leaves the cause on the boxes.

use std::time::Duration;

use fabric::{Flush, Host};
use futures::future::{FutureExt, join_all, select_ok};
use layout::Scratch;

use super::common::PATIENCE;
use crate::catalog::{Catalog, Cause};

const REPORT_EVERY: Duration = Duration::from_millis(500);
/// A report that has not changed in this many looks, four for each report, is of a failure that is over.
const LOOKS_MAX: u32 = 20;

/// For a mender: writes `random 56 | cause 8` again and again while its catalog fails.
pub(crate) async fn report_failures(
    host: &(dyn Host + 'static),
    catalog: &dyn Catalog,
    addresses: impl Fn() -> Vec<String>,
) {
    loop {
        let word = (catalog.next_failure().await as u64 | host.random() << 8).to_le_bytes();
        let write = async |address: &String| {
            let link = host.connect(address).await.ok()?;
            link.write(Scratch::of(link.greeting()).catalog_failure, &word, Flush::No).await.ok()
        };
        join_all(addresses().iter().map(|address| host.timeout(REPORT_EVERY, write(address)))).await;
        host.sleep(REPORT_EVERY).await;
    }
}

/// Why some live mender cannot use its catalog, and what to do. No disk is to blame for a box that it leaves closed.
pub async fn catalog_failure(host: &(dyn Host + 'static), answering: &[&str]) -> Option<String> {
    let live_cause = async |address: &str| {
        let link = host.connect(address).await.ok()?;
        let place = Scratch::of(link.greeting()).catalog_failure;
        let read = async || {
            link.read(place, 8, Flush::No).await.ok()?.first_chunk().copied().map(u64::from_le_bytes)
        };
        let before = read().await.filter(|&word| word != 0)?;
        for _ in 0..LOOKS_MAX {
            host.sleep(REPORT_EVERY / 4).await;
            let word = read().await?;
            if word != before {
                return Cause::ALL.into_iter().find(|&cause| cause as u8 == word as u8);
            }
        }
        // The next to ask need not wait.
        _ = link.cas(place, before, 0, Flush::No).await;
        None
    };
    let looks =
        Vec::from_iter(answering.iter().map(|it| live_cause(it).map(|it| it.ok_or(())).boxed_local()));
    if looks.is_empty() {
        return None;
    }
    let patience = PATIENCE + REPORT_EVERY / 4 * LOOKS_MAX;
    let (cause, _) = host.timeout(patience, select_ok(looks)).await?.ok()?;
    Some(format!(
        "a mender cannot use its catalog: {cause}. Its log has the details. No data is lost by this, but a box that \
         restarts stays out until a mender leads"
    ))
}
