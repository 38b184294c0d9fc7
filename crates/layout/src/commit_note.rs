//! The word that holds a [`Note`]. From the top, and with a mark of three bits above the lowest 22:
//!
//! ```text
//! check 18 | initials 9 | secured | 0 | generation 6 | view 6 | seq 20
//! check 18 | initials 9 | secured | 1 | generation 6 | view 6 | promise 7 | seq 13      it has promised a later view
//! ```
//!
//! The check's top five bits then change places with bits 17 to 21, and are never all set. Regions may still hold notes of
//! another layout, in which they are.
//!
//! It has only the low bits of a rank, and the check covers all of it. So it is read beside a rank that is near.

use protocol::{Generation, Heard, Initials, Note, Notes, Rank, Replica, View};

use crate::bits::{bits, checksum_words};
use crate::geometry::{Bucket, Geometry};

/// A [`LocationHint`](crate::LocationHint) has the top of a record's size class here, and no record is so large.
const MARK: u64 = 0b111 << 22;
const CHECK_LIMIT: u64 = 31 << 13;
/// In place of a promise: the note names no state, and its view is the promise.
const ONLY_PROMISE: u64 = 0;
/// How many generations a note may be ahead of its reader's map.
const GENERATIONS_AHEAD: u64 = 3;

/// It lies apart from the slot, in the word for a [`LocationHint`](crate::LocationHint).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitNote(pub u64);

impl CommitNote {
    /// A promise that is over 7 generations or 15 views ahead of the state takes that state's place.
    pub fn of(geometry: &Geometry, bucket: Bucket, note: Note) -> CommitNote {
        let (Rank { view, seq }, promise) = match pack_promise(note.rank.view, note.promised) {
            _ if note.promised == note.rank.view => (note.rank, None),
            Some(promise) if note.rank != Rank::default() => (note.rank, Some(promise)),
            _ => (Rank { view: note.promised, seq: 0 }, Some(ONLY_PROMISE)),
        };
        let seq_bits = seq_bits(promise);
        let fields = u64::from(note.initials.author) << 35
            | u64::from(note.initials.is_empty) << 34
            | u64::from(note.is_secured) << 33
            | u64::from(promise.is_some()) << 32
            | bits(view.generation.0, 0, 6) << 26
            | bits(view.number, 0, 6) << 20
            | promise.unwrap_or(0) << seq_bits
            | bits(seq, 0, seq_bits);
        let word = exchange(check(geometry, bucket, fields, view, seq >> seq_bits) << 43 | fields);
        CommitNote(word >> 22 << 25 | MARK | bits(word, 0, 22))
    }

    /// Whether it may be a note, and so is no hint.
    #[inline]
    pub fn is_marked(self) -> bool {
        self.0 & MARK == MARK
    }

    /// What it says to a reader in `generation`. That is nothing if it is no note of this bucket, or is more than 55 views
    /// or a million writes ahead of `near`, or far behind that. With a promise, it may be 7,000 writes ahead.
    pub fn decode(self, geometry: &Geometry, bucket: Bucket, generation: Generation, near: Rank) -> Note {
        let word = exchange(self.0 >> 25 << 22 | bits(self.0, 0, 22));
        let complete = |start, count, near: u64, behind| {
            let lowest = near.saturating_sub(behind);
            lowest.wrapping_add(bits((word >> start as u32).wrapping_sub(lowest), 0, count))
        };
        let promise = (bits(word, 32, 1) == 1).then_some(bits(word, 13, 7));
        let seq_bits = seq_bits(promise);
        let seq = if promise == Some(ONLY_PROMISE) { 0 } else { complete(0, seq_bits, near.seq, 1024) };
        let in_generation_around = |(around, behind): (Generation, u64)| {
            let generation = Generation(complete(26, 6, around.0, behind));
            let near_number = if generation == near.generation() { near.view.number } else { 0 };
            View { generation, number: complete(20, 6, near_number, 8) }
        };
        let fits = |&view: &View| {
            self.is_marked()
                && view.generation.0 <= generation.max(near.generation()).0 + GENERATIONS_AHEAD
                && check(geometry, bucket, bits(word, 0, 43), view, seq >> seq_bits) == word >> 43
        };
        let around = [(near.generation(), 0), (generation, 63 - GENERATIONS_AHEAD)];
        let Some(view) = around.into_iter().map(in_generation_around).find(fits) else {
            return Note::default();
        };
        if promise == Some(ONLY_PROMISE) {
            return Note { promised: view, ..Note::default() };
        }
        Note {
            rank: Rank { view, seq },
            initials: Initials { author: bits(word, 35, 8) as u8, is_empty: bits(word, 34, 1) == 1 },
            is_secured: bits(word, 33, 1) == 1,
            promised: promise.map_or(view, |promise| unpack_promise(view, promise)),
        }
    }

    /// What the notes of some replicas say, beside the slots that were `heard`.
    pub fn decode_all(
        geometry: &Geometry,
        bucket: Bucket,
        heard: &Heard,
        notes: impl IntoIterator<Item = (Replica, CommitNote)>,
    ) -> Notes {
        let decode = |note: CommitNote| {
            note.decode(geometry, bucket, heard.group.generation(), heard.top().unwrap_or_default())
        };
        notes.into_iter().map(|(replica, note)| (replica, decode(note))).collect()
    }
}

fn seq_bits(promise: Option<u64>) -> u32 {
    if promise.is_some() { 13 } else { 20 }
}

/// The rest of the seq is added, so that a note that has fallen behind in its view never passes for one that is ahead.
fn check(geometry: &Geometry, bucket: Bucket, fields: u64, view: View, rest_of_seq: u64) -> u64 {
    let hash = checksum_words(geometry.seed, [bucket.to_word(), view.generation.0, view.number, fields]);
    (hash % CHECK_LIMIT + rest_of_seq) % CHECK_LIMIT
}

fn exchange(word: u64) -> u64 {
    let difference = bits(word, 17, 5) ^ bits(word, 56, 5);
    word ^ (difference << 17 | difference << 56)
}

/// How far `promised` is ahead of `view`: `generations 3 | views 4`. Views count from the first of a later generation.
fn pack_promise(view: View, promised: View) -> Option<u64> {
    let generations = promised.generation.0 - view.generation.0;
    let views = promised.number - if generations == 0 { view.number } else { 0 };
    (generations < 8 && views < 16).then_some(generations << 4 | views)
}

fn unpack_promise(view: View, promise: u64) -> View {
    let (generations, views) = (promise >> 4, bits(promise, 0, 4));
    View {
        generation: Generation(view.generation.0 + generations),
        number: views + if generations == 0 { view.number } else { 0 },
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::geometry::PartitionId;
    use crate::{Extent, Head, LocationHint};

    const GEOMETRY: Geometry = Geometry {
        hash_key: [1, 2],
        seed: 3,
        partitions: 8,
        buckets_per_partition: 16,
        arrays: 8,
        segment_bytes: 1 << 20,
    };
    const BUCKET: Bucket = Bucket { partition: PartitionId(5), index: 9 };

    fn rank(generation: u64, number: u64, seq: u64) -> Rank {
        Rank { view: View { generation: Generation(generation), number }, seq }
    }

    fn secured(rank: Rank) -> Note {
        Note { rank, initials: Initials::of(255, true), is_secured: true, promised: rank.view }
    }

    #[test]
    fn a_note_keeps_any_promise_and_its_state_beside_one_that_is_near() {
        let near = rank(1000, 500, 1 << 40);
        let chosen = Note { is_secured: false, ..secured(Rank { seq: near.seq + 7000, ..near }) };
        for (generation, number, is_near) in
            [(1000, 501, true), (1000, 515, true), (1007, 15, true), (1000, 516, false), (1008, 0, false)]
        {
            let promised = rank(generation, number, 0).view;
            let bare = Note { promised, ..Note::default() };
            for note in [Note { promised, ..chosen }, bare] {
                let read = CommitNote::of(&GEOMETRY, BUCKET, note).decode(
                    &GEOMETRY,
                    BUCKET,
                    promised.generation,
                    near,
                );
                assert_eq!(read, if is_near { note } else { bare });
            }
        }
    }

    #[test]
    fn a_note_tells_its_rank_beside_one_that_is_near() {
        let near = rank(1000, 500, 1 << 40);
        for noted in [
            near,
            rank(1000, 555, near.seq + 1_000_000),
            rank(1000, 492, near.seq - 1),
            rank(1100, 2, near.seq),
        ] {
            let (note, generation) =
                (CommitNote::of(&GEOMETRY, BUCKET, secured(noted)), Generation(noted.generation().0 + 60));
            assert_eq!(note.decode(&GEOMETRY, BUCKET, generation, near), secured(noted));
            assert_eq!(
                note.decode(&GEOMETRY, Bucket { index: 8, ..BUCKET }, generation, near),
                Note::default()
            );
            assert_eq!(LocationHint(note.0).extent(noted), None);
        }
    }

    #[test]
    fn a_note_outlasts_any_number_of_generations() {
        let note = CommitNote::of(&GEOMETRY, BUCKET, secured(rank(3, 1, 8)));
        assert_eq!(
            note.decode(&GEOMETRY, BUCKET, Generation(1 << 20), rank(2, 0, 7)),
            secured(rank(3, 1, 8))
        );
    }

    #[test]
    fn the_hint_of_the_largest_record_is_no_note() {
        let extent = Extent { address: ((1 << 39) - 1) * 8, bytes: crate::head::RECORD_BYTES_MAX };
        let head = Head::Record { extent, external: true, expires: true }.to_word(&GEOMETRY, BUCKET);
        assert!(!CommitNote(LocationHint::to(head, rank(0, 0, !0)).0).is_marked());
    }

    #[test]
    fn a_note_of_the_other_layout_is_no_note() {
        for check in 0..1 << 24 {
            let note = CommitNote(check << 40 | 0xff << 17 | 5);
            assert_eq!(note.decode(&GEOMETRY, BUCKET, Generation(0), rank(0, 0, 5)), Note::default());
        }
    }

    /// Pools of this format may have such words where their notes are.
    #[test]
    fn the_bare_checksum_of_a_rank_is_no_note() {
        for seq in 0..1_000_000 {
            let word = checksum_words(GEOMETRY.seed, [BUCKET.to_word(), 0, 0, seq]);
            assert_eq!(
                CommitNote(word).decode(&GEOMETRY, BUCKET, Generation(0), rank(0, 0, seq)),
                Note::default()
            );
        }
    }
}
