//! Bringing a replica back: catching up after a restart or in a move, and the repair of one damaged bucket.
//!
//! Each stage returns a proof that the next one takes, so they cannot be run in another order:
//!
//! ```text
//! a whole replica    Fenced -> CatchUp -> (Passed, for each bucket) -> Covered, for each range -> CaughtUp
//! one bucket         (quarantine) -> Repair -> (an ordinary write) -> Outvoted -> replace the damaged state
//! ```
//!
//! Catching up copies only committed states, and never lowers a rank or a promise. So it can lose no write at
//! any time, not even in the hands of a leader that has been deposed. So any number of workers may share the ranges
//! of one replica, and it does no harm if two of them take the same.

use std::ops::Range;

use crate::agreement::{Answer, Heard, Remains, Stuck, Vote, Write};
use crate::group::Group;
use crate::membership::Membership;
use crate::rank::{Generation, Rank};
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
        let since = membership.status(target).since()?;
        let fenced = membership.fenced_at(since);
        (fenced.contains(target) && Group::new(membership, 0).is_quorum(fenced))
            .then_some(Fenced { target, since })
    }

    /// False once the target has restarted again, has been given up, or has been activated.
    fn holds_in(&self, membership: &Membership) -> bool {
        membership.status(self.target).since() == Some(self.since)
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
    /// Swap in the committed state at this vote's rank, with this vote's promise.
    Raise(Vote),
    /// The latest state must first be committed, and be made again if it is of an older generation.
    Commit,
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
    /// The **top** state is the highest on a sound replica.
    ///
    /// | case | need |
    /// |---|---|
    /// | 1. The target's own vote is lost to damage, or is above the top state | to give in |
    /// | 2. A fenced quorum shows that nothing above the top state was committed | that state, once it is committed |
    /// | 3. Damage hides that, but the target's disk has passed, and no remains show a later state | nothing, once the damage is quarantined |
    /// | 4. Otherwise | to give in, once its disk has been checked |
    ///
    /// To **give in** is to be quarantined in this bucket, or to wait if the target is to replace a replica.
    pub fn need(&self, membership: &Membership, heard: &Heard) -> Result<Need, Stuck> {
        let group = Group::new(membership, heard.group.bucket());
        assert!(heard.group == group.with_unchecked(heard.group.unchecked()));
        if !self.holds_in(membership) || heard.lowest_open_view().generation > membership.generation() {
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
            Answer::Damaged(Remains::Exactly(rank)) if !replaces_one => Vote { rank, promised: rank.view },
            Answer::Quarantined(_) | Answer::Damaged(_) => return Ok(give_in),
            Answer::Sound(vote) => vote,
        };
        let fenced = membership.fenced_at(self.fenced.since);
        let is_quorum = |set: ReplicaSet| heard.group.is_quorum(set & fenced);
        if !is_quorum(heard.sound() | heard.damaged()) {
            return Err(Stuck::NoQuorum);
        }
        let Some(top) = heard.top().filter(|&top| own.rank <= top) else { return Ok(give_in) };
        let need =
            self.by_quorum(heard, is_quorum, own, top).or_else(|| self.by_own_disk(membership, heard, top));
        // A quarantine lasts, and the target may pass its check in a moment.
        let awaits_check = heard.group.unchecked().contains(target);
        need.or((!awaits_check).then_some(give_in)).ok_or(Stuck::NoQuorum)
    }

    /// In place of [`Need::Raise`], if the target is the second follower, and holds another start of the top state's view.
    /// Only a primary that forgets begins a view twice. The target's may be the one that was acknowledged, so it keeps it.
    pub fn keep_own_start(&self, heard: &Heard) -> Passed {
        Passed { fenced: self.fenced.clone(), bucket: heard.group.bucket() }
    }

    fn nothing(&self, heard: &Heard) -> Need {
        Need::Nothing(Passed { fenced: self.fenced.clone(), bucket: heard.group.bucket() })
    }

    /// Case 2. A damaged replica still counts if its rank is known, and a sound one has as much.
    fn by_quorum(
        &self,
        heard: &Heard,
        is_quorum: impl Fn(ReplicaSet) -> bool,
        own: Vote,
        top: Rank,
    ) -> Option<Need> {
        let known = |wanted: &dyn Fn(Rank) -> bool| {
            let is_wanted =
                |answer| matches!(answer, Answer::Damaged(Remains::Exactly(rank)) if wanted(rank));
            heard.holding(|vote| wanted(vote.rank))
                | ReplicaSet::of(|replica| is_wanted(heard.answers[replica]))
        };
        let is_committed = heard.is_committed_by(known(&|rank| rank == top), top);
        // A step with a veto may have ended that state's view without the target. The end of the move would commit it.
        let is_of_earlier_pass =
            self.target() == Replica::Incoming && top.view.generation < self.fenced.since;
        // The replica that is being replaced may have helped to begin a view without that state.
        let is_lone = self.target() == Replica::Incoming
            && heard.group.members() == ReplicaSet::ALL
            && !heard.may_raise_to(top);
        if !is_quorum(known(&|rank| rank <= top)) {
            None
        } else if is_lone || (!is_committed && (own.rank < top || is_of_earlier_pass)) {
            // Only sound replicas can commit it.
            is_quorum(heard.sound()).then_some(Need::Commit)
        } else if own.rank == top {
            Some(self.nothing(heard))
        } else {
            Some(Need::Raise(own.raised_to(top)))
        }
    }

    /// Case 3. A damaged bucket counts as its box being out, unless what is left of it shows a later state.
    fn by_own_disk(&self, membership: &Membership, heard: &Heard, top: Rank) -> Option<Need> {
        let target = self.target();
        let is_believed = self.own_disk == OwnDisk::Believed
            && !heard.group.unchecked().contains(target)
            && target != Replica::Incoming
            && heard.vote(target).is_some();
        if !is_believed || heard.answers.0.iter().any(|answer| answer.shown_rank() > Some(top)) {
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
/// The replica has forgotten what it held and promised. So the others first commit a write without it, which
/// makes all that worthless. The write shows that neither has promised a view above its own, so the damaged one
/// has been the primary of no such view. And it moves both, so a view change that counted on a forgotten promise
/// loses its CAS.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Repair {
    write: Write,
}

impl Repair {
    /// Plans the write that comes first. Every damaged replica must be quarantined: then it cannot heal and vote
    /// meanwhile, and its head is one that never comes again.
    pub fn begin(heard: &Heard, usable: ReplicaSet) -> Result<Repair, Stuck> {
        assert!(!heard.quarantined().is_empty() && heard.quarantined() == heard.damaged());
        Ok(Repair { write: heard.write(usable, heard.lowest_open_view())? })
    }

    /// The write to make and to commit. It need not change any key.
    pub fn write(&self) -> Write {
        self.write
    }

    /// `None` unless the write has won its swap, and a quorum of sound replicas now has it or a later state of
    /// its view. The answers of the damaged replicas must still be those that the repair began with.
    pub fn outvoted(self, won: bool, heard: &Heard) -> Option<Outvoted> {
        let rank = self.write.rank;
        let moved = heard.holding(|vote| vote.rank.view == rank.view && vote.rank >= rank);
        (won && heard.group.is_quorum(moved)).then_some(Outvoted(rank))
    }
}

/// Proof that a quarantined replica may be overwritten, by a swap that expects the head that the repair began with.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Outvoted(Rank);

impl Outvoted {
    /// The vote to replace it with: the state of the repair's own write.
    pub fn replacement(&self) -> Vote {
        Vote { rank: self.0, promised: self.0.view }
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
fn a_later_pass_commits_what_the_incoming_replica_has_kept() {
    let mut membership = Membership::new(Generation(0));
    membership.begin_move(Replica::B);
    let kept = Rank { view: membership.generation().first_view(), seq: 1 };
    membership.repeat_pass();
    Replica::ALL.into_iter().for_each(|it| membership.fence(it, membership.generation()));
    let mut heard = Heard::new(Group::new(&membership, 0));
    for (replica, rank) in [(Replica::A, kept), (Replica::B, Rank::default()), (Replica::Incoming, kept)] {
        heard.answers[replica] = Answer::Sound(Vote { rank, promised: kept.view });
    }
    let fenced = Fenced::shown_by(&membership, Replica::Incoming).expect("all are fenced");
    assert_eq!(CatchUp::begin(fenced, OwnDisk::Believed, 0..1).need(&membership, &heard), Ok(Need::Commit));
}

#[test]
fn a_replica_beside_damage_waits_for_its_check_and_is_not_quarantined() {
    let mut membership = Membership::new(Generation(0));
    membership.restart(Replica::A);
    Replica::POSITIONS.into_iter().for_each(|it| membership.fence(it, membership.generation()));
    let need = |unchecked| {
        let mut heard = Heard::new(Group::new(&membership, 0).with_unchecked(unchecked));
        let sound = Answer::Sound(Vote { rank: Rank::default(), promised: Rank::default().view });
        (heard.answers[Replica::A], heard.answers[Replica::B]) = (sound, sound);
        heard.answers[Replica::C] = Answer::Quarantined(None);
        let fenced = Fenced::shown_by(&membership, Replica::A).expect("all are fenced");
        CatchUp::begin(fenced, OwnDisk::Believed, 0..1).need(&membership, &heard)
    };
    assert_eq!(need(Replica::A.into()), Err(Stuck::NoQuorum));
    assert!(matches!(need(ReplicaSet::EMPTY), Ok(Need::Nothing(_))));
}
