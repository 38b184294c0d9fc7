//! A handshake with an attacker in the middle, for the tests and for the fuzzer in `fuzz/`.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::task::{Context, Waker};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::handshake::{Credentials, Failure, Role, Welcome};
use crate::pool_file::PoolFile;
use crate::wire::{BootId, Greeting};

const ADDRESS: &str = "box1.example:7100";
const WELCOME: Welcome = Welcome {
    by_rdma: false,
    greeting: Greeting {
        boot: BootId(7),
        region_bytes: 1 << 30,
        scratch_bytes: 1 << 20,
        bulk_bytes: 0,
        lease_slots: 64,
        on_disk: false,
    },
    window: 2,
};
/// What each end sends in a whole handshake.
const SERVER_BYTES: usize = 43 + 1 + ADDRESS.len() + 32;
const BOX_BYTES: usize = 43 + 72;
const PIPE_BYTES: usize = 1024;
/// More than a handshake needs. An end that still waits then would wait until its time limit.
const POLLS: usize = 16;

/// Passes bytes on, XORed with `mask`. What is left of `mask` after `length` bytes is sent as it is.
async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mask: &[u8],
    length: usize,
) {
    for index in 0..length {
        let Ok(byte) = from.read_u8().await else { return };
        let _ = to.write_u8(byte ^ mask.get(index).unwrap_or(&0)).await;
    }
    let _ = to.write_all(mask.get(length..).unwrap_or_default()).await;
}

/// Runs a handshake in which the bytes of each direction are XORed with a mask. That lets the attacker send
/// any bytes at all, and makes it easy to send nearly the right ones.
///
/// Panics unless each end succeeds exactly when all that it had to check came unchanged.
pub fn tamper_with_handshake(to_box: &[u8], to_server: &[u8]) {
    let credentials = Credentials::new(&PoolFile::generate(Vec::new()));
    let (mut server_end, near) = tokio::io::duplex(PIPE_BYTES);
    let (mut box_end, far) = tokio::io::duplex(PIPE_BYTES);
    let (from_server, back_to_server) = tokio::io::split(near);
    let (from_box, on_to_box) = tokio::io::split(far);

    let server_got = RefCell::new(None);
    let box_got = RefCell::new(None);
    let box_was_asked = Cell::new(false);
    let server = async {
        let handshake = credentials.exchange_hellos(&mut server_end, Role::Server).await?;
        server_got.replace(Some(handshake.finish_as_server(&mut server_end, ADDRESS).await?));
        Ok::<_, Failure>(())
    };
    let the_box = async {
        let answers_to = |address: &str| {
            assert_eq!(address, ADDRESS);
            box_was_asked.set(true);
            true
        };
        let handshake = credentials.exchange_hellos(&mut box_end, Role::Box).await?;
        box_got.replace(Some(handshake.finish_as_box(&mut box_end, WELCOME, answers_to).await?));
        Ok::<_, Failure>(())
    };
    let mut all = pin!(async {
        let there = carry(from_server, on_to_box, to_box, SERVER_BYTES);
        let back = carry(from_box, back_to_server, to_server, BOX_BYTES);
        tokio::join!(server, the_box, there, back)
    });
    let mut context = Context::from_waker(Waker::noop());
    let _ = (0..POLLS).any(|_| all.as_mut().poll(&mut context).is_ready());

    let unchanged = |mask: &[u8], length: usize| mask.iter().take(length).all(|&byte| byte == 0);
    // The box is done before its answer travels, so of its own bytes only the hello matters to it.
    let box_should_succeed = unchanged(to_box, SERVER_BYTES) && unchanged(to_server, 43);
    let server_should_succeed = box_should_succeed && unchanged(to_server, BOX_BYTES);
    assert_eq!(box_was_asked.get(), box_should_succeed);
    assert_eq!(box_got.borrow().is_some(), box_should_succeed);
    assert_eq!(server_got.borrow().is_some(), server_should_succeed);

    if let (Some((welcome, mut signer, mut own_verifier)), Some((_, mut verifier))) =
        (server_got.take(), box_got.take())
    {
        assert_eq!(welcome, WELCOME);
        let mut frame = b"a frame".to_vec();
        signer.sign(&mut frame, 0);
        assert!(own_verifier.verify(frame.clone().into()).is_err(), "a frame was sent back to its sender");
        assert!(verifier.verify(frame.clone().into()).is_ok());
        assert!(verifier.verify(frame.into()).is_err(), "a frame was repeated");
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Leaves the first bytes alone, so that the later checks are reached too.
    fn mask() -> impl Strategy<Value = Vec<u8>> {
        let noise = prop_oneof![vec(any::<u8>(), 0..2), vec(any::<u8>(), 0..400)];
        (0..2 * BOX_BYTES, noise).prop_map(|(unchanged, noise)| [vec![0; unchanged], noise].concat())
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..ProptestConfig::default() })]

        #[test]
        fn only_an_unchanged_handshake_succeeds(to_box in mask(), to_server in mask()) {
            tamper_with_handshake(&to_box, &to_server);
        }
    }

    #[test]
    fn every_bit_of_a_handshake_is_checked() {
        tamper_with_handshake(&[], &[]);
        for bit in 0..8 * BOX_BYTES.max(SERVER_BYTES) {
            let mut mask = vec![0; bit / 8];
            mask.push(1 << (bit % 8));
            tamper_with_handshake(&mask, &[]);
            tamper_with_handshake(&[], &mask);
        }
    }
}
