//! What the driver asks of a server, and the ways in which an operation can miss.

use serde::Serialize;

use crate::store::{Counts, Failure};
use crate::traffic::Operation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Wrong {
    /// Bytes that nobody wrote.
    Torn,
    /// The value of another key.
    Foreign,
    /// A value that was certainly overwritten before the call began.
    Stale,
    /// The value of a write that was refused, or whose condition failed.
    Unwritten,
    /// A value that had expired before the call began.
    Expired,
    FalseAbsent,
    /// The insert of a new key lost.
    FalsePresent,
    /// Two conditional writes won on one version.
    WonTwice,
    Miscounted,
    /// The stock, the buyers and the orders disagree on how much was sold.
    Unbalanced,
}

/// What is read back after the last stage, in this order.
#[derive(Clone, Copy, Debug)]
pub enum Audit {
    Counter,
    Stock,
    Buyer,
    Order,
    Totals,
}

#[derive(Clone, Copy, Debug)]
pub enum Miss {
    Failed(Failure),
    Wrong(Wrong),
}

impl From<Failure> for Miss {
    fn from(failure: Failure) -> Miss {
        Miss::Failed(failure)
    }
}

impl From<Wrong> for Miss {
    fn from(wrong: Wrong) -> Miss {
        Miss::Wrong(wrong)
    }
}

/// One server, as the driver sees it.
pub trait Actor: 'static {
    /// Whether there is anything to preload.
    const HOLDS_DATA: bool = true;
    /// Whether its writes wait for each other.
    const KEEPS_ORDER: bool = false;

    async fn perform(&self, operation: &Operation) -> Result<(), Miss>;

    /// Reads back and checks the counter, buyer or order of that `number`, or the stock.
    async fn audit(&self, audit: Audit, number: u64) -> Result<(), Miss>;

    fn counts(&self) -> Counts;
}
