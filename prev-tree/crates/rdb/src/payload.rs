//! What `DUMP` returns, and `RESTORE` takes.
//!
//! ```text
//! payload   encoding 1 | value | version 2 | CRC-64 of all before it
//! ```

use crc_fast::{CrcAlgorithm, checksum};

use crate::decode::Decoder;
use crate::encode::Dialect;
use crate::error::{Error, Result, ensure};
use crate::input::Room;
use crate::value::Value;

pub fn dump(value: &Value) -> Vec<u8> {
    let (encoding, version) = value.encoding(Dialect::Redis);
    let mut payload = vec![encoding];
    value.put(&mut payload, Dialect::Redis);
    payload.extend(version.to_le_bytes());
    payload.extend(checksum(CrcAlgorithm::Crc64Redis, &payload).to_le_bytes());
    payload
}

/// It takes the value's memory out of `room`. `None` if the version or the checksum is wrong.
pub fn restore(payload: &[u8], room: &mut Room) -> Option<Result<Value>> {
    let (covered, sum) = payload.split_last_chunk()?;
    let (body, version) = covered.split_last_chunk()?;
    let mut decoder = Decoder::new(body, u16::from_le_bytes(*version).into(), *room).ok()?;
    (checksum(CrcAlgorithm::Crc64Redis, covered) == u64::from_le_bytes(*sum)).then(|| {
        let value = decoder.input.byte().and_then(|encoding| decoder.value(encoding));
        *room = decoder.input.room.unwrap_or(Room(0));
        let value = value?;
        decoder.input.room.ok_or(Error::TooLarge)?;
        ensure(decoder.input.source.is_empty(), "bytes follow the value").map(|()| value)
    })
}

#[test]
fn a_short_payload_cannot_take_much_memory() {
    let payload = dump(&Value::List(vec![Vec::new(); 100_000]));
    assert!(matches!(restore(&payload, &mut Room(1 << 20)), Some(Err(Error::TooLarge))));
    assert!(
        matches!(restore(&payload, &mut Room(8 << 20)), Some(Ok(Value::List(list))) if list.len() == 100_000)
    );
}
