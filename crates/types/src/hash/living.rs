//! How a hash lists and draws its fields while lapsed ones are still in its tree. That must not cost much more than the living do.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tree::{Pair, gather};

use super::Hash;
use super::deadlines::{BY_FIELD, REMOVALS_MAX};
use crate::collection::{Collection, Key, PASS_COST, SELECT_COST, STEP_COST};
use crate::error::{Error, Result};
use crate::members::{self, Draw, PREFIX_BYTES};

/// A span is read whole if it has at most so many fields for each without a deadline. To halve it would cost more.
const FIELDS_PER_FIND_MAX: u64 = (SELECT_COST / PASS_COST) as u64;

/// The ranks of some neighbouring fields, and those of their deadlines. Both indexes have the same order.
struct Span {
    fields: Range<u64>,
    deadlines: Range<u64>,
}

impl Span {
    fn untimed(&self) -> u64 {
        (self.fields.end - self.fields.start).saturating_sub(self.deadlines.end - self.deadlines.start)
    }
}

impl Hash<'_> {
    /// Runs `read` on the same hash. If a few fields have lapsed, that is a copy without them, which [has ranks](Self::has_ranks).
    #[doc(hidden)]
    pub fn with_ranks<T>(&self, read: impl FnOnce(Collection) -> Result<T>) -> Result<T> {
        if !(1..=REMOVALS_MAX).contains(&self.timing.lapsed) {
            return read(self.collection.view());
        }
        self.collection.spend(1, self.collection.root.backlog())?;
        let (mut root, nodes, meter) =
            (self.collection.root.clone(), self.collection.nodes, self.collection.meter);
        Hash::open(Collection::new(&mut root, nodes, meter), &[])?.remove_lapsed()?;
        read(Collection::reading(&root, nodes, meter))
    }

    /// The fields that have not lapsed, in the order of the tree. Without `values`, those are left empty.
    pub(super) fn living_pairs(&self, values: bool) -> Result<Vec<Pair>> {
        let mut fields = self.living_fields()?;
        fields.sort_by_cached_key(|field| members::key_of(field));
        self.pairs_of(fields, values)
    }

    /// Draws among all stored fields and drops the lapsed, unless that would take more tries than there are living ones.
    pub(super) fn draw_living(&self, draw: Draw) -> Result<Vec<Vec<u8>>> {
        let (stored, living) = (self.stored(), self.count()?);
        // An eighth more than it takes on average, so that a large draw seldom falls short.
        let mut tries =
            draw.count.saturating_add(draw.count / 8).saturating_mul(stored).div_ceil(living.max(1));
        let mut dice = SmallRng::seed_from_u64(draw.seed);
        while tries < living {
            let wider = Draw { count: tries, seed: dice.random(), ..draw };
            let drawn = self.living(self.collection.draw_members(0..stored, wider, false)?, |it| &it.0)?;
            if drawn.len() as u64 >= draw.count {
                return Ok(drawn.into_iter().take(draw.count as usize).map(|(field, _)| field).collect());
            }
            tries = tries.saturating_mul(2);
        }
        let all = self.living_fields()?;
        draw.indexes(all.len() as u64, &self.collection)?.into_iter().map(|at| self.copy(&all[at])).collect()
    }

    fn living_fields(&self) -> Result<Vec<Vec<u8>>> {
        let timed = self.by_deadline(self.timing.lapsed..self.timing.timed)?;
        let mut fields = self.untimed_fields()?;
        fields.extend(timed.into_iter().map(|(_, field)| field));
        Ok(fields)
    }

    /// These fields, which must be in the tree, with their values. Without `values`, those are left empty.
    pub(super) fn pairs_of(&self, fields: Vec<Vec<u8>>, values: bool) -> Result<Vec<Pair>> {
        let values = match values {
            true => self.collection.read_members(&fields, |value| self.copy(value))?,
            false => vec![Some(Vec::new()); fields.len()],
        };
        fields
            .into_iter()
            .zip(values)
            .map(|(field, value)| Ok((field, value.ok_or(Error::MALFORMED)?)))
            .collect()
    }

    /// No index lists these. But ranks tell how many any span has, so it halves the spans that have some.
    fn untimed_fields(&self) -> Result<Vec<Vec<u8>>> {
        let stored = self.stored();
        let mut spans = vec![Span { fields: 0..stored, deadlines: stored..stored + self.timing.timed }];
        let mut found = Vec::new();
        while !spans.is_empty() {
            // The spans of one round miss their nodes together.
            let searches = spans.iter().map(|span| match self.search(span, &mut found) {
                Err(Error::Tree(error)) => Err(error),
                halves => Ok(halves),
            });
            spans = gather::<_, Result<Vec<_>>>(searches)??.into_iter().flatten().collect();
        }
        Ok(found)
    }

    /// Adds the span's fields without a deadline to `found`, or else returns its halves.
    fn search(&self, span: &Span, found: &mut Vec<Vec<u8>>) -> Result<Vec<Span>> {
        let (Span { fields, deadlines }, Collection { root, nodes, .. }) = (span, &self.collection);
        let as_deadline =
            |key: &[u8], _: &[u8]| Key::from_iter([BY_FIELD].into_iter().chain(key.iter().skip(1).copied()));
        let count = fields.end - fields.start;
        if span.untimed() == 0 {
            return Ok(Vec::new());
        } else if count > span.untimed() * FIELDS_PER_FIND_MAX {
            self.collection.spend(1, SELECT_COST)?;
            let middle = fields.start + count / 2;
            let key = root
                .walk(*nodes, middle..middle + 1, false, as_deadline)
                .next()
                .ok_or(Error::MALFORMED)??;
            let parting = root.rank(*nodes, &key)?.clamp(deadlines.start, deadlines.end);
            return Ok(vec![
                Span { fields: fields.start..middle, deadlines: deadlines.start..parting },
                Span { fields: middle..fields.end, deadlines: parting..deadlines.end },
            ]);
        }
        self.collection.spend(2 * count, PASS_COST)?;
        let mut timed = root.walk(*nodes, deadlines.clone(), false, |key, _| Key::from_slice(key));
        let mut next_timed = timed.next().transpose()?;
        for key in root.walk(*nodes, fields.clone(), false, as_deadline) {
            let key = key?;
            if next_timed.as_ref() == Some(&key) {
                next_timed = timed.next().transpose()?;
            } else {
                self.collection.spend(1, STEP_COST + key.len())?;
                found.push(key.get(PREFIX_BYTES..).ok_or(Error::MALFORMED)?.to_vec());
            }
        }
        Ok(Vec::new())
    }
}
