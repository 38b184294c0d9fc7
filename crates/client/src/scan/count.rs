//! Counting keys exactly, by the pages of a scan.

use std::ops::Add;
use std::time::Duration;

use layout::{Bucket, Entry, PartitionId};
use protocol::Replica;
use replica::{Fault, Step};

use crate::error::Error;
use crate::intents::meet::{Errand, Janitor};
use crate::scan::{self, Position};

/// Keys that are stored, expired or not.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyCount {
    /// Those of users.
    pub listed: u64,
    /// The nodes of large collections.
    pub hidden: u64,
}

impl KeyCount {
    /// Those among the values of a committed state that are at home in its bucket.
    pub fn of<'a>(values: impl IntoIterator<Item = &'a Entry>) -> KeyCount {
        let keys = values.into_iter().filter(|entry| entry.part == 0 && !entry.is_overflow_flag());
        let one = |entry: &Entry| KeyCount {
            listed: (!entry.is_hidden()).into(),
            hidden: entry.is_hidden().into(),
        };
        keys.map(one).fold(KeyCount::default(), KeyCount::add)
    }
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
        let (next, counts) = scan::page(&self.0, cursor, usize::MAX, deadline, count).await?;
        let next = (Position::of_cursor(next).bucket.index > 0).then_some(next);
        Ok((counts.into_iter().fold(KeyCount::default(), KeyCount::add), next))
    }

    /// What a page would count in one bucket. Such counts add up only while the partition neither splits nor has doubled.
    pub async fn count_keys_in(&self, bucket: Bucket, timeout: Duration) -> Result<KeyCount, Error> {
        let errand = Errand::for_reader(&self.0, self.0.host().now() + timeout);
        Ok(scan::list_bucket(errand, bucket, &count)
            .await?
            .into_iter()
            .fold(KeyCount::default(), KeyCount::add))
    }
}

async fn count(_: &Step, _: Replica, values: Vec<Entry>) -> Result<Vec<KeyCount>, Fault> {
    Ok(vec![KeyCount::of(&values)])
}
