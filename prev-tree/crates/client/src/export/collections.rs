//! Reads a collection as it was at an export's cut. A node that is freed after the cut is kept like any other key, so the whole
//! tree of that instant stays, however long it takes.

use std::time::Duration;

use bytes::Bytes;
use layout::{Entry, Geometry};

use super::Reader;
use crate::collections::hidden::Shelf;
use crate::collections::pieces;
use crate::error::Error;
use crate::types::Item;

/// The notices must be renewed meanwhile, so a large collection gives the thread up this often.
const REST_AFTER: Duration = Duration::from_millis(10);

impl Reader<'_> {
    /// Hands `take` the pieces of the collection whose root is `item`. Returns false once `take` does.
    pub(super) async fn collection(
        self,
        key: Bytes,
        item: Item,
        take: &mut impl AsyncFnMut(Bytes, Item) -> bool,
    ) -> Result<bool, Error> {
        let host = self.shared.host();
        let (mut goes_on, mut rested_at) = (true, host.now());
        let take_piece = async |value| {
            if host.now() > rested_at + REST_AFTER {
                host.sleep(REST_AFTER / 10).await;
                rested_at = host.now();
            }
            goes_on = take(key.clone(), Item { value, ..item.clone() }).await;
            goes_on
        };
        pieces::take_apart(self.shared, &self, &item.value, take_piece).await?;
        Ok(goes_on)
    }
}

impl Shelf for Reader<'_> {
    fn geometry(&self) -> &Geometry {
        &self.shared.node.geometry
    }

    async fn value(&self, key: &Bytes) -> Result<Option<Bytes>, Error> {
        let home = || self.shared.node.map().locate(key);
        // Each turn but the last has met a higher level.
        loop {
            let (bucket, fingerprint) = home();
            let is_wanted = |entry: &Entry| entry.is_hidden() && entry.fingerprint == fingerprint;
            let found =
                self.patiently(async |deadline| self.bucket(bucket, deadline, is_wanted).await).await?.pop();
            if found.is_some() || home().0 == bucket {
                return Ok(found.map(|(_, item)| item.value));
            }
        }
    }
}
