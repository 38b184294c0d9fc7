//! What clients sent and got. Every key starts absent.

use serde::{Deserialize, Serialize};

/// The driver's number for a key. Keys that meet in an [`Request::Update`] are judged together.
pub type Key = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Value {
    /// Bytes that at most one call ever writes to this key.
    Token(u64),
    /// Decimal text, as increments read and write it.
    Number(i64),
    /// Bytes that nobody wrote to this key: torn, damaged, or another key's.
    Garbage,
}

const HEADER_BYTES: usize = 13;

impl Value {
    /// The bytes to store. A token takes `size_bytes` (at least 13), and each byte depends on the key, the
    /// token and the size, so that a mixture, a prefix or a neighbour's value decodes as garbage.
    pub fn encode(self, key: Key, size_bytes: usize) -> Vec<u8> {
        let token = match self {
            Value::Token(token) => token,
            Value::Number(number) => return number.to_string().into_bytes(),
            Value::Garbage => return b"garbage".to_vec(),
        };
        let size_bytes = size_bytes.max(HEADER_BYTES);
        let mut bytes = Vec::with_capacity(size_bytes + 8);
        bytes.push(b'T');
        bytes.extend(token.to_le_bytes());
        let mut word = mix(mix(mix(key) ^ token) ^ size_bytes as u64);
        while bytes.len() < size_bytes {
            bytes.extend(word.to_le_bytes());
            word = mix(word);
        }
        bytes.truncate(size_bytes);
        bytes
    }

    pub fn decode(key: Key, bytes: &[u8]) -> Value {
        let claimed = match bytes.strip_prefix(b"T").and_then(|rest| rest.first_chunk()) {
            Some(token) => Some(Value::Token(u64::from_le_bytes(*token))),
            None => str::from_utf8(bytes).ok().and_then(|text| text.parse().ok()).map(Value::Number),
        };
        claimed.filter(|value| value.encode(key, bytes.len()) == bytes).unwrap_or(Value::Garbage)
    }
}

/// SplitMix64's step.
pub(crate) fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// What a read saw. Without a `version` (a gateway's GET), the expiry counts as unseen too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Item {
    pub value: Value,
    pub version: Option<u64>,
    pub expires_at_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Absent,
    Present,
    At(u64),
}

/// What an atomic update does to one of its keys, after reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Keep,
    Put {
        value: Value,
        expires_at_ms: Option<u64>,
    },
    Delete,
    /// Adds to a number (absent is 0) and keeps its expiry. Leaves any other value alone.
    Add(i64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Get {
        key: Key,
    },
    Put {
        key: Key,
        value: Value,
        expires_at_ms: Option<u64>,
    },
    PutIf {
        key: Key,
        value: Value,
        expires_at_ms: Option<u64>,
        condition: Condition,
    },
    /// A plain delete has the condition `Present`.
    Delete {
        key: Key,
        condition: Condition,
    },
    Increment {
        key: Key,
        by: i64,
        min: i64,
        max: i64,
    },
    Expire {
        key: Key,
        expires_at_ms: Option<u64>,
    },
    /// Each key once. With nothing but `Keep`, a snapshot read.
    Update {
        changes: Vec<(Key, Change)>,
    },
}

impl Request {
    pub fn keys(&self) -> impl Iterator<Item = Key> + '_ {
        let (one, many) = match self {
            Request::Get { key }
            | Request::Put { key, .. }
            | Request::PutIf { key, .. }
            | Request::Delete { key, .. }
            | Request::Increment { key, .. }
            | Request::Expire { key, .. } => (Some(*key), &[][..]),
            Request::Update { changes } => (None, &changes[..]),
        };
        one.into_iter().chain(many.iter().map(|(key, _)| *key))
    }

    pub fn is_read(&self) -> bool {
        match self {
            Request::Get { .. } => true,
            Request::Update { changes } => changes.iter().all(|(_, change)| *change == Change::Keep),
            _ => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// To a get.
    Got(Option<Item>),
    /// To a put, a conditional put, a delete or an expire that took effect.
    Applied,
    /// To a conditional put that took effect and told its version.
    AppliedAt(u64),
    /// The condition failed, or there was nothing to delete or expire.
    Declined,
    /// To an increment: the new number.
    Counted(i64),
    /// To an increment: the unchanged number.
    OutOfBounds(i64),
    NotANumber,
    /// To an update: what each key held before it, in the request's order.
    Read(Vec<Option<Item>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Refusal {
    Unavailable,
    Busy,
    Full,
    Corrupt,
    Invalid,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done(Reply),
    /// Certainly not done, now or later.
    NotDone(Refusal),
    /// May take effect once, at any time after the call, or never.
    Unknown,
}

/// One call. Times are nanoseconds on the same scale as `expires_at_ms`. One call precedes another only if it
/// returned strictly before the other was called.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub client: u32,
    pub request: Request,
    pub called_ns: u64,
    /// `None` if the caller died first; the outcome is then `Unknown`.
    pub returned_ns: Option<u64>,
    /// `None` if the caller was paused or killed, and so could not keep it.
    pub deadline_ns: Option<u64>,
    pub outcome: Outcome,
}

/// Calls in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub calls: Vec<Call>,
}

impl History {
    /// Notes a call before it is sent, and returns its index. Until [`History::end`] its outcome is unknown.
    pub fn begin(&mut self, client: u32, request: Request, now_ns: u64, deadline_ns: Option<u64>) -> usize {
        let outcome = Outcome::Unknown;
        self.calls.push(Call { client, request, called_ns: now_ns, returned_ns: None, deadline_ns, outcome });
        self.calls.len() - 1
    }

    pub fn end(&mut self, index: usize, outcome: Outcome, now_ns: u64) {
        let call = &mut self.calls[index];
        assert!(call.returned_ns.is_none(), "call {index} returned twice");
        (call.outcome, call.returned_ns) = (outcome, Some(now_ns));
    }

    /// Frees the open calls of a client that is being paused or killed from their deadlines.
    pub fn excuse(&mut self, client: u32) {
        let open = self.calls.iter_mut().filter(|call| call.client == client && call.returned_ns.is_none());
        open.for_each(|call| call.deadline_ns = None);
    }
}
