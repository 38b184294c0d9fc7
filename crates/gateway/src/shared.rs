//! What the threads of a gateway share: settings, metrics and the count of clients.

use std::sync::Arc;

use crate::args::Order;
use crate::cluster::Cluster;
use crate::helpers::Helpers;
use crate::homes::Homes;
use crate::meters::Meters;

pub struct Shared {
    pub password: Option<String>,
    pub allow_flush: bool,
    pub order: Order,
    pub port: u16,
    pub clients_max: usize,
    pub thread_memory_bytes: usize,
    pub meters: Meters,
    pub helpers: Helpers,
    pub homes: Homes,
    /// Present with `--cluster`.
    pub cluster: Option<Cluster>,
}

impl Shared {
    /// As Redis names it.
    pub fn mode(&self) -> &'static str {
        if self.cluster.is_some() { "cluster" } else { "standalone" }
    }
}

/// Counts a client against `--clients-max` for as long as it lives. Strangers have none.
pub struct Seat(Arc<Shared>);

impl Seat {
    pub fn take(shared: &Arc<Shared>) -> Option<Seat> {
        let taken_before = shared.meters.clients.inc();
        let seat = Seat(shared.clone());
        (taken_before < shared.clients_max as i64).then_some(seat)
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.meters.clients.dec();
    }
}
