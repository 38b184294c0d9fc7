//! What a box does, and how it is asked.
//!
//! A box has two address spaces. The **region**, from address 0, is persistent. The **scratch** space,
//! from [`SCRATCH`], is zero after every boot and begins with the lease table.
//!
//! # The contract
//!
//! This is all that code outside this crate may count on. A box over TCP does more, and an RDMA [card](crate::card)
//! does no more.
//!
//! **Order, on one connection.** Frames are answered in order, but a frame is no unit: any part of it may land alone.
//!
//! | earlier verb | a later read | a later write or CAS |
//! |---|---|---|
//! | write | follows it | follows it |
//! | read or CAS | follows it | may pass it, unless it has been answered or a [`Verb::Fence`] is between them |
//!
//! **Atomicity.** No aligned 8-byte word is ever read or written in halves. Nothing longer is atomic. A CAS is atomic
//! against other CASes only: a write of the same word, at the same time, may be lost even if the CAS fails.
//!
//! **Durability.** A change is visible at once, and durable only after a flush that covers it, whoever sends that flush.
//! A verb's own flush covers what that verb wrote or returned, and is complete before its frame is answered. The flush of
//! a *write* is also complete before any later CAS of the connection takes effect, unless it is [`Flush::Grouped`].
//! All other flushes may be grouped, which is what lets a disk serve a whole frame with two syncs.
//!
//! **Leases.** A frame carries a [`Pass`], and each of its verbs takes effect only while the lease table holds that
//! key in that slot. A frame without a pass reaches the scratch space only. A refused verb ends the connection.
//! A key is changed only by a CAS, which has *no* order with any other verb, fence or not: await it.
//! Once it is answered, or the slot's new value is readable, no verb under the old key takes effect.
//!
//! # Bytes (little-endian)
//!
//! ```text
//! request  length u32 | 0 u32 | slot u32 | key u64 | verbs         the length counts all after the zero
//! verb     address u56, opcode u8 | operands                       opcode | 0x80: then flush the same bytes; | 0xc0: grouped
//!            read: length u32    write: length u32, bytes    cas: expected u64, new u64    flush: length u32    fence: none
//! reply    length u32 | 0 u32 | for each read its bytes, for each CAS the word that it found
//! refusal  (1 << 31 | reason) u32 | 0 u32
//! ```
//!
//! The checksum finds damage, not forgery. Over TCP each of these is followed by a tag that proves who sent
//! it (`tcp/mac.rs`).

use bytes::{Buf, BufMut};

/// The version of this format. Peers that differ refuse each other when they connect.
pub const VERSION: u16 = 10;
/// The first address of the scratch space.
pub const SCRATCH: u64 = 1 << 55;
/// A slot of the lease table: the key, then one word that the box does not interpret.
pub const LEASE_SLOT_BYTES: u64 = 16;
/// The length in front of every frame.
pub const PREFIX_BYTES: usize = 8;
/// The most that may follow the prefix, in a request or a reply.
pub const FRAME_BYTES_MAX: usize = 4 << 20;

pub(crate) const REQUEST_HEADER_BYTES: usize = PREFIX_BYTES + 12;
const ADDRESS_BITS: u32 = 56;
const REFUSED: u32 = 1 << 31;
const NO_SLOT: u32 = u32::MAX;
const READ: u8 = 1;
const WRITE: u8 = 2;
const CAS: u8 = 3;
const FLUSH: u8 = 4;
const FENCE: u8 = 5;
const THEN_FLUSH: u8 = 0x80;
const GROUPED: u8 = 0x40;

/// Names one run of a box: `random 40 | medium 24`, and never zero. A card's [addresses](crate::card::base_address)
/// come from the upper half, which must be random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BootId(pub u64);

impl BootId {
    const MEDIUM: u64 = (1 << 24) - 1;

    /// `medium` is a hash that changes if the box can tell that its region has been copied or restored.
    pub fn new(medium: u64, random: u64) -> BootId {
        BootId(random & !BootId::MEDIUM | (BootId::MEDIUM + 1) | medium & BootId::MEDIUM)
    }

    pub fn has_medium_of(self, other: BootId) -> bool {
        (self.0 ^ other.0) & BootId::MEDIUM == 0
    }
}

/// What a box tells a new connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Greeting {
    pub boot: BootId,
    pub region_bytes: u64,
    pub scratch_bytes: u64,
    /// How many of those, at the end, are in proportion to the region. The others are the same on every box.
    pub bulk_bytes: u64,
    pub lease_slots: u32,
    /// A flush of changed bytes waits for a disk, and holds up the verbs behind it on its connection.
    pub on_disk: bool,
}

/// A slot of the lease table, and the key that it must hold. A key is never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pass {
    pub slot: u32,
    pub key: u64,
}

/// Where the key of a lease slot is.
pub const fn lease_address(slot: u32) -> u64 {
    SCRATCH + slot as u64 * LEASE_SLOT_BYTES
}

/// Whether a flush of the same bytes follows a verb. Nearly every verb has one, so the two share an opcode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flush {
    No,
    Yes,
    /// The same, but no later CAS waits for it even if the verb is a write.
    Grouped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb<'a> {
    Read {
        address: u64,
        length: u32,
        flush: Flush,
    },
    Write {
        address: u64,
        bytes: &'a [u8],
        flush: Flush,
    },
    Cas {
        address: u64,
        expected: u64,
        new: u64,
        flush: Flush,
    },
    Flush {
        address: u64,
        length: u32,
    },
    /// Later writes and CASes wait for all earlier verbs. It is free over TCP, and costs a card a round trip.
    Fence,
}

/// Why a box ended a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("malformed frame; check that both ends run the same version")]
    Malformed = 1,
    #[error("address out of range or misaligned")]
    OutOfRange = 2,
    #[error("the lease was revoked")]
    Revoked = 3,
    #[error("the box could not write to its medium; check its disk")]
    Medium = 4,
}

impl Verb<'_> {
    /// The address and the number of bytes that the verb touches.
    #[inline]
    pub fn span(&self) -> (u64, usize) {
        match *self {
            Verb::Read { address, length, .. } | Verb::Flush { address, length } => {
                (address, length as usize)
            }
            Verb::Write { address, bytes, .. } => (address, bytes.len()),
            Verb::Cas { address, .. } => (address, 8),
            Verb::Fence => (SCRATCH, 0),
        }
    }

    /// Whether it is a flush, or comes with one.
    #[inline]
    pub fn flushes(&self) -> bool {
        match *self {
            Verb::Read { flush, .. } | Verb::Write { flush, .. } | Verb::Cas { flush, .. } => {
                flush != Flush::No
            }
            Verb::Flush { .. } => true,
            Verb::Fence => false,
        }
    }

    /// Whether later CASes wait for its flush.
    #[inline]
    pub fn flushes_before_cas(&self) -> bool {
        matches!(self, Verb::Write { flush: Flush::Yes, .. })
    }

    /// Whether it claims or revokes a lease. No card can do that, so the box's agent does.
    pub fn changes_lease(&self, greeting: &Greeting) -> bool {
        let table = SCRATCH..lease_address(greeting.lease_slots);
        matches!(*self, Verb::Cas { address, .. } if table.contains(&address))
    }

    #[inline]
    pub fn reply_bytes(&self) -> usize {
        match *self {
            Verb::Read { length, .. } => length as usize,
            Verb::Cas { .. } => 8,
            Verb::Write { .. } | Verb::Flush { .. } | Verb::Fence => 0,
        }
    }

    #[inline(always)]
    pub fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Verb::Read { address, length, flush } => put_sized(out, READ, flush, address, length),
            Verb::Flush { address, length } => put_sized(out, FLUSH, Flush::No, address, length),
            Verb::Write { address, bytes, flush } => {
                put_write_header(out, address, bytes.len(), flush);
                out.extend_from_slice(bytes);
            }
            Verb::Cas { address, expected, new, flush } => {
                let words = [opcode_word(CAS, flush, address), expected, new];
                out.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
            }
            Verb::Fence => out.put_u64_le(opcode_word(FENCE, Flush::No, 0)),
        }
    }
}

#[inline]
fn opcode_word(opcode: u8, flush: Flush, address: u64) -> u64 {
    assert!(address >> ADDRESS_BITS == 0);
    let opcode = match flush {
        Flush::No => opcode,
        Flush::Yes => opcode | THEN_FLUSH,
        Flush::Grouped => opcode | THEN_FLUSH | GROUPED,
    };
    u64::from(opcode) << ADDRESS_BITS | address
}

#[inline]
fn put_sized(out: &mut Vec<u8>, opcode: u8, flush: Flush, address: u64, length: u32) {
    let verb = u128::from(length) << 64 | u128::from(opcode_word(opcode, flush, address));
    out.extend_from_slice(&verb.to_le_bytes()[..12]);
}

#[inline]
pub(crate) fn put_write_header(out: &mut Vec<u8>, address: u64, length: usize, flush: Flush) {
    put_sized(out, WRITE, flush, address, length as u32);
}

/// The verbs of a request, decoded as they are asked for.
#[derive(Clone, Debug)]
pub struct Verbs<'a>(&'a [u8]);

impl<'a> Verbs<'a> {
    #[inline]
    fn decode(&mut self) -> Option<Verb<'a>> {
        let word = self.0.try_get_u64_le().ok()?;
        let opcode = (word >> ADDRESS_BITS) as u8;
        let address = word & ((1 << ADDRESS_BITS) - 1);
        let flush = match opcode & (THEN_FLUSH | GROUPED) {
            0 => Flush::No,
            THEN_FLUSH => Flush::Yes,
            GROUPED => return None,
            _ => Flush::Grouped,
        };
        match opcode & !(THEN_FLUSH | GROUPED) {
            READ => Some(Verb::Read { address, length: self.0.try_get_u32_le().ok()?, flush }),
            FLUSH => Some(Verb::Flush { address, length: self.0.try_get_u32_le().ok()? }),
            WRITE => {
                let length = self.0.try_get_u32_le().ok()? as usize;
                Some(Verb::Write { address, bytes: self.0.split_off(..length)?, flush })
            }
            CAS => {
                let expected = self.0.try_get_u64_le().ok()?;
                let new = self.0.try_get_u64_le().ok()?;
                Some(Verb::Cas { address, expected, new, flush })
            }
            FENCE => Some(Verb::Fence),
            _ => None,
        }
    }
}

impl<'a> Iterator for Verbs<'a> {
    type Item = Result<Verb<'a>, Refusal>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.0.is_empty() {
            return None;
        }
        let verb = self.decode();
        if verb.is_none() {
            self.0 = &[];
        }
        Some(verb.ok_or(Refusal::Malformed))
    }
}

/// The size of the whole frame that begins with `prefix`, or the refusal that it stands for.
pub fn frame_bytes(prefix: &[u8; PREFIX_BYTES]) -> Result<usize, Refusal> {
    let length = (&prefix[..]).get_u32_le();
    if length as usize <= FRAME_BYTES_MAX {
        return Ok(PREFIX_BYTES + length as usize);
    }
    let known = [Refusal::OutOfRange, Refusal::Revoked, Refusal::Medium];
    Err(known.into_iter().find(|&reason| length == REFUSED | reason as u32).unwrap_or(Refusal::Malformed))
}

/// Fills in the prefix, for which `frame` has left room.
pub fn seal(frame: &mut [u8]) {
    let (mut prefix, body) = frame.split_at_mut(PREFIX_BYTES);
    assert!(body.len() <= FRAME_BYTES_MAX);
    prefix.put_u64_le(body.len() as u64);
}

/// The body of a whole frame, if its length is right. Damage on the way is for the transport to find.
pub fn unseal(frame: &[u8]) -> Result<&[u8], Refusal> {
    let (prefix, body) = frame.split_first_chunk().ok_or(Refusal::Malformed)?;
    let sound = frame_bytes(prefix)? == frame.len() && prefix[4..] == [0; 4];
    if sound { Ok(body) } else { Err(Refusal::Malformed) }
}

/// Fills in the header, for which `frame` has left room.
pub(crate) fn seal_request(frame: &mut [u8], pass: Option<Pass>) {
    let Pass { slot, key } = pass.unwrap_or(Pass { slot: NO_SLOT, key: 0 });
    let mut header = &mut frame[PREFIX_BYTES..REQUEST_HEADER_BYTES];
    header.put_u32_le(slot);
    header.put_u64_le(key);
    seal(frame);
}

/// Checks a whole request, and returns its pass and its verbs.
pub fn open_request(frame: &[u8]) -> Result<(Option<Pass>, Verbs<'_>), Refusal> {
    let mut body = unseal(frame).map_err(|_| Refusal::Malformed)?;
    match (body.try_get_u32_le(), body.try_get_u64_le()) {
        (Ok(NO_SLOT), Ok(_)) => Ok((None, Verbs(body))),
        (Ok(slot), Ok(key)) if key != 0 => Ok((Some(Pass { slot, key }), Verbs(body))),
        _ => Err(Refusal::Malformed),
    }
}

/// The last frame of a connection.
pub fn refusal_frame(reason: Refusal) -> [u8; PREFIX_BYTES] {
    u64::from(REFUSED | reason as u32).to_le_bytes()
}
