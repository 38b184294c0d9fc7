//! Purchases, and their totals.
//!
//! A purchase counts one more sale in the stock key and in its buyer's key, and writes an order. The first two are
//! checked as counters, and the order as any value. That leaves a purchase whose outcome is unknown, which may
//! have applied or not, but not in part. So at the end the buyers' sum and the number of orders must both be
//! what the stock has sold. Such a purchase may even apply while they are counted, so the stock is read before and after.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use super::ledger::{Counter, Table};
use crate::actor::Wrong;
use crate::store::{Failure, Receipt};

pub struct Sales {
    stock: Counter,
    buyers: Table<Counter>,
    /// Whether other processes sell from the same stock.
    shared: bool,
    /// What the audit has read so far.
    sold_before: AtomicU64,
    bought: AtomicU64,
    orders: AtomicU64,
}

impl Sales {
    pub fn new(buyers: u64, shared: bool) -> Sales {
        let (stock, sold_before, bought, orders) = Default::default();
        Sales { stock, buyers: Table::new(buyers), shared, sold_before, bought, orders }
    }

    /// Notes a purchase before it is sent, and returns what its receipt must exceed.
    pub fn begin(&self, buyer: u64) -> Receipt {
        Receipt { sold: self.stock.begin(), bought: self.buyers.entry(buyer).begin() }
    }

    pub fn end(
        &self,
        buyer: u64,
        floor: Receipt,
        answer: Result<Option<Receipt>, Failure>,
    ) -> Result<(), Wrong> {
        let buyer = self.buyers.entry(buyer);
        match answer {
            Ok(Some(receipt)) => {
                let of_stock = self.stock.end(floor.sold, receipt.sold, self.shared);
                buyer.end(floor.bought, receipt.bought, self.shared).and(of_stock)
            }
            // No run is long enough to reach a limit.
            Ok(None) => Err(Wrong::Miscounted),
            Err(failure) => {
                if failure.is_certain() {
                    self.stock.refused();
                    buyer.refused();
                }
                Ok(())
            }
        }
    }

    /// Whether the audit must read this buyer. One whose purchases were all refused has to be absent.
    pub fn may_know(&self, buyer: u64) -> bool {
        self.buyers.peek(buyer).is_some()
    }

    pub fn audit_stock(&self, sold: u64) -> Result<(), Wrong> {
        self.sold_before.store(sold, SeqCst);
        self.stock.audit(sold, self.shared)
    }

    pub fn audit_buyer(&self, buyer: u64, bought: u64) -> Result<(), Wrong> {
        self.bought.fetch_add(bought, SeqCst);
        self.buyers.entry(buyer).audit(bought, self.shared)
    }

    pub fn count_order(&self, is_present: bool) {
        self.orders.fetch_add(is_present.into(), SeqCst);
    }

    pub fn audit_totals(&self, sold_after: u64) -> Result<(), Wrong> {
        let sold = self.sold_before.load(SeqCst)..=sold_after;
        let agree = [&self.bought, &self.orders].iter().all(|total| sold.contains(&total.load(SeqCst)));
        if agree || self.shared { Ok(()) } else { Err(Wrong::Unbalanced) }
    }
}
