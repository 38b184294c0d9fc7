//! Checking, with one step, the buckets of a run that are **at rest**: all three replicas have the same sound state, with
//! nothing in it but values. Such a bucket has no fault, and a reader would answer from that state. Any other gets its own step.

use client::internal::KeyCount;
use layout::{Bucket, Entry, Head, Role, State, ValueKind};
use replica::Step;
use replica::bulk::{BULK_RECORD_BYTES_MAX, Wanted, Whole};

use crate::worker::scrub::{Row, positions};

/// The records that are asked for at once, on all replicas together. The first lot is small, for the link may be slow.
const FIRST_LOT_BYTES: usize = 128 << 10;
const LOT_BYTES: usize = 512 << 10;

/// What the buckets at rest hold.
#[derive(Default)]
pub struct AtRest {
    pub keys: KeyCount,
    pub buckets_with_roots: Vec<Bucket>,
}

/// Takes the buckets at rest out of `rows`, which the step has read.
pub async fn pass_those_at_rest(step: &Step, rows: &mut Vec<Row>) -> AtRest {
    let (mut at_rest, mut passed) = (AtRest::default(), Vec::new());
    if step.group().members() != positions() || step.partition().growth.is_splitting() {
        return at_rest;
    }
    let mut sizes = rows.iter().filter_map(|row| Some((row, record_bytes(step, row)?))).peekable();
    let mut lot_bytes = FIRST_LOT_BYTES;
    while sizes.peek().is_some() {
        let (mut wanted, mut bytes) = (Vec::new(), 0);
        while let Some((Row { bucket, slots, .. }, more_bytes)) = sizes.next_if(|_| bytes < lot_bytes) {
            wanted.extend(slots.iter().map(|&(replica, slot)| Wanted { bucket: *bucket, replica, slot }));
            bytes += more_bytes;
        }
        // The state on the first replica of a bucket, and the place of the last that is known to have the same.
        let mut first: Option<(State, usize)> = None;
        let compare = |place: usize, Whole { header, .. }| {
            let is_next = |(held, last): &(State, usize)| last + 1 == place && is_same(held, &header.state);
            match (place % 3, first.as_ref().is_some_and(is_next)) {
                (0, _) => first = Some((header.state, place)),
                (1, true) => first.iter_mut().for_each(|(_, last)| *last = place),
                (_, true) if is_plain(&header.state) => {
                    at_rest.add(step, wanted[place].bucket, &header.state);
                    passed.push(wanted[place].bucket.index);
                }
                _ => first = None,
            }
            Ok(())
        };
        if step.read_wholes(&wanted, lot_bytes, compare).await.is_err() {
            break;
        }
        lot_bytes = LOT_BYTES;
    }
    let mut passed = passed.into_iter().peekable();
    rows.retain(|row| passed.next_if_eq(&row.bucket.index).is_none());
    at_rest
}

impl AtRest {
    fn add(&mut self, step: &Step, bucket: Bucket, state: &State) {
        let level = step.partition().growth.level();
        let home = |entry: &Entry| Bucket { index: step.geometry().index_of(level, entry), ..bucket };
        self.keys = self.keys + KeyCount::of(state.entries.iter().filter(|entry| home(entry) == bucket));
        let roots =
            state.entries.iter().filter(|entry| entry.is_key() && entry.kind == ValueKind::COLLECTION);
        self.buckets_with_roots.extend(roots.map(home));
    }
}

/// The size of a bucket's three records, if they are small and its notes say nothing odd.
fn record_bytes(step: &Step, row: &Row) -> Option<usize> {
    let bytes = |(_, slot): &(_, layout::Slot)| match slot.sound_head(step.geometry(), row.bucket)? {
        Head::Record { extent, .. } if extent.bytes <= BULK_RECORD_BYTES_MAX => Some(extent.bytes as usize),
        _ => None,
    };
    (row.slots.len() == 3 && !row.has_odd_note).then(|| row.slots.iter().map(bytes).sum())?
}

fn is_same(one: &State, other: &State) -> bool {
    one.mark() == other.mark()
        && one.entries.iter().map(Entry::unplaced).eq(other.entries.iter().map(Entry::unplaced))
}

fn is_plain(state: &State) -> bool {
    !state.guarded && !state.unborn && state.entries.iter().all(|entry| entry.role == Role::Value)
}
