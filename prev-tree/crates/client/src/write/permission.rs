//! A combiner's side of a [hold](crate::write::hold): it asks for a permit, and swaps only once every post has it.

use std::rc::Rc;

use fabric::Flush;
use futures::future::{join_all, select_ok};
use layout::Permit;
use protocol::Rank;
use replica::register::{self, Plan};
use replica::{Fault, Lease, Step};
use smallvec::SmallVec;

use crate::error::Error;
use crate::write::call::{Batch, Call};
use crate::write::hold::{Hold, Pigeonhole, note_address};
use crate::write::outbox::receipt;

/// One attempt's permit, for all the posts in its batch.
pub struct Permission {
    permit: Permit,
    rank: Rank,
    asked: Vec<(Rc<Call>, Rc<Hold>)>,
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
            hold.ask_for(permit);
            asked.push((call.clone(), hold.clone()));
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
        let answers = join_all(self.asked.iter().flat_map(|(_, hold)| hold.answers()));
        context.host.timeout((context.suspect_after() * 4).max(context.patience() * 2), answers).await;
        let mut outcome = Ok(());
        for (call, hold) in &self.asked {
            // If the index has grown, the poster would ask another bucket.
            let is_in_place = hold.bucket == step.bucket;
            if !hold.has_kept_post() || !is_in_place {
                call.fail(Error::Busy);
                outcome = Err(Fault::Raced);
            }
        }
        outcome
    }

    /// Tells each poster what its receipt will be if the swap that follows is committed. A draft on the primary lands
    /// before the swap. Any other is waited for, or a cut could let the swap through alone.
    pub async fn leave_drafts(&self, step: &Step) {
        let primary = step.route(step.group().primary(self.rank.view)).map(|route| route.lease.box_id).ok();
        let mut elsewhere = Vec::new();
        for (_, hold) in self.asked.iter().filter(|(call, _)| call.run.get().is_ok()) {
            let Some(result) = hold.result.get() else { continue };
            let draft = receipt(Some(Ok(result)), self.asked.len()).encode_draft(self.permit);
            let writes = Vec::from_iter(hold.places.iter().map(|place| place.write_receipt(&draft)));
            if hold.places.iter().all(|place| Some(place.lease.box_id) != primary) {
                elsewhere.push(select_ok(writes));
            }
        }
        if !elsewhere.is_empty() {
            step.context().host.timeout(step.context().suspect_after(), join_all(elsewhere)).await;
        }
    }
}
