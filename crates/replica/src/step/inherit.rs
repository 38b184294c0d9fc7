//! A step may begin with what an earlier step of its node has heard, and so swap without a look of its own.
//!
//! To the boxes, the two are one slow step, and the protocol allows any time between hearing and swapping. Each swap
//! expects the head that was heard, so old news only makes it lose. Two things must hold:
//!
//! - **Both steps are of one era.** Only then has nothing that a head pointed to been reused, so that an equal head
//!   is the same state.
//! - **Nothing is concluded about the present.** What was inherited was heard before the new step's calls began. It
//!   gives no answer and no ceiling.

use std::rc::{Rc, Weak};

use layout::{Bucket, Geometry, Header, Slot, Summary};
use protocol::{PerReplica, Replica, ReplicaSet};

use crate::node::Era;
use crate::step::{Blobs, Record, Sight, Step, Words};

/// What a step knew of its bucket's replicas at one moment. It does not hold up grace.
pub struct Legacy {
    era: Weak<Era>,
    /// Without what it had only asked for.
    sights: PerReplica<Sight>,
    blobs: Blobs,
    /// The replicas whose boxes have passed their check since their slots and notes were read.
    pub(crate) passed: ReplicaSet,
}

impl Legacy {
    /// What a [flat](crate::register::Flat) call has seen of the three positions.
    pub(crate) fn of(
        era: &Rc<Era>,
        geometry: &Geometry,
        bucket: Bucket,
        slots: [Slot; 3],
        headers: [Option<Header>; 3],
        blobs: Blobs,
    ) -> Legacy {
        let mut sights = PerReplica::<Sight>::default();
        for ((replica, slot), header) in Replica::POSITIONS.into_iter().zip(slots).zip(headers) {
            let summary = header.as_ref().map(Summary::of).or_else(|| slot.summary(geometry, bucket));
            let record = header.map(|header| Rc::new(Record { header, ..Record::default() }));
            sights[replica] = Sight { slot, summary, record, ..Sight::default() };
        }
        Legacy { era: Rc::downgrade(era), sights, blobs, passed: ReplicaSet::EMPTY }
    }

    /// For a call that has heard only the replicas whose notes these are.
    pub(crate) fn only_with(mut self, notes: &PerReplica<Option<Words>>) -> Legacy {
        for (sight, words) in self.sights.0.iter_mut().zip(notes.0) {
            *sight = words.map_or_else(Sight::default, |words| Sight {
                words: Some(Box::new(words)),
                ..std::mem::take(sight)
            });
        }
        self
    }
}

impl Step {
    pub fn legacy(&self) -> Legacy {
        let sights = self.sights.borrow();
        let sight = |replica: Replica| {
            let Sight { slot, summary, record, words, .. } = &sights[replica];
            Sight {
                slot: *slot,
                summary: *summary,
                record: record.clone(),
                words: words.clone(),
                ..Sight::default()
            }
        };
        Legacy {
            era: Rc::downgrade(self.era()),
            sights: PerReplica(Replica::ALL.map(sight)),
            blobs: self.blobs.borrow().clone(),
            passed: ReplicaSet::EMPTY,
        }
    }

    /// Begins with what an earlier step on this bucket has left, unless that was in another era.
    pub fn inherit(&self, legacy: Legacy) {
        self.has_inherited.set(self.has_inherited() || self.is_of_era(&legacy));
        self.go_on_from(Legacy { passed: ReplicaSet::EMPTY, ..legacy });
    }

    /// The same, for what was heard after all of this step's calls had begun.
    pub fn go_on_from(&self, mut legacy: Legacy) {
        if self.is_of_era(&legacy) {
            self.blobs.replace(std::mem::take(&mut legacy.blobs));
            self.passed.set(legacy.passed);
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
}
