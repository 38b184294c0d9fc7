//! A **sweep** takes a hash's [lapsed fields](crate::update::Update::lapse_fields) out of its tree, some hundreds in each write.
//!
//! No call waits for that, or can tell. Any call that meets such fields starts one, so one that ends early loses nothing.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::LocalBoxFuture;

use crate::error::Error;
use crate::shared::Shared;

/// Fields that lapse one after another then share a write.
const DELAY: Duration = Duration::from_millis(20);
/// After a failure, as in a full pool, no other sweep of that key begins for this long.
const REST: Duration = Duration::from_millis(250);

pub type Step = for<'a> fn(&'a Rc<Shared>, Bytes) -> LocalBoxFuture<'a, Result<bool, Error>>;

/// Starts one at `key`, unless this server has one there. Each `step` removes some fields, and says whether more are left.
pub fn summon(shared: &Rc<Shared>, key: Bytes, step: Step) {
    if shared.stewards.sweeping.borrow_mut().insert(key.clone()) {
        shared.spawn_awaited(sweep(shared.clone(), key, step));
    }
}

async fn sweep(shared: Rc<Shared>, key: Bytes, step: Step) {
    shared.host().sleep(DELAY).await;
    let mut outcome = Ok(true);
    while outcome == Ok(true) && !shared.outbox.closing.get() {
        outcome = step(&shared, key.clone()).await;
    }
    if outcome.is_err() {
        shared.host().sleep(REST).await;
    }
    shared.stewards.sweeping.borrow_mut().remove(&key);
}
