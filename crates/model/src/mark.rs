//! A small model of one slot: a mark that counts was made for the record that the head names.
//!
//! It runs the real [`Slot`]. Two servers race. Each may mark any head that it knows, and a mark may land
//! late, torn or never. Power may fail at any moment, and a sweep hands out the same addresses again after one grace.

use std::collections::BTreeSet;
use std::ops::Range;

use layout::{Bucket, Extent, Fingerprint, Geometry, Head, Slot, Summary};
use protocol::{Rank, Vote};
use stateright::{Model, Property};

use crate::verdict::{self, GOAL, SAFE, Verdict};

const ADDRESSES: usize = 2;
const SWAPS_MAX: u64 = 3;
const TIE: usize = 2;
const GEOMETRY: Geometry = Geometry {
    hash_key: [1, 2],
    seed: 3,
    partitions: 1,
    buckets_per_partition: 1,
    arrays: 1,
    segment_bytes: 4096,
};

/// A mistake that the search must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A swap may publish a head that the tie it found could name.
    AnyHead,
    /// It does not wipe the mark, though its lease has taken space since it read the slot.
    NoWipe,
    /// It does not flush the wipe before the CAS.
    WipeIsNotFlushed,
    /// Whoever reads a slot flushes only the head.
    MarkIsNotFlushed,
    /// A grace does not wait for a mark.
    MarkOutlivesEra,
}

/// What has become of the record at one address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Space {
    Free,
    Leased(usize),
    /// Records are numbered in the order in which they are written.
    Used(u64),
    /// A sweep has found it unreachable, and waits for these servers' steps.
    InGrace([bool; 2]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Step {
    /// The head that it read or last published, and its record.
    known: (u64, Option<u64>),
    tie: u64,
    has_new_space: bool,
    /// The address that its CAS is to publish. That is not swept meanwhile.
    publishing: Option<usize>,
    /// The head and the record of its mark, if that has yet to land.
    marking: Option<(u64, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    head: u64,
    mark: [u64; 3],
    /// The other marks that a power loss could leave.
    earlier: BTreeSet<[u64; 3]>,
    spaces: [Space; ADDRESSES],
    steps: [Option<Step>; 2],
    swaps: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Action {
    Read(usize),
    Lease {
        server: usize,
        address: usize,
    },
    Swap {
        server: usize,
        address: usize,
    },
    CasLands(usize),
    Mark(usize),
    /// A torn mark counts for nothing, so all that matters is whether it has the new tie.
    MarkLands {
        server: usize,
        words: Range<usize>,
    },
    /// Whatever has not landed never will.
    End(usize),
    Sweep(usize),
}

fn head_of(address: usize) -> u64 {
    let extent = Extent { address: 4096 + 64 * address as u64, bytes: 64 };
    Head::Record { extent, external: false, expires: false }.to_word(&GEOMETRY, Bucket::default())
}

fn summary_of(record: u64) -> Summary {
    let vote = Vote::decided_at(Rank { seq: record, ..Rank::default() });
    Summary { vote, subject: Some(Fingerprint(record)), ..Summary::default() }
}

impl World {
    /// The record that the head names. `None` for the first head, which is folded.
    fn record(&self) -> Option<u64> {
        let address = (0..ADDRESSES).find(|&address| head_of(address) == self.head)?;
        let Space::Used(record) = self.spaces[address] else { panic!("a head names free space") };
        Some(record)
    }

    /// The record that a reader takes the head for, beside this mark.
    fn believed(&self, mark: [u64; 3]) -> Option<u64> {
        Some(Slot { head: self.head, mark }.summary(&GEOMETRY, Bucket::default())?.subject?.0)
    }

    /// Now, or after a power loss.
    fn misleads(&self) -> bool {
        let mut believed = self.earlier.iter().chain([&self.mark]).filter_map(|&mark| self.believed(mark));
        believed.any(|record| Some(record) != self.record())
    }

    fn write(&mut self, mark: [u64; 3], words: Range<usize>) {
        let slot = Slot { head: self.head, mark: self.mark }.as_marked(&GEOMETRY, Bucket::default());
        if (0..ADDRESSES).any(|address| head_of(address) == slot.head) {
            self.earlier.insert(self.mark);
        }
        self.mark[words.clone()].copy_from_slice(&mark[words]);
    }

    fn end(&mut self, server: usize) {
        self.steps[server] = None;
        for space in &mut self.spaces {
            if let Space::InGrace(awaited) = space {
                awaited[server] = false;
            }
        }
    }
}

struct Marks(Option<Flaw>);

impl Marks {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn flush(&self, world: &mut World) {
        world.earlier.retain(|_| self.has(Flaw::MarkIsNotFlushed));
    }

    /// Writes the record, and sends the CAS.
    fn swap(&self, world: &mut World, server: usize, address: usize) -> Option<()> {
        let step = world.steps[server].as_mut().filter(|step| step.publishing.is_none())?;
        let is_barred = Slot { head: 0, mark: [0, 0, step.tie] }.may_vouch_for(head_of(address));
        if (is_barred && !self.has(Flaw::AnyHead)) || world.spaces[address] != Space::Leased(server) {
            return None;
        }
        step.publishing = Some(address);
        if step.has_new_space && !self.has(Flaw::NoWipe) {
            world.write([0; 3], 0..3);
            world.earlier.retain(|_| self.has(Flaw::WipeIsNotFlushed));
        }
        world.swaps += 1;
        world.spaces[address] = Space::Used(world.swaps);
        (world.swaps <= SWAPS_MAX).then_some(())
    }
}

impl Model for Marks {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let Slot { head, mark } = Slot::initial(&GEOMETRY, Bucket::default());
        let spaces = [Space::Free; ADDRESSES];
        vec![World { head, mark, earlier: Default::default(), spaces, steps: [None; 2], swaps: 0 }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for (server, step) in world.steps.iter().enumerate() {
            actions.extend((0..ADDRESSES).map(|address| Action::Lease { server, address }));
            if step.is_none() {
                actions.push(Action::Read(server));
                continue;
            }
            actions.extend([Action::End(server), Action::CasLands(server), Action::Mark(server)]);
            actions.extend([0..3, 0..TIE, TIE..3].map(|words| Action::MarkLands { server, words }));
            actions.extend((0..ADDRESSES).map(|address| Action::Swap { server, address }));
        }
        actions.extend((0..ADDRESSES).map(Action::Sweep));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Read(server) => {
                let (known, tie) = ((world.head, world.record()), world.mark[TIE]);
                world.steps[server] =
                    Some(Step { known, tie, has_new_space: false, publishing: None, marking: None });
                self.flush(&mut world);
            }
            Action::Lease { server, address } => {
                (world.spaces[address] == Space::Free && world.swaps < SWAPS_MAX).then_some(())?;
                world.spaces[address] = Space::Leased(server);
                world.steps[server].iter_mut().for_each(|step| step.has_new_space = true);
            }
            Action::Swap { server, address } => self.swap(&mut world, server, address)?,
            Action::CasLands(server) => {
                let mut step = world.steps[server]?;
                let address = step.publishing.take()?;
                if world.head == step.known.0 {
                    world.head = head_of(address);
                    step.known = (head_of(address), world.record());
                } else {
                    world.spaces[address] = Space::Leased(server);
                }
                world.steps[server] = Some(step);
            }
            Action::Mark(server) => {
                let step = world.steps[server].as_mut()?;
                step.marking = Some((step.known.0, step.known.1?));
            }
            Action::MarkLands { server, words } => {
                let (head, record) = world.steps[server].as_mut()?.marking.take()?;
                world.write(Slot::mark_for(&GEOMETRY, Bucket::default(), head, &summary_of(record)), words);
            }
            Action::End(server) => world.end(server),
            Action::Sweep(address) => {
                let is_held = world.steps.iter().flatten().any(|step| step.publishing == Some(address));
                let is_used = matches!(world.spaces[address], Space::Used(_));
                if is_held || !is_used || world.head == head_of(address) {
                    return None;
                }
                self.flush(&mut world);
                let is_awaited = |step: Step| !self.has(Flaw::MarkOutlivesEra) || step.marking.is_none();
                world.spaces[address] = Space::InGrace(world.steps.map(|step| step.is_some_and(is_awaited)));
            }
        }
        let is_over = |space: &&mut Space| **space == Space::InGrace([false; 2]);
        world.spaces.iter_mut().filter(is_over).for_each(|space| *space = Space::Free);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, world: &World| !world.misleads()),
            Property::sometimes(GOAL, |_, world: &World| world.believed(world.mark) > Some(ADDRESSES as u64)),
        ]
    }
}

/// Visits every world, prints the outcome, and returns whether the search passed.
pub fn report(threads: usize) -> bool {
    search(None, threads) == Verdict::Passed
}

fn search(flaw: Option<Flaw>, threads: usize) -> Verdict<&'static str> {
    let violation = |world: &World| world.misleads().then_some("a mark speaks for another record");
    verdict::exhaust(Marks(flaw), ("marks", "an address is used again"), threads, violation)
}

#[test]
fn a_mark_that_counts_is_true() {
    assert!(report(2));
}

#[test]
fn each_rule_for_marks_is_needed() {
    use Flaw::*;
    for flaw in [AnyHead, NoWipe, WipeIsNotFlushed, MarkIsNotFlushed, MarkOutlivesEra] {
        assert!(matches!(search(Some(flaw), 2), Verdict::Broken(_)), "{flaw:?}");
    }
}
