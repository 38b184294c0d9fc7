//! A speed-up: a write that must wait for other calls has its bucket looked at meanwhile, and then begins with its swap.
//!
//! The look holds no turn and decides nothing. If its news is old by then, the swap loses, and the write looks again:
//! see [`replica::Legacy`]'s file. That costs more than the look has saved, so a bucket that others are writing gets none.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use fabric::Time;
use layout::{Bucket, Fingerprint, Head};
use replica::register::{self, Plan};
use replica::{Fault, Retry, Step};

use crate::call::Trail;

/// Beyond this many, the oldest is dropped.
const LOOKS_MAX: usize = 64;
/// Of a larger record only the header is read ahead.
const RECORD_BYTES_MAX: u32 = 8 << 10;

/// What the coming write does with its key's old value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OldValue {
    /// As a put or a delete does.
    Ignored,
    /// As an increment does.
    Read,
}

struct Look {
    bucket: Bucket,
    /// Its write may never come.
    deadline: Time,
    found: Trail,
}

/// The looks that no write has used yet, the oldest first.
#[derive(Default)]
pub struct Looks(RefCell<VecDeque<Look>>);

impl Looks {
    /// It takes one step of `retry`, and gives up at any trouble.
    pub fn begin(&self, retry: Retry, key: Fingerprint, old: OldValue) -> impl Future<Output = ()> + use<> {
        let (bucket, found, mut looks) = (retry.bucket(), Trail::default(), self.0.borrow_mut());
        let oldest = (looks.len() == LOOKS_MAX).then_some(0);
        if let Some(place) = looks.iter().position(|look| look.bucket == bucket).or(oldest) {
            looks.remove(place);
        }
        looks.push_back(Look { bucket, deadline: retry.deadline, found: found.clone() });
        async move { _ = look(&retry.step(), key, old, &found).await }
    }

    /// What a look has found so far. Each write of the bucket calls this, for it outdates the look.
    #[inline]
    pub fn take(&self, bucket: Bucket) -> Option<Trail> {
        let mut looks = self.0.borrow_mut();
        let place = looks.iter().position(|look| look.bucket == bucket)?;
        Some(looks.remove(place)?.found)
    }

    /// Drops those whose time is up, and returns whether any are left.
    pub fn outlive(&self, now: Time) -> bool {
        let mut looks = self.0.borrow_mut();
        looks.retain(|look| now < look.deadline);
        !looks.is_empty()
    }
}

async fn look(step: &Step, key: Fingerprint, old: OldValue, found: &Trail) -> Result<(), Fault> {
    let ceiling = register::look(step).await?;
    // A write that is under way is its author's to finish.
    let latest = step.judge(|heard| heard.committed()).filter(|rank| rank.seq >= ceiling);
    let (source, summary) = step.holder(latest.ok_or(Fault::Raced)?)?;
    found.set(Some(step.legacy()));
    let has_others = summary.neighbours || summary.subject.is_some_and(|subject| subject != key);
    let reads_value = old == OldValue::Read && summary.subject == Some(key);
    if Rc::strong_count(found) == 1 || !(has_others || reads_value || Plan::needs_record(&summary)) {
        return Ok(());
    }
    let head = step.slot(source).sound_head(step.geometry(), step.bucket);
    let is_small = matches!(head, Some(Head::Record { extent, .. }) if extent.bytes <= RECORD_BYTES_MAX);
    // Each replica's own record says where it has the values that stay.
    let replicas = step.usable() & step.judge(|heard| heard.sound());
    replicas
        .iter()
        .for_each(|replica| step.ask_record(replica, replica == source && reads_value && is_small));
    for replica in replicas.iter() {
        step.record(replica, false).await?;
    }
    found.set(Some(step.legacy()));
    Ok(())
}
