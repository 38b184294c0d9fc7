//! An **excerpt**: a header without its log of posts, under a checksum of its own. A log has about a receipt for each server that
//! writes the bucket, and a get needs none of them.
//!
//! ```text
//! record    fixed part 56 | log | rest | perhaps a blob | unused | excerpt
//! excerpt   rest | checksum 8                      it ends where the record's room does
//! rest      marks | entries | perhaps a stamp
//! ```
//!
//! So the **front** of the record and the **tail** of its room are all that a get reads. The excerpt's checksum covers the fixed
//! part, which begins with the header's own checksum. So what an earlier record has left in the room does not pass.
//!
//! An excerpt is only a copy. A record may lack it, nobody repairs it, and whoever finds none that is sound reads the whole header.

use protocol::post::Log;

use crate::bits::checksum;
use crate::geometry::{Bucket, Geometry};
use crate::post::PostLog;
use crate::record::{FIXED_BYTES, Header, Parsed, State, header_checksum, rest_bytes};

const CHECKSUM_BYTES: usize = 8;

/// The lengths of a header, and of what comes behind its log.
#[derive(Clone, Copy)]
pub struct Excerpt {
    header_bytes: usize,
    rest_bytes: usize,
}

impl Excerpt {
    /// Enough of a record to tell whether it should have an excerpt.
    pub const FRONT_BYTES: usize = FIXED_BYTES + 8;

    /// `None` unless it saves a get a round trip, and more bytes than it takes.
    #[inline]
    fn new(header_bytes: usize, rest_bytes: usize) -> Option<Excerpt> {
        let (excerpt, log_bytes) =
            (Excerpt { header_bytes, rest_bytes }, header_bytes - FIXED_BYTES - rest_bytes);
        (header_bytes > Header::GUESS_BYTES && log_bytes > excerpt.bytes()).then_some(excerpt)
    }

    /// That of a new record.
    #[inline]
    pub fn of(state: &State) -> Option<Excerpt> {
        let rest_bytes = rest_bytes(state.history.marks.len(), state.entries.len(), state.stamp.is_some());
        Excerpt::new(state.header_bytes(), rest_bytes)
    }

    /// That which a record should have, by its `front`, which no checksum has vouched for yet.
    pub fn expected(front: &[u8]) -> Option<Excerpt> {
        let (header_bytes, rest_bytes) = Header::stated_lengths(front.get(..Excerpt::FRONT_BYTES)?)?;
        Excerpt::new(header_bytes, rest_bytes)
    }

    pub fn bytes(self) -> usize {
        self.rest_bytes + CHECKSUM_BYTES
    }

    /// For the `header` that has just been encoded.
    pub fn encode(self, geometry: &Geometry, bucket: Bucket, head: u64, header: &[u8]) -> Vec<u8> {
        let rest = &header[self.header_bytes - self.rest_bytes..self.header_bytes];
        [rest, &excerpt_checksum(geometry, bucket, head, header, rest).to_le_bytes()].concat()
    }

    /// The header, from the `front` that has been [expected](Excerpt::expected) to have this excerpt, and the `tail`. An empty log
    /// stands in for its own, so it is only for readers.
    pub fn parse(self, geometry: &Geometry, bucket: Bucket, head: u64, front: &[u8], tail: &[u8]) -> Parsed {
        let Some(start) = tail.len().checked_sub(self.bytes()) else { return Parsed::Longer(self.bytes()) };
        let (rest, sum) = tail[start..].split_at(self.rest_bytes);
        if !fabric::tries!("unchecked") && sum != excerpt_checksum(geometry, bucket, head, front, rest).to_le_bytes() {
            return Parsed::Damaged;
        }
        Parsed::Sound(Header::decode(front, rest, |_, _| PostLog { log: Log::open(0), used_at_s: 0 }))
    }
}

fn excerpt_checksum(geometry: &Geometry, bucket: Bucket, head: u64, front: &[u8], rest: &[u8]) -> u64 {
    if fabric::tries!("unbound") { return checksum(header_checksum(geometry, bucket, 0, &[]), rest); }
    checksum(header_checksum(geometry, bucket, head, &front[..FIXED_BYTES]), rest)
}
