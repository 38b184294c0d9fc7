//! A writer that keeps losing races **claims** its bucket: it says in a box's scratch space how long it has waited.
//! Those who have waited less let it go first. A claim is only advice, and nothing is safer for it.
//!
//! Claims, and all else that a bucket's writers tell each other, are at its [meeting places](meeting_places).

use std::rc::Rc;
use std::time::Duration;

use fabric::{Flush, Ticket};
use layout::{Bucket, Scratch};
use protocol::{Group, Replica, ReplicaSet, View};
use smallvec::SmallVec;

use crate::node::lease::Lease;
use crate::step::{Route, Step};

/// `a hash of the bucket 32 | microseconds waited 32`, or zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClaimWord(u64);

/// One read of a bucket's claims, at each of its meeting places.
pub struct Claims(SmallVec<[Table; 2]>);

/// One read of a box's claims. A bucket has two places among them, each of which other buckets share.
struct Table {
    lease: Rc<Lease>,
    hash: u32,
    answer: Ticket,
}

/// Dropping it withdraws the claim, wherever no other has replaced it.
pub struct Claim {
    addresses: SmallVec<[(Rc<Lease>, u64); 2]>,
    word: u64,
    next: u64,
}

impl Drop for Claim {
    fn drop(&mut self) {
        for (lease, address) in &self.addresses {
            lease.link.cas(*address, self.word, self.next, Flush::No);
        }
    }
}

impl ClaimWord {
    pub fn waited(self) -> Duration {
        Duration::from_micros(self.0 & u64::from(u32::MAX))
    }
}

/// Where a server that uses these replicas reads and leaves word for the bucket's other writers: on the first two, in the order
/// of the first view. Each server may do without another box, and any two still have a place in common.
#[inline]
pub(crate) fn meeting_places(group: Group, used: ReplicaSet) -> impl Iterator<Item = Replica> + Clone {
    let ([first, second], primary) = (group.followers(View::default()), group.primary(View::default()));
    [primary, first, second].into_iter().filter(move |&replica| used.contains(replica)).take(2)
}

impl Step {
    /// Asks for the bucket's claim. `None` if no box is willing.
    pub fn ask_claims(&self) -> Option<Claims> {
        Some(Claims::ask(self.meeting_leases(), self.bucket)).filter(|it| !it.0.is_empty())
    }

    /// Asks for a second claim, which is made by transactions that wait for one another.
    pub fn ask_waiters(&self) -> Option<Claims> {
        Some(Claims::ask_on(self.meeting_leases(), !self.bucket.to_word())).filter(|it| !it.0.is_empty())
    }

    /// The two boxes on which this server meets the bucket's other writers. Any other server uses at least one of them.
    pub fn meeting_places(&self) -> impl Iterator<Item = (Replica, &Route)> {
        meeting_places(self.group(), self.willing())
            .filter_map(|replica| Some((replica, self.route(replica).ok()?)))
    }

    /// The leases on its [meeting places](Step::meeting_places).
    pub fn meeting_leases(&self) -> impl Iterator<Item = &Rc<Lease>> {
        self.meeting_places().map(|(_, route)| &route.lease)
    }
}

impl Claims {
    pub(crate) fn ask<'a>(leases: impl Iterator<Item = &'a Rc<Lease>>, bucket: Bucket) -> Claims {
        Claims::ask_on(leases, bucket.to_word() + 1)
    }

    fn ask_on<'a>(leases: impl Iterator<Item = &'a Rc<Lease>>, subject: u64) -> Claims {
        let hash = (subject.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        let ask = |lease: &Rc<Lease>| {
            let address = Scratch::of(lease.link.greeting()).claims;
            Table {
                answer: lease.link.read(address, Scratch::CLAIM_WORDS * 8, Flush::No),
                lease: lease.clone(),
                hash,
            }
        };
        Claims(leases.map(ask).collect())
    }

    /// The oldest claim on this bucket, in the answers that have come.
    pub fn found(&self) -> Option<ClaimWord> {
        self.0.iter().filter_map(Table::found).max_by_key(|it| it.waited())
    }

    pub fn has_come(&self) -> bool {
        self.0.iter().all(|table| table.answer.peek().is_some())
    }

    /// Waits for the answers, for whoever has nothing else to read meanwhile.
    pub async fn answered(&self) {
        for table in &self.0 {
            _ = table.answer.clone().await;
        }
    }

    /// Replaces whatever claim there is. Once the claim ends, only those who have waited for `next` may go on at once.
    pub fn make(self, waited: Duration, next: Duration) -> Claim {
        let word_for = |waited: Duration| match waited.as_micros().min(u32::MAX.into()) as u64 {
            0 => 0,
            waited_us => u64::from(self.0[0].hash) << 32 | waited_us,
        };
        let (word, next) = (word_for(waited), word_for(next));
        let write = |table: Table| {
            let address = table.address();
            table.lease.link.write(address, &word.to_le_bytes(), Flush::No);
            (table.lease, address)
        };
        Claim { addresses: self.0.into_iter().map(write).collect(), word, next }
    }
}

impl Table {
    fn found(&self) -> Option<ClaimWord> {
        self.places()
            .map(|place| self.word(place))
            .into_iter()
            .filter(|&it| self.is_own(it))
            .max_by_key(|it| it.waited())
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
}
