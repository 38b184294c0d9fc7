//! Keeps a call from chasing another server's jobs for ever.
//!
//! Each job replaces the top of the tree. A write must run on the latest, and by the time that it has fetched its path there may
//! be another. So a call that has been overtaken **halts** the tree: in place of any job it lists one that does nothing, and it
//! strikes that out when it ends. If its server dies, that is a dead job like any other.

use std::rc::Rc;

use bytes::Bytes;
use tree::JobId;

use super::hidden::Hidden;
use super::steward;
use crate::collection::Collection;

pub struct Halt {
    hidden: Hidden,
    pub key: Bytes,
    job: JobId,
}

impl Halt {
    /// It only helps, so it ignores errors. A full pool has no room for it.
    pub async fn new(hidden: &Hidden, key: &Bytes) -> Halt {
        let (job, now_ms) = (JobId(hidden.shared.stock.new_id()), hidden.now_ms());
        let halt = Halt { hidden: Hidden { deadline: None, ..hidden.clone() }, key: key.clone(), job };
        let list = move |old: &Rc<Collection>| {
            let mut new = Collection::clone(old);
            old.root.listing().map(|listing| new.root.strike_out(listing.job));
            let is_listed = !new.sites.is_empty() && new.root.begin_job(job, now_ms).is_some();
            (is_listed.then_some(new), ())
        };
        _ = hidden.amend(key, list).await;
        halt
    }
}

impl Drop for Halt {
    fn drop(&mut self) {
        let (hidden, key, job) = (self.hidden.clone(), self.key.clone(), self.job);
        let strike_out = move |old: &Rc<Collection>| {
            let mut new = Collection::clone(old);
            (new.root.strike_out(job).then_some(new), ())
        };
        self.hidden.shared.spawn_awaited(async move {
            _ = hidden.amend(&key, strike_out).await;
            steward::summon(&hidden.shared, &key);
        });
    }
}
