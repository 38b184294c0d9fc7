//! Calling a write off, until something has been sent that may make it happen: its swap, its commit, or its post for a
//! combiner. Its caller may have given up. Or another thread cannot wait until the write's own gets round to refusing it.

use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Poll;

use smallvec::SmallVec;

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
pub struct Sendings(Arc<Count>);

#[derive(Default)]
struct Count {
    sent: AtomicU32,
    /// The writes that this one carries.
    parts: Box<[Sendings]>,
}

impl Sendings {
    /// If this returns true, the write has not happened and never will. Otherwise it goes on.
    pub fn call_off(&self) -> bool {
        matches!(self.0.sent.compare_exchange(0, CALLED_OFF, SeqCst, SeqCst), Ok(_) | Err(CALLED_OFF))
    }

    fn of_all(parts: impl Iterator<Item = Sendings>) -> Sendings {
        Sendings(Arc::new(Count { sent: AtomicU32::new(0), parts: parts.collect() }))
    }

    fn add(&self) -> bool {
        let Count { sent, parts } = &*self.0;
        let willing = parts.iter().take_while(|part| part.add()).count();
        let is_added = willing == parts.len()
            && sent.fetch_update(SeqCst, SeqCst, |count| (count != CALLED_OFF).then(|| count + 1)).is_ok();
        if !is_added {
            parts[..willing].iter().for_each(Sendings::remove);
        }
        is_added
    }

    fn remove(&self) {
        self.0.sent.fetch_sub(1, SeqCst);
        self.0.parts.iter().for_each(Sendings::remove);
    }
}

/// Those for whom one write is made. There may be none.
struct Callers(Vec<Rc<dyn Caller>>);

impl Caller for Callers {
    fn ask_for_look(&self) {
        self.0.iter().for_each(|caller| caller.ask_for_look());
    }

    fn look(&self) {
        self.0.iter().for_each(|caller| caller.look());
    }

    fn has_given_up(&self) -> bool {
        self.0.iter().any(|caller| caller.has_given_up())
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
    /// For a write that makes several happen. It may be sent only if each of those may.
    pub(crate) fn of_all<'a>(parts: impl Iterator<Item = &'a Recall> + Clone) -> Recall {
        let callers = Callers(parts.clone().map(|part| part.caller.clone()).collect());
        let sendings = Sendings::of_all(parts.filter_map(|part| part.sendings.clone()));
        Recall { caller: Rc::new(callers), sendings: Some(sendings) }
    }

    /// If this returns true, the write has not happened and never will.
    pub(crate) fn call_off(&self) -> bool {
        self.sendings.as_ref().is_some_and(Sendings::call_off)
    }

    pub(crate) fn is_called_off(&self) -> bool {
        self.sendings.as_ref().is_some_and(|it| it.0.sent.load(SeqCst) == CALLED_OFF)
            || self.caller.has_given_up()
    }

    /// All that has been sent for a write [of several](Recall::of_all) has certainly come to nothing.
    pub(crate) fn note_all_in_vain(&self) {
        let sent = self.sendings.as_ref().map_or(0, |it| it.0.sent.load(SeqCst));
        (0..sent).for_each(|_| self.note_in_vain());
    }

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
    let recalls: SmallVec<[_; 2]> = recalls.inspect(|recall| recall.caller.ask_for_look()).collect();
    if recalls.is_empty() {
        return;
    }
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
    recalls.iter().for_each(|recall| recall.caller.look());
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

    #[test]
    fn a_write_for_several_is_sent_for_all_or_for_none() {
        let parts = [(); 3].map(|()| Sendings::default());
        let whole = Sendings::of_all(parts.iter().cloned());
        assert!(whole.add() && !parts[1].call_off());
        whole.remove();
        assert!(parts[1].call_off() && !whole.add());
        assert!(parts[0].call_off() && parts[2].call_off());
    }
}
