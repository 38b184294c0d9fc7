//! A machine may be paused with all its clocks. Its gateway then wakes as sure as it was, while the others have long gone on
//! without it. Only their pulses show that, which they have raised meanwhile.
//!
//! So each message waits for a **glance** at the pulses that begins after it has come: before it is published, and again before
//! it is taken from a link. All that wait share the next glance, and a beat counts as one.

use fabric::Time;

use super::Mesh;

/// They are numbered from 1, and run one at a time.
#[derive(Default)]
pub struct Glances {
    begun: u64,
    ended: u64,
    wanted: u64,
    /// A message has gone on without this one, so no mailbox opens before its end.
    owed: u64,
}

impl Glances {
    pub fn is_one_owed(&self) -> bool {
        self.ended < self.owed
    }
}

impl Mesh {
    /// Waits until any pause that has ended before this call counts as a gap. If `patience` ends first, the mailboxes
    /// stay shut until it does.
    pub(super) async fn await_glance(&self, patience: impl Future<Output = ()>) {
        let number = {
            let glances = &mut self.state().glances;
            glances.wanted = glances.begun + 1;
            glances.wanted
        };
        self.glance_wanted.notify_one();
        let ended = async {
            loop {
                let glanced = self.glanced.notified();
                if self.state().glances.ended >= number {
                    break;
                }
                glanced.await;
            }
        };
        tokio::select! {
            biased;
            () = ended => {}
            () = patience => {
                let glances = &mut self.state().glances;
                glances.owed = glances.owed.max(number);
                *self.sure_until() = Time::ZERO;
            }
        }
    }

    /// Waits until some message needs a glance. Safe to cancel.
    pub async fn until_glance_is_wanted(&self) {
        let is_wanted = |glances: &Glances| glances.wanted > glances.ended;
        while !is_wanted(&self.state().glances) {
            self.glance_wanted.notified().await;
        }
    }

    /// Comes before the pulses are read.
    pub fn begin_glance(&self) {
        self.state().glances.begun += 1;
    }

    /// Comes after they have been read on most of the panel, or have shown that this gateway `has_stood_still`.
    pub fn end_glance(&self, now: Time, has_stood_still: bool) {
        let state = &mut *self.state();
        if has_stood_still {
            state.note_gap(*self.shown_at());
            // Writes wait for no glance, so some may have gone by an old setting.
            self.knows_events(now).then(|| state.assume_events());
            *self.sure_until() = Time::ZERO;
        }
        state.glances.ended = state.glances.begun;
        self.glanced.notify_waiters();
    }
}
