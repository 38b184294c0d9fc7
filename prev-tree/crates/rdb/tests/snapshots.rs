//! Where a snapshot ends, what shows its damage, and values that are read past.

use std::io::{Cursor, Write};

use crc_fast::{CrcAlgorithm, checksum};
use lz4_flex::frame::{BlockMode, BlockSize, FrameEncoder, FrameInfo};
use ppool_rdb::{Dialect, Error, Reader, Result, Value, Writer, is_snapshot, verify};

const END_WITHOUT_CHECKSUM: &[u8] = b"\xff\0\0\0\0\0\0\0\0";
const LAST_KEY: &[u8] = b"\0\x01k\x01v";

fn sealed(body: &[&[u8]]) -> Vec<u8> {
    let snapshot = [&body.concat()[..], b"\xff"].concat();
    [&snapshot[..], &checksum(CrcAlgorithm::Crc64Redis, &snapshot).to_le_bytes()].concat()
}

/// A key `s` with a string that has this many bytes, all of which look like the end.
fn string_of(bytes: u32) -> Vec<u8> {
    [&b"\0\x01s\x80"[..], &bytes.to_be_bytes(), &vec![0xff; bytes as usize]].concat()
}

fn values(file: &[u8], value_bytes_max: u64) -> Result<Vec<Value>> {
    let mut reader = Reader::new(file, value_bytes_max)?;
    std::iter::from_fn(|| reader.next_key().transpose()).map(|key| Ok(key?.value)).collect()
}

fn last_value() -> Value {
    Value::String(b"v".into())
}

/// As Valkey writes it.
fn in_lz4(body: &[&[u8]], has_checksums: bool) -> Vec<u8> {
    let info = FrameInfo::new().block_size(BlockSize::Max64KB).block_mode(BlockMode::Linked);
    let info = info.block_checksums(has_checksums).content_checksum(has_checksums);
    let mut encoder = FrameEncoder::with_frame_info(info, b"VCS\x01\x01\0\x01".to_vec());
    encoder.write_all(&[&body.concat()[..], END_WITHOUT_CHECKSUM].concat()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn the_end_of_a_snapshot_is_found_whatever_follows_it() {
    for padding in ((64 << 10) - 40..64 << 10).chain([0]) {
        let snapshot = sealed(&[b"REDIS0011", &string_of(padding)]);
        for tail in [&b""[..], b"x", &[0; 40], &[0xff; 40], b"REDIS0011"] {
            let mut file = [&snapshot, tail].concat();
            assert!(matches!(verify(&file[..]), Ok(true)), "{padding}, {tail:?}");
            file[snapshot.len() / 2] ^= 1;
            assert!(verify(&file[..]).is_err(), "{padding}, {tail:?}");
        }
        assert!(verify(&snapshot[..snapshot.len() - 1]).is_err(), "{padding}");
    }
}

#[test]
fn the_commands_of_an_append_only_file_are_not_dropped() {
    for field in [&b"\x0caof-preamble"[..], b"\x08aof-base"] {
        for (is_log, tail, is_taken) in [(1, "*1\r\n$7\r\nFLUSHDB\r\n", false), (1, "", true), (0, "*", true)]
        {
            let body = [b"REDIS0009\xfa", field, &[0xc0, is_log]];
            for snapshot in [sealed(&body), in_lz4(&body, true)] {
                let outcome = verify(&[&snapshot, tail.as_bytes()].concat()[..]);
                let is_right =
                    if is_taken { outcome.is_ok() } else { matches!(outcome, Err(Error::HasCommands)) };
                assert!(is_right, "{is_log}, {tail:?}: {outcome:?}");
            }
        }
    }
}

#[test]
fn a_snapshot_without_a_checksum_is_taken_only_whole() {
    let end = END_WITHOUT_CHECKSUM;
    // One value looks like the end.
    let whole = [&b"REDIS0011\0\x01a\x09"[..], end, b"\0\x01b\x01v", end].concat();
    for rest_of_a_damaged_file in [&b"more"[..], end, &[0; 40]] {
        assert!(verify(&[&whole, rest_of_a_damaged_file].concat()[..]).is_err());
    }
    for tail in [&b""[..], &[b'f'; 40]] {
        assert!(matches!(verify(&[&whole, tail].concat()[..]), Ok(false)));
    }
    for cut in 0..whole.len() {
        assert!(verify(&whole[..cut]).is_err(), "{cut}");
    }
    for cut in 0..=whole.len() - end.len() {
        assert!(verify(&[&whole[..cut], &[0; 64]].concat()[..]).is_err(), "zeros from {cut}");
    }
}

#[test]
fn numbers_that_look_like_a_false_claim_are_read() {
    // With no entries, and one group that stands at 195-0 and has read an unknown number.
    let stream = [&b"\x13\x01s\0\0\0\0\0\0\0\0\0\x01\x01g\x40\xc3\0\x81"[..], &[0xff; 8], b"\0\0"].concat();
    // A module's own data: the numbers 195 and 2^64 - 1.
    let of_module = [&b"\xf7\x01\x02\x02\x02\x40\xc3\x02\x81"[..], &[0xff; 8], b"\0"].concat();
    // A key of 17 MiB that has been idle for 195 s.
    let long_key = [&b"\xf8\x40\xc3\0\x80\x01\x10\0\0"[..], &vec![b'k'; 17 << 20], b"\x01v"].concat();
    for (name, item) in [("stream", stream), ("module", of_module), ("long key", long_key)] {
        let read = values(&sealed(&[b"REDIS0011", &item, LAST_KEY]), 1 << 20).expect(name);
        assert_eq!(read.last(), Some(&last_value()));
    }
}

/// Their compressed bytes are nonsense, which only unpacking them shows. Those of a hash are from where its room ends.
#[test]
fn huge_values_are_left_out_without_being_unpacked() {
    let compressed = |kib: u32| {
        let [stored, claimed] = [kib * 16, kib * 1024].map(u32::to_be_bytes);
        [&b"\xc3\x80"[..], &stored, b"\x80", &claimed, &vec![0xff; kib as usize * 16]].concat()
    };
    let nonsense = [&b"\xc1ab"[..], &compressed(512)].concat().repeat(62);
    let fields = [&b"\x3f\xc1cd"[..], &string_of(600 << 10)[3..], &nonsense].concat();
    for (encoding, value, kind) in
        [(0, compressed(64 << 10), "strings"), (16, compressed(64 << 10), "hashes"), (4, fields, "hashes")]
    {
        let file = sealed(&[b"REDIS0011", &[encoding], b"\x04huge", &value, LAST_KEY]);
        assert_eq!(values(&file, 1 << 20).unwrap(), [Value::TooLarge(kind), last_value()]);
    }
}

#[test]
fn a_value_is_whole_or_too_large_wherever_its_room_ends() {
    let words = || Vec::from_iter((0..5).map(|index| format!("word{index}").into_bytes()));
    let pairs = || words().into_iter().map(|word| [word.clone(), word]);
    let originals = [
        Value::List(words()),
        Value::SortedSet(words().into_iter().map(|word| (word, 0.5)).collect()),
        Value::Hash(pairs().collect()),
        Value::ExpiringHash(pairs().map(|pair| (pair, Some(7))).collect()),
    ];
    for (original, dialect) in originals.iter().flat_map(|it| [(it, Dialect::Redis), (it, Dialect::Valkey)]) {
        let mut file = Cursor::new(Vec::new());
        let mut writer = Writer::new(&mut file, dialect).unwrap();
        [original, &last_value()].into_iter().for_each(|value| writer.add(b"k", None, value).unwrap());
        writer.finish().unwrap();
        for room in 64..1000 {
            let [first, last] = &values(file.get_ref(), room).unwrap()[..] else { panic!("a key is lost") };
            assert!(first == original || (matches!(first, Value::TooLarge(_)) && room < 999), "{first:?}");
            assert_eq!(*last, last_value());
        }
    }
}

#[test]
fn a_compressed_snapshot_is_unpacked_and_its_damage_shows() {
    let body = [b"VALKEY080", &string_of(200_000)[..], LAST_KEY];
    for has_checksums in [false, true] {
        let file = in_lz4(&body, has_checksums);
        assert!(is_snapshot(&file) && verify(&file[..]).unwrap() == has_checksums);
        assert_eq!(values(&file, u64::MAX).unwrap(), [Value::String(vec![0xff; 200_000]), last_value()]);
    }
    let file = in_lz4(&body, true);
    // The blocks have their own checksums, so nothing rests on the 8 bytes after them.
    for at in 0..file.len() - 8 {
        let mut flipped = file.clone();
        flipped[at] ^= 4;
        assert!(verify(&flipped[..]).is_err() && verify(&file[..at]).is_err(), "{at}");
    }
}

#[test]
fn an_unknown_compression_is_refused_by_its_setting() {
    let refusal = verify(&b"VCS\x01\x02\0\x01\x28\xb5\x2f\xfd\x04\x58"[..]).unwrap_err();
    assert!(refusal.to_string().contains("rdbcompression"), "{refusal}");
}
