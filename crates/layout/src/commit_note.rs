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
//! A note stays when its bucket moves on, and 64 views or generations later it may pass for a new one. So a word that could
//! be such a stale note says nothing, and nobody writes one.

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
/// How many times further ahead a seq may be in a view that is likely.
const LAPS_MAX: u64 = 256;
/// A stale note is known for one within so many times 64 views or generations, and in a bucket's first four million writes.
const STALE_TURNS_MAX: u64 = 16;
const STALE_LAPS_MAX: u64 = 4;
/// How many ranks the search for a bare checksum tries, and in how many views of each of how many generations.
const SEARCH_RANKS_MAX: u64 = 1 << 22;
const SEARCH_VIEWS_MAX: u64 = 16;
const SEARCH_GENERATIONS_MAX: u64 = 128;

/// It lies apart from the slot, in the word for a [`LocationHint`](crate::LocationHint).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitNote(pub u64);

impl CommitNote {
    /// A promise that is over 7 generations or 15 views ahead of the state takes that state's place.
    /// The rare note that would pass for a stale one does without its initials.
    pub fn of(geometry: &Geometry, bucket: Bucket, note: Note) -> CommitNote {
        let (mut word, view) = CommitNote::pack(geometry, bucket, note);
        if may_be_stale(geometry, bucket, word, view) {
            (word, _) = CommitNote::pack(geometry, bucket, Note { initials: Initials::default(), ..note });
        }
        let word = exchange(word);
        CommitNote(word >> 22 << 25 | MARK | bits(word, 0, 22))
    }

    /// The check with the fields, and the view that it covers.
    fn pack(geometry: &Geometry, bucket: Bucket, note: Note) -> (u64, View) {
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
        (check(geometry, bucket, fields, view, seq >> seq_bits) << 43 | fields, view)
    }

    /// Whether it may be a note, and so is no hint.
    #[inline]
    pub fn is_marked(self) -> bool {
        self.0 & MARK == MARK
    }

    /// What it says to a reader in `generation`. That is nothing if it is no note of this bucket, or is more than 55 views
    /// or a million writes ahead of `near`, or far behind that. With a promise, it may be 7,000 writes ahead.
    ///
    /// It may be 256 times as many writes ahead in the views that go on while one replica is out: that of `near` and the next
    /// two, and the first three of `generation`. Allowing that in all would let more noise through.
    pub fn decode(self, geometry: &Geometry, bucket: Bucket, generation: Generation, near: Rank) -> Note {
        let word = exchange(self.0 >> 25 << 22 | bits(self.0, 0, 22));
        if !self.is_marked()
            || word >> 43 >= CHECK_LIMIT
            || self == Self::bare_checksum(geometry, bucket, near)
        {
            return Note::default();
        }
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
        let rank_in = |view: View| {
            let is_soon_after = |first: View| (first..=first.next().next()).contains(&view);
            let is_likely = [near.view, generation.first_view()].into_iter().any(is_soon_after);
            let laps_max = if is_likely && promise != Some(ONLY_PROMISE) { LAPS_MAX } else { 1 };
            let laps = laps(geometry, bucket, word, view, seq >> seq_bits);
            let rank = Rank { view, seq: seq.wrapping_add(laps << seq_bits) };
            let fits = view.generation.0 <= generation.max(near.generation()).0 + GENERATIONS_AHEAD
                && laps < laps_max
                && (rank == near || !may_be_stale(geometry, bucket, word, view));
            fits.then_some(rank)
        };
        let around = [(near.generation(), 0), (generation, 63 - GENERATIONS_AHEAD)];
        let Some(Rank { view, seq }) = around.into_iter().map(in_generation_around).find_map(rank_in) else {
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

    /// Regions of this format may hold such words where their notes are. A few in a hundred million pass for one.
    pub fn bare_checksum(geometry: &Geometry, bucket: Bucket, Rank { view, seq }: Rank) -> CommitNote {
        CommitNote(checksum_words(geometry.seed, [bucket.to_word(), view.generation.0, view.number, seq]))
    }

    /// Whether it is that of a rank which the bucket may have had before `top`. In a long history it tries only the first
    /// ranks and the last.
    pub fn is_bare_checksum(self, geometry: &Geometry, bucket: Bucket, top: Rank) -> bool {
        let views_of = |generation| {
            let is_latest = generation == top.generation();
            let last = if is_latest { top.view.number } else { SEARCH_VIEWS_MAX };
            ends(last, SEARCH_VIEWS_MAX).map(move |number| View { generation, number })
        };
        let views = Vec::from_iter(
            ends(top.generation().0, SEARCH_GENERATIONS_MAX).map(Generation).flat_map(views_of),
        );
        ends(top.seq, SEARCH_RANKS_MAX / views.len() as u64).any(|seq| {
            views.iter().any(|&view| Self::bare_checksum(geometry, bucket, Rank { view, seq }) == self)
        })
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

/// What must be added to `rest_of_seq` for the check of `word` to hold in `view`.
fn laps(geometry: &Geometry, bucket: Bucket, word: u64, view: View, rest_of_seq: u64) -> u64 {
    ((word >> 43) + CHECK_LIMIT - check(geometry, bucket, bits(word, 0, 43), view, rest_of_seq)) % CHECK_LIMIT
}

/// Whether its check also holds in a view before `view` that has the same low bits.
fn may_be_stale(geometry: &Geometry, bucket: Bucket, word: u64, view: View) -> bool {
    let earlier = |own: u64| {
        ends(own >> 6, STALE_TURNS_MAX)
            .map(move |turn| turn << 6 | bits(own, 0, 6))
            .filter(move |&it| it < own)
    };
    let in_generation = |it| View { generation: Generation(it), number: bits(view.number, 0, 6) };
    let views = earlier(view.number).map(|number| View { number, ..view });
    let mut views = views.chain(earlier(view.generation.0).map(in_generation));
    views.any(|view| laps(geometry, bucket, word, view, 0) < STALE_LAPS_MAX)
}

/// The numbers up to `last`, or about `count` of them: the first and the last.
fn ends(last: u64, count: u64) -> impl Iterator<Item = u64> {
    let first = (count / 2).min(last);
    (0..first).chain(last.saturating_sub(count / 2).max(first)..=last)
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
    fn a_note_tells_its_rank_beside_a_replica_that_has_been_out_for_hours() {
        let near = rank(7, 500, 1 << 40);
        for (generation, number) in [(7, 500), (7, 502), (9, 0), (9, 2)] {
            let read = |seq| {
                let word = CommitNote::of(&GEOMETRY, BUCKET, secured(rank(generation, number, seq)));
                word.decode(&GEOMETRY, BUCKET, Generation(9), near).rank
            };
            for writes in [2_000_000, 250_000_000] {
                assert_eq!(read(near.seq + writes), rank(generation, number, near.seq + writes));
                assert_eq!(read(near.seq - writes), Rank::default());
            }
        }
    }

    #[test]
    fn each_bare_checksum_that_passes_for_a_note_is_found_out_and_no_note_is() {
        let (old, top) = (rank(2, 1, 700), rank(4, 0, 3000));
        let read = |bucket, near| {
            CommitNote::bare_checksum(&GEOMETRY, bucket, old).decode(&GEOMETRY, bucket, Generation(70), near)
        };
        let buckets = (0..).map(|index| Bucket { index, ..BUCKET });
        for bucket in buckets.filter(|&it| read(it, top) != Note::default()).take(5) {
            assert_eq!(read(bucket, old), Note::default());
            assert!(
                CommitNote::bare_checksum(&GEOMETRY, bucket, old).is_bare_checksum(&GEOMETRY, bucket, top)
            );
            assert!(
                !CommitNote::of(&GEOMETRY, bucket, secured(old)).is_bare_checksum(&GEOMETRY, bucket, top)
            );
        }
    }

    #[test]
    fn a_stale_note_never_passes_for_a_new_one_nor_a_new_one_for_stale() {
        let stale = secured(rank(3, 1, 8));
        for (near, new) in [
            (rank(3, 20, 30), rank(3, 65, 90)),
            (rank(5, 0, 9), rank(67, 1, 10)),
            (rank(643, 0, 9), rank(643, 1, 10)),
        ] {
            for bucket in (0..1_000_000).map(|index| Bucket { index, ..BUCKET }) {
                let read = |note| {
                    CommitNote::of(&GEOMETRY, bucket, note)
                        .decode(&GEOMETRY, bucket, new.generation(), near)
                        .rank
                };
                assert!(read(stale) < near, "beside {near} it reads as {}", read(stale));
                assert_eq!(read(secured(new)), new);
            }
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
