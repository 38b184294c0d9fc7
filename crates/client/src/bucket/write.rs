//! A batch of writes to one bucket: look, apply, swap on the arbiter, copy to the followers.

use std::rc::Rc;

use layout::{Blob, Bucket, Crowd, Rank, State, Summary, Trail, Version};
use smallvec::SmallVec;

use super::doubt::Doubt;
use super::propose::Proposal;
use super::retry::Retry;
use super::step::{Fault, Step};
use super::{crowd, quorum};
use crate::cache::OwnSlot;
use crate::call::{Call, Needs, Origin};
use crate::node::Node;
use crate::update::Update;

pub type Batch = SmallVec<[Rc<Call>; 2]>;

#[allow(clippy::large_enum_variant, reason = "it lives for a moment, on the hottest path")]
pub(super) enum Attempt {
    /// Nothing had to be written. The calls ran in the committed state that this replica has, or were absorbed.
    Settled(usize),
    /// The swap on the arbiter won, or has not been answered.
    Sent(Proposal),
}

fn is_urgent(batch: &Batch) -> bool {
    batch.iter().any(|call| matches!(call.origin.get(), Origin::Get | Origin::Relay))
}

/// Returns whether there were any.
fn send_counters_to_relay(batch: &mut Batch) -> bool {
    let before = batch.len();
    batch
        .iter()
        .filter(|call| call.origin.get() == Origin::Counter)
        .for_each(|call| call.fail(crate::Error::Busy));
    batch.retain(|call| call.origin.get() != Origin::Counter);
    batch.len() < before
}

/// Has the bucket's turn until one batch is settled or swapped in, and then sees that batch to its end.
pub async fn drive(node: Rc<Node>, bucket: Bucket, mut batch: Batch) {
    let mut retry = Retry::new(&node, bucket, Default::default());
    if let Some(window) = node.hot.courtesy(bucket, || node.host.now()) {
        node.lanes.top_up(bucket, &mut batch);
        if !is_urgent(&batch) {
            Box::pin(node.host.sleep(node.host.jitter(window))).await;
        }
    }
    let (step, mut proposal) = loop {
        if retry.races > 0 && node.hot.relays(bucket, node.pulse_at.get()) {
            send_counters_to_relay(&mut batch);
        }
        node.lanes.top_up(bucket, &mut batch);
        let Some(deadline) = batch.iter().map(|call| call.deadline).max() else {
            return node.lanes.pass_turn(&node, bucket);
        };
        (retry.deadline, retry.urgent) = (deadline, is_urgent(&batch));
        let (step, goal) = (retry.step(), batch.iter().map(|call| call.goal).max().unwrap_or_default());
        match step.attempt(&mut batch, goal, &retry).await {
            Ok(Attempt::Sent(proposal)) => break (step, proposal),
            Ok(Attempt::Settled(_)) => batch.iter().for_each(|call| call.finish()),
            Err(fault) => {
                batch.iter().for_each(|call| call.obstacle.set(fault.obstacle()));
                match Box::pin(retry.after(step, fault)).await {
                    Ok(()) => continue,
                    Err(error) => batch.iter().for_each(|call| call.fail(error)),
                }
            }
        }
        retry = Retry::new(&node, bucket, deadline);
    };
    // The next batch may build on the arbiter's state before it is copied.
    node.lanes.pass_turn(&node, bucket);
    node.overtaking.note(bucket, false);
    if step.crowd() != Crowd::default() && !is_urgent(&batch) {
        node.hot.note(&node, bucket, step.crowd(), false);
    }
    let committed = || {
        step.remember(&proposal.state);
        batch.iter().for_each(|call| call.finish());
    };
    // Only a state that is durable on its arbiter may be copied, and only the answer says that it is.
    if proposal.swap.won() == Some(true) && step.commit(&proposal.state, committed).await.is_ok() {
        return;
    }
    proposal.earmarks.clear();
    drop(step);
    Box::pin(Doubt { node, bucket, batch, proposal }.resolve(retry)).await;
}

impl Step {
    /// Runs `batch` in a state that is at least `goal`. With no calls, this reaches and commits such a state.
    pub(super) async fn attempt(
        &self,
        batch: &mut Batch,
        goal: Rank,
        retry: &Retry,
    ) -> Result<Attempt, Fault> {
        if retry.races == 0
            && !batch.is_empty()
            && self.should_watch(batch)
            && let Some(holder) = Box::pin(self.watch(batch)).await?
        {
            return Ok(Attempt::Settled(holder));
        }
        let guessed = retry.races == 0 && self.guess(batch);
        if !guessed {
            self.look().await?;
        }
        let (holder, top) = self.top().ok_or(Fault::Silent)?;
        if !guessed {
            self.node.cache.note_guess(self.node.cache.has_met(self.era.cache_key(self.bucket, top.rank)));
            if self.absorb(batch, holder, top).await? {
                return Ok(Attempt::Settled(holder));
            }
        }

        let heard = self.heard();
        let arbiter = heard[quorum::arbiter(self.bucket, top.rank.view)];
        let outbid = quorum::highest_promise(&heard).max(goal.view) > top.rank.view;
        let usable = self.is_willing(quorum::arbiter(self.bucket, top.rank.view));
        let view_holds =
            !outbid && usable && arbiter.is_some_and(|arbiter| arbiter.rank.view == top.rank.view);
        let base = self.base(batch, holder, top, view_holds).await?;
        // Winning this race would cost the combiner a turn for all who wait on it.
        if base.crowd.relayed && send_counters_to_relay(batch) {
            self.node.hot.note(&self.node, self.bucket, base.crowd, false);
            if batch.is_empty() {
                return Ok(Attempt::Settled(holder));
            }
        }
        let (mut state, tier) = self.apply(batch, &base, retry);

        // A call that changes nothing is answered like a get: never from the arbiter alone, which may be deposed.
        let changed = batch.iter().any(|call| call.run.get() == Ok(true));
        if !changed && guessed {
            return Err(Fault::Raced);
        }
        if !changed && top.rank >= goal && (!outbid || self.is_committed(top.rank)) {
            self.settle(holder, top.rank).await?;
            return Ok(Attempt::Settled(holder));
        }
        let arbiter_behind = arbiter.is_some_and(|arbiter| arbiter.rank != top.rank);
        if view_holds && arbiter_behind && retry.races < 8 {
            // It was read before the follower was, and has moved on since.
            return Err(Fault::Raced);
        }
        if !view_holds || arbiter_behind {
            Box::pin(self.change_view(&mut state, holder, top, goal.view)).await?;
        }
        let proposal = self.propose(batch, state, holder, tier).await;
        if guessed {
            self.node.cache.note_guess(proposal.is_ok());
        }
        proposal.map(Attempt::Sent)
    }

    /// Hears a quorum and the arbiter. The third answer is left to come when it does.
    async fn look(&self) -> Result<(), Fault> {
        self.hear_quorum(3).await?;
        self.hear_arrived().await;
        while let Some((_, top)) = self.top() {
            let contested = quorum::highest_promise(&self.heard()) > top.rank.view;
            let arbiter = [quorum::arbiter(self.bucket, top.rank.view)];
            if !self.hear_one(if contested { &[0, 1, 2] } else { &arbiter }).await {
                break;
            }
        }
        Ok(())
    }

    /// Takes the arbiter to be as this server left it, which saves plain puts a round trip. The CAS checks.
    fn guess(&self, batch: &Batch) -> bool {
        let plain = !batch.is_empty() && batch.iter().all(|call| call.needs == Needs::Nothing);
        if !plain || !self.node.cache.guessing_pays() || !(0..3).all(|replica| self.is_willing(replica)) {
            return false;
        }
        let Some((rank, slot)) = self.node.cache.own(self.bucket, self.era.number, self.node.pulse_at.get())
        else {
            return false;
        };
        slot.summary(self.geometry(), self.bucket).is_some()
            && self.see(quorum::arbiter(self.bucket, rank.view), slot)
    }

    /// As much of the top state as the batch depends on, with the values that it reads.
    async fn base(
        &self,
        batch: &Batch,
        holder: usize,
        top: Summary,
        view_holds: bool,
    ) -> Result<State, Fault> {
        let mut base = State { rank: top.rank, ..State::default() };
        if !top.has_trail && !top.neighbours && view_holds {
            let Some(subject) = top.subject else { return Ok(base) };
            let only = |needs: &[Needs]| {
                !batch.is_empty()
                    && batch.iter().all(|call| needs.contains(&call.needs) && call.keys[0].1 == subject)
            };
            if only(&[Needs::Nothing]) {
                // Whatever is there is about to be replaced.
                return Ok(base);
            }
            if top.plain && only(&[Needs::Nothing, Needs::Versions]) {
                // All that the calls look at is in the hint, and this entry is replaced if anything is written.
                base.entries.push(layout::Entry {
                    fingerprint: subject,
                    version: Version::first_of(top.rank.seq),
                    ..Default::default()
                });
                return Ok(base);
            }
            let cached = self.node.cache.value(self.era.cache_key(self.bucket, top.rank), subject);
            let named =
                batch.iter().flat_map(|call| &call.keys).find(|&&(_, fingerprint)| fingerprint == subject);
            if let (Some((entry, value)), Some((key, _))) = (cached, named)
                && value.len() == entry.value_bytes as usize
            {
                base.entries.push(entry);
                self.blobs.borrow_mut().push((entry, Blob { key: key.clone(), value }));
                return Ok(base);
            }
        }
        let read = || batch.iter().filter(|call| call.needs == Needs::Values).flat_map(|call| &call.keys);
        // The arbiter's record is the one that the swap will need as well.
        let arbiter = quorum::arbiter(self.bucket, top.rank.view);
        let source = if view_holds && self.heard()[arbiter].is_some_and(|it| it.rank == top.rank) {
            arbiter
        } else {
            holder
        };
        let record =
            self.record(source, read().any(|&(_, fingerprint)| top.subject == Some(fingerprint))).await?;
        base = record.header.state.clone();
        let wanted =
            |entry: &&layout::Entry| read().any(|&(_, fingerprint)| fingerprint == entry.fingerprint);
        let values: SmallVec<[_; 1]> = base.entries.iter().filter(wanted).copied().collect();
        if !values.is_empty() {
            Box::pin(self.fetch(source, &values, None)).await?;
        }
        Ok(base)
    }

    /// The state that follows `base` in its view, and the tier of space that it may use.
    fn apply(&self, batch: &mut Batch, base: &State, retry: &Retry) -> (State, layout::Tier) {
        let unix_ms = self.node.host.unix_ms();
        // The calls are concurrent, so any order will do. This one lets other servers' puts be absorbed.
        batch.retain(|call| call.is_open());
        batch.sort_by_key(|call| call.needs != Needs::Nothing);
        let mut update = Update::new(*self.geometry(), unix_ms, base.rank.seq, retry.full);
        (update.entries, update.blobs) = (base.entries.clone(), self.blobs.take());
        batch.iter().for_each(|call| update.apply(call));
        self.blobs.replace(update.blobs);

        let subject = update.entries.first().map(|entry| entry.fingerprint);
        let put_subject = |call: &Rc<Call>| Some(call.keys[0].1) == subject && call.run.get() == Ok(true);
        let blind = batch.iter().take_while(|call| call.needs == Needs::Nothing).any(put_subject);
        let trail = if self.is_stale(&base.trail) { Trail::default() } else { base.trail.clone() };
        // Plain puts are absorbed, so they need not keep out of each other's way.
        let level = if blind { 0 } else { crowd::next_level(base.crowd, retry.races) };
        // A combiner that has one post and no rival lets the others go their own way again.
        let posts = batch.iter().filter(|call| call.origin.get() == Origin::Relay).count();
        let crowd = Crowd { level, relayed: posts > usize::from(retry.races == 0) };
        let rank = Rank { seq: base.rank.seq + 1, ..base.rank };
        // The author is new for each attempt, so that a writer in doubt cannot take one attempt for another.
        (
            State {
                rank,
                author: self.node.host.random().max(1),
                blind,
                crowd,
                trail,
                entries: update.entries,
            },
            update.tier,
        )
    }

    fn remember(&self, state: &State) {
        self.node.cache.meet(self.era.cache_key(self.bucket, state.rank));
        if !self.node.cache.guessing_pays() {
            return;
        }
        let Some(entry) = state.entries.first().filter(|first| state.parts(first.fingerprint).count() == 1)
        else {
            return;
        };
        let Some(blob) = self.blob(entry) else { return };
        let own = OwnSlot {
            era: self.era.number,
            until: self.node.pulse_at.get() + self.node.config.trail_lifetime / 2,
            slot: self.slot(quorum::arbiter(self.bucket, state.rank.view)),
        };
        // A copy, because the caller's bytes may be a slice of something much larger.
        let value = bytes::Bytes::copy_from_slice(&blob.value);
        self.node.cache.remember(self.era.cache_key(self.bucket, state.rank), (*entry, value), Some(own));
    }
}
