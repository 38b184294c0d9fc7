//! Compaction. Servers reuse holes, so nothing is moved as long as the holes fit what is written. When a box
//! runs short of large ones, the mender takes perforated segments off the free list, lets one pass of the
//! scrub move their records elsewhere, and closes them. The next sweep finds them empty.
//!
//! That also restores the reserve for deletes. Deletes free more than they take, but may cut large holes up and
//! free only small ones. The last reserve is out of their reach, so there is room to move records into.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use fabric::Flush;
use futures::future::join_all;
use layout::{BoxId, Bucket, Extent, Head, Map, Plan, Segment, Slot, Tier};
use meta::sweep::segment_table;
use protocol::Replica;
use replica::board;

use crate::leader::Leader;
use crate::session::Session;
use crate::setback::Setback;

/// How often the table is read, and how long apart, while victims wait for their sweep.
const LOOKS_MAX: u32 = 8;
const FIRST_LOOK_AFTER: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Victims(BTreeMap<BoxId, OnBox>);

struct OnBox {
    plan: Plan,
    /// Sorted.
    held: Vec<u32>,
    /// The space that their records may move to.
    tier: Tier,
    /// The last victims, until a sweep has found them.
    closed: Vec<u32>,
    /// The segment table at the last pass.
    earlier: Vec<u64>,
}

fn closed_word(segment: u32) -> u64 {
    // A sweep that frees nothing closes a segment under nonce 0.
    Segment::Closed { nonce: segment + 1 }.to_word()
}

impl OnBox {
    fn new(plan: Plan) -> OnBox {
        OnBox { plan, held: Vec::new(), tier: Tier::Repair, closed: Vec::new(), earlier: Vec::new() }
    }

    fn contains(&self, extent: Extent) -> bool {
        self.plan.segment_of(extent).is_some_and(|(segment, _)| self.held.binary_search(&segment).is_ok())
    }

    async fn renew(&mut self, leader: &Leader<'_>, session: &Session) -> Result<(), Setback> {
        let link = &session.link;
        let held = Segment::Held(session.pass).to_word();
        for segment in self.held.drain(..) {
            link.cas(self.plan.segment_word(segment), held, closed_word(segment), Flush::Yes);
            self.closed.push(segment);
        }
        self.tier = Tier::Repair;
        // Without a sweep, more compaction would only use the reserves up.
        let Some(table) = self.table_once_swept(leader, session).await? else { return Ok(()) };

        // A damaged word may be a server's, and is left for the sweep to see.
        let is_sound = |word| Segment::is_plausible(word, &self.plan.geometry, link.greeting().lease_slots);
        let sound = (0..).zip(&table).filter(|&(_, &word)| is_sound(word));
        let segments = sound.map(|(segment, &word)| (segment, Segment::from_word(word)));
        let mut ready: Vec<_> = segments.filter(|(_, it)| matches!(it, Segment::Ready { .. })).collect();
        ready.sort_by_key(|(_, it)| Reverse(it.free_bytes()));
        let mut chosen = self.for_the_reserves(&ready);
        if chosen.is_empty() {
            chosen = self.for_large_values(&ready);
        } else {
            self.tier = Tier::Settle;
        }

        let take = |segment: u32| {
            (segment, link.cas(self.plan.segment_word(segment), table[segment as usize], held, Flush::Yes))
        };
        for (segment, taken) in chosen.into_iter().map(take).collect::<Vec<_>>() {
            if taken.word().await? == table[segment as usize] {
                self.held.push(segment);
            }
        }
        self.held.sort_unstable();
        self.earlier = table;
        Ok(())
    }

    /// The segment table, unless the last victims are still closed after a second or so.
    async fn table_once_swept(
        &mut self,
        leader: &Leader<'_>,
        session: &Session,
    ) -> Result<Option<Vec<u64>>, Setback> {
        for look in 0..LOOKS_MAX {
            let table = segment_table(&session.link, &self.plan).await?;
            self.closed.retain(|&segment| table[segment as usize] == closed_word(segment));
            if self.closed.is_empty() {
                return Ok(Some(table));
            }
            board::ask_for_sweep(&session.link);
            leader.host().sleep(FIRST_LOOK_AFTER * (1 << look)).await;
        }
        Ok(None)
    }

    /// If deletes are short of large holes: the emptiest segments, as many as half of the room that is left can take.
    fn for_the_reserves(&self, ready: &[(u32, Segment)]) -> Vec<u32> {
        let geometry = &self.plan.geometry;
        let reserve_bytes = |tier: Tier| tier.reserve_bytes(geometry, self.plan.segments);
        let roomy_bytes: u64 = ready.iter().map(|(_, it)| it.roomy_bytes(geometry)).sum();
        if roomy_bytes >= reserve_bytes(Tier::Settle) + reserve_bytes(Tier::Delete) / 2 {
            return Vec::new();
        }
        let count = (roomy_bytes / 2 / u64::from(geometry.segment_bytes)).max(1);
        let cut_up = ready.iter().filter(|(_, it)| it.roomy_bytes(geometry) == 0);
        cut_up.map(|&(segment, _)| segment).take(count as usize).collect()
    }

    /// If puts are short of large holes: the emptier half of the perforated segments. The rest take the records.
    fn for_large_values(&self, ready: &[(u32, Segment)]) -> Vec<u32> {
        let geometry = &self.plan.geometry;
        let is_roomy = |it: Segment| it.largest_bytes() >= geometry.part_bytes() as u32 * 3 / 2;
        let is_for_puts = |it: Segment| matches!(it, Segment::Ready { tier: Tier::Put, .. });
        let roomy = ready.iter().filter(|&&(_, it)| is_roomy(it) && is_for_puts(it));
        if roomy.map(|(_, it)| it.free_bytes()).sum::<u64>() > self.plan.capacity_bytes() / 8 {
            return Vec::new();
        }
        // A segment that servers are using as it is needs no help.
        let is_perforated = |&&(segment, it): &&(u32, Segment)| {
            let earlier = self.earlier.get(segment as usize).map(|&word| Segment::from_word(word));
            let unused = u64::from(geometry.segment_bytes / 4)..=it.free_bytes();
            !is_roomy(it) && earlier.is_some_and(|earlier| unused.contains(&earlier.free_bytes()))
        };
        let mut perforated: Vec<_> =
            ready.iter().filter(is_perforated).map(|&(segment, _)| segment).collect();
        perforated.truncate((perforated.len() / 2).min(self.plan.segments as usize / 8));
        perforated
    }
}

impl Victims {
    pub fn of(box_id: BoxId, plan: Plan, held: Vec<u32>) -> Victims {
        Victims([(box_id, OnBox { held, ..OnBox::new(plan) })].into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.values().all(|on_box| on_box.held.is_empty())
    }

    pub fn contains(&self, box_id: BoxId, extent: Extent) -> bool {
        self.0.get(&box_id).is_some_and(|on_box| on_box.contains(extent))
    }

    /// The space that the scrub may use to rewrite a record on this box.
    pub fn tier(&self, box_id: BoxId) -> Tier {
        self.0.get(&box_id).map_or(Tier::Repair, |on_box| on_box.tier)
    }

    /// False if nothing that these slots keep alive can be in a victim.
    pub fn may_concern(&self, map: &Map, bucket: Bucket, slots: &[(Replica, Slot)]) -> bool {
        let partition = map.partition(bucket.partition);
        slots
            .iter()
            .filter_map(|&(replica, slot)| Some((self.0.get(&partition.site(replica)?.box_id)?, slot)))
            .any(|(on_box, slot)| {
                !on_box.held.is_empty()
                    && matches!(Head::from_word(slot.head, &map.geometry),
                    Some(Head::Record { extent, external, .. }) if external || on_box.contains(extent))
            })
    }

    /// Lets go of the last pass's victims, and chooses the next.
    pub async fn renew(&mut self, leader: &Leader<'_>) {
        let map = leader.council.map();
        let mut earlier = std::mem::take(&mut self.0);
        let renew = |(box_id, _)| {
            let session = leader.council.serving(box_id)?;
            let mut on_box = earlier.remove(&box_id).unwrap_or(OnBox::new(session.plan(&map).ok()?));
            Some(async move { on_box.renew(leader, &session).await.ok().map(|()| (box_id, on_box)) })
        };
        self.0 = join_all(map.members().filter_map(renew)).await.into_iter().flatten().collect();
    }
}
