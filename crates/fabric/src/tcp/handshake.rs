//! How a connection begins: each side proves that it knows the pool's secret, without sending it.
//!
//! ```text
//! both    hello: "PPOOLBOX" | version u16 | tls u8 | pool id [16] | nonce [16]    the same in every version
//! both    the TLS handshake, if the pool uses TLS
//! server  HMAC-SHA256(secret, "server" | transcript)
//! box     boot id u64 | region bytes u64 | scratch bytes u64 | lease slots u32 | window u16
//!         HMAC-SHA256(secret, "box" | transcript | the line above)           all zeros: wrong secret
//! ```
//!
//! The transcript is the server's hello, the box's hello, and a key exported from the TLS session, so a
//! proof is good for one connection only. Without TLS, the frames that follow are open to whoever is on
//! the path. The window is how many frames a server should leave unanswered before it holds verbs back.

use std::io;

use bytes::{Buf, BufMut};
use ring::hmac;
use rustix::net::sockopt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::ConnectionCommon;
use tokio_rustls::rustls::pki_types::ServerName;

use super::Stream;
use crate::tls::{TlsAcceptor, TlsConnector, TlsError, TlsFiles};
use crate::{BootId, Greeting, PoolFile, wire};

const MAGIC: &[u8; 8] = b"PPOOLBOX";
const HELLO_BYTES: usize = 43;
const GREETING_BYTES: usize = 30;
const PROOF_BYTES: usize = 32;

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{0}")]
    Rejected(String),
}

fn require(condition: bool, reason: impl Into<String>) -> Result<(), Failure> {
    if condition { Ok(()) } else { Err(Failure::Rejected(reason.into())) }
}

struct Identity {
    pool: [u8; 16],
    key: hmac::Key,
    tls: bool,
}

impl Identity {
    fn new(pool: &PoolFile) -> Identity {
        let key = hmac::Key::new(hmac::HMAC_SHA256, pool.secret.as_bytes());
        Identity { pool: pool.id_digest(), key, tls: pool.tls.is_some() }
    }

    /// Returns our hello and the peer's.
    async fn exchange_hellos(&self, socket: &mut TcpStream) -> Result<(Vec<u8>, Vec<u8>), Failure> {
        socket.set_nodelay(true)?;
        // BBR paces its packets with timers, which holds up small frames and costs up to a tenth of the throughput.
        if sockopt::tcp_congestion(&*socket).is_ok_and(|name| name == "bbr") {
            let _ = ["cubic", "reno"].iter().find(|name| sockopt::set_tcp_congestion(&*socket, name).is_ok());
        }
        let (version, nonce) = (wire::VERSION.to_le_bytes(), rand::random::<[u8; 16]>());
        let ours = [&MAGIC[..], &version, &[self.tls.into()], &self.pool, &nonce].concat();
        socket.write_all(&ours).await?;
        let mut theirs = vec![0; HELLO_BYTES];
        socket.read_exact(&mut theirs).await?;

        require(theirs.starts_with(MAGIC), "it speaks another protocol; check the address")?;
        let mut fields = &theirs[MAGIC.len()..];
        let (version, tls) = (fields.get_u16_le(), fields.get_u8() != 0);
        require(
            version == wire::VERSION,
            format!("it speaks wire version {version}, not {}; run one release everywhere", wire::VERSION),
        )?;
        require(fields.starts_with(&self.pool), "it has another pool id; check the address and pool file")?;
        require(tls == self.tls, "only one end is set up for TLS; give both the same pool file")?;
        Ok((ours, theirs))
    }
}

fn session_key<Side>(session: &ConnectionCommon<Side>) -> io::Result<[u8; 32]> {
    session.export_keying_material([0; 32], b"EXPORTER-ppool", None).map_err(io::Error::other)
}

async fn send(stream: &mut Box<dyn Stream>, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

/// A server's side of the handshake.
pub(super) struct Connector {
    identity: Identity,
    tls: Option<TlsConnector>,
}

impl Connector {
    pub fn new(pool: &PoolFile) -> Result<Connector, TlsError> {
        let tls = pool.tls.as_ref().map(TlsFiles::connector).transpose()?;
        Ok(Connector { identity: Identity::new(pool), tls })
    }

    pub async fn connect(&self, address: &str) -> Result<(Box<dyn Stream>, Greeting, u16), Failure> {
        let mut socket = TcpStream::connect(address).await?;
        // While a box on this machine is down, the kernel may pick its port for our end.
        if socket.local_addr()? == socket.peer_addr()? {
            socket.set_zero_linger()?;
            return Err(io::Error::from(io::ErrorKind::ConnectionRefused).into());
        }
        let (ours, theirs) = self.identity.exchange_hellos(&mut socket).await?;
        let mut transcript = [ours, theirs].concat();
        let mut stream: Box<dyn Stream> = match &self.tls {
            None => Box::new(socket),
            Some(tls) => {
                let host =
                    address.rsplit_once(':').map_or(address, |(host, _)| host.trim_matches(['[', ']']));
                let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
                let stream =
                    Box::pin(tls.connect(name, socket)).await.map_err(|error| match error.kind() {
                        io::ErrorKind::InvalidData => {
                            Failure::Rejected(format!("{error}; check the TLS files"))
                        }
                        _ => error.into(),
                    })?;
                transcript.extend(session_key(stream.get_ref().1)?);
                Box::new(stream)
            }
        };

        let key = &self.identity.key;
        send(&mut stream, hmac::sign(key, &[b"server", &transcript[..]].concat()).as_ref()).await?;
        let mut answer = [0; GREETING_BYTES + PROOF_BYTES];
        stream.read_exact(&mut answer).await?;
        let (mut fields, proof) = answer.split_at(GREETING_BYTES);
        let proven = hmac::verify(key, &[b"box", &transcript[..], fields].concat(), proof).is_ok();
        require(proven, "it has another secret; give both ends the same pool file")?;
        let greeting = Greeting {
            boot: BootId(fields.get_u64_le()),
            region_bytes: fields.get_u64_le(),
            scratch_bytes: fields.get_u64_le(),
            lease_slots: fields.get_u32_le(),
        };
        Ok((stream, greeting, fields.get_u16_le()))
    }
}

/// A box's side of the handshake.
pub struct Acceptor {
    identity: Identity,
    tls: Option<TlsAcceptor>,
}

impl Acceptor {
    pub fn new(pool: &PoolFile) -> Result<Acceptor, TlsError> {
        let tls = pool.tls.as_ref().map(TlsFiles::acceptor).transpose()?;
        Ok(Acceptor { identity: Identity::new(pool), tls })
    }

    /// Succeeds only for a peer that knows the secret. The caller sets the time limit.
    pub async fn accept(
        &self,
        mut socket: TcpStream,
        greeting: Greeting,
        window: u16,
    ) -> io::Result<Box<dyn Stream>> {
        let (ours, theirs) = self.identity.exchange_hellos(&mut socket).await.map_err(io::Error::other)?;
        let mut transcript = [theirs, ours].concat();
        let mut stream: Box<dyn Stream> = match &self.tls {
            None => Box::new(socket),
            Some(tls) => {
                let stream = Box::pin(tls.accept(socket)).await?;
                transcript.extend(session_key(stream.get_ref().1)?);
                Box::new(stream)
            }
        };

        let key = &self.identity.key;
        let mut proof = [0; PROOF_BYTES];
        stream.read_exact(&mut proof).await?;
        if hmac::verify(key, &[b"server", &transcript[..]].concat(), &proof).is_err() {
            send(&mut stream, &[0; GREETING_BYTES + PROOF_BYTES]).await?;
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, "it has another secret"));
        }
        let mut answer = Vec::new();
        answer.put_u64_le(greeting.boot.0);
        answer.put_u64_le(greeting.region_bytes);
        answer.put_u64_le(greeting.scratch_bytes);
        answer.put_u32_le(greeting.lease_slots);
        answer.put_u16_le(window);
        answer.put_slice(hmac::sign(key, &[b"box", &transcript[..], &answer].concat()).as_ref());
        send(&mut stream, &answer).await?;
        Ok(stream)
    }
}
