//! Deliveries to a group's consumers. An entry is **pending** from its delivery until it is acknowledged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range, RangeBounds};

use tree::{Pair, gather};

use super::codec::{Reader, Writer};
use super::entries::{Entry, Header, Stream};
use super::groups::{Consumer, ConsumerRecord, GroupRecord};
use super::id::Id;
use crate::collection::{Collection, Key, Order, SEARCH_COST, Write, Writes};
use crate::error::{CHANGE_BYTES_MAX, Error, Result, ensure};

/// A consumer that gets nothing is noted as seen only this often. Otherwise each poll would be a write.
const SEEN_STEP_MS: u64 = 50;
/// About what a delivery adds to the root, besides the consumer's name.
const DELIVERY_BYTES: usize = 40;
/// A search for idle entries reads this many at first, and then twice as many each time.
const FIRST_SEARCH: u64 = 16;

/// An entry that has been delivered and not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pending {
    /// The entry, which may have been removed since.
    pub id: Id,
    /// The name of the consumer that got it last.
    pub consumer: Vec<u8>,
    /// When that was, in milliseconds since 1970.
    pub delivered_ms: u64,
    /// How often it has been delivered.
    pub deliveries: u64,
}

/// How a consumer takes pending entries over. By default it takes any, and each counts as delivered once more, now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Claim {
    /// Leaves those that were delivered less than this long ago.
    pub idle_ms: u64,
    /// Gives them this time of delivery.
    pub delivered_ms: Option<u64>,
    /// Gives them this count of deliveries.
    pub deliveries: Option<u64>,
    /// Unless a count is given, leaves it as it is.
    pub is_uncounted: bool,
    /// Takes entries that are not pending too.
    pub is_forced: bool,
    /// The group is to read on from this id, unless it has got further.
    pub last_id: Id,
}

/// What [`Stream::claim_from`] has done.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sweep {
    /// Where to go on, unless it has reached the end.
    pub next: Option<Id>,
    /// The entries that the consumer has got.
    pub claimed: Vec<Id>,
    /// Those that had been removed from the stream, and so have ceased to be pending.
    pub gone: Vec<Id>,
}

/// What the tree holds for a pending entry, without the consumer's name.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Delivery {
    pub at_ms: u64,
    count: u64,
    /// The consumer's number.
    pub owner: u64,
}

impl Delivery {
    pub fn decode(value: &[u8]) -> Option<(Delivery, &[u8])> {
        let mut reader = Reader(value);
        Some((
            Delivery { at_ms: reader.number()?, count: reader.number()?, owner: reader.number()? },
            reader.0,
        ))
    }
}

fn pending_in(id: Id, value: &[u8]) -> Option<Pending> {
    let (delivery, name) = Delivery::decode(value)?;
    Some(Pending { id, consumer: name.to_vec(), delivered_ms: delivery.at_ms, deliveries: delivery.count })
}

fn removals(group: GroupRecord, id: Id, old: Delivery) -> [Write<Key>; 2] {
    [None, Some(old.owner)].map(|index| Write::removal(group.pending_prefix(index).id(id).0))
}

/// One call of a consumer, and what it is going to write.
struct Visit<'n> {
    header: Header,
    group: GroupRecord<'n>,
    consumer: ConsumerRecord<'n>,
    before: (GroupRecord<'n>, Option<ConsumerRecord<'n>>),
    now_ms: u64,
    writes: Writes<Key>,
}

impl Visit<'_> {
    /// So many deliveries leave room in the root for the other commands of a transaction.
    fn deliveries_max(&self) -> u64 {
        (CHANGE_BYTES_MAX / 2 / (DELIVERY_BYTES + self.consumer.name.len())) as u64
    }

    fn delivery(&self, count: u64) -> Delivery {
        Delivery { at_ms: self.now_ms, count, owner: self.consumer.number }
    }

    /// Makes an entry pending for this consumer. Once for each id.
    fn give(&mut self, id: Id, old: Option<Delivery>, new: Delivery) {
        let (group, Delivery { at_ms, count, owner }) = (self.group, new);
        let key = |index| group.pending_prefix(index).id(id).0;
        let value = Writer::default().number(at_ms).number(count).number(owner).bytes(self.consumer.name);
        self.writes.push(Write { key: key(None), value: Some(value.0), was_there: old.is_some() });
        if old.is_none_or(|old| old.owner != owner) {
            self.writes.extend(old.map(|old| Write::removal(key(Some(old.owner)))));
            self.writes.push(Write { key: key(Some(owner)), value: Some(Key::new()), was_there: false });
        }
        self.group.highest_pending = group.highest_pending.max(id);
    }

    /// What a claim makes of an entry that is in the stream, unless it leaves that alone.
    fn claim(&mut self, old: Option<Delivery>, terms: Claim) -> Option<Delivery> {
        let count = match old {
            Some(old) if self.now_ms.saturating_sub(old.at_ms) >= terms.idle_ms => old.count,
            None if terms.is_forced => 1,
            _ => return None,
        };
        self.consumer.active_ms = Some(self.now_ms);
        let count = terms.deliveries.unwrap_or(count.saturating_add((!terms.is_uncounted).into()));
        Some(Delivery {
            at_ms: terms.delivered_ms.unwrap_or(u64::MAX).min(self.now_ms),
            ..self.delivery(count)
        })
    }
}

impl Stream<'_> {
    fn visit<'n>(&self, group: &'n [u8], name: &'n [u8]) -> Result<Visit<'n>> {
        let (group, mut header) = (self.group_record(group)?, self.header);
        let (known, now_ms) = (self.find_consumer(group, name)?, self.now_ms());
        let consumer = match known {
            Some(known) => ConsumerRecord { seen_ms: now_ms, ..known },
            None => ConsumerRecord::new(name, &mut header, now_ms)?,
        };
        Ok(Visit { header, group, consumer, before: (group, known), now_ms, writes: Writes::new() })
    }

    fn end_visit(&mut self, Visit { header, group, consumer, before, mut writes, .. }: Visit) -> Result<()> {
        writes.extend((group != before.0).then(|| group.write(true)));
        let is_news = |old: ConsumerRecord| match writes.is_empty() {
            true => old.seen_ms.abs_diff(consumer.seen_ms) >= SEEN_STEP_MS,
            false => old != consumer,
        };
        if before.1.is_none_or(is_news) {
            writes.push(consumer.write(group, before.1.is_some()));
        }
        self.write(header, writes)
    }

    fn deliveries_of(
        &self,
        group: GroupRecord,
        ids: impl Iterator<Item = Id>,
    ) -> Result<Vec<Option<Delivery>>> {
        self.read_pending(group, ids, |_, value| Some(Delivery::decode(value)?.0))
    }

    fn read_pending<T>(
        &self,
        group: GroupRecord,
        ids: impl Iterator<Item = Id>,
        decode: impl Fn(Id, &[u8]) -> Option<T>,
    ) -> Result<Vec<Option<T>>> {
        let Collection { root, nodes, .. } = &self.collection;
        gather(ids.map(|id| {
            if id > group.highest_pending {
                return Ok(Ok(None));
            }
            let decode = |value: &[u8]| {
                self.collection.spend(1, value.len()).and_then(|()| decode(id, value).ok_or(Error::MALFORMED))
            };
            root.read(*nodes, &group.pending_prefix(None).id(id).0, decode).map(Option::transpose)
        }))?
    }

    /// The next entries that the group has not read, which it has from here on.
    fn read_on(&self, group: &mut GroupRecord, count: u64) -> Result<Vec<Entry>> {
        let ids = (Bound::Excluded(group.progress.last_id), Bound::Unbounded);
        let entries = self.range(ids, Order::Ascending, count)?;
        group.progress = entries.iter().fold(group.progress, |so_far, it| self.header.advance(so_far, it.id));
        Ok(entries)
    }

    /// Gives a consumer up to `count` entries that its group has not read, and about 10,000 at most. They are pending
    /// until they are [acknowledged](Self::acknowledge).
    pub fn deliver(
        &mut self,
        group: impl AsRef<[u8]>,
        consumer: impl AsRef<[u8]>,
        count: u64,
    ) -> Result<Vec<Entry>> {
        let mut visit = self.visit(group.as_ref(), consumer.as_ref())?;
        let count = count.min(visit.deliveries_max());
        let entries = self.read_on(&mut visit.group, count)?;
        let ids = entries.iter().map(|entry| entry.id);
        for (id, old) in ids.clone().zip(self.deliveries_of(visit.group, ids)?) {
            visit.give(id, old, visit.delivery(1));
            visit.consumer.active_ms = Some(visit.now_ms);
        }
        self.end_visit(visit).map(|()| entries)
    }

    /// Like [`deliver`](Self::deliver), but they count as acknowledged at once.
    pub fn deliver_and_forget(
        &mut self,
        group: impl AsRef<[u8]>,
        consumer: impl AsRef<[u8]>,
        count: u64,
    ) -> Result<Vec<Entry>> {
        let mut visit = self.visit(group.as_ref(), consumer.as_ref())?;
        let entries = self.read_on(&mut visit.group, count)?;
        self.end_visit(visit).map(|()| entries)
    }

    /// Gives a consumer again the first of its pending entries with these ids: as many as [`deliver`](Self::deliver) would.
    /// One that has been removed from the stream has no fields.
    pub fn deliver_again(
        &mut self,
        group: impl AsRef<[u8]>,
        consumer: impl AsRef<[u8]>,
        ids: impl RangeBounds<Id>,
        count: u64,
    ) -> Result<Vec<(Id, Option<Vec<Pair>>)>> {
        let mut visit = self.visit(group.as_ref(), consumer.as_ref())?;
        let own = visit.group.pending_prefix(Some(visit.consumer.number));
        let ranks =
            Order::Ascending.narrow(self.pending_ranks(&own, ids)?, 0, count.min(visit.deliveries_max()));
        let ids = self.walk_pending(&own, ranks, Order::Ascending, |id, _| Some(id))?;
        let (entries, olds) = (self.get_each(&ids)?, self.deliveries_of(visit.group, ids.iter().copied())?);
        for ((&id, old), _) in ids.iter().zip(olds).zip(&entries).filter(|(_, fields)| fields.is_some()) {
            visit.give(id, old, visit.delivery(old.ok_or(Error::MALFORMED)?.count.saturating_add(1)));
        }
        self.end_visit(visit).map(|()| ids.into_iter().zip(entries).collect())
    }

    /// Those of these entries that are pending in a group.
    pub(super) fn pending_among(&self, group: &[u8], ids: &[Id]) -> Result<BTreeSet<Id>> {
        let (group, ids) = (self.group_record(group)?, self.distinct(ids)?);
        let found = self.deliveries_of(group, ids.iter().copied())?;
        Ok(ids.into_iter().zip(found).filter_map(|(id, delivery)| delivery.and(Some(id))).collect())
    }

    /// Ends the wait for these entries, and says how many were pending.
    pub fn acknowledge(&mut self, group: impl AsRef<[u8]>, ids: &[Id]) -> Result<u64> {
        self.collection.supersede();
        let (group, ids) = (self.group_record(group.as_ref())?, self.distinct(ids)?);
        let olds = ids.iter().zip(self.deliveries_of(group, ids.iter().copied())?);
        let writes =
            Writes::from_iter(olds.filter_map(|(&id, old)| Some(removals(group, id, old?))).flatten());
        let count = writes.len() as u64 / 2;
        self.write(self.header, writes).map(|()| count)
    }

    /// Makes a consumer as a backup has it, with the entries that are pending for it. Its own count of those is ignored.
    pub fn restore_consumer(
        &mut self,
        group: impl AsRef<[u8]>,
        consumer: &Consumer,
        pending: &[Pending],
    ) -> Result<()> {
        let mut visit = self.visit(group.as_ref(), &consumer.name)?;
        let ids = self.distinct(&Vec::from_iter(pending.iter().map(|it| it.id)))?;
        let are_new = self.deliveries_of(visit.group, ids.iter().copied())?.iter().all(Option::is_none);
        ensure(
            visit.before.1.is_none() && are_new && ids.len() == pending.len(),
            Error::Refused("a group has a consumer or a pending entry twice"),
        )?;
        (visit.consumer.seen_ms, visit.consumer.active_ms) = (consumer.seen_ms, consumer.active_ms);
        for it in pending {
            visit.give(it.id, None, Delivery { at_ms: it.delivered_ms, ..visit.delivery(it.deliveries) });
        }
        self.end_visit(visit)
    }

    fn pending_ranks(&self, prefix: &Writer, ids: impl RangeBounds<Id>) -> Result<Range<u64>> {
        let Collection { root, nodes, .. } = &self.collection;
        let Some([start, end]) = prefix.clone().interval(ids) else { return Ok(0..0) };
        Ok(root.rank(*nodes, &start)?..root.rank(*nodes, &end)?)
    }

    fn walk_pending<T>(
        &self,
        prefix: &Writer,
        ranks: Range<u64>,
        order: Order,
        read: impl Fn(Id, &[u8]) -> Option<T>,
    ) -> Result<Vec<T>> {
        let read = |key: &[u8], value: &[u8]| read(Reader(key.strip_prefix(&prefix.0[..])?).id()?, value);
        self.collection.walk(ranks, order, true, read)
    }

    /// The lowest and the highest id that are pending in a group.
    pub fn pending_ends(&self, group: impl AsRef<[u8]>) -> Result<Option<(Id, Id)>> {
        let prefix = self.group_record(group.as_ref())?.pending_prefix(None);
        let all = self.pending_ranks(&prefix, ..)?;
        let end = |order: Order| {
            self.walk_pending(&prefix, order.narrow(all.clone(), 0, 1), order, |id, _| Some(id))
        };
        Ok(end(Order::Ascending)?.pop().zip(end(Order::Descending)?.pop()))
    }

    /// The first `count` pending entries of a group, or of one consumer, that have these ids and were delivered at least
    /// `idle_ms` ago.
    pub fn pending(
        &self,
        group: impl AsRef<[u8]>,
        consumer: Option<&[u8]>,
        ids: impl RangeBounds<Id>,
        idle_ms: u64,
        count: u64,
    ) -> Result<Vec<Pending>> {
        let group = self.group_record(group.as_ref())?;
        let owner = match consumer.map(|name| self.find_consumer(group, name)).transpose()? {
            Some(None) => return Ok(Vec::new()),
            known => known.flatten().map(|consumer| consumer.number),
        };
        let (prefix, now_ms) = (group.pending_prefix(owner), if idle_ms > 0 { self.now_ms() } else { 0 });
        let (all, mut found, mut seen) = (self.pending_ranks(&prefix, ids)?, Vec::new(), 0);
        while (found.len() as u64) < count && seen < all.end.saturating_sub(all.start) {
            let step = if idle_ms > 0 { seen.max(FIRST_SEARCH) } else { count };
            let ranks = Order::Ascending.narrow(all.clone(), seen, step);
            seen = ranks.end - all.start;
            let some = if owner.is_some() {
                let ids = self.walk_pending(&prefix, ranks, Order::Ascending, |id, _| Some(id))?;
                self.collection.spend(ids.len() as u64, SEARCH_COST)?;
                Option::from_iter(self.read_pending(group, ids.into_iter(), pending_in)?)
                    .ok_or(Error::MALFORMED)?
            } else {
                self.walk_pending(&prefix, ranks, Order::Ascending, pending_in)?
            };
            let idle = some.into_iter().filter(|it| now_ms.saturating_sub(it.delivered_ms) >= idle_ms);
            found.extend(idle.take(count as usize - found.len()));
        }
        Ok(found)
    }

    /// Gives a consumer those of these entries that meet the terms, and returns their ids. Any that have been removed
    /// from the stream cease to be pending.
    pub fn claim(
        &mut self,
        group: impl AsRef<[u8]>,
        consumer: impl AsRef<[u8]>,
        ids: &[Id],
        terms: Claim,
    ) -> Result<Vec<Id>> {
        let visit = self.visit(group.as_ref(), consumer.as_ref())?;
        self.collection.spend(ids.len() as u64, SEARCH_COST)?;
        let olds = self.deliveries_of(visit.group, ids.iter().copied())?;
        let candidates = Vec::from_iter(ids.iter().copied().zip(olds));
        Ok(self.claim_among(visit, &candidates, u64::MAX, terms)?.claimed)
    }

    /// Like [`claim`](Self::claim), for the pending entries from `start` on. It ends when `count` are claimed or gone, or
    /// when it has looked at ten times as many.
    pub fn claim_from(
        &mut self,
        group: impl AsRef<[u8]>,
        consumer: impl AsRef<[u8]>,
        start: Id,
        count: u64,
        terms: Claim,
    ) -> Result<Sweep> {
        let visit = self.visit(group.as_ref(), consumer.as_ref())?;
        let (prefix, count) = (visit.group.pending_prefix(None), count.min(visit.deliveries_max()));
        let ranks = Order::Ascending.narrow(self.pending_ranks(&prefix, start..)?, 0, 10 * count + 1);
        let read = |id, value: &[u8]| Some((id, Some(Delivery::decode(value)?.0)));
        let mut candidates = self.walk_pending(&prefix, ranks, Order::Ascending, read)?;
        let beyond = candidates.get(10 * count as usize).map(|&(id, _)| id);
        candidates.truncate(10 * count as usize);
        let sweep = self.claim_among(visit, &candidates, count, terms)?;
        Ok(Sweep { next: sweep.next.or(beyond), ..sweep })
    }

    fn claim_among(
        &mut self,
        mut visit: Visit,
        candidates: &[(Id, Option<Delivery>)],
        count: u64,
        terms: Claim,
    ) -> Result<Sweep> {
        self.collection.spend(candidates.len() as u64, SEARCH_COST)?;
        let present: Vec<bool> = gather(candidates.iter().map(|&(id, _)| self.contains(id)))?;
        // An id may come twice. This has its first and its latest state.
        let (mut changes, mut sweep) = (BTreeMap::new(), Sweep::default());
        for (&(id, first), is_present) in candidates.iter().zip(present) {
            let old = changes.get(&id).map_or(first, |&(_, latest)| latest);
            if (sweep.claimed.len() + sweep.gone.len()) as u64 == count {
                sweep.next = Some(id);
                break;
            } else if !is_present && old.is_some() {
                changes.insert(id, (first, None));
                sweep.gone.push(id);
            } else if is_present && let Some(new) = visit.claim(old, terms) {
                changes.insert(id, (first, Some(new)));
                sweep.claimed.push(id);
            }
        }
        for (id, (old, new)) in changes {
            match new {
                Some(new) => visit.give(id, old, new),
                None => visit.writes.extend(old.into_iter().flat_map(|old| removals(visit.group, id, old))),
            }
        }
        visit.group.progress.last_id = visit.group.progress.last_id.max(terms.last_id);
        self.end_visit(visit).map(|()| sweep)
    }
}
