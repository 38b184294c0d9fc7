//! Whether a new server can hear any other node, judged by the bytes that it reads in the boxes' tables of clocks,
//! and by whose verbs reach which box meanwhile.
//!
//! A node that can hear no other, on boxes that remember no time, has only its own clock. Nothing can show that wrong.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use fabric::Time;
use fabric::wire::Verb;
use layout::{ClockReading, Scratch};

use crate::machine::{Access, Process};

/// A node has not listened until it has compared a table twice with what was there before.
const LOOKS_MIN: usize = 3;

/// When the verbs of one node came to one box.
struct Visits {
    node: Rc<Process>,
    times: Vec<Time>,
}

impl Visits {
    /// Whether the node ran from `began` to `ended`, and reached the box in each third of that time.
    fn span(&self, began: Time, ended: Time) -> bool {
        let start_of = |third: u32| began + (ended - began) * third / 3;
        let has_visit =
            |third| self.times.iter().any(|it| (start_of(third)..=start_of(third + 1)).contains(it));
        self.node.is_alive() && self.node.paused_until() <= began && (0..3).all(has_visit)
    }
}

#[derive(Default)]
struct Listener {
    /// By boot id and address: the word that it has last read or written there, and how often it has read it.
    words: BTreeMap<(u64, u64), (u64, usize)>,
    has_heard: bool,
    /// Some table that it has read held a time that a node had kept.
    has_seen_time: bool,
    first_look: Option<Time>,
    /// Since then, by boot id and the node's name. The listener's own are among them.
    visits: BTreeMap<u64, BTreeMap<String, Visits>>,
}

/// By the name of each node that is being watched.
#[derive(Default)]
pub struct Hearing(RefCell<BTreeMap<String, Listener>>);

impl Hearing {
    pub fn watch(&self, name: &str) {
        self.0.borrow_mut().insert(name.into(), Listener::default());
    }

    /// Ends the watch. Returns whether the node has listened, and could hear nobody: no table has changed by
    /// another's hand or held a time, and no other node has shared a box with it all the while.
    pub fn was_alone(&self, name: &str, now: Time) -> bool {
        let Some(listener) = self.0.borrow_mut().remove(name) else { return false };
        let Some(began) = listener.first_look else { return false };
        let is_shared = |visits: &BTreeMap<String, Visits>| {
            visits.get(name).is_some_and(|own| own.span(began, now))
                && visits
                    .iter()
                    .any(|(other, its)| other != name && other != "operator" && its.span(began, now))
        };
        !listener.has_heard
            && !listener.has_seen_time
            && listener.words.values().any(|&(_, looks)| looks >= LOOKS_MIN)
            && !listener.visits.values().any(is_shared)
    }

    pub fn note(&self, &Access { sender, target, verb, .. }: &Access, now: Time) {
        let mut listeners = self.0.borrow_mut();
        for listener in listeners.values_mut().filter(|it| it.first_look.is_some() && !it.has_heard) {
            let visits =
                listener.visits.entry(target.greeting().boot.0).or_default().entry(sender.name.clone());
            visits.or_insert_with(|| Visits { node: sender.clone(), times: Vec::new() }).times.push(now);
        }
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
        listener.first_look.get_or_insert(now);
        let words = (start..start + length as u64).step_by(8).map(|address| target.word(address));
        let bytes = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        let mut readings = bytes.chunks(ClockReading::BYTES).filter_map(ClockReading::decode);
        listener.has_seen_time |= readings.any(|reading| reading.kept_ms.is_some());
        for address in (start..start + length as u64).step_by(8) {
            let found = target.word(address);
            let (word, looks) = listener.words.entry((boot, address)).or_insert((found, 0));
            listener.has_heard |= *word != found;
            (*word, *looks) = (found, *looks + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use fabric::Flush;

    use super::*;
    use crate::machine::{Clock, World};
    use crate::pool::Pool;
    use crate::recipe::{Recipe, ms};

    /// A server reads the first box's table for 60 ms, and finds no change. A mender visits a box until `until_ms`.
    fn is_alone_beside_mender(on_box: usize, until_ms: usize) -> bool {
        let world = World::new(0, false);
        let pool = Pool::new(world.clone(), Recipe::draw_for_search(&world.dice, &[]));
        let (server, mender) = (Process::new("server", Clock::TRUE), Process::new("mender", Clock::TRUE));
        let (hearing, boxes) = (Hearing::default(), &pool.network.boxes);
        let verb =
            Verb::Read { address: Scratch::of(boxes[0].greeting()).clock(0), length: 8, flush: Flush::No };
        hearing.watch("server");
        for now_ms in (0..=60).step_by(15) {
            hearing.note(&Access { sender: &server, target: &boxes[0], verb, whole: verb }, ms(now_ms));
            if now_ms <= until_ms {
                hearing
                    .note(&Access { sender: &mender, target: &boxes[on_box], verb, whole: verb }, ms(now_ms));
            }
        }
        hearing.was_alone("server", ms(60))
    }

    #[test]
    fn a_server_that_hears_nobody_is_not_alone_while_another_node_shares_its_box() {
        assert!(!is_alone_beside_mender(0, 60));
        assert!(is_alone_beside_mender(1, 60));
        assert!(is_alone_beside_mender(0, 15));
    }
}
