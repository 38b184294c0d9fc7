//! What a step owes for doing without a replica.
//!
//! Two replicas are a quorum, and a step goes on with two as soon as the third is a little late. That is its own
//! choice, so it must cost no answer. [`Heard::lack`] says what such a step needs besides its two slots.
//!
//! **One of the two may have forgotten a write that the other never got.** So whoever answers from a state that a replica
//! may lack first leaves a [commit note](crate::note), apart from the slots ([`Heard::note_takers`]). Any two replicas then
//! show that state or its note, even if one slot has gone back. A step that finds only the note must hear the third.
//! If the map has given that up, or it is damaged, the state is lost, and only an operator may do without it.
//!
//! **Its medium may have forgotten the note too.** The copy in scratch then shows it. Where that copy is lacking, the step
//! would have to trust one medium alone, so it waits for the third until that is out.
//!
//! **Its box may have gone back with its memory,** and kept its connections. Only the [witnesses](crate::witness) can tell,
//! so both boxes must pass their check again, after the step has read them.
//!
//! **The third may hold a write that is still open.** A primary keeps a state that nobody has copied, and whoever hears
//! it next commits it. That is harmless but for an export: a write from before its announcement has kept nothing, so it
//! counts as before the [cut](crate::cut), whenever it is committed. No call may therefore miss it after the cut, and
//! leave it open. A committed state of a later view takes it in, or leaves it out for good.

use crate::agreement::{Heard, Vote, Write};
use crate::note::{Copies, Height, Name, Note};
use crate::rank::{Rank, View};
use crate::replica::{PerReplica, Replica, ReplicaSet};

/// What a step has read of a bucket's commit notes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Notes(PerReplica<Option<Copies>>);

impl FromIterator<(Replica, Copies)> for Notes {
    fn from_iter<I: IntoIterator<Item = (Replica, Copies)>>(each: I) -> Notes {
        let mut all = Notes::default();
        each.into_iter().for_each(|(replica, copies)| all.0[replica] = Some(copies));
        all
    }
}

impl Notes {
    fn each(&self) -> impl Iterator<Item = Note> {
        self.0.0.iter().flatten().flat_map(Copies::each)
    }

    /// That of one replica, if it has been read.
    pub fn of(&self, replica: Replica) -> Option<Copies> {
        self.0[replica]
    }

    /// The replicas with a copy that is as `wanted`.
    fn on(&self, wanted: impl Fn(Note) -> bool) -> ReplicaSet {
        ReplicaSet::of(|replica| self.0[replica].is_some_and(|copies| copies.each().any(&wanted)))
    }

    /// Whether they show that its primary's note has chosen `state`.
    pub fn name(&self, state: Name) -> bool {
        self.0.0.iter().flatten().any(|copies| copies.name(state))
    }

    /// Whether they show that a state at `rank` is committed, and [secured](crate::witness).
    pub fn vouch_for(&self, rank: Rank) -> bool {
        self.each()
            .any(|Note { height, .. }| height.is_secured && (height.rank == rank || height.is_past(rank)))
    }

    /// Those that say more than the slots which were `heard`.
    pub fn beyond(&self, heard: &Heard) -> ReplicaSet {
        let top = heard.top().unwrap_or_default();
        self.on(|note| {
            note.height.rank.max(note.choice.rank) > top
                || shows_loss(note, top)
                || note.height.promised > heard.lowest_open_view()
        })
    }

    /// What two replicas must [inherit](Note::inheriting) before they do without a `third`, whose note they will not read.
    pub fn lacking(&self, third: Note) -> Option<Note> {
        let Note { secured_seq, .. } = third;
        (secured_seq > 0 && self.each().all(|note| note.secured_seq < secured_seq))
            .then_some(Note { secured_seq, ..Note::default() })
    }

    /// The highest view that they have promised.
    pub fn promised(&self) -> View {
        self.each().map(|note| note.height.promised).max().unwrap_or_default()
    }
}

/// What a step has to show, besides its slots.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// The notes that it has read.
    pub notes: Notes,
    /// The replicas whose boxes have passed their check since it has read them.
    pub passed: ReplicaSet,
    /// The replicas whose connections are refused or broken, or that have been silent for a quarter of the call's timeout.
    pub out: ReplicaSet,
}

/// Whether neither of two states can descend from the other, because the one of the later view has not got further.
/// Both are committed only if a replica has forgotten its promise.
fn are_rivals(one: Rank, other: Rank) -> bool {
    let (earlier, later) = (one.min(other), one.max(other));
    earlier != later && earlier.generation() == later.generation() && earlier.seq >= later.seq
}

/// Whether a call may have answered from a state that the one at `top` leaves out. A state that is only chosen tells that
/// of its base.
fn shows_loss(note: Note, top: Rank) -> bool {
    let Height { rank, is_secured, .. } = note.height;
    note.secured_seq > top.seq
        || match is_secured {
            true => rank > top || are_rivals(rank, top),
            false => rank > Rank { seq: top.seq + 1, ..top },
        }
}

/// The same by what is secured alone. A damaged primary may have chosen states that it never got to copy.
fn shows_secured_loss(note: Note, top: Rank) -> bool {
    note.secured_seq > top.seq || (note.height.is_secured && shows_loss(note, top))
}

/// What a step must see to before it goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// It must read the notes of these replicas. A damaged one counts as out, so it is enough to try.
    Notes(ReplicaSet),
    /// The boxes of these replicas must pass their check.
    Passes(ReplicaSet),
    /// It must wait for these replicas, until it hears them or they are out.
    Patience(ReplicaSet),
    /// It must hear the [missing](Heard::missing) replica, unless it has only read the slots too early. There may be none.
    Third,
    /// It must commit a state on the replicas that it has heard, which ends any view that the other one leads.
    NewState,
}

impl Heard {
    /// The replicas that exist, and have not been heard sound.
    #[inline]
    pub fn missing(&self) -> ReplicaSet {
        self.group.members().minus(self.sound())
    }

    /// Whether a replica is [missing](Heard::missing), or a position has none.
    #[inline]
    pub fn does_without_one(&self) -> bool {
        self.group.lacks_one_in(self.sound())
    }

    /// What a step that has heard a quorum still lacks, before it answers from the latest state or builds on it.
    /// `beside_cut` is the committed rank that it would answer from, if an export's cut may have been made.
    #[inline]
    pub fn lack(&self, Evidence { notes, passed, out }: &Evidence, beside_cut: Option<Rank>) -> Option<Lack> {
        let (missing, top) = (self.missing(), self.top()?);
        let read = ReplicaSet::of(|replica| notes.0[replica].is_some());
        let unread = (self.sound() | self.damaged()).minus(read).without(Replica::Incoming);
        let ahead = notes.on(|it| shows_loss(it, top) || (it.height.rank > top && !missing.is_empty()));
        let pair = self.group.pair_in(self.sound());
        let trusts_one_medium = pair.iter().any(|it| notes.0[it].is_none_or(|it| it.rest_on_medium()));
        let slow = missing.minus(self.damaged() | *out).without(Replica::Incoming);
        // A later view has begun with a promise of a replica that was heard, or with a new generation.
        let is_open = |rank: Rank| {
            self.lowest_open_view() > rank.view
                || !(missing & self.group.at(self.group.primary(rank.view))).is_empty()
        };
        if !self.does_without_one() {
            None
        } else if !unread.is_empty() {
            Some(Lack::Notes(unread))
        } else if !notes.on(|it| shows_secured_loss(it, top)).is_empty() || !(ahead & self.sound()).is_empty()
        {
            Some(Lack::Third)
        } else if trusts_one_medium && !slow.is_empty() {
            Some(Lack::Patience(slow))
        } else if !passed.includes(pair) {
            Some(Lack::Passes(pair.minus(*passed)))
        } else {
            beside_cut.is_some_and(is_open).then_some(Lack::NewState)
        }
    }

    /// A replica to take out, because a note shows that a state above all slots was answered from, while a position is
    /// unheard. Nothing may then take that position's place, for steps that hear three replicas read no notes.
    /// If only a damaged replica's note shows it, nobody knows which of the others has forgotten, and either will do.
    pub fn behind_its_note(&self, notes: &Notes) -> Option<Replica> {
        let top = self.top().filter(|_| self.sound().without(Replica::Incoming).len() < 3)?;
        let own = notes.on(|note| shows_loss(note, top)) & self.sound();
        let is_shown_by_damaged =
            !(notes.on(|note| shows_secured_loss(note, top)) & self.damaged()).is_empty();
        own.iter().next().or(self.sound().iter().next().filter(|_| is_shown_by_damaged))
    }

    /// The replicas whose notes, read before the slots, show a loss that three active replicas deny. That is damage which
    /// no step meets while it hears all three, and which would cost the bucket as soon as one of them is lost.
    pub fn false_notes(&self, notes: &Notes) -> ReplicaSet {
        let witnesses = self.group.positions_in(self.sound()) & self.group.active();
        let top = self.top().filter(|_| witnesses.len() == 3);
        notes.on(|note| top.is_some_and(|top| shows_loss(note, top)))
    }

    /// Those of the [`false_notes`](Heard::false_notes) that are true after all, because two replicas say that the same state
    /// was answered from. Noise makes no two equal notes, so both have forgotten that state, and only an operator may do without it.
    pub fn forgetful_holders(&self, notes: &Notes) -> ReplicaSet {
        let (denied, top) = (self.false_notes(notes), self.top().unwrap_or_default());
        let lost = notes.each().filter(|&note| note.height.is_secured && shows_loss(note, top));
        let mut holders = lost.map(|Note { height, .. }| {
            denied & notes.on(|note| note.height.is_secured && note.height.rank == height.rank)
        });
        holders.find(|holders| holders.len() >= 2).unwrap_or_default()
    }

    /// Whether a position was heard with less than `replica`.
    pub fn is_ahead_of_another(&self, replica: Replica) -> bool {
        let behind = |held: &Vote| self.holding(|vote| vote.rank < held.rank).without(Replica::Incoming);
        self.vote(replica).is_some_and(|held| !behind(held).is_empty())
    }

    /// The note that a replica which is catching up must [inherit](Note::inheriting), because another may lack its state.
    /// One that moves in has never had it, and one that has restarted may have lost it.
    pub fn heirs_note(&self, heir: Replica, notes: &Notes) -> Option<Note> {
        let held = self.vote(heir)?.rank;
        let secured = notes.each().filter(|note| note.height.is_secured && note.height.rank <= held);
        let latest = secured.max_by_key(|note| (note.height.rank, note.choice.rank == note.height.rank));
        let Note { height, choice, .. } = latest.unwrap_or_default();
        let secured_seq = notes.each().map(|note| note.secured_seq).filter(|&seq| seq <= held.seq).max()?;
        let choice = if choice.rank == height.rank { choice } else { Default::default() };
        let note = Note { height, choice, secured_seq };
        let holders = self.holding(|vote| vote.rank >= height.rank && vote.rank.seq >= secured_seq);
        let may_lack = |it: Replica| self.group.at(it).len() == 1 && !holders.contains(it);
        let lacks_it = notes.0[heir].unwrap_or_default().each().any(|it| it.inheriting(note) != it);
        (Replica::POSITIONS.into_iter().any(may_lack) && lacks_it).then_some(note)
    }

    /// Whether the second follower was not heard with the state at `rank`, or a later one of its view.
    #[inline]
    pub fn second_may_lack(&self, rank: Rank) -> bool {
        let [_, second] = self.group.followers(rank.view);
        rank != Rank::default()
            && self.vote(second).is_none_or(|held| held.rank.view != rank.view || held.rank < rank)
    }

    /// Whether the primary's note must choose the base of `write` first.
    #[inline]
    pub fn must_choose_base(&self, write: Write) -> bool {
        write.base.view == write.rank.view && self.second_may_lack(write.base)
    }

    /// The replicas whose notes must promise the view of `write`. There are none if it closes all three to older views.
    pub fn note_promisers(&self, write: Write) -> ReplicaSet {
        let swapped = write.promises.with(write.primary);
        let closed = swapped | self.holding(|vote| vote.promised == write.rank.view);
        let is_needless = write.promises.is_empty() || self.group.positions_in(closed).len() == 3;
        if is_needless { ReplicaSet::EMPTY } else { swapped }
    }

    /// The replicas that need the note of the state at `rank`, which two hold, before a call answers from it. Those are
    /// its holders. If one of them is not `in_reach`, nobody knows that it has the note, so the replica that lags gets one.
    /// `None` if too few are in reach.
    pub fn note_takers(&self, rank: Rank, in_reach: ReplicaSet) -> Option<ReplicaSet> {
        let holders = self.holding(|vote| vote.rank.view == rank.view && vote.rank >= rank);
        let choices = [holders, self.sound()].map(|replicas| self.group.positions_in(replicas & in_reach));
        let positions = choices.into_iter().find(|positions| positions.len() >= 2)?;
        Some(positions.iter().fold(ReplicaSet::EMPTY, |set, position| set | self.group.at(position)))
    }
}
