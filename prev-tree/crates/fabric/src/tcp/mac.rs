//! The message authentication code that follows every frame on a socket, refusals included.
//!
//! ```text
//! frame | tag [16]        tag = AES-128-GMAC(key, nonce = number of the frame, frame)
//! ```
//!
//! The handshake gives each direction of each connection a key of its own, and frames are numbered from
//! zero. So a frame that is forged, changed, repeated, reordered, sent back or taken from another connection
//! fails its check, and so does the one after a dropped frame. Frames are not encrypted: TLS does that.
//! `journal/link-authentication.md` has the cost, and the alternatives.

use std::io;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;

/// The size of the tag that follows each frame.
pub const TAG_BYTES: usize = 16;

pub(super) type Key = [u8; 16];

/// One direction of a connection.
struct Direction {
    key: LessSafeKey,
    /// At a billion frames a second this lasts for 584 years.
    frames: u64,
}

impl Direction {
    fn new(key: &Key) -> Direction {
        let key = UnboundKey::new(&AES_128_GCM, key).expect("the key has the right length");
        Direction { key: LessSafeKey::new(key), frames: 0 }
    }

    /// GMAC is GCM with nothing to encrypt.
    fn next_tag(&mut self, frame: &[u8]) -> [u8; TAG_BYTES] {
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&self.frames.to_le_bytes());
        self.frames += 1;
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(frame), &mut []);
        tag.expect("a frame is within GCM's limits").as_ref().try_into().expect("a whole tag")
    }
}

/// Signs what one end of a connection sends. Frames must be sent in the order in which they were signed.
pub struct Signer(Direction);

impl Signer {
    pub(super) fn new(key: &Key) -> Signer {
        Signer(Direction::new(key))
    }

    /// Appends the tag of the frame that is at `buffer[start..]`.
    pub fn sign(&mut self, buffer: &mut Vec<u8>, start: usize) {
        let tag = self.0.next_tag(&buffer[start..]);
        buffer.extend_from_slice(&tag);
    }
}

/// Checks what one end of a connection receives.
pub struct Verifier(Direction);

impl Verifier {
    pub(super) fn new(key: &Key) -> Verifier {
        Verifier(Direction::new(key))
    }

    /// The frame without its tag, if it is the next one that the peer signed. After an error the caller
    /// must close the connection.
    pub fn verify(&mut self, mut signed: Bytes) -> io::Result<Bytes> {
        let forged = || io::Error::new(io::ErrorKind::InvalidData, "a frame was damaged or forged");
        let (frame, tag) = signed.split_last_chunk::<TAG_BYTES>().ok_or_else(forged)?;
        let expected = self.0.next_tag(frame);
        aws_lc_rs::constant_time::verify_slices_are_equal(&expected, tag).map_err(|_| forged())?;
        signed.truncate(signed.len() - TAG_BYTES);
        Ok(signed)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

        #[test]
        fn a_frame_is_accepted_only_if_no_bit_has_flipped(
            key: Key,
            frame: Vec<u8>,
            flipped_bit in prop::option::weighted(0.8, any::<usize>()),
        ) {
            let mut signed = frame.clone();
            Signer::new(&key).sign(&mut signed, 0);
            if let Some(bit) = flipped_bit.map(|bit| bit % (signed.len() * 8)) {
                signed[bit / 8] ^= 1 << (bit % 8);
            }
            let accepted = Verifier::new(&key).verify(signed.into()).ok();
            prop_assert_eq!(accepted, flipped_bit.is_none().then(|| Bytes::from(frame)));
        }
    }
}
