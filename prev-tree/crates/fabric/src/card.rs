//! How an RDMA card is made to keep the contract in [`wire`](crate::wire).
//!
//! A card takes **work requests**, and promises less than a box does:
//!
//! - A write or a CAS may take effect before an earlier read, CAS or flush, unless it is *fenced*. A fenced
//!   request does not leave until all of those have been answered, which costs a round trip.
//! - After a lost packet a read runs again, and sees what is there by then. A flush or a CAS does not.
//! - The numbers of its connections and keys can repeat after a reboot.
//!
//! This file has no I/O. The simulator's card runs the same requests as a real one.

use crate::wire::{BootId, Flush, Greeting, SCRATCH, Verb};

/// What makes bytes durable behind a card.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flushing {
    /// Whatever is visible is durable.
    Needless,
    /// Each flush is a request of its own.
    ByRequest,
}

/// One work request. Its verb has no flush attached, and is never a [`Verb::Fence`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request<'a> {
    pub verb: Verb<'a>,
    pub fenced: bool,
    /// Where its answer begins in the body of the frame's reply.
    pub reply_at: usize,
}

/// Turns the frames of one connection into work requests.
pub struct Translator {
    greeting: Greeting,
    flushing: Flushing,
    /// A [`Verb::Fence`] has come, and no write or CAS since.
    fence_asked: bool,
    /// The flush of a write may still be under way.
    write_unflushed: bool,
}

impl Translator {
    pub fn new(greeting: Greeting, flushing: Flushing) -> Translator {
        Translator { greeting, flushing, fence_asked: false, write_unflushed: false }
    }

    /// The requests for the connection's next frame, which is answered once all of them are.
    pub fn requests<'a>(&mut self, verbs: impl IntoIterator<Item = Verb<'a>>) -> Vec<Request<'a>> {
        let mut requests = Vec::new();
        let mut last_flushes = Vec::new();
        let mut reply_at = 0;
        for verb in verbs {
            let (address, length) = verb.span();
            let mut push = |verb, fenced| requests.push(Request { verb, fenced, reply_at });
            match verb {
                Verb::Fence => self.fence_asked = true,
                Verb::Flush { .. } => {}
                Verb::Read { length, .. } => push(Verb::Read { address, length, flush: Flush::No }, false),
                Verb::Write { bytes, .. } => {
                    push(Verb::Write { address, bytes, flush: Flush::No }, self.fence_if(self.fence_asked));
                }
                Verb::Cas { expected, new, .. } => {
                    // The agent serves a change of a lease, so that cannot carry a fence for the card.
                    let is_due =
                        (self.fence_asked || self.write_unflushed) && !verb.changes_lease(&self.greeting);
                    push(Verb::Cas { address, expected, new, flush: Flush::No }, self.fence_if(is_due));
                }
            }
            if verb.flushes() && address < SCRATCH && self.flushing == Flushing::ByRequest {
                let flush = Verb::Flush { address, length: length as u32 };
                if verb.flushes_before_cas() {
                    push(flush, false);
                    self.write_unflushed = true;
                } else {
                    // The read that ends a swap covers its summary and its head.
                    while last_flushes.pop_if(|earlier| covers(&flush, earlier)).is_some() {}
                    last_flushes.push(flush);
                }
            }
            reply_at += verb.reply_bytes();
        }
        // A read may run again until it is answered, and return bytes that came after its flush. So these flushes wait
        // for all answers, behind one fence.
        for (index, verb) in last_flushes.into_iter().enumerate() {
            requests.push(Request { verb, fenced: self.fence_if(index == 0), reply_at });
        }
        requests
    }

    /// One fence serves every purpose.
    fn fence_if(&mut self, is_due: bool) -> bool {
        if is_due {
            (self.fence_asked, self.write_unflushed) = (false, false);
        }
        is_due
    }
}

fn covers(outer: &Verb, inner: &Verb) -> bool {
    let ((start, length), (inner_start, inner_length)) = (outer.span(), inner.span());
    start <= inner_start && inner_start + inner_length as u64 <= start + length as u64
}

/// What a card adds to every address during one boot of its box. A request that was meant for an earlier boot may
/// arrive with a key that is valid again, and must then miss.
pub fn base_address(boot: BootId) -> u64 {
    // A multiple of 1 GiB keeps every page's alignment. Below 2^62, no sum with an address overflows.
    boot.0 >> 32 << 30
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_base_address_has_all_its_bits_from_chance_and_none_from_the_medium() {
        for bit in 32..64 {
            assert_ne!(base_address(BootId::new(7, 0)), base_address(BootId::new(7, 1 << bit)));
        }
    }
}
