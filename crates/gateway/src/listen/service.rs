//! One thread of a gateway: a compute server of its own, and the connections that it is handed.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use client::Server;
use fabric::{ConnectError, Host};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::args::Order;
use crate::cluster::Cluster;
use crate::crew::OtherHomes;
use crate::helpers::Helpers;
use crate::limits::backlog::BacklogMemory;
use crate::limits::door::Door;
use crate::limits::guesses::Guesses;
use crate::limits::task::until;
use crate::patience::caller::{Caller, Delivery};
use crate::patience::parting::Wait;
use crate::pubsub::events::Events;
use crate::pubsub::mesh::Mesh;
use crate::shared::{Shared, ThreadMemory};
use crate::stats::meters::{Meters, Sampler};
use crate::stats::metrics;
use crate::store::Store;
use crate::store::session::Session;
use crate::threads::homes::Homes;
use crate::threads::post::Inbox;
use crate::worker::{Inboxes, Worker};
use crate::{connection, presence};

const CONNECT_PAUSE: Duration = Duration::from_millis(250);

/// Serves Redis's protocol on any [`Host`], over any byte streams. It answers at once, even before it has
/// reached the pool, since nodes may start in any order.
pub struct Service {
    worker: Rc<Worker>,
    config: client::Config,
}

impl Service {
    /// The threads of a gateway with no password, one on each host, as the simulator runs them. With a
    /// `cluster_port` it is in the cluster, and that names it.
    pub fn standalone(
        hosts: &[Rc<dyn Host>],
        config: &client::Config,
        order: Order,
        memory_bytes: usize,
        cluster_port: Option<u16>,
    ) -> Vec<Service> {
        let thread_memory = ThreadMemory::share(memory_bytes, hosts.len(), hosts.len());
        let shared = Shared {
            users: Default::default(),
            functions: Default::default(),
            tracker: Default::default(),
            guesses: Guesses::new(Default::default()),
            allow_flush: true,
            is_patient: false,
            order,
            port: 0,
            clients_max: 1024,
            departed: 0.into(),
            departed_max: 0,
            pools_left: 0.into(),
            parked_bytes: 0.into(),
            thread_memory,
            backlogs: BacklogMemory::new(thread_memory.backlogs_bytes),
            door: Door::new(hosts.len()).into(),
            activity: Default::default(),
            demand: Default::default(),
            mesh: Mesh::new(
                cluster_port.unwrap_or(0).into(),
                thread_memory.backlogs_bytes,
                config.timeout,
                Events::default(),
            ),
            stopping: false.into(),
            helpers: Helpers::none(),
            meters: Meters::new(&mut metrics::registry()),
            homes: Homes::new(hosts.len()),
            cluster: cluster_port.map(|port| Cluster::new("gateway".into(), port, hosts.len() as u16)),
        };
        let (shared, inboxes) = (Arc::new(shared), Inbox::for_threads(hosts.len()));
        let service = |(thread, host): (usize, &Rc<dyn Host>)| {
            Service::new(shared.clone(), inboxes.clone(), host.clone(), config.clone(), thread)
        };
        hosts.iter().enumerate().map(service).collect()
    }

    pub(crate) fn new(
        shared: Arc<Shared>,
        inboxes: Inboxes,
        host: Rc<dyn Host>,
        config: client::Config,
        thread: usize,
    ) -> Service {
        Service { worker: Rc::new(Worker::new(shared, inboxes, host, config.timeout, thread)), config }
    }

    /// Joins the pool and keeps time. It ends only if the boxes at `addresses` turn this gateway away.
    pub async fn run(&self, addresses: &[String]) -> ConnectError {
        let worker = &self.worker;
        worker.host.spawn(Box::pin(worker.post.clone().deliver(worker.clone(), |it| it.server())));
        worker.host.spawn(Box::pin(worker.post.clone().answer_gets()));
        let (gate, homes) = (worker.gate.clone(), worker.shared.homes.count());
        worker.host.spawn(Box::pin(gate.keep(
            worker.host.clone(),
            worker.post.clone(),
            homes,
            worker.shared.door.clone(),
        )));
        tokio::select! {
            biased;
            Err(rejection) = self.stay_joined(addresses) => rejection,
            never = self.tick() => never,
            never = worker.post.keep_deadlines(worker.timeout) => never,
            never = self.follow_pool(), if worker.meters.thread == 0 => never,
        }
    }

    /// Reads what the whole gateway must know of the pool.
    async fn follow_pool(&self) -> ! {
        let Worker { shared, host, .. } = &*self.worker;
        let wake_clients = || shared.activity.clients.list().iter().for_each(|client| client.wake());
        let server = || self.worker.server();
        tokio::select! {
            biased;
            never = shared.users.roll.keep(&**host, server, wake_clients) => never,
            never = shared.functions.keep(&**host, server, || ()) => never,
            never = shared.tracker.keep(&**host, server) => never,
        }
    }

    /// Joins the pool, and then each one that takes its place.
    async fn stay_joined(&self, addresses: &[String]) -> Result<(), ConnectError> {
        let worker = &self.worker;
        loop {
            let server = self.connect(addresses).await?.with_crew(OtherHomes(Rc::downgrade(worker)));
            worker.server.replace(Some(server.clone()));
            worker.connected.notify_waiters();
            worker.post.open();
            let (shared, host) = (&*worker.shared, &*worker.host);
            if worker.meters.thread == 0 && shared.shows_card() {
                tokio::select! {
                    biased;
                    () = presence::keep_up(shared, host, &server) => {}
                    never = shared.mesh.announce_lapses(host, &server) => never,
                }
            }
            // The ticks wake this task.
            until(|| server.node().is_superseded()).await;
            tracing::warn!("the boxes hold a new pool, and nothing of the former one; joining it");
            worker.shared.pools_left.fetch_add(1, Ordering::Relaxed);
        }
    }

    async fn connect(&self, addresses: &[String]) -> Result<Server, ConnectError> {
        let worker = &self.worker;
        let mut attempts = 0u64;
        loop {
            match Server::connect(worker.host.clone(), addresses, self.config.clone()).await {
                Ok(server) => return Ok(server.abandoning_dropped_writes().caching_eagerly()),
                Err(error @ ConnectError::Rejected { .. }) => return Err(error),
                Err(error) => {
                    attempts += 1;
                    if worker.meters.thread == 0 && attempts.is_power_of_two() {
                        tracing::warn!(%error, attempts, "waiting for the pool");
                    }
                    worker.host.sleep(CONNECT_PAUSE.min(worker.timeout / 2)).await;
                }
            }
        }
    }

    /// Tells the whole gateway to stop, as a signal does.
    pub fn stop(&self) {
        self.worker.shared.stop();
    }

    /// See [`claim`](crate::claim).
    pub(crate) async fn break_claims(&self) -> ! {
        let worker = &self.worker;
        crate::claim::keep_breaking(&worker.writes, &*worker.host, || worker.server()).await
    }

    /// Has the connections notice a stop before the next tick.
    pub(crate) fn wake_connections(&self) {
        self.worker.tasks.wake_all();
    }

    /// See [`Server::wind_down`].
    pub(crate) async fn wind_down(&self) {
        if let Some(server) = self.worker.server() {
            server.wind_down().await;
        }
    }

    async fn tick(&self) -> ! {
        let worker = &self.worker;
        let mut sampler = Sampler::new(worker.meters.thread);
        let mut were_keys_out = false;
        loop {
            worker.host.sleep_to_beat(worker.tick).await;
            worker.now();
            worker.tasks.tick();
            worker.count_backlogs();
            let count =
                |server: Server| (server.partitions_out_of_reach(), server.node().geometry.partitions);
            let (partitions_out, partitions) = worker.server().map_or((1, 1), count);
            if partitions_out > 0 {
                worker.keys_out_at.set(Some(worker.recently()));
            }
            let are_keys_out = (1..partitions).contains(&partitions_out);
            worker.has_outage.set(std::mem::replace(&mut were_keys_out, are_keys_out) && are_keys_out);
            if worker.meters.thread == 0 {
                worker.shared.homes.balance(worker.shared.own_share().slots());
                worker.shared.activity.tick(worker.now());
            }
            if worker.shared.is_stopping() {
                worker.tasks.wake_all();
            }
            sampler.sample(&worker.shared.meters, worker.server().as_ref(), worker.budget.held_bytes());
        }
    }

    /// Serves a client in a task of its own. If there is a password, the client has shown that it knows it.
    ///
    /// `id` is that of no other connection, and `peer` names it in the log. `delivery` is dropped when the
    /// connection ends. `unanswered` has been read from `stream` already, and has `waited` since.
    pub fn accept(
        &self,
        id: u64,
        peer: String,
        delivery: impl Delivery + 'static,
        stream: impl AsyncRead + AsyncWrite + 'static,
        unanswered: Vec<u8>,
        waited: Duration,
    ) {
        let worker = self.worker.clone();
        let task = worker.tasks.add(id);
        let now = worker.now();
        let caller = Caller::new(delivery, Wait::new(now.saturating_sub(waited)..now));
        let store = Store::new(worker.clone(), task.clone(), caller, worker.budget.open(id, task.clone()));
        let registration = worker.shared.activity.clients.register(id, peer.clone(), now);
        let session = Session::new(store, registration);
        self.worker.host.spawn(Box::pin(async move {
            let outcome = task.run(Box::pin(connection::serve(stream, unanswered, waited, session))).await;
            worker.tasks.remove(id);
            if let Err(error) = outcome {
                tracing::debug!(peer, %error, "a connection ended");
            }
        }));
    }
}
