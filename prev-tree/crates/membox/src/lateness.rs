//! Lets a benchmark make this box late: every request waits for some time, and none waits for another.
//!
//! If a directory is named, the file `late-PID` in it holds that time in microseconds. No file means none.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use fabric::tcp::{Stream, sleep_until};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The environment variable that names the directory.
// Gains nothing, so it is off. `bench --fault late` sets it for its own pool (journal/measuring.md).
pub const LATENESS_VARIABLE: &str = "PPOOL_LATENESS";
const LOOK_EVERY: Duration = Duration::from_millis(10);

pub fn lateness_file(directory: &Path, pid: u32) -> PathBuf {
    directory.join(format!("late-{pid}"))
}

/// Leaves the stream as it is, unless a directory is named.
pub fn if_asked(stream: Box<dyn Stream>) -> Box<dyn Stream> {
    match std::env::var_os(LATENESS_VARIABLE) {
        Some(directory) => Box::new(Late::new(stream, lateness_file(directory.as_ref(), std::process::id()))),
        None => stream,
    }
}

/// Bytes that have arrived. None at all are the stream's end.
struct Held {
    bytes: VecDeque<u8>,
    due: Pin<Box<dyn Future<Output = ()> + Send>>,
    is_due: bool,
}

struct Late {
    stream: Box<dyn Stream>,
    file: PathBuf,
    lateness: Duration,
    look_at: Instant,
    held: VecDeque<Held>,
}

impl Late {
    fn new(stream: Box<dyn Stream>, file: PathBuf) -> Late {
        Late { stream, file, lateness: Duration::ZERO, look_at: Instant::now(), held: VecDeque::new() }
    }

    /// Takes in all that has arrived. The free part of `buffer` serves as scratch space.
    fn hold(&mut self, context: &mut Context, buffer: &mut ReadBuf) -> io::Result<()> {
        let start = buffer.filled().len();
        while self.held.back().is_none_or(|last| !last.bytes.is_empty())
            && Pin::new(&mut self.stream).poll_read(context, buffer)?.is_ready()
        {
            let due = Box::pin(sleep_until(Instant::now() + self.lateness));
            self.held.push_back(Held { bytes: buffer.filled()[start..].to_vec().into(), due, is_due: false });
            buffer.set_filled(start);
        }
        Ok(())
    }
}

impl AsyncRead for Late {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (late, now) = (self.get_mut(), Instant::now());
        if now >= late.look_at {
            late.look_at = now + LOOK_EVERY;
            let micros = std::fs::read_to_string(&late.file).ok().and_then(|text| text.parse().ok());
            late.lateness = Duration::from_micros(micros.unwrap_or(0));
        }
        if late.lateness.is_zero() && late.held.is_empty() {
            return Pin::new(&mut late.stream).poll_read(context, buffer);
        }
        late.hold(context, buffer)?;
        let Some(first) = late.held.front_mut() else { return Poll::Pending };
        if !first.is_due {
            ready!(first.due.as_mut().poll(context));
            first.is_due = true;
        }
        let count = first.bytes.len().min(buffer.remaining());
        buffer.put_slice(&first.bytes.make_contiguous()[..count]);
        first.bytes.drain(..count);
        if first.bytes.is_empty() {
            late.held.pop_front();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Late {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[test]
fn bytes_arrive_late_and_in_order_and_then_the_end() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "20000").unwrap();
    fabric::tcp::block_on(async {
        let (mut near, far) = tokio::io::duplex(64);
        let mut late = Late::new(Box::new(far), file.path().to_owned());
        let (began, mut first, mut rest) = (Instant::now(), [0; 4], String::new());
        near.write_all(b"one, two").await.unwrap();
        late.read_exact(&mut first).await.unwrap();
        assert!(began.elapsed() >= Duration::from_millis(20));
        near.write_all(b", three").await.unwrap();
        drop(near);
        late.read_to_string(&mut rest).await.unwrap();
        assert_eq!((&first, &*rest), (b"one,", " two, three"));
    });
}
