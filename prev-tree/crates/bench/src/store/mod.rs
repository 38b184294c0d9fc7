//! The stores that a workload can run on.

mod etcd;
mod pool;
pub mod redis;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
pub use etcd::Etcd;
pub use pool::SharedClient;
use serde::Serialize;

/// How long a call to a peer or a gateway may take.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Named counts that only rise.
pub type Counts = BTreeMap<String, u64>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    /// Never sent: the generator's own queue was too long or too old.
    Backlog,
    Busy,
    Unavailable,
    Full,
    Reclaiming,
    Corrupt,
    Unknown,
    /// Never sent: there was no connection to its gateway or peer.
    Unreachable,
    /// Its connection broke before the answer came.
    Disconnected,
    /// An error that does not say what became of the call.
    Other,
}

impl Failure {
    /// Whether the call certainly did not apply.
    pub fn is_certain(self) -> bool {
        !matches!(self, Failure::Unknown | Failure::Disconnected | Failure::Other)
    }

    /// Whether the call went to a gateway or peer that is gone.
    pub fn is_of_connection(self) -> bool {
        matches!(self, Failure::Unreachable | Failure::Disconnected)
    }
}

pub struct Found {
    pub value: Bytes,
    /// `None` where conditions compare values.
    pub version: Option<u64>,
}

impl Found {
    pub fn number(&self) -> Option<u64> {
        str::from_utf8(&self.value).ok()?.parse().ok()
    }
}

/// The most that the stock may sell, and that one buyer may buy. Each purchase checks both.
const SALES_MAX: u64 = 1 << 40;

/// The keys of a purchase, which share no tag, and the value of its order.
pub struct Purchase {
    pub stock: Bytes,
    pub buyer: Bytes,
    pub order: Bytes,
    pub value: Bytes,
}

/// The counts in the stock key and in the buyer's, after a purchase.
#[derive(Clone, Copy)]
pub struct Receipt {
    pub sold: u64,
    pub bought: u64,
}

/// One server's connections to a store. Every call ends in bounded time.
pub trait Store: 'static {
    /// Whether a key is absent once its time to live is over, and not merely soon after.
    const EXPIRES_ON_TIME: bool = true;
    /// Whether one server's calls run in the order made, so that its writes wait for each other.
    const KEEPS_ORDER: bool = false;

    async fn get(&self, key: &[u8]) -> Result<Option<Found>, Failure>;

    async fn put(&self, key: Bytes, value: Bytes, ttl_ms: Option<u64>) -> Result<(), Failure>;

    /// Puts if the key is still as `seen`, and tells whether it was.
    async fn put_if(
        &self,
        key: Bytes,
        value: Bytes,
        ttl_ms: Option<u64>,
        seen: Option<&Found>,
    ) -> Result<bool, Failure>;

    async fn delete(&self, key: Bytes) -> Result<(), Failure>;

    /// Adds one. `None` if the key holds no count.
    async fn increment(&self, key: Bytes) -> Result<Option<u64>, Failure>;

    /// Adds one to both counts and writes the order, atomically. `None` if a count allows no more.
    async fn purchase(&self, purchase: Purchase) -> Result<Option<Receipt>, Failure>;

    fn counts(&self) -> Counts {
        Counts::new()
    }
}
