//! An export: the pool as it was at one instant. [`protocol::cut`] has the rules, and why they are enough.
//!
//! [`notices`] makes the cut and keeps it alive. A [`Reader`] needs only the cut's id, so any number of servers can share
//! the buckets. Each is read once.

mod collections;
mod notices;

use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::FutureExt;
use futures::future::{Either, select, try_join_all};
use layout::{Bucket, CutId, Entry, MapVersion, Role, TransactionId, ValueKind, at_cut};
use protocol::transaction::{Decision, Effect, Verdict};
use replica::register::Asker;
use replica::{Retry, Step};

use self::notices::Notices;
use crate::error::Error;
use crate::guard::Listing;
use crate::scan::{self, Position};
use crate::shared::Shared;
use crate::types::Item;
use crate::update::Noted;

/// A cut that fails before anything has been read is tried this many times in all.
const CUTS_MAX: u32 = 8;
/// How often a read is tried again, to ride out a box's restart.
const REPEATS_MAX: u32 = 8;

/// Why an export has failed. What it had handed over must not be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExportError {
    /// A bucket could not be read.
    #[error(transparent)]
    Read(#[from] Error),
    /// Some write may not have known of the cut.
    #[error(
        "the export may not be of one instant, for while it ran it was paused, a bucket was salvaged, or two boxes of \
         some keys restarted, were silent or full, or were replaced; run it again, and nearer to the boxes if a round \
         trip to them takes over 0.1 s"
    )]
    LostTrack,
    /// There is room for one notice.
    #[error("another export is running; wait until it has ended")]
    Rival,
    /// It has given way to the writes.
    #[error(
        "the pool is running out of room, and holds on to all that is overwritten or deleted while an export runs; add \
         boxes, raise --depth, or run it at a quieter time"
    )]
    NoRoom,
    /// See [`layout::Notice::OVERFLOWED`].
    #[error(
        "so many keys of one bucket have changed that it cannot hold the old ones beside the new; run the export again, \
         or at a quieter time"
    )]
    Overflowed,
    /// Its caller has refused a key.
    #[error("the export was stopped")]
    Stopped,
}

/// Hands every key to `take` once, until that returns false. `timeout` is for each read.
pub async fn run(
    shared: &Rc<Shared>,
    depth: usize,
    timeout: Duration,
    mut take: impl FnMut(Bytes, Item) -> bool,
) -> Result<(), ExportError> {
    let read_all = async |cut| {
        for partition in 0..shared.node.geometry.partitions {
            let mut next = Some(Position::start_of(partition));
            while let Some(at) = next {
                next = Reader { shared, timeout, cut }
                    .page(at, depth, async |key, item| take(key, item))
                    .await?;
            }
        }
        Ok(shared.node.map().version)
    };
    at_one_instant(shared, timeout, read_all, std::future::pending()).await
}

/// Makes a cut, and keeps it alive while `read` runs, which it does at most once. That returns the newest map that any of
/// its servers has. What they have read counts only if this succeeds. It fails once `stop` ends.
pub async fn at_one_instant<E: From<ExportError>>(
    shared: &Rc<Shared>,
    timeout: Duration,
    mut read: impl AsyncFnMut(CutId) -> Result<MapVersion, E>,
    stop: impl Future<Output = ()>,
) -> Result<(), E> {
    let mut stop = pin!(stop.map(|()| ExportError::Stopped));
    let (mut cuts, mut shunned) = (0, protocol::BoxSet::EMPTY);
    loop {
        cuts += 1;
        let notices = Notices::post(shared, timeout, shunned).await?;
        let mut is_made = false;
        let export = async {
            notices.make_cut().await?;
            is_made = true;
            match read(notices.cut).await {
                Ok(newest) => notices.confirm_by(newest).await.map(Ok),
                Err(error) => Ok(Err(error)),
            }
        };
        let failure = async { select(pin!(notices.keep_alive()), &mut stop).await.factor_first().0 };
        let outcome = match select(pin!(export), pin!(failure)).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right((error, _)) => Err(error),
        };
        notices.withdraw().await;
        if !matches!(outcome, Err(ExportError::LostTrack)) || is_made || cuts == CUTS_MAX {
            return outcome?;
        }
        shunned = notices.laggards();
        // The next closing must not hold the same calls again.
        shared.host().sleep(replica::cut::HOLD_MIN * cuts * 2).await;
    }
}

#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub shared: &'a Rc<Shared>,
    /// For each read.
    pub timeout: Duration,
    pub cut: CutId,
}

impl Reader<'_> {
    /// Hands `take` the keys of up to `depth` buckets, and fails if that returns false. A collection comes as its
    /// [pieces](crate::collections::pieces), one after another. Returns where the partition goes on.
    pub async fn page(
        self,
        at: Position,
        depth: usize,
        mut take: impl AsyncFnMut(Bytes, Item) -> bool,
    ) -> Result<Option<Position>, ExportError> {
        let page = async |deadline| {
            let read = async |bucket| self.bucket(bucket, deadline, |entry| !entry.is_hidden()).await;
            scan::page_of(self.shared, Asker::Export, at.to_cursor(), depth, deadline, read).await
        };
        let (next, items) = self.patiently(page).await?;
        for (name, item) in items {
            let key = self.shared.node.geometry.key_of(name);
            let goes_on = match item.kind {
                ValueKind::COLLECTION => Box::pin(self.collection(key, item, &mut take)).await?,
                _ => take(key, item).await,
            };
            if !goes_on {
                return Err(ExportError::Stopped);
            }
        }
        Ok(Some(Position::of_cursor(next)).filter(|next| next.bucket.index != 0))
    }

    /// Some of the keys that a bucket had at the cut, with the changes of each transaction that had committed by then.
    async fn bucket(
        self,
        bucket: Bucket,
        deadline: Time,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<(Bytes, Item)>, Error> {
        let (node, listing) = (&self.shared.node, Listing::new(self.shared, deadline));
        let read = async |step: &Step| {
            let (source, entries) = scan::committed_entries(step, &listing, Asker::Export).await?;
            let mut entries = at_cut(&entries, self.cut);
            entries.retain(|entry| is_wanted(entry));
            let those =
                |is_wanted: fn(&Entry) -> bool| Vec::from_iter(entries.iter().copied().filter(is_wanted));
            let intents = those(|entry| entry.effect() == Some(Effect::Replace));
            step.fetch(source, &intents, None).await?;
            let noted =
                Noted::all(&intents, &step.blobs.borrow(), |_| true).map_err(|_| replica::Fault::Damaged)?;
            let values = scan::items(self.shared, step, source, those(|it| it.role == Role::Value)).await?;
            let staged = scan::items(self.shared, step, source, those(|it| it.role == Role::Staged)).await?;
            Ok((values, staged, intents, noted))
        };
        let (mut values, staged, intents, noted) = Retry::new(node, bucket, deadline).run(read).await?;
        if intents.is_empty() {
            return Ok(values);
        }
        let if_applied = async |Noted { id, note, .. }: &Noted| {
            let decision = self.decision(*id, note.keys.first().ok_or(Error::Corrupt)?, deadline).await?;
            Ok::<_, Error>((decision.verdict() == Verdict::Apply).then_some(*id))
        };
        let applied = BTreeSet::from_iter(try_join_all(noted.iter().map(if_applied)).await?);
        let intents = intents.iter().filter(|intent| applied.contains(&intent.transaction()));
        let replaced = BTreeSet::from_iter(intents.map(|intent| intent.key_fingerprint().0));
        let is_replaced = |(key, _): &(Bytes, Item)| replaced.contains(&node.geometry.fingerprint(key).0);
        values.retain(|it| !is_replaced(it));
        values.extend(staged.into_iter().filter(is_replaced));
        Ok(values)
    }

    /// A transaction's decision at the cut. Each of its intents asks anew, and must be told the same.
    async fn decision(self, id: TransactionId, anchor: &Bytes, deadline: Time) -> Result<Decision, Error> {
        let node = &self.shared.node;
        // Each turn but the last has met a higher level.
        loop {
            let (bucket, listing) = (node.map().locate(anchor).0, Listing::new(self.shared, deadline));
            let read = async |step: &Step| {
                let entries =
                    at_cut(&scan::committed_entries(step, &listing, Asker::Call).await?.1, self.cut);
                let decision =
                    entries.iter().filter(|it| it.transaction() == Some(id)).find_map(Entry::decision);
                Ok((step.map().locate(anchor).0 == bucket).then_some(decision.unwrap_or(Decision::Absent)))
            };
            if let Some(decision) = Retry::new(node, bucket, deadline).run(read).await? {
                return Ok(decision);
            }
        }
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
