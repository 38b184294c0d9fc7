//! Taking a post back from a [combiner](crate::combine) that has claimed it, and then fallen silent.
//!
//! A claim alone allows no swap. For each attempt the combiner CASes a new **permit** into the post's word and the stub's,
//! and swaps only once it has both. The permit is the author of that attempt's state. It is sent behind a note of the
//! attempt's rank, and travels while the record is read.
//!
//! A poster whose word has stood still CASes it to zero, on either box. No later attempt then gets its permit, and all
//! earlier ones were in vain. So only the one that the word named is open, and the bucket itself tells its fate.

use std::cell::Cell;
use std::rc::Rc;

use fabric::{Broken, Flush, Ticket};
use futures::future::join_all;
use layout::{Bucket, Lane, Permit, Post, Receipt, Scratch};
use protocol::{Mark, Rank};
use replica::register::{self, Fate, Plan};
use replica::{Fault, Lease, Retry, Step};
use smallvec::SmallVec;

use crate::call::{Batch, Call};
use crate::error::Error;
use crate::outbox::receipt;
use crate::shared::Shared;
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

    pub fn write_receipt(&self, bytes: &[u8]) {
        self.lease.link.write(self.lane.receipt(self.slot, self.post), bytes, Flush::No);
    }

    /// Waits until the combiner has left the word as it is for too long, and takes it away. Returns what it was.
    pub async fn take_back(&self, shared: &Shared, mut found: u64) -> Result<u64, Broken> {
        loop {
            shared.host().sleep(shared.abandoned_after()).await;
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

fn note_address(lease: &Lease, permit: Permit) -> Option<u64> {
    Scratch::of(lease.link.greeting()).roll.note_of(permit)
}

/// A post that this server has claimed, with its stub.
pub struct Hold {
    pub places: [Pigeonhole; 2],
    pub bucket: Bucket,
    /// What it has last put in both words.
    pub word: Cell<u64>,
    /// What the last run of the increment has come to.
    pub result: Cell<Option<Increment>>,
}

/// One attempt's permit, for all the posts in its batch.
pub struct Permission {
    permit: Permit,
    rank: Rank,
    /// Each call, what its words should have been, and what they were.
    asked: Vec<(Rc<Call>, u64, [Ticket; 2])>,
}

impl Permission {
    /// `None` if the batch has no posts.
    pub fn ask(step: &Step, batch: &Batch) -> Option<Box<Permission>> {
        batch.iter().find(|call| call.hold.is_some())?;
        let rank = register::plan(step).map(|plan| plan.rank()).unwrap_or_default();
        let permit = Permit::new(step.context().host.random());
        let (mut noted, mut asked) = (SmallVec::<[&Rc<Lease>; 4]>::new(), Vec::new());
        for (call, hold) in batch.iter().filter_map(|call| Some((call, call.hold.as_ref()?))) {
            for Pigeonhole { lease, .. } in &hold.places {
                if !noted.iter().any(|it| Rc::ptr_eq(it, lease))
                    && let Some(address) = note_address(lease, permit)
                {
                    lease.link.write(address, &permit.note(rank), Flush::No);
                    noted.push(lease);
                }
            }
            let expected = hold.word.replace(permit.0);
            asked.push((call.clone(), expected, hold.places.each_ref().map(|it| it.cas(expected, permit.0))));
        }
        Some(Box::new(Permission { permit, rank, asked }))
    }

    /// Has `plan` make the very state that the permit names.
    pub fn bind(&self, plan: Plan) -> Result<Plan, Fault> {
        if plan.rank() == self.rank { Ok(plan.by_author(self.permit.0)) } else { Err(Fault::Raced) }
    }

    /// Must come before the swap. It gives back the posts that have not got the permit, and then the others must run again.
    pub async fn confirm(&self, step: &Step) -> Result<(), Fault> {
        let context = step.context();
        let answers = join_all(self.asked.iter().flat_map(|(.., answers)| answers.clone()));
        context.host.timeout((context.suspect_after() * 4).max(context.patience() * 2), answers).await;
        let mut outcome = Ok(());
        for (call, expected, answers) in &self.asked {
            let has_won =
                |it: &Ticket| it.peek().is_some_and(|it| it.is_ok_and(|it| it == expected.to_le_bytes()));
            // If the index has grown, the poster would ask another bucket.
            let is_in_place = call.hold.as_ref().is_some_and(|hold| hold.bucket == step.bucket);
            if !answers.iter().all(has_won) || !is_in_place {
                call.fail(Error::Busy);
                outcome = Err(Fault::Raced);
            }
        }
        outcome
    }

    /// Tells each poster what its receipt will be if the swap that follows is committed.
    pub fn leave_drafts(&self) {
        let have_run = self.asked.iter().filter(|(call, ..)| call.run.get().is_ok());
        for hold in have_run.filter_map(|(call, ..)| call.hold.as_ref()) {
            let Some(result) = hold.result.get() else { continue };
            let draft = receipt(Some(Ok(result)), self.asked.len()).encode_draft(self.permit);
            hold.places.iter().for_each(|place| place.write_receipt(&draft));
        }
    }
}
