//! One pass over a partition as it was at a cut. It hands over all buckets that have keys, or those that have changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use bytes::Bytes;
use fabric::Time;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, PartitionId, ValueKind};
use replica::register::Asker;
use replica::{Retry, Step};

use super::marks::{Mark, Marks};
use super::{Contents, ExportError, Reader, Wanted, bulk};
use crate::collections::hidden::Part;
use crate::error::Error;
use crate::scan::{self, Position, SLOTS_PER_PAGE_MAX};
use crate::types::Item;

/// Of the buckets that need steps of their own, and may be large.
const STEPS_AT_ONCE_MAX: usize = 128;
/// So many slots cost a box about what one record does.
const SLOTS_FOR_A_BUCKET: usize = 16;
const SLOTS_MIN: usize = 1024;

/// Some buckets of a partition, each with all that it had at the cut.
pub struct Page {
    /// The buckets are those of this level, each with the children that it has had since.
    pub level: u8,
    /// The walk starts from nothing, so the buckets that it leaves out have no keys.
    pub is_from_nothing: bool,
    /// Each comes at most once in a walk.
    pub buckets: Vec<Contents>,
}

/// It holds no lease and no step between two pages.
pub struct Walk<'a> {
    reader: Reader<'a>,
    at: Position,
    marks: Option<&'a mut Marks>,
    is_from_nothing: bool,
    /// How many slots the next page reads: about twice as many as the last has had use for.
    length: u32,
    damaged: Option<&'a Mutex<BTreeSet<Bytes>>>,
}

impl<'a> Reader<'a> {
    /// A walk that hands over the buckets which are no longer as their `marks` say. A collection comes as its root, and each
    /// of its nodes as an item of the kind [`ValueKind::HIDDEN`], whose key is the node's id.
    pub fn changes(self, partition: u32, marks: &'a mut Marks) -> Walk<'a> {
        Walk { marks: Some(marks), ..self.keys(partition) }
    }

    /// A walk over all keys, for [`Walk::take`].
    pub fn keys(self, partition: u32) -> Walk<'a> {
        Walk {
            reader: self,
            at: Position::start_of(partition),
            marks: None,
            is_from_nothing: true,
            length: 256,
            damaged: None,
        }
    }
}

impl<'a> Walk<'a> {
    /// The same walk without the `damaged` collections. It adds each that turns out to lack a part, and goes on, though it may
    /// have handed over some of its pieces.
    pub fn leaving_out(self, damaged: &'a Mutex<BTreeSet<Bytes>>) -> Walk<'a> {
        Walk { damaged: Some(damaged), ..self }
    }

    /// Hands `take` the keys of up to `depth` buckets, and fails if that returns false. A collection comes as its
    /// pieces, one after another. Returns whether there are more.
    pub async fn take(
        &mut self,
        depth: usize,
        mut take: impl AsyncFnMut(Bytes, Item) -> bool,
    ) -> Result<bool, ExportError> {
        let Some(page) = self.page(depth).await? else { return Ok(false) };
        let damaged = || self.damaged.map(|it| it.lock().expect("a panic ends the process"));
        for (key, item) in page.buckets.into_iter().flat_map(|bucket| bucket.items) {
            let goes_on = match item.kind {
                ValueKind::COLLECTION if damaged().is_some_and(|it| it.contains(&key)) => true,
                ValueKind::COLLECTION => {
                    match (Box::pin(self.reader.collection(key.clone(), item, &mut take)).await, damaged()) {
                        (Err(Error::Corrupt), Some(mut damaged)) => {
                            damaged.insert(key);
                            true
                        }
                        (outcome, _) => outcome?,
                    }
                }
                _ => take(key, item).await,
            };
            if !goes_on {
                return Err(ExportError::Stopped);
            }
        }
        Ok(!self.has_ended())
    }

    /// Reads up to `depth` buckets. `None` once the partition has no more.
    pub async fn page(&mut self, depth: usize) -> Result<Option<Page>, ExportError> {
        if self.has_ended() {
            return Ok(None);
        }
        let (reader, first) = (self.reader, self.at.bucket.index);
        // Each turn but the last has met a higher level.
        let (end, mut buckets) = loop {
            if first == 0 {
                self.at.level = self.level_now();
                let (level, width) = (self.at.level, self.width());
                self.is_from_nothing = self.marks.as_mut().is_none_or(|marks| marks.begin(level, width));
            }
            if let Some(read) = reader.patiently(async |deadline| self.read(depth, deadline).await).await? {
                break read;
            }
        };
        self.at.bucket.index = end;
        self.length = (end - first) * 2;
        buckets.retain(|bucket| match &mut self.marks {
            Some(marks) => marks.note(bucket.index, bucket.mark),
            None => !bucket.items.is_empty(),
        });
        let geometry = &reader.shared.node.geometry;
        let rename = |(name, item): &mut (Bytes, Item)| {
            *name = match item.kind {
                ValueKind::HIDDEN => match Part::of_key(geometry, name) {
                    Some((_, Part::Node(id))) => Bytes::copy_from_slice(&id.to_bytes()),
                    _ => return false,
                },
                _ => geometry.key_of(std::mem::take(name)),
            };
            true
        };
        buckets.iter_mut().for_each(|bucket| bucket.items.retain_mut(rename));
        Ok(Some(Page { level: self.at.level, is_from_nothing: self.is_from_nothing, buckets }))
    }

    fn has_ended(&self) -> bool {
        self.at.bucket.index >= self.width()
    }

    fn width(&self) -> u32 {
        self.reader.shared.node.geometry.buckets_at(self.at.level)
    }

    fn partition(&self) -> PartitionId {
        self.at.bucket.partition
    }

    fn level_now(&self) -> u8 {
        self.reader.shared.node.map().partition(self.partition()).growth.level()
    }

    fn wanted(&self) -> Wanted {
        if self.marks.is_some() { Wanted::All } else { Wanted::Keys }
    }

    /// Where the page ends, and what it has read. `None` if the level has changed meanwhile.
    async fn read(&self, depth: usize, deadline: Time) -> Result<Option<(u32, Vec<Contents>)>, Error> {
        let (reader @ Reader { shared, cut, .. }, first, wanted) =
            (self.reader, self.at.bucket, self.wanted());
        if self.level_now() != self.at.level {
            return match first.index {
                0 => Ok(None),
                _ => Box::pin(self.read_with_children(depth, deadline)).await.map(Some),
            };
        }
        let _admission = shared.admit()?;
        let known = |index| self.marks.as_ref().map_or(Mark::default(), |marks| marks.get(index));
        let length =
            self.length
                .min(depth.saturating_mul(SLOTS_FOR_A_BUCKET).clamp(SLOTS_MIN, SLOTS_PER_PAGE_MAX as usize)
                    as u32);
        let limits = (length.min(self.width() - first.index), depth.max(1));
        let in_bulk = async |step: &Step| bulk::read(step, cut, wanted, limits, known).await;
        let mut run = Retry::new(&shared.node, first, deadline).run(in_bulk).await?;
        // The page ends before the first of those that are too many.
        run.left.sort_unstable_by_key(|bucket| bucket.index);
        let end = run.left.get(STEPS_AT_ONCE_MAX).map_or(first.index + run.length, |bucket| bucket.index);
        run.left.truncate(STEPS_AT_ONCE_MAX);
        run.read.retain(|bucket| bucket.index < end);
        let singly =
            stream::iter(run.left).map(|bucket| reader.bucket(bucket, deadline, move |it| wanted.has(it)));
        run.read.extend(singly.buffered(STEPS_AT_ONCE_MAX).try_collect::<Vec<_>>().await?);
        Ok((self.level_now() == self.at.level).then_some((end, run.read)))
    }

    /// For the rest of a partition that has doubled under the walk. No mark holds for a bucket together with its children.
    async fn read_with_children(&self, depth: usize, deadline: Time) -> Result<(u32, Vec<Contents>), Error> {
        let (reader, wanted, width) = (self.reader, self.wanted(), self.width());
        let read =
            async |bucket: Bucket| Ok(vec![reader.bucket(bucket, deadline, |it| wanted.has(it)).await?]);
        let (cursor, depth) = (self.at.to_cursor(), depth.min(STEPS_AT_ONCE_MAX));
        let (next, read) = scan::page_of(reader.shared, Asker::Export, cursor, depth, deadline, read).await?;
        let end = Some(Position::of_cursor(next).bucket.index).filter(|&it| it != 0).unwrap_or(width);
        let mut items = BTreeMap::from_iter((self.at.bucket.index..end).map(|index| (index, Vec::new())));
        read.into_iter()
            .for_each(|bucket| items.entry(bucket.index % width).or_default().extend(bucket.items));
        Ok((
            end,
            items.into_iter().map(|(index, items)| Contents { index, mark: Mark::UNKNOWN, items }).collect(),
        ))
    }
}
