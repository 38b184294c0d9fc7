//! Counting keys exactly, by the pages of a scan.

use std::ops::Add;
use std::time::Duration;

use layout::{Entry, PartitionId};

use crate::error::Error;
use crate::intents::meet::Janitor;
use crate::scan::{self, Position};

/// Keys that are stored, expired or not.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyCount {
    /// Those of users.
    pub listed: u64,
    /// The nodes of large collections.
    pub hidden: u64,
}

impl Add for KeyCount {
    type Output = KeyCount;

    fn add(self, other: KeyCount) -> KeyCount {
        KeyCount { listed: self.listed + other.listed, hidden: self.hidden + other.hidden }
    }
}

impl Janitor {
    /// The keys in one page of a partition, and the cursor of the page after it, if there is one. The first page has no
    /// `cursor`. The pages count each key that is present throughout once, also while the index grows.
    pub async fn count_keys(
        &self,
        partition: PartitionId,
        cursor: Option<u64>,
        timeout: Duration,
    ) -> Result<(KeyCount, Option<u64>), Error> {
        let cursor = cursor.unwrap_or(Position::start_of(partition.0).to_cursor());
        let deadline = self.0.host().now() + timeout;
        let (next, counts) =
            scan::page(&self.0, cursor, usize::MAX, deadline, async |_, _, entries: Vec<Entry>| {
                let keys = entries.iter().filter(|entry| entry.part == 0 && !entry.is_overflow_flag());
                let hidden = keys.clone().filter(|entry| entry.is_hidden()).count() as u64;
                Ok(vec![KeyCount { listed: keys.count() as u64 - hidden, hidden }])
            })
            .await?;
        let next = (Position::of_cursor(next).bucket.index > 0).then_some(next);
        Ok((counts.into_iter().fold(KeyCount::default(), KeyCount::add), next))
    }
}
