//! The one read of freed bytes that the audit allows a server: it follows a location hint on chance, right behind
//! its read of the slot whose head shows that the location hint was wrong.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fabric::wire::Verb;
use layout::{Extent, Head, LocationHint};
use protocol::Rank;

use super::{Anatomy, Place, span};
use crate::machine::Access;

/// A box tears one read into at most so many.
const PIECES_MAX: usize = 3;

#[derive(Default)]
struct Reader {
    /// The start and end of what each location hint that it has read names.
    hinted: BTreeSet<(u64, u64)>,
    /// By boot id: the head that it read last on a box, and the pieces of heap that it has read there since.
    /// Anything else that it does there ends the chance.
    last_heads: BTreeMap<u64, (u64, Vec<Range<u64>>)>,
}

#[derive(Default)]
pub struct Chances(RefCell<BTreeMap<String, Reader>>);

impl Chances {
    /// Must be shown every verb of a server.
    pub fn excuses(&self, access @ &Access { sender, target, verb, .. }: &Access, anatomy: Anatomy) -> bool {
        let ((address, length), mut readers) = (verb.span(), self.0.borrow_mut());
        let (reader, boot) = (readers.entry(sender.name.clone()).or_default(), target.greeting().boot.0);
        let last_head = reader.last_heads.remove(&boot);
        match (verb, anatomy.place_meant_by(access), last_head) {
            (Verb::Read { .. }, Place::Head { .. }, _) => {
                _ = reader.last_heads.insert(boot, (target.word(address), Vec::new()))
            }
            (Verb::Read { .. }, Place::LocationHint, _) => {
                let word = target.word(address);
                let extent = LocationHint(word).extent(Rank { seq: word, ..Rank::default() });
                reader.hinted.extend(extent.map(span).map(|span| (span.start, span.end)));
            }
            // A torn read comes in pieces. An old connection may still be reaching the scratch space.
            (Verb::Read { .. }, Place::Summary { .. }, Some(head)) => {
                _ = reader.last_heads.insert(boot, head)
            }
            (_, Place::LeaseKey { .. } | Place::Epoch | Place::Shown | Place::StagedMap, Some(head)) => {
                _ = reader.last_heads.insert(boot, head)
            }
            // Behind a card, later verbs may pass the read of the heap.
            (Verb::Write { .. } | Verb::Cas { .. } | Verb::Flush { .. }, _, Some(head))
                if target.card.is_some() =>
            {
                _ = reader.last_heads.insert(boot, head)
            }
            (Verb::Read { .. }, Place::Heap { .. }, Some((head, mut pieces))) => {
                let end = address + length as u64;
                let is_new = pieces.iter().all(|piece| piece.end <= address || end <= piece.start);
                let whole = pieces.iter().fold(address..end, |whole, piece| {
                    whole.start.min(piece.start)..whole.end.max(piece.end)
                });
                let mut around = reader.hinted.range(..=(whole.start, u64::MAX));
                if is_new && pieces.len() < PIECES_MAX && around.any(|hinted| whole.end <= hinted.1) {
                    pieces.push(address..end);
                    reader.last_heads.insert(boot, (head, pieces));
                    let covers = |extent: Extent| extent.address <= address && end <= span(extent).end;
                    let named = Head::from_word(head, &anatomy.plan.geometry, Default::default());
                    return !matches!(named, Some(Head::Record { extent, .. }) if covers(extent));
                }
            }
            _ => {}
        }
        false
    }
}
