//! Asking for a larger index before a bucket overflows. The mender's samples miss a few large tags that have met.

use layout::{Entry, Geometry, Role};
use replica::Step;

use crate::update::BUCKET_FULL;
use crate::write::call::Batch;

/// A tag takes under half of a bucket, so with no more than that there is room for any other.
#[inline]
pub fn may_be_crowded(geometry: &Geometry, entries: &[Entry]) -> bool {
    entries.len() > geometry.entries_max() / 2
}

/// `entries` are what `batch` has made of the step's bucket. Unless it `asks_early`, only a refusal counts.
#[inline]
pub fn report(step: &Step, entries: &[Entry], batch: &Batch, asks_early: bool) {
    let entries_max = step.geometry().entries_max();
    if !may_be_crowded(step.geometry(), entries) {
        return;
    }
    let values = Vec::from_iter(entries.iter().filter(|it| it.role == Role::Value && step.is_home_of(it)));
    let is_crowded = batch.iter().any(|call| {
        (asks_early && call.grows.get() && values.len() > entries_max * 3 / 4)
            || (call.run.get() == Err(BUCKET_FULL) && values.len() > entries_max / 2)
    });
    // No split parts the keys of one tag.
    if is_crowded && values.iter().any(|entry| entry.tag != values[0].tag) {
        let routes = step.reachable().iter().filter_map(|replica| step.route(replica).ok());
        routes.for_each(|route| route.lease.ask_for_level(step.partition().growth.level() + 1));
    }
}
