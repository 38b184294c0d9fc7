//! Putting what a sweep did not reach on the free list, the best of it into the reserves.

use std::cmp::Reverse;

use fabric::{Broken, Flush, Link};
use layout::{Plan, Segment, Tier, room_in};

use crate::sweep::{Marks, segment_table};

const SEGMENTS_PER_EXCHANGE: usize = 64;

pub struct Harvest {
    pub gained_bytes: u64,
    /// See [`replica::Outlook`].
    pub unused_bytes: u64,
}

/// Call it only after grace.
pub async fn restock(link: &Link, plan: &Plan, mut marks: Marks) -> Result<Harvest, Broken> {
    let geometry = &plan.geometry;
    let table = segment_table(link, plan).await?;
    let mut lacking = Tier::ALL.map(|tier| tier.reserve_bytes(geometry, plan.segments));
    let mut unused_bytes = plan.capacity_bytes().saturating_sub(marks.live_bytes);
    let mut found = Vec::new();
    for (segment, &word) in (0u32..).zip(&table) {
        let aside =
            segment.checked_sub(marks.first).and_then(|index| marks.segments.get_mut(index as usize)?.take());
        match (aside, Segment::from_word(word)) {
            // A ready segment stays on the free list while it is swept. If its word is the same, nobody has used it.
            (Some(mut aside), _) if aside.word == word => {
                let mut holes = aside.holes(geometry.segment_bytes);
                let free_bytes = holes.iter().map(|hole| hole.bytes).sum();
                let room_bytes: u64 = holes.iter().map(|hole| room_in(hole.bytes)).sum();
                unused_bytes = unused_bytes.saturating_sub(u64::from(free_bytes) - room_bytes);
                let nonce = Segment::from_word(word).nonce_after_sweep(free_bytes);
                let (ready, list) = Segment::offering(geometry, segment, Tier::Put, nonce, &mut holes);
                found.push((segment, word, ready, list));
            }
            (_, ready @ Segment::Ready { tier, .. }) => {
                lacking[tier as usize] = lacking[tier as usize].saturating_sub(ready.room_in(tier));
            }
            _ => {}
        }
    }

    // Among equals, a segment stays in the tier that it is in.
    let tier_of =
        |word| if let Segment::Ready { tier, .. } = Segment::from_word(word) { tier } else { Tier::Put };
    found.sort_by_key(|&(_, word, ready, _)| Reverse((ready.room_in(Tier::Put), tier_of(word))));
    for (_, _, ready, _) in &mut found {
        let Segment::Ready { tier, room_bytes, .. } = ready else { break };
        let Some(short) = Tier::ALL.into_iter().rfind(|&tier| lacking[tier as usize] > 0) else { break };
        *tier = short;
        lacking[short as usize] = lacking[short as usize].saturating_sub((*room_bytes).into());
    }

    found.retain(|&(_, word, ready, _)| ready.to_word() != word);
    let mut gained_bytes = 0;
    for batch in found.chunks(SEGMENTS_PER_EXCHANGE) {
        let swaps = batch.iter().map(|(segment, word, ready, list)| {
            link.stage(plan.holes(*segment), list.len(), |out| out.extend_from_slice(list));
            link.cas(plan.segment_word(*segment), *word, ready.to_word(), Flush::Yes)
        });
        for ((_, word, ready, _), swap) in batch.iter().zip(swaps.collect::<Vec<_>>()) {
            if swap.word().await? == *word {
                gained_bytes += ready.free_bytes().saturating_sub(Segment::from_word(*word).free_bytes());
            }
        }
    }
    Ok(Harvest { gained_bytes, unused_bytes })
}
