//! A write that is plain data, from start to end: it races, or is [posted](crate::write::posts).

mod letter;
mod vigil;

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;

use crate::error::Error;
use crate::intents::submit;
use crate::recall::Recall;
use crate::shared::Shared;
use crate::types::Condition;
use crate::update::{Needs, Update};
use crate::write::call::{Origin, Terms};
use crate::write::posts::order::{Order, Outcome};
use crate::write::posts::sign::Served;
use crate::write::posts::{TO_BE_POSTED, lane};

/// A write that has been posted this often in vain races to its end.
const POSTS_MAX: u32 = 8;

/// Carries out `order`: by a race, or by a post if the bucket is contended.
pub async fn write(
    shared: &Rc<Shared>,
    key: Bytes,
    order: Order,
    terms: Terms<'_>,
) -> Result<Outcome, Error> {
    // A post that may be given up is declined after any overwrite, so a crowd of such puts would only decline each other.
    let is_add = matches!(order, Order::Add { .. });
    let may_post = terms.recall.is_none() || is_add;
    let mut posts_left = if may_post { POSTS_MAX } else { 0 };
    let bucket = shared.locate(&key).0;
    let needs_no_look = |served: Served| match order {
        Order::Add { .. } | Order::Delete(Condition::Present) => true,
        Order::Put { condition: None, .. } => served.sign.odds == 0 && !shared.outbox.is_busy(bucket),
        // A condition that is false needs no post.
        _ => false,
    };
    let mut races = !(may_post && shared.hot.served(shared.context(), bucket).is_some_and(needs_no_look));
    loop {
        if races {
            let origin = match order {
                _ if posts_left == 0 => Origin::Write,
                Order::Put { .. } => Origin::Put,
                _ => Origin::Postable,
            };
            match race(shared, &key, &order, Terms { origin, ..terms }).await {
                Err(TO_BE_POSTED) => {}
                outcome => return outcome,
            }
        }
        let fits = |lease| lane::could_take(lease, key.len() + order.value().len());
        if !shared.node.era().leases().map(|lease| &**lease).all(fits) {
            (races, posts_left) = (true, 0);
            continue;
        }
        if !terms.recall.is_none_or(Recall::may_send) {
            return Err(Error::Unavailable);
        }
        if let Some(outcome) =
            Box::pin(letter::post(shared, &key, order.clone(), terms.deadline, terms.recall)).await
        {
            return outcome;
        }
        terms.recall.into_iter().for_each(Recall::note_in_vain);
        (races, posts_left) = (true, posts_left - 1);
    }
}

async fn race(shared: &Rc<Shared>, key: &Bytes, order: &Order, terms: Terms<'_>) -> Result<Outcome, Error> {
    // A put without a condition may be absorbed, and then never runs.
    let outcome = (terms.needs != Needs::Nothing).then(|| Rc::new(Cell::new(Outcome::Declined)));
    let (order, named, last_run) = (order.clone(), key.clone(), outcome.clone());
    let change = move |update: &mut Update| {
        let outcome = order.run(update, &named);
        last_run.iter().for_each(|last_run| last_run.set(outcome));
    };
    submit::submit(shared, [key.clone()], terms, None, Box::new(change)).await?;
    Ok(outcome.map_or(Outcome::Stored, |it| it.get()))
}
