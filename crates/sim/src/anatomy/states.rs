//! What the audit needs to know of a bucket's states, with the layout left behind.

use layout::{Bucket, Fingerprint, Head, Header, Piece, Role, Slot, Version};
use protocol::{Credits, Rank};

use super::{Anatomy, Behind};

/// One state of a bucket. It is the same on every replica that holds it.
#[derive(Clone, Debug, PartialEq)]
pub struct StateFacts {
    pub rank: Rank,
    /// Zero for a folded head.
    pub id: u64,
    pub next_seq: u64,
    pub credits: Credits,
    /// The entries, without their addresses.
    entries: Vec<layout::Entry>,
    /// It is of a child that has not got its keys.
    pub is_unborn: bool,
}

impl StateFacts {
    /// Whether a folded head of this rank may stand for it.
    pub fn folds_to(&self, rank: Rank) -> bool {
        self.entries.is_empty() && Rank { seq: self.next_seq - 1, ..self.rank } == rank
    }

    /// Whether it has a value of `other` that `parent` lacks. A birth takes its values from another bucket.
    pub fn takes_value_from(&self, other: &StateFacts, parent: &StateFacts) -> bool {
        let mut values = self.entries.iter().filter(|entry| entry.role == Role::Value);
        !parent.is_unborn
            && values.any(|entry| other.entries.contains(entry) && !parent.entries.contains(entry))
    }

    /// Whether `key` has this version, or another from the same seq.
    pub fn has_version_like(&self, key: Fingerprint, version: Version) -> bool {
        let step = |version: Version| version.0 / Version::POSITIONS;
        self.entries.iter().any(|entry| entry.fingerprint == key && step(entry.version) == step(version))
    }

    pub fn has_key(&self, key: Fingerprint) -> bool {
        self.entries.iter().any(|entry| entry.fingerprint == key)
    }

    pub fn has_key_without_deadline(&self, key: Fingerprint) -> bool {
        self.entries.iter().any(|entry| entry.fingerprint == key && entry.expires_at_ms.is_none())
    }
}

impl Anatomy<'_> {
    /// The state that the word `head` names, if both are sound.
    pub fn state(self, bucket: Bucket, head: u64) -> Option<StateFacts> {
        self.header(bucket, head).map(|header| self.facts(bucket, &header))
    }

    pub fn facts(self, bucket: Bucket, Header { state, .. }: &Header) -> StateFacts {
        let is_child = bucket.index >= self.plan.geometry.buckets_per_partition;
        StateFacts {
            rank: state.rank,
            id: state.id,
            next_seq: state.rank.seq.max(state.leap) + 1,
            credits: state.credits.clone(),
            entries: state.entries.iter().map(layout::Entry::unplaced).collect(),
            is_unborn: is_child && (state.unborn || state.rank == Rank::default()),
        }
    }

    /// The head of a slot, and every other that a power loss could leave there.
    pub fn possible_heads(self, slot: u64) -> Vec<u64> {
        let medium = self.model.medium.borrow();
        medium.earlier_words(slot).chain([medium.word(slot)]).collect()
    }

    /// The rank that a slot would show with `head` in it: by the record, or else by the mark.
    pub fn rank_shown(self, bucket: Bucket, slot: u64, head: u64) -> Option<Rank> {
        let head = self.readable_head(bucket, slot, head)?;
        let by_summary = || Some(self.slot_with(slot, head).summary(&self.plan.geometry, bucket)?.rank());
        self.header(bucket, head).map(|header| header.state.rank).or_else(by_summary)
    }

    /// The seq of that rank.
    pub fn seq_shown(self, bucket: Bucket, slot: u64, head: u64) -> Option<u64> {
        self.rank_shown(bucket, slot, head).map(|rank| rank.seq)
    }

    /// The highest seq that anything in a slot suggests, even a mark that belongs to no head.
    pub fn seq_hinted(self, bucket: Bucket, slot: u64) -> Option<u64> {
        let head = self.model.word(slot);
        let remains = self.slot_with(slot, head).remains(&self.plan.geometry, bucket);
        let trace = remains.shown_rank().filter(|_| !self.is_sound(bucket, slot));
        self.seq_shown(bucket, slot, head).max(trace.map(|rank| rank.seq))
    }

    /// Whether a replica's head, record and values are all free of damage.
    pub fn is_sound(self, bucket: Bucket, slot: u64) -> bool {
        let opens = |entry: &layout::Entry| {
            let blob = self.blob(entry);
            !blob.has_flipped_list && entry.open(&self.plan.geometry, blob.bytes.into(), None).is_some()
        };
        let head = self.model.word(slot);
        let (header, pieces) = self.header_and_pieces(bucket, head);
        let has_flipped_list = |record| self.behind(record).has_flipped_list;
        (pieces.is_empty() || !self.reach(bucket, head).next().is_some_and(has_flipped_list))
            && header.is_some_and(|header| header.state.entries.iter().all(opens))
    }

    /// Whether `head` names the state with this `seq`, or a later one. A birth has reached the seq of its parent.
    pub fn has_reached(self, bucket: Bucket, slot: u64, head: u64, seq: u64) -> bool {
        let header = self.readable_head(bucket, slot, head).and_then(|head| self.header(bucket, head));
        header.is_some_and(|header| header.state.rank.seq.max(header.state.leap) >= seq)
    }

    /// All that a new head reaches is sound, and durable already. Bytes that a fault has damaged are excused.
    pub fn is_whole(self, bucket: Bucket, old_head: u64, head: u64) -> Result<(), String> {
        let geometry = &self.plan.geometry;
        let Some(header) = self.header(bucket, head) else {
            // A restored head names the record that it had, and damage may have hit that since it was examined.
            let is_restored = Head::restore(old_head, geometry, bucket) == Some(head);
            let is_damaged = self.reach(bucket, head).any(|it| self.model.is_damaged(super::span(it)));
            return (is_restored && is_damaged).then_some(()).ok_or("publishes an unsound record".into());
        };
        let is_durable = |it: &Piece| self.is_durable_but_for_damage(it);
        if let Some(Head::Record { extent, .. }) = Head::from_word(head, geometry, bucket) {
            let first = Piece {
                address: extent.address,
                bytes: extent.bytes.min(header.state.header_bytes() as u32),
            };
            if !is_durable(&first) || !self.header_and_pieces(bucket, head).1.iter().all(is_durable) {
                return Err("publishes an unflushed record".into());
            }
        }
        for entry in &header.state.entries {
            let Behind { bytes, mut pieces, .. } = self.blob(entry);
            pieces.push(Piece { address: entry.address, bytes: entry.stored_bytes() as u32 });
            let is_sound = entry.open(geometry, bytes.into(), None).is_some();
            if !is_sound && !pieces.iter().any(|piece| self.model.is_damaged(super::span(piece.extent()))) {
                return Err("publishes an unsound value".into());
            }
            if !pieces.iter().all(is_durable) {
                return Err("publishes an unflushed value".into());
            }
        }
        Ok(())
    }

    /// Whether a power loss could change nothing in `piece`, but to bring back damage whose undoing was not flushed.
    fn is_durable_but_for_damage(self, piece: &Piece) -> bool {
        let medium = self.model.medium.borrow();
        let span = piece.address..piece.address + u64::from(piece.bytes);
        let has_only_damage =
            |address| medium.earlier_words(address).all(|word| self.model.is_damage(address, word));
        medium.is_durable(span.start as usize..span.end as usize) || span.step_by(8).all(has_only_damage)
    }

    /// Whichever words of the mark a power loss leaves beside a new head, they do not pass it off as what it is not.
    pub fn has_no_false_mark(self, bucket: Bucket, slot: u64, head: u64) -> Result<(), String> {
        let geometry = &self.plan.geometry;
        let is_restored = self.readable_head(bucket, slot, self.model.word(slot)) == Some(head);
        let Some(header) = self.header(bucket, head).filter(|_| !is_restored) else { return Ok(()) };
        let medium = self.model.medium.borrow();
        let words =
            |index: u64| medium.earlier_words(slot + index * 8).chain([medium.word(slot + index * 8)]);
        let mut marks = words(1).flat_map(|fields| {
            words(2).flat_map(move |subject| words(3).map(move |tie| [fields, subject, tie]))
        });
        let is_true = |mark| {
            Slot { head, mark }
                .summary_with(geometry, bucket, &header)
                .is_some_and(|it| it.vote == header.vote())
        };
        marks.all(is_true).then_some(()).ok_or("publishes a head that an old mark vouches for".into())
    }

    /// A sound replica never goes back, and votes once in each round.
    pub fn moves_forward(self, bucket: Bucket, old_head: u64, new_head: u64) -> Result<(), String> {
        let vote = |head| Some(self.header(bucket, head)?.vote());
        match vote(old_head).zip(vote(new_head)) {
            Some((old, new)) if new.level() < old.level() => Err("replaces a vote with an older one".into()),
            Some((old, new)) if new.level() == old.level() && new != old && !Head::is_folded(new_head) => {
                Err("makes a replica vote twice in one round".into())
            }
            _ => Ok(()),
        }
    }
}
