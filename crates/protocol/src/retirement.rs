//! Dropping a replica that serves, with none to take its place.
//!
//! A write is answered once any two replicas have it, so the one that goes may hold one of its two copies. To bring the
//! others level first is not enough, for writes go on doing without a box. So a **retirement** is a
//! [move](crate::Move) that has no incoming replica. Its position then counts in no quorum, and each write needs the
//! **pair** that stays:
//!
//! ```text
//! begin_retirement -> (fences) -> Retiring -> (each bucket is level) -> (consent) -> Retiring::end
//! ```
//!
//! Until its end the replica is still heard and still takes copies. It counts again after a [veto](crate::Ruling), or if the
//! move is abandoned. So a pair that loses a box meanwhile costs neither a write nor the partition's service.

use crate::agreement::{Answer, Heard};
use crate::membership::Membership;
use crate::rank::Generation;
use crate::replica::{Replica, ReplicaSet};

/// Proof that no step which can do without one of the pair can reach either of them any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Retiring {
    replica: Replica,
    pass: Generation,
}

impl Retiring {
    /// `None` if no replica retires, or the map does not show the pair fenced yet.
    pub fn shown_by(membership: &Membership) -> Option<Retiring> {
        let retiring = Retiring { replica: membership.retiring()?, pass: membership.pass()? };
        membership.fenced_at(retiring.pass).includes(retiring.pair()).then_some(retiring)
    }

    /// The generation in which its pass began.
    pub fn pass(self) -> Generation {
        self.pass
    }

    /// The two replicas that stay.
    pub fn pair(self) -> ReplicaSet {
        ReplicaSet::ALL.without(Replica::Incoming).without(self.replica)
    }

    /// False once the retirement has been abandoned, or has begun another pass.
    pub fn holds_in(self, membership: &Membership) -> bool {
        membership.retiring() == Some(self.replica) && membership.pass() == Some(self.pass)
    }

    /// Whether both of the pair have every state of a bucket that has been committed, by what was heard since this proof.
    ///
    /// Each state from before the pass is on one of them. So it is on both if they hold the same, or if each holds a state
    /// that was made since. The retiring replica has a say too, for it may have the last trace of what one has forgotten.
    pub fn is_level(self, heard: &Heard) -> bool {
        let holds_top = heard.holding(|vote| Some(vote.rank) == heard.top());
        let holds_later = heard.holding(|vote| vote.rank.generation() >= self.pass);
        heard.answers[self.replica] != Answer::Silent
            && (holds_top.includes(self.pair()) || holds_later.includes(self.pair()))
    }

    /// Gives the replica up. Each bucket must have been [level](Retiring::is_level), and the boxes must have consented to the pass.
    /// Returns false, and changes nothing, if the proof no longer holds.
    pub fn end(self, membership: &mut Membership) -> bool {
        self.holds_in(membership).then(|| membership.forget(self.replica)).is_some()
    }
}

#[test]
fn a_retirement_leaves_one_quorum_and_is_over_when_any_replica_restarts_or_is_lost() {
    let mut retiring = Membership::new(Generation(0));
    retiring.begin_retirement(Replica::C);
    let (group, without_b) = (crate::Group::new(&retiring, 0), ReplicaSet::ALL.without(Replica::B));
    assert!(group.is_quorum(ReplicaSet::ALL.without(Replica::C)) && !group.is_quorum(without_b));
    assert!(!group.is_whole() && crate::service::serves(&retiring, without_b, ReplicaSet::EMPTY));
    assert_eq!(Retiring::shown_by(&retiring), None);
    Replica::POSITIONS.into_iter().for_each(|it| retiring.fence(it, retiring.generation()));
    let proof = Retiring::shown_by(&retiring).expect("all are fenced");
    for replica in Replica::POSITIONS {
        for fault in [Membership::restart, Membership::forget] {
            let mut membership = retiring;
            fault(&mut membership, replica);
            assert!(membership.moving().is_none() && !proof.end(&mut membership));
        }
    }
    assert!(proof.end(&mut retiring) && retiring.moving().is_none() && retiring.members() == proof.pair());
}
