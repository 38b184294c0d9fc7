//! What a gateway tells Prometheus.

use std::time::Duration;

use client::{Server, Stats};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::resp::reply::Reply;

const HOT_BUCKETS_MAX: usize = 8;
/// Of errors that are not the gateway's own. A script can begin its error with any word, and each would be a series for good.
const ERROR_WORDS: &str = "ERR EXECABORT MOVED NOAUTH NOSCRIPT WRONGPASS WRONGTYPE";

type Labels<const N: usize> = [(&'static str, String); N];
type Field = fn(&Stats) -> u64;

const SERVER_COUNTERS: [(&str, &str, Field); 19] = [
    ("gets", "Reads asked of the pool", |stats| stats.gets),
    ("writes", "Writes asked of the pool", |stats| stats.writes),
    ("exchanges", "Frames sent to boxes", |stats| stats.exchanges),
    ("bytes_sent", "Bytes sent to boxes", |stats| stats.bytes_sent),
    ("bytes_received", "Bytes received from boxes", |stats| stats.bytes_received),
    ("card_verbs", "Verbs given to an RDMA card", |stats| stats.card_verbs),
    ("card_atomics", "The compare-and-swaps among those", |stats| stats.card_atomics),
    ("card_round_trips", "Batches of those: one for each exchange and each fence", |stats| {
        stats.card_round_trips
    }),
    ("primary_swaps", "Swaps tried on primaries", |stats| stats.primary_swaps),
    ("lost_races", "Swaps that lost to another server's and were retried", |stats| stats.lost_races),
    ("absorbed", "Puts absorbed by a concurrent put", |stats| stats.absorbed),
    ("combined", "Writes that were made from their posts", |stats| stats.combined),
    ("view_changes", "Changes of a bucket's primary", |stats| stats.view_changes),
    ("doubts", "Writes whose fate had to be looked up", |stats| stats.doubts),
    ("cache_hits", "Gets answered from the cache", |stats| stats.cache_hits),
    (
        "found_slow",
        "Times that a box was so much later than the others that writes did without it",
        |stats| stats.found_slow,
    ),
    ("suspicions", "Times that a box was found silent or gone", |stats| stats.suspicions),
    ("damage_found", "Checksums that did not match", |stats| stats.damage_found),
    ("leases_lost", "Leases that were revoked or cut off", |stats| stats.leases_lost),
];

pub struct Meters {
    pub clients: Gauge,
    pub ready: Gauge,
    pub evictions: Counter,
    pub slow_scripts: Counter,
    pub wrong_passwords: Counter,
    buffer_bytes: Gauge,
    clock_disagrees: Gauge,
    /// A histogram has a lock, so each thread gets its own.
    latency: Family<Labels<2>, Histogram>,
    errors: Family<Labels<1>, Counter>,
    hot_buckets: Family<Labels<2>, Gauge>,
    server: [Counter; SERVER_COUNTERS.len()],
}

impl Meters {
    pub fn new(registry: &mut Registry) -> Meters {
        let meters = Meters {
            clients: Gauge::default(),
            ready: Gauge::default(),
            evictions: Counter::default(),
            slow_scripts: Counter::default(),
            wrong_passwords: Counter::default(),
            buffer_bytes: Gauge::default(),
            clock_disagrees: Gauge::default(),
            // From 62.5 µs to 4 s, with a bound at the 2 ms that matter.
            latency: Family::new_with_constructor(|| Histogram::new(exponential_buckets(62.5e-6, 2.0, 17))),
            errors: Family::default(),
            hot_buckets: Family::default(),
            server: Default::default(),
        };
        let help = "1 if this node's clock disagrees with the pool's other nodes";
        registry.register("clock_disagrees", help, meters.clock_disagrees.clone());
        let gateway = registry.sub_registry_with_prefix("gateway");
        gateway.register("ready", "1 if it can serve some keys, and is not stopping", meters.ready.clone());
        gateway.register("clients", "Connections that are authenticated", meters.clients.clone());
        gateway.register(
            "evictions",
            "Times that a connection had to give memory back",
            meters.evictions.clone(),
        );
        gateway.register("wrong_passwords", "Wrong passwords of strangers", meters.wrong_passwords.clone());
        gateway.register(
            "slow_scripts",
            "Runs of scripts in a process of their own",
            meters.slow_scripts.clone(),
        );
        gateway.register("buffer_bytes", "Memory that connections hold", meters.buffer_bytes.clone());
        gateway.register("command_seconds", "Time from a command to its reply", meters.latency.clone());
        gateway.register("errors", "Error replies, by their first word", meters.errors.clone());
        let server = registry.sub_registry_with_prefix("server");
        server.register("hot_bucket_lost_races", "The most contended buckets", meters.hot_buckets.clone());
        for ((name, help, _), counter) in SERVER_COUNTERS.iter().zip(&meters.server) {
            server.register(*name, *help, counter.clone());
        }
        // An alert on an increase would miss the first error if its series began only then.
        for word in ["UNAVAILABLE", "UNKNOWN", "OOM", "CORRUPT"] {
            meters.errors.get_or_create_owned(&[("word", word.into())]);
        }
        meters
    }

    pub fn for_thread(&self, thread: usize) -> ThreadMeters {
        let latency = |kind: &str| {
            self.latency.get_or_create_owned(&[("kind", kind.into()), ("thread", thread.to_string())])
        };
        let [read, write, other] = ["read", "write", "other"].map(latency);
        ThreadMeters { thread, read, write, other, errors: self.errors.clone() }
    }
}

pub struct ThreadMeters {
    pub thread: usize,
    read: Histogram,
    write: Histogram,
    other: Histogram,
    errors: Family<Labels<1>, Counter>,
}

impl ThreadMeters {
    /// `writes` is `None` for a command that names no keys.
    pub fn record(&self, writes: Option<bool>, took: Duration, reply: &Reply) {
        let latency = match writes {
            Some(true) => &self.write,
            Some(false) => &self.read,
            None => &self.other,
        };
        latency.observe(took.as_secs_f64());
        let word = match reply {
            Reply::Refused(cause, _) => cause.word(),
            Reply::Error(text) => {
                let first_word = text.split(' ').next();
                ERROR_WORDS.split(' ').find(|&word| Some(word) == first_word).unwrap_or("other")
            }
            _ => return,
        };
        self.errors.get_or_create(&[("word", word.into())]).inc();
    }
}

/// Copies what only one thread can read to where a scrape finds it. It remembers what it copied last.
#[derive(Default)]
pub struct Sampler {
    thread: usize,
    stats: Stats,
    buffer_bytes: i64,
    hot_labels: Vec<Labels<2>>,
}

impl Sampler {
    pub fn new(thread: usize) -> Sampler {
        Sampler { thread, ..Sampler::default() }
    }

    pub fn sample(&mut self, meters: &Meters, server: Option<&Server>, buffer_bytes: usize) {
        let bytes_before = std::mem::replace(&mut self.buffer_bytes, buffer_bytes as i64);
        meters.buffer_bytes.inc_by(self.buffer_bytes - bytes_before);
        let Some(server) = server else { return };
        // The threads share one clock.
        if self.thread == 0 {
            meters.clock_disagrees.set(server.clock_disagrees().into());
        }
        let stats_before = std::mem::replace(&mut self.stats, server.stats());
        for ((_, _, field), counter) in SERVER_COUNTERS.iter().zip(&meters.server) {
            counter.inc_by(field(&self.stats).saturating_sub(field(&stats_before)));
        }
        for labels in self.hot_labels.drain(..) {
            meters.hot_buckets.remove(&labels);
        }
        for (bucket, lost_races) in server.hottest_buckets().into_iter().take(HOT_BUCKETS_MAX) {
            let labels = [("bucket", bucket.to_string()), ("thread", self.thread.to_string())];
            meters.hot_buckets.get_or_create(&labels).set(lost_races as i64);
            self.hot_labels.push(labels);
        }
    }
}
