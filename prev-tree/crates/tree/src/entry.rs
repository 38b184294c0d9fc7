//! What one layer says of one key.
//!
//! ```text
//! entry    key's length << 3 | kind << 1 | existed,  key,  nothing (kind 0), a string (1) or a node's id (2)
//! ```

use crate::codec::{Reader, put_number, put_string};
use crate::error::{Error, Result};
use crate::id::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Value<'a> {
    Removed,
    Inline(&'a [u8]),
    /// In a node of its own.
    Apart(NodeId),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry<'a> {
    pub key: &'a [u8],
    pub value: Value<'a>,
    /// Whether the layers below this one, taken together, have the key.
    pub existed: bool,
}

impl<'a> Entry<'a> {
    pub fn exists(&self) -> bool {
        !matches!(self.value, Value::Removed)
    }

    pub fn apart(&self) -> Option<NodeId> {
        if let Value::Apart(id) = self.value { Some(id) } else { None }
    }

    /// What the entry adds to the rank of each later key.
    pub fn weight(&self) -> i32 {
        i32::from(self.exists()) - i32::from(self.existed)
    }

    /// The removal of a key that nothing below has is not worth keeping.
    pub fn matters(&self) -> bool {
        self.exists() || self.existed
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let kind = match self.value {
            Value::Removed => 0,
            Value::Inline(_) => 1,
            Value::Apart(_) => 2,
        };
        put_number(out, (self.key.len() as u64) << 3 | kind << 1 | u64::from(self.existed));
        out.extend_from_slice(self.key);
        match self.value {
            Value::Removed => {}
            Value::Inline(value) => put_string(out, value),
            Value::Apart(id) => out.extend_from_slice(&id.to_bytes()),
        }
    }

    #[inline(always)]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Entry<'a>> {
        let head = reader.number()?;
        let key = reader.take(head >> 3)?;
        let value = match head >> 1 & 3 {
            0 => Value::Removed,
            1 => Value::Inline(reader.string()?),
            2 => Value::Apart(NodeId::from_bytes(reader.array()?)),
            _ => return Err(Error::Corrupt("an entry is of no known kind")),
        };
        Ok(Entry { key, value, existed: head & 1 == 1 })
    }

    #[inline(always)]
    pub fn decode_key(mut reader: Reader<'a>) -> Result<&'a [u8]> {
        let head = reader.number()?;
        reader.take(head >> 3)
    }
}
