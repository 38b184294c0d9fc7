//! An export, which holds each transaction whole or not at all, though it reads one bucket after another.
//!
//! 1. It posts a **notice** on the boxes. A coordinator looks for one when all its intents are in, and before it
//!    commits. If there is one, it leaves a **mark** there for each of its tags ([`notices`]).
//! 2. It reads every bucket, and meanwhile collects the marks ([`collector`]).
//! 3. It reads the marked tags again. It is done when a collection that began after its last read brings no mark.
//!
//! Each read first sees to it that the transactions whose intents it finds have ended, as a write would.
//!
//! # Why no transaction is torn
//!
//! Take one that any read has seen. It committed before the last collection began, so its coordinator had been to two
//! boxes of its anchor by then. At least one of them has kept the notice throughout, and answered that collection.
//!
//! - **If it found no notice there,** all its intents were in before the first read began.
//! - **If it left marks,** all its intents were in before those were collected, and each of its tags was read after that.
//!
//! Either way the last read of each tag found the intent and applied it, or came after somebody else had. So it does not
//! matter how long a coordinator pauses, or where it dies.
//!
//! # An export is no lock
//!
//! Under load there are always new marks. So the export asks for a **hold**, during which no transaction begins. That is
//! only advice, and the argument above does not use it. A coordinator that has waited long lifts the hold. One that cannot
//! leave its marks, or finds the export dead, removes the notice. The export notices that, as it does a restart of the box.

mod collector;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::future::{Either, select};
use futures::{StreamExt, stream};
use layout::{Bucket, Entry, Geometry, Role};
use replica::{Retry, Step};

use self::collector::Collector;
use crate::error::Error;
use crate::guard::Listing;
use crate::meet::Errand;
use crate::shared::Shared;
use crate::types::Item;
use crate::update::Noted;
use crate::{notices, scan};

/// After this many holds that were too short, an export gives up.
const HOLDS_MAX: u32 = 12;
/// How often a read is tried again, to ride out a box's restart.
const REPEATS_MAX: u32 = 8;

/// Why an export has failed. What it had handed over must not be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExportError {
    /// A bucket could not be read.
    #[error(transparent)]
    Read(#[from] Error),
    /// It may have missed a transaction.
    #[error(
        "the export may have missed a transaction, for two boxes of some keys have restarted, been silent or been \
         replaced while it ran, or it was paused for seconds; run it again"
    )]
    LostTrack,
    /// There is room for one notice.
    #[error("another export is running; wait until it has ended")]
    Rival,
    /// The marks never ran out.
    #[error(
        "transactions across tags change keys faster than the export can read them again; raise --depth, or run it at \
         a quieter time"
    )]
    Outrun,
    /// Its caller has refused a key.
    #[error("the export was stopped")]
    Stopped,
}

/// Tells which of the keys that an export has handed over belong in it. The others were read again later.
pub struct Selection {
    geometry: Geometry,
    /// For each finest bucket that was read again, how many keys had been handed over before its last read.
    starts: BTreeMap<Bucket, u64>,
}

impl Selection {
    /// Whether no key was read again.
    pub fn keeps_all(&self) -> bool {
        self.starts.is_empty()
    }

    /// `number` counts the keys that were handed over before this one.
    pub fn keeps(&self, number: u64, key: &[u8]) -> bool {
        self.starts.get(&self.geometry.finest_bucket(key)).is_none_or(|&start| number >= start)
    }
}

struct Export<'a, F> {
    reader: Reader<'a>,
    collector: &'a Collector<'a>,
    depth: usize,
    take: F,
    taken: u64,
    selection: Selection,
}

/// Hands every key to `take`, some several times, until that returns false. `timeout` is for each read.
pub async fn run(
    shared: &Rc<Shared>,
    depth: usize,
    timeout: Duration,
    take: impl FnMut(Bytes, Item) -> bool,
) -> Result<Selection, ExportError> {
    let collector = Collector::post(shared, timeout).await?;
    let selection = Selection { geometry: shared.node.geometry, starts: BTreeMap::new() };
    let reader = Reader { shared, timeout };
    let export = Export { reader, collector: &collector, depth: depth.max(1), take, taken: 0, selection };
    let outcome = match select(pin!(export.read_all()), pin!(collector.keep_collecting())).await {
        Either::Left((outcome, _)) => outcome,
        Either::Right(((), _)) => Err(ExportError::LostTrack),
    };
    collector.withdraw().await;
    outcome
}

impl<F: FnMut(Bytes, Item) -> bool> Export<'_, F> {
    async fn read_all(mut self) -> Result<Selection, ExportError> {
        let mut cursor = None;
        while cursor != Some(0) {
            let (next, items) = self.reader.page(cursor.unwrap_or(0), self.depth).await?;
            self.hand_over(items)?;
            cursor = Some(next);
        }
        let (host, context) = (self.reader.shared.host(), self.reader.shared.context());
        for _ in 0..HOLDS_MAX {
            // The fewer tags are left, the shorter the hold. So go on without one for as long as that gains much.
            let mut before = usize::MAX;
            loop {
                match self.read_marked().await? {
                    0 => return Ok(self.selection),
                    count if count < before / 4 * 3 => before = count,
                    _ => break,
                }
            }
            self.collector.set_hold(true);
            let until = host.now() + notices::hold_max(context);
            while host.now() < until {
                if self.read_marked().await? == 0 {
                    return Ok(self.selection);
                }
            }
            self.collector.set_hold(false);
            host.sleep(notices::hold_max(context)).await;
        }
        Err(ExportError::Outrun)
    }

    /// Reads the tags that have been marked by now. Returns how many those were.
    async fn read_marked(&mut self) -> Result<usize, ExportError> {
        let marked: BTreeSet<Bucket> = self.collector.collect().await?;
        let (count, reader) = (marked.len(), self.reader);
        let reads = stream::iter(marked).map(async |finest| (finest, reader.finest(finest).await));
        let mut reads = pin!(reads.buffer_unordered(self.depth));
        while let Some((finest, items)) = reads.next().await {
            self.selection.starts.insert(finest, self.taken);
            self.hand_over(items?)?;
        }
        Ok(count)
    }

    fn hand_over(&mut self, items: Vec<(Bytes, Item)>) -> Result<(), ExportError> {
        self.taken += items.len() as u64;
        let has_taken_all = items.into_iter().all(|(key, item)| (self.take)(key, item));
        if has_taken_all { Ok(()) } else { Err(ExportError::Stopped) }
    }
}

#[derive(Clone, Copy)]
struct Reader<'a> {
    shared: &'a Rc<Shared>,
    timeout: Duration,
}

impl Reader<'_> {
    async fn page(self, cursor: u64, count: usize) -> Result<(u64, Vec<(Bytes, Item)>), Error> {
        self.patiently(async |deadline| {
            let read = async |bucket| self.bucket(bucket, deadline, |_| true).await;
            scan::page_of(self.shared, cursor, count, deadline, read).await
        })
        .await
    }

    /// The keys of a finest bucket, from whichever bucket has them now.
    async fn finest(self, finest: Bucket) -> Result<Vec<(Bytes, Item)>, Error> {
        let node = &self.shared.node;
        let is_wanted = |entry: &Entry| node.geometry.finest_index(entry.tag) == finest.index;
        // Each turn but the last has met a higher level.
        loop {
            let buckets = node.map().buckets(finest.partition);
            let bucket = Bucket { index: finest.index % buckets, ..finest };
            let items =
                self.patiently(async |deadline| self.bucket(bucket, deadline, is_wanted).await).await?;
            if node.map().buckets(finest.partition) == buckets {
                return Ok(items);
            }
        }
    }

    /// Some keys of a bucket, as they were at one instant, after the end of each transaction that had an intent on them
    /// when this was called. Later intents do not matter, for their tags will be marked before they commit.
    async fn bucket(
        self,
        bucket: Bucket,
        deadline: Time,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<(Bytes, Item)>, Error> {
        let listing = Listing::new(self.shared, deadline);
        let read = async |step: &Step, minds_intents: bool| {
            let (source, mut entries) = scan::committed_entries(step, &listing).await?;
            entries.retain(&is_wanted);
            let is_in_the_way = |entry: &Entry| entry.effect().is_some_and(|effect| effect.blocks(false));
            let intents: Vec<Entry> = entries.iter().copied().filter(is_in_the_way).collect();
            if minds_intents && !intents.is_empty() {
                step.fetch(source, &intents, None).await?;
                return Ok((Vec::new(), Noted::all(&intents, &step.blobs.borrow(), |_| true)));
            }
            entries.retain(|entry| entry.role == Role::Value);
            Ok((scan::items(self.shared, step, source, entries).await?, Vec::new()))
        };
        let retry = || Retry::new(&self.shared.node, bucket, deadline);
        let (items, intents) = retry().run(async |step| read(step, true).await).await?;
        if intents.is_empty() {
            return Ok(items);
        }
        for intent in &intents {
            Errand::for_reader(self.shared, deadline).wait_out(intent, None).await?;
        }
        Ok(retry().run(async |step| read(step, false).await).await?.0)
    }

    async fn patiently<T>(self, read: impl AsyncFn(Time) -> Result<T, Error>) -> Result<T, Error> {
        let host = self.shared.host();
        for repeat in 0..REPEATS_MAX {
            match read(host.now() + self.timeout).await {
                Err(Error::Corrupt) => return Err(Error::Corrupt),
                Err(_) => host.sleep(Duration::from_millis(25 << repeat)).await,
                done => return done,
            }
        }
        read(host.now() + self.timeout).await
    }
}
