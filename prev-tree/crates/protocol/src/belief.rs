//! Activating restarted replicas when the third replica is out, and so they cannot catch up.
//!
//! A disk that has passed the check of its [witnesses](crate::witness) has all that was answered with its help, unless
//! both other replicas have that. So two such replicas hold all that was answered.
//!
//! After `recover-map` a disk may pass, and yet be [one that a lost map has left behind](Membership::await_comparison). That is not believed.
//!
//! A disk that an operator has trusted may not. Before it is believed, history [forks](Fork): the third replica is given up.

use crate::membership::Membership;
use crate::replica::{Replica, ReplicaSet};

/// Proof that two replicas of a partition serve, and that the third is not waited for.
#[derive(Debug)]
pub struct Belief {
    restarted: ReplicaSet,
}

/// The two replicas that would serve, and those of them that have yet to be believed.
fn pair(
    membership: &Membership,
    present: ReplicaSet,
    passed: ReplicaSet,
) -> Option<(ReplicaSet, ReplicaSet)> {
    let pair = present.without(Replica::Incoming) & membership.members();
    let restarted = pair.minus(membership.active());
    let passed = passed.minus(membership.uncompared());
    (pair.len() == 2 && !restarted.is_empty() && passed.includes(restarted)).then_some((pair, restarted))
}

impl Belief {
    /// `present` are the replicas whose boxes have been let in and serve, and `passed` those whose disks have passed under
    /// their present boots. `None` if no replica is to be believed.
    pub fn shown_by(membership: &Membership, present: ReplicaSet, passed: ReplicaSet) -> Option<Belief> {
        let (pair, restarted) = pair(membership, present, passed)?;
        // A step of an older map could still take a state from the third replica.
        let is_alone = membership.members().without(Replica::Incoming) == pair
            && membership.fenced_at(membership.generation()).includes(pair);
        ((membership.trusted() & pair).is_empty() || is_alone).then_some(Belief { restarted })
    }

    /// The replicas that are believed.
    pub fn replicas(&self) -> ReplicaSet {
        self.restarted
    }

    /// Makes them active, in the membership that showed the proof.
    ///
    /// A generation begins. The two may leave out a state that only the third has, so no catch-up that is under way may
    /// give it to them once they have begun to write.
    pub fn activate(self, membership: &mut Membership) {
        membership.begin_generation();
        self.restarted.iter().for_each(|replica| membership.activate(replica));
    }
}

/// Proof that a [trusted](crate::Status::Trusted) replica is about to serve without the third.
///
/// The third may have answered states that the two lack. Once a get has missed those they must stay lost, but in a bucket
/// that is only read they keep the highest rank. So the third can never take part again, and is built anew.
#[derive(Debug)]
pub struct Fork {
    pair: ReplicaSet,
}

impl Fork {
    /// The arguments are those of [`Belief::shown_by`], which waits for this.
    pub fn shown_by(membership: &Membership, present: ReplicaSet, passed: ReplicaSet) -> Option<Fork> {
        let (pair, _) = pair(membership, present, passed)?;
        let has_third = membership.members().without(Replica::Incoming) != pair;
        (has_third && !(membership.trusted() & pair).is_empty()).then_some(Fork { pair })
    }

    /// Whether one has been applied, and the trusted replica is yet to be believed. What the two lack is then given up, so no
    /// [commit note](crate::note) of it may stay.
    pub fn is_under_way(membership: &Membership) -> bool {
        membership.members().without(Replica::Incoming).len() == 2 && !membership.trusted().is_empty()
    }

    /// Gives up all but the two, in the membership that showed the proof.
    pub fn apply(self, membership: &mut Membership) {
        membership.members().minus(self.pair).iter().for_each(|replica| membership.forget(replica));
        membership.begin_generation();
    }
}

#[test]
fn a_trusted_replica_is_believed_only_once_the_third_is_given_up_and_out_of_every_step() {
    let pair = ReplicaSet::from(Replica::A).with(Replica::B);
    let mut membership = Membership::new(Default::default());
    membership.trust(Replica::A);
    membership.restart(Replica::A);
    assert!(Belief::shown_by(&membership, pair, pair).is_none());
    Fork::shown_by(&membership, pair, pair).expect("a restart keeps the mark").apply(&mut membership);
    assert_eq!(membership.members(), pair);
    assert!(Belief::shown_by(&membership, pair, pair).is_none());
    pair.iter().for_each(|it| membership.fence(it, membership.generation()));
    let before = membership;
    Belief::shown_by(&membership, pair, pair).expect("both are fenced").activate(&mut membership);
    assert!(crate::Floor::must_rise(&before, &membership));
}

#[test]
fn an_uncompared_replica_is_not_believed_until_an_operator_vouches_for_it() {
    let pair = ReplicaSet::from(Replica::A).with(Replica::B);
    let mut membership = Membership::new(Default::default());
    membership.await_comparison(ReplicaSet::ALL);
    membership.follow_move(Replica::A);
    membership.restart(Replica::B);
    for replica in pair.iter() {
        assert!(Belief::shown_by(&membership, pair, pair).is_none());
        assert!(Fork::shown_by(&membership, pair, pair).is_none());
        membership.vouch_for(replica);
        membership.trust(replica);
    }
    assert!(Fork::shown_by(&membership, pair, pair).is_some());
}
