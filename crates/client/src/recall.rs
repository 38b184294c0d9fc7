//! Calling a write off from another thread, which cannot wait until the write's own thread gets round to refusing it.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

const CALLED_OFF: u32 = u32::MAX;

/// Counts what has been sent for one write, and may make it happen: its swap, its commit, or its post for a combiner.
/// Clones share the count.
#[derive(Clone, Default)]
pub struct Recall(Arc<AtomicU32>);

impl Recall {
    /// If this returns true, the write has not happened and never will. Otherwise it goes on.
    pub fn call_off(&self) -> bool {
        self.0.compare_exchange(0, CALLED_OFF, SeqCst, SeqCst).is_ok()
    }

    /// Must come before each such thing is sent. If it returns false, that must not be.
    pub(crate) fn may_send(&self) -> bool {
        self.0.fetch_update(SeqCst, SeqCst, |count| (count != CALLED_OFF).then(|| count + 1)).is_ok()
    }

    /// One thing that [might be sent](Recall::may_send) has certainly come to nothing.
    pub(crate) fn note_in_vain(&self) {
        self.0.fetch_sub(1, SeqCst);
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
}
