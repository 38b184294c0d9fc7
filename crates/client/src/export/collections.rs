//! Reads a collection as it was at an export's cut. A node that is freed after the cut is kept like any other key, so the whole
//! tree of that instant stays, however long it takes.

use bytes::Bytes;
use layout::Geometry;

use super::Reader;
use crate::collections::hidden::Shelf;
use crate::error::Error;

impl Shelf for Reader<'_> {
    fn geometry(&self) -> &Geometry {
        &self.shared.node.geometry
    }

    async fn value(&self, key: &Bytes) -> Result<Option<Bytes>, Error> {
        let home = || self.shared.node.map().locate(key).0;
        // Each turn but the last has met a higher level.
        loop {
            let bucket = home();
            let items = self.patiently(async |deadline| self.bucket(bucket, deadline).await).await?;
            let found = items.into_iter().find(|(held, _)| held == key);
            if found.is_some() || home() == bucket {
                return Ok(found.map(|(_, item)| item.value));
            }
        }
    }
}
