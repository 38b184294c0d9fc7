//! Undoing a flipped bit, which puts back the very bytes that a replica held. See [`Heard::restorable`].
//!
//! It needs no other replica and no space, so it comes before any quarantine. What it follows is still there,
//! because a sweep looks through one flipped bit in a head, a header or a list of pieces in the same way.

use std::cell::{Cell, RefCell};

use fabric::Flush;
use futures::future::try_join_all;
use layout::{Entry, Extent, Head, Header, Piece, PieceList, Slot};
use protocol::{Heard, Replica};

use crate::space::pieces::PieceReader;
use crate::step::{Fault, Step};

/// A word in which a bit has flipped.
struct Flip {
    address: u64,
    found: u64,
    right: u64,
}

/// Restores each damaged replica that has only single bits flipped, and hears it again. False if there was none.
pub async fn restore(step: &Step) -> Result<bool, Fault> {
    let mut has_restored = false;
    for replica in step.judge(Heard::restorable).iter() {
        let Some(flips) = find_flips(step, replica).await? else { continue };
        for Flip { address, found, right } in flips {
            // If this loses, somebody else has dealt with the damage.
            let cas = step.route(replica)?.lease.link.cas(address, found, right, Flush::Yes);
            step.answer(replica, &cas).await?;
        }
        step.forget(replica);
        step.ask(replica.into());
        step.hear(replica.into()).await;
        has_restored = true;
    }
    Ok(has_restored)
}

/// All that is wrong with a replica, with the head last. `None` if some of it is more than a flipped bit.
async fn find_flips(step: &Step, replica: Replica) -> Result<Option<Vec<Flip>>, Fault> {
    let (geometry, route) = (step.geometry(), step.route(replica)?);
    let found = step.slot(replica).head;
    let Some(right) = Head::restore(found, geometry, step.bucket) else { return Ok(None) };
    let slot = Slot { head: right, ..step.slot(replica) };
    let flips = RefCell::new(Vec::new());
    match slot.sound_head(geometry, step.bucket) {
        // No record can confirm a folded head. Noise that passes for one nearly always shows a generation to come.
        Some(Head::Folded(rank)) if found != right && rank.view.generation <= step.group().generation() => {}
        Some(Head::Record { extent, .. }) => {
            let restore = |record: &mut [u8]| Header::restore(geometry, step.bucket, right, record);
            let header = examine(step, replica, extent, true, &flips, restore).await?;
            let Some(header) = header.filter(|header| !slot.disowns(geometry, step.bucket, header)) else {
                return Ok(None);
            };
            // A search takes long, and one that fails settles the matter.
            let has_hope = Cell::new(true);
            // All at once, or a large bucket would take longer than a step may.
            let examine_blob = async |entry: &Entry| {
                let restore = |blob: &mut [u8]| {
                    has_hope.set(has_hope.get() && entry.restore(geometry, blob));
                    has_hope.get().then_some(())
                };
                examine(step, replica, entry.extent(), entry.is_in_pieces(), &flips, restore).await
            };
            if try_join_all(header.state.entries.iter().map(examine_blob)).await?.contains(&None) {
                return Ok(None);
            }
        }
        _ => return Ok(None),
    }
    let mut flips = flips.take();
    flips.extend((found != right).then_some(Flip { address: route.address, found, right }));
    Ok(Some(flips))
}

/// Reads `extent`, or the pieces that it lists. Adds to `flips` each word that `restore` changes, and each of a list.
async fn examine<T>(
    step: &Step,
    replica: Replica,
    extent: Extent,
    may_be_list: bool,
    flips: &RefCell<Vec<Flip>>,
    restore: impl FnOnce(&mut [u8]) -> Option<T>,
) -> Result<Option<T>, Fault> {
    let lease = &step.route(replica)?.lease;
    if lease.plan.segment_of(extent).is_none() {
        return Ok(None);
    }
    let wait = async |ticket| step.shared_answer(replica, ticket).await;
    let reader = PieceReader { link: &lease.link, plan: &lease.plan, wait, parse: PieceList::parse };
    let mut pieces = vec![Piece::from(extent)];
    let mut may_be_list = may_be_list && extent.bytes as usize <= PieceList::OUTERMOST_BYTES_MAX;
    for _ in 0..=PieceList::DEPTH_MAX {
        let whole_words = Vec::from_iter(pieces.iter().map(|piece| piece.extent().into()));
        let found = reader.join(&whole_words).await?;
        let mut right = found.to_vec();
        let Some(list) = may_be_list.then(|| PieceList::restore(&lease.plan, &mut right)).flatten() else {
            let restored = restore(&mut right);
            flips.borrow_mut().extend(differences(&whole_words, &found, &right));
            return Ok(restored);
        };
        flips.borrow_mut().extend(differences(&whole_words, &found, &right));
        (pieces, may_be_list) = (list.pieces, list.nested);
    }
    Ok(None)
}

/// The words in which `right` differs from what was `found` in `pieces`.
fn differences(pieces: &[Piece], found: &[u8], right: &[u8]) -> impl Iterator<Item = Flip> {
    let addresses = pieces.iter().flat_map(|it| (it.address..it.address + u64::from(it.bytes)).step_by(8));
    let words = addresses.zip(layout::words(found).zip(layout::words(right)));
    let changed = words.filter(|(_, (found, right))| found != right);
    changed.map(|(address, (found, right))| Flip { address, found, right })
}
