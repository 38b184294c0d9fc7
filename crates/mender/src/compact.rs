//! Compaction. Servers reuse holes, so nothing is moved as long as the holes fit what is written. When a box
//! runs short of large ones, the mender takes perforated segments off the shelf, lets one pass of the
//! scrub move their records elsewhere, and closes them. The next sweep finds them empty.

use std::collections::BTreeMap;

use fabric::Flush;
use layout::{BoxId, Bucket, Extent, Head, Map, Plan, Segment, Slot, Tier};
use meta::sweep::segment_table;
use protocol::Replica;
use replica::board;

use crate::council::Council;
use crate::session::Session;
use crate::setback::Setback;

#[derive(Default)]
pub struct Victims(BTreeMap<BoxId, OnBox>);

struct OnBox {
    plan: Plan,
    /// Sorted.
    held: Vec<u32>,
    /// The segment table at the last pass.
    earlier: Vec<u64>,
}

impl OnBox {
    fn contains(&self, extent: Extent) -> bool {
        self.plan.segment_of(extent).is_some_and(|(segment, _)| self.held.binary_search(&segment).is_ok())
    }

    async fn renew(&mut self, session: &Session) -> Result<(), Setback> {
        let (link, plan, held) = (&session.link, self.plan, Segment::Held(session.pass).to_word());
        if !self.held.is_empty() {
            for segment in self.held.drain(..) {
                link.cas(
                    plan.segment_word(segment),
                    held,
                    Segment::Closed { nonce: segment }.to_word(),
                    Flush::Yes,
                );
            }
            board::ask_for_sweep(link);
        }
        let table = segment_table(link, &plan).await?;
        let (segment_bytes, large_bytes) =
            (plan.geometry.segment_bytes, plan.geometry.part_bytes() as u32 * 3 / 2);
        let (mut roomy_bytes, mut perforated) = (0, Vec::new());
        // A damaged word may be a server's, and is left for the sweep to see.
        let sound = |word| Segment::is_plausible(word, &plan.geometry, link.greeting().lease_slots);
        for (segment, &word) in (0..).zip(&table).filter(|&(_, &word)| sound(word)) {
            let Segment::Ready { tier: Tier::Put, free_bytes, largest_bytes, .. } = Segment::from_word(word)
            else {
                continue;
            };
            // A segment that servers are using as it is needs no help.
            let earlier =
                self.earlier.get(segment as usize).map_or(0, |&word| Segment::from_word(word).free_bytes());
            if largest_bytes >= large_bytes {
                roomy_bytes += u64::from(free_bytes);
            } else if (u64::from(segment_bytes / 4)..=free_bytes.into()).contains(&earlier) {
                perforated.push((std::cmp::Reverse(free_bytes), segment, word));
            }
        }
        self.earlier = table;
        if roomy_bytes > plan.capacity_bytes() / 8 {
            return Ok(());
        }
        perforated.sort_unstable();
        // The other half is where the records go.
        perforated.truncate((perforated.len() / 2).min(plan.segments as usize / 8));
        let take = |&(_, segment, word)| {
            (segment, word, link.cas(plan.segment_word(segment), word, held, Flush::Yes))
        };
        for (segment, word, taken) in perforated.iter().map(take).collect::<Vec<_>>() {
            if taken.word().await? == word {
                self.held.push(segment);
            }
        }
        self.held.sort_unstable();
        Ok(())
    }
}

impl Victims {
    pub fn is_empty(&self) -> bool {
        self.0.values().all(|on_box| on_box.held.is_empty())
    }

    pub fn contains(&self, box_id: BoxId, extent: Extent) -> bool {
        self.0.get(&box_id).is_some_and(|on_box| on_box.contains(extent))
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
    pub async fn renew(&mut self, council: &Council) {
        let (map, mut earlier) = (council.map(), std::mem::take(&mut self.0));
        for (box_id, session) in
            map.members().filter_map(|(box_id, _)| Some((box_id, council.serving(box_id)?)))
        {
            let Ok(plan) = session.plan(&map) else { continue };
            let mut on_box =
                earlier.remove(&box_id).unwrap_or(OnBox { plan, held: Vec::new(), earlier: Vec::new() });
            if on_box.renew(&session).await.is_ok() {
                self.0.insert(box_id, on_box);
            }
        }
    }
}
