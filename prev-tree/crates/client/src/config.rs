//! A server's settings.

use std::time::Duration;

use replica::Timing;

use crate::types::TAG_KEYS_MAX;
use crate::update::node_cache::NodeCache;

/// The settings of a [`Client`](crate::Client) or [`Server`](crate::Server). No setting here can make an
/// answer wrong.
#[derive(Clone, Debug)]
pub struct Config {
    /// Every call ends within this time. The default is 2 seconds.
    pub timeout: Duration,
    /// How many servers a [`Client`](crate::Client) runs, each on a thread of its own. The default is 1. Each has its own cache,
    /// its own limit on calls, and a lease on every box. A [`Server`](crate::Server) ignores this.
    // Gain: 940 thousand calls a second with eight, against 120 (journal/client-threads.md). One by default, as a box has
    // only so many leases, and several threads poll under load. Raise it when the one is busy.
    pub threads: usize,
    /// The memory for values that are read again and again. A cached value is checked at each get, so it
    /// is never stale.
    pub cache_bytes: usize,
    /// The memory for large collections. The default is 256 MiB. Clones of a config share it.
    pub node_cache: NodeCache,
    /// Calls beyond this many in flight are refused at once, as [`Error::Busy`](crate::Error::Busy).
    pub calls_max: usize,
    /// Servers combine their increments of a counter once one has lost this many races.
    pub combine_after_races: u32,
    /// How long the server waits for boxes and for space. Each time is taken as at least 10 µs, and at most a day.
    pub timing: Timing,
    /// The simulator lets tags overflow sooner.
    #[doc(hidden)]
    pub tag_keys_max: usize,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            timeout: Duration::from_secs(2),
            threads: 1,
            cache_bytes: 32 << 20,
            node_cache: NodeCache::new(256 << 20),
            calls_max: 16 << 10,
            combine_after_races: 2,
            timing: Timing::default(),
            tag_keys_max: TAG_KEYS_MAX,
        }
    }
}
