//! The thread that has the sockets to other gateways.
//!
//! A gateway is dialled at the address by which it reaches the boxes. If its clients' port is there and has a password,
//! the lobby tells a link from a client by its first bytes. Otherwise this thread listens on a port that the system chooses.

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fabric::PoolFile;
use fabric::tcp::{Accepted, Connection, Conversation, Peering, StrangerBudget, accept_strangers};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use super::outbox::{Frame, Note, SILENT_TICKS_MAX};
use super::state::End;
use super::{BEAT, Mesh};

const STRANGERS: StrangerBudget = StrangerBudget { connections: 256, time: Duration::from_secs(10) };
/// A link may be silent for this long. Its pulses keep a follower sure, so they follow no gateway's own timeout.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const WARNING_PAUSE: Duration = Duration::from_secs(30);

/// Where a connection that claims to be another gateway's comes in, on any thread.
pub struct Port {
    peering: Peering,
    own_id: u64,
    accepted: mpsc::UnboundedSender<Accepted>,
}

impl Port {
    /// The caller sets the time limit.
    pub async fn admit(&self, socket: TcpStream) -> io::Result<()> {
        let accepted = self.peering.accept(socket, self.own_id).await?;
        self.accepted.send(accepted).map_err(|_| io::Error::other("the links' thread has ended"))
    }
}

/// `lobby` is where the gateway listens, if it passes links to the port from there.
pub fn start(mesh: Arc<Mesh>, pool: &PoolFile, lobby: Option<SocketAddr>) -> anyhow::Result<Arc<Port>> {
    let (accepted, mut arrivals) = mpsc::unbounded_channel();
    let port = Arc::new(Port { peering: Peering::new(pool)?, own_id: mesh.contact().id, accepted });
    let (own_port, boxes) = (port.clone(), pool.addresses());
    let work = async move || {
        spawn_local(listen(mesh.clone(), own_port.clone(), boxes, lobby));
        spawn_local(keep_dialling(mesh.clone(), own_port));
        while let Some(accepted) = arrivals.recv().await {
            let (mesh, Ok(connection)) = (mesh.clone(), accepted.attach()) else { continue };
            spawn_local(async move {
                let end = mesh.state().link_to_follower();
                converse(&mesh, end, connection).await;
                mesh.state().unlink(end);
            });
        }
    };
    std::thread::Builder::new().name("links".into()).spawn(|| fabric::tcp::block_on(work()))?;
    Ok(port)
}

async fn listen(mesh: Arc<Mesh>, port: Arc<Port>, boxes: Vec<String>, lobby: Option<SocketAddr>) {
    let own = loop {
        match address_towards(&boxes).await {
            Some(address) => break address,
            None => sleep(BEAT).await,
        }
    };
    let is_loopback = |address: IpAddr| address.to_canonical().is_loopback();
    if let Some(lobby) = lobby.filter(|lobby| !is_loopback(lobby.ip()) || is_loopback(own)) {
        let host = if lobby.ip().is_unspecified() { own } else { lobby.ip() };
        let contact = &mut mesh.state().own;
        (contact.address, contact.shares_port) = (Some((host, lobby.port()).into()), true);
        return;
    }
    let listener = match TcpListener::bind((own, 0)).await {
        Ok(listener) => listener,
        Err(error) => {
            return tracing::error!(%error, %own, "cannot listen for other gateways; restart this one");
        }
    };
    mesh.state().own.address = listener.local_addr().ok();
    let attend = |socket, _| {
        let port = port.clone();
        async move { drop(port.admit(socket).await) }
    };
    match accept_strangers(listener, STRANGERS, || 0, attend).await {}
}

/// This machine's address on the way to the boxes. It is loopback only if they are all there.
async fn address_towards(boxes: &[String]) -> Option<IpAddr> {
    let mut found = None;
    for name in boxes {
        for target in tokio::net::lookup_host(name).await.into_iter().flatten() {
            let any: IpAddr =
                if target.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
            // This sends nothing. It only has the system choose a route.
            let routed =
                UdpSocket::bind((any, 0)).and_then(|it| it.connect(target).and_then(|()| it.local_addr()));
            match routed.map(|address| address.ip()) {
                Ok(own) if !own.is_loopback() => return Some(own),
                own => found = found.or(own.ok()),
            }
        }
    }
    found
}

async fn keep_dialling(mesh: Arc<Mesh>, port: Arc<Port>) {
    let may_warn_at = Rc::new(std::cell::Cell::new(Instant::now()));
    loop {
        mesh.dial_now.notified().await;
        for (id, addresses) in mesh.state().begin_dials() {
            let (mesh, port, may_warn_at) = (mesh.clone(), port.clone(), may_warn_at.clone());
            spawn_local(async move {
                match dial(&mesh, &port, id, &addresses).await {
                    Ok(connection) => {
                        let end = mesh.state().link_to_source(id);
                        converse(&mesh, end, connection).await;
                    }
                    Err(error) if Instant::now() >= may_warn_at.get() => {
                        may_warn_at.set(Instant::now() + WARNING_PAUSE);
                        tracing::warn!(
                            ?addresses, %error,
                            "cannot link to a gateway; unless it has just ended, let gateways reach each other"
                        );
                    }
                    Err(_) => {}
                }
                mesh.state().unlink(End::ToSource(id));
            });
        }
    }
}

async fn dial(mesh: &Mesh, port: &Port, id: u64, addresses: &[String]) -> io::Result<Connection> {
    let attempts = addresses.iter().map(|address| Box::pin(port.peering.connect(address, id)));
    Ok(timeout(SILENCE_MAX.max(mesh.timeout / 2), futures::future::select_ok(attempts)).await??.0)
}

/// Carries notes both ways until the link breaks.
async fn converse(mesh: &Mesh, end: End, connection: Connection) {
    let (mut speaker, mut hearer) = Conversation::new(connection).split();
    let bell = mesh.state().outbox(end).bell.clone();
    let speak = async {
        loop {
            let frame = mesh.state().outbox(end).next_frame();
            match frame {
                Some(frame) => speaker.send(&frame).await?,
                None => bell.notified().await,
            }
        }
    };
    let hear = async {
        loop {
            receive(mesh, end, hearer.receive().await?);
        }
    };
    let watch = async {
        while mesh.state().tick(end) {
            sleep(SILENCE_MAX / SILENT_TICKS_MAX).await;
        }
        Err(io::ErrorKind::TimedOut.into())
    };
    let Err(error): io::Result<Infallible> =
        tokio::select! { ended = speak => ended, ended = hear => ended, ended = watch => ended };
    tracing::debug!(%error, "a link to a gateway ended");
}

pub(super) fn receive(mesh: &Mesh, end: End, frame: Frame) {
    let may_be_first = matches!(frame.notes.first(), Some(Note::Published(_)));
    let has_messages = frame.notes.iter().any(|note| matches!(note, Note::Message(_)));
    let (mut state, notes) = (mesh.state(), frame.notes.len());
    let changed = state.receive(end, frame);
    // A publisher is answered once its subscribers can take the message.
    if let Some(glance) = mesh.glances.pending().filter(|_| has_messages) {
        state.outbox(end).hold(notes, glance);
    }
    drop(state);
    changed.iter().for_each(|key| mesh.waiters.stir(key));
    if may_be_first {
        mesh.changed.notify_waiters();
    }
}
