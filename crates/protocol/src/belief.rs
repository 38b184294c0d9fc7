//! Activating restarted replicas by their stamps, when the third replica is out and so they cannot catch up.
//!
//! Two intact replicas hold all that was committed. This is the one change of a partition that rests on stamps.
//! It loses writes if one of the two disks is an image from after its last stamp.

use crate::election::{Disk, Wait};
use crate::membership::Membership;
use crate::replica::{Replica, ReplicaSet};

/// What is known of the box of the replica that does not serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Third {
    /// It does not answer.
    Absent,
    /// It answers, and has not been judged yet.
    Arriving,
    /// It has been kept out, with this disk.
    KeptOut(Disk),
}

/// Proof that two replicas of a partition serve, and that the third is waited for no longer.
#[derive(Debug)]
pub struct Belief {
    restarted: ReplicaSet,
}

impl Belief {
    /// `present` are the replicas whose boxes have been let in and serve. `third` is asked about the position that
    /// is missing. `None` if no replica is to be believed.
    pub fn shown_by(
        membership: &Membership,
        present: ReplicaSet,
        third: impl FnOnce(Replica) -> (Third, Wait),
    ) -> Option<Belief> {
        let positions = ReplicaSet::ALL.without(Replica::Incoming);
        let pair = present & positions & membership.members();
        let restarted = pair.minus(membership.active());
        let missing =
            positions.minus(pair).iter().next().filter(|_| pair.len() == 2 && !restarted.is_empty())?;
        let is_out = !membership.members().contains(missing)
            || match third(missing) {
                (Third::Arriving, _) => false,
                (Third::Absent, wait) => wait == Wait::IsOver,
                (Third::KeptOut(Disk::Old), _) => true,
                // Its right disk may have the last write, and may yet come back.
                (Third::KeptOut(_), wait) => wait != Wait::ForEver,
            };
        is_out.then_some(Belief { restarted })
    }

    /// The replicas that are believed.
    pub fn replicas(&self) -> ReplicaSet {
        self.restarted
    }

    /// Makes them active, in the membership that showed the proof.
    pub fn activate(self, membership: &mut Membership) {
        self.restarted.iter().for_each(|replica| membership.activate(replica));
    }
}
