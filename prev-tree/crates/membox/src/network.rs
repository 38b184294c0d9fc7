//! The box's threads: one that accepts connections, and the workers that serve them, or else the agent.
//!
//! A connection stays on the accepting thread until it has proved that it knows the secret. So strangers
//! get that one thread and [`STRANGERS`], and can take nothing from the connections that are being served.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::rc::Rc;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use fabric::tcp::{Acceptor, StrangerBudget, Welcome, accept_strangers};
use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};

use crate::agent::{Agent, Registered};
use crate::busy_poll::BusyPoll;
use crate::config::Config;
use crate::memory::Memory;
use crate::worker::{Arrival, Load, Worker};

/// All servers reconnect at once when a box restarts.
const BACKLOG: i32 = 4096;
const STRANGERS: StrangerBudget = StrangerBudget { connections: 512, time: Duration::from_secs(2) };
const KEEPALIVE: Duration = Duration::from_secs(10);
/// A frame of writes takes two syncs however much it carries, and a second frame would only queue behind
/// it. So a disk asks for one at a time, with all that has gathered meanwhile.
const WINDOW_ON_DISK: u16 = 1;
const WINDOW_IN_MEMORY: u16 = 256;
/// How much heap a pinned worker touches before it serves.
const WORKER_HEAP_BYTES: usize = 8 << 20;

pub fn listen(address: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = rustix::net::socket_with(family, SocketType::STREAM, flags, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    // Connections inherit these, and so end when their server's machine vanishes.
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE)?;
    sockopt::set_tcp_keepintvl(&socket, KEEPALIVE)?;
    rustix::net::bind(&socket, &address)?;
    rustix::net::listen(&socket, BACKLOG)?;
    let listener = TcpListener::from(socket);
    let address = listener.local_addr()?;
    Ok((listener, address))
}

/// Dropping this stops the threads.
pub struct Network {
    stop: Option<oneshot::Sender<()>>,
    threads: Vec<JoinHandle<()>>,
}

impl Network {
    pub fn start(
        listener: TcpListener,
        acceptor: Acceptor,
        own_addresses: Vec<String>,
        memory: Arc<Memory>,
        registered: Option<Registered>,
        config: &Config,
    ) -> io::Result<Network> {
        let (stop, stopped) = oneshot::channel();
        let mut network = Network { stop: Some(stop), threads: Vec::new() };
        let mut workers = Vec::new();
        let by_rdma = registered.is_some();
        if let Some(registered) = registered {
            let (queue, arrivals) = mpsc::unbounded_channel();
            workers.push(WorkerHandle { queue, load: Load::default() });
            network.spawn("box-agent".into(), async move || {
                Rc::new(Agent::new(registered)).run(arrivals).await
            })?;
        }
        for index in (0..config.threads.max(1)).filter(|_| !by_rdma) {
            // Only connections that have proved the secret wait here.
            let (queue, arrivals) = mpsc::unbounded_channel();
            workers.push(WorkerHandle { queue, load: Load::default() });
            let shared_core = config.shared_core;
            let polls_anyway = config.pin_from.is_some() || shared_core;
            let busy_poll = BusyPoll::new(config.busy_poll && !polls_anyway);
            let worker = Worker::new(memory.clone(), busy_poll);
            let core = config.pin_from.map(|first| first + index);
            network.spawn(format!("box-{index}"), async move || {
                if let Some(core) = core {
                    fabric::tcp::pin_thread(core, WORKER_HEAP_BYTES);
                }
                if shared_core {
                    fabric::tcp::share_core();
                }
                Rc::new(worker).run(arrivals).await
            })?;
        }

        let window = if memory.is_on_disk() { WINDOW_ON_DISK } else { WINDOW_IN_MEMORY };
        let welcome = Welcome { greeting: memory.greeting, window, by_rdma };
        let entrance = Entrance { acceptor, own_addresses, welcome, workers };
        network.spawn("box-accept".into(), async move || {
            let listener = tokio::net::TcpListener::from_std(listener).expect("a listener can be polled");
            let entrance = Rc::new(entrance);
            tokio::select! {
                _ = accept_strangers(listener, STRANGERS, || 0, |socket, peer| entrance.clone().admit(socket, peer)) => {}
                _ = stopped => {}
            }
        })?;
        Ok(network)
    }

    fn spawn(&mut self, name: String, work: impl AsyncFnOnce() + Send + 'static) -> io::Result<()> {
        self.threads.push(thread::Builder::new().name(name).spawn(|| fabric::tcp::block_on(work()))?);
        Ok(())
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        // The accepting thread ends first and drops the workers' queues, which ends the workers.
        self.stop = None;
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

struct WorkerHandle {
    queue: mpsc::UnboundedSender<Arrival>,
    load: Load,
}

/// What the accepting thread needs to let a connection in.
struct Entrance {
    acceptor: Acceptor,
    /// See [`identity`](crate::identity).
    own_addresses: Vec<String>,
    welcome: Welcome,
    workers: Vec<WorkerHandle>,
}

impl Entrance {
    /// Runs the handshake, and gives the connection to the worker that has the fewest.
    async fn admit(self: Rc<Self>, socket: TcpStream, peer: SocketAddr) {
        let answers_to = |dialled: &str| self.own_addresses.iter().any(|own| own == dialled);
        match self.acceptor.accept(socket, self.welcome, answers_to).await {
            Ok(accepted) => {
                let worker = self.workers.iter().min_by_key(|worker| Arc::strong_count(&worker.load));
                let worker = worker.expect("a box has a worker");
                let _ = worker.queue.send(Arrival { accepted, peer, load: worker.load.clone() });
            }
            // Not a warning, or strangers could fill the log. The server logs why it was rejected.
            Err(error) => tracing::debug!(%peer, %error, "a handshake failed"),
        }
    }
}
