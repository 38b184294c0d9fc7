//! The swap, the only way in which a replica gets another state: write a record, flush, CAS the head, flush.
//!
//! The summary beside the head is set too, and no verb can make that depend on the head's CAS. It may become the last
//! evidence of a write, so each of its words is set by a CAS, and a swap that comes late changes nothing. Only swaps that
//! land at the same moment can win some words each, which *spoils* the summary, so that readers need the record.
//!
//! A spoiled summary is never wrong, only void. It is mended by another swap and in no other way: whoever put back the
//! summary of a head that is not its own could do so just before that head's address is used again.

use std::rc::Rc;

use fabric::{Flush, Ticket};
use layout::{Entry, Head, Header, SLOT_BYTES, Slot, State, Summary, Tier};
use protocol::{Answer, Rank, Remains, Replica, View};

use crate::step::place::{Placement, Staging};
use crate::step::voucher;
use crate::step::{Fault, Record, Route, Step};

/// A swap that has been sent.
pub struct Swap {
    pub(crate) replica: Replica,
    expected: u64,
    pub(crate) head: u64,
    pub(crate) header: Header,
    /// What the CAS of each word of the summary expects, and its answer.
    words: [(u64, Ticket); 3],
    cas: Ticket,
    /// The slot afterwards, which is the swap's last verb.
    pub(crate) slot: Ticket,
}

impl Swap {
    /// Sends the CASes for the slot at `address`, once the record of `head` has been [staged](Staging::stage).
    #[inline]
    pub(crate) fn send(replica: Replica, staging: Staging, address: u64, head: u64, header: Header) -> Swap {
        let Staging { lease, geometry, bucket, old } = staging;
        lease.has_swapped.set(true);
        let summary = Slot::words_beside(geometry, bucket, head, &header);
        let word = |word: usize| {
            let at = address + 8 + word as u64 * 8;
            (old.summary[word], lease.link.cas(at, old.summary[word], summary[word], Flush::Yes))
        };
        let words = [word(0), word(1), word(2)];
        let cas = lease.link.cas(address, old.head, head, Flush::Yes);
        let slot = lease.link.read(address, SLOT_BYTES, Flush::Yes);
        Swap { replica, expected: old.head, head, header, words, cas, slot }
    }

    /// Whether the CAS succeeded, if its answer has come and can be believed.
    pub fn won(&self) -> Option<bool> {
        let won = self.cas.peek()?.ok()? == self.expected.to_le_bytes();
        Some(won).filter(|_| !self.is_dropped() && !self.has_lost_to_own_head())
    }

    /// Whether the box has given the same space to the winner, whose record this swap may have replaced by its own.
    pub fn has_lost_to_own_head(&self) -> bool {
        let shows_new = |it: &[u8]| it == self.head.to_le_bytes();
        self.head != self.expected
            && !Head::is_folded(self.head)
            && self.cas.peek().is_some_and(|it| it.is_ok_and(shows_new))
    }

    /// Whether the box says that the CAS has succeeded, and yet shows the old head.
    fn is_dropped(&self) -> bool {
        let old = self.expected.to_le_bytes();
        let shows_old = |it: &Ticket| it.peek().is_some_and(|it| it.is_ok_and(|it| it.starts_with(&old)));
        self.head != self.expected && shows_old(&self.cas) && shows_old(&self.slot)
    }

    /// Whether it has won some of the slot's words and lost others.
    pub(crate) fn is_torn(&self) -> bool {
        let won = |(expected, cas): &(u64, Ticket)| Some(cas.peek()?.ok()? == expected.to_le_bytes());
        self.words.iter().any(|word| won(word) != self.won())
    }

    /// Ready once the answer has come, or never will.
    pub fn answered(&self) -> Ticket {
        self.cas.clone()
    }
}

impl Step {
    /// Learns where `replica` keeps the blobs of `state`, and fetches from `source` those that it lacks.
    /// Amid a doubling it may first have to give that replica the bucket's child.
    pub async fn prepare(&self, replica: Replica, state: &State, source: Replica) -> Result<(), Fault> {
        if let Some(child) = self.map().child(self.bucket) {
            Box::pin(self.keep_third_copy(child, replica, state)).await?;
        }
        if state.entries.iter().all(|entry| self.has_blob(entry)) {
            return Ok(());
        }
        if !self.is_damaged(replica) {
            self.record(replica, false).await?;
        }
        let placement = Placement::on(self, replica);
        let is_lacking = |entry: &&Entry| !self.has_blob(entry) && placement.kept(entry).is_none();
        let lacking: Vec<Entry> = state.entries.iter().filter(is_lacking).copied().collect();
        if lacking.is_empty() { Ok(()) } else { Box::pin(self.fetch(source, &lacking, None)).await }
    }

    /// Sends a swap of the head last seen on `replica`, which must be [prepared](Step::prepare). Blobs that the
    /// replica has are shared with its old record, but for those in `renew`, which the step must hold.
    pub fn swap(
        &self,
        replica: Replica,
        state: &State,
        promised: View,
        tier: Tier,
        renew: &[Entry],
    ) -> Result<Swap, Fault> {
        let Route { lease, address } = self.route(replica)?;
        self.require_leases()?;
        assert!(promised >= state.rank.view, "holding a state is a promise of its view");
        if let Some(Summary { vote, .. }) = self.summary(replica) {
            assert!(state.rank >= vote.rank, "a sound replica never goes back");
            assert!(promised >= vote.promised, "a promise is never lowered");
        }
        let mut header = Header { promised, state: state.clone() };
        let head = if state.folds(promised) {
            header = Header::folded(state.rank);
            Head::Folded(state.rank).to_word(self.geometry(), self.bucket)
        } else {
            Placement::on(self, replica).stage(&mut header, tier, renew)?
        };
        voucher::leave_vouchers(self, replica, lease, state.rank);
        let staging =
            Staging { lease, geometry: self.geometry(), bucket: self.bucket, old: self.slot(replica) };
        Ok(Swap::send(replica, staging, *address, head, header))
    }

    /// Whether a swap won. If it did, the step now sees the new record. If not, it has asked what is there.
    pub async fn conclude(&self, swap: &mut Swap) -> Result<bool, Fault> {
        let slot = Slot::from_bytes(self.answer(swap.replica, &swap.slot).await?);
        if swap.is_dropped() {
            self.report_damage(swap.replica);
            self.note_damage(swap.replica, Answer::Damaged(Remains::Nothing));
            return Err(Fault::Damaged);
        }
        if swap.has_lost_to_own_head() {
            self.report_damage(swap.replica);
            self.sights.borrow_mut()[swap.replica].slot = slot;
            self.note_damage(swap.replica, Answer::Damaged(Remains::Nothing));
            let _ = Box::pin(quarantine(self, swap.replica)).await;
            return Err(Fault::Damaged);
        }
        if !swap.won().ok_or(Fault::Silent)? {
            self.sights.borrow_mut()[swap.replica].slot_asked = Some(swap.slot.clone());
            return Ok(false);
        }
        let header = std::mem::take(&mut swap.header);
        self.note_summary(swap.replica, Some(Summary::of(&header)));
        let sight = &mut self.sights.borrow_mut()[swap.replica];
        sight.slot = Slot { head: swap.head, ..slot };
        sight.record = Some(Rc::new(Record { header, ..Record::default() }));
        sight.record_asked = None;
        Ok(true)
    }

    /// Swaps in again what a replica holds, if its slot was last seen without the summary that it could have.
    pub async fn mend_summary(&self, replica: Replica, tier: Tier) -> Result<(), Fault> {
        let (slot, summary) = (self.slot(replica), self.summary(replica).ok_or(Fault::Silent)?);
        let fits = Slot::summary_words(self.geometry(), self.bucket, slot.head, &summary).is_some();
        if !fits || slot.summary(self.geometry(), self.bucket).is_some() {
            return Ok(());
        }
        let Header { state, promised } = &self.record(replica, false).await?.header;
        self.replace(replica, state, *promised, tier, &[]).await
    }

    /// A swap that must win, with its answer.
    pub async fn replace(
        &self,
        replica: Replica,
        state: &State,
        promised: View,
        tier: Tier,
        renew: &[Entry],
    ) -> Result<(), Fault> {
        let mut swap = self.swap(replica, state, promised, tier, renew)?;
        if self.conclude(&mut swap).await? { Ok(()) } else { Err(Fault::Raced) }
    }
}

/// Makes a replica count as damaged until it is repaired. What it holds stays readable.
pub async fn quarantine(step: &Step, replica: Replica) -> Result<(), Fault> {
    let Route { lease, address } = step.route(replica)?;
    let old = step.slot(replica);
    // A new replica that has got nothing yet must not pass for a witness that nothing was ever committed.
    let knows_nothing =
        replica == Replica::Incoming && step.heard().answers[replica].shown_rank() == Some(Rank::default());
    let readable = old.readable_head(step.geometry(), step.bucket).filter(|_| !knows_nothing);
    let quarantined = Slot::quarantined_head(step.geometry(), readable, step.context().host.random());
    let cas = lease.link.cas(*address, old.head, quarantined, Flush::Yes);
    if step.answer(replica, &cas).await? != old.head.to_le_bytes() {
        return Err(Fault::Raced);
    }
    let new = Slot { head: quarantined, ..old };
    step.sights.borrow_mut()[replica].slot = new;
    step.note_damage(replica, new.remains(step.geometry(), step.bucket));
    Ok(())
}
