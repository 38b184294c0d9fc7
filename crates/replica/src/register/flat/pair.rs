//! A flat call beside a box that is out or slow. It owes what a step would [for doing without a replica](protocol::evidence), and
//! sends the same verbs for it: it reads the commit notes, has both boxes checked, and [secures](crate::agreement::secured)
//! what it answers from. Whatever a note objects to is for a step.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::Poll;

use fabric::Flush;
use layout::{Array, Header, Parsed, SLOT_BYTES, Slot};
use protocol::{Evidence, Lack, Name, Notes, PerReplica, Rank, Replica, ReplicaSet};
use smallvec::SmallVec;

use super::{Flat, Latest, Site};
use crate::agreement::attest;
use crate::agreement::secured::is_secure;
use crate::agreement::twin::Identity;
use crate::node::slowness::Delay;
use crate::node::standing::Round;
use crate::register::Committed;
use crate::step::note_word::{self, Changing, Reads};
use crate::step::{Words, cut};

/// A get leaves a write that is under way to a step once it has looked this often.
const LOOKS_MAX: usize = 6;

/// What a call knows of its two replicas, besides their slots.
pub(super) struct Pair {
    pub replicas: [Replica; 2],
    /// The third, if its box has no connection.
    out: ReplicaSet,
    /// That of the call, while it had a box to spare.
    pub limit: Delay,
    /// Otherwise it answers only from what somebody else has secured.
    may_secure: bool,
    pub words: PerReplica<Option<Words>>,
    /// What those say, beside the state at `near`.
    pub notes: Notes,
    near: Rank,
    /// The checks of both boxes, until they have been heard.
    checks: Option<[Round; 2]>,
    /// The state that the call is about to answer from, and its holder, if nothing shows it secure yet.
    pub unsecured: Option<(Rank, Replica)>,
    /// The word that may attest that state.
    attestation: Option<attest::Asked>,
    /// The state whose record has last been read on that holder.
    identity: Cell<Option<Identity>>,
    /// A later write has come between, so that a new look may do better.
    pub has_raced: bool,
}

impl Pair {
    pub fn note_record(&self, replica: Replica, header: &Header) {
        if self.unsecured == Some((header.state.rank, replica)) {
            self.identity.set(Some(Identity::of(&header.state)));
        }
    }
}

impl<'a> Flat<'a> {
    /// For a call that lacks a site, or has a late one. It does without that if it can, and else waits for it.
    #[inline(never)]
    pub(super) fn pair_up(&mut self) -> Option<()> {
        let prompt = self.replicas();
        if prompt.len() < 3 {
            return self.keep_to(prompt);
        }
        self.group.is_whole().then_some(())?;
        let timely = ReplicaSet::of(|it| prompt.contains(it) && self.lease(it).delay() < self.limit);
        // Without the copies of the notes it would have to wait for the third all the same.
        let has_copies = timely.iter().all(|replica| self.note_addresses(replica).1.is_some());
        if !has_copies || self.keep_to(timely).is_none() {
            self.limit = Delay::Suspect;
        }
        Some(())
    }

    /// Gives up the third site, if `two` are a quorum by themselves.
    fn keep_to(&mut self, two: ReplicaSet) -> Option<()> {
        (self.group.is_quorum(two) && !cut::is_announced(self.era, self.bucket)).then_some(())?;
        self.expects_no_lease()?;
        let third = Replica::POSITIONS.into_iter().find(|&it| !two.contains(it))?;
        let site = self.era.map.partition(self.bucket.partition).site(third);
        let lease = site.and_then(|site| self.era.lease(site.box_id));
        let is_out = lease.is_none_or(|lease| lease.link.broken().is_some());
        let mut each = two.iter();
        self.pair = Some(Box::new(Pair {
            replicas: [each.next()?, each.next()?],
            out: ReplicaSet::of(|it| it == third && is_out),
            limit: std::mem::replace(&mut self.limit, Delay::Suspect),
            may_secure: true,
            words: PerReplica::default(),
            notes: Notes::default(),
            near: Rank::default(),
            checks: None,
            unsecured: None,
            attestation: None,
            identity: Cell::new(None),
            has_raced: false,
        }));
        (self.sites[third as usize], self.slots, self.has_looked) = (None, None, false);
        Some(())
    }

    /// For a get that has seen a follower stay behind. Somebody may have done without it, and then the notes say so.
    /// If they do not, it is for a step to bring that follower along.
    pub(super) async fn read_beside_laggard(&mut self) -> Option<Latest> {
        let (heard, _) = self.heard()?;
        let top = heard.under_way()?;
        let holders = heard.holding(|vote| vote.rank == top);
        holders.contains(self.group.primary(top.view)).then_some(())?;
        self.keep_to(holders)?;
        self.pair.as_mut()?.may_secure = false;
        self.read_pair().await
    }

    /// A box that has only revoked its lease is up, so nothing may be decided without it yet.
    fn expects_no_lease(&self) -> Option<()> {
        let mut sites = self.era.map.partition(self.bucket.partition).replicas();
        (!sites.any(|(_, site)| self.node.expects_lease(self.era, site.box_id))).then_some(())
    }

    fn array(&self, replica: Replica) -> Array {
        self.era.map.partition(self.bucket.partition).site(replica).expect("it has a site").array
    }

    fn note_addresses(&self, replica: Replica) -> (u64, Option<u64>) {
        note_word::addresses(self.lease(replica), self.array(replica), self.bucket.index)
    }

    /// [`Flat::look`]. A write may take its ceiling from what it hears, so it waits for the checks.
    pub(super) async fn look_and_check(&mut self) -> Option<()> {
        self.look_at_pair().await?;
        let checks = self.hear_checks().await;
        self.slots = self.slots.filter(|_| checks.is_some());
        checks
    }

    /// Reads the notes and then the slots, and begins the checks. It ends well if those are all that the call still lacks.
    async fn look_at_pair(&mut self) -> Option<()> {
        let replicas = self.pair.as_ref()?.replicas;
        let asked = replicas.map(|replica| {
            let Site { lease, address } = self.site(replica);
            let notes = Reads::send(lease, self.array(replica), self.bucket.index, 1);
            (replica, notes, lease.reader().read(address, SLOT_BYTES, Flush::Yes))
        });
        let checks = self.begin_checks(replicas);
        let (mut slots, mut words) = ([Slot::default(); 3], PerReplica::default());
        for (replica, notes, slot) in asked.iter().rev() {
            slots[*replica as usize] = Slot::from_bytes(self.answer(*replica, slot).await?);
            words[*replica] = Some(notes.words_at(self.lease(*replica), 0)?);
        }
        // The call may still rest on what its last look has shown.
        self.hear_checks().await?;
        self.slots = Some(slots);
        let pair = self.pair.as_mut()?;
        (pair.words, pair.checks, pair.unsecured) = (words, Some(checks), None);
        self.has_looked = self.lacks_only_passes() == Some(true);
        self.slots = self.slots.filter(|_| self.has_looked);
        self.has_looked.then_some(())
    }

    fn lacks_only_passes(&mut self) -> Option<bool> {
        let (heard, _) = self.heard()?;
        self.decode_notes(heard.top()?)?;
        let Pair { notes, out, .. } = &**self.pair.as_ref()?;
        let evidence = Evidence { notes: notes.clone(), passed: ReplicaSet::EMPTY, out: *out };
        Some(matches!(heard.lack(&evidence, None), Some(Lack::Passes(_))))
    }

    fn decode_notes(&mut self, near: Rank) -> Option<()> {
        let (geometry, pair) = (self.geometry(), self.pair.as_mut()?);
        let notes =
            note_word::decode_near(geometry, self.bucket, self.group.generation(), near, |it| pair.words[it]);
        (pair.notes, pair.near) = (notes, near);
        Some(())
    }

    fn begin_checks(&self, replicas: [Replica; 2]) -> [Round; 2] {
        replicas.map(|replica| self.node.next_check(self.lease(replica)))
    }

    /// Ends well once both boxes have passed the checks that were last begun.
    async fn hear_checks(&mut self) -> Option<()> {
        match self.pair.as_mut()?.checks.take() {
            Some(checks) => self.hear_rounds(checks).await,
            None => Some(()),
        }
    }

    /// For a call that has changed notes, and is about to act on their word.
    pub(super) async fn check_afresh(&self) -> Option<()> {
        self.hear_rounds(self.begin_checks(self.pair.as_ref()?.replicas)).await
    }

    /// Waits for a round on each box, unless one turns suspect or the time is up.
    async fn hear_rounds(&self, rounds: [Round; 2]) -> Option<()> {
        for (replica, round) in self.pair.as_ref()?.replicas.into_iter().zip(rounds) {
            let lease = self.lease(replica);
            let outcome = poll_fn(|task| match round.outcome() {
                None if lease.is_prompt() && lease.context.tick_at.get() < self.deadline() => {
                    lease.nudge_by(self.deadline());
                    round.subscribe(task.waker());
                    Poll::Pending
                }
                outcome => Poll::Ready(outcome),
            });
            // It is for a step to wait for a late witness.
            (outcome.await? && round.awaited().is_empty()).then_some(())?;
        }
        Some(())
    }

    /// [`Flat::read`]. It looks again while a write is under way, for to finish that would cost far more.
    pub(super) async fn read_pair(&mut self) -> Option<Latest> {
        let mut floor = None;
        for _ in 0..LOOKS_MAX {
            self.look_at_pair().await?;
            let (heard, summaries) = self.heard()?;
            if let Some((rank, holder)) = heard.followed_in_pair(*floor.get_or_insert(heard.top()?)) {
                self.rest_on(&heard, rank, holder);
                let summary = summaries[holder as usize];
                return Some(Latest { committed: Committed(rank), holder, summary, is_at_rest: false });
            }
            (heard.under_way_in_pair().is_some() && self.has_time_to_spare()).then_some(())?;
        }
        None
    }

    /// Says which state [`Flat::confirm`] is for.
    pub(super) fn rest_on(&mut self, heard: &protocol::Heard, rank: Rank, holder: Replica) {
        if let Some(pair) = &mut self.pair {
            pair.unsecured = (!is_secure(self.era, self.bucket, heard, rank)).then_some((rank, holder));
            pair.identity.set(None);
            // Its answer comes with the record's, or while the checks are on their way.
            let may_help = pair.unsecured.is_some()
                && pair.may_secure
                && pair.replicas.contains(&self.group.primary(rank.view))
                && !pair.notes.vouch_for(rank);
            pair.attestation = may_help.then(|| attest::Asked::send(self.era, self.bucket, rank)).flatten();
        }
    }

    /// Whether all three replicas are known to have had the state at `rank`, which the call [rests on](Flat::rest_on).
    pub(super) async fn is_attested(&self, rank: Rank) -> Option<bool> {
        if let Some(asked) = &self.pair.as_ref()?.attestation {
            asked.hear(
                self.era,
                self.bucket,
                self.answer(self.group.primary(rank.view), &asked.ticket).await?,
            );
        }
        Some(self.era.secured.has(self.bucket, rank, ReplicaSet::ALL))
    }

    /// [`Flat::confirm`].
    pub(super) async fn confirm_pair(&mut self) -> Option<()> {
        let Some((rank, holder)) = self.pair.as_ref()?.unsecured else { return self.hear_checks().await };
        if self.is_attested(rank).await? {
            return self.hear_checks().await;
        }
        let mut length = Header::GUESS_BYTES;
        let state = loop {
            if let Some(state) = self.pair.as_ref()?.identity.get() {
                break state;
            }
            let Some(extent) = self.extent(holder) else {
                let is_folded = layout::Head::is_folded(self.slots?[holder as usize].head);
                break is_folded.then(|| Identity::of(&Header::folded(rank).state))?;
            };
            let room = extent.bytes as usize;
            let record = self.lease(holder).reader().read(extent.address, length.min(room), Flush::No);
            match self.parse(holder, self.answer(holder, &record).await?) {
                Parsed::Sound(header) if header.state.rank == rank => {}
                Parsed::Longer(longer) if longer <= room => length = longer,
                _ => return None,
            }
        };
        self.hear_checks().await?;
        // Another call of this node may have seen to it meanwhile.
        if self.era.secured.has(self.bucket, rank, self.replicas()) {
            Some(())
        } else {
            self.secure(state).await
        }
    }

    /// Secures a committed state that the primary and one follower hold, unless a note shows that done, and says so on both.
    /// The checks must have been heard.
    pub(super) async fn secure(&mut self, state: Identity) -> Option<()> {
        let (name, pair) = (state.name(), self.pair.as_ref()?);
        let secure_boxes = || pair.replicas.map(|replica| self.node.next_round(self.lease(replica)));
        let is_secured = pair.notes.vouch_for(name.rank);
        (is_secured || pair.may_secure).then_some(())?;
        let rounds = (!is_secured).then(secure_boxes);
        if rounds.is_some() || !pair.notes.name(name) {
            self.choose(state).await?;
        }
        if let Some(rounds) = rounds {
            self.hear_rounds(rounds).await?;
        }
        if self.name(self.replicas(), name, true).await? {
            self.check_afresh().await?;
        }
        self.era.secured.note(self.bucket, name.rank, self.replicas());
        Some(())
    }

    /// Has the primary's note choose `state`. If the note is past it, a voucher on the follower must show its choice.
    pub(super) async fn choose(&mut self, state: Identity) -> Option<()> {
        let (name, primary) = (state.name(), self.group.primary(state.mark.rank.view));
        self.name(primary.into(), name, false).await?;
        if !self.pair.as_ref()?.notes.of(primary)?.need_voucher(name) {
            return Some(());
        }
        let follower = self.replicas().without(primary).iter().next()?;
        let asked: SmallVec<[_; 4]> =
            state.ask_vouchers(self.lease(follower), self.geometry(), self.bucket).collect();
        for (word, ticket) in asked {
            if self.answer(follower, &ticket).await? == word.to_le_bytes() {
                return Some(());
            }
        }
        self.pair.as_mut()?.has_raced = true;
        None
    }

    /// Has the notes of `replicas` name a state. It changes none if one is seen to object. Returns whether any did not yet.
    async fn name(&mut self, replicas: ReplicaSet, name: Name, is_secured: bool) -> Option<bool> {
        if self.pair.as_ref()?.near != name.rank {
            self.decode_notes(name.rank)?;
        }
        let (mut open, mut has_changed) = (replicas, false);
        while !open.is_empty() {
            let (pair, mut due) = (self.pair.as_ref()?, SmallVec::<[_; 2]>::new());
            for replica in open.iter() {
                let changes = note_word::changes(pair.notes.of(replica)?, |it| it.naming(name, is_secured));
                due.extend(changes.ok()?.map(|changes| (replica, changes)));
            }
            if due.is_empty() {
                break;
            }
            self.expects_no_lease()?;
            let mut sent = SmallVec::<[_; 2]>::new();
            for (replica, changes) in due {
                let (place, words) = ((&**self.lease(replica), self.array(replica)), pair.words[replica]?);
                sent.push((replica, Changing::send(place, self.bucket, words, &changes, name.rank)));
            }
            (open, has_changed) = (ReplicaSet::EMPTY, true);
            for (replica, changing) in sent.into_iter().rev() {
                self.answer(replica, changing.last()?).await?;
                let (words, has_won) = changing.outcome()?;
                self.pair.as_mut()?.words[replica] = Some(words);
                open = if has_won { open } else { open.with(replica) };
            }
            self.decode_notes(name.rank)?;
        }
        Some(has_changed)
    }
}
