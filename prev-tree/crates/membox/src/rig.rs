//! A box without a socket, for the tests and for the fuzzer in `fuzz/`.
#![cfg_attr(not(test), allow(dead_code))]

use std::fs;
use std::future::Future;
use std::os::unix::fs::FileExt;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use fabric::Flush;
use fabric::wire::{self, PREFIX_BYTES, Refusal, SCRATCH, Verb};

use crate::header::HEADER_BYTES;
use crate::mapping::Mapping;
use crate::memory::Memory;
use crate::origin::Odometer;
use crate::syncer::Syncer;

pub(crate) const REGION_BYTES: usize = 1 << 20;
pub(crate) const SLOT: u32 = 100;
pub(crate) const KEY: u64 = 77;

pub(crate) type Answer = Result<Vec<u8>, Refusal>;

pub(crate) fn request(slot: u32, key: u64, verbs: &[u8]) -> Vec<u8> {
    let mut frame = [&[0; PREFIX_BYTES][..], &slot.to_le_bytes(), &key.to_le_bytes(), verbs].concat();
    wire::seal(&mut frame);
    frame
}

pub(crate) fn encode(verbs: &[Verb]) -> Vec<u8> {
    let mut bytes = Vec::new();
    verbs.iter().for_each(|verb| verb.encode(&mut bytes));
    bytes
}

pub(crate) fn poll<T>(future: Pin<&mut impl Future<Output = T>>) -> Poll<T> {
    future.poll(&mut Context::from_waker(Waker::noop()))
}

pub(crate) fn at_once<T>(future: impl Future<Output = T>) -> T {
    let Poll::Ready(output) = poll(pin!(future)) else { panic!("it waits for the disk") };
    output
}

pub(crate) struct Rig {
    memory: Memory,
    file: fs::File,
}

impl Rig {
    pub fn in_memory() -> Rig {
        Rig::new(|_| None)
    }

    /// `start` is given the box's file.
    pub fn on_disk(start: impl FnOnce(fs::File) -> Syncer) -> Rig {
        Rig::new(|file| Some(start(file)))
    }

    fn new(start: impl FnOnce(fs::File) -> Option<Syncer>) -> Rig {
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        let syncer = start(file.try_clone().unwrap());
        let size_bytes = HEADER_BYTES + REGION_BYTES as u64;
        file.set_len(size_bytes).unwrap();
        let mapping = Mapping::new(&file, size_bytes as usize).unwrap();
        let mapping = std::sync::Arc::new(mapping);
        let odometer = Odometer::new(mapping.clone()).into();
        let scratch = crate::memory::scratch_for(&mapping, false).unwrap();
        let rig = Rig { memory: Memory::new(mapping, scratch, syncer, false, 0, odometer), file };
        rig.set_key(KEY);
        rig
    }

    pub fn set_key(&self, key: u64) {
        let write =
            Verb::Write { address: wire::lease_address(SLOT), bytes: &key.to_le_bytes(), flush: Flush::No };
        at_once(self.serve(request(u32::MAX, 0, &encode(&[write])))).unwrap();
    }

    pub async fn serve(&self, frame: Vec<u8>) -> Answer {
        let mut out = Vec::new();
        let served = self.memory.serve(&frame, &mut out).await;
        assert!(out.capacity() <= PREFIX_BYTES + wire::FRAME_BYTES_MAX && served.is_ok() != out.is_empty());
        served.map(|()| wire::unseal(&out).unwrap().to_vec())
    }

    pub fn run(&self, verbs: &[Verb]) -> impl Future<Output = Answer> + use<'_> {
        self.serve(request(SLOT, KEY, &encode(verbs)))
    }

    pub fn visible(&self, address: u64, length: usize) -> Vec<u8> {
        at_once(self.run(&[Verb::Read { address, length: length as u32, flush: Flush::No }])).unwrap()
    }

    /// What a kill would leave.
    pub fn in_file(&self, address: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, HEADER_BYTES + address).unwrap();
        bytes
    }
}

/// Gives `body` a valid checksum. A box must serve it, or refuse it and change nothing.
pub fn serve_garbage(body: &[u8]) {
    thread_local! {
        // Making a box takes a hundred times as long as a frame, and the property holds whatever the box contains.
        static RIG: Rig = Rig::in_memory();
    }
    RIG.with(|rig| {
        // The frame before may have revoked the lease.
        rig.set_key(KEY);
        let state = || [0, REGION_BYTES as u64 - 512, SCRATCH].map(|address| rig.visible(address, 512));
        let before = state();
        let mut frame = [&[0; PREFIX_BYTES], body].concat();
        wire::seal(&mut frame);
        if let Err(Refusal::Malformed | Refusal::OutOfRange) = at_once(rig.serve(frame)) {
            assert_eq!(state(), before);
        }
    });
}
