//! A whole snapshot.
//!
//! ```text
//! snapshot   "REDIS" and four digits, or "VALKEY" and three | (note | key)* | 0xff | CRC-64, from version 5 on
//! key        encoding 1 | name | value
//! ```
//!
//! A note begins with a byte that no encoding has. Some speak of the next key, as its deadline does.

use std::io::{self, Read, Seek, Write};

use crc_fast::CrcAlgorithm::Crc64Redis;
use crc_fast::{Digest, checksum, checksum_combine};

use crate::decode::Decoder;
use crate::encode::{Dialect, VERSION_MIN};
use crate::error::{Error, Result};
use crate::frame::{ENVELOPE_MAGIC, Ending, Frame};
use crate::input::{Input, Room, put_string};
use crate::value::Value;

const HEADER_BYTES: usize = 9;
const CHECKSUM_VERSION_MIN: u64 = 5;
/// The last version that both Redis and Valkey read.
const SHARED_VERSION_MAX: u16 = 11;

const STRING: u8 = 0;
const NEVER_EVICTED: u8 = 241;
const TEMPLATE: u8 = 242;
/// In Valkey's versions, it lists hash slots that are being imported.
const KEY_METADATA: u8 = 243;
const SLOT_SIZES: u8 = 244;
const FUNCTIONS: u8 = 245;
const MODULE_DATA: u8 = 247;
const IDLE_TIME: u8 = 248;
const FREQUENCY: u8 = 249;
const PROPERTY: u8 = 250;
const DATABASE_SIZES: u8 = 251;
const DEADLINE_MS: u8 = 252;
const DEADLINE_SECONDS: u8 = 253;
const DATABASE: u8 = 254;
const END: u8 = 255;

pub struct Key {
    pub database: u64,
    pub name: Vec<u8>,
    pub expires_at_ms: Option<u64>,
    pub value: Value,
}

fn after_magic(start: &[u8]) -> Option<&[u8]> {
    start.strip_prefix(b"REDIS").or(start.strip_prefix(b"VALKEY"))
}

/// By the first six bytes of a file, or more.
pub fn is_snapshot(start: &[u8]) -> bool {
    after_magic(start).is_some() || start.starts_with(ENVELOPE_MAGIC)
}

fn read_version(source: &mut impl Read) -> Result<u64> {
    let mut header = [0; HEADER_BYTES];
    source.read_exact(&mut header)?;
    let version = after_magic(&header).and_then(|digits| str::from_utf8(digits).ok()?.parse().ok());
    version.ok_or(Error::Damaged("its header is malformed"))
}

/// Reads past all of a snapshot, so that damage shows before any key is used. Returns whether it has a checksum.
pub fn verify(file: impl Read) -> Result<bool> {
    let mut reader = Reader::new(file, 0)?;
    while reader.next_key()?.is_some() {}
    Ok(reader.has_checksum)
}

/// Its keys are known to be sound only once it has come to their end.
pub struct Reader<R: Read> {
    decoder: Decoder<Frame<R>>,
    version: u64,
    value_bytes_max: u64,
    string_bytes_max: u64,
    database: u64,
    /// Redis has written it for an append-only file, so commands may follow it.
    begins_log: bool,
    has_checksum: bool,
    /// The database of the writes that follow, if the snapshot is for a replica. It is known from the first key on.
    pub database_of_writes: u64,
}

impl<R: Read> Reader<R> {
    /// A value that would take more than about `value_bytes_max` of memory is [too large](Value::TooLarge).
    pub fn new(file: R, value_bytes_max: u64) -> Result<Reader<R>> {
        let mut frame = Frame::open(file)?;
        let version = read_version(&mut frame)?;
        Ok(Reader {
            decoder: Decoder::new(frame, version, Room(0))?,
            version,
            value_bytes_max,
            string_bytes_max: value_bytes_max,
            database: 0,
            begins_log: false,
            has_checksum: false,
            database_of_writes: 0,
        })
    }

    /// The same reader, with another bound for the values that are strings.
    pub fn with_strings_of(self, string_bytes_max: u64) -> Reader<R> {
        Reader { string_bytes_max, ..self }
    }

    /// Do not call it again after `None`, or after an error.
    pub fn next_key(&mut self) -> Result<Option<Key>> {
        let mut expires_at_ms = None;
        // Most notes are only read past.
        self.decoder.input.room = None;
        loop {
            let Decoder { input, is_valkey, templates } = &mut self.decoder;
            match input.byte()? {
                DATABASE => self.database = input.length()?,
                DEADLINE_MS => expires_at_ms = Some(input.time_ms()?.max(1) as u64),
                DEADLINE_SECONDS => {
                    expires_at_ms = Some(u64::from(u32::from_le_bytes(input.array()?)) * 1000)
                }
                PROPERTY => match (&input.whole(Input::string)?[..], input.whole(Input::string)?) {
                    (b"repl-stream-db", value) => {
                        self.database_of_writes = String::from_utf8_lossy(&value).parse().unwrap_or(0)
                    }
                    (b"aof-preamble" | b"aof-base", value) => self.begins_log |= value == b"1",
                    _ => {}
                },
                TEMPLATE if !*is_valkey => {
                    templates.insert(input.length()?, input.whole(|it| it.each(Input::string))?);
                }
                NEVER_EVICTED if !*is_valkey => {}
                KEY_METADATA if *is_valkey => return Err(Error::AmidResharding),
                KEY_METADATA => {
                    _ = input.each(|it| it.array::<4>().and_then(|_class| it.skip_module_data()))?
                }
                MODULE_DATA => input.length().and_then(|_module| input.skip_module_data())?,
                FUNCTIONS => _ = input.string()?,
                FREQUENCY => _ = input.byte()?,
                IDLE_TIME => input.skip_lengths(1)?,
                DATABASE_SIZES => input.skip_lengths(2)?,
                SLOT_SIZES => input.skip_lengths(3)?,
                END => {
                    let Ending { has_checksum, is_followed } =
                        input.source.finish(self.version >= CHECKSUM_VERSION_MIN)?;
                    self.has_checksum = has_checksum;
                    return if is_followed && self.begins_log { Err(Error::HasCommands) } else { Ok(None) };
                }
                encoding => {
                    let name = input.whole(Input::string)?;
                    let bytes_max =
                        if encoding == STRING { self.string_bytes_max } else { self.value_bytes_max };
                    input.room = Some(Room(bytes_max));
                    let value = self.decoder.value(encoding)?;
                    return Ok(Some(Key { database: self.database, name, expires_at_ms, value }));
                }
            }
        }
    }
}

/// Writes a snapshot, with the lowest version that has all its types.
pub struct Writer<W> {
    output: W,
    dialect: Dialect,
    version: u16,
    /// Of all that follows the header.
    digest: Digest,
    buffer: Vec<u8>,
    database: u64,
}

impl<W: Write + Seek> Writer<W> {
    pub fn new(mut output: W, dialect: Dialect) -> io::Result<Writer<W>> {
        output.write_all(&[0; HEADER_BYTES])?;
        Ok(Writer {
            output,
            dialect,
            version: VERSION_MIN,
            digest: Digest::new(Crc64Redis),
            buffer: vec![DATABASE, 0],
            database: 0,
        })
    }

    /// For the keys that follow. It begins with database 0, and may come back to any.
    pub fn select(&mut self, database: u64) {
        if std::mem::replace(&mut self.database, database) != database {
            self.buffer.push(DATABASE);
            crate::input::put_length(&mut self.buffer, database);
        }
    }

    pub fn add(&mut self, name: &[u8], expires_at_ms: Option<u64>, value: &Value) -> io::Result<()> {
        if let Some(deadline_ms) = expires_at_ms {
            self.buffer.push(DEADLINE_MS);
            self.buffer.extend(deadline_ms.to_le_bytes());
        }
        let (encoding, version) = value.encoding(self.dialect);
        self.version = self.version.max(version);
        self.buffer.push(encoding);
        put_string(&mut self.buffer, name);
        value.put(&mut self.buffer, self.dialect);
        if self.buffer.len() < 64 << 10 { Ok(()) } else { self.write_buffer() }
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.digest.update(&self.buffer);
        self.output.write_all(&self.buffer).map(|()| self.buffer.clear())
    }

    /// Returns the dialect, if no server of the other can load the snapshot.
    pub fn finish(mut self) -> io::Result<Option<Dialect>> {
        self.buffer.push(END);
        self.write_buffer()?;
        let header = format!("{}{:03}", if self.version < 80 { "REDIS0" } else { "VALKEY" }, self.version)
            .into_bytes();
        let (of_header, of_rest) = (checksum(Crc64Redis, &header), self.digest.finalize());
        let sum = checksum_combine(Crc64Redis, of_header, of_rest, self.digest.get_amount());
        self.output.write_all(&sum.to_le_bytes())?;
        self.output.rewind()?;
        self.output.write_all(&header)?;
        self.output.flush()?;
        Ok((self.version > SHARED_VERSION_MAX).then_some(self.dialect))
    }
}

#[test]
fn a_hash_is_put_together_from_its_template_in_each_encoding() {
    let packed = |words: &[&str]| {
        let (mut listpack, mut out) = (crate::packed::Listpack::default(), Vec::new());
        words.iter().for_each(|word| listpack.text(word.as_bytes()));
        put_string(&mut out, &listpack.finish());
        out
    };
    let (fields, values) = (packed(&["f", "g"]), packed(&["7", "v", "w"]));
    for key in [
        [b"\x1d\x01k\x00", &fields[..], &values].concat(),
        [b"\x1e\x01k", &values[..]].concat(),
        b"\x1f\x01k\x01\x02\x01f\x01g\x01v\x01w".into(),
        b"\x20\x01k\x07\x01v\x01w".into(),
    ] {
        let file = [b"REDIS0015\xf2\x07\x02\x01f\x01g", &key[..]].concat();
        let value = Reader::new(&file[..], u64::MAX).unwrap().next_key().unwrap().unwrap().value;
        assert_eq!(value, Value::Hash(vec![["f", "v"].map(Vec::from), ["g", "w"].map(Vec::from)]));
        assert!(verify(&[&file[..], b"\xff", &[0; 8]].concat()[..]).is_ok(), "it cannot be read past");
    }
}
