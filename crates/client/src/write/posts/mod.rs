//! Increments, deletes and new deadlines on a bucket that many servers want.
//!
//! Racing servers get one write through in about five round trips, however well they take turns. So such a write that keeps
//! losing leaves itself on a box as a [post](protocol::post), and whoever makes the bucket's next state applies all that
//! lie there. Its wait then does not grow with the crowd. Who that is has no bearing on safety, and any server may stop at any moment.
//!
//! - [`order`]: the writes that can be posted, as data.
//! - [`outbox`]: those of this server that wait for a letter. Alike ones go as one order.
//! - [`lane`]: this server's room on one box.
//! - [`poster`]: posting a letter, and learning its fate.
//! - [`mail`]: reading other servers' letters into a batch.
//! - [`posted`]: running a post in a state, and keeping the log.
//!
//! Puts are not posted. Any number of them are [absorbed](super::absorb) by one, and no value has to travel for that.

pub(crate) mod lane;
pub(crate) mod mail;
pub(crate) mod order;
pub(crate) mod outbox;
pub(crate) mod posted;
pub(crate) mod poster;

use std::rc::Rc;

use bytes::Bytes;

use self::order::{Order, Outcome};
use crate::error::Error;
use crate::intents::submit;
use crate::recall::Recall;
use crate::shared::Shared;
use crate::update::Update;
use crate::write::call::{Origin, Terms};

/// A call has stopped racing, and has changed nothing. No caller sees this.
pub(crate) const TO_BE_POSTED: Error = Error::Invalid("the write is to be posted");
/// A write that has been posted this often in vain races to its end.
const POSTS_MAX: u32 = 4;

/// Carries out `order`: by a race, or by a post if the bucket is contended.
pub async fn write(
    shared: &Rc<Shared>,
    key: Bytes,
    order: Order,
    terms: Terms<'_>,
) -> Result<Outcome, Error> {
    // A post may be applied for a while after its caller has given up. An increment then replaces no newer value.
    let may_post = terms.recall.is_none() || matches!(order, Order::Add { .. });
    let mut posts_left = if may_post { POSTS_MAX } else { 0 };
    let mut races = !may_post || !shared.hot.prefers_posts(shared.context(), shared.locate(&key).0);
    loop {
        if races {
            let (origin, named) =
                (if posts_left > 0 { Origin::Postable } else { Origin::Write }, key.clone());
            let run = move |update: &mut Update| order.run(update, &named);
            match submit::run(shared, [key.clone()], Terms { origin, ..terms }, run).await {
                Err(TO_BE_POSTED) => {}
                outcome => return outcome,
            }
        }
        if !terms.recall.is_none_or(Recall::may_send) {
            return Err(Error::Unavailable);
        }
        if let Some(outcome) = Box::pin(poster::post(shared, &key, order, terms.deadline, terms.recall)).await
        {
            return outcome;
        }
        terms.recall.into_iter().for_each(Recall::note_in_vain);
        (races, posts_left) = (true, posts_left - 1);
    }
}
