//! Puts that need not be written, because a concurrent put of the same key stands in for them.

use std::cell::Cell;

use layout::{Bucket, Summary};

use super::quorum;
use super::step::{Fault, Step};
use super::write::Batch;
use crate::call::{Call, Needs};

/// From this score on, each point halves the share of puts that try to swap without watching first.
const WATCH_FROM: u8 = 3;
const SCORE_MAX: u8 = 8;
/// A race for a bucket is won about every second round trip.
const WATCH_ROUNDS: usize = 4;

/// A score for each of a few buckets, which rises while more than two in three puts there are absorbed.
#[derive(Default)]
pub struct Overtaking([Cell<(Bucket, u8)>; 32]);

impl Overtaking {
    fn place(&self, bucket: Bucket) -> (&Cell<(Bucket, u8)>, u8) {
        let place = &self.0[bucket.index as usize % self.0.len()];
        (place, if place.get().0 == bucket { place.get().1 } else { 0 })
    }

    pub(super) fn note(&self, bucket: Bucket, absorbed: bool) {
        match self.place(bucket) {
            (place, score) if absorbed => place.set((bucket, SCORE_MAX.min(score + 1))),
            (_, 0) => {}
            (place, score) => place.set((bucket, score.saturating_sub(2))),
        }
    }
}

impl Step {
    /// Whether these calls are so likely to be overtaken that they should wait for it. Some server must
    /// still write, so each leaves that to chance. A server whose frames leave anyway races, which is quicker.
    pub(super) fn should_watch(&self, batch: &Batch) -> bool {
        let odds = self.node.overtaking.place(self.bucket).1.saturating_sub(WATCH_FROM - 1);
        odds > 0
            && batch.iter().all(|call| call.needs == Needs::Nothing)
            && !self.seats.iter().flatten().any(|seat| seat.lease.link.has_open_frame())
            && !self.node.host.random().is_multiple_of(1 << odds)
    }

    /// Hears two replicas, and then one of them again and again: about four exchanges, where a lost race takes ten.
    /// Returns the replica that shows every call overtaken. Otherwise the step is as if it had heard nothing.
    pub(super) async fn watch(&self, batch: &mut Batch) -> Result<Option<usize>, Fault> {
        self.hear_quorum(2).await?;
        self.note_ceiling(batch);
        for _ in 0..WATCH_ROUNDS {
            let (holder, _) = self.top().ok_or(Fault::Silent)?;
            self.ask(holder);
            self.hear(&[holder]).await;
            let (holder, top) = self.top().ok_or(Fault::Silent)?;
            if self.absorb(batch, holder, top).await? {
                return Ok(Some(holder));
            }
        }
        self.node.overtaking.note(self.bucket, false);
        self.sights.take();
        Ok(None)
    }

    fn note_ceiling(&self, batch: &Batch) {
        let ceiling = quorum::ceiling(&self.heard());
        batch.iter().for_each(|call| call.ceiling.set(call.ceiling.get().or(ceiling)));
    }

    /// Ends the plain puts that another plain put of their key has overtaken. Returns whether that was all.
    ///
    /// Such a put is ordered just before the other, where nobody can see it. That moment lies within the
    /// call if the other was not yet committed when the call began, and is committed when it ends.
    pub(super) async fn absorb(&self, batch: &mut Batch, holder: usize, top: Summary) -> Result<bool, Fault> {
        let heard = self.heard();
        self.note_ceiling(batch);
        let absorbs = |other: &Summary, call: &Call| {
            let overtook = call.ceiling.get().is_some_and(|ceiling| other.rank > ceiling);
            call.needs == Needs::Nothing && overtook && other.blind && other.subject == Some(call.keys[0].1)
        };
        let absorb_into = |batch: &mut Batch, other: &Summary| {
            for call in batch.iter().filter(|call| absorbs(other, call)) {
                self.node.stats().absorbed += 1;
                call.absorb();
            }
            batch.retain(|call| call.is_open());
        };
        if batch.is_empty() {
            return Ok(false);
        }
        for other in heard.iter().flatten().filter(|other| self.is_committed(other.rank)) {
            absorb_into(batch, other);
        }
        let outbid = quorum::highest_promise(&heard) > top.rank.view;
        if !batch.is_empty() && !outbid && batch.iter().all(|call| absorbs(&top, call)) {
            self.settle(holder, top.rank).await?;
            absorb_into(batch, &top);
        }
        if batch.is_empty() {
            self.node.overtaking.note(self.bucket, true);
        }
        Ok(batch.is_empty())
    }
}
