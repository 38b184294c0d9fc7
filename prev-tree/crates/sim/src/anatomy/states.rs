//! What the audit needs to know of a bucket's states, with the layout left behind.

use layout::{Bucket, Fingerprint, Head, Header, Piece, Slot, Summary};
use protocol::Rank;

use super::{Anatomy, Behind};

/// One state of a bucket. It is the same on every replica that holds it.
#[derive(Clone, Debug)]
pub struct StateFacts {
    pub rank: Rank,
    /// `None` where the replica does not keep it.
    author: Option<u64>,
    /// The entries, without their addresses.
    entries: Vec<layout::Entry>,
    /// For a state that deposed a primary: the rank and the author of the state that it was built on.
    base: Option<(Rank, Option<u64>)>,
    /// It is of a child that has not got its keys.
    pub is_unborn: bool,
}

fn known(author: u64) -> Option<u64> {
    (author != 0).then_some(author)
}

fn may_be_equal(one: Option<u64>, other: Option<u64>) -> bool {
    one.zip(other).is_none_or(|(one, other)| one == other)
}

impl StateFacts {
    fn of(header: Header, is_child: bool) -> StateFacts {
        let state = header.state;
        let base = match state.history.marks[..] {
            [first, base, ..] if first == state.mark() => Some((base.rank, known(base.author))),
            _ => None,
        };
        let entries = state.entries.iter().map(layout::Entry::unplaced).collect();
        let is_unborn = is_child && (state.unborn || state.rank == Rank::default());
        StateFacts { rank: state.rank, author: known(state.author), entries, base, is_unborn }
    }

    pub fn is_same_as(&self, other: &StateFacts) -> bool {
        self.rank == other.rank && self.entries == other.entries && may_be_equal(self.author, other.author)
    }

    pub fn names_its_base(&self) -> bool {
        self.base.is_some()
    }

    /// Whether the ranks and authors allow that this state was made from `earlier` in one step.
    pub fn may_follow(&self, earlier: &StateFacts) -> bool {
        match self.base {
            Some((rank, author)) => rank == earlier.rank && may_be_equal(author, earlier.author),
            None => {
                let is_birth = earlier.is_unborn && earlier.rank.seq < self.rank.seq;
                (is_birth || earlier.rank.seq + 1 == self.rank.seq) && earlier.rank.view <= self.rank.view
            }
        }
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
        let is_child = bucket.index >= self.plan.geometry.buckets_per_partition;
        self.header(bucket, head).map(|header| StateFacts::of(header, is_child))
    }

    /// The head of a slot, and every other that a power loss could leave there.
    pub fn possible_heads(self, slot: u64) -> Vec<u64> {
        let medium = self.model.medium.borrow();
        medium.earlier_words(slot).chain([medium.word(slot)]).collect()
    }

    /// The rank that a slot would show with `head` in it: by the record, or else by the summary.
    pub fn rank_shown(self, bucket: Bucket, slot: u64, head: u64) -> Option<Rank> {
        let head = self.readable_head(bucket, slot, head)?;
        let by_summary = || Some(self.slot_with(slot, head).summary(&self.plan.geometry, bucket)?.rank());
        self.header(bucket, head).map(|header| header.state.rank).or_else(by_summary)
    }

    /// The highest rank that anything in a slot suggests, even a summary that belongs to no head.
    pub fn rank_hinted(self, bucket: Bucket, slot: u64) -> Option<Rank> {
        let head = self.model.word(slot);
        let remains = self.slot_with(slot, head).remains(&self.plan.geometry, bucket);
        let trace = remains.shown_rank().filter(|_| !self.is_sound(bucket, slot));
        self.rank_shown(bucket, slot, head).max(trace)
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

    /// The version of `key`, if this box has a value of it that is as `wanted`, and in one part.
    pub fn version_of_value(self, bucket: Bucket, key: &[u8], wanted: impl Fn(&[u8]) -> bool) -> Option<u64> {
        let geometry = &self.plan.geometry;
        let is_wanted = |entry: &layout::Entry| {
            let blob = || entry.open(geometry, self.blob(entry).bytes.into(), None);
            entry.fingerprint == geometry.fingerprint(key) && blob().is_some_and(|it| wanted(&it.value))
        };
        let headers = self.slots_of(bucket).filter_map(|slot| self.header(bucket, self.model.word(slot)));
        headers.flat_map(|header| header.state.entries).find(is_wanted).map(|entry| entry.version.0)
    }

    /// Whether `head` names the state with this `seq`, or a later one.
    pub fn has_reached(self, bucket: Bucket, slot: u64, head: u64, seq: u64) -> bool {
        let header = self.readable_head(bucket, slot, head).and_then(|head| self.header(bucket, head));
        header.is_some_and(|header| header.state.rank.seq >= seq)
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

    /// Whichever words of the summary a power loss leaves beside a new head, they tell the truth or nothing.
    pub fn has_no_false_summary(self, bucket: Bucket, slot: u64, head: u64) -> Result<(), String> {
        let Some(header) = self.header(bucket, head).filter(|_| !Head::is_folded(head)) else {
            return Ok(());
        };
        let medium = self.model.medium.borrow();
        let words =
            |index: u64| medium.earlier_words(slot + index * 8).chain([medium.word(slot + index * 8)]);
        let summaries = words(1).flat_map(|fields| {
            words(2).flat_map(move |subject| words(3).map(move |sum| [fields, subject, sum]))
        });
        let mut told =
            summaries.filter_map(|summary| Slot { head, summary }.summary(&self.plan.geometry, bucket));
        let truthful = told.all(|summary| summary == Summary::of(&header));
        truthful.then_some(()).ok_or("publishes a head that an old summary vouches for".into())
    }

    /// A sound replica never goes back.
    pub fn moves_forward(self, bucket: Bucket, old_head: u64, new_head: u64) -> Result<(), String> {
        let Some((old, new)) = self.header(bucket, old_head).zip(self.header(bucket, new_head)) else {
            return Ok(());
        };
        if new.promised < old.promised {
            Err("lowers a promise".into())
        } else if new.state.rank < old.state.rank {
            Err("replaces a state with an older one".into())
        } else {
            Ok(())
        }
    }

    /// Whether a swap brings a state of a view below the replica's promise. Only a committed state may come so.
    pub fn overrides_promise(self, bucket: Bucket, old_head: u64, new_head: u64) -> bool {
        let headers = self.header(bucket, old_head).zip(self.header(bucket, new_head));
        headers
            .is_some_and(|(old, new)| new.state.rank > old.state.rank && new.state.rank.view < old.promised)
    }
}
