//! Putting what a sweep did not reach on the free list, the best of it into the reserves.

use std::cmp::Reverse;

use fabric::{Broken, Flush, Link};
use layout::{Geometry, Plan, Segment, Tier};

use crate::sweep::{Marks, segment_table};

const SEGMENTS_PER_EXCHANGE: usize = 64;

pub struct Harvest {
    pub gained_bytes: u64,
    /// The largest hole for puts in the segments that were swept.
    pub hole_bytes: u32,
}

/// What a segment counts for in a reserve. Small holes count for a quarter, because not all of them can be joined.
/// So puts leave enough of them for compaction to make the reserve whole again.
fn worth_bytes(segment: Segment, geometry: &Geometry) -> u64 {
    segment.roomy_bytes(geometry).max(segment.free_bytes() / 4)
}

/// Call it only after grace.
pub async fn restock(link: &Link, plan: &Plan, mut marks: Marks) -> Result<Harvest, Broken> {
    let geometry = &plan.geometry;
    let table = segment_table(link, plan).await?;
    let mut lacking = Tier::ALL.map(|tier| tier.reserve_bytes(geometry, plan.segments));
    let mut found = Vec::new();
    for (segment, &word) in (0u32..).zip(&table) {
        let aside =
            segment.checked_sub(marks.first).and_then(|index| marks.segments.get_mut(index as usize)?.take());
        match (aside, Segment::from_word(word)) {
            // A ready segment stays on the free list while it is swept. If its word is the same, nobody has used it.
            (Some(mut aside), _) if aside.word == word => {
                let mut holes = aside.holes(geometry.segment_bytes);
                let free_bytes = holes.iter().map(|hole| hole.bytes).sum();
                let nonce = Segment::from_word(word).nonce_after_sweep(free_bytes);
                let (ready, list) = Segment::offering(geometry, segment, Tier::Put, nonce, &mut holes);
                found.push((segment, word, ready, list));
            }
            (_, ready @ Segment::Ready { tier, .. }) => {
                lacking[tier as usize] = lacking[tier as usize].saturating_sub(worth_bytes(ready, geometry));
            }
            _ => {}
        }
    }

    let merit = |segment: Segment| match segment {
        Segment::Ready { tier, largest_bytes, .. } => (largest_bytes, tier),
        _ => (0, Tier::Put),
    };
    found.sort_by_key(|&(_, word, ready, _)| Reverse((merit(ready).0, merit(Segment::from_word(word)).1)));
    for (_, _, ready, _) in &mut found {
        let worth_bytes = worth_bytes(*ready, geometry);
        let Segment::Ready { tier, .. } = ready else { break };
        let Some(short) = Tier::ALL.into_iter().rfind(|&tier| lacking[tier as usize] > 0) else { break };
        *tier = short;
        lacking[short as usize] = lacking[short as usize].saturating_sub(worth_bytes);
    }

    let for_puts = found.iter().map(|&(_, _, ready, _)| merit(ready)).find(|&(_, tier)| tier == Tier::Put);
    let hole_bytes = for_puts.map_or(0, |(bytes, _)| bytes);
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
    Ok(Harvest { gained_bytes, hole_bytes })
}
