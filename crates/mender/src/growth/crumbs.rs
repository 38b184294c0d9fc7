//! Joining small holes, on a box whose sweeps find room short for their sake.
//!
//! Servers write into any hole that is listed, and nothing is moved as long as that is enough (journal/holes-or-cleaning.md).
//! But deletes among tiny values leave holes that hold next to nothing, and more than a segment's list can name. The records
//! between them are then moved out, as for a larger index, and the next sweep finds those segments whole.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use fabric::Flush;
use futures::FutureExt;
use layout::{BoxId, Findings, Scratch, Segment, Tier};
use meta::sweep::segment_table;
use replica::board;

use crate::election::leader::Leader;
use crate::growth::widen;
use crate::jobs::Jobs;
use crate::setback::Setback;

pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut jobs = Jobs::new();
    loop {
        for (box_id, _) in leader.council.map().members() {
            if !jobs.has(box_id) && !leader.is_quiet() {
                jobs.start(box_id, async move {
                    if let Err(setback) = join_holes(leader, box_id).await {
                        tracing::debug!(%setback, "small holes will be joined later");
                        leader.host().sleep(leader.config.timeout).await;
                    }
                });
            }
        }
        let mut beat = std::pin::pin!(leader.next_beat().fuse());
        while jobs.run_until(beat.as_mut()).await.is_some() {}
    }
}

/// Empties one batch of segments, if the last sweep has asked for that.
async fn join_holes(leader: &Leader<'_>, box_id: BoxId) -> Result<(), Setback> {
    let Some(session) = leader.council.serving(box_id) else { return Ok(()) };
    let (link, address) = (&session.link, Scratch::of(session.link.greeting()).findings);
    let found = Findings::from_word(link.read(address, 8, Flush::No).word().await?);
    if !found.is_crumbled {
        return Ok(());
    }
    let plan = session.plan(&leader.council.map())?;
    let segments = Vec::from_iter(segment_table(link, &plan).await?.into_iter().map(Segment::from_word));
    let chosen = choose(&segments, plan.geometry.segment_bytes.into(), plan.capacity_bytes());
    link.cas(address, found.to_word(), Findings { is_crumbled: false, ..found }.to_word(), Flush::No);
    if !chosen.is_empty() {
        tracing::info!(session.address, segments = chosen.len(), "moving records to join small holes");
        let vacated = widen::vacate(leader, box_id, &chosen).await;
        board::insist_on_sweep(link);
        vacated?;
    }
    Ok(())
}

/// The segments with the most crumbs. Their records and their own room take at most half of the room that there is, so
/// puts go on meanwhile, and each batch pays for a larger one.
fn choose(segments: &[Segment], segment_bytes: u64, capacity_bytes: u64) -> BTreeSet<u32> {
    let room_bytes: u64 = segments.iter().map(|it| it.room_in(Tier::Put) + it.room_in(Tier::Repair)).sum();
    let is_worth_it = |(_, it): &(u32, &Segment)| {
        matches!(it, Segment::Ready { tier: Tier::Put, .. }) && it.crumb_bytes() > segment_bytes / 32
    };
    let mut best = Vec::from_iter((0..).zip(segments).filter(is_worth_it));
    best.sort_by_key(|(_, it)| Reverse(it.crumb_bytes()));
    let count = (room_bytes / 2).min(capacity_bytes / 8) / segment_bytes;
    best.into_iter().take(count.max(1) as usize).map(|(index, _)| index).collect()
}
