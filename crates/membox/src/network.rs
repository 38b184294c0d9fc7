//! One thread accepts connections, and gives each to the worker thread that has the fewest.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::rc::Rc;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use fabric::tcp::{Acceptor, Inbox, Stream};
use fabric::wire;
use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};
use tokio::io::AsyncWriteExt;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::Config;
use crate::memory::Memory;
use crate::vigil::Vigil;

/// All servers reconnect at once when a box restarts.
const BACKLOG: i32 = 4096;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(2);
/// A worker gives up a handshake when this many newer ones have begun. So strangers can neither use up
/// the box's descriptors nor, by holding places, keep servers out.
const HANDSHAKES_MAX: usize = 1024;
const LINGER: Duration = Duration::from_secs(1);
const KEEPALIVE: Duration = Duration::from_secs(10);
/// A frame of writes takes two syncs however much it carries, so a disk asks for few and large frames.
const WINDOW_ON_DISK: u16 = 2;
const WINDOW_IN_MEMORY: u16 = 256;
/// Replies go out once there are this many bytes of them, even if more requests are at hand.
const SEND_BYTES: usize = 128 << 10;
const SPARE_BUFFERS_MAX: usize = 4;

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

/// The box's threads. Dropping it stops them.
pub struct Network {
    stop: Option<oneshot::Sender<()>>,
    threads: Vec<JoinHandle<()>>,
}

/// Each of a worker's connections holds a clone, so the reference count tells how many there are.
type Load = Arc<()>;

struct Door {
    sockets: mpsc::Sender<(TcpStream, Load)>,
    load: Load,
}

impl Network {
    pub fn start(
        listener: TcpListener,
        acceptor: Acceptor,
        memory: Arc<Memory>,
        config: &Config,
    ) -> io::Result<Network> {
        let acceptor = Arc::new(acceptor);
        let (stop, stopped) = oneshot::channel();
        let mut network = Network { stop: Some(stop), threads: Vec::new() };
        let window = if memory.is_on_disk() { WINDOW_ON_DISK } else { WINDOW_IN_MEMORY };
        let mut doors = Vec::new();
        for index in 0..config.threads.max(1) {
            let (sockets, arrivals) = mpsc::channel(HANDSHAKES_MAX);
            doors.push(Door { sockets, load: Load::default() });
            let worker = Worker {
                acceptor: acceptor.clone(),
                memory: memory.clone(),
                window,
                spare: RefCell::default(),
                vigil: Vigil::new(config.busy_poll && config.pin_from.is_none()),
            };
            let core = config.pin_from.map(|first| first + index);
            network.spawn(format!("box-{index}"), async move || {
                core.into_iter().for_each(|core| fabric::tcp::pin_thread(core, 8 << 20));
                Rc::new(worker).run(arrivals).await
            })?;
        }
        network.spawn("box-accept".into(), async move || {
            tokio::select! {
                () = accept(listener, doors) => {}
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
        // The accepting thread takes the doors with it, which ends the workers.
        self.stop = None;
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

async fn accept(listener: TcpListener, doors: Vec<Door>) {
    let listener = tokio::net::TcpListener::from_std(listener).expect("a listener can be polled");
    loop {
        match listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
            Ok(socket) => {
                let door = doors.iter().min_by_key(|door| Arc::strong_count(&door.load)).expect("a worker");
                let _ = door.sockets.try_send((socket, door.load.clone()));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; check the limit on open files");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

struct Worker {
    acceptor: Arc<Acceptor>,
    memory: Arc<Memory>,
    window: u16,
    /// Buffers for replies. A connection has one only while it is being answered.
    spare: RefCell<Vec<Vec<u8>>>,
    vigil: Vigil,
}

impl Worker {
    async fn run(self: Rc<Self>, mut arrivals: mpsc::Receiver<(TcpStream, Load)>) {
        let mut handshakes = VecDeque::new();
        while let Some((socket, load)) = arrivals.recv().await {
            let (place, displaced) = oneshot::channel::<()>();
            handshakes.truncate(HANDSHAKES_MAX - 1);
            handshakes.push_front(place);
            let worker = self.clone();
            tokio::task::spawn_local(async move {
                let (_load, peer) = (load, socket.peer_addr().ok());
                let connection = async { worker.serve(worker.greet(socket, displaced).await?).await };
                let Err(error) = connection.await;
                tracing::debug!(?peer, %error, "a connection ended");
            });
        }
    }

    async fn greet(
        &self,
        socket: TcpStream,
        displaced: oneshot::Receiver<()>,
    ) -> io::Result<Box<dyn Stream>> {
        let socket = tokio::net::TcpStream::from_std(socket)?;
        let handshake = self.acceptor.accept(socket, self.memory.greeting, self.window);
        tokio::select! {
            stream = timeout(HANDSHAKE_LIMIT, handshake) => stream?,
            _ = displaced => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    /// Nothing more is read until the replies are sent, so a peer that does not read only stalls itself.
    async fn serve(&self, mut stream: Box<dyn Stream>) -> io::Result<Infallible> {
        let mut inbox = Inbox::default();
        loop {
            let frames = poll_fn(|context| inbox.poll_receive(&mut *stream, context)).await?;
            let mut out = self.spare.borrow_mut().pop().unwrap_or_default();
            for frame in frames {
                if let Err(refusal) = self.memory.serve(&frame, &mut out).await {
                    out.extend(wire::refusal_frame(refusal));
                    let _ = timeout(LINGER, close(&mut stream, &mut out)).await;
                    return Err(io::Error::other(refusal));
                }
                // On a disk the next frame may have to wait, and this one's reply should not.
                if out.len() >= SEND_BYTES || self.memory.is_on_disk() {
                    send(&mut stream, &mut out).await?;
                }
            }
            send(&mut stream, &mut out).await?;
            self.vigil.note_reply();
            let mut spare = self.spare.borrow_mut();
            spare.truncate(SPARE_BUFFERS_MAX - 1);
            spare.push(out);
        }
    }
}

async fn send(stream: &mut Box<dyn Stream>, out: &mut Vec<u8>) -> io::Result<()> {
    stream.write_all(out).await?;
    out.clear();
    stream.flush().await
}

/// Closing with requests unread would reset the connection, and the peer might never learn why it ended.
async fn close(stream: &mut Box<dyn Stream>, out: &mut Vec<u8>) -> io::Result<u64> {
    send(stream, out).await?;
    stream.shutdown().await?;
    tokio::io::copy(stream, &mut tokio::io::sink()).await
}
