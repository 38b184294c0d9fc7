//! Words, fields and checksums.

pub fn words(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word))
}

/// The little-endian number in up to eight bytes.
pub fn number(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |sum, &byte| sum << 8 | u64::from(byte))
}

/// The `count` bits of `word` that begin at bit `start`.
pub fn bits(word: u64, start: u32, count: u32) -> u64 {
    (word >> start) & ((1 << count) - 1)
}

pub fn checksum(seed: u64, bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot_with_seed(seed, bytes)
}

pub fn checksum_words<const N: usize>(seed: u64, words: [u64; N]) -> u64 {
    checksum(seed, words.map(u64::to_le_bytes).as_flattened())
}

/// 48 bits of checksum, and below them the XOR of the positions of all bits that are set.
pub fn locating_checksum(seed: u64, bytes: &[u8]) -> u64 {
    let (mut columns, mut rows) = (0, 0);
    for (index, word) in (0..).zip(words(bytes)) {
        columns ^= word;
        rows ^= index * u64::from(word.count_ones() % 2);
    }
    let locator = (0..64).filter(|bit| columns >> bit & 1 == 1).fold(rows << 6, |sum, bit| sum ^ bit);
    checksum(seed, bytes) << 16 | bits(locator, 0, 16)
}

/// What a word says that has three copies of 21 bits.
pub fn majority(word: u64) -> u64 {
    let [a, b, c] = [0, 21, 42].map(|start| bits(word, start, 21));
    a & b | b & c | a & c
}
