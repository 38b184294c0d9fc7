//! Reads a run of buckets in one step: all their slots, then the records of those that are wanted, and then the blobs that lie
//! elsewhere. It changes nothing and judges no damage. Whatever is unusual, it leaves to a step of that bucket's own.

use bytes::Bytes;
use fabric::{Flush, Ticket};
use layout::{Blob, Bucket, CutId, Entry, Extent, Head, Header, Parsed, Role, Slot, at_cut};
use protocol::cut::Remembrance;
use protocol::{Rank, Replica};
use replica::register::Asker;
use replica::{Fault, Slots, Step};
use smallvec::SmallVec;

use super::marks::Mark;
use super::{Contents, Wanted, remembrance};
use crate::scan;
use crate::types::Item;

/// For the records of one run, and again for its other blobs.
const BYTES_MAX: usize = 2 << 20;

pub(super) struct Run {
    /// How many buckets it has dealt with.
    pub length: u32,
    pub read: Vec<Contents>,
    pub left: Vec<Bucket>,
}

enum Sighting {
    Unchanged,
    Record(Place),
    Empty(Mark),
    Unclear,
}

/// Where a committed state's record is.
struct Place {
    bucket: Bucket,
    rank: Rank,
    holder: Replica,
    slot: Slot,
    extent: Extent,
}

/// A bucket whose blobs are at hand, or on their way.
struct Opened {
    mark: Mark,
    blobs: SmallVec<[(Entry, Result<Bytes, Ticket>); 2]>,
}

/// Deals with up to `length` buckets from the step's on, and stops once it has `depth` to read. It passes over those that are
/// still in the state which is `known` of them.
pub(super) async fn read(
    step: &Step,
    cut: CutId,
    wanted: Wanted,
    (length, depth): (u32, usize),
    known: impl Fn(u32) -> Mark,
) -> Result<Run, Fault> {
    let slots = step.survey(length).await;
    if !step.group().is_quorum(slots.replicas()) {
        return Err(Fault::Silent);
    }
    let mut run = Run { length: 0, read: Vec::new(), left: Vec::new() };
    let (mut asked, mut bytes) = (Vec::new(), 0);
    while run.length < length && asked.len() + run.left.len() < depth && bytes < BYTES_MAX {
        let bucket = Bucket { index: step.bucket.index + run.length, ..step.bucket };
        match sight(step, &slots, bucket, known(bucket.index)) {
            Sighting::Unchanged => {}
            Sighting::Empty(mark) => run.read.push(Contents { index: bucket.index, mark, items: Vec::new() }),
            Sighting::Unclear => run.left.push(bucket),
            Sighting::Record(place) => {
                let (link, Extent { address, bytes: size }) =
                    (step.route(place.holder)?.lease.reader(), place.extent);
                bytes += size as usize;
                asked.push((place, link.read(address, size as usize, Flush::No)));
            }
        }
        run.length += 1;
    }
    let (mut opened, mut room) = (Vec::with_capacity(asked.len()), BYTES_MAX);
    for (place, record) in &asked {
        let has_come = step.answer(place.holder, record).await.is_ok();
        opened.push(has_come.then(|| open(step, cut, wanted, place, record, &mut room)).flatten());
    }
    for ((place, _), opened) in asked.iter().zip(opened) {
        match gather(step, place, opened).await {
            Some(contents) => run.read.push(contents),
            None => run.left.push(place.bucket),
        }
    }
    Ok(run)
}

fn sight(step: &Step, slots: &Slots, bucket: Bucket, known: Mark) -> Sighting {
    let offset = bucket.index - step.bucket.index;
    // Nearly all buckets of a difference end here.
    let stated = || step.group().unanimous(slots.at(offset).map(|(_, slot)| slot.stated_rank()));
    if known.state != 0
        && stated().is_some_and(|rank| Mark::of_state(step.map().timeline, rank) == known.state)
    {
        return Sighting::Unchanged;
    }
    let Some((committed, holder)) = scan::surveyed(step, slots, offset, Asker::Export) else {
        return Sighting::Unclear;
    };
    let rank = committed.rank();
    let state = Mark::of_state(step.map().timeline, rank);
    if state == known.state {
        return Sighting::Unchanged;
    }
    let Some((_, slot)) = slots.at(offset).find(|&(replica, _)| replica == holder) else {
        return Sighting::Unclear;
    };
    // A child that is marked as unborn has no summary.
    let may_be_unborn = step.map().parent(bucket).is_some() && step.partition().growth.is_unborn(rank, false);
    let is_sound = |extent| step.route(holder).is_ok_and(|it| it.lease.plan.segment_of(extent).is_some());
    match slot.sound_head(step.geometry(), bucket) {
        _ if may_be_unborn => Sighting::Unclear,
        Some(Head::Folded(_)) => Sighting::Empty(Mark { state, contents: 0 }),
        Some(Head::Record { extent, .. }) if is_sound(extent) => {
            Sighting::Record(Place { bucket, rank, holder, slot, extent })
        }
        _ => Sighting::Unclear,
    }
}

/// Asks for the blobs that have not come with the `record`, if there is `room` for them.
fn open(
    step: &Step,
    cut: CutId,
    wanted: Wanted,
    &Place { bucket, rank, holder, slot, extent }: &Place,
    record: &Ticket,
    room: &mut usize,
) -> Option<Opened> {
    let (geometry, level) = (step.geometry(), step.partition().growth.level());
    let Parsed::Sound(header) = Header::parse(geometry, bucket, slot.head, record.peek()?.ok()?) else {
        return None;
    };
    (!slot.disowns(geometry, bucket, &header)).then_some(())?;
    let mut state = header.state;
    (state.rank == rank && !state.guarded && !state.unborn).then_some(())?;
    state.entries.retain(|entry| geometry.index_of(level, entry) == bucket.index);
    let then;
    let has_kept = state.entries.iter().any(|entry| entry.role == Role::Kept);
    let entries = if has_kept {
        then = at_cut(&state.entries, cut);
        &then[..]
    } else {
        &state.entries[..]
    };
    let remembrance = remembrance(cut, &state.entries, entries, state.guarded);
    (remembrance != Remembrance::Nothing).then_some(())?;

    let values = entries.iter().filter(|entry| entry.role == Role::Value && wanted.has(entry));
    let inline = |entry: &Entry| {
        let start = usize::try_from(entry.address.checked_sub(extent.address)?).ok()?;
        Some(start..start + entry.blob_bytes()).filter(|it| it.end <= extent.bytes as usize)
    };
    (!values.clone().any(Entry::is_in_pieces)).then_some(())?;
    *room =
        room.checked_sub(values.clone().filter(|it| inline(it).is_none()).map(Entry::blob_bytes).sum())?;
    let link = step.route(holder).ok()?.lease.reader();
    let blob = |entry: &Entry| match inline(entry) {
        Some(range) => (*entry, Ok(record.share(range))),
        None => (*entry, Err(link.read(entry.address, entry.blob_bytes(), Flush::No))),
    };
    let mark = Mark::of(step.map().timeline, rank, entries, remembrance);
    Some(Opened { mark, blobs: values.map(blob).collect() })
}

async fn gather(step: &Step, place: &Place, opened: Option<Opened>) -> Option<Contents> {
    let (Opened { mark, blobs }, mut items) = (opened?, Vec::<(Bytes, Item)>::new());
    let mut parts = Vec::new();
    let mut blobs = blobs.into_iter().peekable();
    while let Some((entry, blob)) = blobs.next() {
        let bytes = match blob {
            Ok(bytes) => bytes,
            Err(ticket) => ticket.share(0..step.answer(place.holder, &ticket).await.ok()?.len()),
        };
        let Blob { key, mut value } = entry.open(step.geometry(), bytes, None)?;
        if blobs.peek().is_some_and(|(next, _)| next.fingerprint == entry.fingerprint) {
            parts.push(value);
            continue;
        } else if !parts.is_empty() {
            parts.push(value);
            value = std::mem::take(&mut parts).concat().into();
        }
        items.push((key, Item::new(&entry, value)));
    }
    Some(Contents { index: place.bucket.index, mark, items })
}
