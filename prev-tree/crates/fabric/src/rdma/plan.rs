//! Turns a frame into what a card is given. [`Translator`] decides the order and the fences, and the simulator tests
//! that. This file adds what only real hardware needs:
//!
//! | a card | so the plan |
//! |---|---|
//! | acknowledges a change before it has reached memory | reads after the last change, which pushes all of them there |
//! | cuts long verbs into packets, counting from their start | begins them at the start of a word |
//! | may have no verb FLUSH | reads in its place |
//! | knows nothing of leases | leaves each change of a key to the agent, once all before it has completed |

use std::ops::Range;

use super::messages::FlushBy;
use crate::card::{Flushing, Translator};
use crate::wire::{Greeting, LEASE_SLOT_BYTES, Refusal, SCRATCH, Verb, Verbs, lease_address};

/// Longer reads and writes are cut up, so that each piece fits in a link's buffer.
const PIECE_BYTES_MAX: u64 = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action<'a> {
    /// Of whole words. Only the `wanted` bytes of them go in the reply.
    Read {
        address: u64,
        length: usize,
        wanted: Range<usize>,
    },
    Write {
        address: u64,
        bytes: &'a [u8],
    },
    Cas {
        address: u64,
        expected: u64,
        new: u64,
    },
    Flush {
        address: u64,
        length: usize,
    },
    /// Waits until all verbs before it have completed, and so costs a round trip.
    Fence,
    /// For the agent.
    ReplaceKey {
        slot: u32,
        expected: u64,
        new: u64,
    },
}

/// The frames before this one must have been answered.
pub fn plan(
    verbs: Verbs,
    has_pass: bool,
    greeting: Greeting,
    flush_by: FlushBy,
) -> Result<Vec<Action>, Refusal> {
    verbs.clone().try_for_each(|verb| check(verb?, has_pass, greeting))?;
    let flushing = if flush_by == FlushBy::Nothing { Flushing::Needless } else { Flushing::ByRequest };
    let mut plan = Plan::default();
    for request in Translator::new(greeting, flushing).requests(verbs.flatten()) {
        let (address, length) = request.verb.span();
        // The flushes of reads and CASes come last, behind a fence. Where a read flushes, what it has seen is durable
        // already, and a CAS is once it has been read back.
        if flush_by == FlushBy::Reading && request.fenced && matches!(request.verb, Verb::Flush { .. }) {
            break;
        }
        if request.fenced {
            plan.actions.push(Action::Fence);
        }
        match request.verb {
            _ if length == 0 => {}
            Verb::Cas { expected, new, .. } if request.verb.changes_lease(&greeting) => {
                plan.read_changes_back();
                let slot = ((address - SCRATCH) / LEASE_SLOT_BYTES) as u32;
                plan.actions.extend([Action::Fence, Action::ReplaceKey { slot, expected, new }]);
            }
            Verb::Cas { expected, new, .. } => plan.push(Action::Cas { address, expected, new }),
            Verb::Read { .. } => plan.read(address..address + length as u64),
            Verb::Write { bytes, .. } => plan.write(address, bytes),
            Verb::Flush { .. } if flush_by == FlushBy::Reading => plan.read_back(address),
            Verb::Flush { .. } => plan.push(Action::Flush { address, length }),
            Verb::Fence => unreachable!("a fence is a mark on a request"),
        }
    }
    plan.read_changes_back();
    if plan.actions.iter().all(|action| *action == Action::Fence) {
        // An answer must show that the box is there, and the lease still good.
        plan.read_back(SCRATCH);
    }
    Ok(plan.actions)
}

/// What a box on TCP refuses, and any change of a lease's key that is not a CAS of just that word.
fn check(verb: Verb, has_pass: bool, greeting: Greeting) -> Result<(), Refusal> {
    let (address, length) = verb.span();
    let end = address + length as u64;
    let is_within = if address >= SCRATCH {
        end <= SCRATCH + greeting.scratch_bytes
    } else {
        end <= greeting.region_bytes && has_pass
    };
    let is_allowed = match verb {
        Verb::Cas { .. } if verb.changes_lease(&greeting) => address.is_multiple_of(LEASE_SLOT_BYTES),
        Verb::Cas { .. } => address.is_multiple_of(8),
        Verb::Write { .. } if address >= SCRATCH => {
            let next_key = (address + 8) / LEASE_SLOT_BYTES * LEASE_SLOT_BYTES;
            next_key >= end.min(lease_address(greeting.lease_slots))
        }
        _ => true,
    };
    if is_within && is_allowed { Ok(()) } else { Err(Refusal::OutOfRange) }
}

/// Cuts `bytes` at every multiple of [`PIECE_BYTES_MAX`] from the start of its first word.
fn pieces(bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts = (bytes.start / 8 * 8..bytes.end).step_by(PIECE_BYTES_MAX as usize);
    let pieces = starts.map(move |start| start.max(bytes.start)..bytes.end.min(start + PIECE_BYTES_MAX));
    pieces.filter(|piece| !piece.is_empty())
}

#[derive(Default)]
struct Plan<'a> {
    actions: Vec<Action<'a>>,
    /// The last address that was changed and has no read behind it: in the region, and in the scratch space.
    unread_changes: [Option<u64>; 2],
}

impl<'a> Plan<'a> {
    fn read(&mut self, bytes: Range<u64>) {
        for piece in pieces(bytes) {
            let address = piece.start / 8 * 8;
            let wanted = (piece.start - address) as usize..(piece.end - address) as usize;
            self.push(Action::Read { address, length: wanted.end.next_multiple_of(8), wanted });
        }
    }

    fn write(&mut self, address: u64, bytes: &'a [u8]) {
        let end = address + bytes.len() as u64;
        let first_word = address.next_multiple_of(8).min(end);
        for piece in pieces(address..first_word).chain(pieces(first_word..end)) {
            let bytes = &bytes[(piece.start - address) as usize..(piece.end - address) as usize];
            self.push(Action::Write { address: piece.start, bytes });
        }
    }

    fn read_changes_back(&mut self) {
        self.unread_changes.into_iter().flatten().for_each(|address| self.read_back(address));
    }

    fn read_back(&mut self, address: u64) {
        self.push(Action::Read { address: address / 8 * 8, length: 8, wanted: 0..0 });
    }

    fn push(&mut self, action: Action<'a>) {
        let space = |address: u64| usize::from(address >= SCRATCH);
        match action {
            Action::Read { address, .. } => self.unread_changes[space(address)] = None,
            Action::Write { address, .. } | Action::Cas { address, .. } => {
                self.unread_changes[space(address)] = Some(address)
            }
            Action::Flush { .. } | Action::Fence | Action::ReplaceKey { .. } => {}
        }
        self.actions.push(action);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Flush, Link, Time, wire};

    /// The plan for one frame, as `verb@address+length`. Addresses in the scratch space begin with `s`.
    fn planned(flush_by: FlushBy, queue: impl FnOnce(&Link)) -> Result<String, Refusal> {
        let greeting =
            Greeting { region_bytes: 1 << 20, scratch_bytes: 4096, lease_slots: 4, ..Greeting::default() };
        let (link, port) = Link::new(greeting);
        queue(&link);
        let frame = port.take_frame(Time::ZERO).unwrap();
        let at = |address: u64| format!("{}{}", if address >= SCRATCH { "s" } else { "" }, address % SCRATCH);
        let spell = |action| match action {
            Action::Read { address, length, .. } => format!("read@{}+{length}", at(address)),
            Action::Write { address, bytes } => format!("write@{}+{}", at(address), bytes.len()),
            Action::Cas { address, .. } => format!("cas@{}", at(address)),
            Action::Flush { address, length } => format!("flush@{}+{length}", at(address)),
            Action::Fence => "|".into(),
            Action::ReplaceKey { slot, .. } => format!("agent@{slot}"),
        };
        let actions = plan(wire::open_request(&frame)?.1, true, greeting, flush_by)?;
        Ok(Vec::from_iter(actions.into_iter().map(spell)).join(" "))
    }

    #[test]
    fn a_record_is_durable_before_its_head_and_the_head_before_the_answer() {
        let swap = |link: &Link| {
            link.write(512, &[1; 64], Flush::Yes);
            link.cas(64, 0, 1, Flush::Yes);
        };
        for (flush_by, expected) in [
            (FlushBy::Nothing, "write@512+64 cas@64 read@64+8"),
            (FlushBy::Reading, "write@512+64 read@512+8 | cas@64 read@64+8"),
            (FlushBy::Verb, "write@512+64 flush@512+64 | cas@64 | flush@64+8 read@64+8"),
        ] {
            assert_eq!(planned(flush_by, swap).unwrap(), expected);
        }
    }

    #[test]
    fn only_the_verb_flush_costs_a_read_a_second_round_trip() {
        let look = |link: &Link| drop(link.read(64, 32, Flush::Yes));
        assert_eq!(planned(FlushBy::Reading, look).unwrap(), "read@64+32");
        assert_eq!(planned(FlushBy::Verb, look).unwrap(), "read@64+32 | flush@64+32");
    }

    #[test]
    fn no_packet_can_end_inside_a_word() {
        let unaligned = |link: &Link| {
            link.write(3, &[1; 70_000], Flush::No);
            link.read(3, 70_000, Flush::No);
        };
        let expected = "write@3+5 write@8+65536 write@65544+4459 read@0+65536 read@65536+4472";
        assert_eq!(planned(FlushBy::Nothing, unaligned).unwrap(), expected);
    }

    #[test]
    fn a_key_is_changed_by_the_agent_and_in_no_other_way() {
        let leave = |link: &Link| {
            link.write(lease_address(2) + 8, &[1; 8], Flush::No);
            link.cas(lease_address(2), 7, 0, Flush::No);
        };
        assert_eq!(planned(FlushBy::Nothing, leave).unwrap(), "write@s40+8 read@s40+8 | agent@2");
        for (offset, length) in [(0, 8), (7, 1), (8, 9), (15, 2)] {
            let write =
                |link: &Link| drop(link.write(lease_address(2) + offset, &vec![0; length], Flush::No));
            assert_eq!(planned(FlushBy::Nothing, write), Err(Refusal::OutOfRange));
        }
    }

    #[test]
    fn a_frame_that_asks_for_nothing_still_reaches_the_box() {
        let poll = |link: &Link| drop(link.read(SCRATCH, 0, Flush::No));
        assert_eq!(planned(FlushBy::Nothing, poll).unwrap(), "read@s0+8");
    }
}
