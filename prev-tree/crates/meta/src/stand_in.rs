//! One sweep by somebody who is not a meta. A get sometimes has to write, so gets would stop without any.

use std::pin::pin;
use std::time::Duration;

use fabric::wire::{Pass, lease_address};
use fabric::{Broken, Flush, Host, Link};
use futures::FutureExt;
use futures::future::select;
use layout::{META_SLOT, Plan, Scratch};
use replica::{Outlook, board};

use crate::free_list;
use crate::sweep::{self, Pace};

/// Sweeps one box in place of its meta.
pub struct StandIn<'a> {
    pub host: &'a (dyn Host + 'static),
    pub address: &'a str,
    /// A connection to the box that has another use. The sweep is given up once that ends.
    pub watch: &'a Link,
    pub plan: &'a Plan,
    pub marks_max: usize,
    /// How long meta's heartbeat must stand still, and how long servers have to acknowledge an epoch.
    pub patience: Duration,
    /// It waits that long even if meta's slot is free, so that one with more memory comes first.
    pub defers: bool,
}

impl StandIn<'_> {
    /// Whether somebody has found the reserves of a box in use, and no sweep has begun since.
    pub async fn is_needed(link: &Link) -> bool {
        let wanted = link.read(Scratch::of(link.greeting()).sweep_wanted, 8, Flush::No);
        wanted.word().await == Ok(board::SWEEP_NEEDED)
    }

    /// Does nothing if another sweeps the box. What fails need not be repeated, for the need will show again.
    pub async fn run(&self) -> Option<()> {
        let StandIn { host, address, watch, patience, .. } = *self;
        let metas_slot = async || {
            let slot = watch.read(lease_address(META_SLOT), 16, Flush::No).await.ok()?;
            Some(Vec::from_iter(layout::words(&slot)))
        };
        let before = metas_slot().await?;
        if before[0] != 0 || self.defers {
            host.sleep(patience).await;
            metas_slot().await.filter(|after| *after == before)?;
            StandIn::is_needed(watch).await.then_some(())?;
        }
        tracing::warn!(
            address,
            "the reserves are running out, and no meta sweeps: standing in; start a meta"
        );
        let mut next = self.take_turn(before[0], 0).await?;
        // A large box needs many passes, and between them a meta that has come back takes over.
        while next < self.plan.segments {
            host.sleep(patience / 2).await;
            next = self.take_turn(0, next).await?;
        }
        Some(())
    }

    /// Takes meta's slot if that still has `key`, makes one pass, and leaves the slot free.
    async fn take_turn(&self, key: u64, first: u32) -> Option<u32> {
        let StandIn { host, address, watch, patience, .. } = *self;
        // A connection presents only one pass.
        let link =
            host.connect(address).await.ok().filter(|it| it.greeting().boot == watch.greeting().boot)?;
        let began = host.now();
        let turn = async {
            let pass = board::replace(host, &link, Pass { slot: META_SLOT, key }).await.ok()??;
            // A mender may have shut the box just before, and revoked only the leases that it found.
            let is_open = board::shown(&link).await.ok()?.is_open();
            let next = if is_open { self.one_pass(&link, first).await.ok() } else { None };
            board::revoke(&link, [pass]).await.ok().and(next)
        };
        let is_given_up = async {
            while watch.broken().is_none() && host.now() < link.last_reply().0.max(began) + patience * 10 {
                host.sleep(patience).await;
            }
            None
        };
        let next = select(pin!(turn), pin!(is_given_up)).await.factor_first().0;
        link.close();
        next
    }

    /// Returns the first segment that it has not covered.
    async fn one_pass(&self, link: &Link, first: u32) -> Result<u32, Broken> {
        let StandIn { host, plan, marks_max, patience, .. } = *self;
        link.write(Scratch::of(link.greeting()).sweep_wanted, &[0; 8], Flush::No);
        let last = Outlook::from_word(link.read(Outlook::ADDRESS, 8, Flush::No).word().await?);
        // Servers judge by this how full the box is, so what the last sweep saw stands until this one ends.
        let unused_bytes = if last.beat == 0 { plan.capacity_bytes() } else { last.unused_bytes };
        let mut outlook = Outlook { beat: last.beat, unused_bytes, is_stand_in: true };
        let sweep = async {
            let (table, _) = sweep::settled_table(host, link, plan, patience).await?;
            let mut marks = sweep::mark(link, plan, &table, first, marks_max, Pace::Hurried).await?;
            let end = marks.end();
            board::grace(host, link, patience).await?;
            sweep::mark_again(link, plan, &mut marks).await?;
            Ok::<_, Broken>((end, free_list::restock(link, plan, marks).await?.unused_bytes))
        };
        // Servers wait for room only while they see a heartbeat.
        let heartbeat = async {
            loop {
                outlook.beat = outlook.beat % u16::MAX + 1;
                link.write(Outlook::ADDRESS, &outlook.to_word().to_le_bytes(), Flush::No).await?;
                host.sleep(patience / 4).await;
            }
        };
        let end;
        (end, outlook.unused_bytes) = futures::select_biased! {
            swept = sweep.fuse() => swept?,
            broken = heartbeat.fuse() => return broken,
        };
        link.write(Outlook::ADDRESS, &outlook.to_word().to_le_bytes(), Flush::No).await?;
        Ok(end)
    }
}
