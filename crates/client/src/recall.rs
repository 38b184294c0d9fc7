//! Calling a write off, until something has been sent that may make it happen: its swap, its commit, or its post for a
//! combiner. Its caller may have given up. Or another thread cannot wait until the write's own gets round to refusing it.

use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Poll;

const CALLED_OFF: u32 = u32::MAX;

/// Somebody who may give a write up, and then write something newer by another way.
pub trait Caller {
    /// Has the next look cover this caller.
    fn ask_for_look(&self);
    /// Looks at all for whom that has been asked on this thread, if there are any.
    fn look(&self);
    /// As far as has been seen.
    fn has_given_up(&self) -> bool;
}

/// Counts what has been sent for one write. Clones share the count, also between threads.
#[derive(Clone, Default)]
pub struct Sendings(Arc<AtomicU32>);

impl Sendings {
    /// If this returns true, the write has not happened and never will. Otherwise it goes on.
    pub fn call_off(&self) -> bool {
        self.0.compare_exchange(0, CALLED_OFF, SeqCst, SeqCst).is_ok()
    }

    fn add(&self) -> bool {
        self.0.fetch_update(SeqCst, SeqCst, |count| (count != CALLED_OFF).then(|| count + 1)).is_ok()
    }

    fn remove(&self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

/// The ways in which one write can be called off.
#[derive(Clone)]
pub struct Recall {
    /// For whom it is made.
    pub caller: Rc<dyn Caller>,
    /// Present if another thread waits for the write.
    pub sendings: Option<Sendings>,
}

impl Recall {
    /// Must come before each such thing is sent, and after a [`look`]. If it returns false, that must not be.
    pub(crate) fn may_send(&self) -> bool {
        !self.caller.has_given_up() && self.sendings.as_ref().is_none_or(Sendings::add)
    }

    /// One thing that [might be sent](Recall::may_send) has certainly come to nothing.
    pub(crate) fn note_in_vain(&self) {
        self.sendings.iter().for_each(Sendings::remove);
    }
}

/// Brings up to date what is known of some writes' callers. It must begin after the writes' base has been read.
pub(crate) async fn look<'a>(recalls: impl Iterator<Item = &'a Recall>) {
    let Some(last) = recalls.inspect(|recall| recall.caller.ask_for_look()).last() else { return };
    // The other writes that the same frame has woken get their turn, and share the look.
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
    last.caller.look();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_called_off_only_if_all_that_it_has_sent_was_in_vain() {
        let sendings = Sendings::default();
        assert!(sendings.add() && sendings.add());
        sendings.remove();
        assert!(!sendings.call_off());
        sendings.remove();
        assert!(sendings.call_off());
        assert!(!sendings.add());
    }
}
