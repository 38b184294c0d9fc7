//! A letter of posts in a box's scratch space. Its checksum is made to fit at every length.
#![no_main]

use layout::Letter;
use twox_hash::XxHash3_64;

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (orders, body) = input;
    let start = Letter::reply_offset(orders.into());
    let mut cell = [&[orders][..], &vec![0; start + 7], body].concat();
    for end in 0..=body.len().min(600) {
        cell[start..start + 8].copy_from_slice(&XxHash3_64::oneshot(&body[..end]).to_le_bytes());
        if let Some(letter) = Letter::decode(&cell) {
            assert!(cell.starts_with(&letter.encode()));
        }
    }
});
