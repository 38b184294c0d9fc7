//! The files of `ppool export` and `ppool backup`, and the times in their names. Their checksums are made to fit.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/ppool/src/backup/file.rs"]
mod file;
#[path = "../../crates/ppool/src/backup/series/format.rs"]
mod format;
#[path = "../../crates/ppool/src/backup/series/time.rs"]
mod time;

/// What those modules take from the rest of their crate.
mod backup {
    pub(crate) use crate::file;
}
mod options {
    /// Only dates are fuzzed.
    pub fn parse_seconds(_: &str) -> Result<std::time::Duration, String> {
        Err(String::new())
    }
}

use std::os::unix::fs::FileExt;

use crc_fast::{CrcAlgorithm, checksum};

fn sealed(bytes: &[u8]) -> Vec<u8> {
    [bytes, &checksum(CrcAlgorithm::Crc64Nvme, bytes).to_le_bytes()].concat()
}

fn read_point(footer: [u8; 48], body: &[u8]) -> anyhow::Result<()> {
    let block = sealed(&[&(body.len() as u32 + 12).to_le_bytes(), body].concat());
    let footer = sealed(&[&footer, &block[block.len() - 8..]].concat());
    let file = tempfile::tempfile().unwrap();
    file.write_all_at(&[&b"PPOOLBAK\x01\0\0\0"[..], &block, &footer].concat(), 0).unwrap();
    let mut reader = format::Reader::new(file).expect("its checksum fits");
    _ = reader.footer.moment.in_name();
    while let Some((heading, buckets)) = reader.next_block()? {
        _ = reader.footer.origin.buckets_at(heading.level);
        for (entry, offset, length) in buckets.into_iter().flat_map(format::Stored::items).flatten() {
            let mut again = block[offset as usize - 12..][..length as usize].to_vec().into();
            assert_eq!(format::take_item(&mut again).unwrap(), entry);
        }
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: ([u8; 48], u8, &[u8])| {
    let (footer, version, body) = input;
    _ = read_point(footer, body);
    let export = sealed(&[&b"PPOOLEXP"[..], &[version % 4, 0, 0, 0], body].concat());
    _ = file::entries(&export[..]).map(|entries| entries.map_while(Result::ok).count());
    if let Ok(Ok(moment)) = str::from_utf8(body).map(str::parse::<time::Moment>) {
        assert_eq!(moment.in_name().parse(), Ok(moment));
    }
});
