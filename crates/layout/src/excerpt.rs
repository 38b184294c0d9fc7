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
use crate::record::{FIXED_BYTES, Header, Parsed, State, header_checksum};

const CHECKSUM_BYTES: usize = 8;

/// Where a header's log ends, and where the header does.
#[derive(Clone, Copy)]
pub struct Excerpt {
    log_end: usize,
    header_bytes: usize,
}

impl Excerpt {
    /// Enough of a record to tell whether it should have an excerpt.
    pub const FRONT_BYTES: usize = FIXED_BYTES + 8;

    /// `None` unless it saves a get a round trip and more bytes than it takes.
    fn new(receipts: usize, header_bytes: usize) -> Option<Excerpt> {
        let excerpt = Excerpt { log_end: FIXED_BYTES + PostLog::bytes_for(receipts), header_bytes };
        (header_bytes > Header::GUESS_BYTES && excerpt.log_end > excerpt.bytes()).then_some(excerpt)
    }

    /// That of a new record.
    #[inline]
    pub fn of(state: &State) -> Option<Excerpt> {
        Excerpt::new(state.posts.as_ref()?.log.receipts.len(), state.header_bytes())
    }

    /// That which a record should have, by its `front`, which no checksum has vouched for yet.
    pub fn expected(front: &[u8]) -> Option<Excerpt> {
        let front = front.get(..Excerpt::FRONT_BYTES)?;
        Excerpt::new(Header::stated_receipts(front)?, Header::stated_bytes(front)?)
    }

    pub fn bytes(self) -> usize {
        self.header_bytes - self.log_end + CHECKSUM_BYTES
    }

    /// For the `header` that has just been encoded.
    pub fn encode(self, geometry: &Geometry, bucket: Bucket, head: u64, header: &[u8]) -> Vec<u8> {
        let rest = &header[self.log_end..self.header_bytes];
        [rest, &excerpt_checksum(geometry, bucket, head, header, rest).to_le_bytes()].concat()
    }

    /// The header, from the `front` that has been [expected](Excerpt::expected) to have this excerpt, and the `tail`. Its log has no
    /// receipts and vouches for no state, so no writer can build on it.
    pub fn parse(self, geometry: &Geometry, bucket: Bucket, head: u64, front: &[u8], tail: &[u8]) -> Parsed {
        let Some(start) = tail.len().checked_sub(self.bytes()) else { return Parsed::Longer(self.bytes()) };
        let (rest, sum) = tail[start..].split_at(self.bytes() - CHECKSUM_BYTES);
        if sum != excerpt_checksum(geometry, bucket, head, front, rest).to_le_bytes() {
            return Parsed::Damaged;
        }
        let log = Log { since: u64::MAX, overwritten: u64::MAX, receipts: Vec::new() };
        Parsed::Sound(Header::decode(front, rest, |_, _| PostLog { log, used_at_s: 0 }))
    }
}

fn excerpt_checksum(geometry: &Geometry, bucket: Bucket, head: u64, front: &[u8], rest: &[u8]) -> u64 {
    checksum(header_checksum(geometry, bucket, head, &front[..FIXED_BYTES]), rest)
}
