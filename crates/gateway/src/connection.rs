//! One client's socket: reads requests, runs them, and writes their replies in as few writes as possible.

use std::io;
use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::commands::{Request, lowercase};
use crate::pipeline::Pipeline;
use crate::reply::Reply;
use crate::request::{Parsed, Parser};
use crate::session::Session;

const READ_BYTES: usize = 16 << 10;
/// An empty buffer that has grown beyond this gives its memory back.
const IDLE_BUFFER_BYTES_MAX: usize = 32 << 10;
/// Replies are sent once there are this many, or the pipeline is empty, or they have waited this long.
const WRITE_BYTES: usize = 128 << 10;
const WRITE_DELAY_MAX: Duration = Duration::from_millis(10);
const ROUNDS_PER_YIELD: usize = 128;
/// With this much unsent, no more commands run.
const OUTPUT_BYTES_MAX: usize = 4 << 20;
/// Reading goes on meanwhile, up to this much, as many clients send a whole pipeline before they read.
const INPUT_BYTES_MAX: usize = 64 << 20;
/// How long a client may leave its replies untaken.
const STALL_MAX: Duration = Duration::from_secs(60);
/// How long a connection may take for its TLS handshake, and then to give the password.
pub const GREETING_TIME_MAX: Duration = Duration::from_secs(10);

/// Bytes that are added at the back and used from the front.
#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    start: usize,
}

impl Buffer {
    fn unused(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    fn advance(&mut self, count: usize) {
        self.start += count;
        if self.start >= self.unused().len() {
            self.bytes.drain(..std::mem::take(&mut self.start));
        }
    }

    fn trim(&mut self) {
        if self.bytes.is_empty() && self.bytes.capacity() > IDLE_BUFFER_BYTES_MAX {
            self.bytes = Vec::new();
        }
    }
}

struct Output<W> {
    writer: W,
    buffer: Buffer,
    /// TLS keeps what the socket did not take, until it is flushed.
    unflushed: bool,
    written_at: Instant,
}

impl<W: AsyncWrite + Unpin> Output<W> {
    fn is_pending(&self) -> bool {
        self.unflushed || !self.buffer.unused().is_empty()
    }

    /// Makes some progress. Safe to cancel.
    async fn write(&mut self) -> io::Result<()> {
        if !self.buffer.unused().is_empty() {
            match self.writer.write(self.buffer.unused()).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => self.buffer.advance(count),
            }
            (self.unflushed, self.written_at) = (true, Instant::now());
        }
        if self.buffer.unused().is_empty() {
            self.writer.flush().await?;
            self.unflushed = false;
        }
        Ok(())
    }
}

struct Connection<R, W> {
    reader: R,
    input: Buffer,
    /// The client has sent its last byte, or one after which no other makes sense.
    input_ended: bool,
    parser: Parser,
    pipeline: Pipeline,
    session: Session,
    output: Output<W>,
    /// When the connection ends if it is not authenticated.
    greeting_deadline: Instant,
}

pub async fn serve(stream: impl AsyncRead + AsyncWrite, session: Session) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let now = Instant::now();
    let mut connection = Connection {
        reader,
        input: Buffer::default(),
        input_ended: false,
        parser: Parser::default(),
        pipeline: Pipeline::new(),
        session,
        output: Output { writer, buffer: Buffer::default(), unflushed: false, written_at: now },
        greeting_deadline: now + GREETING_TIME_MAX,
    };
    connection.run().await
}

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> Connection<R, W> {
    async fn run(&mut self) -> io::Result<()> {
        for round in 1usize.. {
            if self.session.quitting {
                break;
            }
            // Commands that need no pool never wait, and must not keep the thread for themselves.
            if round % ROUNDS_PER_YIELD == 0 {
                tokio::task::yield_now().await;
            }
            self.parse()?;
            if self.pipeline.is_empty() && self.input_ended {
                break;
            } else if self.pipeline.is_empty() || self.output.buffer.unused().len() > OUTPUT_BYTES_MAX {
                self.transfer().await?;
            } else {
                self.turn().await?;
            }
        }
        self.input_ended = true;
        while self.output.is_pending() {
            self.transfer().await?;
        }
        timeout(STALL_MAX, self.output.writer.shutdown()).await?
    }

    fn parse(&mut self) -> io::Result<()> {
        let mut input = self.input.unused();
        if input.is_empty() {
            return Ok(());
        }
        let now = Instant::now();
        if self.pipeline.is_empty() && !self.output.is_pending() {
            self.output.written_at = now;
        }
        // A stranger's next request may be AUTH, which changes the limits for the one after it.
        while !self.pipeline.is_full() && (self.session.authenticated || self.pipeline.is_empty()) {
            let request = match self.parser.next(&mut input, self.session.authenticated) {
                Ok(None) => break,
                // A web page can make a browser post to this port, with commands in the body.
                Ok(Some(Parsed::Words(words))) if matches!(&lowercase(&words[0])[..], b"post" | b"host:") => {
                    return Err(io::Error::other("the client speaks HTTP"));
                }
                Ok(Some(Parsed::Words(words))) => Request::new(words),
                Ok(Some(Parsed::TooLarge)) => {
                    Err(Reply::fixed_error("ERR too large: a value may have 1 MiB, and a command 16 MiB"))
                }
                Err(malformed) => {
                    (input, self.input_ended) = (&[], true);
                    Err(Reply::error(format!("ERR Protocol error: {malformed}")))
                }
            };
            self.pipeline.push(request, now);
            if input.is_empty() {
                break;
            }
        }
        self.input.advance(self.input.unused().len() - input.len());
        Ok(())
    }

    async fn turn(&mut self) -> io::Result<()> {
        self.settle();
        let replies = self.pipeline.turn(&mut self.session).await;
        let Session { worker, account, protocol, .. } = &self.session;
        let now = Instant::now();
        for done in replies {
            worker.meters.record(&done, now);
            account.charge(done.reply.footprint_bytes());
            if account.is_evicted() {
                return Err(io::ErrorKind::OutOfMemory.into());
            }
            done.reply.encode(*protocol, &mut self.output.buffer.bytes);
        }
        if self.output.buffer.unused().len() >= WRITE_BYTES || now - self.output.written_at > WRITE_DELAY_MAX
        {
            self.output.write().now_or_never().transpose()?;
        }
        Ok(())
    }

    /// Waits until something has been written or read.
    async fn transfer(&mut self) -> io::Result<()> {
        let (writing, stranger) = (self.output.is_pending(), !self.session.authenticated);
        let reading = !self.input_ended && self.input.unused().len() < INPUT_BYTES_MAX;
        self.input.trim();
        self.output.buffer.trim();
        self.input.bytes.reserve(READ_BYTES);
        self.settle();
        let greeting_deadline = self.greeting_deadline.into();
        tokio::select! {
            biased;
            () = async { tokio::time::sleep_until(greeting_deadline).await }, if stranger => {
                return Err(io::Error::other("the client gave no password in time"));
            }
            written = async { timeout(STALL_MAX, self.output.write()).await }, if writing => written??,
            count = self.reader.read_buf(&mut self.input.bytes), if reading => self.input_ended = count? == 0,
        }
        fabric::tcp::expect_more();
        if !stranger {
            // RESET makes a stranger of a client again.
            self.greeting_deadline = Instant::now() + GREETING_TIME_MAX;
        }
        Ok(())
    }

    fn settle(&self) {
        let buffer_bytes = self.input.bytes.capacity() + self.output.buffer.bytes.capacity();
        let request_bytes = self.parser.held_bytes() + self.pipeline.held_bytes();
        self.session.account.settle(buffer_bytes + request_bytes + self.session.transaction.held_bytes());
    }
}
