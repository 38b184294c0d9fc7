//! A speed-up: telling the first follower where the second has its new record.
//!
//! The hint shares its word with the [commit note](crate::commit_note), which must stay while a replica lacks its state.
//! So it is set by a CAS that expects the hint before.

use fabric::{Flush, Ticket};
use layout::{CommitNote, LocationHint};
use protocol::{Rank, Replica};

use crate::note_word::{decode, place};
use crate::step::Step;

/// A hint that is on its way.
pub struct SentHint {
    keeper: Replica,
    rank: Rank,
    expected: u64,
    word: u64,
    cas: Ticket,
}

impl SentHint {
    /// For a swap that has just been sent to `follower`, and gives it `head`.
    #[inline]
    pub fn send(step: &Step, follower: Replica, head: u64, rank: Rank) -> Option<SentHint> {
        let replicas @ [keeper, target] = LocationHint::replicas(step.bucket);
        (follower == target && replicas == step.group().followers(rank.view)).then_some(())?;
        let (lease, address) = place(step, keeper).ok()?;
        // On a disk it would be one more page to sync, which costs far more than the exchange that it saves.
        (lease.lateness().is_none() && !lease.link.greeting().on_disk).then_some(())?;
        let expected = LocationHint::to(step.slot(target).head, step.summary(target)?.rank()).0;
        let word = LocationHint::to(head, rank).0;
        Some(SentHint {
            keeper,
            rank,
            expected,
            word,
            cas: lease.link.cas(address, expected, word, Flush::No),
        })
    }

    /// For a swap that has won, after which no replica lacks an earlier state. If the CAS is known to have lost, this
    /// tries once more. Nothing waits for a hint, so otherwise that is left to the next write.
    #[inline]
    pub fn insist(self, step: &Step) {
        let found = self.cas.peek().and_then(|answer| layout::words(answer.ok()?).next());
        if let Some(found) = found.filter(|&found| found != self.expected)
            && let note = decode(step, CommitNote(found), self.rank)
            && note.rank < self.rank
            && note.promised <= self.rank.view
            && step.summary(self.keeper).is_some_and(|held| held.rank() == self.rank)
            && let Ok((lease, address)) = place(step, self.keeper)
        {
            lease.link.cas(address, found, self.word, Flush::No);
        }
    }
}
