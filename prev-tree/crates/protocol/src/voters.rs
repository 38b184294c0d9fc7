//! Which boxes vote on the map, and how that changes.
//!
//! The **voters** are an odd number of the pool's boxes: an even number would need one more for a majority, and
//! outlast no more failures. A box gets a vote only once it has an active replica, so a newcomer that dies costs
//! nothing. The voters change through a **joint** map, which needs a majority of the old voters and of the new.
//! Every majority of one map then meets every majority of the next.
//!
//! Where there are three racks, none gets half of the votes, so that the others can elect a leader without it.

use std::ops::{BitAnd, BitOr};

use serde::{Deserialize, Serialize};

use crate::term::{Ballot, Term};

/// The most boxes in one pool.
pub const BOXES_MAX: usize = 128;
const VOTERS_MIN: usize = 3;

/// A box's place in the map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BoxId(pub u8);

#[allow(missing_docs)]
impl BoxId {
    pub fn all() -> impl Iterator<Item = BoxId> + Clone {
        (0..BOXES_MAX as u8).map(BoxId)
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// A set of boxes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BoxSet(u128);

#[allow(missing_docs)]
impl BoxSet {
    pub const EMPTY: BoxSet = BoxSet(0);

    pub fn contains(self, box_id: BoxId) -> bool {
        self.0 >> box_id.0 & 1 == 1
    }

    pub fn with(self, box_id: BoxId) -> BoxSet {
        BoxSet(self.0 | 1 << box_id.0)
    }

    pub fn without(self, box_id: BoxId) -> BoxSet {
        BoxSet(self.0 & !(1 << box_id.0))
    }

    pub fn minus(self, other: BoxSet) -> BoxSet {
        BoxSet(self.0 & !other.0)
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = BoxId> + Clone {
        let end = (u128::BITS - self.0.leading_zeros()) as u8;
        (0..end).map(BoxId).filter(move |&box_id| self.contains(box_id))
    }
}

impl FromIterator<BoxId> for BoxSet {
    fn from_iter<I: IntoIterator<Item = BoxId>>(boxes: I) -> BoxSet {
        boxes.into_iter().fold(BoxSet::EMPTY, BoxSet::with)
    }
}

impl BitAnd for BoxSet {
    type Output = BoxSet;

    fn bitand(self, other: BoxSet) -> BoxSet {
        BoxSet(self.0 & other.0)
    }
}

impl BitOr for BoxSet {
    type Output = BoxSet;

    fn bitor(self, other: BoxSet) -> BoxSet {
        BoxSet(self.0 | other.0)
    }
}

/// What the leader knows of the members when it reconsiders who votes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Census<'a> {
    /// Those that serve.
    pub serving: BoxSet,
    /// Those that have an active replica.
    pub holding: BoxSet,
    /// Those that are being drained, or have been out for so long that their replicas are rebuilt elsewhere.
    pub leaving: BoxSet,
    /// The boxes of each rack.
    pub racks: &'a [BoxSet],
}

/// The voters of one map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voters {
    current: BoxSet,
    /// The same, unless the map is joint.
    former: BoxSet,
}

impl Voters {
    /// Those of a new pool: all of its boxes, or all but the last.
    pub fn first(members: BoxSet) -> Voters {
        let odd = members.len() - usize::from(members.len().is_multiple_of(2));
        let current = members.iter().take(odd).collect();
        Voters { current, former: current }
    }

    /// The same for a new pool whose boxes are in these racks.
    pub fn spread_over(self, racks: &[BoxSet]) -> Voters {
        let members = racks.iter().flat_map(|rack| rack.iter()).collect();
        let current =
            self.wanted(Census { serving: members, holding: members, leaving: BoxSet::EMPTY, racks });
        Voters { current, former: current }
    }

    /// The new voters and the old, which differ only in a joint map.
    pub fn lists(self) -> [BoxSet; 2] {
        [self.current, self.former]
    }

    /// Every box whose vote counts. None of them may be taken out of the map.
    pub fn all(self) -> BoxSet {
        self.current | self.former
    }

    /// Whether `boxes` can elect a leader, confirm one, or agree on a map that has these voters.
    pub fn is_majority(self, boxes: BoxSet) -> bool {
        let is_most_of = |voters: BoxSet| (voters & boxes).len() * 2 > voters.len();
        is_most_of(self.current) && is_most_of(self.former)
    }

    /// The voters that the leader of `term` should give to the next map. These are the voters of the map at `ballot`.
    pub fn next(self, ballot: Ballot, term: Term, census: Census) -> Voters {
        // A map that an election has found may never have been agreed. A rival to it, with other voters, can still
        // turn up until this term has agreed on a map of its own.
        if ballot.term != term {
            return self;
        }
        if self.former != self.current {
            return Voters { former: self.current, ..self };
        }
        let joint = Voters { current: self.wanted(census), former: self.current };
        if joint.current.len() >= VOTERS_MIN && joint.is_majority(census.serving) { joint } else { self }
    }

    fn wanted(self, Census { serving, holding, leaving, racks }: Census) -> BoxSet {
        let mut candidates = self.current.minus(leaving.minus(holding)) | (serving & holding);
        let merit = |&box_id: &BoxId| {
            (!leaving.contains(box_id), holding.contains(box_id), self.current.contains(box_id))
        };
        // A rack that is leaving must not cost the others their votes.
        let can_spread =
            racks.iter().filter(|&&rack| !(rack & candidates).minus(leaving).is_empty()).count() >= 3;
        loop {
            let mut shares = racks.iter().map(|&rack| rack & candidates);
            let too_large = shares.find(|share| can_spread && share.len() * 2 >= candidates.len());
            let too_many = too_large.or(candidates.len().is_multiple_of(2).then_some(candidates));
            match too_many.and_then(|boxes| boxes.iter().min_by_key(merit)) {
                Some(least) => candidates = candidates.without(least),
                None => return candidates,
            }
        }
    }

    /// Voters of which the `believed` boxes are a majority, for an operator who gives up on the others.
    /// Maps that only those others know of are forgotten. `None` if fewer than two are left.
    pub fn rescue(believed: BoxSet, members: BoxSet) -> Option<Voters> {
        let believed = believed & members;
        let filling = members.minus(believed).iter().take(VOTERS_MIN.saturating_sub(believed.len()));
        (believed.len() >= 2).then(|| Voters::first(believed | filling.collect()))
    }
}

#[test]
fn any_one_of_three_racks_can_be_lost_and_the_voters_then_stay_as_they_are() {
    for sizes in (0..6 * 6 * 6 * 6).map(|it| [it % 6 + 1, it / 6 % 6 + 1, it / 36 % 6 + 1, it / 216]) {
        let mut boxes = BoxId::all();
        let racks = sizes.map(|size| BoxSet::from_iter(boxes.by_ref().take(size)));
        let members = racks.iter().flat_map(|rack| rack.iter()).collect();
        let voters = Voters::first(members).spread_over(&racks);
        assert!(
            voters.all().len() % 2 == 1 && racks.iter().all(|&rack| voters.is_majority(members.minus(rack)))
        );
        let census = Census { serving: members, holding: members, leaving: BoxSet::EMPTY, racks: &racks };
        assert_eq!(voters.wanted(census), voters.all());
    }
}
