//! Checks the trees of the collections that a walk has come across, and rescues those that have lost nodes.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use client::Error;
use client::internal::{Janitor, Rescued};
use fabric::Host;
use futures::future::join_all;
use futures::{StreamExt, stream};
use layout::{Bucket, PartitionId};
use replica::{Node, Retry, Timing};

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

/// The partitions that a walk has had to leave out, and why.
type Closed = BTreeMap<u32, Error>;

fn first_bucket(partition: u32) -> Bucket {
    Bucket { partition: PartitionId(partition), index: 0 }
}

/// Asks all `partitions` at once, so that a walk need not wait for each.
async fn find_closed(node: &Rc<Node>, partitions: Range<u32>) -> Closed {
    let deadline = node.context.host.now() + PATIENCE;
    let ask = async |partition| {
        let retry = Retry::new(node, first_bucket(partition), deadline);
        let error = Error::from(retry.run(async |step| step.hear_quorum().await).await.err()?);
        (error != Error::Corrupt).then_some((partition, error))
    };
    join_all(partitions.map(ask)).await.into_iter().flatten().collect()
}

/// Has `next_page` take a cursor through each partition that is not `closed`, and adds to those the ones that do not serve.
async fn walk(
    node: &Rc<Node>,
    closed: &mut Closed,
    mut next_page: impl AsyncFnMut(&Cell<u64>) -> Result<(), Error>,
) {
    let (host, partitions) = (&node.context.host, node.geometry.partitions);
    for partition in 0..partitions {
        let (cursor, mut served_at) = (Cell::new(first_bucket(partition).to_word()), host.now());
        while !closed.contains_key(&partition) {
            match next_page(&cursor).await {
                Ok(()) if Bucket::from_word(cursor.get()).index == 0 => break,
                Ok(()) => served_at = host.now(),
                Err(error) if host.now() > served_at + PATIENCE * OPENING_PATIENCES => {
                    closed.insert(partition, error);
                    closed.extend(find_closed(node, partition + 1..partitions).await);
                }
                Err(_) => host.sleep(PATIENCE / 20).await,
            }
        }
    }
}

/// Builds each damaged collection anew from what is left of it, and tells `announce` its key and what came of that.
/// It passes over the keys that do not serve, and then fails. It may be run again.
pub async fn rescue_collections(
    host: Rc<dyn Host>,
    addresses: &[String],
    mut announce: impl FnMut(&[u8], Result<Rescued, Error>),
) -> Result<(), common::Error> {
    let node = replica::connect(host, addresses, Timing::default(), PATIENCE).await?;
    let (janitor, mut closed) = (Janitor::new(node.clone()), Closed::new());
    // Only its tether shows that a root has come back to a key which it had left.
    walk(&node, &mut closed, async |cursor| janitor.tie_collections(cursor).await).await;
    let rescue = async |cursor: &Cell<u64>| {
        for key in janitor.damaged_collections(cursor).await? {
            let outcome = janitor.rescue_collection(&key).await.transpose();
            outcome.into_iter().for_each(|outcome| announce(&key, outcome));
        }
        Ok(())
    };
    walk(&node, &mut closed, rescue).await;
    node.leave().await;
    let Some(error) = closed.values().next() else { return Ok(()) };
    Err(common::Error::Refused(format!("the keys of {} partitions do not serve ({error})", closed.len())))
}
