//! A node's side of the [witnesses](protocol::witness): its connections to them, the check of each lease, and the rounds
//! that secure what its steps have seen on a box.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use fabric::wire::SCRATCH;
use fabric::{Broken, Flush, Link, Ticket, Time};
use futures::future::{Either, select};
use layout::BoxId;
use protocol::{BoxSet, Verdict};

use crate::node::lease::Lease;
use crate::node::notch::{self, Failure, Passed, Patience, Witness};
use crate::node::slowness::Delay;
use crate::node::standing::{Round, Standing};
use crate::node::{Era, Node};

/// So many checks of one box begin in each round trip, if that is at least so many ticks.
const CHECKS_IN_FLIGHT: u32 = 4;

fn borrow(links: &[(BoxId, Rc<Link>)]) -> Vec<Witness<'_>> {
    links.iter().map(|(box_id, link)| (*box_id, &**link)).collect()
}

/// Keeps a connection among the node's witnesses until it is dropped.
pub(crate) struct Attendance<'a> {
    node: &'a Node,
    box_id: BoxId,
    link: Rc<Link>,
}

impl<'a> Attendance<'a> {
    pub fn begin(node: &'a Node, box_id: BoxId, link: &Rc<Link>) -> Attendance<'a> {
        node.witnesses.links.borrow_mut().insert(box_id, link.clone());
        node.pace_links();
        node.review_witnesses(node.context.host.now());
        Attendance { node, box_id, link: link.clone() }
    }
}

impl Drop for Attendance<'_> {
    fn drop(&mut self) {
        // The next review takes note.
        self.link.close();
        let mut links = self.node.witnesses.links.borrow_mut();
        if links.get(&self.box_id).is_some_and(|link| Rc::ptr_eq(link, &self.link)) {
            links.remove(&self.box_id);
        }
    }
}

impl Era {
    /// The boxes on whose leases nothing can be secured.
    pub fn unchecked_boxes(&self) -> BoxSet {
        self.unchecked
    }
}

impl Node {
    /// Finds out which witnesses are in reach, and so which leases count as one of two.
    pub(crate) fn review_witnesses(&self, now: Time) {
        // A write that began without its witnesses would end unknown.
        let limit = self.context.timing.step_limit.max(self.context.suspect_after() * 4);
        let answers =
            |link: &Link| link.broken().is_none() && link.waiting_since().is_none_or(|at| now < at + limit);
        let in_reach =
            self.witnesses.links.borrow().iter().filter(|it| answers(it.1)).map(|it| *it.0).collect();
        if self.witnesses.in_reach.replace(in_reach) != in_reach {
            self.witnesses.changed.raise();
        }
        let era = self.era();
        if era.unchecked != era.find_unchecked(in_reach) {
            self.next_era(|_| ());
        }
    }

    /// Checks a lease with the witnesses in reach. Returns false if its disk has gone back.
    pub(crate) async fn check(&self, lease: &Lease) -> Result<bool, Broken> {
        let (map, context) = (self.map(), &self.context);
        // The mender has yet to give a new series its notch.
        let Some(member) = map.member(lease.box_id).filter(|it| !it.witnesses.is_new()) else {
            return Ok(true);
        };
        let links = self.witnesses.among(member.witnesses.all());
        let for_enough = context.timing.hang_up_after / 4;
        let patience = Patience { for_enough, for_the_rest: context.suspect_after().min(for_enough) };
        let reading =
            notch::check(&*context.host, &map, (lease.box_id, &lease.link), &borrow(&links), patience)
                .await?;
        let verdict = reading.verdict();
        let unheard = member.witnesses.all().minus(reading.notes.keys().copied().collect());
        lease.standing.unheard.set(if reading.check.is_complete() { BoxSet::EMPTY } else { unheard });
        // A new pass would cost two more pages.
        if verdict.pass().is_none() || !lease.standing.has_passed(Some(reading.series)) {
            let passed = verdict.pass().map(|pass| Passed::new(reading.series, pass, reading.notes).into());
            lease.standing.passed.replace(passed);
        }
        self.review_witnesses(context.host.now());
        Ok(verdict != Verdict::Failed)
    }

    /// A round that secures all that has been flushed on a lease so far.
    pub(crate) fn next_round(self: &Rc<Node>, lease: &Rc<Lease>) -> Round {
        // To the boxes a round has not begun before its first verb leaves. So a frame begins one at most.
        if let Some((round, first)) = &*lease.standing.last_round.borrow()
            && round.outcome().is_none()
            && lease.link.ticket_if_unsent(first).is_some()
        {
            return round.clone();
        }
        self.share(
            lease,
            |standing| &standing.next_round,
            async |node, lease, begin| {
                let (round, first) =
                    (lease.standing.next_round.take(), lease.link.read(SCRATCH, 0, Flush::No));
                lease.standing.last_round.replace(round.map(|round| (round, first.stub())));
                begin();
                node.secure(lease).await
            },
        )
    }

    /// A round that shows that a box had not gone back when it answered the reads that have been sent so far. Every get
    /// may need one, so the next begins only when the box has answered, and a busy node's are large. It does not wait for the
    /// witnesses, whose links keep their own time.
    pub(crate) fn next_check(self: &Rc<Node>, lease: &Rc<Lease>) -> Round {
        self.share(
            lease,
            |standing| &standing.next_check,
            async |node, lease, begin| {
                let turn = lease.standing.checking.lock().await;
                let (round, frame) = (begin()?, lease.reader().read(SCRATCH, 0, Flush::No));
                let rest = node.wait_for_prompt_witnesses(lease);
                let mut check = pin!(node.check_again(lease, rest));
                let outcome = match select(check.as_mut(), pin!(node.await_next_check(frame))).await {
                    Either::Left((outcome, _)) => outcome,
                    Either::Right(_) => {
                        drop(turn);
                        check.await
                    }
                };
                outcome.map(|awaited| round.note_awaited(awaited))
            },
        )
    }

    /// Ends when the box has answered the `frame` of a check. On a slow network it ends sooner, for a call that has just missed
    /// that check would wait for a whole round trip.
    async fn await_next_check(&self, frame: Ticket) {
        let (context, spacing) = (&self.context, self.context.round_trip.get() / CHECKS_IN_FLIGHT);
        if spacing < context.timing.tick {
            _ = frame.await;
        } else {
            context.host.timeout(spacing, frame).await;
        }
    }

    /// Steps share one round of `work`, until that says that it begins.
    fn share(
        self: &Rc<Node>,
        lease: &Rc<Lease>,
        next: fn(&Standing) -> &RefCell<Option<Round>>,
        work: impl AsyncFnOnce(&Node, &Lease, &dyn Fn() -> Option<Round>) -> Option<()> + 'static,
    ) -> Round {
        let spawn = || {
            let (node, lease, round) = (self.clone(), lease.clone(), lease.standing.begin_round());
            let outcome = round.clone();
            self.context.host.spawn(Box::pin(async move {
                let begin = || next(&lease.standing).take();
                let has_ended_well = work(&node, &lease, &begin).await.is_some();
                lease.standing.end_round(&outcome, has_ended_well);
            }));
            round
        };
        next(&lease.standing).borrow_mut().get_or_insert_with(spawn).clone()
    }

    /// How long a round waits for more notes than it needs. Not at all beside a late witness, for the next round waits too.
    fn wait_for_prompt_witnesses(&self, lease: &Lease) -> Duration {
        let (era, limit) = (self.era(), self.context.suspect_after());
        let is_late = |witness| match era.lease(witness) {
            Some(lease) => !lease.is_prompt() || lease.delay() > Delay::None,
            None => self.silence_of(witness) > Some(limit),
        };
        let witnesses = era.map.member(lease.box_id).map_or(BoxSet::EMPTY, |it| it.witnesses.all());
        if (witnesses & self.witnesses.in_reach()).iter().any(is_late) { Duration::ZERO } else { limit }
    }

    /// How long a witness has kept a frame. `None` if it has no connection.
    pub(crate) fn silence_of(&self, witness: BoxId) -> Option<Duration> {
        let (era, links) = (self.era(), self.witnesses.links.borrow());
        let link =
            era.lease(witness).map(|lease| lease.reader()).or(links.get(&witness).map(|link| &**link))?;
        let silence = link.waiting_since().map(|since| self.context.host.now().saturating_sub(since));
        link.broken().is_none().then_some(silence.unwrap_or_default())
    }

    /// Returns the witnesses that are still awaited, though it has waited for them for the `rest`.
    pub(crate) async fn check_again(&self, lease: &Lease, rest: Duration) -> Option<BoxSet> {
        let era = self.era();
        let witnesses =
            era.map.member(lease.box_id).filter(|_| !era.unchecked.contains(lease.box_id))?.witnesses;
        let passed = lease.standing.passed.borrow().clone()?;
        let links = self.witnesses.among(witnesses.all());
        let limit = self.begin_step(Time::MAX).saturating_sub(self.context.tick_at.get());
        // On a disk the first connection may be waiting for a sync.
        let reader = |(witness, link)| (witness, era.lease(witness).map_or(link, |lease| lease.reader()));
        let (target, links) =
            ((lease.box_id, lease.reader()), Vec::from_iter(borrow(&links).into_iter().map(reader)));
        let host = &*self.context.host;
        let outcome = host.timeout(limit, passed.check_again(host, &era.map, target, &links, rest)).await?;
        if outcome == Err(Failure::Box) {
            lease.standing.forget_pass();
            lease.ended.raise();
        }
        outcome.ok()
    }

    async fn secure(&self, lease: &Lease) -> Option<()> {
        // Like a step it keeps its era, so that a change of the list can wait it out.
        let era = self.era();
        let witnesses =
            era.map.member(lease.box_id).filter(|_| !era.unchecked.contains(lease.box_id))?.witnesses;
        let passed = lease.standing.passed.borrow().clone()?;
        let links = self.witnesses.among(witnesses.all());
        let limit = self.begin_step(Time::MAX).saturating_sub(self.context.tick_at.get());
        let outcome =
            self.context.host.timeout(limit, passed.secure(&lease.link, witnesses, &borrow(&links))).await?;
        if outcome.is_err() {
            lease.standing.forget_pass();
            lease.ended.raise();
        }
        outcome.ok().map(drop)
    }
}
