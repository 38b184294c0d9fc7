//! What format 6 did about a box that forgot a write while it ran. Without such a box nothing here has any effect.
//!
//! A primary that has forgotten a state may give its rank to a **twin**, or begin its view a second time. It is then left out.
//! Where a replica is left out, the commit notes of the others show whether their slots have gone back.

use crate::bucket::{Answers, INCOMING, is_follower, sound, turn};
use crate::commit_note::{Note, Word};
use crate::disks::Pool;
use crate::places::Bucket;
use crate::record::{Held, Rank, State};

/// The sound states at the three positions.
fn states<'a>(answers: &'a Answers) -> impl Iterator<Item = (usize, &'a State)> {
    sound(answers)
        .filter(|&(position, ..)| position != INCOMING)
        .map(|(position, _, state)| (position, state))
}

/// An empty state is folded on one replica after another, so a missing author alone makes no twin.
fn are_twins(one: &State, other: &State) -> bool {
    let has_other_author = one.author != other.author && one.author.min(other.author) != 0;
    one.rank == other.rank && (has_other_author || one.has_entries != other.has_entries)
}

/// Whether a call may have answered from a state that the one at `top` leaves out. A state that is only chosen tells that of
/// its base.
fn shows_loss(note: Note, top: Rank) -> bool {
    if !note.is_secured {
        return note.rank > Rank { seq: top.seq + 1, ..top };
    }
    note.rank > top || (note.rank < top && note.rank.generation == top.generation && note.rank.seq >= top.seq)
}

impl Pool {
    pub(crate) fn take_out_forgetful_primary(&self, bucket: Bucket, answers: &mut Answers) {
        let Some((_, top)) =
            states(answers).max_by_key(|(_, state)| state.rank).filter(|_| self.format() >= 6)
        else {
            return;
        };
        let rank = top.rank;
        if states(answers).any(|(_, other)| are_twins(top, other))
            || self.is_second_start(bucket, top, answers)
        {
            let primary = (0..3).find(|&position| turn(bucket, rank, position) == 0);
            if let Some((_, held)) = primary.and_then(|position| answers[position].as_mut()) {
                *held = Held::Damaged(None);
            }
        }
    }

    /// Says why `state`, which has the highest rank, may not be the one that calls have answered from.
    pub(crate) fn rule_out_rivals(
        &self,
        bucket: Bucket,
        state: &State,
        answers: &Answers,
    ) -> Result<(), &'static str> {
        if self.format() < 6 {
            return Ok(());
        }
        if self.is_second_start(bucket, state, answers) {
            return Err("they have two first states of one view");
        }
        let (partition, top) = (&self.map.partitions[bucket.partition as usize], state.rank);
        let heard = states(answers).count();
        if heard == 3 || self.forks(partition) {
            return Ok(());
        }
        let is_one_missing = heard < partition.sites[..3].iter().flatten().count();
        for (word, note) in self.notes(bucket, top, answers) {
            let objects =
                shows_loss(note, top) || (note.rank > top && is_one_missing) || note.names_twin_of(state);
            if objects && !word.is_bare_checksum(top) {
                return Err("a commit note names a write that no sound slot has");
            }
        }
        Ok(())
    }

    /// Whether `state` begins a view that had begun with another, or leaves out a committed one, and no note says that it counts.
    fn is_second_start(&self, bucket: Bucket, state: &State, answers: &Answers) -> bool {
        let (Some(base), rank) = (state.begins_view_from, state.rank) else { return false };
        let is_committed = |wanted: Rank| {
            states(answers).any(|(position, it)| {
                it.rank.is_in_view_of(wanted) && it.rank >= wanted && is_follower(bucket, wanted, position)
            })
        };
        let is_left_out = |it: Rank| match it.is_in_view_of(rank) {
            true => it < rank,
            false => {
                base < it
                    && it < rank
                    && it.generation == rank.generation
                    && is_committed(it)
                    && !is_committed(rank)
            }
        };
        let vouches =
            |(_, note): (Word, Note)| note.is_secured && note.rank == rank && !note.names_twin_of(state);
        states(answers).any(|(_, it)| is_left_out(it.rank))
            && !self.notes(bucket, rank, answers).into_iter().any(vouches)
    }

    /// Those of the sound replicas that say something.
    fn notes(&self, bucket: Bucket, near: Rank, answers: &Answers) -> Vec<(Word, Note)> {
        let partition = &self.map.partitions[bucket.partition as usize];
        let replicas = self.replicas(partition);
        let note = |(position, _): (usize, &State)| {
            let replica = replicas[position].as_ref()?;
            let stored = replica.region.word(replica.plan.commit_note(replica.array, bucket.index));
            let word = Word { seed: self.map.geometry.seed, bucket, stored };
            Some((word, word.decode(partition.generation, near)?))
        };
        states(answers).filter_map(note).collect()
    }
}
