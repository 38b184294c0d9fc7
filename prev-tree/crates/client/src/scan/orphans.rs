//! What must be done for the transactions whose decisions may be gone, before their anchors' buckets are salvaged.
//! [`protocol::transaction`] has the rules. No intent lists the others, so it takes a walk over the whole pool.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use layout::{Bucket, Entry, Role, TransactionId};
use protocol::transaction::{Decision, Effect, Traces, Verdict};
use replica::register::Asker;
use replica::{Retry, Step};

use crate::error::Error;
use crate::guard::Listing;
use crate::intents::meet::{Errand, Janitor};
use crate::scan;
use crate::update::{Needs, Noted, Update};

const BUCKETS_A_PAGE: usize = 128;

/// What a walk has found.
#[derive(Default)]
struct Findings {
    /// The buckets that are lost, or have been. They may lack an intent that they once had.
    lost: BTreeSet<Bucket>,
    receipts: BTreeSet<TransactionId>,
    /// For each transaction that is anchored in a lost bucket, a key of each tag that has its intents.
    intents: BTreeMap<TransactionId, Vec<Bytes>>,
    anchors: BTreeMap<TransactionId, Bytes>,
    /// The keys that each transaction's intents would change.
    changed: BTreeMap<TransactionId, BTreeSet<Bytes>>,
}

/// The entry whose blob has the name of an intent's key. The intent may have only an alias.
fn bearer_of_name(entries: &[Entry], intent: &Entry) -> Entry {
    let has_name = |it: &&Entry| {
        matches!(it.role, Role::Value | Role::Staged)
            && it.key_fingerprint() == intent.key_fingerprint()
            && it.key_bytes > intent.key_bytes
    };
    *entries.iter().find(has_name).unwrap_or(intent)
}

impl Janitor {
    /// Sees to it that each transaction ends alike in all other buckets, whatever a salvage keeps of the `lost` ones.
    /// `remains` has the decisions and receipts that it will keep. It may be interrupted, and run again.
    ///
    /// Where nothing shows whether a transaction was committed, the salvage of its anchor's bucket aborts it. This returns
    /// the keys elsewhere that each such bucket would thus cost a write.
    ///
    /// It fails for a bucket that it cannot read, unless that `is_lost` too. `timeout` is for each call.
    pub async fn prepare_salvage(
        &self,
        lost: &[Bucket],
        remains: &[Noted],
        is_lost: impl AsyncFn(Bucket) -> bool,
        timeout: Duration,
    ) -> Result<BTreeMap<Bucket, Vec<Bytes>>, Error> {
        let mut in_doubt = BTreeMap::<Bucket, Vec<Bytes>>::new();
        let Findings { lost, mut receipts, intents, anchors, changed } =
            self.walk(lost, is_lost, timeout).await?;
        receipts.extend(remains.iter().filter(|noted| noted.is_receipt).map(|noted| noted.id));
        let errand = || Errand::for_reader(&self.0, self.0.host().now() + timeout);
        for (id, keys) in intents {
            let mut traces = Traces { has_receipt: receipts.contains(&id), lacks_intent: false };
            let stay = move |update: &mut Update| {
                update.add_stay(id);
                // An anchor's bucket may serve by now, and its tag keeps the decision in place of a receipt.
                let has_receipt = update.has_receipt(id) || update.decision(id) == Decision::Committed;
                Traces { has_receipt, lacks_intent: update.stays(id).is_none() }
            };
            for key in keys.chunks(1) {
                let found = errand().repeatable(key, Needs::HEADER_ONLY, None, stay).await?;
                traces.has_receipt |= found.has_receipt;
                traces.lacks_intent |= found.lacks_intent;
            }
            let tag_of = |key: &Bytes| self.0.node.geometry.tag_hash(key).0;
            let tags = BTreeSet::from_iter(keys.iter().map(tag_of));
            let decisions = remains.iter().filter(|noted| noted.id == id && !noted.is_receipt);
            let mut others = decisions.flat_map(|decision| &decision.note.keys);
            traces.lacks_intent |= others.any(|key| !tags.contains(&tag_of(key)) && !self.is_in(key, &lost));

            let carry_out = move |update: &mut Update| update.carry_out_with_receipt(id, traces.verdict());
            for key in keys.chunks(1) {
                errand().repeatable(key, Needs::HEADER_ONLY, None, carry_out).await?;
            }
            if traces.verdict() == Verdict::Wait && remains.iter().all(|noted| noted.id != id) {
                for bucket in self.buckets_of(&anchors[&id]) {
                    in_doubt
                        .entry(bucket)
                        .or_default()
                        .extend(changed.get(&id).into_iter().flatten().cloned());
                }
            }
        }
        Ok(in_doubt)
    }

    /// A key whose bucket is unborn still lies in the parent.
    fn buckets_of(&self, key: &[u8]) -> impl Iterator<Item = Bucket> {
        let map = self.0.node.map();
        let bucket = map.locate(key).0;
        [bucket].into_iter().chain(map.parent(bucket))
    }

    fn is_in(&self, key: &[u8], buckets: &BTreeSet<Bucket>) -> bool {
        self.buckets_of(key).any(|bucket| buckets.contains(&bucket))
    }

    async fn walk(
        &self,
        lost: &[Bucket],
        is_lost: impl AsyncFn(Bucket) -> bool,
        timeout: Duration,
    ) -> Result<Findings, Error> {
        let (node, lost) = (&self.0.node, BTreeSet::from_iter(lost.iter().copied()));
        let findings = RefCell::new(Findings { lost: lost.clone(), ..Findings::default() });
        let visit = async |bucket: Bucket| {
            let listing = Listing::default();
            let read = async |step: &Step| {
                let (source, mut entries) = scan::committed_entries(step, &listing, Asker::Call).await?;
                let receipts = entries.iter().filter(|entry| entry.is_receipt() || entry.is_relic());
                findings.borrow_mut().receipts.extend(receipts.filter_map(Entry::transaction));
                let changes =
                    entries.iter().filter(|it| it.part == 0 && it.effect() == Some(Effect::Replace));
                let (ids, bearers): (Vec<_>, Vec<_>) =
                    changes.filter_map(|it| Some((it.transaction()?, bearer_of_name(&entries, it)))).unzip();
                entries.retain(|entry| entry.role == Role::Intent || bearers.contains(entry));
                step.fetch(source, &entries, None).await?;
                for (id, bearer) in ids.into_iter().zip(&bearers) {
                    let name = step.blob(bearer).map(|blob| Bytes::copy_from_slice(&blob.key));
                    findings.borrow_mut().changed.entry(id).or_default().extend(name);
                }
                Noted::all(&entries, &step.blobs.borrow(), |entry| entry.role == Role::Intent)
                    .map_err(|_| replica::Fault::Damaged)
            };
            match Retry::new(node, bucket, self.0.host().now() + timeout).run(read).await {
                Ok(intents) => Ok(intents),
                Err(error) => {
                    for source in [bucket].into_iter().chain(node.map().parent(bucket)) {
                        if is_lost(source).await {
                            findings.borrow_mut().lost.insert(bucket);
                            return Ok(Vec::new());
                        }
                    }
                    Err(error.into())
                }
            }
        };
        let mut cursor = None;
        while cursor != Some(0) {
            let deadline = self.0.host().now() + timeout;
            let (next, intents) =
                scan::page_of(&self.0, Asker::Call, cursor.unwrap_or(0), BUCKETS_A_PAGE, deadline, visit)
                    .await?;
            for Noted { id, key, note, .. } in intents {
                if let Some(anchor) = note.keys.first().filter(|anchor| self.is_in(anchor, &lost)) {
                    findings.borrow_mut().anchors.insert(id, anchor.clone());
                    findings.borrow_mut().intents.entry(id).or_default().push(key);
                }
            }
            cursor = Some(next);
        }
        Ok(findings.into_inner())
    }
}
