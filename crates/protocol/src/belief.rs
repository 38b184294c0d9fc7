//! Activating restarted replicas by their stamps, when the third replica is out and so they cannot catch up.
//!
//! Two intact replicas hold all that was committed. This is the one change of a partition that rests on stamps.
//! It loses writes if one of the two disks is an image from after its last stamp. So a disk is not believed while
//! there is any [`Doubt`] about it. What is left no design can cure: see `journal/bug-old-disk-is-believed.md`.

use serde::{Deserialize, Serialize};

use crate::election::{Disk, Wait};
use crate::membership::Membership;
use crate::replica::{Replica, ReplicaSet};

/// Why a good stamp is not enough for a disk. The gravest is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// It may have taken writes for any length of time after its last stamp.
    Unwatched,
    /// Its box says that it is not the medium that it ran on before.
    Copied,
    /// Somebody knows of a flushed change that it lacks.
    Accused,
    /// The map has been recovered, and what the boxes hold leaves open whether a lost map had moved keys away from it.
    Superseded,
}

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
    missing: Replica,
}

impl Belief {
    /// `present` are the replicas whose boxes have been let in and serve. `third` is asked about the position that
    /// is missing, and `doubt` about each replica that has restarted. `None` if no replica is to be believed.
    pub fn shown_by(
        membership: &Membership,
        present: ReplicaSet,
        third: impl FnOnce(Replica) -> (Third, Wait),
        doubt: impl Fn(Replica) -> Option<Doubt>,
    ) -> Option<Belief> {
        let positions = ReplicaSet::ALL.without(Replica::Incoming);
        let pair = present & positions & membership.members();
        let restarted = pair.minus(membership.active());
        let missing =
            positions.minus(pair).iter().next().filter(|_| pair.len() == 2 && !restarted.is_empty())?;
        let doubt = restarted.iter().filter_map(doubt).max();
        let is_believed = match membership.members().contains(missing).then(|| third(missing)) {
            // The third has been given up, so each write since is on both.
            None => doubt <= Some(Doubt::Unwatched),
            _ if doubt.is_some() => false,
            // It is the one that has forgotten.
            Some((Third::KeptOut(Disk::Old), _)) => true,
            Some((Third::Arriving, _)) => false,
            Some((Third::Absent, wait)) => wait == Wait::IsOver,
            // Its right disk may have the last write, and may yet come back.
            Some((Third::KeptOut(_), wait)) => wait != Wait::ForEver,
        };
        is_believed.then_some(Belief { restarted, missing })
    }

    /// The replicas that are believed.
    pub fn replicas(&self) -> ReplicaSet {
        self.restarted
    }

    /// The position that has not been heard.
    pub fn missing(&self) -> Replica {
        self.missing
    }

    /// Makes them active, in the membership that showed the proof.
    pub fn activate(self, membership: &mut Membership) {
        self.restarted.iter().for_each(|replica| membership.activate(replica));
    }
}
