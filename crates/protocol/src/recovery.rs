//! Bringing a replica back: catching up after a restart or in a move, and the repair of one damaged bucket.
//!
//! Each stage returns a proof that the next one takes, so they cannot be run in another order:
//!
//! ```text
//! a whole replica    Fenced -> CatchUp -> (Passed, for each bucket) -> Covered, for each range -> CaughtUp
//! one bucket         (quarantine) -> Repair -> (an ordinary write) -> Outvoted -> replace the damaged state
//! ```
//!
//! Catching up copies only committed states, and never lowers a vote. So it can lose no write at
//! any time, not even in the hands of a leader that has been deposed. So any number of workers may share the ranges
//! of one replica, and it does no harm if two of them take the same.

use std::ops::Range;

use crate::agreement::{Answer, Heard, Remains, Stuck};
use crate::group::Group;
use crate::membership::{Membership, Status};
use crate::rank::{Generation, Rank, Vote};
use crate::replica::{Replica, ReplicaSet};

/// Proof that no step from before a replica was let in can commit anything unseen: it and a quorum are fenced.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fenced {
    target: Replica,
    since: Generation,
}

impl Fenced {
    /// `None` if `target` is not catching up, or the map does not show enough fences yet.
    pub fn shown_by(membership: &Membership, target: Replica) -> Option<Fenced> {
        let Status::CatchingUp { since } = membership.status(target) else { return None };
        let fenced = membership.fenced_at(since);
        (fenced.contains(target) && Group::new(membership, 0).is_quorum(fenced))
            .then_some(Fenced { target, since })
    }

    /// False once the target has restarted again, has been given up, or has been activated.
    fn holds_in(&self, membership: &Membership) -> bool {
        membership.status(self.target) == Status::CatchingUp { since: self.since }
    }
}

/// Whether a restarted replica is taken at its word where damage hides what the others hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OwnDisk {
    /// It is, on a connection that has [passed](crate::witness).
    Believed,
    /// It is not. A map that has been forgotten may have moved keys away from it.
    Superseded,
}

/// What the target of a catch-up needs in one bucket. After anything but `Nothing`, hear the bucket again.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Need {
    /// The bucket is done.
    Nothing(Passed),
    /// Swap in the committed state at this rank, as a decided vote.
    Raise(Rank),
    /// A state at or above this seq must first be committed.
    Commit(u64),
    /// Damage hides what the target should hold. Quarantine this replica, and keep what it holds readable.
    Quarantine(Replica),
    /// Damage hides it, and the partition is moving. An incoming target waits until the bucket has been repaired,
    /// because the replica that it replaces may hold what is hidden. For any other, the move must be abandoned.
    Wait,
}

/// Proof that the target has every state that was committed with its help in one bucket, or is quarantined there.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Passed {
    fenced: Fenced,
    bucket: u32,
}

/// One replica's way through a range of its partition's buckets.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CatchUp {
    fenced: Fenced,
    own_disk: OwnDisk,
    next: u32,
    range: Range<u32>,
}

impl CatchUp {
    /// Starts at the first bucket of `range`.
    pub fn begin(fenced: Fenced, own_disk: OwnDisk, range: Range<u32>) -> CatchUp {
        CatchUp { fenced, own_disk, next: range.start, range }
    }

    /// Its buckets.
    pub fn range(&self) -> Range<u32> {
        self.range.clone()
    }

    /// All that tells this catch-up from any other of its partition, however far it has got.
    pub fn identity(&self) -> [u64; 5] {
        let Fenced { target, since } = self.fenced;
        [target as u64, since.0, self.own_disk as u64, self.range.start.into(), self.range.end.into()]
    }

    /// The replica that catches up.
    pub fn target(&self) -> Replica {
        self.fenced.target
    }

    /// The first bucket that has not been passed.
    pub fn next(&self) -> u32 {
        self.next
    }

    /// Whether there is any point in going on under this map.
    pub fn holds_in(&self, membership: &Membership) -> bool {
        self.fenced.holds_in(membership)
    }

    /// What the target needs, given what a step under `membership` has heard. The first case that fits decides.
    /// The **top** is the highest seq on a sound replica.
    ///
    /// | case | need |
    /// |---|---|
    /// | 1. The target's own vote is lost to damage, or is above the top | to give in |
    /// | 2. A fenced quorum shows that nothing above the top was committed | to be [past](Vote::is_past) the top |
    /// | 3. Damage hides that, or the top cannot be committed. But the target's disk has passed, and no remains show a later state | nothing, once the damage is quarantined |
    /// | 4. Otherwise | to give in, once its disk has been checked |
    ///
    /// To **give in** is to be quarantined in this bucket, or to wait if the target is to replace a replica.
    /// `roomless` replicas cannot be swapped. The step keeps the `goal`, which is the first top that case 2 has met, so that
    /// it need not chase a writer.
    pub fn need(
        &self,
        membership: &Membership,
        heard: &Heard,
        roomless: ReplicaSet,
        goal: &mut Option<u64>,
    ) -> Result<Need, Stuck> {
        let group = Group::new(membership, heard.group.bucket());
        assert!(heard.group == group.with_unchecked(heard.group.unchecked()));
        heard.require_current_map()?;
        if !self.holds_in(membership) {
            return Err(Stuck::OldMap);
        }
        let target = self.target();
        let replaces_one = target == Replica::Incoming
            && membership.moving().is_some_and(|moving| membership.members().contains(moving.position));
        let give_in = if replaces_one { Need::Wait } else { Need::Quarantine(target) };
        let own = match heard.answers[target] {
            Answer::Silent => return Err(Stuck::NoQuorum),
            // It has given in already.
            Answer::Quarantined(_) if !replaces_one => return Ok(self.nothing(heard)),
            // Quarantine would take away a vote that the other two may need.
            Answer::Damaged(Remains::Exactly(vote)) if !replaces_one => vote,
            Answer::Quarantined(_) | Answer::Damaged(_) => return Ok(give_in),
            Answer::Sound(vote) => vote,
        };
        let fenced = membership.fenced_at(self.fenced.since);
        let is_quorum = |set: ReplicaSet| heard.group.is_quorum(set & fenced);
        if !is_quorum(heard.sound() | heard.damaged()) {
            return Err(Stuck::NoQuorum);
        }
        let Some(top) = heard.top().filter(|&top| own.rank.seq <= top) else { return Ok(give_in) };
        // A damaged replica still counts if its vote is known, and a sound one has as much.
        let is_known = |answer| matches!(answer, Answer::Damaged(Remains::Exactly(it)) if it.rank.seq <= top);
        if is_quorum(heard.sound() | ReplicaSet::of(|replica| is_known(heard.answers[replica]))) {
            let goal = *goal.insert(goal.map_or(top, |goal| goal.min(top)));
            let can_commit = heard.group.is_quorum(heard.sound().minus(roomless));
            if let Some(need) = self.by_quorum(heard, own, goal, can_commit) {
                return Ok(need);
            }
        }
        // A quarantine lasts, and the target may pass its check in a moment. Nor is want of room a reason for one.
        let must_give_in = !heard.group.unchecked().contains(target) && !heard.damaged().is_empty();
        self.by_own_disk(membership, heard, top).or(must_give_in.then_some(give_in)).ok_or(Stuck::NoQuorum)
    }

    fn nothing(&self, heard: &Heard) -> Need {
        Need::Nothing(Passed { fenced: self.fenced.clone(), bucket: heard.group.bucket() })
    }

    /// Case 2. To hold the right state is not enough, for the target may have forgotten that it was firm.
    fn by_quorum(&self, heard: &Heard, own: Vote, goal: u64, can_commit: bool) -> Option<Need> {
        if own.is_past(goal) {
            return Some(self.nothing(heard));
        }
        let committed = heard.committed().filter(|rank| rank.seq >= goal);
        committed.map(Need::Raise).or(can_commit.then_some(Need::Commit(goal)))
    }

    /// Case 3. A damaged or full replica counts as its box being out, unless what is left of it shows a later state.
    fn by_own_disk(&self, membership: &Membership, heard: &Heard, top: u64) -> Option<Need> {
        let target = self.target();
        let is_believed = self.own_disk == OwnDisk::Believed
            && !heard.group.unchecked().contains(target)
            && target != Replica::Incoming
            && heard.vote(target).is_some();
        if !is_believed || heard.answers.0.iter().any(|answer| answer.shows_more_than(top)) {
            return None;
        }
        if membership.moving().is_some() {
            // The top state may be on one half of the move alone, which no quorum need include.
            return Some(Need::Wait);
        }
        // If a damaged replica healed, it and the target could be a quorum that lacks the top state.
        let could_heal = heard.restorable().iter().next();
        Some(match could_heal {
            Some(replica) => Need::Quarantine(replica),
            None => self.nothing(heard),
        })
    }

    /// Counts the next bucket as done.
    pub fn pass(&mut self, passed: Passed) {
        assert!(passed.fenced == self.fenced && passed.bucket == self.next, "buckets are passed in order");
        self.next += 1;
    }

    /// `None` until every bucket has been passed.
    pub fn finished(&self) -> Option<Covered> {
        (self.next == self.range.end).then(|| self.clone().finished_elsewhere())
    }

    /// Goes on at `next`, on a worker's word that it has passed the buckets before in a catch-up of the same
    /// partition and [identity](CatchUp::identity).
    pub fn resumed_at(self, next: u32) -> CatchUp {
        assert!(self.range.contains(&next));
        CatchUp { next, ..self }
    }

    /// Takes a worker's word that it has [finished](CatchUp::finished) a catch-up of the same partition and
    /// [identity](CatchUp::identity). This is how a proof gets from one thread or machine to another.
    pub fn finished_elsewhere(self) -> Covered {
        Covered { fenced: self.fenced, range: self.range }
    }
}

/// Proof that a replica has passed every bucket of a range.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Covered {
    fenced: Fenced,
    range: Range<u32>,
}

/// Proof that a replica has passed every bucket.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CaughtUp(Fenced);

impl CaughtUp {
    /// `None` unless `ranges` are of one catching up, and follow each other through all of the partition's `buckets`.
    pub fn of(ranges: impl IntoIterator<Item = Covered>, buckets: u32) -> Option<CaughtUp> {
        let mut ranges = ranges.into_iter();
        let Covered { fenced, range } = ranges.next().filter(|first| first.range.start == 0)?;
        let follow =
            |end, next: Covered| (next.fenced == fenced && next.range.start == end).then_some(next.range.end);
        (ranges.try_fold(range.end, follow)? == buckets).then_some(CaughtUp(fenced))
    }

    /// Makes the replica active. An incoming replica takes over its position.
    /// Returns false, and changes nothing, if the replica has restarted or gone since it began to catch up.
    pub fn activate(self, membership: &mut Membership) -> bool {
        let holds = self.0.holds_in(membership);
        if holds {
            membership.activate(self.0.target);
        }
        holds
    }
}

/// The repair of a replica whose state is damaged in one bucket. All of it must happen within one step.
///
/// The replica has forgotten its votes. So the others first commit a state that is proposed after the quarantine. That
/// shows that no other was committed at its seq, and so that the replica has voted at no later one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Repair(());

impl Repair {
    /// Must come before that proposal. Every damaged replica must be quarantined: then it cannot heal and vote
    /// meanwhile, and its head is one that never comes again.
    pub fn begin(heard: &Heard) -> Repair {
        assert!(!heard.quarantined().is_empty() && heard.quarantined() == heard.damaged());
        Repair(())
    }

    /// `None` unless the repair's `own` proposal, which need not change any key, is committed.
    pub fn outvoted(self, own: Vote, heard: &Heard) -> Option<Outvoted> {
        let own = own.decided();
        (!heard.holding(|vote| *vote == own).is_empty()).then_some(Outvoted(own))
    }
}

/// Proof that a quarantined replica may be overwritten, by a swap that expects the head that the repair began with.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Outvoted(Vote);

impl Outvoted {
    /// The vote to replace it with: the state of the repair's own write.
    pub fn replacement(&self) -> Vote {
        self.0
    }
}

#[test]
fn ranges_make_a_proof_only_without_a_gap_and_within_one_catching_up() {
    let mut membership = Membership::new(Generation(0));
    let mut restart = || {
        membership.restart(Replica::A);
        Replica::POSITIONS.into_iter().for_each(|it| membership.fence(it, membership.generation()));
        Fenced::shown_by(&membership, Replica::A).expect("all are fenced")
    };
    let (earlier, later) = (restart(), restart());
    let covered = |fenced: &Fenced, range| {
        CatchUp::begin(fenced.clone(), OwnDisk::Believed, range).finished_elsewhere()
    };
    let proves = |first, second| CaughtUp::of([first, second], 8).is_some();
    assert!(proves(covered(&later, 0..4), covered(&later, 4..8)));
    assert!(!proves(covered(&later, 1..4), covered(&later, 4..8)));
    assert!(!proves(covered(&later, 0..3), covered(&later, 4..8)));
    assert!(!proves(covered(&later, 0..4), covered(&later, 4..7)));
    assert!(!proves(covered(&later, 0..4), covered(&earlier, 4..8)));
}

#[test]
fn a_replica_beside_a_full_one_is_believed_where_the_top_cannot_be_committed() {
    let mut membership = Membership::new(Generation(0));
    membership.restart(Replica::A);
    Replica::POSITIONS.into_iter().for_each(|it| membership.fence(it, membership.generation()));
    let need = |roomless, unchecked| {
        let mut heard = Heard::new(Group::new(&membership, 0).with_unchecked(unchecked));
        let open = Vote { rank: Rank { seq: 1, ..Rank::default() }, id: 7, round: crate::Round::FIRST };
        (heard.answers[Replica::A], heard.answers[Replica::B]) = (Answer::Sound(open), Answer::Sound(open));
        heard.answers[Replica::C] = Answer::Sound(Vote::default());
        let fenced = Fenced::shown_by(&membership, Replica::A).expect("all are fenced");
        CatchUp::begin(fenced, OwnDisk::Believed, 0..1).need(&membership, &heard, roomless, &mut None)
    };
    assert_eq!(need(ReplicaSet::EMPTY, ReplicaSet::EMPTY), Ok(Need::Commit(1)));
    assert!(matches!(need(Replica::C.into(), ReplicaSet::EMPTY), Ok(Need::Nothing(_))));
    assert_eq!(need(Replica::C.into(), Replica::A.into()), Err(Stuck::NoQuorum));
}

#[test]
fn a_replica_beside_damage_waits_for_its_check_and_is_not_quarantined() {
    let mut membership = Membership::new(Generation(0));
    membership.restart(Replica::A);
    Replica::POSITIONS.into_iter().for_each(|it| membership.fence(it, membership.generation()));
    let need = |unchecked| {
        let mut heard = Heard::new(Group::new(&membership, 0).with_unchecked(unchecked));
        let sound = Answer::Sound(Vote::default());
        (heard.answers[Replica::A], heard.answers[Replica::B]) = (sound, sound);
        heard.answers[Replica::C] = Answer::Quarantined(None);
        let fenced = Fenced::shown_by(&membership, Replica::A).expect("all are fenced");
        CatchUp::begin(fenced, OwnDisk::Believed, 0..1).need(
            &membership,
            &heard,
            ReplicaSet::EMPTY,
            &mut None,
        )
    };
    assert_eq!(need(Replica::A.into()), Err(Stuck::NoQuorum));
    assert!(matches!(need(ReplicaSet::EMPTY), Ok(Need::Nothing(_))));
}
