//! Decides when a connection's next writes, on many tags, are committed as one transaction.
//!
//! They then take effect together, which is in order, and take as long as three writes however many they are. But each
//! costs the pool twice the work, and transactions that want the same keys wait for each other. So this is only for a
//! few connections that write a lot, and each gives it up for a while if it was slower than one write after another.
//! `journal/transactions.md` has the figures.

use std::time::Duration;

use client::Server;

use crate::commands::Request;
use crate::words::footprint_bytes;

/// Fewer tags are done sooner one by one.
const TAGS_MIN: usize = 6;
/// With more busy connections than this, a thread has no time to spare.
pub const BUSY_CONNECTIONS_MAX: usize = 4;
const RUN_BYTES_MAX: usize = 256 << 10;
const PAUSE_TURNS_MIN: u32 = 64;
const PAUSE_TURNS_MAX: u32 = 16 << 10;

/// Some writes in a row.
#[derive(Clone, Copy)]
pub struct Run {
    pub commands: usize,
    /// How many turns they would take one by one.
    turns: u32,
}

/// What one connection has learnt.
#[derive(Default)]
pub struct WriteRuns {
    /// How long a turn with one write takes. Nothing is tried before that is known.
    turn_time: Option<Duration>,
    /// So many more writes go one by one.
    pause_turns: u32,
    last_pause_turns: u32,
}

impl WriteRuns {
    /// The run that `requests` begin with, if it is worth a transaction.
    ///
    /// Its keys are all on the same boxes. Otherwise the loss of one key's boxes could block another key, for a client
    /// that has asked for no transaction.
    pub fn find<'a>(&self, server: &Server, requests: impl Iterator<Item = &'a Request>) -> Option<Run> {
        self.turn_time.filter(|_| self.pause_turns == 0)?;
        let mut run = Run { commands: 0, turns: 0 };
        let (mut bytes, mut first_boxes, mut last_tag) = (0, None, None);
        for request in requests.take_while(|it| it.writes() == Some(true) && !it.is_script()) {
            let Some(key) = request.only_key() else { break };
            let boxes = server.boxes_of(key);
            bytes += footprint_bytes(&request.words);
            if bytes > RUN_BYTES_MAX || *first_boxes.get_or_insert(boxes) != boxes {
                break;
            }
            run.commands += 1;
            run.turns += u32::from(last_tag.replace(client::tag(key)) != last_tag);
        }
        (run.turns as usize >= TAGS_MIN).then_some(run)
    }

    pub fn note_single_write(&mut self, time: Duration) {
        self.turn_time = Some(self.turn_time.map_or(time, |before| (before * 3 + time) / 4));
        self.pause_turns = self.pause_turns.saturating_sub(1);
    }

    pub fn note_run(&mut self, run: Run, time: Duration) {
        if Some(time / run.turns) < self.turn_time {
            self.last_pause_turns -= self.last_pause_turns / 8;
        } else {
            self.last_pause_turns = (self.last_pause_turns * 2).clamp(PAUSE_TURNS_MIN, PAUSE_TURNS_MAX);
            self.pause_turns = self.last_pause_turns;
        }
    }
}
