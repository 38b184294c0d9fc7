//! A step may begin with what an earlier step of its node has heard, and so swap without a look of its own.
//!
//! To the boxes, the two are one slow step, and the protocol allows any time between hearing and swapping. Each swap
//! expects the head that was heard, so old news only makes it lose. Three things must hold:
//!
//! - **Both steps are of one era.** Only then has nothing that a head pointed to been reused, so that an equal head
//!   is the same state.
//! - **Nothing is concluded about the present.** What was inherited was heard before the new step's calls began. It
//!   gives no answer and no ceiling.
//! - **The news is fresh.** A box that has forgotten a write would take a swap that expects the head from before. That
//!   may cost the write only amid a true race.

use std::rc::{Rc, Weak};

use fabric::Time;
use protocol::{Calm, PerReplica, Replica};

use crate::node::Era;
use crate::step::{Blobs, Sight, Step};

const FRESH_ROUND_TRIPS: u32 = 16;

/// What a step knew of its bucket's replicas at one moment. It does not hold up grace.
pub struct Legacy {
    era: Weak<Era>,
    made_at: Time,
    /// They only say how much room the next write is likely to take.
    calms: PerReplica<Option<Calm>>,
    /// Without what it had only asked for.
    sights: PerReplica<Sight>,
    blobs: Blobs,
}

impl Step {
    pub fn legacy(&self) -> Legacy {
        let sights = self.sights.borrow();
        let sight = |replica: Replica| {
            let &Sight { slot, summary, ref record, takes, asked_at, .. } = &sights[replica];
            let summary = summary.filter(|_| self.outdated.get().is_empty());
            Sight { slot, summary, takes, asked_at, record: record.clone(), ..Sight::default() }
        };
        Legacy {
            era: Rc::downgrade(self.era()),
            made_at: self.context().host.now(),
            calms: self.judge(|heard| heard.calms),
            sights: PerReplica(Replica::ALL.map(sight)),
            blobs: self.blobs.borrow().clone(),
        }
    }

    /// Begins with what an earlier step on this bucket has left, unless that was long ago or in another era.
    pub fn inherit(&self, legacy: Legacy) {
        let context = self.context();
        let lifetime = context.round_trip.get() * FRESH_ROUND_TRIPS + context.timing.tick;
        if legacy.era.as_ptr() != Rc::as_ptr(self.era()) || context.host.now() > legacy.made_at + lifetime {
            return;
        }
        self.has_inherited.set(true);
        self.blobs.replace(legacy.blobs);
        for (replica, sight) in Replica::ALL.into_iter().zip(legacy.sights.0) {
            let Some(summary) = sight.summary.filter(|_| self.route(replica).is_ok()) else { continue };
            self.sights.borrow_mut()[replica] = sight;
            self.note_summary(replica, Some(summary));
        }
        let heard = &mut *self.heard.borrow_mut();
        if heard.group.is_three(heard.sound()) {
            heard.calms = legacy.calms;
        }
    }

    /// Whether some of what the step has heard may be older than the step.
    #[inline]
    pub fn has_inherited(&self) -> bool {
        self.has_inherited.get()
    }
}
