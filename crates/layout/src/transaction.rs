//! What a transaction keeps in buckets while it runs. [`protocol::transaction`] has the rules.
//!
//! Each thing is an ordinary entry with a blob, so it is copied, split, swept and scrubbed like a value.
//!
//! ```text
//! role       fingerprint         write             kind                    blob
//! staged     the key's ^ 1       random            the value's             key    | one part of the new value
//! intent     the key's ^ 2       the transaction   replaces 1, closes 1    key    | note with the anchor
//! decision   the anchor's ^ id   the transaction   pending or committed    anchor | note with a key of each other tag
//! receipt    the key's ^ id      the transaction   2, with a decision's role   that of the intent which it was
//!
//! note       began 8 | patience 4 | for each key: length 2, key
//! ```
//!
//! A large transaction has [aliases](Geometry::abbreviate) in place of the long keys in its intents and notes.
//!
//! To commit, to abort and to apply an intent all take only a new header. An intent has no deadline, and that field
//! counts its stays.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use protocol::transaction::{Decision, Effect};

use crate::geometry::{Fingerprint, Geometry};
use crate::record::{Blob, Entry, Role, ValueKind, WriteId};

const RECEIPT: ValueKind = ValueKind(2);
const RELIC: ValueKind = ValueKind(3);

/// A bit of an intent's kind.
const CLOSES: u8 = 2;

/// A random number that names one attempt at a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransactionId(pub u64);

/// The blob of an intent or of a decision. Its times only say how long to wait.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Note {
    /// When the transaction's call began, in milliseconds since 1970. Of two that wait for each other, the older wins.
    pub began_ms: u64,
    /// How long its coordinator asks others to wait before they abort it.
    pub patience: Duration,
    pub keys: Vec<Bytes>,
}

/// The top bit of the word of [`Note::began_ms`] means nothing. Stored notes may have it set.
const TIME_BITS: u64 = u64::MAX >> 1;

impl Note {
    pub fn encode(&self) -> Bytes {
        let mut out = Vec::new();
        out.put_u64_le(self.began_ms & TIME_BITS);
        out.put_u32_le(self.patience.as_micros().try_into().unwrap_or(u32::MAX));
        for key in &self.keys {
            out.put_u16_le(key.len() as u16);
            out.put_slice(key);
        }
        out.into()
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Note> {
        let word = bytes.try_get_u64_le().ok()?;
        let patience = Duration::from_micros(bytes.try_get_u32_le().ok()?.into());
        let mut keys = Vec::new();
        while !bytes.is_empty() {
            let length = bytes.try_get_u16_le().ok()?;
            keys.push(Bytes::copy_from_slice(bytes.split_off(..usize::from(length))?));
        }
        Some(Note { began_ms: word & TIME_BITS, patience, keys })
    }
}

impl Entry {
    /// The same entry in another role, for the same key.
    pub fn in_role(self, role: Role) -> Entry {
        let unmasked = Entry { role, fingerprint: self.key_fingerprint(), ..self };
        Entry { fingerprint: unmasked.key_fingerprint(), ..unmasked }
    }

    /// The transaction of an intent or of a decision.
    pub fn transaction(&self) -> Option<TransactionId> {
        matches!(self.role, Role::Intent | Role::Decision).then_some(TransactionId(self.write.0))
    }

    /// `None` unless this is an intent.
    pub fn effect(&self) -> Option<Effect> {
        let effect = match self.kind.0 {
            0 => Effect::Keep,
            CLOSES => Effect::Close,
            _ => Effect::Replace,
        };
        (self.role == Role::Intent).then_some(effect)
    }

    /// Whether this is an intent that readers must wait for.
    pub fn closes(&self) -> bool {
        self.role == Role::Intent && self.kind.0 & CLOSES != 0
    }

    pub fn set_effect(&mut self, replaces: bool, closes: bool) {
        self.kind = ValueKind(u8::from(replaces) | if closes { CLOSES } else { 0 });
    }

    /// How many salvages have put a stay on this intent.
    pub fn stays(&self) -> u64 {
        self.expires_at_ms.unwrap_or(0)
    }

    pub fn add_stay(&mut self) {
        self.expires_at_ms = Some(self.stays() + 1);
    }

    /// What is left of an intent that has been applied. It keeps the intent's blob.
    pub fn as_receipt(&self) -> Entry {
        Entry { kind: RECEIPT, expires_at_ms: None, ..self.in_role(Role::Decision) }
    }

    #[inline]
    pub fn is_receipt(&self) -> bool {
        (self.role, self.kind) == (Role::Decision, RECEIPT)
    }

    /// `None` unless this is a decision, or a receipt, which says as much as a committed one.
    pub fn decision(&self) -> Option<Decision> {
        let decision = if self.kind.0 == 0 { Decision::Pending } else { Decision::Committed };
        (self.role == Role::Decision).then_some(decision)
    }

    pub fn set_committed(&mut self) {
        self.kind = ValueKind(1);
    }

    /// What a salvage makes of a committed decision or a receipt whose blob is lost. It still says that the transaction has
    /// committed. But nobody knows where its intents are, so nobody but its coordinator may remove it.
    pub fn as_relic(&self, geometry: &Geometry) -> (Entry, Blob) {
        let blob = Blob { key: Bytes::new(), value: Note::default().encode() };
        let mut relic = Entry {
            fingerprint: Fingerprint(geometry.fingerprint(&blob.key).0 ^ self.write.0),
            kind: RELIC,
            key_bytes: 0,
            value_bytes: blob.value.len() as u16,
            ..self.unplaced()
        };
        relic.checksum = relic.checksum_of(geometry, &blob.value);
        (relic, blob)
    }

    #[inline]
    pub fn is_relic(&self) -> bool {
        (self.role, self.kind) == (Role::Decision, RELIC)
    }

    /// Whether this belongs to a transaction, and is yet to be tidied up. A [relic](Entry::as_relic) never is.
    #[inline]
    pub fn is_untidy(&self) -> bool {
        !matches!(self.role, Role::Value | Role::Kept) && !self.is_relic()
    }
}

impl From<TransactionId> for WriteId {
    fn from(id: TransactionId) -> WriteId {
        WriteId(id.0)
    }
}

/// The first entry of the intent on a key.
#[inline]
pub fn intent_on(entries: &[Entry], key: Fingerprint) -> Option<&Entry> {
    entries.iter().find(|entry| entry.role == Role::Intent && entry.key_fingerprint() == key)
}

/// The deadline at which an entry may be dropped. A key that has an intent does not expire until that is gone.
pub fn reapable_at_ms(entries: &[Entry], entry: &Entry) -> Option<u64> {
    entry
        .expires_at_ms
        .filter(|_| entry.role == Role::Value && intent_on(entries, entry.fingerprint).is_none())
}

#[test]
fn a_note_survives_its_encoding_and_a_cut_one_is_refused() {
    let keys = vec![Bytes::from("seat"), Bytes::new(), Bytes::from("cart")];
    let note = Note { began_ms: 1 << 41, patience: Duration::from_millis(24), keys };
    let bytes = note.encode();
    let mut with_top_bit = bytes.to_vec();
    with_top_bit[7] |= 0x80;
    assert_eq!(Note::decode(&with_top_bit).as_ref(), Some(&note));
    assert_eq!(Note::decode(&bytes), Some(note));
    assert_eq!(Note::decode(&bytes[..bytes.len() - 1]), None);
}
