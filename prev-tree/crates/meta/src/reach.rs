//! What a run of heads keeps alive: their records, the blobs that those name, and the pieces of either.

use std::iter::repeat;

use bytes::Bytes;
use fabric::{Broken, Flush, Link, Ticket};
use futures::TryFutureExt;
use futures::future::{Either, try_join_all};
use layout::{Array, Bucket, Entry, Extent, Head, Header, Parsed, PieceList, Plan, SLOT_BYTES, Slot};
use replica::PieceReader;

/// Short enough not to hold up the servers that share the box's thread.
pub const SLOTS_PER_READ: u32 = 1024;

/// Slots that lie side by side in one array.
#[derive(Clone, Copy)]
pub struct Run {
    pub array: Array,
    pub first: Bucket,
    pub count: u32,
}

/// What each head of a run keeps alive, and whether all of them and their records could be read. The heads are flushed, or a power
/// loss could bring back an older one.
pub async fn reachable(
    link: &Link,
    plan: &Plan,
    Run { array, first, count }: Run,
) -> Result<(Vec<(Bucket, Extent)>, bool), Broken> {
    let geometry = &plan.geometry;
    let slots = link.read(plan.slot(array, first.index), count as usize * SLOT_BYTES, Flush::Yes).await?;
    let mut extents = Vec::new();
    let mut directories = Vec::new();
    let mut has_read_all = true;
    let slots = (first.index..).zip(slots.chunks(SLOT_BYTES).map(Slot::from_bytes));
    for (index, slot) in slots.filter(|&(index, slot)| slot.head != Slot::initial_head(geometry, index)) {
        // What a damaged or quarantined head named is kept too. It may be all that is left of a write.
        let Some(word) = slot.readable_head(geometry, Bucket { index, ..first }) else {
            has_read_all = false;
            continue;
        };
        let (bucket, slot) = (Bucket { index, ..first }, Slot { head: word, ..slot });
        let Some(Head::Record { extent, external, .. }) = slot.sound_head(geometry, bucket) else { continue };
        extents.push((bucket, extent));
        if external && plan.segment_of(extent).is_some() {
            let header = link.read(extent.address, Header::GUESS_BYTES.min(extent.bytes as usize), Flush::No);
            directories.push((bucket, slot, extent, header));
        }
    }
    // Each further read is sent before any is waited for.
    let mut lists = Vec::new();
    let mut unusual = Vec::new();
    for (bucket, slot, extent, start) in directories {
        let start = start.await?;
        match Header::parse(geometry, bucket, slot.head, &start) {
            Parsed::Sound(header) if slot.disowns(geometry, bucket, &header) => has_read_all = false,
            Parsed::Sound(header) => {
                extents.extend(repeat(bucket).zip(outside(&header, extent)));
                lists.extend(lists_of(&header).map(|list| (bucket, read_list(link, list, extent, &start))));
            }
            _ => unusual.push(
                reach_of_unusual(link, plan, bucket, slot, extent, start).map_ok(move |it| (bucket, it)),
            ),
        }
    }
    for (bucket, found) in try_join_all(unusual).await? {
        // Nobody can follow a header with more than a bit flipped, and its repair copies everything afresh.
        has_read_all &= found.header.is_some();
        extents.extend(repeat(bucket).zip(found.pieces));
        if let Some(header) = found.header {
            extents.extend(repeat(bucket).zip(outside(&header, found.record)));
            lists.extend(
                lists_of(&header).map(|list| (bucket, read_list(link, list, found.record, &Bytes::new()))),
            );
        }
    }
    let mut nested = Vec::new();
    for (bucket, list) in lists {
        let list = match list {
            Either::Left(bytes) => bytes,
            Either::Right(ticket) => ticket.await?,
        };
        // A value whose list is damaged cannot be read here, and is copied afresh as well.
        match PieceList::parse(plan, &list) {
            Some(PieceList { pieces, nested: false }) => {
                extents.extend(pieces.iter().map(|it| (bucket, it.extent())))
            }
            _ => nested.push(pieces_behind(link, plan, list).map_ok(move |it| repeat(bucket).zip(it))),
        }
    }
    extents.extend(try_join_all(nested).await?.into_iter().flatten());
    Ok((extents, has_read_all))
}

/// What a header's entries name outside their `record`.
fn outside(header: &Header, record: Extent) -> impl Iterator<Item = Extent> {
    let record = record.address..record.address + u64::from(record.bytes);
    header.state.entries.iter().map(Entry::extent).filter(move |extent| !record.contains(&extent.address))
}

fn lists_of(header: &Header) -> impl Iterator<Item = Extent> {
    header.state.entries.iter().filter(|entry| entry.is_in_pieces()).map(Entry::extent)
}

/// A list usually follows its header, and so is within the `start` of the `record` that has been read.
fn read_list(link: &Link, list: Extent, record: Extent, start: &Bytes) -> Either<Bytes, Ticket> {
    let offset = list.address.wrapping_sub(record.address) as usize;
    match offset.checked_add(list.bytes as usize) {
        Some(end) if end <= start.len() => Either::Left(start.slice(offset..end)),
        _ => Either::Right(link.read(list.address, list.bytes as usize, Flush::No)),
    }
}

/// The mender will undo one flipped bit in a list, and the list then needs its pieces.
fn piece_reader<'a>(
    link: &'a Link,
    plan: &'a Plan,
) -> PieceReader<'a, impl AsyncFn(Ticket) -> Result<Bytes, Broken>> {
    PieceReader {
        link,
        plan,
        wait: async |ticket: Ticket| ticket.await,
        parse: PieceList::parse_through_flip,
    }
}

async fn pieces_behind(link: &Link, plan: &Plan, list: Bytes) -> Result<Vec<Extent>, Broken> {
    let mut pieces = Vec::new();
    let reader = piece_reader(link, plan);
    reader.follow(&list, |piece| pieces.push(piece)).await?;
    Ok(pieces)
}

/// A record whose header is long, lies in pieces, or is damaged.
struct Unusual {
    record: Extent,
    header: Option<Header>,
    /// Those of the header.
    pieces: Vec<Extent>,
}

async fn reach_of_unusual(
    link: &Link,
    plan: &Plan,
    bucket: Bucket,
    slot: Slot,
    record: Extent,
    start: Bytes,
) -> Result<Unusual, Broken> {
    let mut pieces = Vec::new();
    let reader = piece_reader(link, plan);
    let mut bytes = reader.read(&start, |piece| pieces.push(piece)).await?.to_vec();
    if bytes.is_empty() {
        bytes = link.read(record.address, record.bytes as usize, Flush::No).await?.to_vec();
    }
    // The mender will undo one flipped bit, and the record then needs its blobs.
    let header = Header::restore(&plan.geometry, bucket, slot.head, &mut bytes);
    let header = header.filter(|header| !slot.disowns(&plan.geometry, bucket, header));
    Ok(Unusual { record, header, pieces })
}
