//! Updates on many tags that take effect together. See [`Server::update_jointly`](client::Server::update_jointly).

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use client::internal::{Apart, Leg};
use client::{Error, Update};

use super::{Access, Footprint, Store};
use crate::draft::{Allowance, Draft, News};
use crate::limits::promise::Promise;
use crate::resp::reply::Reply;

/// The legs take this much of the workspace for each, and share it.
const LEG_BYTES: usize = 12 << 10;
/// But they leave others all but this share of it.
const WORKSPACE_SHARE: usize = 4;

/// One leg's part of what all may use.
struct Portion<'a> {
    common_bytes: &'a AtomicUsize,
    own_bytes: &'a Cell<usize>,
}

impl Allowance for Portion<'_> {
    fn covers(&self, total_bytes: usize) -> bool {
        if total_bytes <= self.own_bytes.get() {
            return true;
        }
        // Other threads use the same word, so it takes some to spare.
        let more_bytes = (total_bytes - self.own_bytes.get()).max(LEG_BYTES / 4);
        let has_more = self.common_bytes.try_update(Relaxed, Relaxed, |left| left.checked_sub(more_bytes));
        has_more.inspect(|_| self.own_bytes.update(|bytes| bytes + more_bytes)).is_ok()
    }

    fn limit_bytes(&self) -> usize {
        usize::MAX
    }
}

impl Store {
    /// Each leg has its sorted and distinct keys, whether it reads their values, and its change. The outputs may have
    /// `output_bytes_max` together. A leg's error says that nobody knows whether it has taken effect.
    pub async fn update_jointly<T: Footprint + Send + 'static>(
        &self,
        legs: Vec<(Vec<Bytes>, bool, impl Fn(&mut Draft) -> T + Send + 'static)>,
        closes: bool,
        output_bytes_max: usize,
    ) -> Result<Vec<Result<T, Reply>>, Apart> {
        let worker = &self.worker;
        let bytes = (legs.len() * LEG_BYTES).max(2 << 20).min(worker.workspace_bytes / WORKSPACE_SHARE);
        let Ok(_room) = worker.workspace.try_acquire_many(bytes as u32) else { return Err(Apart::Unfit) };
        let Ok(call) = self.begin_call(Access::Write, None).await else { return Err(Apart::Unfit) };
        let common_bytes = Arc::new(AtomicUsize::new(bytes));
        let legs = legs.into_iter().map(|(keys, reads_values, change)| {
            let (named, common_bytes, own_bytes) = (keys.clone(), common_bytes.clone(), Cell::new(0));
            let change = Box::new(move |update: &mut Update| {
                let portion = Portion { common_bytes: &common_bytes, own_bytes: &own_bytes };
                Draft::run(update, &named, &portion, |draft| (change(draft), draft.take_news())).ok()
            });
            Leg { keys, reads_values, change }
        });
        let promise = Promise::new(&worker.budget.debts);
        let has_room = |done: &[(T, News)]| {
            let bytes = done.iter().map(Footprint::footprint_bytes).sum();
            bytes <= output_bytes_max && promise.covers(bytes) && !self.account.is_evicted()
        };
        let server = self.for_caller(Access::Write, call);
        let (done, are_applied) = server.update_jointly(legs.collect(), closes, has_room).await?;
        // The first leg is applied by the commit. If that is in doubt all may be dropped, and a later write would leave a hole.
        if !are_applied[0] {
            self.overdue_since.update(|since| since.or(Some(worker.now())));
            self.lost_time.set(worker.timeout);
        }
        self.account.owe(done.footprint_bytes());
        let mut outputs = Vec::with_capacity(done.len());
        for (done, is_applied) in done.into_iter().zip(are_applied) {
            let output = self.announce(Access::Write, done).await;
            outputs.push(if is_applied { output } else { Err(self.fail(Error::Unknown)) });
        }
        Ok(outputs)
    }
}
