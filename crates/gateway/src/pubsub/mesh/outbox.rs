//! What gateways say to each other, and what one end of a link has yet to say or to have acknowledged.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use crate::pubsub::message::{Kind, Message};
use crate::resp::words::whole;

/// A frame takes no further note once it has this much.
const FRAME_BYTES: usize = 256 << 10;
/// A link is given up when nothing has been acknowledged for so many ticks.
pub const SILENT_TICKS_MAX: u32 = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// From a follower: so many of its clients listen to this.
    Listeners(Kind, #[serde(with = "whole")] Bytes, u64),
    /// From a follower: whether it wants to hear of changes of this key.
    Awaits(#[serde(with = "whole")] Bytes, bool),
    /// From a follower, with its id: it has named all that it wanted when the link was made.
    Follows(u64),
    /// From a source: how many messages it has published since it started. Those that were wanted came before this.
    Published(u64),
    Message(Message),
    Changed(#[serde(with = "whole")] Bytes),
    /// From a source: a write may stand without this message.
    Loss(Message),
    /// From a source: how often since it started its writes may have gone without their keyspace events.
    EventLosses(u64),
    /// From a source: its end may leave a write without its messages for this topic.
    Warning(Kind, #[serde(with = "whole")] Bytes),
    /// From a source: whether it may do so for any topic.
    Blanket(bool),
    /// From a source: it will not.
    Farewell,
}

impl Note {
    fn bytes(&self) -> usize {
        size_of::<Note>()
            + match self {
                Note::Listeners(_, name, _)
                | Note::Awaits(name, _)
                | Note::Changed(name)
                | Note::Warning(_, name) => name.len(),
                Note::Message(message) | Note::Loss(message) => message.footprint_bytes(),
                Note::Follows(_)
                | Note::Published(_)
                | Note::EventLosses(_)
                | Note::Blanket(_)
                | Note::Farewell => 0,
            }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Frame {
    /// How many of the other end's notes have been acted on.
    pub taken: u64,
    pub notes: Vec<Note>,
}

#[derive(Default)]
pub struct Outbox {
    unsent: VecDeque<Note>,
    /// The keys of the [`Note::Changed`] among those.
    changed: HashSet<Bytes>,
    posted: u64,
    acknowledged: watch::Sender<u64>,
    taken: u64,
    taken_at_tick: u64,
    /// The frames whose acknowledgement waits for a glance: how many notes came before each, and the glance's number.
    held: VecDeque<(u64, u64)>,
    owes_acknowledgement: bool,
    silent_ticks: u32,
    /// Wakes the task that sends.
    pub bell: Arc<Notify>,
}

/// Stands for the notes that an outbox had been given when it was made.
#[derive(Clone)]
pub struct Receipt(watch::Receiver<u64>, u64);

impl Receipt {
    pub fn is_acknowledged(&self) -> bool {
        *self.0.borrow() >= self.1
    }

    /// Waits until they have been acted on, or the outbox is gone. Returns which.
    pub async fn acknowledged(mut self) -> bool {
        self.0.wait_for(|&acknowledged| acknowledged >= self.1).await.is_ok()
    }
}

impl Outbox {
    pub fn post(&mut self, note: Note) {
        if matches!(&note, Note::Changed(key) if !self.changed.insert(key.clone())) {
            return;
        }
        self.unsent.push_back(note);
        self.posted += 1;
        self.bell.notify_one();
    }

    /// Its link has broken. Receipts stay open, also those from now on.
    pub fn abandon(&mut self) {
        self.unsent = VecDeque::new();
        self.posted += 1;
    }

    pub fn receipt(&self) -> Receipt {
        Receipt(self.acknowledged.subscribe(), self.posted)
    }

    pub fn has_been_heard(&self) -> bool {
        *self.acknowledged.borrow() > 0
    }

    /// Whether a pulse has been without an answer for a whole tick.
    pub fn is_silent(&self) -> bool {
        self.silent_ticks > 1
    }

    pub fn next_frame(&mut self) -> Option<Frame> {
        let (mut notes, mut bytes) = (Vec::new(), 0);
        while bytes < FRAME_BYTES
            && let Some(note) = self.unsent.pop_front()
        {
            if let Note::Changed(key) = &note {
                self.changed.remove(key);
            }
            bytes += note.bytes();
            notes.push(note);
        }
        let is_due = std::mem::take(&mut self.owes_acknowledgement) || !notes.is_empty();
        let taken = self.held.front().map_or(self.taken, |&(before, _)| before);
        is_due.then_some(Frame { taken, notes })
    }

    /// So many `notes` have just been taken. They are acknowledged once that `glance` has ended, or after a whole tick.
    pub fn hold(&mut self, notes: usize, glance: u64) {
        self.held.push_back((self.taken - notes as u64, glance));
    }

    /// The glances up to this one have `ended`.
    pub fn release(&mut self, ended: u64) {
        self.release_first(self.held.partition_point(|&(_, glance)| glance <= ended));
    }

    fn release_first(&mut self, frames: usize) {
        if frames > 0 {
            self.held.drain(..frames);
            self.owes_acknowledgement = true;
            self.bell.notify_one();
        }
    }

    /// The caller acts on the frame's notes before it lets go of the outbox.
    pub fn note_frame(&mut self, frame: &Frame) {
        if self.acknowledged.send_if_modified(|count| std::mem::replace(count, frame.taken) != frame.taken) {
            self.silent_ticks = 0;
        }
        if !frame.notes.is_empty() {
            self.taken += frame.notes.len() as u64;
            self.owes_acknowledgement = true;
            self.bell.notify_one();
        }
    }

    /// Posts `pulse`, and returns whether the other end still answers. Ticks are counted, so that a gateway which has
    /// been paused does not take that for the other's silence.
    pub fn tick(&mut self, pulse: Option<Note>) -> bool {
        pulse.into_iter().for_each(|pulse| self.post(pulse));
        // A gateway that lacks the boxes must not hold publishers up, or lose its link.
        self.release_first(self.held.partition_point(|&(before, _)| before < self.taken_at_tick));
        self.taken_at_tick = self.taken;
        self.silent_ticks += 1;
        self.silent_ticks <= SILENT_TICKS_MAX
    }
}
