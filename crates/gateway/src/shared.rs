//! What the threads of a gateway share: settings, metrics and the count of clients.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use client::internal::Share;

use crate::args::Order;
use crate::cluster::Cluster;
use crate::functions::Libraries;
use crate::helpers::Helpers;
use crate::limits::backlog::BacklogMemory;
use crate::limits::door::Door;
use crate::limits::guesses::Guesses;
use crate::pubsub::mesh::Mesh;
use crate::setting::Setting;
use crate::stats::activity::Activity;
use crate::stats::meters::Meters;
use crate::threads::demand::Demand;
use crate::threads::homes::Homes;
use crate::tracker::Tracker;
use crate::users::Users;

/// Enough for any command on one or two keys.
const WORKSPACE_BYTES_MIN: usize = 6 << 20;
/// One step of the server may fill the whole workspace without a pause, so this also bounds how long that takes.
const WORKSPACE_BYTES_MAX: usize = 64 << 20;
/// Enough for a slow script on any one key.
const JOB_BYTES_MIN: usize = 2 << 20;
pub const THREAD_MEMORY_BYTES_MIN: usize = 16 << 20;
/// A gateway that is told to stop begins calls for this long. The rest of its time is for them to end, and for the replies.
pub const WORK_AFTER_STOP_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct ThreadMemory {
    /// For the updates that a thread runs.
    pub workspace_bytes: usize,
    /// For its connections, if it has any.
    pub budget_bytes: usize,
    /// The most that goes to a helper process, or comes back. On its way that is copied, and charged to nobody.
    pub job_bytes: usize,
    /// The most that all backlogs hold together. The budgets of the `fronts` pay for it.
    pub backlogs_bytes: usize,
    pub fronts: usize,
}

impl ThreadMemory {
    /// Divides a gateway's memory among its `threads`, of which `fronts` have connections.
    pub fn share(total_bytes: usize, threads: usize, fronts: usize) -> ThreadMemory {
        let each_bytes = (total_bytes / threads).max(THREAD_MEMORY_BYTES_MIN);
        let workspace_bytes = (each_bytes / 3).clamp(WORKSPACE_BYTES_MIN, WORKSPACE_BYTES_MAX);
        let budget_bytes = (each_bytes - workspace_bytes) * threads / fronts;
        let job_bytes = (total_bytes / 16).max(JOB_BYTES_MIN);
        ThreadMemory {
            workspace_bytes,
            budget_bytes,
            job_bytes,
            backlogs_bytes: each_bytes * threads / 4,
            fronts,
        }
    }
}

pub struct Shared {
    pub users: Users,
    pub functions: Setting<Libraries>,
    pub tracker: Tracker,
    pub guesses: Guesses,
    pub allow_flush: bool,
    pub is_patient: bool,
    pub order: Order,
    pub port: u16,
    pub clients_max: usize,
    /// How many of the clients have [left](Departure), and how many of those count against no limit.
    pub departed: AtomicUsize,
    pub departed_max: usize,
    pub thread_memory: ThreadMemory,
    pub backlogs: Arc<BacklogMemory>,
    /// The replies that its connections have parked in the pool.
    pub parked_bytes: AtomicUsize,
    pub door: Arc<Door>,
    pub meters: Meters,
    pub activity: Activity,
    pub mesh: Arc<Mesh>,
    pub demand: Demand,
    /// Set once the gateway has been told to stop. Connections then answer what they have been sent, and close.
    pub stopping: AtomicBool,
    /// How often a thread has found its pool made anew. Versions of two pools cannot be compared.
    pub pools_left: AtomicUsize,
    pub helpers: Helpers,
    pub homes: Homes,
    /// Present with `--cluster`.
    pub cluster: Option<Cluster>,
}

impl Shared {
    #[inline]
    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    pub fn stop(&self) {
        self.stopping.store(true, Ordering::Relaxed);
    }

    /// A simulated gateway outside a cluster has no port at which others could find it.
    pub fn shows_card(&self) -> bool {
        self.port != 0 || self.cluster.is_some()
    }

    /// The hash slots that clients are expected to ask this gateway for.
    pub fn own_share(&self) -> Share {
        self.cluster.as_ref().map_or(Share::ALL, |cluster| cluster.map().own_share())
    }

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
        let departed = shared.departed.load(Ordering::Relaxed).min(shared.departed_max);
        (taken_before < (shared.clients_max + departed) as i64).then_some(seat)
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.meters.clients.dec();
    }
}

/// Frees the seat of a client that has closed its connection, while its commands still run.
pub struct Departure(Arc<Shared>);

impl Departure {
    pub fn new(shared: &Arc<Shared>) -> Departure {
        shared.departed.fetch_add(1, Ordering::Relaxed);
        Departure(shared.clone())
    }
}

impl Drop for Departure {
    fn drop(&mut self) {
        self.0.departed.fetch_sub(1, Ordering::Relaxed);
    }
}
