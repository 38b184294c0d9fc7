//! Traffic in the background, of which every call must succeed and every answer be right.

use std::ops::Range;
use std::sync::mpsc::{self, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::pool::Pool;
use crate::redis::{Reply, key};

/// Apart from the keys that tests write themselves.
const KEYS: Range<u32> = 1_000_000..1_000_128;

pub struct Load {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<()>,
}

impl Load {
    pub fn keys() -> impl Iterator<Item = Vec<u8>> {
        KEYS.map(key).chain(["rounds".into()])
    }

    pub fn start(pool: &Pool) -> Load {
        let (mut redis, (stop, stopped)) = (pool.redis(), mpsc::channel());
        let (started, first_round) = mpsc::channel();
        let thread = thread::spawn(move || {
            for round in 1.. {
                redis.write(KEYS, round, 200);
                assert_eq!(redis.call(&["INCR", "rounds"]), Reply::Integer(round.into()));
                let _ = started.send(());
                thread::sleep(Duration::from_millis(5));
                let is_last = stopped.try_recv() != Err(TryRecvError::Empty);
                redis.verify(KEYS, round, 200);
                if is_last {
                    break;
                }
            }
        });
        first_round.recv().expect("the load did not start");
        Load { stop, thread }
    }

    #[track_caller]
    pub fn finish(self) {
        drop(self.stop);
        assert!(self.thread.join().is_ok(), "a call of the background load failed");
    }
}
