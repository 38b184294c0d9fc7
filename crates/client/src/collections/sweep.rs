//! A **sweep** takes a hash's [lapsed fields](crate::update::Update::lapse_fields) out of its tree, some hundreds in each write.
//!
//! No call waits for that, or can tell. Any call that meets such fields starts one, so one that ends early loses nothing.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;

use super::call;
use crate::shared::Shared;
use crate::transaction::Reading;
use crate::update::Update;

/// Fields that lapse one after another then share a write.
const DELAY: Duration = Duration::from_millis(20);
/// After a failure, as in a full pool, no other sweep of that key begins for this long.
const REST: Duration = Duration::from_millis(250);

/// Starts one at `key`, unless this server has one there.
pub fn summon(shared: &Rc<Shared>, key: Bytes) {
    if shared.stewards.sweeping.borrow_mut().insert(key.clone()) {
        shared.spawn_awaited(sweep(shared.clone(), key));
    }
}

async fn sweep(shared: Rc<Shared>, key: Bytes) {
    shared.host().sleep(DELAY).await;
    let mut outcome = Ok(true);
    while outcome == Ok(true) && !shared.outbox.closing.get() {
        let (named, until) = (key.clone(), (shared.host().now() + shared.timeout, None));
        let remove = move |update: &mut Update| update.remove_lapsed_fields(&named);
        outcome =
            Box::pin(call::update(&shared, vec![key.clone()], Reading::all, until, remove)).await.flatten();
    }
    if outcome.is_err() {
        shared.host().sleep(REST).await;
    }
    shared.stewards.sweeping.borrow_mut().remove(&key);
}
