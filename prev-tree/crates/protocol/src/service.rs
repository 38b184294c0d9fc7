//! Whether a partition's keys are served. Steps go by [`Group::is_quorum`] and
//! [`Witnesses::can_secure`](crate::Witnesses::can_secure), and all who report or plan around that ask here.

use crate::group::Group;
use crate::membership::Membership;
use crate::replica::{Replica, ReplicaSet};

/// Whether a server that reaches the replicas `in_reach` can answer, if it can secure nothing on the `unchecked` ones.
/// It [vetoes](crate::Ruling) a move that stands in its way.
pub fn serves(membership: &Membership, in_reach: ReplicaSet, unchecked: ReplicaSet) -> bool {
    let mut without_move = *membership;
    without_move.forget(Replica::Incoming);
    [membership, &without_move]
        .into_iter()
        .any(|it| Group::new(it, 0).with_unchecked(unchecked & it.members()).is_quorum(in_reach))
}

#[test]
fn two_replicas_serve_only_with_their_witnesses_and_whatever_moves() {
    let (a, three) = (ReplicaSet::from(Replica::A), ReplicaSet::ALL.without(Replica::Incoming));
    let mut membership = Membership::new(Default::default());
    for moved in [None, Some(Replica::A)] {
        moved.into_iter().for_each(|position| membership.begin_move(position));
        assert!(serves(&membership, a.with(Replica::B), ReplicaSet::EMPTY));
        assert!(!serves(&membership, a.with(Replica::B), a));
        assert!(!serves(&membership, a.with(Replica::Incoming), ReplicaSet::EMPTY));
        assert!(serves(&membership, three, three));
    }
}
