//! One thread of a gateway: a compute server of its own, and the connections that it was handed.

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use client::Server;
use fabric::{ConnectError, PoolFile};
use futures::future::Abortable;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};

use crate::budget::{Account, Budget};
use crate::connection::{self, GREETING_TIME_MAX};
use crate::meters::{self, ThreadMeters};
use crate::pass::Restless;
use crate::session::Session;
use crate::{Admitted, Gateway};

const WALKS_AT_ONCE: usize = 2;
const CONNECT_PAUSE: Duration = Duration::from_millis(250);
/// How long a connection may be silent before TCP asks whether its client's machine is still there.
const KEEPALIVE: Duration = Duration::from_secs(300);

pub struct Worker {
    pub gateway: Arc<Gateway>,
    pub server: Server,
    pub budget: Rc<Budget>,
    pub meters: ThreadMeters,
    /// Cloned by each pipeline for the length of a turn, so its count says how many are at work.
    pub busy: Rc<()>,
    pub restless: Restless,
    /// Keeps walks of the whole index from crowding out other commands.
    pub walks: Semaphore,
}

impl Worker {
    /// Waits for the pool if need be, since nodes may start in any order.
    pub async fn connect(gateway: Arc<Gateway>, pool: &PoolFile, thread: usize) -> anyhow::Result<Worker> {
        let (args, host) = (&gateway.args, fabric::tcp::host(pool)?);
        let share_bytes = |total_mib: usize| (total_mib << 20) / args.threads.get();
        let config = client::Config {
            timeout: Duration::from_millis(args.timeout_ms),
            cache_bytes: share_bytes(args.cache_mib),
            ..client::Config::default()
        };
        let mut attempts = 0u64;
        let server = loop {
            match Server::connect(host.clone(), &pool.addresses(), config.clone()).await {
                Ok(server) => break server,
                Err(error @ ConnectError::Rejected { .. }) => return Err(error.into()),
                Err(error) => {
                    attempts += 1;
                    if thread == 0 && attempts.is_power_of_two() {
                        tracing::warn!(%error, attempts, "waiting for the pool");
                    }
                    host.sleep(CONNECT_PAUSE).await;
                }
            }
        };
        let (budget, meters) = (Budget::new(share_bytes(args.memory_mib)), gateway.meters.for_thread(thread));
        Ok(Worker {
            gateway,
            server,
            budget,
            meters,
            busy: Rc::default(),
            restless: Restless::new(),
            walks: Semaphore::new(WALKS_AT_ONCE),
        })
    }

    pub async fn run(self, mut clients: mpsc::Receiver<Admitted>) {
        let worker = Rc::new(self);
        let accept = async {
            while let Some(client) = clients.recv().await {
                fabric::tcp::spawn(Box::pin(worker.clone().attend(client)));
            }
        };
        tokio::select! {
            () = accept => {}
            () = meters::sample(&worker) => {}
        }
    }

    async fn attend(self: Rc<Self>, Admitted { stream, peer, id, seat: _seat }: Admitted) {
        let (account, eviction) = self.budget.open(id);
        let served = Abortable::new(self.serve(stream, account, id), eviction).await;
        match served.unwrap_or(Err(io::ErrorKind::OutOfMemory.into())) {
            Ok(()) => {}
            Err(error) if error.kind() == io::ErrorKind::OutOfMemory => {
                self.gateway.meters.evictions.inc();
                tracing::warn!(%peer, "closed the connection that held most memory; see --memory-mib");
            }
            Err(error) => tracing::debug!(%peer, %error, "a connection ended"),
        }
    }

    async fn serve(
        self: &Rc<Self>,
        stream: std::net::TcpStream,
        account: Account,
        id: u64,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        socket2::SockRef::from(&stream)
            .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(KEEPALIVE))?;
        let (stream, session) = (TcpStream::from_std(stream)?, Session::new(self.clone(), account, id));
        match &self.gateway.tls {
            None => connection::serve(stream, session).await,
            Some(tls) => {
                let stream = tokio::time::timeout(GREETING_TIME_MAX, tls.accept(stream)).await??;
                connection::serve(stream, session).await
            }
        }
    }
}
