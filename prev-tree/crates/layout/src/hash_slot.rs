//! Redis Cluster's division of keys into 16,384 **hash slots**. Each partition is a run of them, so a client that
//! routes by hash slot also routes by boxes. They have nothing to do with the slots on a box.

use crc::{CRC_16_XMODEM, Crc, Table};

static CRC: Crc<u16, Table<16>> = Crc::<u16, Table<16>>::new(&CRC_16_XMODEM);

/// The part of a key that chooses its bucket: what is between the first `{` and the next `}`, if that is
/// not empty, and otherwise the whole key. This is Redis Cluster's rule.
pub fn tag(key: &[u8]) -> &[u8] {
    let Some(open) = key.iter().position(|&byte| byte == b'{') else { return key };
    match key[open + 1..].iter().position(|&byte| byte == b'}') {
        Some(length) if length > 0 => &key[open + 1..][..length],
        _ => key,
    }
}

/// Whether the key is more than its [`tag`].
#[inline]
pub fn has_tag(key: &[u8]) -> bool {
    tag(key).len() < key.len()
}

/// A number below [`HashSlot::COUNT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HashSlot(pub u16);

impl HashSlot {
    pub const COUNT: usize = 16_384;

    #[inline]
    pub fn of(key: &[u8]) -> HashSlot {
        HashSlot::of_tag(tag(key))
    }

    #[inline]
    pub(crate) fn of_tag(tag: &[u8]) -> HashSlot {
        HashSlot(CRC.checksum(tag) % HashSlot::COUNT as u16)
    }

    /// The two bytes that put a tag in this slot if they follow `start`.
    pub fn steer(self, start: &[u8]) -> [u8; 2] {
        // The checksum adds them to its register, and shifts that sixteen times. This shifts it back.
        let shift_back =
            |crc: u16, _| if crc & 1 == 1 { (crc ^ CRC_16_XMODEM.poly) >> 1 | 1 << 15 } else { crc >> 1 };
        ((0..16).fold(self.0, shift_back) ^ CRC.checksum(start)).to_be_bytes()
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }

    /// Which of `runs` equal runs of hash slots this one is in.
    #[inline]
    pub fn run(self, runs: usize) -> usize {
        self.index() * runs / HashSlot::COUNT
    }
}

#[test]
fn keys_have_the_hash_slots_that_redis_gives_them() {
    assert_eq!(HashSlot::of(b"123456789"), HashSlot(0x31c3));
    assert_eq!(HashSlot::of(b"somekey"), HashSlot(11058));
    assert_eq!(HashSlot::of(b"foo{hash_tag}"), HashSlot(2515));
}
