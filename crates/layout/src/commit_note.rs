//! The three words that hold one copy of a [`Note`]. A word of zeros says nothing.
//!
//! ```text
//! height   check 28 | secured | has no state | promise 7 | generation 6 | view 7 | seq 14
//! choice   check 20 | id 32 | generation 2 | view 2 | seq 8
//! seq      the secured seq, enciphered by its bucket
//! ```
//!
//! The first two have only the low bits of a rank, and their checks cover all of it. So they are read beside a rank that
//! is near, and say nothing beside any other. The third is read beside any. Damage to it gives a random number, which is
//! nearly never a seq that the bucket can have reached.

use protocol::{Attestation, Choice, Generation, Height, Note, Rank, StateId, View};

use crate::bits::{bits, checksum_words, words};
use crate::geometry::{Bucket, Geometry};

/// How many generations a note may be ahead of its reader's map.
const GENERATIONS_AHEAD: u64 = 3;
const VIEWS_BEHIND: u64 = 16;
const VIEWS_AHEAD: u64 = 127 - VIEWS_BEHIND;
const SEQS_BEHIND: u64 = 1 << 13;
/// A promise keeps no state that is further behind, for the word might then go out of sight while the promise still counts.
const SEQS_BEHIND_PROMISE: u64 = 1 << 10;
/// How far a choice is looked for, whose height has not landed.
const CHOICES_AHEAD: u64 = 3;
/// A bucket that takes a state every 30 µs gets this far ahead of a replica in three months.
const SEQS_AHEAD: u64 = 1 << 38;

/// One copy. It lies apart from its bucket's slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommitNote(pub [u64; 3]);

/// What keys the words of one bucket.
#[derive(Clone, Copy)]
struct Key(u64);

impl CommitNote {
    pub fn from_bytes(bytes: &[u8]) -> CommitNote {
        let mut words = words(bytes);
        CommitNote(std::array::from_fn(|_| words.next().unwrap_or(0)))
    }

    pub fn to_bytes(self) -> Vec<u8> {
        self.0.map(u64::to_le_bytes).concat()
    }

    /// For a bucket whose latest state is `near`. A promise that is far from the height's state takes that state's place.
    pub fn of(geometry: &Geometry, bucket: Bucket, note: Note, near: Rank) -> CommitNote {
        let key = Key::of(geometry, bucket);
        let height = if note.height == Height::default() { 0 } else { key.height_word(note.height, near) };
        let choice = if note.choice.id.is_known() { key.choice_word(note.choice) } else { 0 };
        CommitNote([
            height,
            choice,
            if note.secured_seq == 0 { 0 } else { key.encipher(note.secured_seq, [0, 1, 2]) },
        ])
    }

    /// What it says to a reader in `generation`, who has heard a state at `near`.
    pub fn decode(self, geometry: &Geometry, bucket: Bucket, generation: Generation, near: Rank) -> Note {
        if self == CommitNote::default() {
            return Note::default();
        }
        let (key, [height, choice, seq]) = (Key::of(geometry, bucket), self.0);
        let height = key.height(height, generation, near).unwrap_or_default();
        let seq = Some(seq).filter(|&word| word != 0).map(|word| key.encipher(word, [2, 1, 0]));
        Note {
            height,
            choice: key.choice(choice, height.rank, generation, near).unwrap_or_default(),
            secured_seq: seq.filter(|seq| seq.saturating_sub(near.seq) <= SEQS_AHEAD).unwrap_or(0),
        }
    }
}

impl Geometry {
    /// The word in scratch that is this bucket's `attestation`. It is only compared, and any other word says nothing.
    #[inline]
    pub fn attestation_word(&self, bucket: Bucket, attestation: Attestation) -> u64 {
        let [generation, view, seq, floor] = attestation.words();
        checksum_words(self.seed, [bucket.to_word(), generation, view, seq, floor]).max(1)
    }
}

impl Key {
    fn of(geometry: &Geometry, bucket: Bucket) -> Key {
        Key(checksum_words(geometry.seed, [bucket.to_word()]))
    }

    /// The `fields`, which have `width` bits, under a check of them and of `rank`.
    fn checked(self, fields: u64, width: u32, Rank { view, seq }: Rank) -> u64 {
        checksum_words(self.0, [fields, width.into(), view.generation.0, view.number, seq]) << width | fields
    }

    fn height_word(self, Height { rank, is_secured, promised }: Height, near: Rank) -> u64 {
        let stays_in_sight = near.seq.saturating_sub(rank.seq) <= SEQS_BEHIND_PROMISE
            && (rank.generation() == promised.generation || rank.view.number <= VIEWS_AHEAD);
        let (rank, flags) = match pack_promise(rank.view, promised) {
            Some(promise) if promise == 0 || (stays_in_sight && rank != Rank::default()) => {
                (rank, u64::from(is_secured) << 8 | promise)
            }
            _ => (Rank { view: promised, seq: 0 }, 1 << 7),
        };
        self.checked(flags << 27 | low_bits(rank, [6, 7, 14]), 36, rank)
    }

    fn height(self, word: u64, generation: Generation, near: Rank) -> Option<Height> {
        let complete = |start: u32, count, lowest: u64| {
            lowest.wrapping_add(bits((word >> start).wrapping_sub(lowest), 0, count))
        };
        let has_state = bits(word, 34, 1) == 0;
        let seq = if has_state { complete(0, 14, near.seq.saturating_sub(SEQS_BEHIND)) } else { 0 };
        let rank_from = |lowest: u64| {
            let generation = Generation(complete(21, 6, lowest));
            let near_number = if generation == near.generation() { near.view.number } else { 0 };
            Rank {
                view: View { generation, number: complete(14, 7, near_number.saturating_sub(VIEWS_BEHIND)) },
                seq,
            }
        };
        let last = generation.max(near.generation()).0 + GENERATIONS_AHEAD;
        let mut ranks = [near.generation().0, last.saturating_sub(63)].into_iter().map(rank_from);
        let rank =
            ranks.find(|&it| it.generation().0 <= last && self.checked(bits(word, 0, 36), 36, it) == word)?;
        Some(Height {
            rank: if has_state { rank } else { Rank::default() },
            is_secured: bits(word, 35, 1) == 1,
            promised: unpack_promise(rank.view, bits(word, 27, 7)),
        })
    }

    fn choice_word(self, Choice { rank, id }: Choice) -> u64 {
        self.checked(u64::from(id.0) << 12 | low_bits(rank, [2, 2, 8]), 44, rank)
    }

    /// It is nearly always of the `height`'s rank. Otherwise one of the two has landed first.
    fn choice(self, word: u64, height: Rank, generation: Generation, near: Rank) -> Option<Choice> {
        let id = Some(StateId(bits(word, 12, 32) as u32)).filter(|id| id.is_known())?;
        let firsts = [near.view, generation.first_view().max(near.view)];
        let views = firsts.into_iter().flat_map(|first| [first, first.next(), first.next().next()]);
        let ahead =
            views.flat_map(|view| (near.seq..=near.seq + CHOICES_AHEAD).map(move |seq| Rank { view, seq }));
        let ranks =
            [height].into_iter().chain(ahead).filter(|&it| low_bits(it, [2, 2, 8]) == bits(word, 0, 12));
        ranks.map(|rank| Choice { rank, id }).find(|&choice| self.choice_word(choice) == word)
    }

    /// A Feistel network, so the same `rounds` in the other order undo it.
    fn encipher(self, word: u64, rounds: [u64; 3]) -> u64 {
        let round = |word: u64, round| {
            (word ^ checksum_words(self.0, [round, bits(word, 0, 32)]) << 32).rotate_left(32)
        };
        rounds.into_iter().fold(word, round).rotate_left(32)
    }
}

fn low_bits(Rank { view, seq }: Rank, [generation_bits, number_bits, seq_bits]: [u32; 3]) -> u64 {
    let view = bits(view.generation.0, 0, generation_bits) << number_bits | bits(view.number, 0, number_bits);
    view << seq_bits | bits(seq, 0, seq_bits)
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
        let height = Height { rank, is_secured: true, promised: rank.view };
        Note { height, choice: Choice { rank, id: StateId(u32::MAX) }, secured_seq: rank.seq }
    }

    /// As its writer leaves it, and as a reader finds it who has heard `near`.
    fn read(bucket: Bucket, note: Note, generation: u64, near: Rank) -> Note {
        CommitNote::of(&GEOMETRY, bucket, note, note.height.rank).decode(
            &GEOMETRY,
            bucket,
            Generation(generation),
            near,
        )
    }

    #[test]
    fn a_note_keeps_any_promise_and_its_state_beside_one_that_is_near() {
        let near = rank(1000, 50, 1 << 40);
        let note = secured(Rank { seq: near.seq + 7000, ..near });
        for (generation, number, is_near) in
            [(1000, 51, true), (1000, 65, true), (1007, 15, true), (1000, 66, false), (1008, 0, false)]
        {
            let promised = rank(generation, number, 0).view;
            let bare = Height { promised, ..Height::default() };
            for height in [Height { promised, ..note.height }, bare] {
                let found = read(BUCKET, Note { height, ..note }, generation, near);
                assert_eq!(found.height, if is_near { height } else { bare });
                assert_eq!(found.secured_seq, note.secured_seq);
            }
        }
    }

    #[test]
    fn a_promise_stays_in_sight_while_its_bucket_goes_on_in_an_earlier_view() {
        let promised = rank(8, 2, 0).view;
        for (old, base) in
            [(rank(8, 0, 100), rank(8, 0, 100 + SEQS_BEHIND)), (rank(7, 500, 9), rank(7, 500, 9))]
        {
            let note = Note { height: Height { promised, ..secured(old).height }, ..secured(old) };
            let words = CommitNote::of(&GEOMETRY, BUCKET, note, base);
            let found = words.decode(&GEOMETRY, BUCKET, Generation(8), rank(8, 0, base.seq + 1));
            assert_eq!(found.height.promised, promised);
        }
    }

    #[test]
    fn a_note_tells_its_state_beside_one_that_is_near_and_nothing_in_another_bucket() {
        let near = rank(1000, 500, 1 << 40);
        for noted in
            [near, rank(1000, 555, near.seq + 8000), rank(1000, 492, near.seq - 1), rank(1100, 2, near.seq)]
        {
            let generation = noted.generation().0 + 60;
            assert_eq!(read(BUCKET, secured(noted), generation, near), secured(noted));
            let words = CommitNote::of(&GEOMETRY, BUCKET, secured(noted), noted);
            let elsewhere =
                words.decode(&GEOMETRY, Bucket { index: 8, ..BUCKET }, Generation(generation), near);
            assert_eq!(elsewhere, Note::default());
        }
    }

    #[test]
    fn a_note_tells_its_seq_beside_a_replica_that_has_been_out_for_months() {
        let near = rank(7, 500, 1 << 40);
        for (generation, number) in [(7, 500), (7, 502), (7, 90_000), (9, 0), (9, 2), (5000, 700)] {
            for writes in [1, 2_000_000, 250_000_000, 200_000_000_000] {
                let note = secured(rank(generation, number, near.seq + writes));
                assert_eq!(read(BUCKET, note, 9000, near).secured_seq, near.seq + writes);
            }
        }
    }

    #[test]
    fn a_choice_shows_before_its_height_has_landed() {
        let near = rank(7, 500, 1 << 40);
        for chosen in [near, rank(7, 500, near.seq + 3), rank(7, 502, near.seq + 1), rank(9, 1, near.seq + 1)]
        {
            let note = Note { choice: secured(chosen).choice, ..secured(rank(2, 0, 5)) };
            assert_eq!(read(BUCKET, note, 9, near).choice, note.choice);
        }
    }

    #[test]
    fn a_stale_note_never_passes_for_a_new_one_nor_a_new_one_for_stale() {
        let stale = secured(rank(3, 1, 8));
        for (near, new) in [
            (rank(3, 20, 30), rank(3, 129, 90)),
            (rank(3, 1, 8 + (1 << 14)), rank(3, 1, 9 + (1 << 14))),
            (rank(5, 0, 9), rank(67, 1, 10)),
            (rank(643, 0, 9), rank(643, 1, 10)),
        ] {
            for bucket in (0..100_000).map(|index| Bucket { index, ..BUCKET }) {
                let found = read(bucket, stale, new.generation().0, near);
                assert!(
                    found.height.rank.max(found.choice.rank) < near,
                    "beside {near} it reads as {found:?}"
                );
                assert_eq!(read(bucket, secured(new), new.generation().0, near), secured(new));
            }
        }
    }

    #[test]
    fn a_note_outlasts_any_number_of_generations() {
        assert_eq!(read(BUCKET, secured(rank(3, 1, 8)), 1 << 20, rank(2, 0, 7)), secured(rank(3, 1, 8)));
    }

    #[test]
    fn a_word_with_a_flipped_bit_says_nothing() {
        let near = rank(3, 1, 8);
        for bucket in (0..300).map(|index| Bucket { index, ..BUCKET }) {
            for (note, bit) in
                [Note::default(), secured(near)].into_iter().flat_map(|it| (0..192).map(move |bit| (it, bit)))
            {
                let mut words = CommitNote::of(&GEOMETRY, bucket, note, near);
                words.0[bit / 64] ^= 1 << (bit % 64);
                let left = [
                    Note { height: Height::default(), ..note },
                    Note { choice: Choice::default(), ..note },
                    Note { secured_seq: 0, ..note },
                ];
                assert_eq!(words.decode(&GEOMETRY, bucket, near.generation(), near), left[bit / 64]);
            }
        }
    }
}
