//! A machine may be paused with all its clocks. Its gateway then wakes as sure as it was, while the others have long gone on
//! without it. Only their pulses show that, which they have raised meanwhile.
//!
//! So a message leaves its mailbox, and its publisher is answered, only after a **glance** at the pulses that began after it
//! had come. All that wait share the next glance, and a beat counts as one.
//!
//! On its way to the mailbox a message waits for none. The [timers](super::timers) count on prompt word of a delete.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use fabric::{Host, Time};
use tokio::sync::Notify;

use super::Mesh;

/// They are numbered from 1, and run one at a time.
#[derive(Default)]
pub struct Glances {
    begun: AtomicU64,
    ended: AtomicU64,
    wanted: AtomicU64,
    on_want: Notify,
    on_end: Notify,
}

impl Glances {
    /// Asks for the next. By its end, any pause before this call counts as a gap.
    pub fn want(&self) -> u64 {
        let number = self.begun.load(SeqCst) + 1;
        if self.wanted.fetch_max(number, SeqCst) < number {
            self.on_want.notify_one();
        }
        number
    }

    /// The last that has ended. Read it before asking whether the gateway is sure.
    pub fn ended(&self) -> u64 {
        self.ended.load(SeqCst)
    }

    /// The last that has been asked for, unless that has ended.
    pub fn pending(&self) -> Option<u64> {
        Some(self.wanted.load(SeqCst)).filter(|&wanted| wanted > self.ended())
    }

    /// Safe to cancel.
    pub async fn until_ended(&self, number: u64) {
        loop {
            let on_end = self.on_end.notified();
            if self.ended() >= number {
                return;
            }
            on_end.await;
        }
    }

    /// Safe to cancel.
    pub async fn until_wanted(&self) {
        while self.pending().is_none() {
            self.on_want.notified().await;
        }
    }

    /// Comes before the pulses are read.
    pub fn begin(&self) {
        self.begun.fetch_add(1, SeqCst);
    }
}

impl Mesh {
    /// Comes after the pulses have been read on most of the panel, or have shown that this gateway `has_stood_still`.
    pub fn end_glance(&self, now: Time, has_stood_still: bool) {
        let state = &mut *self.state();
        if has_stood_still {
            state.note_gap(*self.shown_at());
            // Writes wait for no glance, so some may have gone by an old setting.
            self.knows_events(now).then(|| state.assume_events());
            *self.sure_until() = Time::ZERO;
        }
        let number = self.glances.begun.load(SeqCst);
        self.glances.ended.store(number, SeqCst);
        state.outboxes_to_sources().for_each(|outbox| outbox.release(number));
        self.glances.on_end.notify_waiters();
    }

    /// Whether the glance with this `number` ends in time, and leaves the gateway sure.
    pub async fn is_sure_after(&self, host: &(dyn Host + 'static), number: u64) -> bool {
        host.timeout(self.timeout, self.glances.until_ended(number)).await.is_some()
            && self.is_sure(host.now())
    }

    /// Comes after messages have been published, perhaps past followers that have come during a pause. It waits until
    /// those have linked, and so have learnt of their loss.
    pub(super) async fn until_none_is_passed_over(&self, host: &dyn Host, glance: u64) {
        self.glances.until_ended(glance).await;
        self.until_it_may_publish(host).await;
    }
}
