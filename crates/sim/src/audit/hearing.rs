//! Whether a new server can hear any other node, judged by the bytes that it reads in the boxes' tables of clocks.
//!
//! A node that can hear no other has only its own clock, and the promises assume that this clock is right.

use std::cell::RefCell;
use std::collections::BTreeMap;

use fabric::wire::Verb;
use layout::{ClockReading, Scratch};

use crate::machine::Access;

/// A node has not listened until it has compared a table twice with what was there before.
const LOOKS_MIN: usize = 3;

#[derive(Default)]
struct Listener {
    /// By boot id and address: the word that it has last read or written there, and how often it has read it.
    words: BTreeMap<(u64, u64), (u64, usize)>,
    has_heard: bool,
}

/// By the name of each node that is being watched.
#[derive(Default)]
pub struct Hearing(RefCell<BTreeMap<String, Listener>>);

impl Hearing {
    pub fn watch(&self, name: &str) {
        self.0.borrow_mut().insert(name.into(), Listener::default());
    }

    /// Ends the watch. Returns whether the node has listened, and no table has changed by another's hand meanwhile.
    pub fn was_alone(&self, name: &str) -> bool {
        let Some(listener) = self.0.borrow_mut().remove(name) else { return false };
        !listener.has_heard && listener.words.values().any(|&(_, looks)| looks >= LOOKS_MIN)
    }

    pub fn note(&self, &Access { sender, target, verb, .. }: &Access) {
        let mut listeners = self.0.borrow_mut();
        let Some(listener) = listeners.get_mut(&sender.name) else { return };
        let table = Scratch::of(target.greeting()).clock(0);
        let (start, length) = verb.span();
        if !(table..table + (Scratch::CLOCKS * ClockReading::BYTES) as u64).contains(&start) {
            return;
        }
        let boot = target.greeting().boot.0;
        if let Verb::Write { bytes, .. } = verb {
            for (address, own) in (start..).step_by(8).zip(layout::words(bytes)) {
                listener.words.entry((boot, address)).and_modify(|(word, _)| *word = own);
            }
            return;
        }
        for address in (start..start + length as u64).step_by(8) {
            let found = target.word(address);
            let (word, looks) = listener.words.entry((boot, address)).or_insert((found, 0));
            listener.has_heard |= *word != found;
            (*word, *looks) = (found, *looks + 1);
        }
    }
}
