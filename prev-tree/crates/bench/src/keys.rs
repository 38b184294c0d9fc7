//! How long keys are, and the hash that scatters them.

/// A bijection that scatters bits (SplitMix64's).
pub fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

/// The length that tells `keys` keys apart.
pub fn key_bytes_min(keys: u64) -> usize {
    (keys - 1).max(1).ilog2() as usize / 6 + 1
}

/// A key's length, between the workload's bounds.
pub fn key_bytes((least, most): (usize, usize), key: u64) -> usize {
    least + (((mix(key) >> 32) * (most - least + 1) as u64) >> 32) as usize
}
