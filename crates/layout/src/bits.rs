//! Words, bit fields, checksums and size classes.

use protocol::{Generation, Rank, View};

/// The little-endian words of `bytes`.
pub fn words(bytes: &[u8]) -> impl ExactSizeIterator<Item = u64> {
    bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word))
}

/// The `count` bits of `word` that begin at bit `start`.
pub const fn bits(word: u64, start: u32, count: u32) -> u64 {
    (word >> start) & ((1 << count) - 1)
}

/// Finds damage, and nothing else: a client can choose bytes whose checksums are equal.
#[inline]
pub fn checksum(seed: u64, bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot_with_seed(seed, bytes)
}

#[inline]
pub fn checksum_words<const N: usize>(seed: u64, words: [u64; N]) -> u64 {
    checksum(seed, words.map(u64::to_le_bytes).as_flattened())
}

/// Sizes rise by 8 bytes up to 256, and then by 16 steps to each doubling.
pub fn size_class(bytes: u32) -> u64 {
    let units = u64::from(bytes.div_ceil(8));
    let shift = (u64::BITS - units.leading_zeros()).saturating_sub(5);
    u64::from(shift) * 16 + units.div_ceil(1 << shift)
}

pub fn class_bytes(class: u64) -> u32 {
    let shift = (class / 16).saturating_sub(1);
    (((class - shift * 16) << shift) * 8).min(1 << 30) as u32
}

/// Ways to fit a rank into part of a word. Each has the widths of the generation, the view's number and the seq,
/// which add up alike. The index of the first way that fits goes above them. `N` is a power of two.
pub struct RankPacking<const N: usize>(pub [[u32; 3]; N]);

impl<const N: usize> RankPacking<N> {
    #[inline]
    pub fn pack(&self, Rank { view, seq }: Rank) -> Option<u64> {
        (0..).zip(self.0).find_map(|(way, [generation_bits, number_bits, seq_bits]): (u64, _)| {
            let fits = view.generation.0 >> generation_bits == 0
                && view.number >> number_bits == 0
                && seq >> seq_bits == 0;
            fits.then(|| {
                ((way << generation_bits | view.generation.0) << number_bits | view.number) << seq_bits | seq
            })
        })
    }

    #[inline]
    pub fn unpack(&self, packed: u64) -> Rank {
        let width: u32 = self.0[0].iter().sum();
        let [generation_bits, number_bits, seq_bits] = self.0[(packed >> width) as usize % N];
        let generation = Generation(bits(packed, seq_bits + number_bits, generation_bits));
        let view = View { generation, number: bits(packed, seq_bits, number_bits) };
        Rank { view, seq: bits(packed, 0, seq_bits) }
    }
}

/// A word with three copies of 21 bits, so that [`majority`] sees through damage to any one.
pub fn thrice(once: u64) -> u64 {
    once * (1 << 42 | 1 << 21 | 1)
}

pub fn majority(word: u64) -> u64 {
    let [a, b, c] = [0, 21, 42].map(|start| bits(word, start, 21));
    a & b | b & c | a & c
}

pub(crate) const LOCATOR_BITS: u32 = 16;
/// For each bit of a position in a word, from the highest: the positions that have it.
const COLUMNS: [u64; 6] = [
    0xffff_ffff_0000_0000,
    0xffff_0000_ffff_0000,
    0xff00_ff00_ff00_ff00,
    0xf0f0_f0f0_f0f0_f0f0,
    0xcccc_cccc_cccc_cccc,
    0xaaaa_aaaa_aaaa_aaaa,
];

/// A checksum of whole words: `hash 48 | locator 16`. The locator is the XOR of the positions of all bits that are set.
#[inline]
pub(crate) fn locating_checksum(seed: u64, bytes: &[u8]) -> u64 {
    checksum(seed, bytes) << LOCATOR_BITS | u64::from(locator(bytes))
}

#[inline]
fn locator(bytes: &[u8]) -> u16 {
    let parity = |word: u64| u64::from(word.count_ones() & 1);
    let fold = |(all, rows), (index, word)| (all ^ word, rows ^ (index * parity(word)));
    let (all, rows) = (0..).zip(words(bytes)).fold((0, 0), fold);
    COLUMNS.iter().fold(rows, |sum, column| sum << 1 | parity(all & column)) as u16
}
