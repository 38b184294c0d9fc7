//! Taking a post back from a [combiner](crate::combine) that has claimed it, and then fallen silent.
//!
//! A claim alone allows no swap. For each attempt the combiner CASes a new **permit** into the post's word and the stub's,
//! and swaps only once it has both. The permit is the author of that attempt's state. It is sent behind a note of the
//! attempt's rank, and travels while the record is read.
//!
//! A poster whose word has stood still CASes it to zero, on either box. No later attempt then gets its permit, and all
//! earlier ones were in vain. So only the one that the word named is open, and the bucket itself tells its fate.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use fabric::{Broken, Flush, Host, Ticket};
use layout::{Bucket, Lane, Order, Permit, Post, Receipt, Scratch};
use protocol::Mark;
use replica::register::{self, Fate};
use replica::{Lease, Retry};

use crate::types::Increment;

/// Where one box has a post or its stub.
pub struct Pigeonhole {
    pub lease: Rc<Lease>,
    pub lane: Lane,
    pub slot: u32,
    pub post: Post,
}

impl Pigeonhole {
    pub fn cas(&self, expected: u64, new: u64) -> Ticket {
        self.lease.link.cas(self.lane.post(self.slot), expected, new, Flush::No)
    }

    pub fn read_receipt(&self) -> Ticket {
        self.lease.link.read(self.lane.receipt(self.slot, self.post), Receipt::BYTES, Flush::No)
    }

    pub fn write_receipt(&self, bytes: &[u8]) -> Ticket {
        self.lease.link.write(self.lane.receipt(self.slot, self.post), bytes, Flush::No)
    }

    /// Waits until the combiner has left the word as it is for too long, and takes it away. Returns what it was.
    pub async fn take_back(
        &self,
        host: &(dyn Host + 'static),
        too_long: impl Fn() -> Duration,
        mut found: u64,
    ) -> Result<u64, Broken> {
        loop {
            host.sleep(too_long()).await;
            match self.cas(found, 0).word().await? {
                same if same == found => return Ok(found),
                other => found = other,
            }
        }
    }

    /// What has become of a post that was [taken back](Self::take_back) as `word`: its receipt, if it was carried
    /// out. `None` if only the combiner can tell.
    pub async fn inquire(&self, retry: Retry, word: u64) -> Option<Option<Receipt>> {
        if word == self.post.claimed().0 {
            return Some(None);
        }
        let permit = Permit(word);
        let note = self.lease.link.read(note_address(&self.lease, permit)?, Permit::NOTE_BYTES, Flush::No);
        let attempt = Mark { rank: permit.rank_in(&note.await.ok()?)?, author: permit.0 };
        match register::inquest(retry, attempt).await.ok()? {
            Fate::Dropped => Some(None),
            Fate::Applied => Receipt::decode_draft(permit, &self.read_receipt().await.ok()?).map(Some),
            Fate::Unknown => None,
        }
    }
}

pub fn note_address(lease: &Lease, permit: Permit) -> Option<u64> {
    Scratch::of(lease.link.greeting()).roll.note_of(permit)
}

/// A post that this server has claimed, with its stub.
pub struct Hold {
    pub places: [Pigeonhole; 2],
    pub bucket: Bucket,
    /// By the pool's time. No swap leaves for it after that.
    pub deadline_ms: u64,
    /// What it has last put in both words.
    word: Cell<u64>,
    /// Each CAS for a permit that it has not looked at yet, with what the word should have been.
    asked: RefCell<Vec<(u64, Ticket)>>,
    /// What the last run of the increment has come to.
    pub result: Cell<Option<Increment>>,
}

impl Hold {
    pub fn new(places: [Pigeonhole; 2], Order { bucket, deadline_ms, .. }: Order) -> Hold {
        let word = places[0].post.claimed().0.into();
        Hold { places, bucket, deadline_ms, word, asked: RefCell::default(), result: None.into() }
    }

    pub fn ask_for(&self, permit: Permit) {
        let expected = self.word.replace(permit.0);
        self.asked.borrow_mut().extend(self.places.iter().map(|it| (expected, it.cas(expected, permit.0))));
    }

    pub fn answers(&self) -> Vec<Ticket> {
        self.asked.borrow().iter().map(|(_, answer)| answer.clone()).collect()
    }

    /// Whether it has got every permit that it has asked for since the last look. The latest alone proves nothing: once
    /// its post is taken back, the poster's next may be in the same batch, and bring the same permit to the same word.
    pub fn has_kept_post(&self) -> bool {
        let has_won = |(expected, answer): &(u64, Ticket)| {
            answer.peek().is_some_and(|it| it.is_ok_and(|it| it == expected.to_le_bytes()))
        };
        self.asked.take().iter().all(has_won)
    }
}
