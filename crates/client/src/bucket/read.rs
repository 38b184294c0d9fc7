//! A get: hear two replicas, take the higher state, and return it if it is committed.
//!
//! It never chases a writer. However hot the key, it costs one round trip for the slots, one for the record
//! unless that is cached, and one more if the key is not the last one written in its bucket. Nearly all gets
//! end in `quick`. The others go on here, in steps.

use std::rc::Rc;

use fabric::Time;
use layout::{Bucket, Entry, Fingerprint, Slot};
use smallvec::SmallVec;

use super::quick::Quick;
use super::retry::Retry;
use super::step::{Fault, Step};
use crate::node::{Era, Node};
use crate::update::assemble;
use crate::{Error, Found, Item};

/// `Ok(None)` if the answer must first be written: the view must change, or the key is past its deadline.
pub async fn get(node: &Rc<Node>, key: &[u8], deadline: Time, share: bool) -> Result<Option<Found>, Error> {
    let ((bucket, fingerprint), era) = (node.geometry.locate(key), node.era());
    let mut quick =
        Quick { node, era: &era, bucket, fingerprint, deadline: node.begin_step(deadline), slots: [None; 3] };
    let found = match quick.get(key, share).await {
        None => {
            let slots = quick.slots;
            Box::pin(get_in_steps(node, key, (bucket, fingerprint), deadline, (era, slots))).await?
        }
        found => found,
    };
    // Expiry is a write, or a server with a slower clock would see the key come back.
    let expired = |item: &Item| item.expires_at_ms.is_some_and(|at_ms| at_ms <= node.host.unix_ms());
    Ok(found.filter(|found| !matches!(found, Found::Present(item) if expired(item))))
}

async fn get_in_steps(
    node: &Rc<Node>,
    key: &[u8],
    (bucket, fingerprint): (Bucket, Fingerprint),
    deadline: Time,
    (era, slots): (Rc<Era>, [Option<Slot>; 3]),
) -> Result<Option<Found>, Error> {
    let mut retry = Retry::new(node, bucket, deadline);
    retry.urgent = true;
    let mut step = retry.step();
    for (replica, slot) in slots.into_iter().enumerate().filter(|_| Rc::ptr_eq(&era, &step.era)) {
        if let Some(slot) = slot {
            step.see(replica, slot);
        }
    }
    drop(era);
    loop {
        match step.get(key, fingerprint).await {
            Ok(found) => return Ok(Some(found)),
            // Its copies are refused: somebody began a view change, and has had time to finish it.
            Err(Fault::Raced) if retry.races >= 2 => return Ok(None),
            Err(fault) => retry.after(step, fault).await?,
        }
        step = retry.step();
    }
}

impl Step {
    async fn get(&self, key: &[u8], fingerprint: Fingerprint) -> Result<Found, Fault> {
        self.hear_quorum(2).await?;
        let (holder, top) = self.top().ok_or(Fault::Silent)?;
        if !self.is_committed(top.rank) {
            self.node.cache.note_view(self.bucket, top.rank.view);
            self.settle(holder, top.rank).await?;
        }
        if !top.may_hold(fingerprint) {
            return Ok(Found::absent_at(top.rank));
        }
        let cache_key = self.era.cache_key(self.bucket, top.rank);
        if let Some((entry, value)) = self.node.cache.value(cache_key, fingerprint) {
            self.node.stats().cache_hits += 1;
            return Ok(Found::present(&entry, value));
        }
        let record = self.record(holder, top.subject == Some(fingerprint)).await?;
        let parts: SmallVec<[Entry; 1]> = record.header.state.parts(fingerprint).copied().collect();
        self.fetch(holder, &parts, Some(key)).await?;
        let Some(&entry) = parts.first() else { return Ok(Found::absent_at(top.rank)) };
        let value = assemble(&self.blobs.borrow(), parts.iter());
        if self.node.cache.meet(cache_key) {
            self.node.cache.remember(cache_key, (entry, value.clone()), None);
        }
        Ok(Found::present(&entry, value))
    }
}
