//! Turning what a caller wants changed into a [`Call`] in its bucket's lane.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use fabric::Time;
use layout::{Bucket, Order};

use crate::call::{Call, Change, Keys, Needs, Origin};
use crate::node::Node;
use crate::{Error, Increment, KEY_BYTES_MAX, Update};

pub fn check_key(key: &[u8]) -> Result<(), Error> {
    if key.len() > KEY_BYTES_MAX {
        Err(Error::Invalid("the key is longer than 1 KiB; hash it first"))
    } else {
        Ok(())
    }
}

/// Only the text that the number would be written as, so no sign `+`, spaces or leading zeros.
fn parse_number(text: &[u8]) -> Option<i64> {
    str::from_utf8(text).ok()?.parse().ok().filter(|number: &i64| number.to_string().as_bytes() == text)
}

/// A change that returns something, and how to get what its last run returned.
pub fn returning<T: 'static>(
    mut change: impl FnMut(&mut Update) -> T + 'static,
) -> (Change, impl FnOnce(()) -> T) {
    let result = Rc::new(Cell::new(None));
    let last_run = result.clone();
    (Box::new(move |update| last_run.set(Some(change(update)))), move |()| {
        result.take().expect("a call that is done has run")
    })
}

impl Node {
    /// A call on keys that share a bucket.
    pub fn call(
        &self,
        keys: impl IntoIterator<Item = Bytes>,
        needs: Needs,
        deadline: Time,
        change: Change,
    ) -> Result<(Bucket, Rc<Call>), Error> {
        let (mut bucket, mut named) = (None, Keys::new());
        for key in keys {
            check_key(&key)?;
            let (located, fingerprint) = self.geometry.locate(&key);
            bucket = Some(located);
            named.push((key, fingerprint));
        }
        Ok((bucket.expect("a call has a key"), Rc::new(Call::new(named, needs, change, deadline))))
    }

    pub async fn submit(self: &Rc<Node>, (bucket, call): (Bucket, Rc<Call>)) -> Result<(), Error> {
        if self.closed.get() {
            return Err(Error::Unavailable);
        }
        let _admission = self.admit()?;
        self.stats().writes += 1;
        self.calls.borrow_mut().push(call.clone());
        // Its lane may pause before it begins a step, and only the pulse ends a call at its deadline.
        self.note_busy();
        self.lanes.submit(self, bucket, call.clone());
        call.outcome().await
    }

    pub async fn increment(
        self: &Rc<Node>,
        key: Bytes,
        order: Order,
        deadline: Time,
        origin: Origin,
    ) -> Result<Increment, Error> {
        let keys = [key.clone()];
        let (change, result) = returning(move |update| {
            let item = update.get(&key);
            let Some(current) = item.as_ref().map_or(Some(0), |item| parse_number(&item.value)) else {
                return Increment::NotANumber;
            };
            let Some(sum) =
                current.checked_add(order.by).filter(|sum| (order.least..=order.most).contains(sum))
            else {
                return Increment::OutOfBounds(current);
            };
            update.put(&key, sum.to_string().into(), item.and_then(|item| item.expires_at_ms));
            Increment::Done(sum)
        });
        let call = self.call(keys, Needs::Values, deadline, change)?;
        call.1.origin.set(origin);
        self.submit(call).await.map(result)
    }
}
