//! Where a connection waits until it has given the password.
//!
//! Until then it is a **stranger**. All strangers share one thread, which serves no client. So their TLS
//! handshakes, their chatter and their guesses cost the threads that serve nothing at all.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fabric::tcp::{AcceptedSocket, Stream};
use fabric::tls::TlsAcceptor;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::Instant;

use crate::commands::local::{self, Credentials};
use crate::execute::pipeline::OVERLOADED;
use crate::listen::socket::Socket;
use crate::resp::reply::{Protocol, Reply};
use crate::resp::request::{Parsed, Parser};
use crate::resp::words::lowercase;
use crate::shared::{Seat, Shared};
use crate::users::{DEFAULT, UNREADABLE};

/// How long a stranger may take over its TLS handshake and the password.
pub const STRANGER_TIME_MAX: Duration = Duration::from_secs(10);
/// All that is ever read from a stranger.
pub const STRANGER_BYTES_MAX: usize = 8 << 10;
/// A stranger is closed once this many of its commands have been refused.
const REFUSALS_MAX: usize = 32;
/// How long a client waits for a seat, and how often it looks.
const SEAT_WAIT_MAX: Duration = Duration::from_millis(500);
const SEAT_PAUSE: Duration = Duration::from_millis(50);
/// The most memory that a stranger can make the gateway hold, without TLS and with it.
const PLAIN_PLACE_BYTES: usize = 2 * STRANGER_BYTES_MAX;
const TLS_PLACE_BYTES: usize = 64 << 10;

pub struct Lobby {
    shared: Arc<Shared>,
    tls: Option<TlsAcceptor>,
    spare_places_max: usize,
    /// Of a call to the pool.
    timeout: Duration,
}

/// A connection that may go on to a thread that serves.
pub struct Admitted {
    pub socket: AcceptedSocket<Socket>,
    /// What has been read but not answered. It begins with the command that gave the password.
    pub unanswered: Vec<u8>,
    /// When the connection began to wait for the gateway, and no longer the gateway for it.
    pub waiting_since: Instant,
    pub seat: Seat,
}

enum Verdict {
    Admit,
    Refuse(Reply),
    Close(Reply),
}

impl Lobby {
    /// Strangers in spare places may hold a quarter as much as `memory_bytes`.
    pub fn new(
        shared: Arc<Shared>,
        tls: Option<TlsAcceptor>,
        memory_bytes: usize,
        timeout: Duration,
    ) -> Lobby {
        let place_bytes = if tls.is_some() { TLS_PLACE_BYTES } else { PLAIN_PLACE_BYTES };
        Lobby { shared, tls, timeout, spare_places_max: memory_bytes / 4 / place_bytes }
    }

    /// The places of absent clients. After a restart all of those come back at once, and each is a stranger first.
    pub fn spare_places(&self) -> usize {
        let absent = self.shared.clients_max.saturating_sub(self.shared.meters.clients.get() as usize);
        absent.min(self.spare_places_max)
    }

    /// Ends with an error for all but a client. The caller sets the time limit.
    pub async fn receive(&self, socket: Socket, peer: SocketAddr) -> io::Result<Admitted> {
        let mut socket = AcceptedSocket::new(socket, self.tls.as_ref()).await?;
        let (mut unanswered, waiting_since) = match self.shared.users.passwords {
            Some(_) => self.await_password(socket.stream(), peer).await?,
            None => (Vec::new(), Instant::now()),
        };
        if !self.shared.door.pass(socket.stream(), &mut unanswered, self.timeout).await? {
            send(socket.stream(), &OVERLOADED).await?;
            return Err(io::Error::other("it left while the threads were overloaded"));
        }
        let Some(seat) = self.await_seat().await else {
            send(socket.stream(), &Reply::fixed_error("ERR max number of clients reached")).await?;
            return Err(io::Error::other("there are too many clients"));
        };
        Ok(Admitted { socket, unanswered, waiting_since, seat })
    }

    /// Its client may be the one that has just left a seat, which that seat's thread sees only at its next tick.
    async fn await_seat(&self) -> Option<Seat> {
        let until = Instant::now() + SEAT_WAIT_MAX;
        loop {
            let seat = Seat::take(&self.shared);
            if seat.is_some() || Instant::now() >= until {
                return seat;
            }
            tokio::time::sleep(SEAT_PAUSE).await;
        }
    }

    /// Refuses commands until one has the password. Returns the bytes from that command on, and when they were read.
    async fn await_password(
        &self,
        stream: &mut dyn Stream,
        peer: SocketAddr,
    ) -> io::Result<(Vec<u8>, Instant)> {
        let mut received = Vec::new();
        let mut received_at = Instant::now();
        let mut parser = Parser::default();
        let mut parsed_bytes = 0;
        let mut answered_bytes = 0;
        for _ in 0..REFUSALS_MAX {
            let verdict = loop {
                let mut rest = &received[parsed_bytes..];
                let parsed = parser.next(&mut rest, false);
                parsed_bytes = received.len() - rest.len();
                match parsed {
                    Ok(None) => {
                        read_more(stream, &mut received).await?;
                        received_at = Instant::now();
                    }
                    Ok(Some(Parsed::Words(words))) => break self.judge(&words, peer).await,
                    Ok(Some(Parsed::TooLarge(_))) => {
                        break Verdict::Close(local::NO_AUTH);
                    }
                    Err(malformed) => break Verdict::Close(malformed.into()),
                }
            };
            match verdict {
                Verdict::Admit => return Ok((received.split_off(answered_bytes), received_at)),
                Verdict::Refuse(reply) => send(stream, &reply).await?,
                Verdict::Close(reply) => {
                    send(stream, &reply).await?;
                    break;
                }
            }
            answered_bytes = parsed_bytes;
        }
        Err(io::Error::other("it gave no password"))
    }

    async fn judge(&self, words: &[Bytes], peer: SocketAddr) -> Verdict {
        let offered = match &lowercase(&words[0])[..] {
            b"auth" => Credentials::of_auth(words),
            b"hello" => Credentials::of_hello(words),
            b"quit" => return Verdict::Close(Reply::OK),
            b"reset" => Err(Reply::Status("RESET")),
            b"exec" => Err(local::NO_AUTH.of_exec()),
            // A web page can make a browser post to this port, with commands in the body.
            b"post" | b"host:" => return Verdict::Close(local::NO_AUTH),
            _ => Err(local::NO_AUTH),
        };
        let credentials = match offered {
            Ok(credentials) => credentials,
            Err(reply) => return Verdict::Refuse(reply),
        };
        let Shared { users, guesses, .. } = &*self.shared;
        if credentials.user != DEFAULT
            && tokio::time::timeout(self.timeout, users.roll.read_anew()).await.is_err()
        {
            // It may be redis-py, which names itself only after its login. Celery's worker outlasts no other error of that.
            return match self.shared.cluster {
                None => Verdict::Close(UNREADABLE.as_loading()),
                Some(_) => Verdict::Refuse(UNREADABLE),
            };
        } else if guesses.check(peer.ip(), || credentials.are_right(users)).await {
            return Verdict::Admit;
        }
        users.denials.add_wrong_password(credentials.user, format!("addr={peer}"));
        Verdict::Refuse(local::WRONG_PASSWORD)
    }
}

async fn read_more(stream: &mut dyn Stream, received: &mut Vec<u8>) -> io::Result<()> {
    let room_bytes = STRANGER_BYTES_MAX - received.len();
    received.reserve(room_bytes.min(1024));
    match stream.take(room_bytes as u64).read_buf(received).await? {
        0 => Err(io::Error::other("it left, or sent too much, before the password")),
        _ => Ok(()),
    }
}

async fn send(stream: &mut dyn Stream, reply: &Reply) -> io::Result<()> {
    let mut bytes = Vec::new();
    reply.encode(Protocol::Resp2, &mut bytes);
    stream.write_all(&bytes).await?;
    stream.flush().await
}
