//! A gateway on a real machine. One thread accepts connections and keeps them in the [`Lobby`] until they have
//! given the password. Then it hands each to a serving thread for good.

use std::cell::Cell;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::ops::Range;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use fabric::tcp::{AcceptedSocket, Peering, StrangerBudget, Stream, accept_strangers};
use fabric::tls::TlsAcceptor;
use fabric::{PoolFile, TlsFiles};
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpStream;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::args::Args;
use crate::cluster::{Cluster, HOST_BYTES_MAX};
use crate::helpers::Helpers;
use crate::limits::backlog::BacklogMemory;
use crate::limits::door::Door;
use crate::limits::guesses::Guesses;
use crate::listen::lobby::{Admitted, Lobby, STRANGER_BYTES_MAX, STRANGER_TIME_MAX};
use crate::listen::service::Service;
use crate::listen::socket::Place;
use crate::listen::tls::Tls;
use crate::pubsub::mesh::{Mesh, links};
use crate::shared::{Shared, THREAD_MEMORY_BYTES_MIN, ThreadMemory};
use crate::stats::meters::Meters;
use crate::stats::metrics;
use crate::threads::homes::Homes;
use crate::threads::post::Inbox;
use crate::users::{Passwords, Users};
use crate::worker::Inboxes;

/// It must fit in what a stranger may send, beside the rest of a greeting.
const PASSWORD_BYTES_MAX: usize = STRANGER_BYTES_MAX / 2;
const BACKLOG: usize = 4096;
/// Descriptors that a thread needs besides one for each box. Connections must not be able to use them up.
const SPARE_FILES_PER_THREAD: usize = 64;
/// How many connections that have given no password a gateway keeps, besides those in the places of absent clients.
const STRANGERS_MAX: usize = 1024;
/// If open files are short, strangers get one in so many. Each client is a stranger first.
const CONNECTIONS_PER_STRANGER: usize = 8;
/// How many clients that have left, and whose commands still run, it keeps beyond `--clients-max`.
const DEPARTED_MAX: usize = 10_000;
/// How long a connection may be silent before TCP asks whether its client's machine is still there.
const KEEPALIVE: Duration = Duration::from_secs(300);
/// How long a gateway that is told to stop may take.
const STOP_TIME_MAX: Duration = Duration::from_secs(10);
/// Its threads wind down when the clients have left, or after this long.
const WIND_DOWN_AFTER: Duration = Duration::from_secs(8);
/// A gateway that has not heard its farewell by then may close its subscribers.
const FAREWELL_TIME_MAX: Duration = Duration::from_secs(1);
/// Client ids count up from a random number, so that behind a balancer none names another gateway's client. They stay exact
/// as doubles.
const FIRST_ID_MAX: u64 = 1 << 52;
/// What a pinned thread faults in before it serves.
const PINNED_HEAP_BYTES: usize = 64 << 20;

#[derive(PartialEq)]
enum Phase {
    Serving,
    Stopping,
    WindingDown,
}

/// A client on its way to its thread.
struct Arrival {
    admitted: Admitted,
    peer: SocketAddr,
    id: u64,
    /// A clone of [`Thread::load`].
    load: Arc<()>,
}

struct Thread {
    /// Each arrival has a seat, so `--clients-max` bounds this queue.
    connections: mpsc::UnboundedSender<Arrival>,
    /// Each of the thread's connections holds a clone, so the count says how many it has.
    load: Arc<()>,
}

/// Serves until it is told to stop, or the pool turns this gateway away.
///
/// Before it starts a thread, it gives `watch_memory` a way to ask how many bytes it has a use for.
pub fn run(
    pool: PoolFile,
    mut args: Args,
    watch_memory: fn(Box<dyn Fn() -> u64 + Send>) -> io::Result<()>,
) -> anyhow::Result<()> {
    let node_cache = client::NodeCache::new(args.collections_mib << 20);
    let (nodes, other_bytes) = (node_cache.clone(), (args.memory_mib as u64 + args.cache_mib as u64) << 20);
    watch_memory(Box::new(move || other_bytes + nodes.held_bytes() as u64))?;
    args.fit_homes_to(pool.boxes.len());
    let passwords = Passwords::load(args.password_file.as_deref(), PASSWORD_BYTES_MAX)?;
    let has_password = passwords.is_some();
    ensure!(
        has_password || args.listen.ip().to_canonical().is_loopback(),
        "refusing to listen on {} without a password; give --password-file or set {}",
        args.listen,
        Passwords::VARIABLE
    );
    let tls = tls_acceptor(&args)?;
    // Whoever finds the clients' port open may ask for metrics at once.
    let mut registry = metrics::registry();
    let meters = Meters::new(&mut registry);
    if let Some(address) = args.metrics {
        metrics::serve(address, registry, Some(meters.ready.clone()))?;
    }
    let listener = listen(args.listen)
        .with_context(|| format!("cannot listen on {}; choose another address with --listen", args.listen))?;
    let address = listener.local_addr()?;

    let (clients_max, strangers_max, departed_max) = fit_to_file_limit(&args, pool.boxes.len())?;
    let thread_memory = thread_memory(&args);
    crate::lua::start_compiler()?;
    let shared = Arc::new(Shared {
        users: Users { passwords, ..Users::default() },
        functions: Default::default(),
        tracker: Default::default(),
        guesses: Guesses::new(meters.wrong_passwords.clone()),
        allow_flush: args.allow_flush,
        is_patient: args.patient,
        order: args.order,
        port: address.port(),
        clients_max,
        departed_max,
        departed: 0.into(),
        pools_left: 0.into(),
        parked_bytes: 0.into(),
        thread_memory,
        backlogs: BacklogMemory::new(thread_memory.backlogs_bytes),
        meters,
        door: Door::new(args.fronts().len()).into(),
        activity: Default::default(),
        demand: Default::default(),
        mesh: Mesh::new(
            rand::random(),
            thread_memory.backlogs_bytes / 2,
            Duration::from_millis(args.timeout_ms),
            args.notify_keyspace_events.unwrap_or_default(),
        ),
        stopping: false.into(),
        helpers: Helpers::start()?,
        homes: Homes::new(args.homes().len()).keeping_reads(args.homes() == args.fronts()),
        cluster: args.cluster.then(|| cluster(&args, address)).transpose()?,
    });
    let inboxes = Inbox::for_threads(args.threads.get());
    let config = client::Config {
        timeout: Duration::from_millis(args.timeout_ms),
        // Every thread's calls may be for one home.
        calls_max: client::Config::default().calls_max * args.threads.get(),
        node_cache,
        ..client::Config::default()
    };

    let pool = Arc::new(pool);
    // Without a password a client may never speak, so the lobby cannot wait to see who it is.
    let links = links::start(shared.mesh.clone(), &pool, has_password.then_some(address))?;
    let links = has_password.then_some(links);
    let (report, failures) = std::sync::mpsc::channel();
    let ending = watch::Sender::new(Phase::Serving);
    let mut threads = Vec::new();
    for index in 0..args.threads.get() {
        let (connections, arrivals) = mpsc::unbounded_channel();
        threads.push(Thread { connections, load: Arc::default() });
        let cache_bytes =
            if args.homes().contains(&index) { (args.cache_mib << 20) / args.homes().len() } else { 0 };
        let config = client::Config { cache_bytes, rack: args.rack.clone(), ..config.clone() };
        let work = serve_thread(
            shared.clone(),
            inboxes.clone(),
            pool.clone(),
            config,
            index,
            arrivals,
            ending.subscribe(),
        );
        let report = report.clone();
        std::thread::Builder::new()
            .name(format!("gateway-{index}"))
            .stack_size(crate::lua::STACK_BYTES)
            .spawn(move || {
                if let Some(first_core) = args.pin_from {
                    fabric::tcp::pin_thread(first_core + index, PINNED_HEAP_BYTES);
                }
                report.send(fabric::tcp::block_on(work()))
            })?;
    }
    tracing::info!(%address, tls = tls.is_some(), "gateway serving");
    let fronts = args.fronts();
    let strangers = StrangerBudget { connections: strangers_max, time: STRANGER_TIME_MAX };
    std::thread::Builder::new().name("lobby".into()).spawn(move || {
        let lobby = Lobby::new(shared.clone(), tls, args.memory_mib << 20, config.timeout);
        let entrance = Rc::new(Entrance {
            lobby,
            links,
            threads,
            fronts,
            last_id: Cell::new(rand::random_range(0..FIRST_ID_MAX)),
        });
        let accepting = accept(listener, strangers, &entrance);
        report.send(fabric::tcp::block_on(until_stopped(&shared, ending, accepting)))
    })?;
    failures.recv()?
}

/// The work of one serving thread, in a form that can be sent to it. It drops `ending` once the process may end.
fn serve_thread(
    shared: Arc<Shared>,
    inboxes: Inboxes,
    pool: Arc<PoolFile>,
    config: client::Config,
    index: usize,
    mut arrivals: mpsc::UnboundedReceiver<Arrival>,
    mut ending: watch::Receiver<Phase>,
) -> impl AsyncFnOnce() -> anyhow::Result<()> + Send {
    async move || {
        if inboxes.len() > 1 {
            fabric::tcp::spin_under_load();
        }
        let service = Service::new(shared, inboxes, fabric::tcp::host(&pool)?, config, index);
        let addresses = pool.addresses();
        let take_arrivals = async {
            while let Some(Arrival { admitted, peer, id, load }) = arrivals.recv().await {
                let Admitted { socket, unanswered, waiting_since, seat } = admitted;
                let waited = waiting_since.elapsed();
                match socket.attach() {
                    Ok(mut attached) => {
                        let socket = attached.socket().clone();
                        let (stream, tls): (Box<dyn Stream>, _) = match attached {
                            AcceptedSocket::Plain(stream) => (Box::new(stream), None),
                            AcceptedSocket::Tls(stream) => {
                                let tls = Tls::new(*stream);
                                (Box::new(tls.clone()), Some(tls))
                            }
                        };
                        let place = Place { socket, tls, _seat: seat, _load: load };
                        service.accept(id, peer.to_string(), place, stream, unanswered, waited);
                    }
                    Err(error) => tracing::warn!(%peer, %error, "cannot take a connection"),
                }
            }
        };
        let wind_down = async {
            let _ = ending.wait_for(|phase| *phase != Phase::Serving).await;
            service.wake_connections();
            let _ = ending.wait_for(|phase| *phase == Phase::WindingDown).await;
            service.wind_down().await;
            drop(ending);
            std::future::pending().await
        };
        tokio::select! {
            rejection = service.run(&addresses) => Err(rejection.into()),
            never = wind_down => never,
            never = service.break_claims() => never,
            () = take_arrivals => Err(anyhow!("a thread of the gateway has died; restart it")),
        }
    }
}

/// Runs `accepting` until SIGTERM or Ctrl-C. Then it waits for the clients to be answered, and for the threads to
/// finish the increments that they make for other servers. A second signal cuts that short.
async fn until_stopped(
    shared: &Shared,
    ending: watch::Sender<Phase>,
    accepting: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut told_to_stop = async || tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} };
    tokio::select! {
        failure = accepting => return failure,
        () = told_to_stop() => {}
    }
    tracing::info!("stopping, once the commands that have come are answered");
    shared.stop();
    ending.send_replace(Phase::Stopping);
    let clients_leave = async || {
        while shared.meters.clients.get() > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let wind_down = async {
        let _ = tokio::time::timeout(WIND_DOWN_AFTER, clients_leave()).await;
        ending.send_replace(Phase::WindingDown);
        ending.closed().await;
        clients_leave().await;
        let _ = tokio::time::timeout(FAREWELL_TIME_MAX, shared.mesh.say_farewell()).await;
    };
    tokio::select! {
        _ = tokio::time::timeout(STOP_TIME_MAX, wind_down) => {}
        () = told_to_stop() => {}
    }
    tracing::info!(clients_cut_off = shared.meters.clients.get(), "stopped");
    Ok(())
}

async fn accept(
    listener: TcpListener,
    strangers: StrangerBudget,
    entrance: &Rc<Entrance>,
) -> anyhow::Result<()> {
    let attend = |socket, peer| {
        let entrance = entrance.clone();
        async move {
            // Not a warning, or strangers could fill the log.
            if let Err(error) = entrance.admit(socket, peer).await {
                tracing::debug!(%peer, %error, "closed a stranger");
            }
        }
    };
    let listener = tokio::net::TcpListener::from_std(listener)?;
    match accept_strangers(listener, strangers, || entrance.lobby.spare_places(), attend).await {}
}

struct Entrance {
    lobby: Lobby,
    /// Present if other gateways come in here too.
    links: Option<Arc<links::Port>>,
    threads: Vec<Thread>,
    /// Those of them that are given connections.
    fronts: Range<usize>,
    last_id: Cell<u64>,
}

impl Entrance {
    /// Waits for the password, and gives the connection to the thread that has the fewest.
    async fn admit(&self, socket: TcpStream, peer: SocketAddr) -> io::Result<()> {
        fabric::tcp::tune_for_latency(&socket)?;
        let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE);
        socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        if let Some(links) = &self.links
            && Peering::is_peer(&socket).await?
        {
            return Box::pin(links.admit(socket)).await;
        }
        let mut admitted = self.lobby.receive(socket.into(), peer).await?;
        // It may have waited through a pause, before the lobby saw it.
        let sent_at = Instant::now().checked_sub(admitted.socket.socket().silent_for());
        admitted.waiting_since = sent_at.into_iter().fold(admitted.waiting_since, Instant::min);

        let least_loaded =
            self.threads[self.fronts.clone()].iter().min_by_key(|thread| Arc::strong_count(&thread.load));
        let thread = least_loaded.expect("there is a thread");
        self.last_id.update(|id| id + 1);
        let arrival = Arrival { admitted, peer, id: self.last_id.get(), load: thread.load.clone() };
        thread.connections.send(arrival).map_err(|_| io::Error::other("its thread has ended"))
    }
}

fn cluster(args: &Args, listening_on: SocketAddr) -> anyhow::Result<Cluster> {
    let (host, port) = match &args.advertise {
        Some(address) => {
            let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
            let (host, port) = parts.context("--advertise must be HOST:PORT")?;
            (host.trim_matches(['[', ']']).to_owned(), port)
        }
        None if listening_on.ip().is_unspecified() => {
            bail!(
                "cluster clients cannot dial {listening_on}; say where they reach this gateway with --advertise"
            )
        }
        None => (listening_on.ip().to_string(), listening_on.port()),
    };
    ensure!(
        (1..=HOST_BYTES_MAX).contains(&host.len()) && host.bytes().all(|byte| byte.is_ascii_graphic()),
        "the host of --advertise must have from 1 to {HOST_BYTES_MAX} characters, and no spaces"
    );
    Ok(Cluster::new(host, port, args.threads.get() as u16))
}

fn tls_acceptor(args: &Args) -> anyhow::Result<Option<TlsAcceptor>> {
    let Some((certificate, key)) = args.tls_cert.clone().zip(args.tls_key.clone()) else { return Ok(None) };
    // Clients show no certificates, so there is no authority to name.
    Ok(Some(TlsFiles { authority: PathBuf::new(), certificate, key }.acceptor()?))
}

/// How many clients, strangers and clients that have left fit under the limit on open files. `block_on` raises that
/// as far as it may.
fn fit_to_file_limit(args: &Args, boxes: usize) -> anyhow::Result<(usize, usize, usize)> {
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX) as usize;
    let for_threads = args.threads.get() * (boxes + SPARE_FILES_PER_THREAD);
    let for_connections = limit.saturating_sub(for_threads);
    ensure!(
        for_connections >= CONNECTIONS_PER_STRANGER,
        "{limit} open files leave none for clients; raise ulimit -Hn to {}, or give fewer --threads",
        for_threads + STRANGERS_MAX + args.clients_max
    );
    let strangers_max = STRANGERS_MAX.min(for_connections / CONNECTIONS_PER_STRANGER);
    let clients_max = args.clients_max.min(for_connections - strangers_max);
    if clients_max < args.clients_max {
        tracing::warn!(clients_max, "too few open files are allowed for --clients-max; raise ulimit -Hn");
    }
    let departed_max = DEPARTED_MAX.min(for_connections - strangers_max - clients_max);
    Ok((clients_max, strangers_max, departed_max))
}

fn thread_memory(args: &Args) -> ThreadMemory {
    if (args.memory_mib << 20) / args.threads < THREAD_MEMORY_BYTES_MIN {
        tracing::warn!("--memory-mib is too low; each thread takes {} MiB", THREAD_MEMORY_BYTES_MIN >> 20);
    }
    ThreadMemory::share(args.memory_mib << 20, args.threads.get(), args.fronts().len())
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    // The default queue of 128 overflows when a fleet of clients reconnects at once.
    socket2::SockRef::from(&listener).listen(BACKLOG as i32)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}
