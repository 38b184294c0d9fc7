//! Keeps new connections from threads whose [gates](crate::limits::gate) have long lines.
//!
//! To take a connection and close it again costs a thread as much as several commands. Clients that give up and reconnect
//! could use all its time that way. So they wait on the lobby's thread, and most give up there.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, sleep_until, timeout_at};

/// The door is shut while so many wait for a place, for each thread.
const LINE_MAX: usize = 128;
/// It must be rare that one who waits gets in before a newcomer, who can still be answered in time.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(300);
/// A connection is read this far, to see its client's close.
const WATCHED_BYTES_MAX: usize = 8 << 10;

pub struct Door {
    threads: usize,
    waiting: AtomicUsize,
}

/// The longest that a connection waits at the door.
pub fn wait_max(timeout: Duration) -> Duration {
    (timeout / 4).min(Duration::from_millis(500))
}

impl Door {
    pub fn new(threads: usize) -> Door {
        Door { threads, waiting: AtomicUsize::new(0) }
    }

    /// The line at one gate has changed its length.
    pub fn record(&self, waiting_before: usize, waiting: usize) {
        self.waiting.fetch_add(waiting.wrapping_sub(waiting_before), Relaxed);
    }

    fn is_shut(&self) -> bool {
        self.waiting.load(Relaxed) >= LINE_MAX * self.threads
    }

    /// Returns false if the client has left while the door was shut. What it sends meanwhile is added to `received`.
    pub async fn pass(
        &self,
        mut stream: impl AsyncRead + Unpin,
        received: &mut Vec<u8>,
        timeout: Duration,
    ) -> io::Result<bool> {
        let until = Instant::now() + wait_max(timeout);
        while self.is_shut() && Instant::now() < until {
            let look_at = until.min(Instant::now() + LOOK_AGAIN_AFTER);
            let mut watched = (&mut stream).take(WATCHED_BYTES_MAX.saturating_sub(received.len()) as u64);
            let has_ended =
                timeout_at(look_at, watched.read_to_end(received)).await.ok().transpose()?.is_some();
            sleep_until(look_at).await;
            if has_ended && watched.limit() > 0 {
                return Ok(!self.is_shut());
            }
        }
        Ok(true)
    }
}

#[test]
fn a_shut_door_keeps_out_those_who_leave_and_loses_no_byte_of_those_who_stay() {
    use tokio::io::AsyncWriteExt;

    fabric::tcp::block_on(async {
        let (door, timeout) = (Door::new(1), Duration::from_millis(40));
        assert!(door.pass(&b"PING"[..], &mut Vec::new(), timeout).await.unwrap());
        door.record(0, LINE_MAX);
        assert!(!door.pass(&b"PING"[..], &mut Vec::new(), timeout).await.unwrap());
        for count in [4, 2 * WATCHED_BYTES_MAX] {
            let ((mut client, mut stream), mut received) = (tokio::io::duplex(count), Vec::new());
            client.write_all(&vec![7; count]).await.unwrap();
            assert!(door.pass(&mut stream, &mut received, timeout).await.unwrap());
            drop(client);
            stream.read_to_end(&mut received).await.unwrap();
            assert_eq!(received, vec![7; count]);
        }
    });
}
