//! A segment whose word is damaged may be held by any lease, which would go on writing there beside the next taker.
//!
//! Whoever meets such a word replaces it by one that says **disputed**. A sweep then has every lease compare its
//! segments with the table before it acknowledges the next epoch. After that grace nobody holds a disputed segment.
//! No lease that answers need end for this, so no swap loses its answer.

use std::rc::Rc;
use std::time::Duration;

use fabric::{Broken, Flush, Host, Link};
use futures::future::try_join_all;
use layout::{Plan, Scratch, Segment, Tier};

use crate::board;
use crate::node::lease::Lease;

/// A word that keeps changing is left to the next sweep that sees it damaged.
const TRIES_MAX: usize = 4;

/// Takes a segment whose word was `found` out of use. Returns the word that says so, unless the box will not keep it.
async fn dispute(host: &dyn Host, link: &Link, address: u64, mut found: u64) -> Result<u64, Broken> {
    let disputed = Segment::disputed(host.random()).to_word();
    for _ in 0..TRIES_MAX {
        if Segment::from_word(found).is_disputed() {
            return Ok(found);
        }
        match link.cas(address, found, disputed, Flush::Yes).word().await? {
            same if same == found => break,
            other => found = other,
        }
    }
    Ok(disputed)
}

/// Replaces each damaged word of `table` by a disputed one, and sees to it that no lease holds a segment that has such.
pub async fn settle_disputes(
    host: &(dyn Host + 'static),
    link: &Link,
    plan: &Plan,
    table: &mut [u64],
    patience: Duration,
) -> Result<(), Broken> {
    let is_unclear = |word: u64| {
        !Segment::is_plausible(word, &plan.geometry, link.greeting().lease_slots)
            || Segment::from_word(word).is_disputed()
    };
    let unclear = (0..).zip(table).filter(|(_, word)| is_unclear(**word));
    let disputes = unclear.map(async |(segment, word)| {
        dispute(host, link, plan.segment_word(segment), *word).await.map(|disputed| *word = disputed)
    });
    let segments = try_join_all(disputes).await?.len();
    if segments == 0 {
        return Ok(());
    }
    tracing::warn!(segments, "the segment table is damaged, so every server checks what it holds");
    link.write(Scratch::of(link.greeting()).dispute, &host.random().max(1).to_le_bytes(), Flush::No).await?;
    board::grace(host, link, patience).await
}

impl Lease {
    /// Must come before the lease takes an epoch. `dispute` is what [`Scratch::dispute`] has shown since that was seen.
    pub(crate) async fn yield_disputed(&self, dispute: u64) -> Result<(), Broken> {
        if self.heap.borrow().dispute == dispute {
            return Ok(());
        }
        if self.holds_for_index.get() {
            // Its mender cannot do without any of those segments, and must begin again.
            self.close();
            return Err(Broken::Closed);
        }
        // A refill may have taken a segment, and not know it yet.
        let refill = self.heap.borrow().refills;
        while self.heap.borrow().refilling && self.heap.borrow().refills == refill {
            self.refilled.next().await;
        }
        let ask = |segment| (segment, self.link.read(self.plan.segment_word(segment), 8, Flush::No));
        let asked = Vec::from_iter(
            self.heap.borrow().piles.iter().flat_map(|pile| &pile.segments).map(|taken| ask(taken.segment)),
        );
        for (segment, word) in asked {
            if word.word().await? != Segment::Held(self.pass).to_word() {
                if self.heap.borrow().pinned.contains(&segment) {
                    // No record may come to point there.
                    self.close();
                    return Err(Broken::Closed);
                }
                Tier::ALL.into_iter().for_each(|tier| self.give_back(tier, |taken| taken.segment == segment));
            }
        }
        self.heap.borrow_mut().dispute = dispute;
        Ok(())
    }

    /// A segment that could not be given back has a damaged word. If that healed, it would stay held for as long as the lease lasts.
    pub(crate) fn dispute_unreturned(self: &Rc<Lease>) {
        let held = Segment::Held(self.pass).to_word();
        let returns = &mut self.heap.borrow_mut().returns;
        for (segment, answer) in returns.extract_if(.., |(_, answer)| answer.peek().is_some()) {
            let found = answer.peek().and_then(|found| layout::words(found.ok()?).next());
            if let Some(found) = found.filter(|&found| found != held) {
                let lease = self.clone();
                self.context.host.spawn(Box::pin(async move {
                    // A broken link has ended the lease, and its segments with it.
                    let _ =
                        dispute(&*lease.context.host, &lease.link, lease.plan.segment_word(segment), found)
                            .await;
                }));
            }
        }
    }
}
