//! Calling a write off from another thread, which cannot wait until the write's own thread gets round to refusing it.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

const CALLED_OFF: u32 = u32::MAX;

/// Counts what has been sent for one write, and may make it happen: its swap, its commit, or its post for a combiner.
/// Clones share the count.
#[derive(Clone, Default)]
pub struct Recall(Arc<Count>);

#[derive(Default)]
struct Count {
    sent: AtomicU32,
    /// The writes that this one carries.
    parts: Box<[Recall]>,
}

impl Recall {
    /// For a write that makes several happen. It may be sent only if each of those may.
    pub(crate) fn of_all(parts: impl Iterator<Item = Recall>) -> Recall {
        Recall(Arc::new(Count { sent: AtomicU32::new(0), parts: parts.collect() }))
    }

    /// If this returns true, the write has not happened and never will. Otherwise it goes on.
    pub fn call_off(&self) -> bool {
        matches!(self.0.sent.compare_exchange(0, CALLED_OFF, SeqCst, SeqCst), Ok(_) | Err(CALLED_OFF))
    }

    pub(crate) fn is_called_off(&self) -> bool {
        self.0.sent.load(SeqCst) == CALLED_OFF
    }

    /// Must come before each such thing is sent. If it returns false, that must not be.
    pub(crate) fn may_send(&self) -> bool {
        let Count { sent, parts } = &*self.0;
        let willing = parts.iter().take_while(|part| part.may_send()).count();
        let may_send = willing == parts.len()
            && sent.fetch_update(SeqCst, SeqCst, |count| (count != CALLED_OFF).then(|| count + 1)).is_ok();
        if !may_send {
            parts[..willing].iter().for_each(Recall::note_in_vain);
        }
        may_send
    }

    /// One thing that [might be sent](Recall::may_send) has certainly come to nothing.
    pub(crate) fn note_in_vain(&self) {
        self.0.sent.fetch_sub(1, SeqCst);
        self.0.parts.iter().for_each(Recall::note_in_vain);
    }

    /// The same for all that has been sent. Nobody may have called it off.
    pub(crate) fn note_all_in_vain(&self) {
        (0..self.0.sent.load(SeqCst)).for_each(|_| self.note_in_vain());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_called_off_only_if_all_that_it_has_sent_was_in_vain() {
        let recall = Recall::default();
        assert!(recall.may_send() && recall.may_send());
        recall.note_in_vain();
        assert!(!recall.call_off());
        recall.note_in_vain();
        assert!(recall.call_off());
        assert!(!recall.may_send());
    }

    #[test]
    fn a_write_for_several_is_sent_for_all_or_for_none() {
        let parts = [(); 3].map(|()| Recall::default());
        let whole = Recall::of_all(parts.iter().cloned());
        assert!(whole.may_send() && !parts[1].call_off());
        whole.note_in_vain();
        assert!(parts[1].call_off() && !whole.may_send());
        assert!(parts[0].call_off() && parts[2].call_off());
    }
}
