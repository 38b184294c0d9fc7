//! Frames against a box without a socket: a model, garbage, and a disk whose syncs the test controls.

use std::io;
use std::pin::{Pin, pin};
use std::sync::mpsc;
use std::task::Poll;
use std::time::Duration;

use fabric::wire::{self, PREFIX_BYTES, Refusal, SCRATCH, Verb};
use fabric::{Flush, tcp};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::Error;
use crate::rig::*;
use crate::syncer::Syncer;
use crate::unsynced::{Batch, PAGE_BYTES};

fn flush_if(flushes: bool) -> Flush {
    if flushes { Flush::Yes } else { Flush::No }
}

/// The bytes of a verb that is often nearly right.
fn dubious_verb() -> impl Strategy<Value = Vec<u8>> {
    let edge = prop::sample::select(vec![0, REGION_BYTES as u64, SCRATCH, SCRATCH + (2 << 20)]);
    let near_edge = (edge, -16..64i64).prop_map(|(edge, offset)| edge.wrapping_add_signed(offset * 4));
    let address = prop_oneof![4 => 0..256u64, 4 => near_edge, 1 => any::<u64>()];
    let length = prop_oneof![8 => 0..40u32, 2 => Just(REGION_BYTES as u32 - 256), 1 => any::<u32>()];
    let opcode = prop_oneof![8 => 1..5u8, 8 => 0x81..0x85u8, 1 => any::<u8>()];
    (address, opcode, length, vec(any::<u8>(), 40)).prop_map(|(address, opcode, length, noise)| {
        let operand_bytes = match opcode & 0x7f {
            2 => noise.len().min(length as usize),
            3 => 12,
            _ => 0,
        };
        [&address.to_le_bytes()[..7], &[opcode], &length.to_le_bytes(), &noise[..operand_bytes]].concat()
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn verbs_do_what_two_arrays_would(
        steps in vec((0..4, 0..48usize, vec(any::<u8>(), 0..24), any::<bool>(), any::<bool>()), 1..40),
        is_on_disk in any::<bool>(),
    ) {
        let start = |file| Syncer::start(move |batch| batch.write_to(&file), mpsc::channel().0).unwrap();
        let rig = if is_on_disk { Rig::on_disk(start) } else { Rig::in_memory() };
        // The bytes lie on both sides of the end of a page.
        let base = PAGE_BYTES as u64 - 32;
        let mut visible = [0; 72];
        let mut durable = [0; 72];
        for (kind, start, bytes, flushes, hits) in steps {
            let address = base + start as u64;
            let length = bytes.len() as u32;
            let flush = flush_if(flushes);
            let aligned = address / 8 * 8;
            let word = u64::from_le_bytes(visible.as_chunks().0[start / 8]);
            let verb = match kind {
                0 => Verb::Read { address, length, flush },
                1 => Verb::Write { address, bytes: &bytes, flush },
                2 => Verb::Cas { address: aligned, expected: word ^ u64::from(!hits), new: !word, flush },
                _ => Verb::Flush { address, length },
            };
            let start = (verb.span().0 - base) as usize;
            let end = start + verb.span().1;
            prop_assert_eq!(&tcp::block_on(rig.run(&[verb])).unwrap(), &visible[start..][..verb.reply_bytes()]);
            match verb {
                Verb::Write { .. } => visible[start..end].copy_from_slice(&bytes),
                Verb::Cas { new, .. } if hits => visible[start..end].copy_from_slice(&new.to_le_bytes()),
                _ => {}
            }
            if (flushes || kind == 3) && start < end {
                let words = start / 8 * 8..end.next_multiple_of(8);
                durable[words.clone()].copy_from_slice(&visible[words]);
            }
            prop_assert_eq!(rig.visible(base, 72), visible);
            prop_assert_eq!(rig.in_file(base, 72), durable);
        }
    }

    #[test]
    fn garbage_with_a_valid_checksum_is_served_or_changes_nothing(
        pass in prop_oneof![8 => Just((SLOT, KEY)), 1 => Just((u32::MAX, 0)), 1 => (0..4096u32, 0..2u64)],
        verbs in vec(dubious_verb(), 0..8),
        cut in prop_oneof![4 => Just(0usize), 1 => 0..24usize],
    ) {
        let body = &request(pass.0, pass.1, &verbs.concat())[PREFIX_BYTES..];
        serve_garbage(&body[..body.len().saturating_sub(cut)]);
    }
}

#[test]
fn a_reply_that_would_not_fit_a_frame_is_refused() {
    let read = Verb::Read { address: 0, length: REGION_BYTES as u32, flush: Flush::No };
    let rig = Rig::in_memory();
    assert_eq!(at_once(rig.run(&[read; 4])).unwrap().len(), wire::FRAME_BYTES_MAX);
    assert_eq!(at_once(rig.run(&[read; 5])), Err(Refusal::OutOfRange));
}

/// The rig checks the size of the reply's buffer.
#[test]
fn an_unaligned_read_does_not_double_a_large_reply() {
    let read = |address| Verb::Read { address, length: REGION_BYTES as u32 - 256, flush: Flush::No };
    at_once(Rig::in_memory().run(&[read(0), read(0), read(1)])).unwrap();
}

/// A disk on which each sync lasts until the test ends it.
struct Disk {
    began: mpsc::Receiver<()>,
    end: mpsc::Sender<io::Result<()>>,
    fatal: mpsc::Receiver<Error>,
}

impl Disk {
    fn new() -> (Rig, Disk) {
        let (begin, began) = mpsc::channel();
        let (end, ended) = mpsc::channel();
        let (report, fatal) = mpsc::channel();
        let start = move |file| {
            let save = move |batch: &Batch| {
                batch.write_to(&file)?;
                let _ = begin.send(());
                ended.recv().map_err(io::Error::other)?
            };
            Syncer::start(save, report).unwrap()
        };
        (Rig::on_disk(start), Disk { began, end, fatal })
    }

    fn await_sync(&self) {
        self.began.recv_timeout(Duration::from_secs(60)).expect("a sync begins");
    }

    fn end_sync(&self) {
        self.end.send(Ok(())).unwrap();
    }

    /// Polls `frame`, which must not end, until it has asked for a sync.
    fn drive_to_sync(&self, mut frame: Pin<&mut impl Future<Output = Answer>>) {
        while self.began.recv_timeout(Duration::from_millis(1)).is_err() {
            assert!(poll(frame.as_mut()).is_pending());
        }
    }
}

fn record(address: u64) -> Verb<'static> {
    Verb::Write { address, bytes: b"a record", flush: Flush::Yes }
}

fn swap(address: u64) -> Verb<'static> {
    Verb::Cas { address, expected: 0, new: 1, flush: Flush::Yes }
}

fn flushed_read(address: u64) -> Verb<'static> {
    Verb::Read { address, length: 8, flush: Flush::Yes }
}

#[test]
fn records_are_synced_before_heads_change_and_a_frame_takes_two_syncs() {
    let (rig, disk) = Disk::new();
    let mut frame = pin!(rig.run(&[record(4096), record(8192), swap(0), flushed_read(0), swap(8)]));
    disk.drive_to_sync(frame.as_mut());
    assert_eq!((rig.in_file(8192, 8), rig.in_file(0, 16)), (b"a record".to_vec(), vec![0; 16]));
    disk.end_sync();
    disk.drive_to_sync(frame.as_mut());
    assert_eq!(rig.in_file(8, 1), [1]);
    assert!(poll(frame.as_mut()).is_pending());
    disk.end_sync();
    drop(disk);
    tcp::block_on(frame).unwrap();
}

#[test]
fn a_flush_waits_for_the_changes_of_others_and_for_nothing_else() {
    let (rig, disk) = Disk::new();
    let mut first = pin!(rig.run(&[swap(0)]));
    disk.drive_to_sync(first.as_mut());
    let failing = Verb::Cas { address: 4096, expected: 5, new: 6, flush: Flush::Yes };
    at_once(rig.run(&[failing, flushed_read(4096)])).unwrap();
    let mut reader = pin!(rig.run(&[flushed_read(0)]));
    // These two come too late for the sync that has begun, and share the next.
    let mut second = pin!(rig.run(&[swap(8192)]));
    let mut third = pin!(rig.run(&[swap(16384)]));
    assert!([reader.as_mut(), second.as_mut(), third.as_mut()].map(poll).iter().all(Poll::is_pending));

    disk.end_sync();
    disk.await_sync();
    assert!(poll(first).is_ready() && poll(reader).is_ready() && poll(second.as_mut()).is_pending());
    disk.end_sync();
    drop(disk);
    tcp::block_on(futures::future::try_join(second, third)).unwrap();
    at_once(rig.run(&[flushed_read(0), flushed_read(8192)])).unwrap();
}

#[test]
fn a_page_that_changes_again_during_its_sync_keeps_both_changes() {
    let (rig, disk) = Disk::new();
    let mut first = pin!(rig.run(&[swap(0)]));
    disk.drive_to_sync(first.as_mut());
    let mut second = pin!(rig.run(&[swap(64)]));
    assert!(poll(second.as_mut()).is_pending());
    // A slot between the two waits for neither.
    at_once(rig.run(&[flushed_read(32)])).unwrap();

    disk.end_sync();
    disk.await_sync();
    assert_eq!(at_once(rig.run(&[flushed_read(0)])).unwrap()[0], 1);
    assert!(poll(pin!(rig.run(&[flushed_read(64)]))).is_pending());
    disk.end_sync();
    tcp::block_on(second).unwrap();
    assert_eq!([0, 64].map(|address| rig.in_file(address, 1)), [[1], [1]]);
}

#[test]
fn a_frame_that_is_revoked_while_it_waits_goes_no_further() {
    let (rig, disk) = Disk::new();
    let mut frame = pin!(rig.run(&[record(4096), swap(0)]));
    disk.drive_to_sync(frame.as_mut());
    rig.set_key(0);
    disk.end_sync();
    drop(disk);
    assert_eq!(tcp::block_on(frame), Err(Refusal::Revoked));
    assert_eq!(rig.in_file(0, 8), [0; 8]);
}

#[test]
fn after_a_failed_sync_nothing_is_acknowledged() {
    let (rig, disk) = Disk::new();
    disk.end.send(Err(io::Error::other("bad sector"))).unwrap();
    disk.end_sync();
    for verb in [record(0), flushed_read(0), record(4096)] {
        assert_eq!(tcp::block_on(rig.run(&[verb])), Err(Refusal::Medium));
    }
    assert!(matches!(disk.fatal.recv(), Ok(Error::Sync(_))));
}

#[test]
fn a_box_whose_disk_is_full_advises_room_and_not_a_new_file() {
    let (rig, disk) = Disk::new();
    disk.end.send(Err(rustix::io::Errno::NOSPC.into())).unwrap();
    assert_eq!(tcp::block_on(rig.run(&[record(0)])), Err(Refusal::Medium));
    let advice = disk.fatal.recv().unwrap().to_string();
    assert!(advice.contains("make room") && !advice.contains("new file"), "{advice}");
}
