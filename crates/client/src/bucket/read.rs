//! A get: hear two replicas, take the higher state, and return it if it is committed.
//!
//! It never chases a writer. However hot the key, it costs one round trip for the slots, one for the record
//! unless that is cached, and one more if the key is not the last one written in its bucket.

use std::rc::Rc;

use bytes::Bytes;
use fabric::Time;
use layout::{Entry, Fingerprint};
use smallvec::SmallVec;

use super::retry::Retry;
use super::step::{Fault, Step};
use crate::horizon::{absent_after, last_version_of};
use crate::node::Node;
use crate::update::assemble;
use crate::{Error, Found, Item};

/// `Ok(None)` if the answer must first be written: the view must change, or the key is past its deadline.
pub async fn get(node: &Rc<Node>, key: &[u8], deadline: Time) -> Result<Option<Found>, Error> {
    let (bucket, fingerprint) = node.geometry.locate(key);
    let mut retry = Retry::new(node, bucket, deadline);
    retry.urgent = true;
    loop {
        let step = retry.step();
        match step.get(key, fingerprint).await {
            Ok(answer) => return Ok(answer),
            // Its copies are refused: somebody began a view change, and has had time to finish it.
            Err(Fault::Raced) if retry.races >= 2 => return Ok(None),
            Err(fault) => Box::pin(retry.after(step, fault)).await?,
        }
    }
}

impl Step {
    async fn get(&self, key: &[u8], fingerprint: Fingerprint) -> Result<Option<Found>, Fault> {
        self.hear_quorum(2).await?;
        let (holder, top) = self.top().ok_or(Fault::Silent)?;
        if !self.is_committed(top.rank) {
            self.node.cache.note_view(self.bucket, top.rank.view);
            Box::pin(self.settle(holder, top.rank)).await?;
        }
        let absent = || Found::Absent(absent_after(last_version_of(top.rank.seq)));
        if !top.may_hold(fingerprint) {
            return Ok(Some(absent()));
        }
        let (entry, value) = match self.node.cache.value(self.cache_key(top.rank), fingerprint) {
            Some(cached) => {
                self.node.stats().cache_hits += 1;
                cached
            }
            None => {
                let inline = if top.subject == Some(fingerprint) {
                    self.inline_value(holder, key).await
                } else {
                    None
                };
                let (entry, value) = match inline {
                    Some(found) => found,
                    None => match Box::pin(self.any_value(holder, key, fingerprint)).await? {
                        Some(found) => found,
                        None => return Ok(Some(absent())),
                    },
                };
                if self.node.cache.meet(self.cache_key(top.rank)) {
                    self.node.cache.remember(self.cache_key(top.rank), (entry, value.clone()), None);
                }
                (entry, value)
            }
        };
        // Expiry is a write, or a server with a slower clock would see the key come back.
        if entry.expires_at_ms.is_some() && entry.is_expired(self.node.host.unix_ms()) {
            return Ok(None);
        }
        Ok(Some(Found::Present(Item { value, version: entry.version, expires_at_ms: entry.expires_at_ms })))
    }

    async fn any_value(
        &self,
        holder: usize,
        key: &[u8],
        fingerprint: Fingerprint,
    ) -> Result<Option<(Entry, Bytes)>, Fault> {
        let record = self.record(holder, false).await?;
        let parts: SmallVec<[Entry; 1]> = record.header.state.parts(fingerprint).copied().collect();
        self.fetch(holder, &parts, Some(key)).await?;
        Ok(parts.first().map(|&entry| (entry, assemble(&self.blobs.borrow(), parts.iter()))))
    }

    #[inline]
    pub(super) fn cache_key(&self, rank: layout::Rank) -> crate::cache::Key {
        let replicas = &self.era.map.partitions[self.bucket.partition as usize];
        crate::cache::Key {
            bucket: self.bucket,
            rank,
            since: replicas.iter().map(|it| it.since).max().unwrap_or(0),
        }
    }
}
