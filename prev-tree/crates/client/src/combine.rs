//! A speed-up: combining the increments of many servers on one counter.
//!
//! Racing servers get one increment through every two round trips at best, however well they take turns. So
//! when a counter is contended, they post their increments in a box's scratch space instead. One of them, the
//! **combiner**, claims the posts, runs them as its own calls, which share one swap, and leaves receipts.
//!
//! The bucket protocol knows nothing of this, and who combines is only a hint. A post is on one box, and its **stub**
//! on a second. A combiner must claim both, each by a CAS, and its poster may withdraw either by a CAS. So an increment
//! is applied at most once, and the poster learns its fate from whichever box still answers. If a combiner falls
//! silent with a post claimed, its poster [takes it back](crate::write::hold).

use std::collections::VecDeque;
use std::future::pending;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::{Broken, Flush, Time};
use futures::channel::oneshot;
use futures::future::{join_all, select, select_ok};
use layout::{Bucket, Fingerprint, Lane, Order, Post, Receipt, Scratch, StubPlace};
use protocol::View;
use replica::{Lease, Retry};
use smallvec::SmallVec;

use crate::error::Error;
use crate::intents::submit;
use crate::recall::{self, Recall};
use crate::shared::Shared;
use crate::types::Increment;
use crate::update::Needs;
use crate::write::call::Origin;
use crate::write::hold::{Hold, Pigeonhole};
use crate::write::once::Terms;
use crate::write::outbox::{Outcome, Waiting, outcome, receipt};

/// A combiner gives up its role after this many looks at the posts without finding one.
const IDLE_ROUNDS_MAX: u32 = 64;
/// How long after its post a receipt usually comes.
const RECEIPT_DUE_ROUND_TRIPS: Range<u32> = 5..10;
/// An increment that no combiner has taken this often races to its end.
pub const POSTS_MAX: u32 = 8;
/// A combiner cannot [look](recall::look) whether a post's callers have given up. So such a post lapses this long after its
/// poster's look, or after so many round trips if that is later. The poster then looks again.
const LOOK_LASTS: Duration = Duration::from_millis(250);
const LOOK_LASTS_ROUND_TRIPS: u32 = 32;

/// Has a combiner carry out `order`. `None` if none did, and none will.
pub async fn increment(
    shared: &Rc<Shared>,
    key: &Bytes,
    order: Order,
    deadline: Time,
    recall: Option<&Recall>,
) -> Outcome {
    let left = |until: Time| until.saturating_sub(shared.host().now());
    // The lane may be busy with other counters' posts, or with one whose combiner has died.
    let lane_patience = left(shared.post_by(deadline));
    if lane_patience.is_zero() {
        return None;
    }
    let _admission = shared.admit().ok()?;
    let outbox = &shared.outbox;
    let lane = scratch(shared.node.era().leases().next()?).lane(order.fingerprint).number;
    let (outcome, mut answer) = oneshot::channel();
    let open = || {
        shared.host().spawn(Box::pin(post_all(shared.clone(), lane)));
        VecDeque::new()
    };
    let waiting = Waiting { key: key.clone(), order, deadline, recall: recall.cloned(), outcome };
    outbox.waiting.borrow_mut().entry(lane).or_insert_with(open).push_back(waiting);
    shared.node.note_busy();
    if let Some(Ok(outcome)) = shared.host().timeout(lane_patience, &mut answer).await {
        return outcome;
    }
    let unposted = outbox.waiting.borrow_mut().get_mut(&lane).and_then(|waiting| {
        waiting.remove(waiting.iter().position(|it| it.outcome.is_connected_to(&answer))?)
    });
    if unposted.is_some() {
        return None;
    }
    let answer = shared.host().timeout(left(deadline), answer).await;
    answer.and_then(Result::ok).unwrap_or(Some(Err(Error::Unknown)))
}

/// Posts what waits for `lane`, one sum after another.
async fn post_all(shared: Rc<Shared>, lane: u64) {
    while let Some((group, mut order)) = shared.outbox.take(lane) {
        if group.iter().any(|it| it.recall.is_some()) {
            let context = shared.context();
            let lasts = LOOK_LASTS.max(context.round_trip.get() * LOOK_LASTS_ROUND_TRIPS);
            order.deadline_ms =
                order.deadline_ms.min(context.clock.now().unix_ms() + lasts.as_millis() as u64);
        }
        recall::look(group.iter().filter_map(|it| it.recall.as_ref())).await;
        if group.iter().any(Waiting::is_given_up) {
            shared.outbox.put_back(lane, group);
            continue;
        }
        let now = shared.host().now();
        let times_left = || group.iter().map(|it| it.deadline.saturating_sub(now).min(shared.timeout));
        let patience = times_left().min().unwrap_or_default().saturating_sub(shared.post_margin());
        let order = Order { patience_ms: (patience.as_millis() as u32).min(Order::PATIENCE_MS_MAX), ..order };
        let mut outcome = None;
        if let Some((meeting, second)) = Meeting::choose(&shared, &group[0].key, order)
            && order.patience_ms > 0
        {
            // Each part of the sum gives up at its own deadline.
            let longest = times_left().max().unwrap_or_default();
            let posted = shared.host().timeout(longest, meeting.post(order, &second, now + longest)).await;
            outcome = posted.and_then(Result::ok).unwrap_or(Some(Err(Error::Unknown)));
        }
        shared.outbox.unserved.update(|unserved| unserved + usize::from(outcome.is_none()));
        // A sum that is out of bounds says nothing of its parts.
        if group.len() > 1 && matches!(outcome, Some(Ok(Increment::OutOfBounds(_)))) {
            outcome = None;
        }
        for waiting in group.into_iter().rev() {
            let _ = waiting.outcome.send(outcome);
            shared.context().stats().combined += u64::from(matches!(outcome, Some(Ok(_))));
            if let Some(Ok(Increment::Done(value))) = &mut outcome {
                *value = value.wrapping_sub(waiting.order.by);
            }
        }
    }
    shared.outbox.waiting.borrow_mut().remove(&lane);
}

fn scratch(lease: &Lease) -> Scratch {
    Scratch::of(lease.link.greeting())
}

/// One counter's meeting place, on the first of its boxes that answers well.
#[derive(Clone)]
struct Meeting {
    shared: Rc<Shared>,
    lease: Rc<Lease>,
    lane: Lane,
    key: Bytes,
    bucket: Bucket,
    fingerprint: Fingerprint,
}

impl Meeting {
    /// The meeting place, and a second box for the stub.
    fn choose(shared: &Rc<Shared>, key: &Bytes, order: Order) -> Option<(Meeting, Rc<Lease>)> {
        let (era, Order { bucket, fingerprint, .. }) = (shared.node.era(), order);
        let mut sites = SmallVec::<[_; 4]>::from_iter(era.map.partition(bucket.partition).replicas());
        // On the usual primary, a receipt's draft costs no round trip.
        let primary = era.group(bucket).primary(View::default());
        sites.sort_by_key(|&(replica, _)| replica != primary);
        let leases = sites.iter().filter_map(|(_, site)| era.lease(site.box_id));
        // One late frame must not send this server to another place than the rest.
        let is_out = |lease: &Lease| {
            let limit = shared.context().suspect_after() * 4;
            lease.link.broken().is_some() || lease.lateness().is_some_and(|late| late >= limit)
        };
        let prompt: SmallVec<[_; 4]> = leases.filter(|lease| !is_out(lease)).collect();
        let (&lease, others) = prompt.split_first().filter(|(_, others)| !others.is_empty())?;
        // The combiner may not reach every box that this server does, so each failure moves the stub on.
        let (lease, second) = (lease.clone(), others[shared.outbox.unserved.get() % others.len()].clone());
        let (shared, lane, key) = (shared.clone(), scratch(&lease).lane(fingerprint), key.clone());
        Some((Meeting { shared, lease, lane, key, bucket, fingerprint }, second))
    }

    fn lane_on(&self, lease: &Lease) -> Lane {
        scratch(lease).lane(self.fingerprint)
    }

    fn pigeonhole(&self, lease: &Rc<Lease>, slot: u32, post: Post) -> Pigeonhole {
        Pigeonhole { lease: lease.clone(), lane: self.lane_on(lease), slot, post }
    }

    async fn post(&self, order: Order, second: &Rc<Lease>, deadline: Time) -> Result<Outcome, Broken> {
        let (shared, first) = (&self.shared, &self.lease);
        let floor = shared.node.map().partition(self.bucket.partition).floor;
        let retry = || {
            let mut retry = Retry::new(&shared.node, self.bucket, deadline);
            retry.keep_to(floor);
            retry
        };
        // The last receipt is still there, and a nonce is too short to leave it to chance that it differs.
        shared.outbox.posts.update(|posts| posts + 1);
        let is_odd = shared.outbox.odd_lanes.borrow().contains(&self.lane.number);
        let nonce = first.pass.key.wrapping_add(shared.outbox.posts.get()) << 1 | u64::from(is_odd);
        let post = Post::new(self.fingerprint, nonce);
        let stub = StubPlace { box_id: second.box_id, slot: second.pass.slot };
        second.link.write(self.lane_on(second).post(stub.slot), &post.stub().to_le_bytes(), Flush::No);
        first.link.write(self.lane.order(first.pass.slot), &order.encode(post, stub), Flush::No);
        first.link.write(self.lane.post(first.pass.slot), &post.0.to_le_bytes(), Flush::No);

        let receipt = match shared.host().timeout(shared.neglected_after(), self.await_combiner(post)).await {
            Some(Ok(receipt)) => Some(receipt),
            // The box has failed, or nobody comes, perhaps because the role is busy with another counter.
            Some(Err(_)) | None => {
                let on_first =
                    pin!(self.withdraw(self.pigeonhole(first, first.pass.slot, post), post.0, retry()));
                let on_second =
                    pin!(self.withdraw(self.pigeonhole(second, stub.slot, post), post.stub(), retry()));
                select_ok([on_first, on_second]).await?.0
            }
        };
        // A post that was not served shows a crowd. If all went back to racing then, the combiner would never win again.
        let is_worthwhile = |it: Receipt| it.outcome == 0 || it.company > 1 || shared.host().random() % 4 > 0;
        shared.hot.keep_combining(self.bucket, receipt.is_none_or(is_worthwhile), shared.host().now());
        Ok(receipt.and_then(outcome))
    }

    /// Waits for the receipt, and stands for combiner whenever there seems to be none.
    async fn await_combiner(&self, post: Post) -> Result<Receipt, Broken> {
        let (shared, link) = (&self.shared, &self.lease.link);
        let began = shared.host().now();
        let (mut last_role, mut changed_at) = (0, began);
        loop {
            let answer = link.read(self.lane.receipt(self.lease.pass.slot, post), Receipt::BYTES, Flush::No);
            let (role, now) = (link.read(self.lane.role, 8, Flush::No).word().await?, shared.host().now());
            if let Some(receipt) = Receipt::decode(post, &answer.await?) {
                return Ok(receipt);
            }
            if role != last_role {
                (last_role, changed_at) = (role, now);
            }
            if role == 0 || now - changed_at > shared.context().suspect_after() * 2 {
                shared.host().spawn(Box::pin(self.clone().combine(role)));
            }
            self.pause(began).await;
        }
    }

    /// Takes back `word`, which is the post or its stub. If a combiner came first, it waits for the receipt, for as long
    /// as that is at work.
    async fn withdraw(&self, place: Pigeonhole, word: u64, retry: Retry) -> Result<Option<Receipt>, Broken> {
        let (shared, began) = (&self.shared, self.shared.host().now());
        let found = place.cas(word, 0).word().await?;
        if found == word {
            return Ok(None);
        }
        let answered = async {
            loop {
                if let Some(receipt) = Receipt::decode(place.post, &place.read_receipt().await?) {
                    return Ok(Some(receipt));
                }
                self.pause(began).await;
            }
        };
        let abandoned = async {
            let last = place.take_back(shared.host(), || shared.abandoned_after(), found).await?;
            shared.outbox.avoid_receipt_of(self.lane.number, place.post);
            match Box::pin(place.inquire(retry, last)).await {
                Some(receipt) => Ok(receipt),
                None => pending().await,
            }
        };
        select(pin!(answered), pin!(abandoned)).await.factor_first().0
    }

    /// Between two looks for a receipt. Looks follow each other closely only while it is due.
    async fn pause(&self, waiting_since: Time) {
        let context = self.shared.context();
        let (waited, round_trip) = (context.host.now() - waiting_since, context.round_trip.get());
        let too_early_by = (round_trip * RECEIPT_DUE_ROUND_TRIPS.start).saturating_sub(waited);
        let overdue_by = waited.saturating_sub(round_trip * RECEIPT_DUE_ROUND_TRIPS.end);
        let pause = too_early_by.max(overdue_by / 2).min(context.suspect_after());
        context.host.sleep(pause.max(context.timing.tick / 16)).await;
    }

    /// Takes the role from `incumbent`, and serves posts for as long as they come. The role's word holds a number that
    /// changes with every round, or zero.
    async fn combine(self, mut incumbent: u64) {
        let (shared, link, mut idle_rounds) = (&self.shared, &self.lease.link, 0);
        let posts_bytes = link.greeting().lease_slots as usize * 8;
        let mut elected = false;
        while idle_rounds < IDLE_ROUNDS_MAX && !shared.outbox.closing.get() {
            let number = shared.host().random().max(1);
            let role = link.cas(self.lane.role, std::mem::replace(&mut incumbent, number), number, Flush::No);
            // The losers of an election, who may be hundreds, do not read the posts.
            let posts = link.read(self.lane.post(0), if elected { posts_bytes } else { 0 }, Flush::No);
            let confirmed = link.read(self.lane.role, 8, Flush::No);
            let (Ok(_), Ok(posts), Ok(holder)) = (role.await, posts.await, confirmed.word().await) else {
                return;
            };
            if holder != number {
                return;
            }
            if !std::mem::replace(&mut elected, true) {
                continue;
            }
            let waiting: Vec<_> = (0..)
                .zip(layout::words(&posts).map(Post))
                .filter(|(_, it)| it.awaits(self.fingerprint))
                .collect();
            idle_rounds = if waiting.is_empty() { idle_rounds + 1 } else { 0 };
            if !waiting.is_empty() && !shared.outbox.closing.get() {
                shared.outbox.serving.set(shared.outbox.serving.get() + 1);
                shared.host().spawn(Box::pin(self.clone().serve(waiting)));
            }
            shared.host().sleep(shared.context().round_trip.get() / 2).await;
        }
        link.cas(self.lane.role, incumbent, 0, Flush::No);
    }

    async fn serve(self, posts: Vec<(u32, Post)>) {
        join_all(posts.iter().map(|&(slot, post)| self.serve_one(slot, post, posts.len()))).await;
        self.shared.outbox.serving.update(|serving| serving - 1);
    }

    async fn serve_one(&self, slot: u32, post: Post, company: usize) -> Result<(), Broken> {
        let (shared, link) = (&self.shared, &self.lease.link);
        let claimed_at = shared.host().now();
        let claim = link.cas(self.lane.post(slot), post.0, post.claimed().0, Flush::No);
        let order = link.read(self.lane.order(slot), Order::BYTES, Flush::No);
        if claim.word().await? != post.0 {
            return Ok(());
        }
        let is_ours = |(order, _): &(Order, StubPlace)| {
            (order.bucket, order.fingerprint) == (self.bucket, self.fingerprint)
                && !shared.context().clock.now().has_passed(Some(order.deadline_ms))
        };
        let first = self.pigeonhole(&self.lease, slot, post);
        if let Some((order, stub)) = Order::decode(post, &order.await?).filter(is_ours)
            && let Some(second) = self.claim_stub(post, stub).await
        {
            let deadline = claimed_at + Duration::from_millis(order.patience_ms.into());
            let hold = Rc::new(Hold::new([first, second], order));
            let terms = Terms {
                needs: Needs::Values,
                origin: Origin::Combined,
                deadline,
                recall: None,
                hold: Some(&hold),
                waited: Duration::ZERO,
            };
            let outcome = submit::increment(shared, self.key.clone(), order, terms).await;
            let answer = receipt(Some(outcome), company).encode(post);
            hold.places.iter().rev().for_each(|place| _ = place.write_receipt(&answer));
        } else {
            first.write_receipt(&receipt(None, company).encode(post));
        }
        Ok(())
    }

    /// Returns its place, if the claim is known to have won.
    async fn claim_stub(&self, post: Post, stub: StubPlace) -> Option<Pigeonhole> {
        let second = self.pigeonhole(self.shared.node.era().lease(stub.box_id)?, stub.slot, post);
        let claim = second.cas(post.stub(), post.claimed().0).word();
        let found = self.shared.host().timeout(self.shared.context().suspect_after() * 2, claim).await?;
        (found.ok()? == post.stub()).then_some(second)
    }
}
