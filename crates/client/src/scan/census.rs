//! An estimate of how many keys a share of the pool holds, for tools that show a count every second.
//!
//! Nobody keeps a count, because every write would have to change it. But keys are spread evenly over the buckets. So
//! this counts through the share's partitions until it has met enough keys, and scales that up. It always takes the same
//! buckets, so the estimate moves only when the keys do.
//!
//! Only a key's name tells its database, and that costs a read of its value. So it reads the names of the first few keys, and
//! goes on doing so only if some of those are not of database 0, or if the keys are so few that it may count them all.

use std::rc::Rc;

use bytes::Bytes;
use fabric::Time;
use layout::HashSlot;

use crate::database::Database;
use crate::error::Error;
use crate::scan::share::Share;
use crate::scan::{self, Position};
use crate::shared::Shared;

/// With this many keys counted, the estimate is usually within 2%.
const SAMPLE_KEYS: u64 = 4096;
/// A database that has none of so many keys probably has less than that 2%.
const NAMED_KEYS: u64 = 256;
/// If there seem to be more, it will hardly come to the last.
const FEW_KEYS: f64 = 1.25 * SAMPLE_KEYS as f64;
const BUCKETS_PER_PAGE: usize = 256;

/// How many keys have not expired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census {
    /// All of them.
    pub keys: u64,
    /// By the number of each database: its keys, and those of them that have a deadline.
    pub databases: [[u64; 2]; Database::COUNT as usize],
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
            let are_few = sample.keys as f64 * share.slots().len() as f64 <= FEW_KEYS * slots_counted;
            let needs_names =
                is_cut || are_few || sample.keys < NAMED_KEYS || sample.databases[0][0] < sample.keys;
            let (next, counted) = match page(shared, needs_names.then_some(share), at, deadline).await {
                Ok(page) => page,
                Err(error) if slots_counted == 0.0 || error == Error::ClocksDisagree => return Err(error),
                Err(_) => break 'counting,
            };
            sample.keys += counted.len() as u64;
            for (database, expires) in counted {
                let [keys, expiring] = &mut sample.databases[usize::from(database.number())];
                (*keys, *expiring) = (*keys + 1, *expiring + u64::from(expires));
            }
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
    Ok(Census { keys: scale(sample.keys), databases: sample.databases.map(|counts| counts.map(scale)) })
}

/// For each of the next live keys, its database and whether it has a deadline. It reads names only for those `within` a share.
async fn page(
    shared: &Rc<Shared>,
    within: Option<Share>,
    at: Position,
    deadline: Time,
) -> Result<(u64, Vec<(Database, bool)>), Error> {
    let cursor = at.to_cursor();
    if let Some(share) = within {
        let (next, keys) = scan::weighed_page(shared, cursor, BUCKETS_PER_PAGE, deadline).await?;
        let counted = keys.iter().filter(|listed| !listed.is_due && share.has(&listed.key));
        let database = |name: &Bytes| Some(Database::of(&shared.node.geometry.key_of(name.clone()))?.0);
        Ok((next, counted.filter_map(|listed| Some((database(&listed.key)?, listed.has_deadline))).collect()))
    } else {
        let (next, deadlines) =
            scan::timed_page(shared, cursor, BUCKETS_PER_PAGE, deadline, scan::deadlines).await?;
        Ok((next, deadlines.iter().map(|deadline| (Database::FIRST, deadline.is_some())).collect()))
    }
}
