//! An estimate of how many keys the pool holds, for tools that show a count every second.
//!
//! Nobody keeps a count, because every write would have to change it. But keys are spread evenly over the buckets. So
//! this counts from the start of the index until it has met enough keys, and scales that up. It always takes the same
//! buckets, so the estimate moves only when the keys do.

use std::rc::Rc;

use fabric::Time;

use crate::error::Error;
use crate::scan;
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

/// Exact if the pool has few keys, and its whole index can be read by the deadline. Fails only if none of it can.
pub async fn take(shared: &Rc<Shared>, deadline: Time) -> Result<Census, Error> {
    let mut sample = Census::default();
    let mut cursor = 0;
    while sample.keys < SAMPLE_KEYS {
        match scan::timed_page(shared, cursor, BUCKETS_PER_PAGE, deadline, scan::deadlines).await {
            Ok((next, deadlines)) => {
                sample.keys += deadlines.len() as u64;
                sample.expiring += deadlines.iter().flatten().count() as u64;
                cursor = next;
            }
            Err(error) if cursor == 0 || error == Error::ClocksDisagree => return Err(error),
            Err(_) => break,
        }
        if cursor == 0 {
            return Ok(sample);
        } else if shared.host().now() >= deadline {
            break;
        }
    }
    let share = scan::share_before(&shared.node.geometry, cursor);
    let scale = |count: u64| (count as f64 / share).round() as u64;
    Ok(Census { keys: scale(sample.keys), expiring: scale(sample.expiring) })
}
