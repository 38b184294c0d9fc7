//! A small model of one slot: a summary that is believed is true, whoever writes it and however.
//!
//! It runs the real [`Slot`]. Two writers race. Each sets the summary by a write or by CASes, and the four words of a
//! swap land in any order, or never. Power fails, and a sweep hands out the same addresses again.

use std::collections::BTreeSet;

use layout::{Bucket, Extent, Fingerprint, Geometry, Head, Slot, Summary};
use protocol::{Rank, Vote};
use stateright::{Checker, HasDiscoveries, Model, Property};

const ADDRESSES: usize = 2;
const SWAPS_MAX: u8 = 3;
const HEAD: usize = 0;
const TRUE: &str = "a summary that is believed is true";
const GEOMETRY: Geometry = Geometry {
    hash_key: [1, 2],
    seed: 3,
    partitions: 1,
    buckets_per_partition: 1,
    arrays: 1,
    segment_bytes: 4096,
};

/// The rules as they are, or with a change that must be found wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rules {
    Real,
    /// A swap may publish a head that the tie it found could name.
    AnyHead,
    /// Whoever finds no summary beside a head puts it back.
    Heal,
}

/// What has become of the record at one address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Space {
    Free,
    Used {
        seq: u64,
        subject: u64,
    },
    /// A sweep has found it unreachable, and waits for the steps that had begun.
    InGrace {
        awaited: [bool; 2],
    },
}

/// One word of a swap: a CAS if it expects something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Change {
    expected: Option<u64>,
    new: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Step {
    seen: [u64; 4],
    /// The seq and the subject of the state that it saw.
    base: (u64, u64),
    has_sent: bool,
    /// The address of its record. Its segment is given back only behind a fence, so it is not swept meanwhile.
    holds: Option<usize>,
    under_way: [Option<Change>; 4],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    words: [u64; 4],
    /// The other values that a power loss could leave in each word.
    earlier: [BTreeSet<u64>; 4],
    spaces: [Space; ADDRESSES],
    steps: [Option<Step>; 2],
    swaps: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Look(usize),
    Swap {
        writer: usize,
        address: usize,
        by_cas: bool,
    },
    Heal(usize),
    Land {
        writer: usize,
        word: usize,
    },
    /// Whatever has not landed never will.
    End(usize),
    Sweep(usize),
    LosePower([u64; 4]),
}

fn head_of(address: usize) -> u64 {
    let extent = Extent { address: 4096 + 64 * address as u64, bytes: 64 };
    Head::Record { extent, external: false, expires: false }.to_word(&GEOMETRY, Bucket::default())
}

fn slot([head, fields, subject, tie]: [u64; 4]) -> Slot {
    Slot { head, summary: [fields, subject, tie] }
}

fn summary_of((seq, subject): (u64, u64)) -> Summary {
    let vote = Vote { rank: Rank { seq, ..Rank::default() }, ..Vote::default() };
    Summary { vote, subject: Some(Fingerprint(subject)), ..Summary::default() }
}

/// The four words of a slot that holds `state` under `head`.
fn words_of(head: u64, state: (u64, u64)) -> [u64; 4] {
    let summary = Slot::summary_words(&GEOMETRY, Bucket::default(), head, &summary_of(state));
    let [fields, subject, tie] = summary.expect("a small rank fits");
    [head, fields, subject, tie]
}

impl World {
    /// The seq and the subject in the record that the head names. `None` for the first head, which is folded.
    fn state(&self) -> Option<(u64, u64)> {
        let address = (0..ADDRESSES).find(|&address| head_of(address) == self.words[HEAD])?;
        let Space::Used { seq, subject } = self.spaces[address] else { panic!("a head names free space") };
        Some((seq, subject))
    }

    fn believed(&self) -> Option<Summary> {
        slot(self.words).summary(&GEOMETRY, Bucket::default())
    }

    fn end(&mut self, writer: usize) {
        self.steps[writer] = None;
        for space in &mut self.spaces {
            if let Space::InGrace { awaited } = space {
                awaited[writer] = false;
                if *awaited == [false; 2] {
                    *space = Space::Free;
                }
            }
        }
    }

    fn after_power_loss(&self) -> Vec<[u64; 4]> {
        let with_each_value = |mixes: Vec<[u64; 4]>, word: usize| {
            let vary = |mix: [u64; 4]| {
                let values = self.earlier[word].iter().chain([&self.words[word]]);
                values.map(move |&value| std::array::from_fn(|it| if it == word { value } else { mix[it] }))
            };
            mixes.into_iter().flat_map(vary).collect()
        };
        (0..4).fold(vec![self.words], with_each_value)
    }
}

impl Model for Rules {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let words = [Slot::initial_head(&GEOMETRY, 0), 0, 0, 0];
        let spaces = [Space::Free; ADDRESSES];
        vec![World { words, earlier: Default::default(), spaces, steps: [None; 2], swaps: 0 }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for (writer, step) in world.steps.iter().enumerate() {
            let Some(step) = step else {
                actions.push(Action::Look(writer));
                continue;
            };
            actions.push(Action::End(writer));
            actions.extend((0..4).map(|word| Action::Land { writer, word }));
            if !step.has_sent {
                actions.extend((*self == Rules::Heal).then_some(Action::Heal(writer)));
                for address in 0..ADDRESSES {
                    actions.extend([false, true].map(|by_cas| Action::Swap { writer, address, by_cas }));
                }
            }
        }
        actions.extend((0..ADDRESSES).map(Action::Sweep));
        actions.extend(world.after_power_loss().into_iter().map(Action::LosePower));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Look(writer) => {
                let (seen, base) = (world.words, world.state().unwrap_or_default());
                world.steps[writer] =
                    Some(Step { seen, base, has_sent: false, holds: None, under_way: [None; 4] });
                world.earlier = Default::default();
            }
            Action::Swap { writer, address, by_cas } => {
                let (step, head) = (world.steps[writer].as_mut()?, head_of(address));
                let is_barred = *self != Rules::AnyHead && slot(step.seen).may_vouch_for(head);
                if is_barred || world.spaces[address] != Space::Free || world.swaps == SWAPS_MAX {
                    return None;
                }
                let (seq, subject) = (step.base.0 + 1, writer as u64);
                let new = words_of(head, (seq, subject));
                let change = |word| Change {
                    expected: (by_cas || word == HEAD).then_some(step.seen[word]),
                    new: new[word],
                };
                step.under_way = std::array::from_fn(|word| Some(change(word)));
                (step.has_sent, step.holds) = (true, Some(address));
                world.spaces[address] = Space::Used { seq, subject };
                world.swaps += 1;
            }
            Action::Heal(writer) => {
                let step = world.steps[writer].as_mut()?;
                let new = words_of(step.seen[HEAD], step.base);
                if Head::is_folded(new[HEAD]) || new == step.seen {
                    return None;
                }
                let change = |word| Change { expected: Some(step.seen[word]), new: new[word] };
                step.under_way = std::array::from_fn(|word| (word != HEAD).then(|| change(word)));
                step.has_sent = true;
            }
            Action::Land { writer, word } => {
                let Change { expected, new } = world.steps[writer].as_mut()?.under_way[word].take()?;
                if expected.is_none_or(|expected| expected == world.words[word]) {
                    world.earlier[word].insert(std::mem::replace(&mut world.words[word], new));
                }
            }
            Action::End(writer) => world.end(writer),
            Action::Sweep(address) => {
                let is_held = world.steps.iter().flatten().any(|step| step.holds == Some(address));
                let is_used = matches!(world.spaces[address], Space::Used { .. });
                if is_held || !is_used || world.words[HEAD] == head_of(address) {
                    return None;
                }
                world.earlier = Default::default();
                let awaited = world.steps.map(|step| step.is_some());
                world.spaces[address] =
                    if awaited == [false; 2] { Space::Free } else { Space::InGrace { awaited } };
            }
            Action::LosePower(words) => {
                (world.words, world.earlier) = (words, Default::default());
                (0..2).for_each(|writer| world.end(writer));
            }
        }
        // Power loss multiplies the worlds, and the wrong rules fail without it.
        if *self != Rules::Real {
            world.earlier = Default::default();
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_true = |_: &Rules, world: &World| {
            world.believed().zip(world.state()).is_none_or(|(believed, state)| believed == summary_of(state))
        };
        let is_reused = |_: &Rules, world: &World| {
            world.believed().is_some_and(|summary| summary.rank().seq > ADDRESSES as u64)
        };
        vec![Property::always(TRUE, is_true), Property::sometimes("an address is used again", is_reused)]
    }
}

/// Visits every world, prints the outcome, and returns whether the search passed.
pub fn report(rules: Rules, threads: usize) -> bool {
    let checker =
        rules.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    print!("{:<28} {:>11} worlds  ", "summary", checker.unique_state_count());
    match checker.discovery(TRUE) {
        Some(path) => println!("FAILED: {:#?}", path.into_actions()),
        None if checker.discoveries().is_empty() => panic!("no address is ever used again"),
        None => println!("passed"),
    }
    checker.discovery(TRUE).is_none()
}

#[test]
fn a_summary_that_is_believed_is_true() {
    assert!(report(Rules::Real, 2));
}

#[test]
fn a_head_must_not_fit_the_tie_that_was_found() {
    assert!(!report(Rules::AnyHead, 2));
}

#[test]
fn a_reader_must_not_put_a_summary_back() {
    assert!(!report(Rules::Heal, 2));
}
