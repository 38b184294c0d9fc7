//! The pool's health as `ppool status` would show it, for the gauges of meta and the mender.
//!
//! The mender's own view will not do: it has one only while it leads, and it cannot lead while most boxes are out.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use fabric::{Host, PoolFile, tcp};
use futures::future::join_all;
use mender::admin::{self, BoxState, Status};

const PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct Health {
    /// Each box's address, and whether it serves. Empty until the first look has ended.
    pub boxes: Vec<(String, bool)>,
    /// Each witness-only box's address, and whether it answers with its notes. Empty until some box has shown a map.
    pub witnesses: Vec<(String, bool)>,
    /// For each box that serves, the share of its capacity that puts can take without meta.
    pub writable: Vec<(String, f64)>,
    /// `None` until some box has shown a map.
    pub partitions: Option<Partitions>,
}

#[derive(Clone, Copy)]
pub struct Partitions {
    all: u32,
    pub at_risk: u32,
    pub down: u32,
    pub fragile: u32,
}

impl Health {
    fn of(status: &Status) -> Health {
        let boxes = status.boxes.iter().map(|entry| (entry.address.clone(), entry.state == BoxState::Up));
        let serving = status.boxes.iter().filter(|entry| entry.state == BoxState::Up);
        let writable = serving
            .map(|entry| (entry.address.clone(), entry.free_list_bytes as f64 / entry.capacity_bytes as f64));
        let partitions = Partitions {
            all: status.partitions,
            at_risk: status.partitions_at_risk,
            down: status.partitions_down,
            fragile: status.partitions_fragile,
        };
        let witnesses =
            status.witness_boxes.iter().map(|entry| (entry.address.clone(), entry.state == BoxState::Up));
        Health {
            boxes: boxes.collect(),
            witnesses: witnesses.collect(),
            writable: writable.collect(),
            partitions: Some(partitions),
        }
    }

    /// No box shows a map, so none serves. Notes cannot be judged then, so a witness is up if it answers.
    async fn all_out(&self, host: &(dyn Host + 'static), addresses: &[String]) -> Health {
        let dial = async |(address, _): &(String, bool)| {
            (address.clone(), matches!(host.timeout(PAUSE, host.connect(address)).await, Some(Ok(_))))
        };
        Health {
            boxes: addresses.iter().map(|address| (address.clone(), false)).collect(),
            witnesses: join_all(self.witnesses.iter().map(dial)).await,
            writable: Vec::new(),
            partitions: self.partitions.map(|Partitions { all, .. }| Partitions {
                all,
                at_risk: 0,
                down: all,
                fragile: 0,
            }),
        }
    }
}

/// Looks at the pool until the process ends, and returns a way to get the latest result. It has a thread of its
/// own, so that it neither holds up the node nor goes stale when the node is stuck.
pub fn watch(pool: PoolFile) -> Result<impl Fn() -> Health> {
    let latest = Arc::new(Mutex::new(Health::default()));
    let shared = latest.clone();
    let look = async move || {
        let host = tcp::host(&pool).expect("the node made its own host from this file");
        let (mut addresses, mut health) = (pool.addresses(), Health::default());
        loop {
            health = match admin::status(host.clone(), &addresses).await {
                Ok(status) => Health::of(&status),
                Err(_) => health.all_out(&*host, &addresses).await,
            };
            // The map's boxes, which may by now be others than the pool file's.
            addresses = health.boxes.iter().map(|(address, _)| address.clone()).collect();
            *shared.lock().expect("a panic aborts") = health.clone();
            host.sleep(PAUSE).await;
        }
    };
    std::thread::Builder::new().name("health".into()).spawn(move || tcp::block_on(look()))?;
    Ok(move || latest.lock().expect("a panic aborts").clone())
}
