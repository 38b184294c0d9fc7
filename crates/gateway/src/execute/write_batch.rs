//! A speed-up: a run of a pipeline's commands on many tags, of which most write, takes effect at one instant. Nobody can then
//! see a later one without the earlier ones, though all are on their way at once.
//!
//! That takes two writes for each tag in place of one. So it is for long runs on a thread that has few other pipelines, where
//! the round trips are the limit. A batch that does not fit has changed nothing, and its commands run one by one.

use client::internal::Apart;

use crate::commands::{Request, needs_of};
use crate::draft::Draft;
use crate::execute::{error_of_fold, group_by_tag};
use crate::resp::reply::Reply;
use crate::store::{Store, distinct};

/// Fewer writes are as quick one by one.
pub const WRITES_MIN: usize = 12;
/// Other clients' writes to its keys wait for a batch, and this many take a few milliseconds.
pub const COMMANDS_MAX: usize = 1024;
/// With more pipelines at work than this, a thread has enough to do meanwhile.
pub const PIPELINES_MAX: usize = 4;
const SIZE_MIN: usize = 32;
const PAUSE_MAX: usize = 16 * COMMANDS_MAX;

/// What one connection has learnt from its batches.
pub struct Pace {
    /// How many commands the next may have.
    size: usize,
    /// How many commands must first run one by one, and how many had to after the last batch that did not fit.
    pause: usize,
    last_pause: usize,
    /// Its commands meet deadlines.
    closes: bool,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { size: SIZE_MIN, pause: 0, last_pause: 0, closes: false }
    }
}

impl Pace {
    /// How many commands a batch may have now.
    pub fn size(&self) -> usize {
        if self.pause == 0 { self.size } else { 0 }
    }

    /// Counts commands that have been answered.
    pub fn note_replies(&mut self, count: usize) {
        self.pause = self.pause.saturating_sub(count);
    }

    fn note(&mut self, count: usize, apart: Option<Apart>) {
        match apart {
            None => {
                (self.size, self.last_pause) =
                    ((4 * count).clamp(self.size, fabric::knob!("BATCH", 1024) as usize), self.last_pause / 2)
            }
            Some(Apart::Deadline) if !self.closes => self.closes = true,
            Some(_) => {
                self.last_pause = (2 * self.last_pause).clamp(SIZE_MIN, PAUSE_MAX);
                (self.size, self.pause) = ((count / 4).max(SIZE_MIN), self.last_pause);
            }
        }
    }
}

/// Whether a command on one key may be part of a batch.
pub fn takes(request: &Request) -> bool {
    !request.may_use_other_keys() && (request.writes() == Some(true) || request.is_timeless_read())
}

/// Answers all the `requests`, or none.
pub async fn run(store: &Store, requests: &[Request], pace: &mut Pace) -> Vec<Reply> {
    let groups = group_by_tag(requests.iter().map(|request| request.only_key().expect("it has one key")));
    let legs = groups.iter().map(|group| {
        let own = Vec::from_iter(group.iter().map(|&at| requests[at].clone()));
        let (keys, needs) = (distinct(own.iter().flat_map(Request::keys)), needs_of(&own));
        (keys, needs.values, move |draft: &mut Draft| Vec::from_iter(own.iter().map(|it| it.apply(draft))))
    });
    let outcome = store.update_jointly(legs.collect(), pace.closes, store.turn_reply_bytes_max()).await;
    pace.note(requests.len(), outcome.as_ref().err().copied());
    let Ok(outputs) = outcome else { return Vec::new() };
    let mut replies = vec![Reply::Nil; requests.len()];
    for (group, output) in groups.iter().zip(outputs) {
        match output {
            Ok(own) => group.iter().zip(own).for_each(|(&at, reply)| replies[at] = reply),
            Err(error) => group.iter().for_each(|&at| replies[at] = error_of_fold(&requests[at], &error)),
        }
    }
    replies
}
