//! Whatever a box sends, in whatever pieces, a server neither panics nor takes a wrong answer.

use std::future::poll_fn;
use std::time::Duration;

use ppool_fabric::tcp::{self, Inbox, TAG_BYTES};
use ppool_fabric::wire::{self, PREFIX_BYTES};
use ppool_fabric::{BootId, Flush, Greeting, Link};
use proptest::collection::vec;
use proptest::prelude::*;
use tokio::io::AsyncWriteExt;

const GREETING: Greeting = Greeting {
    boot: BootId(1),
    region_bytes: 0,
    scratch_bytes: 0,
    bulk_bytes: 0,
    lease_slots: 0,
    on_disk: false,
};

fn sealed(body: &[u8]) -> Vec<u8> {
    let mut frame = [&[0; PREFIX_BYTES], body].concat();
    wire::seal(&mut frame);
    frame
}

/// The frames that an inbox makes of `bytes`, when they come at most `piece_bytes` at a time.
fn receive(bytes: &[u8], piece_bytes: usize) -> Vec<bytes::Bytes> {
    let (mut near, mut far) = tokio::io::duplex(piece_bytes);
    let send = async move { far.write_all(bytes).await.unwrap() };
    let receive = async {
        let mut inbox = Inbox::default();
        let mut received = Vec::new();
        while let Ok(frames) = poll_fn(|context| inbox.poll_receive(&mut near, context)).await {
            received.extend(frames);
        }
        received
    };
    tcp::block_on(async { tokio::join!(send, receive).1 })
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn frames_come_out_as_they_went_in(
        lengths in vec(prop_oneof![4 => 0..20usize, 1 => 0..700_000usize], 0..12),
        piece_bytes in prop_oneof![1..30usize, 1..1_000_000usize],
    ) {
        let frame = |length: &usize| sealed(&vec![*length as u8; *length.min(&(piece_bytes * 50))]);
        let with_tag = |frame: Vec<u8>| [frame, vec![0xee; TAG_BYTES]].concat();
        let frames: Vec<_> = lengths.iter().map(frame).map(with_tag).collect();
        prop_assert!(receive(&frames.concat(), piece_bytes) == frames);
    }

    #[test]
    fn an_impossible_length_is_not_waited_for(length in wire::FRAME_BYTES_MAX as u32 + 1.., checksum: u32) {
        let frames = receive(&[&length.to_le_bytes()[..], &checksum.to_le_bytes(), &[0; TAG_BYTES]].concat(), 3);
        prop_assert!(frames.len() == 1 && wire::unseal(&frames[0]).is_err());
    }

    #[test]
    fn a_reply_answers_in_full_or_breaks_the_link(
        lengths in vec(0..12usize, 1..4),
        noise in vec(any::<u8>(), 64),
        surplus in prop_oneof![Just(0isize), -12..12isize],
        flipped_bit in prop::option::weighted(0.3, any::<usize>()),
    ) {
        let (link, port) = Link::new(GREETING);
        let tickets: Vec<_> = lengths.iter().map(|&length| link.read(0, length, Flush::No)).collect();
        port.take_frame(Duration::ZERO).unwrap();
        let asked_bytes: usize = lengths.iter().sum();
        let body = &noise[..asked_bytes.saturating_add_signed(surplus)];
        let mut frame = sealed(body);
        // Damage to the body never gets this far: `tcp::mac` refuses it, and has its own test.
        if let Some(bit) = flipped_bit.map(|bit| bit % (PREFIX_BYTES * 8)) {
            frame[bit / 8] ^= 1 << (bit % 8);
        }

        let delivered = port.deliver(frame.into(), Duration::ZERO);
        let answers: Result<Vec<_>, _> = tickets.iter().map(|ticket| ticket.peek().unwrap()).collect();
        // A reply may end with a watched word.
        let sound = flipped_bit.is_none() && [asked_bytes, asked_bytes + 8].contains(&body.len());
        prop_assert_eq!((delivered.is_ok(), link.broken().is_none()), (sound, sound));
        prop_assert_eq!(answers.ok().map(|answers| answers.concat()), sound.then(|| body[..asked_bytes].to_vec()));
        prop_assert!(port.deliver(sealed(&[]).into(), Duration::ZERO).is_err(), "nothing was asked");
    }
}
