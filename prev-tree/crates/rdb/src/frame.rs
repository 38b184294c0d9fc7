//! The bytes of a snapshot, as they come out of its file, and what may follow them there.
//!
//! ```text
//! file       snapshot | envelope, and the snapshot in one frame of LZ4
//! envelope   "VCS" | version 1 | codec 1 | zero 1 | kind 1
//! ```
//!
//! Valkey writes the envelope under `rdbcompression lz4`. The frame then has the checksums, and the snapshot none.

use std::io::{self, Chain, Cursor, Read};

use crc_fast::{CrcAlgorithm, Digest};
use lz4_flex::frame::FrameDecoder;

use crate::error::{Error, Result, ensure};

pub const ENVELOPE_MAGIC: &[u8] = b"VCS";
const LZ4_ENVELOPE: &[u8] = b"VCS\x01\x01\x00\x01";
/// After the frame's magic comes a byte of flags, of which this one says that each block has a checksum.
const LZ4_FLAGS_AT: usize = 4;
const LZ4_HAS_CHECKSUMS: u8 = 0x10;
/// In a pipe, `redis-cli --rdb` leaves the delimiter of the transfer, which has so many hexadecimal digits.
const DELIMITER_BYTES: usize = 40;

/// A file whose first bytes have been looked at.
type File<R> = Chain<Cursor<Vec<u8>>, R>;

pub enum Frame<R: Read> {
    Plain { file: File<R>, digest: Box<Digest> },
    Lz4 { decoder: Box<FrameDecoder<File<R>>>, has_checksums: bool },
}

/// How a snapshot's file goes on after it.
pub struct Ending {
    pub has_checksum: bool,
    pub is_followed: bool,
}

impl<R: Read> Frame<R> {
    pub fn open(mut file: R) -> Result<Frame<R>> {
        let mut start = Vec::new();
        file.by_ref().take((LZ4_ENVELOPE.len() + LZ4_FLAGS_AT + 1) as u64).read_to_end(&mut start)?;
        if !start.starts_with(ENVELOPE_MAGIC) {
            let digest = Box::new(Digest::new(CrcAlgorithm::Crc64Redis));
            return Ok(Frame::Plain { file: Cursor::new(start).chain(file), digest });
        }
        let flags = *start.get(LZ4_ENVELOPE.len() + LZ4_FLAGS_AT).ok_or(Error::CUT_SHORT)?;
        let start = start.strip_prefix(LZ4_ENVELOPE).ok_or(Error::OtherCompression)?.to_vec();
        let decoder = Box::new(FrameDecoder::new(Cursor::new(start).chain(file)));
        Ok(Frame::Lz4 { decoder, has_checksums: flags & LZ4_HAS_CHECKSUMS != 0 })
    }

    /// Call it just after the mark that ends the keys. Without a `trailer` the snapshot is too old to have a checksum.
    pub fn finish(&mut self, has_trailer: bool) -> Result<Ending> {
        let mut trailer = [0; 8];
        let (has_checksum, file) = match self {
            Frame::Plain { file, digest } => {
                file.read_exact(if has_trailer { &mut trailer } else { &mut [] })?;
                // Under `rdbchecksum no`, Redis writes zeros.
                let sum = u64::from_le_bytes(trailer);
                ensure(sum == 0 || sum == digest.finalize(), "its checksum is wrong")?;
                (sum != 0, file)
            }
            Frame::Lz4 { decoder, has_checksums } => {
                decoder.read_exact(&mut trailer)?;
                ensure(decoder.read(&mut [0])? == 0, "its frame goes on after its end")?;
                (*has_checksums, decoder.get_mut())
            }
        };
        let mut rest = Vec::new();
        file.take(DELIMITER_BYTES as u64 + 1).read_to_end(&mut rest)?;
        // `redis-cli` also leaves the end of a longer file that it overwrites. But after damage a value's bytes may be
        // taken for the end, which only a checksum would show.
        let is_delimiter = rest.len() == DELIMITER_BYTES && rest.iter().all(u8::is_ascii_hexdigit);
        ensure(
            has_checksum || rest.is_empty() || is_delimiter,
            "it has no checksum, and bytes follow its end",
        )?;
        Ok(Ending { has_checksum, is_followed: !rest.is_empty() })
    }
}

impl<R: Read> Read for Frame<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Frame::Plain { file, digest } => {
                file.read(buffer).inspect(|&count| digest.update(&buffer[..count]))
            }
            Frame::Lz4 { decoder, .. } => decoder.read(buffer),
        }
    }
}
