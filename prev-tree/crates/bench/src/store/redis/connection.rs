//! One pipelined connection, which dials again when it breaks.
//!
//! The generator shares the machine with what it measures, and a thread may have a thousand connections.
//! So a call costs one write and one read at most, sets no timer, and uses the thread's one read buffer.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{Interval, MissedTickBehavior, interval, sleep, timeout};

use super::wire::{Reply, encode, parse};
use crate::store::{Failure, TIMEOUT};

const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
const READ_BYTES: usize = 256 << 10;
/// How often a connection looks whether its callers have waited for `TIMEOUT`.
const CHECK_SILENCE_EVERY: Duration = Duration::from_secs(1);

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

/// A command that follows each batch of writes. They count as done only once it is satisfied.
#[derive(Clone, Copy, PartialEq)]
pub enum Wait {
    /// One replica has them in memory.
    Replica,
    /// The primary and one replica have synced them: two of three, as in a pool.
    Synced,
}

impl Wait {
    fn command(self) -> &'static [u8] {
        match self {
            Wait::Replica => b"*3\r\n$4\r\nWAIT\r\n$1\r\n1\r\n$1\r\n0\r\n",
            // A replica that is asked before it has synced speaks up only a second later, so ask every
            // millisecond.
            Wait::Synced => b"WAITAOF 1 1 1\r\n",
        }
    }

    fn is_satisfied(reply: &Reply) -> io::Result<bool> {
        match reply {
            Reply::Integer(copies) => Ok(*copies > 0),
            Reply::Array(copies) => Ok(matches!(copies[..], [Reply::Integer(1..), Reply::Integer(1..)])),
            _ => Err(io::Error::other("the wait for a replica was refused")),
        }
    }
}

/// Where a connection goes, and how it behaves.
#[derive(Clone)]
pub struct Peer {
    /// After a failure it dials the next of these, as a client behind a load balancer would.
    pub addresses: Rc<[String]>,
    pub wait: Option<Wait>,
    /// Begin with `READONLY`, which lets a cluster's replicas answer reads.
    pub readonly: bool,
}

/// What the callers share with the task that owns the socket.
#[derive(Default)]
pub struct Connection {
    unsent: RefCell<Vec<u8>>,
    /// Who waits for each reply, in order. To drop one is to answer [`Failure::Disconnected`].
    callers: RefCell<VecDeque<oneshot::Sender<Reply>>>,
    task: Cell<Option<Waker>>,
    /// From a failure until the next dial that succeeds. Calls are refused at once meanwhile.
    is_down: Cell<bool>,
}

impl Connection {
    /// Fails if the peer does not answer now.
    pub async fn open(peer: Peer) -> Result<Rc<Connection>> {
        let address = &peer.addresses[0];
        let socket = dial(address, peer.readonly).await.with_context(|| format!("cannot use {address}"))?;
        Ok(Connection::start(peer, Some(socket)))
    }

    /// Dials in the background. Calls wait for the first attempt.
    pub fn open_soon(peer: Peer) -> Rc<Connection> {
        Connection::start(peer, None)
    }

    fn start(peer: Peer, mut socket: Option<TcpStream>) -> Rc<Connection> {
        let connection = Rc::<Connection>::default();
        let this = connection.clone();
        fabric::tcp::spawn(Box::pin(async move {
            for address in peer.addresses.iter().cycle() {
                if socket.is_none() {
                    socket = dial(address, peer.readonly).await.ok();
                }
                if let Some(socket) = socket.take() {
                    this.is_down.set(false);
                    let mut driver = Driver::new(&this, socket, peer.wait);
                    let _ = poll_fn(|context| driver.poll(context)).await;
                }
                this.is_down.set(true);
                this.unsent.take();
                this.callers.take();
                sleep(RECONNECT_PAUSE).await;
            }
        }));
        connection
    }

    pub fn is_down(&self) -> bool {
        self.is_down.get()
    }

    pub fn waiting_calls(&self) -> usize {
        self.callers.borrow().len()
    }

    pub fn has_unsent_calls(&self) -> bool {
        !self.unsent.borrow().is_empty()
    }

    /// Queues the command at once, and not only when the future is first polled.
    pub fn call(&self, words: &[&[u8]]) -> impl Future<Output = Result<Reply, Failure>> + use<> {
        let reply = (!self.is_down()).then(|| {
            let (caller, reply) = oneshot::channel();
            encode(&mut self.unsent.borrow_mut(), words);
            self.callers.borrow_mut().push_back(caller);
            self.task.take().into_iter().for_each(Waker::wake);
            reply
        });
        async { reply.ok_or(Failure::Unreachable)?.await.map_err(|_| Failure::Disconnected) }
    }

    fn deliver(&self, reply: Reply) -> io::Result<()> {
        let caller = self.callers.borrow_mut().pop_front();
        let _ = caller.ok_or_else(|| io::Error::other("a reply came that nobody asked for"))?.send(reply);
        Ok(())
    }
}

async fn dial(address: &str, readonly: bool) -> Result<TcpStream> {
    let dial = async {
        let mut socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        if let Ok(password) = std::env::var("REDISCLI_AUTH") {
            expect_ok(&mut socket, &[b"AUTH", password.as_bytes()]).await?;
        }
        // It never sends a command again. Redis does not know this one, and needs it not.
        call(&mut socket, &[b"CLIENT", b"PATIENT", b"ON"]).await?;
        expect_ok(&mut socket, &[if readonly { b"READONLY" } else { b"PING" }]).await?;
        Ok(socket)
    };
    timeout(TIMEOUT, dial).await?
}

async fn expect_ok(socket: &mut TcpStream, words: &[&[u8]]) -> Result<()> {
    let reply = call(socket, words).await?;
    ensure!(reply == Reply::Ok, "it answered {reply:?}; a password goes in REDISCLI_AUTH");
    Ok(())
}

async fn call(socket: &mut TcpStream, words: &[&[u8]]) -> Result<Reply> {
    let mut bytes = Vec::new();
    encode(&mut bytes, words);
    socket.write_all(&bytes).await?;
    bytes.clear();
    loop {
        ensure!(socket.read_buf(&mut bytes).await? > 0, "it closed the connection");
        if let Some((reply, _)) = parse(&bytes)? {
            return Ok(reply);
        }
    }
}

/// Moves a connection's bytes until its socket fails.
struct Driver<'a> {
    connection: &'a Connection,
    socket: TcpStream,
    /// The batch that is being written, and how much of it has been.
    sending: Vec<u8>,
    sent_bytes: usize,
    /// The start of a reply whose end has not come.
    partial: Vec<u8>,
    wait: Option<Wait>,
    /// With a `wait`, one batch is in flight at a time: how many calls it has, and their replies so far.
    batch_calls: usize,
    held: Vec<Reply>,
    checks: Interval,
    /// For how long callers have waited and none was answered, by the count of `checks`.
    silence: Duration,
}

impl Driver<'_> {
    fn new(connection: &Connection, socket: TcpStream, wait: Option<Wait>) -> Driver<'_> {
        let mut checks = interval(CHECK_SILENCE_EVERY);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (sending, sent_bytes, partial, batch_calls, held, silence) = Default::default();
        Driver { connection, socket, sending, sent_bytes, partial, wait, batch_calls, held, checks, silence }
    }

    fn poll(&mut self, context: &mut Context) -> Poll<io::Result<Infallible>> {
        self.connection.task.set(Some(context.waker().clone()));
        // A drained socket costs no system call.
        while READ_BUFFER.with_borrow_mut(|buffer| self.poll_receive(buffer, context))?.is_ready() {}
        while self.poll_send(context)?.is_ready() {}
        while self.checks.poll_tick(context).is_ready() {
            let is_awaited = self.connection.waiting_calls() > 0;
            self.silence = if is_awaited { self.silence + CHECK_SILENCE_EVERY } else { Duration::ZERO };
            if self.silence > TIMEOUT {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
        }
        Poll::Pending
    }

    fn poll_send(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if self.sent_bytes == self.sending.len() {
            if self.batch_calls > 0 || !self.connection.has_unsent_calls() {
                return Poll::Pending;
            }
            self.sending.clear();
            self.sent_bytes = 0;
            std::mem::swap(&mut self.sending, &mut self.connection.unsent.borrow_mut());
            if let Some(wait) = self.wait {
                self.batch_calls = self.connection.waiting_calls();
                self.sending.extend_from_slice(wait.command());
            }
        }
        let socket = Pin::new(&mut self.socket);
        self.sent_bytes += ready!(socket.poll_write(context, &self.sending[self.sent_bytes..]))?;
        Poll::Ready(Ok(()))
    }

    fn poll_receive(&mut self, buffer: &mut [u8], context: &mut Context) -> Poll<io::Result<()>> {
        let mut buffer = ReadBuf::new(buffer);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
        let mut input = buffer.filled();
        if input.is_empty() {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        fabric::tcp::expect_more();
        let mut joined = std::mem::take(&mut self.partial);
        if !joined.is_empty() {
            joined.extend_from_slice(input);
            input = &joined;
        }
        while let Some((reply, rest)) = parse(input)? {
            self.take(reply)?;
            input = rest;
        }
        let is_untouched = std::ptr::eq(input, &joined[..]);
        self.partial = if is_untouched { joined } else { input.to_vec() };
        Poll::Ready(Ok(()))
    }

    fn take(&mut self, reply: Reply) -> io::Result<()> {
        let Some(wait) = self.wait else {
            self.silence = Duration::ZERO;
            return self.connection.deliver(reply);
        };
        if self.held.len() < self.batch_calls {
            self.held.push(reply);
        } else if Wait::is_satisfied(&reply)? {
            self.silence = Duration::ZERO;
            self.batch_calls = 0;
            self.held.drain(..).try_for_each(|reply| self.connection.deliver(reply))?;
        } else {
            self.sending.extend_from_slice(wait.command());
        }
        Ok(())
    }
}
