//! An estimate of how many keys a share of the pool holds, for tools that show a count every second.
//!
//! Nobody keeps a count, because every write would have to change it. But keys are spread evenly over the buckets. So
//! this counts through the share's partitions until it has met enough keys, and scales that up. It always takes the same
//! buckets, so the estimate moves only when the keys do.

use std::rc::Rc;

use fabric::Time;
use layout::HashSlot;

use crate::error::Error;
use crate::scan::share::Share;
use crate::scan::{self, Position};
use crate::shared::Shared;

/// With this many keys counted, the estimate is usually within 2%.
const SAMPLE_KEYS: u64 = 4096;
const BUCKETS_PER_PAGE: usize = 256;

/// How many keys have not expired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census {
    /// All of them.
    pub keys: u64,
    /// Those of them that have a deadline.
    pub expiring: u64,
}

/// Exact if the share has few keys, and all its buckets can be read by the deadline. Fails only if none of them can.
pub async fn take(shared: &Rc<Shared>, share: Share, deadline: Time) -> Result<Census, Error> {
    if share.is_empty() {
        return Ok(Census::default());
    }
    let geometry = &shared.node.geometry;
    let first_slot =
        |partition: u32| (partition as usize * HashSlot::COUNT).div_ceil(geometry.partitions as usize);
    let part = |partition: u32| {
        let (all, own) = (first_slot(partition)..first_slot(partition + 1), share.slots());
        let slots = all.end.min(own.end) - all.start.max(own.start);
        (slots < all.len(), partition, slots)
    };
    // A partition that the share cuts comes last, for there the keys themselves must be fetched.
    let mut parts: Vec<_> = share.partitions(geometry).map(part).collect();
    parts.sort_unstable();

    let (mut sample, mut slots_counted) = (Census::default(), 0.0);
    'counting: for (is_cut, partition, slots) in parts {
        let (mut at, slots_before) = (Position::start_of(partition), slots_counted);
        loop {
            let (next, expiring) = match page(shared, is_cut.then_some(share), at, deadline).await {
                Ok(page) => page,
                Err(error) if slots_counted == 0.0 || error == Error::ClocksDisagree => return Err(error),
                Err(_) => break 'counting,
            };
            sample.keys += expiring.len() as u64;
            sample.expiring += expiring.iter().filter(|&&expires| expires).count() as u64;
            at = Position::of_cursor(next);
            let is_done = at.bucket.index == 0;
            let walked = f64::from(at.bucket.index) / f64::from(geometry.buckets_at(at.level));
            slots_counted = slots_before + slots as f64 * if is_done { 1.0 } else { walked };
            if slots_counted > 0.0 && (sample.keys >= SAMPLE_KEYS || shared.host().now() >= deadline) {
                break 'counting;
            } else if is_done {
                break;
            }
        }
    }
    let scale = |count: u64| (count as f64 * share.slots().len() as f64 / slots_counted).round() as u64;
    Ok(Census { keys: scale(sample.keys), expiring: scale(sample.expiring) })
}

/// For each of the next live keys, or those that are `within` a share, whether it has a deadline.
async fn page(
    shared: &Rc<Shared>,
    within: Option<Share>,
    at: Position,
    deadline: Time,
) -> Result<(u64, Vec<bool>), Error> {
    let cursor = at.to_cursor();
    if let Some(share) = within {
        let (next, keys) = scan::weighed_page(shared, cursor, BUCKETS_PER_PAGE, deadline).await?;
        let counted = keys.iter().filter(|listed| !listed.is_due && share.has(&listed.key));
        Ok((next, counted.map(|listed| listed.has_deadline).collect()))
    } else {
        let (next, deadlines) =
            scan::timed_page(shared, cursor, BUCKETS_PER_PAGE, deadline, scan::deadlines).await?;
        Ok((next, deadlines.iter().map(Option::is_some).collect()))
    }
}
