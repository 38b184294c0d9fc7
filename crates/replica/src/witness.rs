//! A node's side of the [witnesses](protocol::witness): its connections to them, the check of each lease, and the rounds
//! that secure what its steps have seen on a box.

use std::rc::Rc;

use fabric::{Broken, Link, Time};
use layout::BoxId;
use protocol::{BoxSet, Verdict};

use crate::lease::Lease;
use crate::node::{Era, Node};
use crate::notch::{self, Passed, Patience, Witness};
use crate::standing::Round;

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

    /// A round that secures all that has been flushed on a lease so far. The steps that one frame has woken share one.
    pub(crate) fn next_round(self: &Rc<Node>, lease: &Rc<Lease>) -> Round {
        let begin = || {
            let (node, lease) = (self.clone(), lease.clone());
            self.context.host.spawn(Box::pin(async move {
                let round = lease.standing.next_round.take().expect("only this task takes it");
                round.set(Some(node.secure(&lease).await.is_some()));
                lease.standing.changed.raise();
            }));
            Round::default()
        };
        lease.standing.next_round.borrow_mut().get_or_insert_with(begin).clone()
    }

    async fn secure(&self, lease: &Lease) -> Option<()> {
        // Like a step it keeps its era, so that a change of the list can wait it out.
        let era = self.era();
        let witnesses =
            era.map.member(lease.box_id).filter(|_| !era.unchecked.contains(lease.box_id))?.witnesses;
        let passed = lease.standing.passed.borrow().clone()?;
        let links = self.witnesses.among(witnesses.all());
        let slowest = era.leases().map(|lease| lease.sync_time()).max().unwrap_or_default();
        let limit = self.begin_step_on_disk(Time::MAX, slowest).saturating_sub(self.context.tick_at.get());
        let outcome =
            self.context.host.timeout(limit, passed.secure(&lease.link, witnesses, &borrow(&links))).await?;
        if outcome.is_err() {
            lease.standing.forget_pass();
            lease.ended.raise();
        }
        outcome.ok().map(drop)
    }
}
