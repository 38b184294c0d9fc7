//! A step may begin with what an earlier step of its node has heard, and so swap without a look of its own.
//!
//! To the boxes, the two are one slow step, and the protocol allows any time between hearing and swapping. Each swap
//! expects the head that was heard, so old news only makes it lose. Two things must hold:
//!
//! - **Both steps are of one era.** Only then has nothing that a head pointed to been reused, so that an equal head
//!   is the same state.
//! - **Nothing is concluded about the present.** What was inherited was heard before the new step's calls began. It
//!   gives no answer and no ceiling.
//!
//! A node that swaps at every round trip would never leave a rival the two that it needs. So whoever keeps losing
//! **knocks**: it names the bucket in the primary's scratch space.

use std::rc::{Rc, Weak};

use fabric::{Flush, Ticket};
use layout::Scratch;
use protocol::{Heard, PerReplica, Replica, View};

use crate::node::Era;
use crate::step::{Blobs, Route, Sight, Step};

/// What a step knew of its bucket's replicas at one moment. It does not hold up grace.
pub struct Legacy {
    era: Weak<Era>,
    /// Without what it had only asked for.
    sights: PerReplica<Sight>,
    blobs: Blobs,
}

/// The question whether a rival has knocked.
pub struct Knock {
    answer: Ticket,
    word: u64,
}

impl Knock {
    /// False also while there is no answer.
    pub fn was_heard(&self) -> bool {
        self.answer.peek().is_some_and(|found| found.is_ok_and(|found| found == self.word.to_le_bytes()))
    }
}

impl Step {
    pub fn legacy(&self) -> Legacy {
        let sights = self.sights.borrow();
        let sight = |replica: Replica| {
            let Sight { slot, summary, record, .. } = &sights[replica];
            Sight { slot: *slot, summary: *summary, record: record.clone(), ..Sight::default() }
        };
        Legacy {
            era: Rc::downgrade(self.era()),
            sights: PerReplica(Replica::ALL.map(sight)),
            blobs: self.blobs.borrow().clone(),
        }
    }

    /// Begins with what an earlier step on this bucket has left, unless that was in another era.
    pub fn inherit(&self, mut legacy: Legacy) {
        if self.is_of_era(&legacy) {
            self.has_inherited.set(true);
            self.blobs.replace(std::mem::take(&mut legacy.blobs));
            self.catch_up_with(legacy);
        }
    }

    /// Takes in what an earlier step on this bucket knows, where that is newer.
    pub fn catch_up_with(&self, legacy: Legacy) {
        if !self.is_of_era(&legacy) {
            return;
        }
        for (replica, sight) in Replica::ALL.into_iter().zip(legacy.sights.0) {
            let Some(summary) = sight.summary else { continue };
            if !self.is_damaged(replica)
                && self.summary(replica).is_none_or(|own| own.rank() < summary.rank())
            {
                self.sights.borrow_mut()[replica] = sight;
                self.note_summary(replica, Some(summary));
            }
        }
    }

    fn is_of_era(&self, legacy: &Legacy) -> bool {
        std::ptr::eq(legacy.era.as_ptr(), Rc::as_ptr(self.era()))
    }

    /// Whether some of what the step has heard may be older than the step.
    #[inline]
    pub fn has_inherited(&self) -> bool {
        self.has_inherited.get()
    }

    /// The way to the primary of `view`, the address for this bucket's knocks there, and the word that names the bucket.
    fn door(&self, view: View) -> Option<(&Route, u64, u64)> {
        let route = self.route(self.group().primary(view)).ok()?;
        Some((route, Scratch::of(route.lease.link.greeting()).knock(self.bucket), self.bucket.to_word() + 1))
    }

    pub(crate) fn knock(&self) {
        if let Some((route, address, word)) = self.judge(Heard::top).and_then(|top| self.door(top.view)) {
            route.lease.link.write(address, &word.to_le_bytes(), Flush::No);
        }
    }

    /// Asks whether a rival has knocked since anybody last asked.
    pub fn listen_for_knock(&self, legacy: &Legacy) -> Option<Knock> {
        let top = legacy.sights.0.iter().filter_map(|sight| Some(sight.summary?.rank())).max()?;
        let (route, address, word) = self.door(top.view)?;
        Some(Knock { answer: route.lease.link.cas(address, word, 0, Flush::No), word })
    }
}
