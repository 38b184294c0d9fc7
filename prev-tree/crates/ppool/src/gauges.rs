//! Prometheus metrics for meta and the mender, copied from their reports once a second.

use std::cell::Cell;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use fabric::PoolFile;
use gateway::metrics;
use gateway::metrics::prometheus_client::collector::Collector;
use gateway::metrics::prometheus_client::encoding::DescriptorEncoder;
use gateway::metrics::prometheus_client::metrics::MetricType::{self, Counter, Gauge};

use crate::health::{self, Health};

pub const REFRESH: Duration = Duration::from_secs(1);
/// How far back the growth of live data is measured.
const TREND_WINDOW: Duration = Duration::from_secs(6 * 3600);
const TREND_POINTS_MAX: usize = 360;
const COMPARE_EVERY: Duration = Duration::from_secs(10);
const BUCKETS_COMPARED_MAX: u64 = 1 << 14;

#[derive(Debug)]
pub struct Family {
    name: &'static str,
    kind: MetricType,
    help: &'static str,
    /// Each with the box that it is about, if any.
    samples: Vec<(Option<String>, f64)>,
}

#[derive(Debug, Default)]
struct Latest(Mutex<Vec<Family>>);

impl Collector for Latest {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        for family in self.0.lock().expect("a panic aborts").iter() {
            let mut encoder = encoder.encode_descriptor(family.name, family.help, None, family.kind)?;
            for (address, value) in &family.samples {
                let labels: Vec<_> = address.iter().map(|address| ("box", address.as_str())).collect();
                let mut encoder = encoder.encode_family(&labels)?;
                match family.kind {
                    Counter => encoder.encode_counter::<[(&str, &str); 0], _, f64>(value, None)?,
                    _ => encoder.encode_gauge(value)?,
                }
            }
        }
        Ok(())
    }
}

/// Serves the pool's health, and what `of_node` returns. That runs on this thread, because the reports cannot leave it.
pub fn publish(
    listen: Option<SocketAddr>,
    pool: PoolFile,
    mut of_node: impl FnMut() -> Vec<Family> + 'static,
) -> Result<()> {
    let Some(listen) = listen else { return Ok(()) };
    let health = health::watch(pool)?;
    let mut sample = move || Vec::from_iter(of_node().into_iter().chain(of_pool(health())));
    let (mut registry, latest) = (metrics::registry(), Arc::new(Latest(Mutex::new(sample()))));
    registry.register_collector(Box::new(latest.clone()));
    metrics::serve(listen, registry, None)?;
    tokio::task::spawn_local(async move {
        loop {
            tokio::time::sleep(REFRESH).await;
            let families = sample();
            *latest.0.lock().expect("a panic aborts") = families;
        }
    });
    Ok(())
}

/// The same for a mender. It also compares a sample of the replicas, for the map does not show those that lag.
pub fn publish_mender(listen: Option<SocketAddr>, pool: PoolFile, mender: Rc<mender::Mender>) -> Result<()> {
    let behind = Rc::new(Cell::new(None));
    if listen.is_some() {
        let (mender, behind) = (mender.clone(), behind.clone());
        tokio::task::spawn_local(async move {
            loop {
                tokio::time::sleep(COMPARE_EVERY).await;
                behind.set(mender.compare(BUCKETS_COMPARED_MAX).await.known_behind());
            }
        });
    }
    publish(listen, pool, move || of_mender(&mender.report(), behind.get()))
}

fn of_pool(health: Health) -> Vec<Family> {
    let count = |name, help, value: Option<u32>| Family {
        name,
        kind: Gauge,
        help,
        samples: value.map(|value| (None, value.into())).into_iter().collect(),
    };
    let each = |boxes: Vec<(String, bool)>| {
        boxes.into_iter().map(|(address, is_up)| (Some(address), is_up.into())).collect()
    };
    vec![
        Family {
            name: "box_up",
            kind: Gauge,
            help: "1 if the box serves, as seen from this node",
            samples: each(health.boxes),
        },
        Family {
            name: "witness_up",
            kind: Gauge,
            help: "1 if the witness-only box answers with its notes, as seen from this node",
            samples: each(health.witnesses),
        },
        Family {
            name: "box_writable_ratio",
            kind: Gauge,
            help: "The share of a box that puts can take without meta, which leaves out the reserve",
            samples: health.writable.into_iter().map(|(address, share)| (Some(address), share)).collect(),
        },
        count(
            "partitions_at_risk",
            "Partitions short of an active replica",
            health.partitions.map(|it| it.at_risk),
        ),
        count("partitions_down", "Partitions whose keys are refused", health.partitions.map(|it| it.down)),
        count(
            "partitions_fragile",
            "Partitions with three replicas, and too few witnesses to outlast a box or a rack",
            health.partitions.map(|it| it.fragile),
        ),
    ]
}

pub fn of_clock(disagrees: bool) -> Family {
    Family {
        name: "clock_disagrees",
        kind: Gauge,
        help: "1 if this node's clock disagrees with the pool's other nodes",
        samples: vec![(None, disagrees.into())],
    }
}

fn of_mender(report: &mender::Report, buckets_behind: Option<u64>) -> Vec<Family> {
    let one = |name, kind, help, value: u64| Family { name, kind, help, samples: vec![(None, value as f64)] };
    vec![
        one("mender_leading", Gauge, "1 if this mender leads", report.leading.into()),
        of_clock(report.clock_disagrees),
        one("mender_term", Gauge, "The term that it last led in", report.term),
        one("replicas_joined", Counter, "Replicas caught up, rebuilt or moved", report.replicas_joined),
        one("repairs", Counter, "Damaged buckets repaired", report.repaired),
        one("unrepaired_damage", Counter, "Visits that left a bucket damaged", report.unrepaired),
        one("expired_keys", Counter, "Keys that the mender expired", report.expired),
        one("scrub_passes", Counter, "Walks of the whole pool", report.scrub_passes),
        Family {
            name: "buckets_behind",
            kind: Gauge,
            help: "Buckets of a sample in which an active replica lacks writes; absent if it could not be compared",
            samples: buckets_behind.map(|count| (None, count as f64)).into_iter().collect(),
        },
    ]
}

pub fn of_meta(reports: &[meta::BoxReport], trend: &mut Trend) -> Vec<Family> {
    let each = |name, kind, help, value: fn(&meta::BoxReport) -> f64| {
        let samples = reports.iter().map(|report| (Some(report.address.clone()), value(report))).collect();
        Family { name, kind, help, samples }
    };
    let now = Instant::now();
    let fullness = reports.iter().filter(|report| report.sweeps > 0 && report.capacity_bytes > 0);
    let fullest =
        fullness.map(|report| report.live_bytes as f64 / report.capacity_bytes as f64).reduce(f64::max);
    let until_full = fullest.and_then(|share| trend.until_full_seconds(now, share));
    vec![
        each("capacity_bytes", Gauge, "Space for records", |report| report.capacity_bytes as f64),
        each("free_list_bytes", Gauge, "Space that servers can take without meta", |report| {
            report.free_list_bytes as f64
        }),
        each("live_bytes", Gauge, "Space in use at the last sweep", |report| report.live_bytes as f64),
        each("sweeps", Counter, "Sweeps finished", |report| report.sweeps as f64),
        each("reclaimed_bytes", Counter, "Space put back on the free list", |report| {
            report.reclaimed_bytes as f64
        }),
        each("last_sweep_seconds", Gauge, "How long the last sweep took", |report| {
            report.last_sweep.as_secs_f64()
        }),
        Family {
            name: "until_full_seconds",
            kind: Gauge,
            help: "When the fullest box fills if live data grows as in the last six hours; absent if it does not grow",
            samples: until_full.map(|seconds| (None, seconds)).into_iter().collect(),
        },
    ]
}

/// Recent readings of how full the fullest box is, from 0 to 1.
#[derive(Default)]
pub struct Trend(VecDeque<(Instant, f64)>);

impl Trend {
    fn until_full_seconds(&mut self, now: Instant, share: f64) -> Option<f64> {
        if self.0.back().is_none_or(|&(at, _)| now - at >= TREND_WINDOW / TREND_POINTS_MAX as u32) {
            self.0.push_back((now, share));
        }
        if self.0.len() > TREND_POINTS_MAX {
            self.0.pop_front();
        }
        let &(then, earlier) = self.0.front()?;
        (share > earlier).then(|| (1.0 - share).max(0.0) / (share - earlier) * (now - then).as_secs_f64())
    }
}

#[test]
fn time_until_full_follows_recent_growth_only() {
    let (mut trend, start) = (Trend::default(), Instant::now());
    let minute = |count: u64| start + Duration::from_secs(60 * count);
    assert_eq!(trend.until_full_seconds(minute(0), 0.25), None);
    assert_eq!(trend.until_full_seconds(minute(10), 0.5), Some(1200.0));
    assert_eq!((11..400).map(|count| trend.until_full_seconds(minute(count), 0.5)).last(), Some(None));
}
