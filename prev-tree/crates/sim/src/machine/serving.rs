//! How a box serves a frame.
//!
//! Connections interleave between any two verbs, and within a read or a write, whose words go in any
//! order. A flush completes at the last permitted moment, and covers only what was written before it.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use fabric::Pass;
use fabric::card::Flushing;
use fabric::wire::{self, PREFIX_BYTES, Refusal, SCRATCH, Verb};

use super::network::Connection;
use super::{Access, Dice, ModelBox, Network};

/// How often a flush asks whether its disk still hangs.
const HUNG_POLL_EVERY: Duration = Duration::from_millis(20);

/// A flush that has been asked for and is not complete.
pub(super) struct Owed {
    span: Range<usize>,
    serial: u64,
    of_write: bool,
}

impl Owed {
    pub fn new(address: u64, length: usize, serial: u64) -> Owed {
        Owed { span: address as usize..address as usize + length, serial, of_write: false }
    }
}

impl ModelBox {
    pub(super) fn admit(&self, pass: Option<Pass>, verb: &Verb) -> Result<(), Refusal> {
        let (greeting, (address, length)) = (self.greeting(), verb.span());
        let end = if address >= SCRATCH { SCRATCH + greeting.scratch_bytes } else { greeting.region_bytes };
        let misaligned = matches!(verb, Verb::Cas { .. }) && address % 8 != 0;
        if address + length as u64 > end || misaligned || (pass.is_none() && address < SCRATCH) {
            return Err(Refusal::OutOfRange);
        }
        let admitted = pass.is_none_or(|Pass { slot, key }| {
            slot < greeting.lease_slots && self.word(wire::lease_address(slot)) == key
        });
        if admitted { Ok(()) } else { Err(Refusal::Revoked) }
    }

    /// The reply to one request. If this is dropped, the rest of the frame never happens.
    pub(super) async fn serve(
        self: &Rc<Self>,
        network: &Network,
        connection: &Connection,
        frame: &[u8],
    ) -> Result<Vec<u8>, Refusal> {
        let (pass, verbs) = wire::open_request(frame)?;
        let mut reply = Vec::with_capacity(256);
        reply.resize(PREFIX_BYTES, 0);
        let mut owed: Vec<Owed> = Vec::new();
        for verb in verbs {
            let verb = verb?;
            if verb == Verb::Fence {
                continue;
            }
            let ((address, length), reply_start) = (verb.span(), reply.len());
            reply.resize(reply_start + verb.reply_bytes(), 0);
            self.perform(network, connection, pass, verb, &mut reply[reply_start..], &mut owed).await?;
            if address < SCRATCH && verb.flushes() {
                let flush = Owed::new(address, length, self.medium.borrow().serial());
                owed.push(Owed { of_write: verb.flushes_before_cas(), ..flush });
            }
        }
        if !owed.is_empty() {
            network.dawdle(connection).await;
            self.settle(network, &mut owed, |_| true).await;
        }
        wire::seal(&mut reply);
        Ok(reply)
    }

    /// Runs one verb, without its flush. A CAS first completes the flushes that are `owed` to writes.
    pub(super) async fn perform(
        self: &Rc<Self>,
        network: &Network,
        connection: &Connection,
        pass: Option<Pass>,
        verb: Verb<'_>,
        answer: &mut [u8],
        owed: &mut Vec<Owed>,
    ) -> Result<(), Refusal> {
        self.admit(pass, &verb)?;
        for piece in pieces(network, &connection.dice, &verb).into_iter().flatten() {
            network.dawdle(connection).await;
            self.admit(pass, &verb)?;
            if matches!(verb, Verb::Cas { .. }) && self.settle(network, owed, |it| it.of_write).await {
                self.admit(pass, &verb)?;
            }
            let access = Access {
                sender: &connection.requests.from,
                target: self,
                verb: narrow(verb, piece.clone()),
                whole: verb,
            };
            let stops = self.stops.get();
            let interrupted = network.observe(&access);
            if self.stops.get() > stops {
                // An observer has cut the power, so neither this verb nor any later one happens.
                return std::future::pending().await;
            }
            self.apply(access.verb, answer.get_mut(piece.start..).unwrap_or_default());
            if self.card.is_some_and(|card| card.flushing == Flushing::Needless) {
                self.flush_all(network);
            }
            if interrupted {
                network.world.sleep(Default::default()).await;
            }
        }
        Ok(())
    }

    fn flush_all(&self, network: &Network) {
        let whole = 0..self.greeting().region_bytes as usize;
        if !self.medium.borrow().is_durable(whole.clone()) {
            self.medium.borrow_mut().flush(whole, u64::MAX);
            network.observe_flush(self);
        }
    }

    /// Completes the flushes that are `due`. Returns whether it had to wait for a disk that hangs.
    pub(super) async fn settle(
        &self,
        network: &Network,
        owed: &mut Vec<Owed>,
        due: impl Fn(&Owed) -> bool,
    ) -> bool {
        let mut waited = false;
        let is_dirty = |flush: &Owed| due(flush) && !self.medium.borrow().is_durable(flush.span.clone());
        let had_new_bytes = owed.iter().any(is_dirty);
        let needs_disk = had_new_bytes || (!self.hang.get().spares_clean_bytes && owed.iter().any(&due));
        while needs_disk && network.world.now() < self.hang.get().until {
            network.world.sleep(HUNG_POLL_EVERY).await;
            waited = true;
        }
        for flush in owed.extract_if(.., |flush| due(flush)) {
            self.medium.borrow_mut().flush(flush.span, flush.serial);
        }
        if had_new_bytes {
            network.observe_flush(self);
        }
        waited
    }

    fn apply(&self, verb: Verb, answer: &mut [u8]) {
        match verb {
            Verb::Read { address, length, .. } => {
                self.peek(address, length as usize, |bytes| answer[..bytes.len()].copy_from_slice(bytes));
            }
            Verb::Write { address, bytes, .. } => self.store_or_slip(address, bytes),
            Verb::Cas { address, expected, new, .. } => {
                let found = self.word(address);
                answer[..8].copy_from_slice(&found.to_le_bytes());
                if found == expected {
                    self.store_or_slip(address, &new.to_le_bytes());
                }
            }
            Verb::Flush { .. } | Verb::Fence => {}
        }
    }
}

/// The verb's bytes as one piece, or torn at two word boundaries and in any order.
fn pieces(network: &Network, dice: &Dice, verb: &Verb) -> [Option<Range<usize>>; 3] {
    let (address, length) = verb.span();
    if length <= 8 || matches!(verb, Verb::Flush { .. }) || !dice.one_in(network.weather().tear_one_in) {
        return [Some(0..length), None, None];
    }
    let boundary =
        || ((address + dice.below(length) as u64).next_multiple_of(8) - address).min(length as u64);
    let (one, other) = (boundary() as usize, boundary() as usize);
    let mut pieces = [0..one.min(other), one.min(other)..one.max(other), one.max(other)..length];
    pieces.swap(2, dice.below(3));
    pieces.swap(1, dice.below(2));
    pieces.map(|piece| Some(piece).filter(|piece| !piece.is_empty()))
}

fn narrow(verb: Verb, piece: Range<usize>) -> Verb {
    let address = verb.span().0 + piece.start as u64;
    match verb {
        Verb::Read { flush, .. } => Verb::Read { address, length: piece.len() as u32, flush },
        Verb::Write { bytes, flush, .. } => Verb::Write { address, bytes: &bytes[piece], flush },
        whole => whole,
    }
}
