//! A batch of writes to one bucket: look, apply, swap on the arbiter, copy to the followers.

use std::rc::Rc;

use layout::{Blob, Bucket, Crowd, Rank, State, Summary, Trail, Version, View};
use smallvec::SmallVec;

use super::doubt::Doubt;
use super::retry::Retry;
use super::step::{Fault, Step};
use super::swap::Swap;
use super::{crowd, quorum};
use crate::Error;
use crate::cache::OwnSlot;
use crate::call::{Call, Needs, Origin};
use crate::lease::Earmark;
use crate::node::Node;
use crate::update::Update;

/// The most marks in a trail: two for each view change.
const TRAIL_MARKS_MAX: usize = 8;

pub type Batch = SmallVec<[Rc<Call>; 2]>;

#[allow(clippy::large_enum_variant, reason = "it lives for a moment, on the hottest path")]
pub(super) enum Attempt {
    /// Nothing had to be written. The calls ran in the committed state that this replica has, or were absorbed.
    Settled(usize),
    /// The swap on the arbiter won, or has not been answered.
    Sent(Proposal),
}

pub(super) struct Proposal {
    pub state: State,
    pub swap: Swap,
    /// The arbiter's [`since`](layout::Replica::since) when the swap was sent.
    pub since: u32,
    earmarks: SmallVec<[Earmark; 3]>,
}

fn is_urgent(batch: &Batch) -> bool {
    batch.iter().any(|call| call.origin.get() != Origin::Write)
}

/// Has the bucket's turn until one batch is settled or swapped in, and then sees that batch to its end.
pub async fn drive(node: Rc<Node>, bucket: Bucket, mut batch: Batch) {
    let mut retry = Retry::new(&node, bucket, Default::default());
    node.lanes.top_up(bucket, &mut batch);
    if let Some(window) = node.hot.courtesy(bucket, || node.host.now()).filter(|_| !is_urgent(&batch)) {
        Box::pin(node.host.sleep(node.host.jitter(window))).await;
    }
    let (step, mut proposal) = loop {
        node.lanes.top_up(bucket, &mut batch);
        let Some(deadline) = batch.iter().map(|call| call.deadline).max() else {
            return node.lanes.pass_turn(&node, bucket);
        };
        (retry.deadline, retry.alone, retry.urgent) = (deadline, batch.len() == 1, is_urgent(&batch));
        let (step, goal) = (retry.step(), batch.iter().map(|call| call.goal).max().unwrap_or_default());
        match step.attempt(&mut batch, goal, &retry).await {
            Ok(Attempt::Sent(proposal)) => break (step, proposal),
            Ok(Attempt::Settled(_)) => batch.iter().for_each(|call| call.finish()),
            Err(fault) => {
                let short_of_space = matches!(fault, Fault::NoSpace { .. });
                batch.iter().for_each(|call| {
                    call.obstacle.set(if short_of_space { Error::Full } else { Error::Unavailable })
                });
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
    if step.crowd() != Crowd::default() && !is_urgent(&batch) {
        node.hot.note(&node, bucket, step.crowd(), false, batch.len() == 1);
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
        let guessed = retry.races == 0 && self.guess(batch);
        if !guessed {
            self.look().await?;
        }
        let (holder, top) = self.top().ok_or(Fault::Silent)?;
        if !guessed {
            self.node.cache.note_guess(self.node.cache.has_met(self.cache_key(top.rank)));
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
        if view_holds && arbiter.is_some_and(|arbiter| arbiter.rank != top.rank) && retry.races < 8 {
            // It was read before the follower was, and has moved on since.
            return Err(Fault::Raced);
        }
        if !view_holds || arbiter.is_some_and(|arbiter| arbiter.rank != top.rank) {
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

    /// Ends the plain puts that another plain put of their key has overtaken. Returns whether that was all.
    ///
    /// Such a put is ordered just before the other, where nobody can see it. That moment lies within the
    /// call if the other was not yet committed when the call began, and is committed when it ends.
    async fn absorb(&self, batch: &mut Batch, holder: usize, top: Summary) -> Result<bool, Fault> {
        let heard = self.heard();
        let ceiling = quorum::ceiling(&heard);
        batch.iter().for_each(|call| call.ceiling.set(call.ceiling.get().or(ceiling)));
        let absorbs = |other: &Summary, call: &Call| {
            let overtook = call.ceiling.get().is_some_and(|ceiling| other.rank > ceiling);
            call.needs == Needs::Nothing && overtook && other.blind && other.subject == Some(call.keys[0].1)
        };
        let absorb_into = |batch: &mut Batch, other: &Summary| {
            for call in batch.iter().filter(|call| absorbs(other, call)) {
                self.node.stats().absorbed += 1;
                call.absorb();
            }
            batch.retain(|call| call.is_open());
        };
        if batch.is_empty() {
            return Ok(false);
        }
        for other in heard.iter().flatten().filter(|other| self.is_committed(other.rank)) {
            absorb_into(batch, other);
        }
        let outbid = quorum::highest_promise(&heard) > top.rank.view;
        if !batch.is_empty() && !outbid && batch.iter().all(|call| absorbs(&top, call)) {
            self.settle(holder, top.rank).await?;
            absorb_into(batch, &top);
        }
        Ok(batch.is_empty())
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
            let cached = self.node.cache.value(self.cache_key(top.rank), subject);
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
        let crowd = Crowd { level, relayed: batch.iter().any(|call| call.origin.get() == Origin::Relay) };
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

    /// Whether every writer that could be in doubt about a trail's view changes has had its time.
    pub fn is_stale(&self, trail: &Trail) -> bool {
        let age_ms = || self.node.host.unix_ms().abs_diff(u64::from(trail.made_at_s) * 1000);
        !trail.marks.is_empty() && age_ms() > self.node.config.trail_lifetime.as_millis() as u64 + 1000
    }

    /// Makes `state` the first of a new view. It builds on the highest state heard, and what was heard
    /// includes a follower that has promised and the new arbiter, whose CAS will show that it has not moved.
    async fn change_view(
        &self,
        state: &mut State,
        holder: usize,
        top: Summary,
        least: View,
    ) -> Result<(), Fault> {
        let base = self.record(holder, false).await?.header.state.mark();
        let heard = self.heard();
        if heard.iter().flatten().any(|summary| summary.rank > top.rank) {
            return Err(Fault::Raced);
        }
        let mut willing = heard;
        (0..3).filter(|&replica| !self.is_willing(replica)).for_each(|replica| willing[replica] = None);
        let least = least.max(quorum::highest_promise(&heard)).max(View(top.rank.view.0 + 1));
        state.rank.view = quorum::next_view(self.bucket, &willing, least).ok_or(Fault::Silent)?;
        self.promise(state.rank.view).await?;
        self.node.stats().view_changes += 1;
        state.trail.marks.splice(..0, [state.mark(), base]);
        state.trail.marks.truncate(TRAIL_MARKS_MAX);
        state.trail.made_at_s = (self.node.host.unix_ms() / 1000) as u32;
        Ok(())
    }

    /// Swaps `state` in on its arbiter. An error means that it certainly did not get there.
    async fn propose(
        &self,
        batch: &Batch,
        state: State,
        holder: usize,
        tier: layout::Tier,
    ) -> Result<Proposal, Fault> {
        let arbiter = quorum::arbiter(self.bucket, state.rank.view);
        let head = self.slot(arbiter).head;
        self.prepare(arbiter, &state, holder).await?;
        let earmarks = self.secure_space(&state, tier)?;
        // A call that has been refused in the meantime must not be applied after all.
        if !batch.iter().all(|call| call.is_open()) || self.slot(arbiter).head != head {
            return Err(Fault::Raced);
        }
        let mut swap = self.swap(arbiter, (state.rank.view, &state), tier, |_| false)?;
        batch.iter().for_each(|call| call.sent.set(call.run.get() == Ok(true)));
        self.node.stats().arbiter_swaps += 1;

        // While the swap is under way, learn what the copies will need.
        let shares_blobs = !state.entries.iter().all(|entry| self.has_blob(entry));
        for follower in quorum::followers(self.bucket, state.rank.view) {
            match self.heard()[follower] {
                _ if !self.is_willing(follower) => {}
                Some(held) if held.rank.seq + 1 == state.rank.seq && shares_blobs => {
                    self.ask_record(follower, false);
                }
                Some(held) if held.rank.seq + 1 == state.rank.seq => {}
                _ => self.ask(follower),
            }
        }
        if let Ok(false) = self.conclude(&mut swap).await {
            batch.iter().for_each(|call| call.sent.set(false));
            self.node.stats().lost_races += 1;
            return Err(Fault::Raced);
        }
        let since = self.map().partitions[self.bucket.partition as usize][arbiter].since;
        Ok(Proposal { state, swap, since, earmarks })
    }

    /// A state that could not be copied for lack of space would block every reader of its bucket.
    fn secure_space(&self, state: &State, tier: layout::Tier) -> Result<SmallVec<[Earmark; 3]>, Fault> {
        let (mut earmarks, mut lacking) = (SmallVec::new(), None);
        let Some(demand) = self.demand(state, tier) else { return Ok(earmarks) };
        for replica in (0..3).filter(|&replica| self.is_willing(replica)) {
            let lease = &self.seat(replica)?.lease;
            match lease.earmark(&self.node, demand) {
                Some(_) if replica == quorum::arbiter(self.bucket, state.rank.view) => {}
                Some(earmark) => earmarks.push(earmark),
                None => lacking = Some(Fault::NoSpace { replica, lease: lease.clone(), demand }),
            }
        }
        match lacking {
            Some(fault) => Err(fault),
            None if earmarks.is_empty() => Err(Fault::Silent),
            None => Ok(earmarks),
        }
    }

    fn remember(&self, state: &State) {
        self.node.cache.meet(self.cache_key(state.rank));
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
        self.node.cache.remember(self.cache_key(state.rank), (*entry, value), Some(own));
    }
}
