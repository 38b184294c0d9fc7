//! Activating restarted replicas when the third replica is out, and so they cannot catch up.
//!
//! A disk that has passed the check of its [witnesses](crate::witness) has all that was answered with its help, unless
//! both other replicas have that. So two such replicas hold all that was answered.

use crate::membership::Membership;
use crate::replica::{Replica, ReplicaSet};

/// Proof that two replicas of a partition serve, and that the third is not waited for.
#[derive(Debug)]
pub struct Belief {
    restarted: ReplicaSet,
}

impl Belief {
    /// `present` are the replicas whose boxes have been let in and serve, and `passed` those whose disks have passed under
    /// their present boots. `None` if no replica is to be believed.
    pub fn shown_by(membership: &Membership, present: ReplicaSet, passed: ReplicaSet) -> Option<Belief> {
        let pair = present.without(Replica::Incoming) & membership.members();
        let restarted = pair.minus(membership.active());
        (pair.len() == 2 && !restarted.is_empty() && passed.includes(restarted))
            .then_some(Belief { restarted })
    }

    /// The replicas that are believed.
    pub fn replicas(&self) -> ReplicaSet {
        self.restarted
    }

    /// Makes them active, in the membership that showed the proof.
    ///
    /// A generation begins, so that no catching up which is under way counts any more.
    pub fn activate(self, membership: &mut Membership) {
        membership.begin_generation();
        self.restarted.iter().for_each(|replica| membership.activate(replica));
    }
}
