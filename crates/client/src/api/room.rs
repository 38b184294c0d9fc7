//! How much room the pool can spare for what is not its users' data.

use std::cell::Cell;
use std::rc::Rc;

use fabric::Flush;
use futures::future::join_all;
use layout::Tier;
use replica::{Lease, Outlook};

use crate::api::server::Server;
use crate::reach::BEAT;

impl Server {
    /// About how much could be put before some box has only a tenth of its room left, by the last sweeps of the boxes
    /// that answer promptly. `None` if none does.
    #[doc(hidden)]
    pub async fn spare_bytes(&self) -> Option<u64> {
        let (era, least) = (self.node().era(), Cell::new(None));
        let look = async |lease: &Rc<Lease>| {
            let word = lease.link.read(Outlook::ADDRESS, 8, Flush::No).word().await.ok()?;
            let room_bytes = Outlook::from_word(word).room_bytes(&lease.plan, Tier::Put);
            let spare_bytes = room_bytes.saturating_sub(lease.plan.capacity_bytes() / 10);
            let replicas = era.map.replicas_on(lease.box_id).count() as u64;
            let in_pool_bytes = spare_bytes.checked_div(replicas)? * era.map.partitions.len() as u64;
            least.set(Some(in_pool_bytes.min(least.get().unwrap_or(u64::MAX))));
            Some(())
        };
        let looks = join_all(era.leases().filter(|lease| lease.is_prompt()).map(look));
        self.node().context.host.timeout(BEAT, looks).await;
        least.get()
    }
}
