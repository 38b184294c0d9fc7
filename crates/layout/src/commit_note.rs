//! The word that says which state of a bucket was last answered from while a replica lacked it.
//!
//! ```text
//! check 24 | generation 6 | view 6 | seq, bits 17 to 19 | mark 8 | seq 17
//! ```
//!
//! It has only the low bits of a rank, and the check covers all of it. So it is read beside a rank that is near.

use protocol::{Generation, Heard, Notes, Rank, Replica, View};

use crate::bits::{bits, checksum_words};
use crate::geometry::{Bucket, Geometry};

/// A [`LocationHint`](crate::LocationHint) has a record's size class here, and no record is so large.
const MARK: u64 = 0xff << 17;

/// Says that one state of one bucket is committed, and [secured](protocol::witness) on two boxes. That stays true for ever.
/// It lies apart from the slot, in the word for a [`LocationHint`](crate::LocationHint), and is [evidence](protocol::evidence).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitNote(pub u64);

impl CommitNote {
    pub fn of(geometry: &Geometry, bucket: Bucket, Rank { view, seq }: Rank) -> CommitNote {
        let check = checksum_words(geometry.seed, [bucket.to_word(), view.generation.0, view.number, seq]);
        let view_bits = bits(view.generation.0, 0, 6) << 6 | bits(view.number, 0, 6);
        CommitNote(check << 40 | view_bits << 28 | bits(seq, 17, 3) << 25 | MARK | bits(seq, 0, 17))
    }

    /// Whether it may be a note, and so is no hint.
    #[inline]
    pub fn is_marked(self) -> bool {
        self.0 & MARK == MARK
    }

    /// The rank that it names, for a reader in `generation`. `None` if it is no note of this bucket, or is more than 55 views
    /// or a million writes ahead of `near`, or far behind that.
    pub fn rank(
        self,
        geometry: &Geometry,
        bucket: Bucket,
        generation: Generation,
        near: Rank,
    ) -> Option<Rank> {
        let complete = |low: u64, count, near: u64, behind| {
            let lowest = near.saturating_sub(behind);
            lowest.wrapping_add(bits(low.wrapping_sub(lowest), 0, count))
        };
        let seq = complete(bits(self.0, 25, 3) << 17 | bits(self.0, 0, 17), 20, near.seq, 1024);
        let in_generation_around = |(around, behind): (Generation, u64)| {
            let generation = Generation(complete(bits(self.0, 34, 6), 6, around.0, behind));
            let near_number = if generation == near.generation() { near.view.number } else { 0 };
            Rank { view: View { generation, number: complete(bits(self.0, 28, 6), 6, near_number, 8) }, seq }
        };
        let mut ranks = [(near.generation(), 0), (generation, 60)].into_iter().map(in_generation_around);
        ranks.find(|&rank| CommitNote::of(geometry, bucket, rank) == self)
    }

    /// What the notes of some replicas say, beside the slots that were `heard`.
    pub fn decode_all(
        geometry: &Geometry,
        bucket: Bucket,
        heard: &Heard,
        notes: impl IntoIterator<Item = (Replica, CommitNote)>,
    ) -> Notes {
        let (generation, top) = (heard.group.generation(), heard.top().unwrap_or_default());
        notes
            .into_iter()
            .map(|(replica, note)| (replica, note.rank(geometry, bucket, generation, top)))
            .collect()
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
                (CommitNote::of(&GEOMETRY, BUCKET, noted), Generation(noted.generation().0 + 60));
            assert_eq!(note.rank(&GEOMETRY, BUCKET, generation, near), Some(noted));
            assert_eq!(note.rank(&GEOMETRY, Bucket { index: 8, ..BUCKET }, generation, near), None);
            assert_eq!(LocationHint(note.0).extent(noted), None);
        }
    }

    #[test]
    fn a_note_outlasts_any_number_of_generations() {
        let note = CommitNote::of(&GEOMETRY, BUCKET, rank(3, 1, 8));
        assert_eq!(note.rank(&GEOMETRY, BUCKET, Generation(1 << 20), rank(2, 0, 7)), Some(rank(3, 1, 8)));
    }

    #[test]
    fn the_hint_of_the_largest_record_is_no_note() {
        let extent = Extent { address: ((1 << 39) - 1) * 8, bytes: crate::head::RECORD_BYTES_MAX };
        let head = Head::Record { extent, external: true, expires: true }.to_word(&GEOMETRY, BUCKET);
        assert!(!CommitNote(LocationHint::to(head, rank(0, 0, !0)).0).is_marked());
    }

    /// Pools of this format may have such words where their notes are.
    #[test]
    fn the_bare_checksum_of_a_rank_is_no_note() {
        for seq in 0..1_000_000 {
            let word = checksum_words(GEOMETRY.seed, [BUCKET.to_word(), 0, 0, seq]);
            assert_eq!(CommitNote(word).rank(&GEOMETRY, BUCKET, Generation(0), rank(0, 0, seq)), None);
        }
    }
}
