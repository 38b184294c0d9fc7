//! A writer that keeps losing races **claims** its bucket: it says in a box's scratch space how long it has waited.
//! Those who have waited less let it go first. A claim is only advice, and nothing is safer for it.

use std::rc::Rc;
use std::time::Duration;

use fabric::{Flush, Ticket};
use layout::{Bucket, Scratch};
use protocol::View;

use crate::node::lease::Lease;
use crate::step::Step;

/// `a hash of the bucket 32 | microseconds waited 32`, or zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClaimWord(u64);

/// One read of a box's claims. A bucket has two places among them, each of which other buckets share.
pub struct Claims {
    lease: Rc<Lease>,
    hash: u32,
    answer: Ticket,
}

/// Dropping it withdraws the claim, unless another has replaced it.
pub struct Claim {
    lease: Rc<Lease>,
    address: u64,
    word: u64,
    next: u64,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.lease.link.cas(self.address, self.word, self.next, Flush::No);
    }
}

impl ClaimWord {
    pub fn waited(self) -> Duration {
        Duration::from_micros(self.0 & u64::from(u32::MAX))
    }
}

impl Step {
    /// Asks for the bucket's claim. It is on the primary of the first view, or else on the next box that is willing.
    pub fn ask_claims(&self) -> Option<Claims> {
        Some(Claims::ask(self.lease_for_claims()?, self.bucket))
    }

    /// Asks for a second claim, which is made by transactions that wait for one another.
    pub fn ask_waiters(&self) -> Option<Claims> {
        Some(Claims::ask_on(self.lease_for_claims()?, !self.bucket.to_word()))
    }

    fn lease_for_claims(&self) -> Option<Rc<Lease>> {
        let (group, willing) = (self.group(), self.willing());
        let replicas = [group.primary(View::default())].into_iter().chain(group.followers(View::default()));
        Some(self.route(replicas.into_iter().find(|&replica| willing.contains(replica))?).ok()?.lease.clone())
    }
}

impl Claims {
    pub(crate) fn ask(lease: Rc<Lease>, bucket: Bucket) -> Claims {
        Claims::ask_on(lease, bucket.to_word() + 1)
    }

    fn ask_on(lease: Rc<Lease>, subject: u64) -> Claims {
        let hash = (subject.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        let answer =
            lease.link.read(Scratch::of(lease.link.greeting()).claims, Scratch::CLAIM_WORDS * 8, Flush::No);
        Claims { answer, lease, hash }
    }

    /// The claim on this bucket, if there is one and the answer has come.
    pub fn found(&self) -> Option<ClaimWord> {
        self.places()
            .map(|place| self.word(place))
            .into_iter()
            .filter(|&it| self.is_own(it))
            .max_by_key(|it| it.waited())
    }

    /// Waits for the answer, for whoever has nothing else to read meanwhile.
    pub async fn answered(&self) {
        _ = self.answer.clone().await;
    }

    fn places(&self) -> [usize; 2] {
        let (first, offset) = (self.hash as usize >> 27, 1 + self.hash as usize % (Scratch::CLAIM_WORDS - 1));
        [first, (first + offset) % Scratch::CLAIM_WORDS]
    }

    fn word(&self, place: usize) -> ClaimWord {
        let words = self.answer.peek().and_then(Result::ok);
        ClaimWord(words.and_then(|words| layout::words(words).nth(place)).unwrap_or_default())
    }

    fn is_own(&self, word: ClaimWord) -> bool {
        word.0 != 0 && word.0 >> 32 == u64::from(self.hash)
    }

    /// Where the bucket's claim is, or else where another bucket has less to lose.
    fn address(&self) -> u64 {
        let found = self.found();
        let loss = |&place: &usize| (Some(self.word(place)) != found).then(|| self.word(place).waited());
        let place = self.places().into_iter().min_by_key(loss).expect("there are two");
        Scratch::of(self.lease.link.greeting()).claims + place as u64 * 8
    }

    /// Replaces whatever claim there is. Once the claim ends, only those who have waited for `next` may go on at once.
    pub fn make(self, waited: Duration, next: Duration) -> Claim {
        let word_for = |waited: Duration| match waited.as_micros().min(u32::MAX.into()) as u64 {
            0 => 0,
            waited_us => u64::from(self.hash) << 32 | waited_us,
        };
        let (word, next, address) = (word_for(waited), word_for(next), self.address());
        self.lease.link.write(address, &word.to_le_bytes(), Flush::No);
        Claim { lease: self.lease, address, word, next }
    }
}
