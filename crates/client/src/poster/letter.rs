//! Posting a letter, and learning its fate.
//!
//! Replies usually come to its cell. If the bucket stands still, or they are overdue, the poster runs its posts as calls of
//! its own. Those either find their receipts in a committed state, or make the state that has them.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use fabric::{Flush, Time};
use futures::channel::oneshot;
use futures::future::{join_all, select};
use layout::{Bucket, Letter, Reply, SLOT_BYTES, Slot};
use protocol::ReplicaSet;
use protocol::post::{Standing, WINDOW};
use replica::{Retry, Route, Signal};

use crate::error::Error;
use crate::recall::{self, Recall};
use crate::shared::Shared;
use crate::write;
use crate::write::posts::TO_BE_POSTED;
use crate::write::posts::lane::{self, Envelope};
use crate::write::posts::order::{Order, Outcome};
use crate::write::posts::outbox::{Fate, Group, Waiting};
use crate::write::posts::sign::{Glance, Served};
use crate::write::serve::calls;

/// A post that has seen no sign for so long claims its bucket, for whoever writes that may not see its board.
const INSIST_ROUND_TRIPS: u32 = 20;
/// Once the sign is down, whoever has won meanwhile puts it up again within so many.
const LEFT_ROUND_TRIPS: u32 = 2;
/// A bucket that is being served gets a new state this often. Most of a large crowd wait longer, so that few race.
const STILL_ROUND_TRIPS: u32 = 6;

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
        let lasts = deadline.saturating_sub(now) + context.timing.clock.tolerance;
        let deadline_ms = context.clock.now().unix_ms() + lasts.as_millis() as u64;
        // It follows the sign that the letter names, so any overwrite after a close overtakes the letter.
        recall::look(parts().filter_map(|it| it.recall.as_ref())).await;
        if parts().any(Waiting::is_given_up) {
            outbox.put_back(bucket, groups);
            continue;
        }
        // The thread may have been paused.
        let is_in_time =
            !groups.is_empty() && parts().all(|it| shared.host().now() < shared.post_by(it.deadline));
        let place = place.filter(|it| is_in_time && shared.host().now() < it.lasts_until);
        let mut fates = vec![None; groups.len()];
        if let Some(posting) = place.and_then(|it| Posting::send(&shared, it, &groups, deadline_ms, deadline))
        {
            fates = posting.fates(deadline).await;
        }
        let done: u64 = groups.into_iter().zip(fates).map(|(group, fate)| group.end(fate)).sum();
        context.stats().combined += done;
    }
    outbox.waiting.borrow_mut().remove(&bucket);
}

/// Where a bucket's letters go, and what its sign says.
struct Place {
    bucket: Bucket,
    route: Route,
    served: Served,
    lasts_until: Time,
}

impl Place {
    /// `None` unless the bucket's sign is up, and it could be written. For a post cannot simply be refused.
    async fn find(shared: &Shared, bucket: Bucket) -> Option<Place> {
        let (context, now) = (shared.context(), shared.host().now());
        shared.node.map().contains(bucket).then_some(())?;
        let step = Retry::new(&shared.node, bucket, now + context.patience() * 2).step();
        let (floor, route) = (step.partition().floor.plus(0), step.meeting_place()?.1.clone());
        let served = match shared.hot.served(context, bucket).filter(|it| it.floor == floor) {
            Some(served) => served,
            None => {
                let glance = Glance::ask(&route.lease, bucket);
                step.hear_quorum().await.ok()?;
                context.host.timeout(context.patience(), glance.ticket().clone()).await;
                glance.served_in(&step)?
            }
        };
        let is_well = step.group().is_quorum(step.willing()) && !step.is_short_on(ReplicaSet::ALL);
        is_well.then_some(Place { bucket, route, served, lasts_until: now + context.patience() * 4 })
    }
}

/// A letter that has been sent.
struct Posting<'a> {
    shared: &'a Rc<Shared>,
    place: Place,
    groups: &'a [Group],
    letter: Letter,
    envelope: Envelope,
    /// That of each order, once it is known.
    fates: Vec<Cell<Option<Fate>>>,
    sent_at: Time,
    /// From then on its calls race until they have won.
    insists_at: Cell<Time>,
    /// A sign that is up puts that off, but not beyond this.
    insists_by: Time,
}

impl<'a> Posting<'a> {
    fn send(
        shared: &'a Rc<Shared>,
        place: Place,
        groups: &'a [Group],
        deadline_ms: u64,
        deadline: Time,
    ) -> Option<Posting<'a>> {
        let Place { bucket, served: Served { floor, seq: after, .. }, .. } = place;
        let bytes = Letter::cell_bytes(groups.iter().map(Group::bytes));
        let envelope = shared.outbox.lanes.reserve(shared.host(), &place.route.lease, bucket, bytes)?;
        let first = protocol::post::Post { pen: envelope.pen(), number: envelope.number, after };
        let orders = groups.iter().map(Group::to_layout).collect();
        let letter = Letter { bucket, floor, first, deadline_ms, orders };
        envelope.send(&letter);
        let (fates, sent_at) = (vec![Cell::new(None); groups.len()], shared.host().now());
        let insists_by = sent_at + deadline.saturating_sub(sent_at) / 3;
        let posting = Posting {
            shared,
            place,
            groups,
            letter,
            envelope,
            fates,
            sent_at,
            insists_at: insists_by.into(),
            insists_by,
        };
        posting.put_off_insisting();
        Some(posting)
    }

    fn put_off_insisting(&self) {
        let patience = self.shared.context().round_trip.get() * INSIST_ROUND_TRIPS;
        self.insists_at.set(self.insists_by.min(self.shared.host().now() + patience));
    }

    fn insists(&self) -> bool {
        self.shared.host().now() >= self.insists_at.get()
    }

    async fn fates(self, deadline: Time) -> Vec<Fate> {
        let (host, alarm) = (self.shared.host(), Signal::default());
        let inquiry = async {
            while self.fates.iter().any(|fate| fate.get().is_none()) {
                let patience = self.insists_at.get().saturating_sub(host.now());
                if host.timeout(patience, alarm.next()).await.is_none() && !self.insists() {
                    continue;
                }
                join_all((0..self.fates.len()).map(|place| self.inquire(place, deadline))).await;
            }
        };
        host.timeout(deadline.saturating_sub(host.now()), select(pin!(self.watch(&alarm)), pin!(inquiry)))
            .await;
        self.shared.outbox.slowness.update(|last| (last * 7 / 8).max(host.now() - self.sent_at));
        if self.fates.iter().any(|fate| fate.get().is_none()) {
            let waited = host.now() - self.sent_at;
            tracing::debug!(target: "failed_call", ?waited, "a post is not settled by its deadline");
        }
        self.fates.iter().map(|it| it.get().unwrap_or(Some(Err(Error::Unknown)))).collect()
    }

    /// Ends once each order has its reply. It raises `alarm` whenever nobody seems to be serving.
    async fn watch(&self, alarm: &Signal) {
        let Place { bucket, route: Route { lease, .. }, served, .. } = &self.place;
        let (context, host) = (self.shared.context(), self.shared.host());
        let round_trip = context.round_trip.get();
        let place_in_line = 1 + host.random() % (1 << served.sign.crowd);
        let deference = round_trip * place_in_line.ilog2() * 2;
        let (mut head, mut moved_at, mut served_at) = (None, self.sent_at, self.sent_at);
        loop {
            if !self.shared.node.map().contains(*bucket) {
                return pending().await;
            }
            // The slot's address holds only in a step's era.
            let step = Retry::new(&self.shared.node, *bucket, host.now() + context.patience()).step();
            let address = step
                .reachable()
                .iter()
                .filter_map(|replica| step.route(replica).ok())
                .find(|it| Rc::ptr_eq(&it.lease, lease))
                .map(|it| it.address);
            let slot = address.map(|address| lease.link.read(address, SLOT_BYTES, Flush::Yes));
            let (glance, replies) =
                (Glance::ask(lease, *bucket), self.envelope.ask_for_replies(&self.letter));
            if host.timeout(context.patience(), replies.clone()).await.is_none() {
                alarm.raise();
            }
            drop(step);
            let Ok(replies) = replies.await else {
                alarm.raise();
                return pending().await;
            };
            let slot = slot.and_then(|it| Some(Slot::from_bytes(it.peek()?.ok()?))).unwrap_or_default();
            let now = host.now();
            let summary = slot.summary(&self.shared.node.geometry, *bucket);
            if let Some(served) = summary.and_then(|it| glance.served(context, *bucket, served.floor, &it)) {
                self.shared.hot.note_served(context, *bucket, served);
                served_at = now;
                self.put_off_insisting();
            }
            if self.take_replies(&replies) {
                return;
            }
            if head.replace(slot.head).is_some_and(|last| last != slot.head) {
                moved_at = now;
            }
            let is_left = now - served_at > deference + round_trip * LEFT_ROUND_TRIPS
                && now - moved_at > round_trip * LEFT_ROUND_TRIPS;
            let is_still = now - moved_at > deference + round_trip * STILL_ROUND_TRIPS;
            // Its server may have stopped between the commit and the replies.
            let is_overdue = summary.is_some_and(|it| it.rank().seq >= served.seq + WINDOW);
            if is_left || is_still || is_overdue {
                alarm.raise();
            }
            if self.insists() {
                host.sleep(((now - self.sent_at) / 8).min(context.suspect_after())).await;
            }
        }
    }

    /// Returns whether each order has its fate.
    fn take_replies(&self, cell: &[u8]) -> bool {
        for (place, fate) in self.fates.iter().enumerate() {
            if let Some(reply) = Reply::decode(self.letter.post(place), &cell[Letter::reply_offset(place)..])
            {
                fate.set(Some(Some(Ok(Outcome::from_layout(reply.outcome)))));
            }
        }
        self.fates.iter().all(|fate| fate.get().is_some())
    }

    /// Runs one of the letter's posts as a call, until its fate is known or it has lost to a server that may serve it.
    async fn inquire(&self, place: usize, deadline: Time) {
        let (shared, fate, mut withdraws) = (self.shared, &self.fates[place], false);
        while fate.get().is_none() {
            if !shared.node.map().contains(self.place.bucket) {
                // A restore has undone the doubling that made it.
                return fate.set(Some(Some(Err(Error::Unknown))));
            }
            withdraws |= self.groups[place].parts.iter().any(Waiting::is_given_up);
            let slot = self.place.route.lease.pass.slot;
            let call = calls::own(shared, &self.letter, place, slot, withdraws, deadline);
            let posted = call.posted.clone().expect("it is a post");
            posted.insists.set(self.insists());
            shared.enforce_deadline(call.clone());
            write::enqueue(shared, self.place.bucket, call.clone());
            let _ends = EndsCall(&call);
            match call.outcome().await.map(|()| posted.standing()) {
                Ok(Standing::Served(slip)) => fate.set(Some(Some(Ok(Outcome::from_layout(slip.outcome))))),
                Ok(Standing::Void) => fate.set(Some(None)),
                // A reply may yet tell.
                Ok(Standing::Unknown) => {
                    shared.host().sleep(shared.context().patience() * 2).await;
                    if fate.get().is_none() {
                        tracing::debug!(target: "failed_call", "a post's receipt is gone, and no reply came");
                        fate.set(Some(Some(Err(Error::Unknown))));
                    }
                }
                Err(TO_BE_POSTED) => return,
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
