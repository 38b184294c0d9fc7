//! An increment that one server posts on a box for another to carry out, and the answer to it.
//!
//! ```text
//! post      posted or claimed 1 | key's check 24 | nonce 38 | stub 1        one word for each lease slot
//! permit    zero 1 | random 63                                               in the place of a claimed post
//! note      generation | view | seq | checksum
//! order     bucket | fingerprint | by | least | most | deadline | patience 24, second box 8, slot 32 | checksum
//! receipt   company, outcome | value | checksum
//! ```

use protocol::{BoxId, Generation, Rank, View};

use crate::bits::{bits, checksum_words, words};
use crate::geometry::{Bucket, Fingerprint};

/// Changes only by CAS once it is posted: the claim and the withdrawal exclude each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Post(pub u64);

impl Post {
    const POSTED: u64 = 1 << 63;

    pub fn new(fingerprint: Fingerprint, nonce: u64) -> Post {
        Post(Post::POSTED | bits(fingerprint.0, 0, 24) << 39 | bits(nonce, 0, 38) << 1)
    }

    /// Whether this is unclaimed, and probably about that key.
    pub fn awaits(self, fingerprint: Fingerprint) -> bool {
        self.0 >> 39 == Post::new(fingerprint, 0).0 >> 39
    }

    pub fn claimed(self) -> Post {
        Post(self.0 & !Post::POSTED)
    }

    /// The word on the second box. No combiner looks for it there. Once claimed, it is the same as the post.
    pub fn stub(self) -> u64 {
        self.claimed().0 | 1
    }

    /// That chooses the place of its receipt.
    pub fn has_odd_nonce(self) -> bool {
        self.0 & 2 != 0
    }
}

/// Lets a combiner put a post in one state, whose author this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Permit(pub u64);

impl Permit {
    pub const NOTE_BYTES: usize = 32;

    pub fn new(random: u64) -> Permit {
        Permit((random & !Post::POSTED).max(1))
    }

    /// Says which rank the state is to have.
    pub fn note(self, Rank { view, seq }: Rank) -> Vec<u8> {
        encode(Post(self.0), [view.generation.0, view.number, seq])
    }

    pub fn rank_in(self, note: &[u8]) -> Option<Rank> {
        let [generation, number, seq] = decode(Post(self.0), note)?;
        Some(Rank { view: View { generation: Generation(generation), number }, seq })
    }
}

/// Where a post's stub is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StubPlace {
    pub box_id: BoxId,
    pub slot: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    pub bucket: Bucket,
    pub fingerprint: Fingerprint,
    pub by: i64,
    pub least: i64,
    pub most: i64,
    /// By the wall clock. The order of a server that has died is not carried out much later.
    pub deadline_ms: u64,
    /// A combiner must answer within this long of its claim. Its poster can wait no longer.
    pub patience_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub outcome: u32,
    /// How many posts were claimed together with this one.
    pub company: u32,
    pub value: i64,
}

/// The checksum ties the fields to one post, so a torn, late or earlier one is never taken for it.
fn encode<const N: usize>(post: Post, fields: [u64; N]) -> Vec<u8> {
    fields.into_iter().chain([checksum_words(post.0, fields)]).flat_map(u64::to_le_bytes).collect()
}

fn decode<const N: usize>(post: Post, bytes: &[u8]) -> Option<[u64; N]> {
    let mut words = words(bytes);
    let fields = std::array::from_fn(|_| words.next().unwrap_or(0));
    (words.next()? == checksum_words(post.0, fields)).then_some(fields)
}

impl Order {
    pub const BYTES: usize = 64;
    pub const PATIENCE_MS_MAX: u32 = (1 << 24) - 1;

    pub fn encode(&self, post: Post, stub: StubPlace) -> Vec<u8> {
        encode(
            post,
            [
                self.bucket.to_word(),
                self.fingerprint.0,
                self.by as u64,
                self.least as u64,
                self.most as u64,
                self.deadline_ms,
                u64::from(self.patience_ms) << 40 | u64::from(stub.box_id.0) << 32 | u64::from(stub.slot),
            ],
        )
    }

    pub fn decode(post: Post, bytes: &[u8]) -> Option<(Order, StubPlace)> {
        let [bucket, fingerprint, by, least, most, deadline_ms, stub] = decode(post, bytes)?;
        let (bucket, fingerprint) = (Bucket::from_word(bucket), Fingerprint(fingerprint));
        let (by, least, most) = (by as i64, least as i64, most as i64);
        let patience_ms = (stub >> 40) as u32;
        let stub = StubPlace { box_id: BoxId((stub >> 32) as u8), slot: stub as u32 };
        Some((Order { bucket, fingerprint, by, least, most, deadline_ms, patience_ms }, stub))
    }
}

impl Receipt {
    pub const BYTES: usize = 24;

    pub fn encode(&self, post: Post) -> Vec<u8> {
        encode(post, [u64::from(self.company) << 32 | u64::from(self.outcome), self.value as u64])
    }

    /// A **draft** counts only if the state of its permit is committed.
    pub fn encode_draft(&self, permit: Permit) -> Vec<u8> {
        self.encode(Post(permit.0))
    }

    pub fn decode_draft(permit: Permit, bytes: &[u8]) -> Option<Receipt> {
        Receipt::decode(Post(permit.0), bytes)
    }

    pub fn decode(post: Post, bytes: &[u8]) -> Option<Receipt> {
        let [packed, value] = decode(post, bytes)?;
        Some(Receipt { outcome: packed as u32, company: (packed >> 32) as u32, value: value as i64 })
    }
}
