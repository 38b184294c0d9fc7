//! Posting a letter, and learning its fate.
//!
//! Replies usually come to its cell. If the bucket stands still, or they are overdue, the poster runs its posts as calls of
//! its own. Those either find their receipts in a committed state, or make the state that has them.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::{Flush, Time};
use futures::channel::oneshot;
use futures::future::{join_all, select};
use layout::{Bucket, Letter, Reply, SLOT_BYTES, Slot};
use protocol::post::{Standing, WINDOW};
use protocol::{Heard, ReplicaSet};
use replica::{Retry, Route};

use super::lane::{self, Envelope};
use super::order::{Order, Outcome};
use super::outbox::{Fate, Group, Waiting};
use super::posted::Posted;
use crate::error::Error;
use crate::recall::{self, Recall};
use crate::shared::Shared;
use crate::write;

/// No other server can [look](recall::look) whether a post's callers have given up. So such a post lapses this long after its
/// poster's look, or after so many round trips if that is later. The poster then looks again.
const LOOK_LASTS: Duration = Duration::from_millis(250);
const LOOK_LASTS_ROUND_TRIPS: u32 = 32;
/// No reply comes sooner after its post.
const REPLY_ROUND_TRIPS: u32 = 3;
/// A bucket that is being served gets a new state this often. Most of a large crowd wait longer, so that few race.
const STILL_ROUND_TRIPS: u32 = 4;

/// Has `order` carried out by whoever writes its bucket next.
pub async fn post(
    shared: &Rc<Shared>,
    key: &Bytes,
    order: Order,
    deadline: Time,
    recall: Option<&Recall>,
) -> Fate {
    let left = |until: Time| until.saturating_sub(shared.host().now());
    let patience = Some(left(shared.post_by(deadline))).filter(|it| !it.is_zero())?;
    let _admission = shared.admit().ok()?;
    let (bucket, outbox) = (shared.locate(key).0, &shared.outbox);
    let (fate, mut answer) = oneshot::channel();
    let open = || {
        shared.host().spawn(Box::pin(post_all(shared.clone(), bucket)));
        VecDeque::new()
    };
    let waiting = Waiting { key: key.clone(), order, deadline, recall: recall.cloned(), fate };
    outbox.waiting.borrow_mut().entry(bucket).or_insert_with(open).push_back(waiting);
    shared.node.note_busy();
    if let Some(Ok(fate)) = shared.host().timeout(patience, &mut answer).await {
        return fate;
    }
    let unposted =
        outbox.waiting.borrow_mut().get_mut(&bucket).and_then(|waiting| {
            waiting.remove(waiting.iter().position(|it| it.fate.is_connected_to(&answer))?)
        });
    if unposted.is_some() {
        return None;
    }
    let answer = shared.host().timeout(left(deadline), answer).await;
    answer.and_then(Result::ok).unwrap_or(Some(Err(Error::Unknown)))
}

/// Posts what waits for `bucket`, one letter after another.
async fn post_all(shared: Rc<Shared>, bucket: Bucket) {
    let outbox = &shared.outbox;
    while outbox.waiting.borrow().get(&bucket).is_some_and(|waiting| !waiting.is_empty()) {
        let place = Place::find(&shared, bucket).await;
        let groups = outbox.take(bucket, place.as_ref().map_or(0, |it| lane::letter_bytes(&it.route.lease)));
        let parts = || groups.iter().flat_map(|group| &group.parts);
        let (context, now) = (shared.context(), shared.host().now());
        let deadline = parts().map(|it| it.deadline).max().unwrap_or_default();
        // Others judge this by their own clocks, which may be ahead.
        let mut lasts = deadline.saturating_sub(now) + context.timing.clock.tolerance;
        if parts().any(|it| it.recall.is_some()) {
            lasts = lasts.min(LOOK_LASTS.max(context.round_trip.get() * LOOK_LASTS_ROUND_TRIPS));
        }
        let deadline_ms = context.clock.now().unix_ms() + lasts.as_millis() as u64;
        recall::look(parts().filter_map(|it| it.recall.as_ref())).await;
        if parts().any(Waiting::is_given_up) {
            outbox.put_back(bucket, groups);
            continue;
        }
        // The thread may have been paused.
        let is_in_time =
            !groups.is_empty() && parts().all(|it| shared.host().now() < shared.post_by(it.deadline));
        let place = place.filter(|_| is_in_time && shared.hot.log(context, bucket).is_some());
        let mut fates = vec![None; groups.len()];
        if let Some(posting) = place.and_then(|it| Posting::send(&shared, it, &groups, deadline_ms)) {
            fates = posting.fates(deadline).await;
        }
        let done: u64 = groups.into_iter().zip(fates).map(|(group, fate)| group.end(fate)).sum();
        context.stats().combined += done;
    }
    outbox.waiting.borrow_mut().remove(&bucket);
}

/// Where a bucket's letters go, and which states are to serve them.
struct Place {
    bucket: Bucket,
    route: Route,
    floor: u64,
    after: u64,
    crowd: usize,
}

impl Place {
    /// `None` unless the bucket is known to have a log, and could be written. For a post cannot simply be refused.
    async fn find(shared: &Shared, bucket: Bucket) -> Option<Place> {
        let (context, now) = (shared.context(), shared.host().now());
        let log = shared.hot.log(context, bucket)?;
        shared.node.map().contains(bucket).then_some(())?;
        let step = Retry::new(&shared.node, bucket, now + context.patience() * 2).step();
        let (floor, mut after) = (step.partition().floor.plus(0), log.seq);
        if now - log.seen_at > context.round_trip.get() {
            step.hear_quorum().await.ok()?;
            after = after.max(step.judge(Heard::top)?.seq);
        }
        let is_well = step.group().is_quorum(step.willing()) && !step.is_short_on(ReplicaSet::ALL);
        let (_, route) = step.meeting_place().filter(|_| is_well && floor == log.floor)?;
        Some(Place { bucket, route: route.clone(), floor, after, crowd: log.receipts })
    }
}

/// A letter that has been sent.
struct Posting<'a> {
    shared: &'a Rc<Shared>,
    place: Place,
    letter: Letter,
    envelope: Envelope,
    /// That of each order, once it is known.
    fates: Vec<Cell<Option<Fate>>>,
    /// The highest seq that the bucket has been seen with.
    seq: Cell<u64>,
}

impl<'a> Posting<'a> {
    fn send(shared: &'a Rc<Shared>, place: Place, groups: &[Group], deadline_ms: u64) -> Option<Posting<'a>> {
        let Place { bucket, floor, after, .. } = place;
        let bytes = Letter::cell_bytes(groups.iter().map(Group::key));
        let envelope = shared.outbox.lanes.reserve(shared.host(), &place.route.lease, bucket, bytes)?;
        let first = protocol::post::Post { pen: envelope.pen(), number: envelope.number, after };
        let orders = groups.iter().map(|group| group.order.to_layout(group.key().clone())).collect();
        let letter = Letter { bucket, floor, first, deadline_ms, orders };
        envelope.send(&letter);
        Some(Posting {
            shared,
            place,
            letter,
            envelope,
            fates: vec![Cell::new(None); groups.len()],
            seq: after.into(),
        })
    }

    async fn fates(self, deadline: Time) -> Vec<Fate> {
        let (shared, (alarm, is_alarmed)) = (self.shared, oneshot::channel());
        let has_inquired = Cell::new(false);
        let inquiry = async {
            _ = is_alarmed.await;
            has_inquired.set(true);
            join_all((0..self.fates.len()).map(|place| self.inquire(place, deadline))).await;
        };
        let time_left = deadline.saturating_sub(shared.host().now());
        shared.host().timeout(time_left, select(pin!(self.watch(alarm, time_left)), pin!(inquiry))).await;
        let fates = Vec::from_iter(self.fates.iter().map(|it| it.get().unwrap_or(Some(Err(Error::Unknown)))));
        let has_changed = fates.iter().any(|it| matches!(it, Some(Ok(outcome)) if outcome.is_change()));
        // Where few want the bucket, a race is quicker.
        let has_company = self.seq.get() > self.place.after + 1 || shared.host().random() % 4 > 0;
        shared.hot.note_post(self.place.bucket, has_changed && has_company && !has_inquired.get());
        fates
    }

    /// Ends once each order has its reply. If that is overdue, it drops `alarm`.
    async fn watch(&self, alarm: oneshot::Sender<()>, time_left: Duration) {
        let (context, Route { lease, address }) = (self.shared.context(), &self.place.route);
        let (host, bucket) = (&context.host, self.place.bucket);
        let (began, round_trip) = (host.now(), context.round_trip.get());
        let place_in_line = 1 + host.random() as usize % (self.place.crowd + 1);
        let patience = round_trip * (STILL_ROUND_TRIPS + 2 * place_in_line.ilog2());
        let (mut alarm, mut head, mut moved_at) = (Some(alarm), None, began);
        let mut pause = round_trip * REPLY_ROUND_TRIPS / 2;
        loop {
            host.sleep(pause).await;
            let slot = lease.link.read(*address, SLOT_BYTES, Flush::Yes);
            let replies = self.envelope.ask_for_replies(&self.letter);
            if host.timeout(context.patience(), replies.clone()).await.is_none() {
                alarm = None;
            }
            let (Ok(slot), Ok(replies)) = (slot.await, replies.await) else {
                drop(alarm);
                return pending().await;
            };
            let (slot, now) = (Slot::from_bytes(&slot), host.now());
            let seq = slot.summary(&self.shared.node.geometry, bucket).map_or(0, |it| it.rank().seq);
            self.seq.update(|highest| highest.max(seq));
            if self.take_replies(&replies, began) {
                return;
            }
            if head.replace(slot.head).is_some_and(|last| last != slot.head) {
                moved_at = now;
            }
            // Replies come with the second or third state, unless their server has stopped.
            let is_overdue = seq >= self.place.after + WINDOW - 2 || now - began > time_left / 4;
            alarm.take_if(|_| now - moved_at > patience || is_overdue);
            pause = if alarm.is_some() {
                Duration::ZERO
            } else {
                ((now - began) / 8).min(context.suspect_after())
            };
        }
    }

    /// Returns whether each order has its fate.
    fn take_replies(&self, cell: &[u8], sent_at: Time) -> bool {
        for (place, fate) in self.fates.iter().enumerate() {
            if let Some(reply) = Reply::decode(self.letter.post(place), &cell[Letter::reply_offset(place)..])
            {
                fate.set(Some(Some(Ok(Outcome::from_layout(reply.outcome)))));
                self.shared.hot.note_reply(
                    self.shared.context(),
                    self.place.bucket,
                    sent_at,
                    reply.seq.max(self.seq.get()),
                );
            }
        }
        self.fates.iter().all(|fate| fate.get().is_some())
    }

    /// Runs one of the letter's posts as a call, until its fate is known.
    async fn inquire(&self, place: usize, deadline: Time) {
        let (shared, fate, mut withdraws) = (self.shared, &self.fates[place], false);
        while fate.get().is_none() {
            let slot = self.place.route.lease.pass.slot;
            let call = Posted::own(shared, &self.letter, place, slot, withdraws, deadline);
            let posted = call.posted.clone().expect("it is a post");
            shared.enforce_deadline(call.clone());
            write::enqueue(shared, self.place.bucket, call.clone());
            let _ends = EndsCall(&call);
            match call.outcome().await.map(|()| posted.standing()) {
                Ok(Standing::Served(slip)) => fate.set(Some(Some(Ok(Outcome::from_layout(slip.outcome))))),
                Ok(Standing::Void) => fate.set(Some(None)),
                // A reply may yet tell.
                Ok(Standing::Unknown) => return shared.host().sleep(shared.context().patience()).await,
                Ok(Standing::Early | Standing::Due) => {}
                Err(_) => {
                    withdraws = true;
                    shared.host().sleep(shared.context().timing.tick).await;
                }
            }
        }
    }
}

/// A call of which nobody needs to hear any more must not go on racing.
struct EndsCall<'a>(&'a write::call::Call);

impl Drop for EndsCall<'_> {
    fn drop(&mut self) {
        self.0.time_out();
    }
}
