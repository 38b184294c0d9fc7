//! A thread that serves the frames of authenticated connections.

use std::cell::RefCell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fabric::tcp::{Accepted, Connection, Inbox, Stream};
use fabric::wire;
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::busy_poll::BusyPoll;
use crate::lateness;
use crate::memory::Memory;

/// How long a refused connection is kept open, so that the server can read why.
const LINGER: Duration = Duration::from_secs(1);
/// Replies go out once there are this many bytes of them, even if more requests are at hand.
const SEND_BYTES: usize = 128 << 10;
const SPARE_BUFFERS_MAX: usize = 4;

/// Each of a worker's connections holds a clone, so the reference count tells how many there are.
pub type Load = Arc<()>;

/// A connection that has finished its handshake.
pub struct Arrival {
    pub accepted: Accepted,
    pub peer: SocketAddr,
    pub load: Load,
}

pub struct Worker {
    memory: Arc<Memory>,
    /// Buffers for replies. A connection has one only while it is being answered.
    spare: RefCell<Vec<Vec<u8>>>,
    busy_poll: BusyPoll,
}

impl Worker {
    pub fn new(memory: Arc<Memory>, busy_poll: BusyPoll) -> Worker {
        Worker { memory, spare: RefCell::default(), busy_poll }
    }

    /// Returns when the sender of `arrivals` is dropped.
    pub async fn run(self: Rc<Self>, mut arrivals: mpsc::UnboundedReceiver<Arrival>) {
        while let Some(Arrival { accepted, peer, load }) = arrivals.recv().await {
            let worker = self.clone();
            tokio::task::spawn_local(async move {
                let Err(error) = worker.serve(accepted).await;
                tracing::debug!(%peer, %error, "a connection ended");
                drop(load);
            });
        }
    }

    /// Nothing more is read until the replies are sent, so a peer that does not read only stalls itself.
    async fn serve(&self, accepted: Accepted) -> io::Result<Infallible> {
        let Connection { stream, mut signer, mut verifier } = accepted.attach()?;
        let mut stream = lateness::if_asked(stream);
        let mut inbox = Inbox::default();
        loop {
            let frames = poll_fn(|context| inbox.poll_receive(&mut *stream, context)).await?;
            let mut out = self.spare.borrow_mut().pop().unwrap_or_default();
            for signed in frames {
                let frame = verifier.verify(signed)?;
                let reply_start = out.len();
                if let Err(refusal) = self.memory.serve(&frame, &mut out).await {
                    out.extend(wire::refusal_frame(refusal));
                    signer.sign(&mut out, reply_start);
                    let _ = timeout(LINGER, close(&mut stream, &mut out)).await;
                    return Err(io::Error::other(refusal));
                }
                signer.sign(&mut out, reply_start);
                // On a disk the next frame may have to wait, and this one's reply should not.
                if out.len() >= SEND_BYTES || self.memory.is_on_disk() {
                    send(&mut stream, &mut out).await?;
                }
            }
            send(&mut stream, &mut out).await?;
            self.busy_poll.note_reply();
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
