//! A copy of the pool that is kept up by the differences between cuts, as a backup or a mirror is.

use std::collections::BTreeMap;

use bytes::Bytes;
use client::internal::{ExportError, Marks};
use client::{Item, Server};

#[derive(Default)]
pub struct Duplicate {
    last_number: u64,
    marks: BTreeMap<u32, Marks>,
    /// By partition and index.
    buckets: BTreeMap<(u32, u32), Vec<(Bytes, Item)>>,
}

impl Duplicate {
    /// Brings it to a new instant, or leaves it as it was. `after_page` runs with each page's partition, and can make it
    /// fail. Returns how many buckets were handed over.
    pub async fn catch_up(
        &mut self,
        server: &Server,
        depth: usize,
        mut after_page: impl AsyncFnMut(u32) -> bool,
    ) -> Result<usize, ExportError> {
        let (mut buckets, mut count) = (self.buckets.clone(), 0);
        let number = || {
            self.last_number = if self.last_number == 0 {
                server.node().context.host.random() >> 1
            } else {
                self.last_number
            } + 1;
            self.last_number
        };
        let read = async |cut| {
            for partition in 0..server.node().geometry.partitions {
                let (mut walk, mut is_first) = (
                    server.reader_at(cut).changes(partition, self.marks.entry(partition).or_default()),
                    true,
                );
                while let Some(page) = walk.page(depth).await? {
                    if std::mem::take(&mut is_first) && page.is_from_nothing {
                        buckets.retain(|&(own, _), _| own != partition);
                    }
                    count += page.buckets.len();
                    buckets.extend(page.buckets.into_iter().map(|it| ((partition, it.index), it.items)));
                    after_page(partition).await.then_some(()).ok_or(ExportError::Stopped)?;
                }
            }
            Ok::<_, ExportError>(server.node().map().version)
        };
        server.at_one_instant(number, read, std::future::pending()).await?;
        self.marks.values_mut().for_each(Marks::confirm);
        self.buckets = buckets;
        Ok(count)
    }

    pub fn contents(&self) -> BTreeMap<Bytes, Item> {
        let mut contents = BTreeMap::new();
        for (key, item) in self.buckets.values().flatten().cloned() {
            assert!(contents.insert(key, item).is_none(), "a duplicate has a key twice");
        }
        contents
    }
}
