//! A speed-up: gets that want the same bytes from a box, in the same frame, share one verb and its answer.
//!
//! A get shares only a read that has not left yet. So the box reads after that get began, as it would have for a verb
//! of the get's own. Each get still checks the answer for itself, and none waits for another.

use std::cell::RefCell;

use fabric::{Flush, Link, Stub, Ticket};

const PLACE_BITS: u32 = 7;

#[derive(Default)]
struct Read {
    what: Option<(u64, usize, Flush)>,
    stub: Stub,
}

/// The latest reads, by a hash of their address.
pub struct SameReads(RefCell<[Read; 1 << PLACE_BITS]>);

impl Default for SameReads {
    fn default() -> SameReads {
        SameReads(RefCell::new(std::array::from_fn(|_| Read::default())))
    }
}

impl SameReads {
    /// Like [`Link::read`], but the read may come before other verbs that are already in the frame.
    #[inline]
    pub fn read(&self, link: &Link, address: u64, length: usize, flush: Flush) -> Ticket {
        // A server with few calls has nothing to share, and this table would only cost it misses of the CPU's cache.
        if !link.has_open_frame() {
            return link.read(address, length, flush);
        }
        // A slot has the same address on several boxes.
        let hash = (address ^ link.greeting().boot.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let last = &mut self.0.borrow_mut()[(hash >> (64 - PLACE_BITS)) as usize];
        let what = Some((address, length, flush));
        if last.what == what
            && let Some(ticket) = link.ticket_if_unsent(&last.stub)
        {
            return ticket;
        }
        let ticket = link.read(address, length, flush);
        *last = Read { what, stub: ticket.stub() };
        ticket
    }
}
