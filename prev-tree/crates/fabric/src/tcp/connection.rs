//! Turns a socket into an authenticated connection, with or without TLS, from either end.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio_rustls::rustls::ConnectionCommon;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::{client, server};

use super::handshake::{Credentials, Failure, Role, Welcome};
use super::mac::{Signer, Verifier};
use super::names;
use super::stream::Stream;
use crate::pool_file::PoolFile;
use crate::tls::{TlsAcceptor, TlsConnector, TlsError, TlsFiles};

/// For each stage of connecting.
const STAGE_LIMIT: Duration = Duration::from_secs(1);

/// One end of a connection whose handshake is done.
pub struct Connection {
    pub stream: Box<dyn Stream>,
    /// For every frame that is sent.
    pub signer: Signer,
    /// For every frame that is received.
    pub verifier: Verifier,
}

/// A server's way to the boxes of one pool.
pub(super) struct Connector {
    credentials: Credentials,
    tls: Option<TlsConnector>,
}

impl Connector {
    pub fn new(pool: &PoolFile) -> Result<Connector, TlsError> {
        let tls = pool.tls.as_ref().map(TlsFiles::connector).transpose()?;
        names::learn(&Vec::from_iter(pool.boxes.iter().chain(&pool.witnesses).map(|it| it.address.as_str())));
        Ok(Connector { credentials: Credentials::new(pool), tls })
    }

    pub async fn connect(&self, address: &str) -> Result<(Connection, Welcome), Failure> {
        self.connect_to(address, address).await
    }

    /// Whoever answers at `address` must go by `name`.
    pub async fn connect_to(&self, address: &str, name: &str) -> Result<(Connection, Welcome), Failure> {
        let outcome = self.connect_as(&self.credentials, address, name).await;
        if let Err(Failure::Rejected(_)) = outcome
            && let Some(former) = self.credentials.former()
        {
            return Box::pin(self.connect_as(&former, address, name)).await;
        }
        outcome
    }

    async fn connect_as(
        &self,
        credentials: &Credentials,
        address: &str,
        name: &str,
    ) -> Result<(Connection, Welcome), Failure> {
        let found = names::resolve(address, STAGE_LIMIT).await?;
        let mut socket = in_time(async { Ok(names::dial(&found).await?) }).await?;
        // While a box on this machine is down, the kernel may pick its port for our end, and so connect the
        // socket to itself.
        if socket.local_addr()? == socket.peer_addr()? {
            socket.set_zero_linger()?;
            return Err(io::Error::from(io::ErrorKind::ConnectionRefused).into());
        }
        tune_for_latency(&socket)?;
        let mut handshake = in_time(credentials.exchange_hellos(&mut socket, Role::Server)).await?;
        let mut stream: Box<dyn Stream> = match &self.tls {
            None => Box::new(socket),
            Some(tls) => {
                let stream = in_time(Box::pin(start_tls(tls, address, socket))).await?;
                handshake.bind_to_tls(exported_key(stream.get_ref().1)?);
                Box::new(stream)
            }
        };
        let (welcome, signer, verifier) = in_time(handshake.finish_as_server(&mut *stream, name)).await?;
        Ok((Connection { stream, signer, verifier }, welcome))
    }
}

pub(super) async fn in_time<T>(stage: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let late = |_| io::Error::other(format!("no answer within {STAGE_LIMIT:?}"));
    tokio::time::timeout(STAGE_LIMIT, stage).await.map_err(late)?
}

async fn start_tls(
    tls: &TlsConnector,
    address: &str,
    socket: TcpStream,
) -> Result<client::TlsStream<TcpStream>, Failure> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host.trim_matches(['[', ']']));
    let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    tls.connect(name, socket).await.map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => Failure::Rejected(format!("{error}; check the TLS files")),
        _ => error.into(),
    })
}

/// A box's side of the handshake.
pub struct Acceptor {
    credentials: Credentials,
    tls: Option<TlsAcceptor>,
}

impl Acceptor {
    pub fn new(pool: &PoolFile) -> Result<Acceptor, TlsError> {
        let tls = pool.tls.as_ref().map(TlsFiles::acceptor).transpose()?;
        Ok(Acceptor { credentials: Credentials::new(pool), tls })
    }

    /// Succeeds only for a peer that knows the secret, and that dialled an address for which `answers_to`
    /// is true. The caller sets the time limit.
    pub async fn accept(
        &self,
        mut socket: TcpStream,
        welcome: Welcome,
        answers_to: impl FnOnce(&str) -> bool,
    ) -> io::Result<Accepted> {
        tune_for_latency(&socket)?;
        let hellos = self.credentials.exchange_hellos(&mut socket, Role::Box).await;
        let mut handshake = hellos.map_err(io::Error::other)?;
        let mut socket = AcceptedSocket::new(socket, self.tls.as_ref()).await?;
        if let AcceptedSocket::Tls(stream) = &socket {
            handshake.bind_to_tls(exported_key(stream.get_ref().1)?);
        }
        let finished = handshake.finish_as_box(socket.stream(), welcome, answers_to).await;
        let (signer, verifier) = finished.map_err(io::Error::other)?;
        Ok(Accepted { socket, signer, verifier })
    }
}

/// A listener's end of a connection. It can be sent from the thread that greets strangers to one that serves.
pub enum AcceptedSocket<S = TcpStream> {
    Plain(S),
    Tls(Box<server::TlsStream<S>>),
}

impl<S: Stream + AsFd + From<TcpStream> + 'static> AcceptedSocket<S> {
    /// Makes the TLS handshake, if there is to be one.
    pub async fn new(socket: S, tls: Option<&TlsAcceptor>) -> io::Result<AcceptedSocket<S>> {
        Ok(match tls {
            None => AcceptedSocket::Plain(socket),
            Some(tls) => AcceptedSocket::Tls(Box::new(Box::pin(tls.accept(socket)).await?)),
        })
    }

    pub fn stream(&mut self) -> &mut dyn Stream {
        match self {
            AcceptedSocket::Plain(socket) => socket,
            AcceptedSocket::Tls(stream) => stream,
        }
    }

    /// What lies below TLS.
    pub fn socket(&mut self) -> &mut S {
        match self {
            AcceptedSocket::Plain(socket) => socket,
            AcceptedSocket::Tls(stream) => stream.get_mut().0,
        }
    }

    /// Moves the socket to the calling thread's event loop.
    pub fn attach(mut self) -> io::Result<AcceptedSocket<S>> {
        // A TLS stream cannot be taken apart and put together again, so a duplicate of its socket replaces the original.
        let socket = self.socket();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?.into();
        Ok(self)
    }

    pub fn into_stream(self) -> Box<dyn Stream> {
        match self {
            AcceptedSocket::Plain(socket) => Box::new(socket),
            AcceptedSocket::Tls(stream) => stream,
        }
    }
}

/// A connection that a box has let in, on its way to the thread that will serve it.
pub struct Accepted {
    socket: AcceptedSocket,
    signer: Signer,
    verifier: Verifier,
}

impl Accepted {
    /// Moves the socket to the calling thread's event loop.
    pub fn attach(self) -> io::Result<Connection> {
        Ok(Connection {
            stream: self.socket.attach()?.into_stream(),
            signer: self.signer,
            verifier: self.verifier,
        })
    }
}

/// For a socket that carries small messages which somebody waits for.
pub fn tune_for_latency(socket: &TcpStream) -> io::Result<()> {
    // BBR paces its packets with timers, which holds up small frames and costs up to a tenth of the throughput.
    if sockopt::tcp_congestion(socket).is_ok_and(|name| name == "bbr") {
        let _ = sockopt::set_tcp_congestion(socket, "cubic")
            .or_else(|_| sockopt::set_tcp_congestion(socket, "reno"));
    }
    socket.set_nodelay(true)
}

fn exported_key<Side>(session: &ConnectionCommon<Side>) -> io::Result<[u8; 32]> {
    session.export_keying_material([0; 32], b"EXPORTER-ppool", None).map_err(io::Error::other)
}
